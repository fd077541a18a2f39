"""The library's time in a real Saltmarsh rank, call by call: `python -m experiments.speed.library_time [OPTIONS]`.

One rank steps under `livesteer run`, with a client that asks for a maximum 50 times a second. The options are
Saltmarsh's. Steps that keep a frame are split by whether they follow a regrid. It also runs against release 0.1.0.
"""

from __future__ import annotations

import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

import livesteer
from livesteer.rank.objects import Mesh
from livesteer.rank.publisher import Publisher

STEPS, WARM_UP_STEPS = 700, 200


def simulate() -> None:
    from saltmarsh import cli

    step: Counter[str] = Counter()
    steps: dict[str, list[Counter[str]]] = defaultdict(list)

    def timed(label: str, function: Callable[..., Any]) -> Callable[..., Any]:
        def call(*arguments: Any, **named: Any) -> Any:
            started = time.perf_counter()
            result = function(*arguments, **named)
            step[label] += (time.perf_counter() - started) * 1e6
            if label == "publish":
                if arguments[1] > WARM_UP_STEPS:
                    steps[f"{'a' if step['(frame)'] else 'no'} frame{', regrid' * ('set_layout' in step)}"].append(
                        +step
                    )
                step.clear()
                if arguments[1] == STEPS:
                    show(steps)
            return result

        return call

    for owner, names in [
        (livesteer.Steering, ["agree", "apply", "publish", "empty", "release", "writing"]),
        (Mesh, ["__setitem__", "set_bounds", "set_layout", "edit"]),
    ]:
        for name in filter(lambda name: hasattr(owner, name), names):
            setattr(owner, name, timed(name, getattr(owner, name)))
    Publisher.publish = timed("(frame)", Publisher.publish)
    cli.main()


def show(steps: dict[str, list[Counter[str]]]) -> None:
    for kind, rows in sorted(steps.items()):
        medians = {label: np.median([row[label] for row in rows]) for label in rows[-1]}
        total = np.median([sum(row.values()) - row["(frame)"] for row in rows])
        print(f"> {kind}, {len(rows)} steps: {total:.0f} us:", *[f"{label} {us:.0f}," for label, us in medians.items()])
    sys.stdout.flush()


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        command = [
            sys.executable,
            "-m",
            "livesteer",
            "run",
            "--dir",
            folder,
            "--",
            sys.executable,
            __file__,
            "simulate",
        ]
        job = subprocess.Popen([*command, "--steps", str(STEPS), *sys.argv[1:]], stdout=subprocess.PIPE, text=True)
        while "is ready" not in job.stdout.readline():
            pass
        with suppress(livesteer.SteeringError), livesteer.connect(Path(folder), timeout=3) as run:
            while job.poll() is None:
                with suppress(KeyError, livesteer.Unavailable):
                    run["water"].max("speed")
                time.sleep(0.02)
        print(*[line for line in job.stdout if line.startswith((">", "{"))], sep="", end="")


if __name__ == "__main__":
    if sys.argv[1:2] == ["simulate"]:
        del sys.argv[1]
        simulate()
    else:
        main()
