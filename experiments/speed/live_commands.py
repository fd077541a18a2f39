"""What a small `add` costs Saltmarsh's ranks in a live run: `python experiments/speed/live_commands.py`.

It also runs at 8e48277. Four ranks get 150 commands, and no queries. Each figure is the median CPU time of `apply` and
`publish` at a step with one command, less that at a step with none. Ranks wait in `poll`, so waits aren't in it.
"""

from __future__ import annotations

import json
import os
import random
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import livesteer
from livesteer.launch import LocalCluster
from livesteer.rank.objects.objects import Mesh

RANKS, COMMANDS = 4, 150


def solve(folder: Path, *words: str) -> None:
    """Runs Saltmarsh, whose forked ranks inherit these wrappers."""
    from saltmarsh.cli import main

    apply, publish, close, edit = (
        livesteer.Steering.apply,
        livesteer.Steering.publish,
        livesteer.Steering.close,
        Mesh.edit,
    )
    rows: list[list[float]] = []  # For each step: its commands, whether this rank wrote, and its microseconds.

    def applying(steering, *args, **options):
        rows.append([-steering.index, 0, -1e6 * time.thread_time()])
        effects = apply(steering, *args, **options)
        rows[-1][0] += steering.index
        rows[-1][2] += 1e6 * time.thread_time()
        return effects

    def publishing(*args):
        started = time.thread_time()
        publish(*args)
        rows[-1][2] += 1e6 * (time.thread_time() - started)

    def editing(*args, **options):
        if rows and rows[-1][2] < 0:
            rows[-1][1] = 1
        return edit(*args, **options)

    def closing(steering):
        (folder / f"rank{os.getpid()}").write_text(json.dumps(rows))
        return close(steering)

    livesteer.Steering.apply, livesteer.Steering.publish, livesteer.Steering.close = applying, publishing, closing
    Mesh.edit = editing
    main(list(words))


def measure() -> None:
    with tempfile.TemporaryDirectory() as name:
        options = ["--ranks", str(RANKS), "--steps", "0", "--patches", "2000"]
        command = [sys.executable, __file__, name, *options]
        with (
            LocalCluster(Path(name, "run"), command=command, nodes=1, ranks=RANKS) as cluster,
            cluster.connect() as run,
        ):
            water, places = run["water"], random.Random(1)
            x0, y0, x1, y1 = water.spec.domain
            for _ in range(COMMANDS):
                x, y = places.uniform(x0, x1 - 100), places.uniform(y0, y1 - 100)
                water.add("level", 0.01, region=(x, y, x + 100, y + 100)).wait()
                time.sleep(0.05)
            cluster.end_simulation()
        rows = np.concatenate([json.loads(it.read_text()) for it in Path(name).glob("rank*")])
    count, wrote, spent_us = rows.T
    idle_us = np.median(spent_us[count == 0])
    passed_us, written_us = (np.median(spent_us[(count == 1) & (wrote == it)]) - idle_us for it in (0, 1))
    print(
        f"idle {idle_us:.0f} us; a command adds {passed_us:.0f} us where it passes by, {written_us:.0f} where it writes"
    )


if __name__ == "__main__":
    solve(Path(sys.argv[1]), *sys.argv[2:]) if sys.argv[1:] else measure()
