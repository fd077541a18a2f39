"""Which ghost points a region holds. Earlier releases chose otherwise, and their logs must replay as they ran."""

from __future__ import annotations

import numpy as np
import pytest

import livesteer
from livesteer.model.entries import Command, Entry, Script, chain, genesis
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.wire import codec
from tests.support.rank.objects.values import steered  # noqa: F401


@pytest.mark.parametrize(("after_step", "ghost"), [(None, 0), (0, 1)])
@pytest.mark.parametrize(("count", "ids"), [(5000, True), (1, False)])
def test_an_entry_of_format_2_misses_the_ghosts_that_it_missed(count, ids, after_step, ghost):
    args = {"field": "u", "value": 1.0, "region": [0.0, 0.0, 0.5, 1.0], "ids": None}
    body = codec.encode(Command("dots#0", "set", args, builtin=True, after_step=after_step))
    script = Script("run", [Entry(1, body, chain(genesis("run"), body))], [0])
    steering = livesteer.Steering(Alone(), AttemptStart(script), LogSource(None, None), "node")
    dots, ghosts = steering.points("dots", domain=(0, 0, 1, 1), fields={"u": "m"}, ids=ids), np.arange(2 * count) % 2
    dots.set_rows(np.arange(2 * count) // 2 if ids else None, np.c_[0.1 + 0.8 * ghosts * ids, ghosts * 0 + 0.5], ghosts)
    u = np.zeros(2 * count)
    dots["u"] = lambda: u
    steering.apply(0)
    assert u.tolist() == [1, ghost] * count


def test_a_periodic_image_is_written_when_the_ids_are_so_many_that_they_are_uploaded(steered):  # noqa: F811
    steering, step_during = steered
    dots = steering.points("dots", domain=(0, 0, 1, 1), fields={"u": livesteer.Field("m", writable=True)})
    ids = np.append(np.arange(20000), 7)
    dots.set_rows(ids, [(0.1, 0.5)] * 20000 + [(1.1, 0.5)], np.arange(20001) == 20000)
    u = np.zeros(20001)
    dots["u"] = lambda: u
    step_during(lambda run: run["dots"].set("u", 1, region=(0, 0, 0.5, 1), ids=np.arange(20000)).wait())
    assert (u == 1).all()
