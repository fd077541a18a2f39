"""What a burst of commands costs one rank in `end_step`, with cold caches: `python experiments/speed/cold_commands.py`.

Each figure is the CPU time of the step that takes the burst in and the step that applies it, less that of two steps
with no commands, by medians. The kinds take turns, and each step follows other work that empties the core's caches.
It needs only the public interface and the mailbox, so the same file runs in earlier commits, back to a398f9ad.
"""

from __future__ import annotations

import sys
import tempfile
import time
from collections import defaultdict
from statistics import median

import numpy as np

import livesteer
from livesteer.frames.mailbox import Mailbox
from livesteer.model.cluster import Cluster
from livesteer.model.entries import FORMAT, Command, Entry, Script, chain, genesis
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.wire import codec

SIDE, CELLS = 22, 36
SENT = {"user": "ada", "client": "0123456789abcdef", "logged_at": 1e9, "after_step": 0, "format": FORMAT}
ELSEWHERE, HERE = [30.0, 30.0, 34.0, 34.0], [0.5, 0.5, 3.5, 3.5]


def add(box: list[float]) -> Command:
    return Command("water#0", "add", {"field": "level", "value": 2.0, "region": box}, builtin=True, **SENT)


MISS = add(ELSEWHERE)
BURSTS = {
    "two misses": [MISS, MISS],
    "miss, set": [MISS, Command("knobs#0", "set", {"gain": 1.0}, builtin=True, **SENT)],
    "miss, request": [MISS, Command("water#0", "refine", {"region": ELSEWHERE}, checked=True, queued=True, **SENT)],
    "miss, hit": [MISS, add(HERE)],
}


def refine(target: livesteer.Mesh, region: livesteer.Region) -> int:
    return 0


def main(rounds: int = 100, attempt: int = 1) -> None:
    folder, other_work = tempfile.TemporaryDirectory(dir="/dev/shm"), np.zeros(3_000_000)
    cluster = Cluster("run", "", [], [], [], shm_dir=folder.name)
    steering = livesteer.Steering(
        Alone(), AttemptStart(Script("run"), None, attempt, cluster), LogSource(None, None), "n"
    )
    fields = {"level": livesteer.Field("m", low=-1e6, high=1e6)}
    water = steering.mesh("water", domain=(0, 0, 88, 88), cells=(88 * CELLS, 88 * CELLS), fields=fields)
    steering.parameters("knobs", gain=livesteer.Param(0.0))
    lo = np.indices((SIDE, SIDE)).reshape(2, -1).T * CELLS
    water.set_layout(np.zeros(len(lo)), lo, lo + CELLS)
    water["level"] = lambda array=np.ones((len(lo), CELLS, CELLS)): array
    water.on_edit = lambda field, rows: None
    requests = water.request(refine)
    steering.on_access(lambda: None)
    rhythm = steering._boundary.accounts.rhythm
    rhythm._plan_commands = rhythm._plan_ballots = lambda *_: None  # No batch waits, whatever it costs.
    box, index, digest, step, spent = Mailbox(cluster.node_dir("n")), 0, genesis("run"), 0, defaultdict(list)
    for name in [*BURSTS, "none"] * rounds:
        for command in BURSTS.get(name, ()):
            body = codec.encode(command)
            box.append([Entry(index := index + 1, body, digest := chain(digest, body))])
        spent[name].append(0.0)
        for _ in range(2):
            other_work += 1
            step += 1
            steering._boundary._voter._called &= step < 40  # The accounts would fall on some kinds more often.
            began = time.thread_time()
            steering.end_step(step, float(step), lambda: 1.0)
            spent[name][-1] += 1e6 * (time.thread_time() - began)
        requests.clear()
        assert steering.index == index or step < 60
    none = median(spent.pop("none"))
    print(f"two steps {none:4.0f};", "; ".join([f"{name} {median(it) - none:4.0f}" for name, it in spent.items()]))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
