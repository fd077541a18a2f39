"""Replays a bare run's step times under the real budget, with agents' work at a known price.

python -m saltmarsh --ranks 4 --patches 1950 --work 2.9 --no-steering --steps 5000 --step-log steps
python -m experiments.prices steps

Each seed starts elsewhere in the log, and draws other lots and bursts. Work, leaks into rests and fixed costs are
about what a Node showed at 27 ms steps. One point that nothing measures is added to every window.
"""

from __future__ import annotations

import argparse
import os
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import cache
from pathlib import Path
from random import Random

import numpy as np

from bench.waits import Steps
from experiments.price_rules import RULES, budget_by
from livesteer.model.budget import Period, Priced

BUDGET, UNMEASURED = 0.05, 0.01
LEAK_ODDS, BACKLOG_S, PAUSE_S = 0.45, 0.3, 3.0


@dataclass(frozen=True)
class Case:
    """Demands are shares of time. With a spare core, a unit of work is ten times as much CPU time."""

    price: float
    guess: float = 0.5
    queries: float = 0.076
    bulk: float = 0.0
    shared: bool = True
    pause_every_s: float = 0.0  # as at a checkpoint, or a bare turn
    noise: float = 1.0  # multiplies the steps' scatter
    first_price: float = 0.0  # if given, the price for the first half
    stall_s: float = 0.0  # if given, work costs as much on average, but in stalls of this length


SPARE = Case(1.0, guess=1.0, queries=0.035, shared=False)
CASES = {
    "shared 0.5": Case(0.5),
    "shared 0.5, pauses": Case(0.5, pause_every_s=3),
    "shared 0.5, noisy": Case(0.5, noise=3),
    "shared 0.5, stalls": Case(0.5, queries=0.5, stall_s=0.04),
    "shared 0.3": Case(0.3),
    "shared 0.3 flood": Case(0.3, queries=0.5, pause_every_s=3),
    "shared 1": Case(1.0),
    "shared 0.15 to 0.6": Case(0.6, first_price=0.15),
    "spare 0.2": replace(SPARE, price=0.2),
    "spare 0.6": replace(SPARE, price=0.6),
    "spare 0.6, pauses": replace(SPARE, price=0.6, pause_every_s=3),
    "spare 1.5": replace(SPARE, price=1.5),
    "spare 4": replace(SPARE, price=4),
    "spare 3, with bulk": replace(SPARE, price=3, bulk=0.1),
}


@cache
def bare_steps(path: Path, noise: float) -> list[tuple[float, bool]]:
    steps = Steps.read(path)
    took_s, regrids = np.diff(steps.time)[20:], steps.step[21:] % 4 == 0
    usual_s = np.where(regrids, np.median(took_s[regrids]), np.median(took_s[~regrids]))
    return list(zip((usual_s * (took_s / usual_s) ** noise).tolist(), regrids.tolist(), strict=True))


class Flow:
    """Work that comes in bursts and waits for credit. A batch may overdraw, and a rest may end before its period."""

    def __init__(self, account: Priced, demand: float, random: Random) -> None:
        self.account, self.demand, self.random = account, demand, random
        self.waiting_s = self.last_s = self.done_s = 0.0
        self.refused = False

    def serve(self, period_s: float) -> float:
        account, random = self.account, self.random
        self.waiting_s += self.demand * period_s * random.gammavariate(3, 1 / 3)
        self.refused = self.waiting_s > BACKLOG_S * self.demand
        self.waiting_s = min(self.waiting_s, BACKLOG_S * self.demand)
        credit_s = (account.credit_s + 2 * account.income * period_s) / account.price.value - self.last_s
        work_s = min(self.waiting_s, credit_s + random.expovariate(1) * 1e-3) if credit_s > 0 else 0.0
        if account.price.resting:
            work_s *= random.random() * (random.random() < LEAK_ODDS)
        self.waiting_s, self.last_s, self.done_s = self.waiting_s - work_s, work_s, self.done_s + work_s
        return work_s


def replay(path: Path, rule: str, case: Case, seconds: float, seed: int) -> list[float]:
    """Shares of 5 s and 30 s windows over the budget, the worst 5 s, mean added, served, rests and the last price."""
    random, budget, steps = Random(seed), budget_by(rule, BUDGET, seed), bare_steps(path, case.noise)
    queries, bulk = Flow(budget.queries, case.queries, random), Flow(budget.bulk, case.bulk, random)
    ranks_share, agent_share = 0.006, 0.01 if case.shared else 0.001
    at, now_s, paused_at, rests = random.randrange(len(steps)), 0.0, 0.0, 0
    unsettled, rows = [Period(0.027, 1, 0, 0, case.guess, 0, 0, 0, 0, 0)], []
    while now_s < seconds:
        if len(unsettled) == 2:
            budget.settle(unsettled.pop(0), 0.0)
        budget.next_period()
        frames, count, regrids, bare_s = budget.frame_due(news=False), 0, 0, 0.0
        while bare_s < budget.length_s:
            took_s, regrid = steps[(at := at + 1) % len(steps)]
            bare_s, count, regrids = bare_s + took_s, count + 1, regrids + regrid
        price = case.first_price if case.first_price and now_s < seconds / 2 else case.price
        loaded, guess = now_s > 2, price if rule == "truth" else case.guess
        queries_s, bulk_s = (flow.serve(bare_s) if loaded else 0.0 for flow in (queries, bulk))
        fixed_s = bare_s + frames * 0.09  # a frame costs as much as this long a time's upkeep
        cost_s = (queries_s + bulk_s) * price
        if case.stall_s:
            cost_s = case.stall_s * int(cost_s / case.stall_s + random.random())
        added_s = fixed_s * (ranks_share + agent_share * price) + cost_s
        charge = ranks_share + agent_share * budget.queries.price.value
        budget.age_s = elapsed_s = bare_s + added_s
        now_s, rests = now_s + elapsed_s, rests + budget.queries.price.resting
        if case.pause_every_s and now_s > paused_at + case.pause_every_s:
            paused_at, elapsed_s = now_s, elapsed_s + PAUSE_S
        costs_s = (bare_s * charge, 0.0, (fixed_s - bare_s) * charge, bulk_s, queries_s)
        unsettled.append(Period(elapsed_s, count, regrids, 1 + queries.refused, guess, *costs_s))
        rows.append((now_s, bare_s, added_s))
    ends_s, bare_s, added_s = np.array(rows).T
    shares = [
        np.bincount(window, added_s) / np.bincount(window, bare_s) + UNMEASURED
        for window in (np.minimum(ends_s, seconds - 1e-6).astype(int) // length for length in (5, 30))
    ]
    served = (queries.done_s + bulk.done_s) / (case.queries + case.bulk) / (seconds - 2)
    over = [100 * np.mean(it > BUDGET) for it in shares]
    figures = (100 * shares[0].max(), 100 * shares[1].mean(), 100 * served, 100 * rests / len(rows))
    return [*over, *figures, budget.queries.price.value]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("steps", type=Path)
    parser.add_argument("--rules", nargs="+", default=list(RULES))
    parser.add_argument("--cases", nargs="+", default=list(CASES))
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 200))
    parser.add_argument("--seconds", type=int, default=60)
    given = parser.parse_args()
    heads = ("over 5s", "over 30s", "worst 5s", "added", "served", "served p5", "rests", "price p1", "p50", "p99")
    print(f"{'':38}", *(f"{head:>9}" for head in heads))
    seeds = range(*given.seeds)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for name in given.cases:
            for rule in given.rules:
                alike = [[it] * len(seeds) for it in (given.steps, rule, CASES[name], given.seconds)]
                short, long, worst, added, served, rests, price = np.array(
                    list(pool.map(replay, *alike, seeds, chunksize=8))
                ).T
                row = [short.mean(), long.mean(), np.percentile(worst, 99), added.mean(), served.mean()]
                row += [np.percentile(served, 5), rests.mean(), *np.percentile(price, [1, 50, 99])]
                print(f"{name:20}{rule:18}", *(f"{it:9.2f}" for it in row), flush=True)


if __name__ == "__main__":
    main()
