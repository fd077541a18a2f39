"""The library's time in a real Saltmarsh rank, call by call: `python -m experiments.speed.library_time [OPTIONS]`.

One rank of the Desk's tuned case steps under `livesteer run`, with a budget that lets every step keep a frame, and a
client that asks for a maximum 50 times a second. The options are Saltmarsh's. Times are means, in µs a step.

PARTS names further methods to time inside those calls, as in PARTS=rank.showing.Showing.update,frames.pool.Pool.take.
"""

from __future__ import annotations

import os
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from pkgutil import resolve_name
from typing import Any

import livesteer

STEPS, WARM_UP_STEPS = 500, 100
TUNED = "--ranks 1 --pin 1 --seed 0 --regrid-every 4 --upheaval-every 0 --gauges 3"
TUNED += " --frames lent --patches 488 --patch-size 32 --work 4"
CALLS = {
    "rank.steering.Steering": ["agree", "apply", "publish", "empty", "release", "writing"],
    "rank.objects.objects.Mesh": ["set_bounds", "set_layout", "edit"],
    "rank.objects.objects.Points": ["set_rows"],
}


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
                    kind = ("frame" if step["(Publisher.publish)"] else "no frame") + " regrid" * ("set_layout" in step)
                    steps[kind].append(+step)
                    steps["all"].append(+step)
                step.clear()
                if arguments[1] == STEPS:
                    show(steps)
            return result

        return call

    for path, names in CALLS.items():
        owner = resolve_name(f"livesteer.{path}")
        for name in names:
            setattr(owner, name, timed(name, getattr(owner, name)))
    for part in filter(None, ["rank.publishing.publisher.Publisher.publish", *os.environ.get("PARTS", "").split(",")]):
        path, name = part.rsplit(".", 1)
        owner = resolve_name(f"livesteer.{path}")
        setattr(owner, name, timed(f"({path.split('.')[-1]}.{name})", getattr(owner, name)))
    cli.main()


def show(steps: dict[str, list[Counter[str]]]) -> None:
    for kind, rows in sorted(steps.items()):
        means = {label: total / len(rows) for label, total in sum(rows, Counter()).items()}
        total = sum(us for label, us in means.items() if not label.startswith("("))
        print(f"> {kind}, {len(rows)} steps: {total:.0f} us:", *[f"{label} {us:.0f}," for label, us in means.items()])
    sys.stdout.flush()


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        run_it = [sys.executable, "-m", "livesteer", "run", "--dir", folder, "--budget", "0.5", "--"]
        solver = [sys.executable, __file__, "simulate", "--steps", str(STEPS), *TUNED.split(), *sys.argv[1:]]
        job = subprocess.Popen([*run_it, *solver], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        while (line := job.stdout.readline()) and "is ready" not in line:
            pass
        with suppress(livesteer.SteeringError), livesteer.connect(Path(folder), timeout=3) as run:
            while job.poll() is None:
                with suppress(KeyError, livesteer.Unavailable):
                    run["water"].max("speed")
                time.sleep(0.02)
        print(*[line for line in job.stdout if line.startswith((">", "Error"))], sep="", end="")


if __name__ == "__main__":
    if sys.argv[1:2] == ["simulate"]:
        del sys.argv[1]
        simulate()
    else:
        main()
