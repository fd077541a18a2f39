"""One case in the simulator: 8 nodes, no CPU time to speak of, and no noise. A slow network slows the tree too."""

from __future__ import annotations

from random import Random

from experiments.relay.load import CLIENTS, NETWORKS, STEP_S, Case, Figures, drive
from tests.simulator.toy import Knobbed
from tests.simulator.world import Shape, World


def measure(case: Case) -> Figures:
    delay_s = NETWORKS[case.network]
    shape = Shape(
        nodes=8, ranks=8, step_s=STEP_S, unevenness=0, collective_s=delay_s, delay_s=delay_s / 2, splitting=0,
        cpu_s=1e-6, checkpoint_every=1 << 30, toy=Knobbed,
    )  # fmt: skip
    with World(shape) as world:
        world.boot()
        user, rank = world.user("user").ready(), world.job.ranks[0]
        runs = [user.call(lambda _: user.connect()) for _ in range(CLIENTS)]
        if case.dead:
            world.kill(case.dead)
        world.run(1)

        def boundary() -> tuple[float, int, int]:
            step = rank.step
            world.until(lambda: rank.step > step, "no step")
            return world.now, rank.step, rank.comm.broadcasts

        before = boundary()
        load = user.process.create_task(drive(runs, case, Random(0)))
        world.run(case.seconds)
        seconds, steps, relays = (new - old for new, old in zip(boundary(), before, strict=True))
        world.until(load.done, "the load has not ended")
        acked, latencies = load.result()
    return Figures(1e3 * seconds / steps, 0.0, relays / steps, acked / case.seconds, latencies)
