"""Run many seeds, or tell the story of one."""

from __future__ import annotations

import gc
import multiprocessing
import os
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial

import click

from tests.simulator.program_trial import run_program_trial
from tests.simulator.trial import Result, run_trial


def _quietly(run: Callable[[int], Result], seed: int) -> Result:
    result = run(seed)
    result.story = []
    gc.collect()  # releases the frame files' mappings
    return result


@click.command()
@click.option("--seeds", default=200, help="How many seeds to run.")
@click.option("--first", default=0, help="The first of them.")
@click.option("--jobs", default=min(os.cpu_count() or 1, 8), help="How many processes to use.")
@click.option("--tell", type=int, help="Run only this seed, and print all that happened.")
@click.option("--programs", is_flag=True, help="Generate solvers, and compare their runs, resumes and replays.")
@click.option("--one-call", is_flag=True, help="The same, for solvers that can end a step with `end_step` too.")
def main(seeds: int, first: int, jobs: int, tell: int | None, programs: bool, one_call: bool) -> None:
    """Run Livesteer's roles under seeded faults, and check the promises. The exit status is 1 if one is broken."""
    run = partial(run_program_trial, one_call=one_call) if programs or one_call else run_trial
    if tell is not None:
        result = run(tell)
        click.echo("\n".join([*result.story, result.detail or "ok"]))
        raise SystemExit(bool(result.kind))
    _quietly(run, first)  # so that the workers inherit every import
    gc.freeze()
    began, marks, counts, failures = time.monotonic(), Counter(), Counter(), defaultdict(list)
    with multiprocessing.get_context("fork").Pool(jobs) as pool:
        for result in pool.imap_unordered(partial(_quietly, run), range(first, first + seeds), 4):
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
        command = f"python -m tests.simulator{' --programs' * programs}{' --one-call' * one_call} --tell {min(failed)}"
        click.echo(f"FAILED, {kind}: {len(failed)} seeds; see `{command}`")
    raise SystemExit(bool(failures))


if __name__ == "__main__":
    main()
