"""Run many seeds, or tell the story of one."""

from __future__ import annotations

import gc
import multiprocessing
import os
import time
from collections import Counter, defaultdict

import click

from tests.simulator.trial import Result, run_trial


def _quietly(seed: int) -> Result:
    result = run_trial(seed)
    result.story = []
    gc.collect()  # releases the frame files' mappings
    return result


@click.command()
@click.option("--seeds", default=200, help="How many seeds to run.")
@click.option("--first", default=0, help="The first of them.")
@click.option("--jobs", default=min(os.cpu_count() or 1, 8), help="How many processes to use.")
@click.option("--tell", type=int, help="Run only this seed, and print all that happened.")
def main(seeds: int, first: int, jobs: int, tell: int | None) -> None:
    """Run Livesteer's roles under seeded faults, and check the promises. The exit status is 1 if one is broken."""
    if tell is not None:
        result = run_trial(tell)
        click.echo("\n".join([*result.story, result.detail or "ok"]))
        raise SystemExit(bool(result.kind))
    _quietly(first)  # so that the workers inherit every import
    gc.freeze()
    began, marks, counts, failures = time.monotonic(), Counter(), Counter(), defaultdict(list)
    with multiprocessing.get_context("fork").Pool(jobs) as pool:
        for result in pool.imap_unordered(_quietly, range(first, first + seeds), 4):
            marks.update(result.marks)
            counts.update(result.counts)
            if result.kind:
                failures[result.kind].append(result.seed)
                click.echo(f"seed {result.seed}: {result.detail.splitlines()[-1][:400]}")
    click.echo(
        f"{seeds} seeds in {time.monotonic() - began:.0f} s: " + ", ".join(f"{n:,.0f} {it}" for it, n in counts.items())
    )
    click.echo("Seeds that reached each mark: " + ", ".join(f"{it} {n}" for it, n in marks.most_common()))
    for kind, failed in failures.items():
        click.echo(f"FAILED, {kind}: {len(failed)} seeds; see `python -m tests.simulator --tell {min(failed)}`")
    raise SystemExit(bool(failures))


if __name__ == "__main__":
    main()
