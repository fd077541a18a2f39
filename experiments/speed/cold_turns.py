"""A rank's cold boundary in several source trees, which take turns step by step on one core.

    python -m experiments.speed.cold_turns CASE[,CASE...] SECONDS SRC [SRC...]

A figure moves by a third from run to run on a busy machine, and turns cancel that. Each rank is a real Saltmarsh that
holds a sixteenth of its mesh, and a hook plays its agent. The cases are `ballot`, `untouched` and `busiest` (eight of
the standard load's questions a step), `lent`, and the commands `parameter`, `add`, `elsewhere` and `reset`.
GAUGES gives each rank so many gauges.
"""

from __future__ import annotations

import json
import os
import subprocess
import sys
import tempfile
import time

import numpy as np

STEP_MS, QUESTIONS, COMMAND_STEPS, WARM_UP = float(os.environ.get("STEP_MS", 21)), 8, 5, 60
COMMANDS = ("parameter", "add", "elsewhere", "reset")


def questions(spec, case):
    from bench.workload import Grid, Load, Question, Schedule
    from livesteer.model.catalogue import query_key
    from livesteer.model.view import load_view
    from livesteer.views import batch

    schedule = Schedule(Load(1, duration_s=200), Grid(spec.domain, spec.cells), 0)
    schedule.places[0] = 0.15
    packed = []
    for number, (_, it) in enumerate(schedule.requests()):
        if isinstance(it, Question) and (case == "busiest" or min(it.box[:2]) > spec.domain[2] / 4):
            box, field, path = list(it.box), {"field": it.field}, spec.views[it.kind].path
            args = {
                "window": field | {"region": box, "shape": list(it.shape), "packed": True},
                "line": field | {"start": box[:2], "end": box[2:], "samples": 800},
                "probe": field | {"at": box[:2]},
                "layout": {"region": box},
                "max": field | {"region": box},
            }[it.kind]
            packed.append(batch.pack(number, query_key(spec), path, load_view(path).plan(spec, args, 4)))
    return [b"".join(packed[at : at + QUESTIONS]) for at in range(0, len(packed) - QUESTIONS, QUESTIONS)]


class Agent:
    def __init__(self, case, steered, folder):
        from livesteer.frames import board, mailbox, outbox
        from livesteer.model.entries import genesis

        self.case, self.steered, self.index, self.digest = case, steered, 0, genesis("run")
        self.board, self.mailbox = board.Board(folder, 1, 1), mailbox.Mailbox(folder)
        self.outbox = outbox.Outbox(folder, 1, 0, create=False)
        self.doorbell = os.open(folder / "doorbell", os.O_RDWR | os.O_NONBLOCK)
        self.outbox.ints[outbox.PLACE] = self.board.ints[board.PLACES] = 1
        self.board.floats[board.WATCHED_UNTIL] = 0.0 if case == "ballot" else float("inf")
        self.batches = questions(steered._water.spec, case) if case in ("untouched", "busiest") else []

    def act(self, step):
        self.outbox.take(len(self.outbox.read()))
        os.write(self.doorbell, b"!")
        os.read(self.doorbell, 4096)
        if self.batches:
            self.board.stage(0, step + 1, self.batches[step % len(self.batches)])
        if self.case in COMMANDS and (step + 1) % COMMAND_STEPS == 0:
            self.command(step)

    def command(self, step):
        from livesteer import commands
        from livesteer.model.entries import Command, Entry, chain
        from livesteer.wire import codec

        spec = (self.steered._breach if self.case == "parameter" else self.steered._water).spec
        side = self.steered._water.spec.domain[2]
        box = [side * (it + 0.5 * (self.case == "elsewhere")) for it in (0.1, 0.1, 0.115, 0.115)]
        add = "add", {"field": "inflow", "value": 0.001, "region": box}
        name, args = {"parameter": ("set", {"wind": step % 7}), "reset": ("reset", {"region": box})}.get(self.case, add)
        args, effects = commands.prepare(spec, name, args)
        body = codec.encode(Command(spec.key, name, args, effects=tuple(effects), stock=name != "reset"))
        self.index, self.digest = self.index + 1, chain(self.digest, body)
        self.mailbox.append([Entry(self.index, body, self.digest)])


def be_rank(case, work, shm_dir):
    import livesteer
    import saltmarsh
    from livesteer.model.cluster import Cluster, GatewayPlace
    from livesteer.model.entries import Script
    from livesteer.rank.collectives.comm import Alone
    from livesteer.rank.log.opening import AttemptStart, LogSource
    from saltmarsh import steered

    cluster, mesh = Cluster("run", "", [GatewayPlace("", "")], [], [], shm_dir=shm_dir), livesteer.Steering.mesh
    opening = AttemptStart(Script("run"), None, 1, cluster)
    livesteer.attach = lambda *_, **__: livesteer.Steering(Alone(), opening, LogSource(None, None), "n")
    livesteer.Steering.mesh = lambda self, name, cells, domain, **rest: mesh(
        self, name, cells=[4 * it for it in cells], domain=[4 * it for it in domain], **rest
    )
    made, rows, clock, spent = [], [], time.perf_counter, [0.0, 0.0]
    wrap = __import__(os.environ["WRAP"]).wrap if "WRAP" in os.environ else lambda call: call

    def timed(call, place):
        def timing(*args):
            began = clock()
            result = call(*args)
            spent[place] = clock() - began
            return result

        return timing

    class Timed(steered.Steered):
        def declare(self, model):
            super().declare(model)
            self.agree, self.apply_and_publish = timed(wrap(self.agree), 0), timed(wrap(self.apply_and_publish), 1)
            made.append(Agent(case, self, cluster.node_dir("n")))

    def hook(boundary):
        rows.append((boundary.step, *spent))
        made[0].act(boundary.step)
        os.write(1, b".")
        if os.read(0, 1) != b".":
            print(json.dumps(rows), flush=True)
            getattr(wrap, "report", int)()
            os._exit(0)

    steered.Steered, frames = Timed, "lent" if case == "lent" else "copied"
    gauges = int(os.environ.get("GAUGES", 0))
    options = saltmarsh.Options(ranks=1, patches=488, work=float(work), frames=frames, gauges=gauges, steps=0)
    saltmarsh.run(options, hook)


def describe(case, rows):
    step, agree, rest = (np.array(rows[WARM_UP:]) * [1, 1e6, 1e6]).T
    total, plain = agree + rest, step % 4 > 0
    if case in COMMANDS:
        each = [np.median(total[plain & (step % COMMAND_STEPS == turn)]) for turn in range(COMMAND_STEPS)]
        return f"its step {each[0] - each[-1]:4.0f}, the next {each[1] - each[-1]:4.0f}, over {each[-1]:4.0f}"
    mean = np.minimum(total, np.quantile(total, 0.98)).mean()
    parts = f"agree {np.median(agree):4.0f}, the rest {np.median(rest[plain]):4.0f}"
    return f"median {np.median(total):4.0f}, mean {mean:4.0f}; {parts}, or {np.median(rest[~plain]):4.0f} on a regrid"


def compare(case, seconds, trees):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as shm_dir:
        ranks, work = [], max(STEP_MS / 5 / len(trees), 1)
        for tree in trees:
            command = [sys.executable, "-m", __spec__.name, "rank", case, str(work), tempfile.mkdtemp(dir=shm_dir)]
            env = os.environ | {"PYTHONPATH": f"{tree}:{os.environ.get('WRAP_PATH', '')}"}
            ranks.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=env, bufsize=0))
        assert all(rank.stdout.read(1) for rank in ranks)
        for _ in range(WARM_UP + int(seconds * 1e3 / STEP_MS)):
            for rank in ranks:
                rank.stdin.write(b".")
                assert rank.stdout.read(1)
        for tree, rank in zip(trees, ranks, strict=True):
            print(f"{case:9} {tree:20} us: {describe(case, json.loads(rank.communicate(b'x')[0]))}", flush=True)


if __name__ == "__main__":
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    if sys.argv[1] == "rank":
        be_rank(*sys.argv[2:])
    for name in sys.argv[1].split(","):
        compare(name, float(sys.argv[2]), sys.argv[3:])
