"""`python -m faults`: run trials side by side, and report what was violated and what each fault cost."""

from __future__ import annotations

import dataclasses
import multiprocessing
import os
import secrets
import shutil
import signal
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue
from statistics import median

import click
import msgspec

from faults.campaign import CROWDS, SETTINGS, TRIALS, Result, run_trial
from faults.clients import Crowd
from faults.recovery import Cost
from faults.stage import Setting
from livesteer.launch.system import ONE_THREAD, die_with

VIOLATIONS_SHOWN = 6
LANES, MEMORIES = ("chosen", "boundary", "both"), ("lent", "in-place", "own")


def _spread(values: list[float], scale: float = 1.0, digits: int = 0) -> str:
    figures = [median(values), max(values)] if len(values) > 1 else values
    return " / ".join(f"{value * scale:.{digits}f}" for value in figures)


def _report(results: list[Result]) -> None:
    by_kind: dict[str, list[Cost]] = defaultdict(list)
    timings: dict[str, list[float]] = defaultdict(list)
    counts: Counter[str] = Counter()
    for result in results:
        counts.update(result.counts)
        for cost in result.costs:
            by_kind[cost.what + " *" * cost.from_healing].append(cost)
        for what, values in result.timings.items():
            timings[what] += values
    if by_kind:
        print("\nLongest wait in ms for a single fault, median / worst. * counts from the healing.")
        print(f"{'':34}{'n':>3}{'query':>14}{'ack':>14}{'applied':>14}{'step ratio':>14}{'longest step':>14}")
    for what, costs in sorted(by_kind.items()):
        waits = [_spread([getattr(it, name) for it in costs], 1e3) for name in ("query_s", "ack_s", "applied_s")]
        steps = _spread([it.step_ratio for it in costs], digits=2), _spread([it.step_max_ms for it in costs])
        print(f"{what:34}{len(costs):3}" + "".join(f"{cell:>14}" for cell in (*waits, *steps)))
    print("\nIn seconds unless named, median / worst.")
    for what, values in sorted(timings.items()):
        print(f"{what:56}{len(values):5}{_spread(values, digits=3):>18}")
    print()
    for what, count in sorted(counts.items()):
        print(f"{what:56}{count:9}")
    broken = sum(len(result.violations) for result in results)
    print(f"\n{counts['faults']} faults in {len(results)} trials: {broken} violations.")


def _stand_apart(campaign: int) -> None:
    """Linux shares busy cores out by session. Each role has its own, so all trials' proxies would starve in one."""
    os.setsid()
    die_with(campaign)


def _interrupt_trials(*_: object) -> None:
    """The terminal's Ctrl-C doesn't reach other sessions."""
    for trial in multiprocessing.active_children():
        with suppress(ProcessLookupError):
            os.killpg(trial.pid, signal.SIGINT)
    raise KeyboardInterrupt


@click.command(epilog=f"Trials: {', '.join(TRIALS)}. With none named, a campaign of over 1,000 faults runs.")
@click.argument("names", nargs=-1, type=click.Choice(list(TRIALS)), metavar="[TRIAL]...")
@click.option("--seed", type=click.IntRange(0), help="Of the first trial; the others count up. Default: a new one.")
@click.option("--clusters", type=click.IntRange(1), default=4, show_default=True, help="How many run side by side.")
@click.option(
    "--rate", type=click.FloatRange(1), help="Queries a second in each cluster. Default: 400, or 2,000 at peak."
)
@click.option("--peak", is_flag=True, help="Peak load, from 200 clients. Use one cluster.")
@click.option("--shared-cores", is_flag=True, help="Charge agents' time in full, so that faults meet refusals.")
@click.option("--one-call", is_flag=True, help="Have Abacus end each step with end_step.")
@click.option("--lane", type=click.Choice(LANES), help="Where queries are answered. Default: by each trial's seed.")
@click.option("--memory", type=click.Choice(MEMORIES), help="What the solver computes in. Default: by the seed.")
@click.option("--stations/--no-stations", default=None, help="Below a lone gateway. Default: by the seed.")
@click.option("--budget", type=click.FloatRange(0, 1, min_open=True), help="Default: 0.05, or mostly 1 for Abacus.")
@click.option("--out", type=click.Path(path_type=Path), help="A new folder for records and logs. Default: temporary.")
def main(
    names: tuple[str, ...],
    seed: int | None,
    clusters: int,
    rate: float | None,
    peak: bool,
    shared_cores: bool,
    one_call: bool,
    lane: str | None,
    memory: str | None,
    stations: bool | None,
    budget: float | None,
    out: Path | None,
) -> None:
    """Inject seeded faults into local clusters under load, and check every reply and command.

    A cluster needs about two cores. The exit status is 1 if any promise was broken; the records are then kept.
    """
    os.environ.update(ONE_THREAD)
    if out and out.exists():
        raise click.UsageError(f"{out} exists; name a new folder")
    first = secrets.randbelow(10**6) if seed is None else seed
    folder = out.absolute() if out else Path(tempfile.mkdtemp(prefix="faults-"))
    plan = names or [name for name, (_, _, count) in TRIALS.items() for _ in range(count)]
    cores, free = sorted(os.sched_getaffinity(0)), SimpleQueue[int]()
    for place in range(clusters):
        free.put(place)

    def play(name: str, seed: int) -> Result:
        gateways, scenario, _ = TRIALS[name]
        crowd = Crowd(seed, rate or 2000.0, 200, processes=6) if peak else Crowd(seed, rate or 400.0)
        crowd = msgspec.structs.replace(crowd, **CROWDS.get(name, {}))
        ways = {"lane": lane or LANES[seed % 3], "memory": memory or MEMORIES[(seed + seed // 3) % 3]}
        # 5% of so small a run pays for few of Abacus's commands, and on shared cores for few queries.
        lifted = seed % 2 if "timers" in name else name.startswith("abacus") and seed % 5 > 0
        options = {
            "shared_cores": shared_cores,
            "budget": budget or (1.0 if lifted else Setting.budget),
            "agree": seed % 4 > 0,
            "one_call": one_call,
            "stations": gateways > 1 or (seed // 2 % 2 == 0 if stations is None else stations),
        }
        setting, place = Setting(crowd, gateways, **ways | options | SETTINGS.get(name, {})), free.get()
        own = [cores[-1 - (place + turn * clusters) % len(cores)] for turn in range(setting.ranks_per_node)]
        setting = dataclasses.replace(setting, cores=own)
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), _stand_apart, (os.getpid(),)) as process:
            result = process.submit(run_trial, name, scenario, setting, folder / f"{name}-{seed}").result()
        free.put(place)
        counts = (
            f"{result.counts.get('faults', 0)} faults in {result.seconds:.0f} s, {len(result.violations)} violations"
        )
        words = f"{name} --seed {seed} --lane {setting.lane} --memory {setting.memory}"
        words += "" if setting.stations else " --no-stations"
        print(f"{words}: {counts}", *result.violations[:VIOLATIONS_SHOWN], sep="\n    ", flush=True)
        return result

    signal.signal(signal.SIGINT, _interrupt_trials)
    with ThreadPoolExecutor(clusters) as threads:
        results = list(threads.map(play, plan, range(first, first + len(plan))))
    (folder / "results.json").write_bytes(msgspec.json.encode(results))
    _report(results)
    if any(result.violations for result in results):
        raise click.ClickException(f"the records and logs are in {folder}")
    if not out:
        shutil.rmtree(folder)
