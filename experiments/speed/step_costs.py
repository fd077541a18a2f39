"""A rank's CPU time in `end_step` under the standard load, by the kind of step, in microseconds.

    python -m experiments.speed.step_costs [SECONDS] [RANKS] [CORES] [WORK]

The ranks share CORES, and the budget is doubled, so that all of the load is served. Each step's first proposal and its
reductions are left out, and given apart: the solver has them anyway, and they show how quick the machine was.
With SIDE=8 the ranks hold 1/64 of the mesh, as a core of Row does, and with 32 as one of Wide.
Give them 4 and 1 for RANKS and CORES.
BUDGET=0.05 halves the spare copies, which are a share of the budget.
With TRACED_STEPS="100 120" and TRACE=FILE, one rank lists every call of those steps.
"""

from __future__ import annotations

import os
import sys
from pathlib import Path

import numpy as np

from bench.desk import confined, livesteer_system, scratch
from bench.load import run_load
from bench.setting import Setting, warm_up
from bench.table import CASES
from bench.workload import Load


def main(seconds: str = "30", ranks: str = "12", cores: str = "3", work: str = "1.3") -> None:
    warm_up()
    sizes = {"ranks_per_node": int(ranks), "patches": 488 * int(ranks), "cores_per_node": int(cores)}
    setting = Setting(
        nodes=1,
        **sizes,
        work=float(work),
        budget=float(os.environ.get("BUDGET", "0.1")),
        plate_size=3,
        **CASES["own-shared"],
    )
    with scratch(None) as folder:
        paths = [str(Path(__file__).with_name("step_timer")), *os.environ.get("PYTHONPATH", "").split()]
        os.environ.update(STEP_COSTS=str(folder), PYTHONPATH=":".join(paths))
        solver = setting.solver(1, step_log=folder / "steps", follower="")
        with livesteer_system(setting, solver, folder / "run") as served, confined(setting.cores()["load"]):
            load = Load(1, float(seconds), warm_up_s=4, exact=False, processes=1, refine="SIDE" not in os.environ)
            first, last = run_load(served.connection, load, folder / "load").header.measured
        rows = np.concatenate([np.loadtxt(it) for it in folder.glob("costs-*")])
    rows = rows[(first <= rows[:, 0]) & (rows[:, 0] < last)]
    spent, proposal, reduction, answers, access = rows[:, 1:6].T * 1e6
    own, kinds = spent - proposal - reduction, rows[:, 6:]
    rest = own - answers - access
    step_ms = 1e3 * np.ptp(rows[:, 0]) * int(ranks) / len(rows)
    print(f"steps of {step_ms:.0f} ms; the solver's proposal {proposal.mean():.0f}, reductions {reduction.mean():.0f}")
    plain = rest[~kinds.any(1)].mean()
    print(f"all {own.mean():.0f}: answer_staged {answers.mean():.0f}, on_access {access.mean():.0f}", end="")
    print(f", and the rest of a plain step {plain:.0f}")
    if (resting := ~kinds.any(1) & (answers == 0)).any():
        print(
            f"  a step with no answers, such as a rest: {own[resting].mean():.0f}, in {resting.mean():.1%} of the steps"
        )
    for place, name in enumerate(["commands", "accounts", "a frame"]):
        chosen = (kinds[:, place] > 0) & ~kinds[:, place + 1 :].any(1) & ((kinds.sum(1) == 1) | (place == 2))
        further = rest[chosen].mean() - plain if chosen.any() else 0.0
        print(f"  {name}: {further:.0f} more, in {kinds[:, place].mean():.1%} of the steps")


if __name__ == "__main__":
    main(*sys.argv[1:])
