"""Print a table of step time and command latency for each policy."""

from __future__ import annotations

import gc
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from statistics import median

import click

from experiments.relay import real, virtual
from experiments.relay.load import NETWORKS, Case, Figures
from experiments.relay.policies import POLICIES, policy

LOADS = [*product((4, 2000), ("", "agent2")), (4, "agent0")]


def measure(case: Case, simulated: bool) -> Figures:
    gc.collect()
    with policy(case.policy):
        return (virtual if simulated else real).measure(case)


@click.command()
@click.option("--simulated", is_flag=True, help="Use the simulator, not real processes.")
@click.option("--seconds", default=5.0, help="Of load in each case.")
@click.option("--rounds", default=3, help="Times to run every case. Steps are medians; latencies are pooled.")
@click.option("--jobs", default=1, help="Cases to run at once.")
def main(simulated: bool, seconds: float, rounds: int, jobs: int) -> None:
    cases = []
    for network in NETWORKS:
        cases.append(Case("staged", network, 0, "", seconds))
        cases += [Case(name, network, rate, dead, seconds) for (rate, dead), name in product(LOADS, POLICIES)]
    with ProcessPoolExecutor(jobs) as pool:
        results = list(pool.map(measure, cases * rounds, [simulated] * len(cases) * rounds))
    click.echo("| Network | Per s | Dead | Policy | Step, ms | Added | CPU, ms | Relays a step | Acked/s | p50 | p99 |")
    for number, case in enumerate(cases):
        *columns, latencies = zip(*results[number :: len(cases)], strict=True)
        it = Figures(*map(median, columns), [took for some in latencies for took in some])
        if not case.rate:
            idle_ms = it.step_ms
        click.echo(
            f"| {case.network} | {case.rate} | {case.dead} | {case.policy} | {it.step_ms:.2f} "
            f"| {it.step_ms / idle_ms - 1:+.1%} | {it.cpu_ms:.2f} | {it.relays_per_step:.2f} | {it.acked_per_s:.0f} "
            f"| {it.percentile(50):.0f} | {it.percentile(99):.0f} |"
        )


if __name__ == "__main__":
    main()
