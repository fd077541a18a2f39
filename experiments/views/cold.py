"""What the standard load costs an agent whose caches the solver has emptied: `python -m experiments.views.cold`.

Ranks in this process publish real frames, and regrid every fourth. One node answers the benchmark's queries that its
cover lets through, from the bytes of a batch to the bytes of the reply, after a pass over 64 MB. Figures are mean
microseconds of CPU time, without the sockets.

    python -m experiments.views.cold [desk] [full] [wide] [batch=1] [queries=1000] [warm=1]
"""

from __future__ import annotations

import hashlib
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from time import thread_time

import numpy as np
from msgspec import Raw

from bench.workload import Grid, Load, Question, Schedule
from experiments.views import node
from livesteer import views
from livesteer.agent.answers import Answerer
from livesteer.agent.frames import NodeFrames
from livesteer.frames import control
from livesteer.frames.writer import FrameWriter
from livesteer.launch import system
from livesteer.model import bits
from livesteer.model.spec import Field, ObjectSpec, Param
from livesteer.model.view import load_view
from livesteer.rank.objects.objects import Mesh, Parameters, Points
from livesteer.rank.publishing.publisher import Publisher
from livesteer.wire import codec, link, tree

DOMAIN = (0.0, 0.0, node.WIDTH, node.HEIGHT)
FIELDS = {name: Field() for name in ("level", "u", "v")} | {name: Field(static=True) for name in ("bed", "inflow")}
FIELDS["speed"] = Field(derive="sqrt(u * u + v * v)")
GAUGES = {name: Field() for name in ("level", "peak", "peak_step", "since", "history")}
BALLAST = np.zeros(64 << 17)
QUERIES_A_FRAME = {"desk": 16, "wide": 16, "full": 200}  # 400 a second, and a frame every 40 ms or every 500
HOT = Schedule(Load(1), Grid(DOMAIN, (1, 1)), 0).places[0]
_decode_asks = codec.decoder(tree.Downward).decode


def shape_of(name):
    """The run's nodes, this node's ranks, the patches' side, the roots, and the node's rows of (level, i, j)."""
    if name == "full":
        order = np.arange(2000)
        i, j = (sum((order >> (2 * bit + axis) & 1) << bit for bit in range(6)) for axis in (0, 1))
        rows = np.column_stack([order * 0 + 2, i + int(HOT[0] * 1728), j + int(HOT[1] * 1152)])
        return 1000, 4, 36, (432, 288), rows
    ranks, size, roots = {"desk": (4, 32, (38, 25)), "wide": (32, 16, (174, 116))}[name]
    quarters = np.array_split(node.leaves(roots), 4)
    return 4, ranks, size, roots, quarters[int(HOT[1] * 4)]


class Rank:
    def __init__(self, folder, rank, spec, size, rows):
        self.writer = FrameWriter(folder, 1, rank, 4096)
        self.publisher = publisher = Publisher(self.writer)
        self.water, self.level, self.lo, self.size = Mesh(spec, rank, publisher), rows[:, 0], rows[:, 1:] * size, size
        self.gauges = Points(ObjectSpec("gauges", "points", domain=DOMAIN, fields=GAUGES), rank, publisher)
        self.breach = Parameters(ObjectSpec("breach", "parameters", params={"a": Param(0.0)}), rank, publisher)
        cells = [spec.cells[axis] << self.level[:, None] for axis in (0, 1)]
        x, y = ((self.lo[:, axis, None] + np.arange(size) + 0.5) / cells[axis] for axis in (0, 1))
        x, y = x[:, None, :], y[:, :, None]
        u, v = np.sin(23 * x + 5 * y) * x, np.cos(17 * y - 3 * x) * y
        self.arrays, self.bounds = {"level": u + v, "u": u, "v": v}, node.speed(u, v).max((1, 2)) * (1 + 1e-15)
        self.writer.appear(0, 0)

    def step(self, serial):
        water, regrid = self.water, serial % 4 == 1
        if regrid:
            row = np.roll(np.arange(len(self.lo)), serial)
            water.set_layout(self.level[row], self.lo[row], self.lo[row] + self.size, row)
            self.gauges.set_rows(np.arange(3), np.ones((3, 2)))
            for name in GAUGES:
                self.gauges[name] = lambda array=np.zeros(3): array
        for name in water.stored if regrid else self.arrays:
            old, values = water[name] if name in water.bound else None, self.arrays.get(name, self.arrays["u"])
            water[name] = lambda array=self.publisher.empty(values.shape, values.dtype): array
            water[name][...] = values
            if old is not None:
                self.writer.pool.give_back(old)
        water.set_bounds("speed", high=self.bounds)
        self.publisher.publish(serial, serial, 0.0, 0, [water, self.gauges, self.breach])


def arguments(question):
    kind, box = question.kind, list(question.box)
    region = {} if question.whole else {"region": box}
    if kind == "layout":
        return region
    if kind == "window":
        return {"field": question.field, "region": box, "shape": list(question.shape), "packed": True}
    ends = {"line": {"start": box[:2], "end": box[2:], "samples": 800}, "probe": {"at": box[:2]}}
    return {"field": question.field} | ends.get(kind, region)


def planned(spec, nodes, serial, question, cover):
    """The asks that reach the node. A layout of many nodes has a second round."""
    path = spec.views[question.kind].path
    plan = load_view(path).plan(spec, arguments(question), nodes)
    rounds = [plan.args] if plan.cover & cover else []
    if rounds and question.kind == "layout" and plan.args["quota"] < 2000:
        rounds.append(plan.args | {"quota": 4000, "last": [2, 0, plan.args["reach"][1] // 4 + 400, 0]})
    return [tree.Ask(0, 1, serial, spec.key, path, Raw(codec.encode(args)), None, None, 5.0) for args in rounds]


def measure(name, folder, batch=1, queries=1000, warm=0):
    frames = max(8, queries // QUERIES_A_FRAME[name] // 4 * 4)
    nodes, count, size, roots, rows = shape_of(name)
    spec = ObjectSpec("water", "mesh", 0, DOMAIN, (roots[0] * size, roots[1] * size), node.LEVELS, fields=FIELDS)
    ranks = [Rank(folder, rank, spec, size, mine) for rank, mine in enumerate(np.array_split(rows, count))]
    spec, held = ranks[0].water.spec, NodeFrames(folder)
    answerer, costs, digest = Answerer("node", held), defaultdict(list), hashlib.sha1()
    schedule = Schedule(Load(1, duration_s=1000), Grid(DOMAIN, spec.cells), 0)
    questions = (it for _, it in schedule.requests() if isinstance(it, Question))

    def timed(label, work, *args):
        if not warm:
            np.add(BALLAST, 1, out=BALLAST)
        began = thread_time()
        result = work(*args)
        costs[label].append((thread_time() - began) * 1e6)
        return result

    def report():
        summary = held.summary(held.frame(1, held.least(control.NEWEST)))
        link.frame(tree.Report(1, [summary], tree.Vitals()))
        return summary

    def answer(data):
        asks = _decode_asks(data).asks
        answerer.pin(asks)
        for ask in asks:
            answerer.answer(ask)
        parts = answerer.take_parts()
        link.frame(tree.Parts(parts))
        return parts

    held.scan()
    system.settle()
    for serial in range(1, frames + 5):
        if serial == 5:
            costs.clear()
        for rank in ranks:
            rank.step(serial)
        cover = bits.unpack(timed("regrid" if serial % 4 == 1 else "frame", report).covers[spec.key])
        asks = [
            ask for _ in range(QUERIES_A_FRAME[name]) for ask in planned(spec, nodes, serial, next(questions), cover)
        ]
        for first in range(0, len(asks), batch):
            some = asks[first : first + batch]
            label = some[0].view.split(":")[1].lower() if batch == 1 else "batch"
            for part in timed(label, answer, codec.encode(tree.Asks(some))):
                assert not (part.error or part.lost), part
                digest.update(codec.encode([*map(codec.decode, part.partials * (label != "layout")), part.area]))
    each = ", ".join(
        f"{label} {np.mean(spent):.0f} x{len(spent) / frames:.1f}" for label, spent in sorted(costs.items())
    )
    total = sum(map(sum, costs.values())) / frames
    print(f"{name}, {len(rows)} patches: {total:.0f} a frame ({each}); answers {digest.hexdigest()[:8]}", flush=True)


def main():
    system.prepare()
    views.warm()
    options = {name: int(value) for name, _, value in (word.partition("=") for word in sys.argv[1:]) if value}
    for name in [word for word in sys.argv[1:] if "=" not in word] or ["desk", "full", "wide"]:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
            measure(name, Path(folder), **options)


if __name__ == "__main__":
    main()
