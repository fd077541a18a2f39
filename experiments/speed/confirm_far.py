"""Where a confirmation's time goes when a reduction is slow: `python -m experiments.speed.confirm_far --help`.

The real roles run in the seeded simulator. Commands come as in the standard load: a tenth are the simulation's own and
regrid, and the rest are stock. Each boundary that a command missed after its ack is given a reason.
"""

from __future__ import annotations

from bisect import bisect_left
from collections import Counter
from random import Random
from typing import Any

import click
import numpy as np

from livesteer.agent.answers import Answerer
from livesteer.rank.commands.applier import Applier
from livesteer.rank.steering import Steering
from tests.simulator.seams import watch
from tests.simulator.toy import Knobbed
from tests.simulator.world import Shape, World

WARM_UP_S = 10.0


class Refining(Knobbed):
    def declare(self) -> None:
        super().declare()
        self.steering.react("regrid", lambda: None)


def _trial(seed: int, shape: Shape, duration: float, command_ms: float, query_ms: float) -> tuple[list[float], Counter]:
    random, confirmed, boundaries = Random(seed), [], []

    async def steer(run: Any) -> None:
        began = world.now
        own = random.random() < 0.1
        ticket = await (run["row"].command("stir_last", number=1) if own else run["knobs"].set(gain=2.0))
        acked = world.now
        outcome = await ticket.wait(60)
        if began > begin:
            confirmed.append((outcome.index, outcome.step, acked, world.now - began))

    def applied(steering: Steering, _: Any) -> None:
        if steering is world.job.ranks[0].steering:
            ballot = steering._voter.ballot
            boundaries.append((world.now, ballot.highest, ballot._lowest, ballot.frontier))

    def spend(ms: float) -> None:
        world.scheduler.running.cpu_s += ms / 1e3

    with (
        World(shape, seed) as world,
        watch(Steering, "apply", after=applied),
        watch(Applier, "run", before=lambda *_: spend(command_ms)),
        watch(Answerer, "answer", before=lambda _, ask: spend(query_ms * bool(ask.serial))),
    ):
        world.boot()
        users = [world.user(f"user{number}").ready() for number in range(4)]
        begin = world.now + WARM_UP_S
        while world.now < begin + duration:
            world.run(random.expovariate(24))
            user = random.choice(users)
            if random.random() < 4 / 24:
                user.process.create_task(steer(user.run))
            else:
                user.ask("sum", 0, random.randint(1, 12))
        world.run(10)
    reasons: Counter[str] = Counter()
    for index, step, acked, _ in confirmed:
        missed = boundaries[bisect_left(boundaries, (acked,)) : step]
        for _, highest, lowest, frontier in missed:
            held = "no rank" if index > highest else "some ranks" if index > lowest else ""
            reasons[f"held by {held}" if held else "rungs" if index > frontier else "budget or reaction"] += 1
    return [wait for *_, wait in confirmed], reasons


@click.command()
@click.option("--step-ms", default=150.0)
@click.option("--reduction-ms", default=12.0)
@click.option("--command-ms", default=1.0, help="Of a rank's CPU.")
@click.option("--query-ms", default=0.2, help="Of an agent's CPU. There are 20 queries a second.")
@click.option("--shared/--spare", default=False, help="Whether agents run on their ranks' cores.")
@click.option("--duration", default=120.0)
@click.option("--seed", "seeds", multiple=True, default=[1, 2, 3])
def main(step_ms: float, reduction_ms: float, shared: bool, seeds: list[int], **load: float) -> None:
    times = {"step_s": (step_ms - reduction_ms) / 1e3, "collective_s": reduction_ms / 1e3, "delay_s": 1e-3}
    shape = Shape(3, 2, 4, 4, unevenness=0.5, shared_cores=shared, toy=Refining, checkpoint_every=1 << 30, **times)
    for seed in seeds:
        waits, reasons = _trial(seed, shape, **load)
        figures = "/".join(f"{it * 1e3:.0f}" for it in np.percentile(waits, [50, 90, 99], method="higher"))
        late = np.mean(np.array(waits) > (2 * step_ms + 50) / 1e3)
        print(f"{len(waits)} commands: p50/p90/p99 {figures} ms, {late:.1%} late; missed boundaries: {dict(reasons)}")


if __name__ == "__main__":
    main()
