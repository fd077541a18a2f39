"""When the ranks share boundaries, with four of them to a core: in the simulator, or in a replay of a real trace.

    python -m experiments.periods.sharing [experiments/periods/wide.txt]

A replay can't know what another stride would have cost, so it is made for several guesses at what a doubling saves.
"""

import sys
from collections import Counter
from multiprocessing import Pool
from pathlib import Path
from random import Random

from livesteer.budget.controller import Controller
from livesteer.budget.reading import Reading, Signals, Spent
from livesteer.budget.rhythm import Rhythm
from tests.simulator.cores import CoreWorld, Costs
from tests.simulator.traffic import Stream, Team, churn, measure, probe

# A rank's ms for a step and for a boundary, its µs for a query, and how many times dearer the spikes are.
CASES = {
    "280 ms, spikes": (70, 0.2, 28, 10),
    "280 ms, more and spikes": (70, 0.2, 45, 6),
    "80 ms, spikes": (20, 0.1, 25, 9),
    "280 ms, dear queries": (70, 0.2, 150, 1),
    "260 ms, boundaries 4%": (65, 2.6, 5, 1),
    "260 ms, boundaries 7%": (65, 4.5, 5, 1),
    "260 ms, boundaries 10%": (65, 6.5, 5, 1),
    "100 ms, boundaries 5%": (25, 1.25, 5, 1),
    "100 ms, boundaries 8%": (25, 2, 5, 1),
}


def run(name: str) -> str:
    step_ms, answering_ms, query_us, spike = CASES[name]
    costs = Costs(step_s=step_ms / 1e3, answering_s=answering_ms / 1e3, query_s=query_us / 1e6)
    random, strides = Random(0), Counter()
    with CoreWorld(costs, nodes=2) as world:

        def tick() -> None:
            world.slowness = spike if random.random() < 0.1 else 1
            strides[world.roles["gateway0"].run_state.allowance.answer_steps] += 1
            world.scheduler.later(0.6, tick)

        world.boot()
        world.run(4)
        team = Team(world, "team", 10)
        queries, _ = Stream(team, probe, 150, burst=4), Stream(team, churn, 4, burst=2)
        tick()
        added = measure(world, 60).added
    waits = f"served {100 * queries.served:5.1f}  p50 {1e3 * queries.percentile(0.5):4.0f}"
    return f"{name:24} {waits}  added {100 * added:.2f}  strides {sorted(strides.items())}"


def replay(trace: str, saving: float) -> str:
    """`saving` is the part of the queries' cost that is fixed, at every step. The trace's closing flood is left out."""
    controller, rhythm, strides, total, least = Controller(0.05), Rhythm(), Counter(), [], 1.0
    was = 1
    for line in trace.splitlines()[:204]:
        ms, *parts, _, _, stride, short = map(int, line.split())
        fixed, commands, copies, answers, agents, admitted = [it * ms / 1e6 for it in parts]
        scale = (1 - saving + saving / rhythm.answer_steps) / (1 - saving + saving / was)
        spent = Spent(fixed, commands, copies=copies, answers=scale * answers, agents=scale * agents)
        steps, was = max(round(ms / 300), 1), stride
        reading = Reading(ms / 1e3, steps, steps, spent, Signals(short=bool(short)), admitted_s=admitted)
        controller.settle(reading, 0.05, rhythm.step_s)
        rhythm.settle(reading, controller)
        strides[rhythm.answer_steps] += 1
        total.append((sum(reading.spent), reading.elapsed_s))
        least = min(least, controller.queries.account.balance_s)
    spent_s, elapsed_s = map(sum, zip(*total[115:170], strict=True))
    added = 100 * spent_s / (elapsed_s - spent_s)
    return f"fixed part {saving}: strides {sorted(strides.items())}  gather {added:.2f}%  least savings {least:.2f}"


if __name__ == "__main__":
    if sys.argv[1:]:
        print(*[replay(Path(sys.argv[1]).read_text(), it) for it in (0, 0.3, 0.6)], sep="\n")
    else:
        with Pool(9, maxtasksperchild=1) as pool:
            print(*pool.map(run, CASES, 1), sep="\n")
