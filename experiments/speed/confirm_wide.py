"""Commands' waits in a model of 128 machines: `python -m experiments.speed.confirm_wide --help`.

The real roles run in the seeded simulator. Steps, regrids and costs are those of a real run. Forty
clients send 4 commands a second between them, in bursts of two on average, and a tenth of the commands refine.
"""

from __future__ import annotations

from random import Random
from typing import Any

import click
import numpy as np

from livesteer.grant.grant import Grant
from livesteer.rank.boundary.voter import Voter
from livesteer.rank.commands.applier import Applier
from tests.simulator.seams import watch
from tests.simulator.toy import Knobbed
from tests.simulator.world import Shape, World

WARM_UP_S, CLIENTS, RATE = 10.0, 40, 4.0
REGRID_FACTOR, DT_S, COMMAND_S, UPKEEP_SHARE = 1.7, 0.022, 0.002, 0.017


def _solver(refine_s: float, hiccup_s: float, hiccup_chance: float) -> type[Knobbed]:
    class Solver(Knobbed):
        def declare(self) -> None:
            super().declare()
            self.steering.react("regrid", lambda: self.process.sleep(refine_s))

        def _advance(self) -> None:
            job, shape, step = self.job, self.shape, self.step
            step_s = shape.step_s * (1 if step % 4 else REGRID_FACTOR)
            self.process.sleep(step_s * (self._random.uniform(1 - shape.unevenness, 1) if self.rank else 1))
            job.in_transit.update({(step, patch): state for patch, state in self.states.items()})
            self.steering.agree(step + self.rank)
            self.states = {patch: job.in_transit.pop((step, patch)) for patch in self._mine(step)}
            if "regrid" in self.steering.apply(step, step / 10):
                self.process.sleep(DT_S + hiccup_s * (Random(step).random() < hiccup_chance))
            self._show()
            self.steering.publish(step, step / 10)

    return Solver


def _trial(seed: int, shape: Shape, duration: float, gather: float) -> tuple[np.ndarray, float]:
    """Each command's wait for its ack and its outcome, and the mean step."""
    random, waits = Random(seed), []

    async def steer(run: Any, own: bool) -> None:
        began = world.now
        ticket = await (run["row"].stir_last(number=1, timeout=100) if own else run["knobs"].set(gain=2.0, timeout=100))
        acked = world.now
        await ticket.wait(100)
        waits.append((acked - began, world.now - began))

    def spend(seconds: float) -> None:
        world.scheduler.running.cpu_s += seconds

    def spend_surplus(grant: Grant, *_: Any) -> None:
        if gather:
            grant.queries_us = grant.full_us // 2

    with (
        World(shape, seed) as world,
        watch(Applier, "run", before=lambda *_: spend(COMMAND_S)),
        watch(Grant, "settle", before=spend_surplus),
        watch(Voter, "cast", before=lambda *_: spend(UPKEEP_SHARE * shape.step_s)),
    ):
        world.boot()
        users = [world.user(f"user{number}").ready() for number in range(CLIENTS)]
        world.run(WARM_UP_S)
        begin, step = world.now, world.job.step
        while world.now < begin + duration:
            world.run(random.expovariate(RATE / 2))
            user = random.choice(users)
            while True:
                user.process.create_task(steer(user.run, random.random() < 0.1))
                if random.random() < 0.5:
                    break
        step_s = (world.now - begin) / (world.job.step - step)
        world.run(60)
    return np.array(waits), step_s


@click.command()
@click.option("--step-ms", default=260.0, help="With no regrid.")
@click.option("--reduction-ms", default=12.0)
@click.option(
    "--unevenness", default=0.7, help="How much sooner than the slowest a rank may vote, as a part of a step."
)
@click.option("--refine-ms", default=350.0, help="The solver's own regrid for each refine.")
@click.option("--hiccup-ms", default=300.0, help="A hold-up of the solver while it finds its new dt.")
@click.option("--hiccup-chance", default=0.0, help="For each step that has a refine.")
@click.option("--gather", is_flag=True, help="Leave commands none of the queries' income, as a gather does.")
@click.option("--duration", default=200.0)
@click.option("--seed", "seeds", multiple=True, default=[1, 2, 3])
def main(
    step_ms: float, reduction_ms: float, unevenness: float, duration: float, seeds: list[int], **more: float
) -> None:
    toy = _solver(more["refine_ms"] / 1e3, more["hiccup_ms"] / 1e3, more["hiccup_chance"])
    times = {"step_s": step_ms / 1e3, "collective_s": reduction_ms / 1e3, "delay_s": 1e-3, "log_s": 4e-3}
    shape = Shape(3, 2, 4, 8, unevenness=unevenness, toy=toy, checkpoint_every=1 << 30, **times)
    trials = [_trial(seed, shape, duration, more["gather"]) for seed in seeds]
    waits = np.concatenate([waits for waits, _ in trials])
    print(f"{len(waits)} commands, {1e3 * np.mean([step_s for _, step_s in trials]):.0f} ms steps; p50/p90/p99/most:")
    for name, column in zip(("ack", "outcome"), waits.T, strict=True):
        print(name, "/".join(f"{1e3 * it:.0f}" for it in np.percentile(column, [50, 90, 99, 100], method="higher")))


if __name__ == "__main__":
    main()
