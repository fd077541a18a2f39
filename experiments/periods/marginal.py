"""Loads near the budget, in the simulator's model of cores: 25 ms steps in lockstep, with the Desk's costs.

python -m experiments.periods.marginal
"""

from multiprocessing import Pool
from random import Random

from tests.simulator.cores import DESK, CoreWorld
from tests.simulator.traffic import Stream, Team, churn, measure, probe

# Queries a second; how many times dearer they are, and for how many seconds; one stall; and seconds of a flood before.
CASES = {
    "calm": (400, 1, 0, 0, 0),
    "a stall of 0.1 s": (400, 1, 0, 0.1, 0),
    "a stall of 1 s": (400, 1, 0, 1, 0),
    "1.6 times for 4 s": (400, 1.6, 4, 0, 0),
    "2 times for 3 s": (400, 2, 3, 0, 0),
    "1.3 times": (400, 1.3, 20, 0, 0),
    "1.5 times": (400, 1.5, 20, 0, 0),
    "1.7 times": (400, 1.7, 20, 0, 0),
    "2 times": (400, 2, 20, 0, 0),
    "3 times": (400, 3, 20, 0, 0),
    "after a flood": (400, 1.7, 20, 0, 3),
    "1,200 a second": (1200, 1, 0, 0, 0),
    "4,000 a second": (4000, 1, 0, 0, 0),
}


def run(name: str) -> str:
    rate, slowness, slow_s, stall_s, flood_s = CASES[name]
    with CoreWorld(DESK, nodes=2, ranks_per_core=1) as world:
        world.boot()
        world.run(2)
        team = Team(world, "team", 40)
        queries, _ = Stream(team, probe, rate, burst=4), Stream(team, churn, 4, burst=2)
        if flood_s:
            world.slowness = slowness
            flood = Stream(team, probe, 3000)
            world.run(flood_s)
            flood.stop()
        world.run(8 if flood_s else 1 if rate > 400 else 4)
        queries.forget()
        world.slowness, world.stall_s = slowness, stall_s
        world.scheduler.later(slow_s, lambda: setattr(world, "slowness", 1.0))
        added = [100 * measure(world, 10).added for _ in range(2)]
    served = sorted([it for it in queries.waits if it < 9])
    p99_ms = 1e3 * served[int(0.99 * len(served))]
    return f"{name:18} served {100 * queries.served:5.1f}  p99 {p99_ms:4.0f}  added {added[0]:4.1f}, {added[1]:4.1f}"


def run_noisy(seed: int) -> str:
    """A host whose speed wanders, and which stalls a call for about 10 ms every two seconds."""
    random = Random(seed)
    with CoreWorld(DESK, nodes=2, ranks_per_core=1, seed=seed) as world:

        def wander() -> None:
            world.slowness = world.slowness**0.8 * random.lognormvariate(0.04, 0.17)
            world.stall_s = random.expovariate(100) * (random.random() < 0.25)
            world.scheduler.later(0.5, wander)

        world.boot()
        world.run(2)
        team = Team(world, "team", 40)
        queries, _ = Stream(team, probe, 400, burst=4), Stream(team, churn, 4, burst=2)
        wander()
        added = measure(world, 30).added
    return f"{100 * queries.served:.1f} at {100 * added:.1f}"


if __name__ == "__main__":
    with Pool(8, maxtasksperchild=1) as pool:
        print(*pool.map(run, CASES, 1), sep="\n")
        print("noisy:", *pool.map(run_noisy, range(16), 1), sep="  ")
