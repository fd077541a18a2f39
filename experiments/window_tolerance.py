"""Bytes and CPU time of the standard load's windows at several tolerances: python -m experiments.window_tolerance"""

import time

from bench.peers.marsh import declare
from bench.workload import Grid, Load, Schedule
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.pieces import make_pieces
from livesteer.model.view import load_view
from livesteer.views import batch
from saltmarsh import Options, quadtree
from saltmarsh.comm.sockets import SocketCommunicator
from saltmarsh.model import Model
from saltmarsh.patches import Memory

model = Model(Options(patches=7800, steering=False), SocketCommunicator(), Memory())
for _ in range(60):
    model.refresh_dt(noted=True)
    model.advance()
patches, spec = model.patches, declare(quadtree.DOMAIN, model.grid.cells)[0]
lo, path = model.grid.first_cells(patches.key, patches.level), spec.views["window"].path
pieces = make_pieces(spec, [MeshPart(0, Layout(patches.level, lo, lo + 32, patches.row), patches.fields)], 0, 0.0)
schedule = Schedule(Load(1, 100, command_rate=0), Grid(quadtree.DOMAIN, model.grid.cells), 0)
asked = [it for _, it in schedule.requests() if it.kind == "window" and it.field == "level"]
print(f"{len(asked)} windows. Tolerance, kB, and the least µs to answer and to unpack one")
for tolerance in (None, 1e-6, 1e-3, 1e-2):
    size = answer_s = unpack_s = 0.0
    for it in asked:
        args = {"field": "level", "region": list(it.box), "shape": list(it.shape), "tolerance": tolerance}
        plan = load_view(path).plan(spec, args, 1)
        question, times = batch.pack(0, "water", path, plan), []
        for _ in range(5):
            began = time.thread_time()
            answer = batch.answer(question, lambda _: pieces)
            answered = time.thread_time()
            batch.finish(spec, path, plan, batch.split([answer])[0], True)
            times.append((answered - began, time.thread_time() - answered))
        size += len(answer)
        answer_s += min(first for first, _ in times)
        unpack_s += min(second for _, second in times)
    print(tolerance, *(round(it / len(asked), 1) for it in (size / 1e3, answer_s * 1e6, unpack_s * 1e6)))
