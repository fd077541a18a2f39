"""What queries take in a rank that is one of thousands, with cold caches: `python -m experiments.speed.answering_wide`.

Four ranks of 488 patches each hold one square of a mesh that is `side` squares across, and get the standard load over
all of that mesh. With `side=1` they hold the whole of it, and with `hot=1` the square that most queries reach. Each
rank starts after a pass over 64 MB, and every fourth step follows a regrid. Its time covers declaring the layout and
the bounds, and the lane. The digest covers every byte of the answers but their costs, to compare two commits.
It can differ by an extreme's count of the cells that it has read, which audits change.

    python -m experiments.speed.answering_wide [steps=200] [questions=100] [side=32] [hot=1] [patches=488] [kinds=max]
"""

from __future__ import annotations

import gc
import hashlib
import statistics
import struct
import sys
import tempfile
from functools import partial
from pathlib import Path
from time import thread_time
from types import SimpleNamespace

import numpy as np

from bench.peers.marsh import declare
from bench.workload import Grid, Load, Question, Schedule
from livesteer.frames.board import Board
from livesteer.frames.outbox import Outbox
from livesteer.launch import system
from livesteer.model.catalogue import query_key
from livesteer.model.view import load_view
from livesteer.rank.boundary.lane import Lane
from livesteer.rank.objects import objects as rank_objects
from livesteer.rank.objects.catalogue import Objects
from livesteer.rank.publishing.publisher import Publisher
from livesteer.views import batch
from saltmarsh import Options, quadtree
from saltmarsh.comm.sockets import SocketCommunicator
from saltmarsh.model import Model
from saltmarsh.patches import Memory

RANKS, GATEWAYS, FIRST_STEPS, PATCH_SIDE, QUESTIONS_PER_S = 4, 3, 8, 36, 400
FIELDS = ("level", "u", "v", "inflow")
BALLAST = np.zeros(64 << 17)


class Rank:
    def __init__(self, folder, spec, number, model, own, corner):
        patches = model.patches
        self.level = patches.level[own]
        self.lo = model.grid.first_cells(patches.key[own], self.level) + (corner << self.level[:, None])
        self.hi, self.row = self.lo + PATCH_SIDE, np.arange(len(own))
        self.fields = {name: Memory().take((len(own), PATCH_SIDE, PATCH_SIDE)) for name in FIELDS}
        for name, array in self.fields.items():
            array[...] = patches.fields[name][patches.row[own]]
        self.squares = model.speed_bounds()[patches.row[own]] ** 2
        self.publisher = Publisher(None)
        self.publisher._writer = SimpleNamespace(sharers=float(RANKS))
        self.mesh = rank_objects.Mesh(spec, number, self.publisher)
        for name in FIELDS:
            self.mesh[name] = partial(self.field, name)
        objects = Objects(number)
        objects.add(self.mesh)
        self.lane = Lane(objects, self.publisher.bindings, None)
        outbox = Outbox(folder, 1, number, create=True)
        self.node = SimpleNamespace(board=Board(folder, 1, GATEWAYS), outbox=outbox, persistent=None)
        self.taker = Outbox(folder, 1, number, create=False)

    def field(self, name):
        return self.fields[name]

    def bounds(self):
        return np.sqrt(self.squares) * (1 + 1e-15)

    def answer(self, step):
        """The microseconds that it took to declare and to answer, and the answers."""
        np.add(BALLAST, 1, out=BALLAST)
        statistics.mean([np.array([step, 0.5]).min(), *struct.unpack("2d", bytes(16))])  # A ballot wakes Python too.
        batches = [(gateway, step, step) for gateway in range(GATEWAYS)]
        thread_time()
        began = thread_time()
        if step % 4 == 1:
            self.mesh.set_layout(self.level, self.lo, self.hi, self.row)
        self.mesh.set_bounds("speed", high=self.bounds)
        declared = thread_time()
        with self.publisher.bindings:
            self.lane.answer(self.node, batches, (step, 0.0, 0, step))
        ended = thread_time()
        self.publisher.bindings.end_bounds()
        left = [bytes(data) for _, data in self.taker.read()]
        self.taker.take(len(left))
        return (1e6 * (declared - began), 1e6 * (ended - declared)), left


def arguments(question):
    box, field = list(question.box), question.field
    return {
        "window": {"field": field, "region": box, "shape": list(question.shape), "packed": True},
        "line": {"field": field, "start": box[:2], "end": box[2:], "samples": 800},
        "probe": {"field": field, "at": box[:2]},
        "layout": {"region": box, "limit": 4000},
        "max": {"field": field, "region": box},
    }[question.kind]


def main(folder, steps="200", questions="100", side="32", hot="", patches="488", kinds=""):
    side, questions = int(side), int(questions)
    options = Options(patches=int(patches) * RANKS, patch_size=PATCH_SIDE, steering=False)
    model = Model(options, SocketCommunicator(), Memory())
    for _ in range(8):
        model.refresh_dt(noted=True)
        model.advance()
    model.refresh_dt(noted=True)
    spec = declare(quadtree.DOMAIN, [side * it for it in model.grid.cells])[0]
    schedule = Schedule(Load(1, duration_s=int(steps) * questions / 8), Grid(spec.domain, spec.cells), 0)
    waiting = (it for _, it in schedule.requests() if isinstance(it, Question))
    corner = ((schedule.places[0] if hot else np.array([0.1, 0.2])) * side).astype(int) * model.grid.cells
    shares = np.array_split(np.arange(len(model.patches.row)), RANKS)
    ranks = [Rank(folder, spec, number, model, own, corner) for number, own in enumerate(shares)]
    spec, board, digest, spent = ranks[0].mesh.spec, Board(folder, 1, GATEWAYS), hashlib.sha1(), []

    def pack(number, question):
        path = spec.views[question.kind].path
        return batch.pack(number, query_key(spec), path, load_view(path).plan(spec, arguments(question), side**2))

    gc.freeze()
    for step in range(1, FIRST_STEPS + int(steps) + 1):
        now_s = 1 + step * questions / QUESTIONS_PER_S
        rank_objects.monotonic = partial(float, now_s)  # Audits of bounds fall due by the clock.
        asked = [next(waiting) for _ in range(questions)]
        packed = [pack(number, it) for number, it in enumerate(asked) if not kinds or it.kind in kinds]
        for gateway in range(GATEWAYS):
            board.stage(gateway, step, b"".join(packed[gateway::GATEWAYS]))
        times, left = zip(*[rank.answer(step) for rank in ranks], strict=True)
        spent += times * (step > FIRST_STEPS)
        for some in left:
            for number, it in sorted(batch.split(some).items()):
                assert not it.error, it.error
                digest.update(b"".join([struct.pack("qq", number, it.area), *it.partials]))
    spent = np.array(spent)
    usual = spent[spent.sum(1) <= np.percentile(spent.sum(1), 99)].mean(0)
    print(
        f"us a step, without the slowest 1%: declaring {usual[0]:.1f}, answering {usual[1]:.1f}"
        f" (median {np.median(spent[:, 1]):.1f}); answers {digest.hexdigest()[:8]}"
    )


if __name__ == "__main__":
    system.prepare()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        main(Path(scratch), **dict(word.split("=") for word in sys.argv[1:]))
