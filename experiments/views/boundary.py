"""What the standard load costs at a boundary, and above it: `python -m experiments.views.boundary`.

Sixteen ranks of about 490 patches answer ten of the benchmark's questions a step, each after a pass over 64 MB has
emptied the caches, and regrid at every fourth step. Figures are microseconds, without sockets or shared memory.

    python -m experiments.views.boundary [steps=200] [bounds=1] [scattered=0] [listed=0] [warm=0]
"""

from __future__ import annotations

import gc
import sys
from collections import defaultdict
from time import perf_counter

import numpy as np
from msgspec.structs import replace

from bench.workload import Grid, Load, Question, Schedule
from experiments.views import node
from livesteer.launch import system
from livesteer.model.pieces import make_pieces
from livesteer.model.view import Again, load_view
from livesteer.views import batch, stock_views
from livesteer.views.window import unpack
from livesteer.wire import codec

BALLAST = np.zeros(64 << 17)
PATHS = {name: view.path for name, view in stock_views("mesh").items()}
QUESTIONS_A_STEP = 10


def arguments(question):
    kind, box = question.kind, list(question.box)
    field = {"field": "speed" if kind == "max" else "level"}
    return {
        "window": field | {"region": box, "shape": list(question.shape), "packed": True},
        "line": field | {"start": box[:2], "end": box[2:], "samples": 800},
        "probe": field | {"at": box[:2]},
        "layout": {"region": box},
        "max": field | {"region": box},
    }[kind]


class Ranks:
    def __init__(self, bounds, scattered, listed, warm):
        self.spec, parts = node.desk(scattered, roots=(38, 25))
        self.parts = [replace(part, bounds=part.bounds if bounds else {}) for part in parts]
        if listed:
            self.parts = [replace(it, fields={name: list(a) for name, a in it.fields.items()}) for it in self.parts]
        self.previous, self.warm = [None] * len(parts), warm
        self.outboxes = [memoryview(bytearray(b"x" * (4 << 20))) for _ in parts]

    def answer(self, rank, step, questions):
        """The answers, and the time that they took."""

        def pieces_of(key):
            self.previous[rank] = make_pieces(self.spec, [self.parts[rank]], step, 0.0, self.previous[rank])
            return self.previous[rank]

        if step % 4 == 0:
            self.parts[rank] = replace(self.parts[rank], layout=replace(self.parts[rank].layout))
        if not self.warm:
            np.add(BALLAST, 1, out=BALLAST)
        began = perf_counter()
        size = batch.answer(questions, pieces_of, self.outboxes[rank])
        spent = (perf_counter() - began) * 1e6
        return bytes(self.outboxes[rank][:size]), spent


def main(steps=200, bounds=1, scattered=0, listed=0, warm=0):
    ranks, costs = Ranks(bounds, scattered, listed, warm), defaultdict(list)
    spec = ranks.spec
    schedule = Schedule(Load(1, duration_s=1000), Grid(spec.domain, spec.cells), 0)
    waiting = (it for _, it in schedule.requests() if isinstance(it, Question))

    def timed(label, work, *args):
        began = perf_counter()
        result = work(*args)
        costs[label].append((perf_counter() - began) * 1e6)
        return result

    def ask(number, question):
        plan = load_view(PATHS[question.kind]).plan(spec, arguments(question), 4)
        return question.kind, plan, batch.pack(number, spec.key, PATHS[question.kind], plan)

    gc.freeze()
    for step in range(steps + 4):
        if step == 4:
            costs.clear()
        asked = [next(waiting) for _ in range(QUESTIONS_A_STEP)]
        asked = [timed(f"plan and pack a {it.kind}", ask, number, it) for number, it in enumerate(asked)]
        questions = b"".join([data for *_, data in asked])
        answers, spent = zip(*[ranks.answer(rank, step, questions) for rank in range(16)], strict=True)
        costs["busiest rank"].append(max(spent))
        costs["mean rank"].append(np.mean(spent))
        idle = [it for it, data in zip(spent, answers, strict=True) if len(data) < 30 * QUESTIONS_A_STEP]
        costs["untouched rank" + ", after a regrid" * (step % 4 == 0)] += idle
        joined = [timed("join 4 ranks", batch.join, answers[first : first + 4]) for first in range(0, 16, 4)]
        merged = timed("merge 4 nodes", batch.merge, joined, questions)
        costs["kB a step"].append(len(merged) / 1e3)
        found = timed("split", batch.split, [merged])
        for number, (kind, plan, _) in enumerate(asked):
            result = timed(f"finish a {kind}", batch.finish, spec, PATHS[kind], plan, found[number], True)
            assert not isinstance(result, Again)
            if kind == "window":
                timed("unpack a window", unpack, spec, codec.decode(codec.encode(result)))
    print(f"{sum(len(part.layout.level) for part in ranks.parts)} patches{'':19} median    mean     p99")
    for label, values in sorted(costs.items()):
        if values:
            print(f"{label:32}{np.median(values):7.0f} {np.mean(values):7.0f} {np.percentile(values, 99):7.0f}")


if __name__ == "__main__":
    system.prepare()
    main(**{name: int(value) for name, _, value in (word.partition("=") for word in sys.argv[1:])})
