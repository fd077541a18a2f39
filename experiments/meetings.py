"""What commands add to ranks with no reduction, in the simulator: python -m experiments.meetings [CASE...]"""

import sys
from concurrent.futures import ProcessPoolExecutor

from tests.simulator.cores import CoreWorld, Costs
from tests.simulator.toy import PATCHES
from tests.simulator.traffic import Stream, Team, measure

CASES = {
    "swaying": {"sway": 0.4},
    "random": {"jitter": 0.3},
    "spells": {"moods": 0.3},
    "chain": {"halos": True, "jitter": 0.3},
    "lopsided": {"imbalance": 0.2},
    "long": {"sway": 0.4, "step_s": 0.4},
}


async def add(run, _):
    return await (await run["row"].add("level", 1.0, region=(0, 0, PATCHES, 1), timeout=10)).wait(200)


async def own(run, _):
    return await (await run["row"].churn(timeout=10)).wait(200)


def trial(case, request, rate):
    costs = Costs(**{"step_s": 0.04, "reduces": False} | CASES[case])
    settling_s, measured_s = (60, 300) if case == "long" else (10, 60)
    with CoreWorld(costs, "", True, ranks_per_core=1, nodes=8 if costs.halos else 3) as world:
        world.boot()
        commands = Stream(Team(world, "team", 4), request, rate)
        world.run(settling_s)
        commands.forget()
        it = measure(world, measured_s)
    served = f"served {commands.served:.0%}, median {commands.percentile(0.5):.2f} s"
    return f"{case}, {request.__name__} at {rate}: added {it.added:.1%}, status {it.shown:.1%}, {served}"


if __name__ == "__main__":
    trials = [(case, *load) for case in sys.argv[1:] or CASES for load in ((add, 0.3), (add, 4), (own, 4), (own, 20))]
    with ProcessPoolExecutor() as pool:
        print(*pool.map(trial, *zip(*trials, strict=True)), sep="\n")
