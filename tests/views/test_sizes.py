"""What a node sends stays within bounds, whatever its ranks hold."""

from types import SimpleNamespace

import numpy as np
import pytest

from livesteer.model.errors import BadRequest
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.spec import Field, ObjectSpec
from livesteer.tree.fanout import send_up
from livesteer.views import batch
from livesteer.wire import tree
from livesteer.wire.link import UNSENT_BYTES_MAX
from tests.views.meshes import ask, on_nodes


@pytest.mark.parametrize("shape", [(1024, 2048), (1000, 1999), (2000, 700), (700, 2900)])
def test_the_largest_window_can_be_had_of_levels_that_cover_each_other(shape):
    spec = ObjectSpec("water", "mesh", 0, (0, 0, 2, 1), (1024, 512), 3, 2, 0, True, {"h": Field()})
    lo, hi = np.array([(0, 0), (0, 2), (100, 40)]), np.array([(1024, 512), (1900, 1024), (3000, 2000)])
    random, finest, arrays = np.random.default_rng(1), np.empty((2048, 4096)), []
    for (x0, y0), (x1, y1), scale in zip(lo, hi, (4, 2, 1), strict=True):
        arrays.append(random.random((y1 - y0, x1 - x0)))
        finest[y0 * scale : y1 * scale, x0 * scale : x1 * scale] = arrays[-1].repeat(scale, 0).repeat(scale, 1)
    part = MeshPart(0, Layout(np.arange(3), lo, hi, np.arange(3)), {"h": arrays})
    rows, columns = (
        (2 * np.arange(count) + 1) * side // (2 * count) for count, side in zip(shape, finest.shape, strict=True)
    )
    found = ask(on_nodes(spec, [part], 1), "window", field="h", shape=list(shape))
    assert "mask" not in found and (found["value"] == finest[np.ix_(rows, columns)]).all()


def test_only_the_largest_answers_give_way_if_a_nodes_ranks_leave_too_much(monkeypatch):
    monkeypatch.setattr(batch, "BATCH_BYTES_MAX", 2500)
    left = [batch.record(1, bytes(1000)) + batch.record(2, rank) for rank in range(3)]
    found = batch.split([batch.join(batch.fit(left))])
    assert "over the limit" in found[1].error and (found[2].error, len(found[2].partials)) == ("", 3)


def test_large_answers_count_as_missed_rather_than_overfill_a_link():
    sent, transport = [], SimpleNamespace(get_write_buffer_size=lambda: UNSENT_BYTES_MAX - 1)
    link = SimpleNamespace(transport=transport, sides=[], send=lambda message, *_: sent.append(message))
    send_up(link, tree.Answers(0, 1, 1, (7, 7), (7, 7), b"\1", [memoryview(bytes(1 << 20))]))
    assert [(it.asked, it.answered, it.records) for it in sent] == [((7, 7), (1, 0), [])]


@pytest.mark.xfail(strict=True, raises=BadRequest, reason="bug 140: reductions are refused beyond 50,000 finer boxes")
def test_a_maximum_can_be_had_of_any_number_of_finer_patches():
    spec = ObjectSpec("water", "mesh", 0, (0, 0, 1, 1), (640, 640), 2, 2, 0, True, {"h": Field()})
    lo = np.argwhere(np.indices((320, 320)).sum(0) % 2 == 0) * 4
    part = MeshPart(0, Layout(np.ones(len(lo), int), lo, lo + 2, np.arange(len(lo))), {"h": np.ones((len(lo), 2, 2))})
    assert ask(on_nodes(spec, [part], 1), "max", field="h")["value"] == 1
