"""Answers a second against the load offered, in the simulator's model of cores: four ranks a core, 150 ms steps.

python -m experiments.periods.offered            # a table
python -m experiments.periods.offered fixed 800  # each period of one run, as in sitecustomize.py
"""

import sys
from multiprocessing import Pool
from random import Random

from livesteer.budget.rhythm import Rhythm
from tests.simulator.cores import CoreWorld, Costs
from tests.simulator.seams import watch
from tests.simulator.traffic import Stream, Team, any_command, measure, probe

MEASURED_S = 30  # twice: from the onset, and then on
RATES = 200, 300, 400, 1200
# What steering costs, how many gateways there are, and whether the host's speed wanders.
HOSTS = {
    "by the query": (Costs(step_s=0.0375, query_s=3e-5, upkeep_s=3e-4), 1, False),
    "fixed": (Costs(step_s=0.0375, query_s=2e-5, upkeep_s=4e-4, answering_s=4e-4, wake_s=2e-4), 3, False),
    "wakes": (Costs(step_s=0.0375, query_s=1e-5, upkeep_s=4e-4, answering_s=2e-4, wake_s=6e-4), 3, False),
    "noisy": (Costs(step_s=0.0375, query_s=1e-5, upkeep_s=4e-4, answering_s=3e-4, wake_s=2e-4), 3, True),
}


def run(host: str, rate: float) -> str:
    costs, gateways, wanders = HOSTS[host]
    random = Random(0)
    with CoreWorld(costs, gateways=gateways, nodes=2) as world:

        def wander() -> None:
            world.slowness = world.slowness**0.8 * random.lognormvariate(0.04, 0.17)
            world.stall_s = random.expovariate(100) * (random.random() < 0.25)
            world.scheduler.later(0.5, wander)

        world.boot()
        world.run(3)
        team = Team(world, "team", 40)
        queries, _ = Stream(team, probe, rate, burst=4), Stream(team, any_command, 4, burst=2)
        if wanders:
            wander()
        cells = []
        for _ in range(2):
            queries.forget()
            stretch = measure(world, MEASURED_S)
            answers = queries.served * len(queries.waits) / MEASURED_S
            cells.append(f"{answers:3.0f} at {100 * stretch.added:.1f} ({100 * stretch.shown:.1f})")
    return ", ".join(cells)


def show(rhythm, reading, controller, first=[]) -> None:  # noqa: B006
    first[:] = first or [rhythm]
    spent = reading.spent
    if rhythm is first[0] and spent.quick:
        parts_s = spent.fixed, spent.commands, spent.copies, spent.answers, spent.agents, 10 * reading.admitted_s
        shares = [it / reading.elapsed_s for it in parts_s]
        figures = reading.elapsed_s, *shares, 10 * controller.allowance.rate, controller.queries.account.owed_s
        print(*[f"{1e3 * it:5.0f}" for it in figures], rhythm.answer_steps, int(reading.signals.short))


if __name__ == "__main__" and sys.argv[1:]:
    with watch(Rhythm, "settle", before=show):
        print(run(sys.argv[1], float(sys.argv[2])))
elif __name__ == "__main__":
    with Pool(6, maxtasksperchild=1) as pool:
        cells = iter(pool.starmap(run, [(host, rate) for host in HOSTS for rate in RATES], 1))
    for host in HOSTS:
        print(f"{host:13}", *[f"{rate}: {next(cells)}" for rate in RATES], sep=" | ")
