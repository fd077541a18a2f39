"""What tracks cost the ranks, by their own count, and how long one takes to read.

python -m bench.tracks --help
"""

from __future__ import annotations

import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import click
import numpy as np

import livesteer
from bench.setting import Setting, flags, warm_up

FIVE = {
    "peak": ("depth", "max"),
    "lowest": ("level", "min"),
    "hazard": ("depth * (speed + 0.5)", "max"),
    "arrival": ("depth > 0.05", "first"),
    "flooded": ("depth > 0.5", "duration"),
}


@contextmanager
def five_tracks(connection: Path, faults: list[str], side: int = 500) -> Iterator[Any]:
    """Those that a flood study keeps. A step that one has missed is added to `faults`."""
    with livesteer.connect(connection, timeout=60) as run:
        for name, (field, how) in FIVE.items():
            run["water"].track(name, field, how, shape=(side, side)).wait()
        yield run
        for name in FIVE:
            run.forget(name).wait()
            if (reply := run["water"].tracked(name, stride=side, allow_partial=True)).steps_missed:
                faults.append(f"the track {name} missed {reply.steps_missed} steps: {reply.problem}")
            elif reply.missing:
                faults.append(f"the track {name} lacks {reply.missing}")


@click.command(context_settings={"show_default": True})
@click.option("--side", "sides", type=int, multiple=True, default=(500,), help="Of each of the five tracks.")
@click.option("--seconds", default=15.0, help="For each side.")
@click.option("--nodes", default=4)
@click.option("--ranks-per-node", default=4)
@click.option("--cores-per-node", default=0, help="That its ranks share; by default a core each.")
@click.option("--patches", default=7800)
@click.option("--ownership", default="curve", type=click.Choice(["curve", "scattered"]))
@click.option("--work", default=7.0, help="Saltmarsh's, to set the step time.")
@click.option("--budget", default=0.05)
def tracks(sides: tuple[int, ...], seconds: float, **size: Any) -> None:
    """Keep five tracks with no other load. `python -m bench table --load tracks` times them beside the standard one."""
    from bench.desk import fresh_seed, local_cluster, scratch

    setting, faults = Setting(placement="shared", frames="copied", **size), list[str]()
    options = flags({name: it for name, it in setting.solver(fresh_seed()).items() if name not in ("ranks", "pin")})
    warm_up()
    with scratch(None) as folder, local_cluster(setting, folder, saltmarsh=options) as cluster:
        time.sleep(5)
        for side in sides:
            with five_tracks(cluster.connection, faults, side) as run:
                time.sleep(seconds)
                status, waits = run.status(), []
                for _ in range(5):
                    time.sleep(0.5 + np.random.random())
                    began = time.monotonic()
                    run["water"].tracked("peak", allow_partial=True)
                    waits.append(time.monotonic() - began)
                share, expected_us = status.shares["orders"], sum([it.command.cost_us for it in run.orders()])
                click.echo(
                    f"{side:5}  step {1e3 * status.step_s:4.0f} ms  tracks {share:.2%}, or "
                    f"{1e3 * share * status.step_s / (1 + status.overhead):.2f} ms (expected {expected_us / 1e3:.2f})  "
                    f"all steering {status.overhead:.2%}  reading {1e3 * np.median(waits):.0f} ms"
                )
    click.echo("\n".join(faults) or "No step was missed.")


if __name__ == "__main__":
    tracks()
