"""Views of published frames against the same parts in ordinary memory."""

import numpy as np
import pytest

from livesteer.agent.answers import Answerer
from livesteer.agent.frames import NodeFrames
from livesteer.frames.writer import FrameWriter
from livesteer.model.parts import Packed
from livesteer.model.stacks import interior
from livesteer.model.view import load_view
from livesteer.rank.objects import objects
from livesteer.rank.publishing.publisher import Publisher
from livesteer.views import batch, builtin_views
from livesteer.wire import tree
from tests.views.meshes import FIELDS, Mesh, ask, on_nodes

SHAPES = [{}, {"ghosts": 0}, {"dim": 3}, {"nested": True}, {"uniform": False, "levels": 3}]


class Node:
    def __init__(self, folder, spec, parts, lent):
        self.spec, self.parts, self.lent, self.serial = spec, parts, lent, 0
        self.writers = [FrameWriter(folder, 1, part.rank, len(parts)) for part in parts]
        self.publishers = list(map(Publisher, self.writers))
        self.frames = NodeFrames(folder)
        for writer in self.writers:
            writer.appear(0, 0)
        self.frames.scan()

    def publish(self):
        self.serial += 1
        for part, publisher, writer in zip(self.parts, self.publishers, self.writers, strict=True):
            water = objects.Mesh(self.spec, part.rank, publisher)
            water.set_layout(part.layout.level, part.layout.lo, part.layout.hi, part.layout.row)
            for name, storage in part.fields.items():
                water[name] = lambda array=self.bindable(publisher, part, name, storage): array
            for name, (low, high) in part.bounds.items():
                water.set_bounds(name, high=high, low=low.astype("f4") - 1 if name == "u" else low)
            publisher.publish(self.serial, self.serial, 0.0, 0, [water], False)
            for array in map(water.array, water.bound):
                if isinstance(array, np.ndarray):
                    writer.pool.give_back(array)
        return self.frames.frame(1, self.serial)

    def bindable(self, publisher, part, name, storage):
        if isinstance(storage, Packed):
            listed = [storage.flat[:0]] * (len(part.layout.row) + 2)
            for patch, row in enumerate(part.layout.row):
                listed[row] = np.pad(interior(self.spec, part.layout, storage, patch, name), self.spec.ghosts)
            return listed
        if not self.lent or not isinstance(storage, np.ndarray):
            return storage
        lent = np.flip(publisher.empty(storage.shape, storage.dtype))  # strides of every size, and negative
        lent[...] = storage
        return lent

    def close(self):
        for writer in self.writers:
            writer.close()


@pytest.fixture
def start(tmp_path):
    nodes = []
    yield lambda *args: nodes.append(Node(tmp_path / f"node{len(nodes)}", *args)) or nodes[-1]
    for node in nodes:
        node.close()


def questions(mesh, field):
    low, high = mesh.low.tolist(), mesh.high.tolist()
    yield "probe", {"field": field, "at": mesh.rng.uniform(low, high).tolist()}
    yield "line", {"field": field, "start": low, "end": high}
    yield "window", {"field": field, "shape": [37, 41]}
    for view in ("max", "min", "sum"):
        yield view, {"field": field}


@pytest.mark.parametrize("lent", [True, False])
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_published_frames_give_the_same_answers(start, shape, seed, lent):
    mesh = Mesh(seed, **shape)
    parts = mesh.deal(1 + seed, bounds=seed != 1)
    [plain], published = on_nodes(mesh.spec, parts, 1), start(mesh.spec, parts, lent).publish().pieces(mesh.spec.key)
    for field in FIELDS:
        for view, args in questions(mesh, field):
            np.testing.assert_equal(ask([published], view, **args), ask([plain], view, **args))
        for part, bounds in enumerate(plain.bounds(field, 1)):
            np.testing.assert_equal(np.array(published.bounds(field, 1)[part]), bounds)


def stacked_parts(mesh, ranks):
    while True:
        parts = mesh.deal(ranks, bounds=True)
        if all(isinstance(part.fields.get("level"), np.ndarray) for part in parts):
            return parts


@pytest.mark.parametrize("view", ["probe", "line", "window", "max", "sum"])
def test_an_answer_is_withdrawn_if_one_ranks_buffers_were_reused(start, view):
    mesh = Mesh(1)
    node = start(mesh.spec, stacked_parts(mesh, 3), True)
    node.publish()
    answerer, path = Answerer("node", node.frames), builtin_views("mesh")[view].path
    plan = load_view(path).plan(mesh.spec, dict(questions(mesh, "speed"))[view], 1)
    [key] = node.frames.frame(1, 1).keys
    asked = tree.Batch(1, 1, batch.pack(1, key, path, plan))
    [answers] = answerer.answer(asked)
    assert batch.split(answers.records)[1].partials
    node.parts, node.publishers, node.writers = node.parts[-1:], node.publishers[-1:], node.writers[-1:]
    for _ in range(4):
        node.publish()
    assert answerer.answer(asked) == [answerer.refuse(asked)]
