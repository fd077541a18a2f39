"""What the boundary lane takes in each rank, with cold caches: `python -m experiments.speed.answering`.

Twenty-four ranks of about 490 patches answer the standard load of an 80 ms step, which three gateways have staged on a
real board. Each rank starts after a pass over 64 MB, and every fourth step follows a regrid. Four ranks share a core,
and a step waits for the busiest. The digest covers every byte of the replies, to compare two commits.

    python -m experiments.speed.answering [steps=32] [questions=35] [kinds=window,max] [scattered=1] [warm=1]
"""

from __future__ import annotations

import gc
import hashlib
import statistics
import struct
import sys
import tempfile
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
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.view import load_view
from livesteer.rank.boundary.lane import Lane
from livesteer.rank.objects import objects as rank_objects
from livesteer.rank.objects.catalogue import Objects
from livesteer.rank.objects.objects import Mesh
from livesteer.rank.publishing.publisher import Publisher
from livesteer.views import batch
from livesteer.wire import codec
from saltmarsh import Options, quadtree
from saltmarsh.comm.sockets import SocketCommunicator
from saltmarsh.model import Model
from saltmarsh.patches import Memory

RANKS, RANKS_A_CORE, GATEWAYS, FIRST_STEPS, SIDE = 24, 4, 3, 4, 36
STEP_S = 0.08
BALLAST = np.zeros(64 << 17)


def arguments(question):
    box = list(question.box)
    return {
        "window": {"field": "level", "region": box, "shape": list(question.shape), "packed": True},
        "line": {"field": "level", "start": box[:2], "end": box[2:], "samples": 800},
        "probe": {"field": "level", "at": box[:2]},
        "layout": {"region": box, "limit": 4000},
        "max": {"field": "speed", "region": box},
    }[question.kind]


def marsh(scattered):
    """Saltmarsh after some steps, dealt to the ranks along its curve or at random."""
    model = Model(Options(patches=488 * RANKS, patch_size=SIDE, steering=False), SocketCommunicator(), Memory())
    for _ in range(8):
        model.refresh_dt(noted=True)
        model.advance()
    model.refresh_dt(noted=True)
    patches, parts = model.patches, []
    lo, order = model.grid.first_cells(patches.key, patches.level), np.arange(len(patches.row))
    for rank, own in enumerate(
        np.array_split(np.random.default_rng(0).permutation(order) if scattered else order, RANKS)
    ):
        own, fields = np.sort(own), {}
        for name in ("level", "u", "v"):
            fields[name] = Memory().take((len(own), SIDE, SIDE))
            fields[name][...] = patches.fields[name][patches.row[own]]
        layout = Layout(patches.level[own], lo[own], lo[own] + SIDE, np.arange(len(own)))
        parts.append(MeshPart(rank, layout, fields, {"speed": (None, model.speed_bounds()[patches.row[own]])}))
    return declare(quadtree.DOMAIN, model.grid.cells)[0], parts


class Rank:
    def __init__(self, folder, spec, part):
        self.layout = part.layout
        self.publisher = Publisher(None)
        self.mesh = Mesh(spec, part.rank, self.publisher)
        for name, array in part.fields.items():
            self.mesh[name] = lambda array=array: array
        self.squares = part.bounds["speed"][1] ** 2
        objects = Objects(part.rank)
        objects.add(self.mesh)
        self.lane = Lane(GATEWAYS, 0, objects)
        self.node = SimpleNamespace(board=Board(folder, 1, GATEWAYS), outbox=Outbox(folder, 1, part.rank, create=True))
        self.taker = Outbox(folder, 1, part.rank, create=False)

    def answer(self, step, warm):
        """The time that it took, and the answers."""
        if not warm:
            np.add(BALLAST, 1, out=BALLAST)
            statistics.mean(
                [np.array([step, 0.5]).min(), *struct.unpack("2d", memoryview(bytes(16)))]
            )  # As a ballot would, this wakes Python.
        if step % 4 == 1:
            self.mesh.set_layout(self.layout.level, self.layout.lo, self.layout.hi, self.layout.row)
        self.mesh.set_bounds("speed", high=lambda: np.sqrt(self.squares) * (1 + 1e-15))
        self.lane.count([step, -step] * GATEWAYS, 0.0)
        self.lane.begin()
        thread_time()
        began = thread_time()
        with self.publisher.bindings:
            self.lane.answer(self.node, step, 0.0, 0, step)
        spent = thread_time() - began
        left = [bytes(data) for _, data in self.taker.read()]
        self.taker.take(len(left))
        return spent * 1e6, left


def main(folder, steps="32", questions="35", kinds="", scattered="", warm=""):
    spec, parts = marsh(scattered)
    ranks = [Rank(folder, spec, parts.pop(0)) for _ in range(RANKS)]
    spec, board, digest, spent = ranks[0].mesh.spec, Board(folder, 1, GATEWAYS), hashlib.sha1(), []
    schedule = Schedule(Load(1, duration_s=1000), Grid(spec.domain, spec.cells), 0)
    waiting = (it for _, it in schedule.requests() if isinstance(it, Question))

    def plan(question):
        path = spec.views[question.kind].path
        return path, load_view(path).plan(spec, arguments(question), 2)

    gc.freeze()
    for step in range(1, FIRST_STEPS + int(steps) + 1):
        rank_objects.monotonic = lambda step=step: 1 + step * STEP_S  # Audits of bounds fall due by the clock.
        asked = [next(waiting) for _ in range(int(questions))]
        plans = [plan(it) for it in asked if not kinds or it.kind in kinds]
        packed = [batch.pack(number, query_key(spec), *it) for number, it in enumerate(plans)]
        for gateway in range(GATEWAYS):
            board.stage(gateway, step, b"".join(packed[gateway::GATEWAYS]))
        times, left = zip(*[rank.answer(step, warm) for rank in ranks], strict=True)
        spent.append(times)
        found = batch.split([data for some in left for data in some])
        for number, it in enumerate(plans):
            digest.update(codec.encode(batch.finish(spec, *it, found[number], whole=True)))
    spent = np.array(spent[FIRST_STEPS:])
    cores = spent.reshape(len(spent), -1, RANKS_A_CORE).sum(2)
    print(
        f"{sum(len(it.layout.level) for it in ranks)} patches, us a step: idlest rank {spent.min(1).mean():.0f}, "
        f"mean rank {spent.mean():.0f}, busiest rank {spent.max(1).mean():.0f}, "
        f"busiest core {cores.max(1).mean():.0f}; answers {digest.hexdigest()[:8]}"
    )


if __name__ == "__main__":
    system.prepare()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        main(Path(scratch), **dict(word.split("=") for word in sys.argv[1:]))
