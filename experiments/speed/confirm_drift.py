"""Waits and step time in a solver with no reduction: `python -m experiments.speed.confirm_drift --help`.

The real roles run in the seeded simulator. Ranks' steps are uneven and nothing but steering couples them, so the
bare run's step is their mean. Commands come twice a second.
"""

from __future__ import annotations

from itertools import product
from random import Random
from typing import Any

import click
import numpy as np

from tests.simulator.toy import Knobbed
from tests.simulator.world import Shape, World

WARM_UP_STEPS = 200


def _trial(seed: int, shape: Shape, own: float, steps: int) -> str:
    random, waits = Random(seed), []

    async def steer(run: Any) -> None:
        began = world.now
        command = run["row"].command("stir", number=1) if random.random() < own else run["knobs"].set(gain=2.0)
        await (await command).wait(600)
        waits.append(world.now - began)

    def load(until: int) -> tuple[float, float]:
        while world.job.step < until:
            world.run(random.expovariate(2))
            user.process.create_task(steer(user.run))
        return world.now, np.mean([rank.step for rank in world.job.ranks])

    with World(shape, seed) as world:
        world.boot()
        user = world.user("ann").ready()
        start = load(WARM_UP_STEPS)
        waits.clear()
        elapsed_s, count = np.subtract(load(WARM_UP_STEPS + steps), start)
    added = elapsed_s / count / (shape.step_s * (1 - shape.unevenness / 2)) - 1
    return "{:.1f}/{:.1f}/{:.1f} s".format(*np.percentile(waits, [50, 99, 100])) + f" {added:+.1%}"


@click.command()
@click.option("--step-ms", default=300.0, help="The longest.")
@click.option("--unevenness", default=0.9, help="A step may be shorter by this fraction.")
@click.option("--ranks", default=4)
@click.option("--steps", default=2000)
@click.option("--seed", "seeds", multiple=True, default=[1, 2, 3])
def main(step_ms: float, unevenness: float, ranks: int, steps: int, seeds: list[int]) -> None:
    print("Confirmations' p50/p99/worst, and what is added to the step:")
    for overlaps, own in product((True, False), (0.0, 1.0)):
        kind = {"reduces": False, "overlaps": overlaps, "toy": Knobbed, "checkpoint_every": 1 << 30}
        shape = Shape(ranks=ranks, step_s=step_ms / 1e3, unevenness=unevenness, **kind)
        name = f"{'overlapping' if overlaps else 'blocking'} votes, {'own' if own else 'stock'} commands"
        print(f"{name:34}", "; ".join(_trial(seed, shape, own, steps) for seed in seeds), flush=True)


if __name__ == "__main__":
    main()
