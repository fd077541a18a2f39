"""The two ways to run a load against a simulation that is under way, on one machine or many.

A phase **by turns** gives the share that was served, the waits and the added step time, all under the whole load and
the real budget. A **steady** phase keeps steering on. It gives CPU time and memory, and shows if turns flatter the run.
"""

from __future__ import annotations

import asyncio
import math
import random
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from statistics import fmean
from typing import Any

import msgspec
import numpy as np

import livesteer
import livesteer.aio
from bench import collectives, history, links
from bench.gatherer import Gatherer
from bench.load import CONNECT_S, run_load
from bench.overhead import Span, added_time
from bench.record import Header, Record
from bench.timeline import breakdown
from bench.turns import TURN_S, Follower, LoadClock, Plan
from bench.waits import Steps, Waits, percentile
from bench.workload import STORM_RATE, Load

BACKLOG_S = 300.0
LONG_TURN_S = 1.0  # A gather's buffers take a while to fill, and a delay to travel along a chain of halo exchanges.
PLANTED_SHARE, FETCH_SHARE = 0.02, 0.1  # of a step
STATUS_EVERY_S = 2.0
CONTROLS = ("control", "planted")
GATHERING = ("gather", "gathers", "whole-gather")
# How each differs from the standard load. NAME:RATE gives any of them another rate of queries.
LOADS: dict[str, dict[str, Any]] = {
    "standard": {},
    "control": {"clients": 1, "rate": 0, "command_rate": 0},  # both kinds of turn are bare, so it should add 0
    "planted": {"clients": 1, "rate": 0, "command_rate": 0},  # the same, but every other turn wastes 2%
    "unwatched": {"clients": 1, "rate": 0, "command_rate": 0},
    "idle": {"clients": 1, "rate": 1, "command_rate": 0},
    "queries": {"command_rate": 0},
    "commands": {"mix": "commands", "command_rate": 20},
    "writes": {"mix": "storm", "rate": 1, "command_rate": 200},  # small ones
    "covering": {"reach": 9},  # each command covers whole ranks, as the standard ones do among thousands
    "subscriptions": {"mix": "subscriptions", "rate": 0, "command_rate": 0},
    "large": {"mix": "large"},
    "tracks": {},  # beside five tracks of 500 by 500
    "upheavals": {},  # with three bouts of three regrids that each move 15%
    "gather": {},  # beside gathers back to back
    "whole-gather": {},  # beside one gather, however long it takes
    "history": {},  # beside a record of 1,000 gauges at every tenth step, and five tracks of 500x500
    "history-apart": {},  # the same, with a record for each gauge
    "exercise": {},  # beside forty users' 25 gauges, flux and alarm at every step, and those five tracks
    "fetch": {},  # In turns, the solver blocks for a tenth of each step at which its arrays are asked for.
    "views": {},  # beside the solver's own view of nearly the whole domain, four at a time
    "tenfold": {"clients": 400, "rate": 8000},
    "gathers": {"clients": 400, "rate": 8000},
    "costly": {"mix": "costly", "rate": 1500},
    "runaway": {"mix": "runaway", "clients": 39, "rate": 100, "runaway_rate": 2000},
    "storm": {"mix": "storm", "rate": 100, "command_rate": STORM_RATE},
}
OVERLOADS = ("tenfold", "costly", "runaway", "storm", *GATHERING)


def load_named(name: str, base: Load) -> Load:
    """`base` changed as the name says. Raises ValueError for a name that isn't one."""
    kind, _, rate = name.partition(":")
    if kind not in LOADS or (rate and not rate.isdecimal()):
        raise ValueError(f"{name!r} is not a load; write NAME or NAME:RATE, with a name from {', '.join(LOADS)}")
    changes = LOADS[kind]
    if rate and kind == "writes":
        changes = changes | {"command_rate": float(rate)}
    elif rate:
        changes = {"clients": min(max(int(rate) // 10, 40), 400)} | changes | {"rate": float(rate)}
    return msgspec.structs.replace(base, **changes)


@dataclass
class Phase:
    """What one load has left: its figures, and its record for checking."""

    row: dict[str, Any]
    record: Record
    faults: list[str]
    span: Span  # that was measured, in Unix time


@dataclass
class Driver:
    """Sends loads to one run. Each has its own seed. Turns need a solver that tells `follower` of them."""

    connection: Path
    read_steps: Callable[[], Steps]
    folder: Path
    base: Load
    cycle: int  # steps from one regrid to the next
    cores: Sequence[int] = ()
    follower: Follower = field(default_factory=Follower)
    ranks_per_core: float = 1.0
    sent: int = 0
    counts_links: bool = False

    def steady(
        self, name: str, seconds: float, watch: Callable[[Span], None] | None = None, seed: int | None = None
    ) -> Phase:
        """`watch` runs in a thread while the load is sent, and is given the span that is measured."""
        phase, steps = self._send(name, msgspec.structs.replace(self._load(name, seed), duration_s=seconds), watch)
        phase.row["step_ms"] = round(steps.mean_ms(*steps.between(*phase.span)), 3)
        return phase

    def by_turns(self, name: str, seconds: float) -> Phase:
        """Half of the `seconds` are steered."""
        kind, step_s = name.partition(":")[0], self.step_s()
        # Turns time the solver, and on a virtual machine a core that spins can slow another.
        load = msgspec.structs.replace(self._load(name), duration_s=seconds / 2, exact=False)
        turn_s = LONG_TURN_S if kind in GATHERING or load.solver == "stencil" else TURN_S
        plan = Plan.fitted(load.seed, load.warm_up_s + load.duration_s, step_s, turn_s)
        planted_s = (kind == "planted") * PLANTED_SHARE * step_s / self.ranks_per_core
        fetch_s = (kind == "fetch") * FETCH_SHARE * step_s
        # Gateways' clocks don't stop in bare turns, which take half of the time and one turn more of a query's wait.
        load = msgspec.structs.replace(load, timeout_s=2 * load.timeout_s + (plan.length + 1) * step_s)
        plan = plan._replace(control=kind in CONTROLS, planted_s=planted_s, fetch_s=fetch_s)

        def begin() -> None:
            with livesteer.connect(self.connection, timeout=BACKLOG_S) as run:
                run["turns"].set(**plan._asdict()).wait()

        phase, steps = self._send(name, load, connected=begin)
        imbalance_s = self.follower.ended.get(timeout=BACKLOG_S)
        timed = steps, self.follower.switches, self.cycle, *steps.between(*phase.span)
        plain = added_time(*timed)
        phase.row |= added_time(*timed, imbalance_s) | {"plain": plain["added"], "plain_within": plain["within"]}
        phase.row |= collectives.per_step(self.follower.collectives, range(*steps.between(*phase.span)))
        phase.row["native_steps"] = round(100 * self.follower.native_share, 1)
        if planted_s:
            phase.row["planted"] = round(1e5 * planted_s * self.ranks_per_core / phase.row["bare_ms"], 2)
        return phase

    def step_s(self) -> float:
        """Over whole regrid cycles from now, which last a second or more."""
        deadline, first = time.monotonic() + BACKLOG_S, None
        while time.monotonic() < deadline:
            time.sleep(0.25)
            try:
                steps = self.read_steps()
            except ValueError:  # no step has finished yet
                continue
            first = first or int(steps.step[-1]) + self.cycle
            last = first + (int(steps.step[-1]) - first) // self.cycle * self.cycle
            if last > first and (step_s := steps.mean_ms(first, last) / 1e3) * (last - first) >= 1:
                return step_s
        raise ValueError(f"the solver has finished no regrid cycle in {BACKLOG_S:g} s")

    def _load(self, name: str, seed: int | None = None) -> Load:
        seed = self.base.seed + self.sent + 1 if seed is None else seed
        return msgspec.structs.replace(load_named(name, self.base), seed=seed)

    def _send(
        self,
        name: str,
        load: Load,
        watch: Callable[[Span], None] | None = None,
        connected: Callable[[], None] | None = None,
    ) -> tuple[Phase, Steps]:
        if self.sent and load.solver == "saltmarsh":
            # This waits out any backlog too. Checks can foresee `inflow` only if it starts from zero.
            with livesteer.connect(self.connection, timeout=BACKLOG_S) as run:
                run["water"].set("inflow", 0.0, region=run["water"].spec.domain).wait()
        self.sent += 1
        clock, kind = self.follower.clock, name.partition(":")[0]
        gatherer, status, span, counting = Gatherer(load.witness, clock=clock), {}, [], []

        async def beside(header: Header) -> None:
            async with livesteer.aio.connect(self.connection, timeout=CONNECT_S) as run:
                span.append(await clock.until(header.measured[0]))
                watched = (span[0], span[0] + load.duration_s)
                watching = asyncio.create_task(asyncio.to_thread(watch or (lambda _: None), watched))
                reading = asyncio.create_task(_mean_status(run, clock, *header.measured))
                if self.counts_links:
                    counting.append(asyncio.create_task(links.count(self.connection, clock, header.measured[1])))
                kept.update(await _stir(kind, run, gatherer, clock, *header.measured))
                span.append(await clock.until(header.measured[1]))
                status.update(await reading)
                await asyncio.gather(watching, *counting)

        folder = self.folder / f"load{self.sent}"
        with history.held(self.connection, kind, load.seed, kept := dict[str, Any]()):
            record = run_load(
                self.connection, load, folder, self.cores, lambda at: asyncio.run(beside(at)), connected, clock
            )
        steps, (begin, end) = self.read_steps(), record.header.measured
        if kind == "whole-gather" and gatherer.whole and not connected:
            end = min(end, begin + gatherer.whole[0]["seconds"])
        status.pop("nodes", None)
        row = service(*without_bare_turns(record, steps, self.follower), (begin, end), gatherer) | kept
        if counting:
            row["links"] = links.figures(counting[0].result(), sum(begin <= it.due for it in record.asked))
        return Phase(row | {"seed": load.seed, "status": status}, record, gatherer.faults, (span[0], span[1])), steps


def without_bare_turns(record: Record, steps: Steps, follower: Follower) -> tuple[Record, Steps]:
    """The same by the load's clock, with the steered steps numbered as if there had been no others."""
    starts, steered, bare_s = np.array(follower.switches, float).T
    turn = np.searchsorted(starts, steps.step, "right") - 1
    kept = steered[turn] > 0
    numbers = steps.step[kept]

    def cut(item: Any, *names: str) -> Any:
        times = {name: follower.cut(at) for name in names if (at := getattr(item, name))}
        return msgspec.structs.replace(item, **times)

    asked = [cut(it, "due", "sent", "done") for it in record.asked]
    for it in asked:
        it.step = int(numbers.searchsorted(it.step))
    ordered = [cut(it, "due", "acked", "confirmed") for it in record.ordered]
    unbroken = Steps(np.arange(len(numbers)), (steps.time - bare_s[turn])[kept], steps.moved[kept])
    return Record(record.header, record.planned, asked, ordered), unbroken


def is_whole(connection: Path) -> bool:
    """Whether the simulation runs, and every rank is reachable."""
    with suppress(livesteer.Unavailable), livesteer.connect(connection, timeout=2) as run:
        status = run.status()
        return status.state == "running" and status.ranks_reachable == status.ranks > 0
    return False


def wait_until_whole(connection: Path) -> None:
    deadline = time.monotonic() + CONNECT_S
    while not is_whole(connection):
        if time.monotonic() > deadline:
            raise ValueError(f"after {CONNECT_S:g} s, the run is still not whole")
        time.sleep(0.1)


async def _mean_status(run: Any, clock: LoadClock, begin: float, end: float) -> dict[str, Any]:
    """The last, with the mean shares of the span's second half. In the first they still show what came before it."""
    seen = []
    for moment in np.arange(end, (begin + end) / 2, -STATUS_EVERY_S)[::-1]:
        await clock.until(moment)
        with suppress(livesteer.SteeringError):
            seen.append(msgspec.to_builtins(await run.status(timeout=STATUS_EVERY_S), enc_hook=repr))
    status = seen[-1] if seen else {}
    if shares := [it["shares"] for it in seen if it.get("shares")]:
        status["shares"] = {kind: fmean([it[kind] for it in shares]) for kind in shares[-1]}
    return status


async def _ask_expensive_views(water: Any, clock: LoadClock, end: float) -> int:
    """Returns how many were answered."""
    (x0, y0, x1, y1), answered = water.spec.domain, 0
    while (left_s := end - clock.now()) > 0:
        await clock.running()
        try:
            await water.volume(region=(x0 + random.uniform(0, 0.01) * (x1 - x0), y0, x1, y1), timeout=left_s + 1)
            answered += 1
        except livesteer.SteeringError:
            await asyncio.sleep(0.1)
    return answered


async def _stir(kind: str, run: Any, gatherer: Gatherer, clock: LoadClock, begin: float, end: float) -> dict[str, int]:
    """Returns any figures of its own."""
    if kind == "views":
        return {
            "expensive_views": sum(
                await asyncio.gather(*[_ask_expensive_views(run["water"], clock, end) for _ in range(4)])
            )
        }
    if kind == "whole-gather":
        await gatherer.attempt(run["water"])
    elif kind in GATHERING:
        await gatherer.until(run["water"], end)
    elif kind == "upheavals":
        for moment in np.linspace(begin, end, 4, endpoint=False)[1:]:
            await clock.until(moment)
            await run["water"].upheaval(fraction=0.15, regrids=3)
    return {}


def in_ms(waits: list[float], share: float) -> float | None:
    return round(percentile(waits, share) * 1e3, 2) if waits else None


def service(record: Record, steps: Steps, span: Span, gatherer: Gatherer) -> dict[str, Any]:
    """Of what was due in the span. Served means whole and fresh. A runaway client counts only in `runaway_per_s`."""
    seconds = span[1] - span[0]

    def inside(at: float) -> bool:
        return span[0] <= at < span[1]

    asked, ordered = ([it for it in some if inside(it.due)] for some in (record.asked, record.ordered))
    whole = span == record.header.measured
    waits = Waits().add(Record(record.header, record.planned if whole else [], asked, ordered), steps)
    by_kind = waits.by_kind
    served = [wait for wait in by_kind["queries"] if wait < math.inf]
    row: dict[str, Any] = {
        "queries": len(by_kind["queries"]),
        "served": math.floor(1e4 * len(served) / len(by_kind["queries"])) / 100 if by_kind["queries"] else None,
        "served_per_s": round(len(served) / seconds, 1),
        "served_p99": in_ms(served, 0.99),
        "refusal_p99": in_ms([it.done - it.sent for it in asked if it.status == "overloaded"], 0.99),
        "applied_per_s": round(sum(inside(it.confirmed or 0) for it in record.ordered) / seconds, 1),
        "p99_by_kind": {kind: in_ms(some, 0.99) for kind, some in sorted(by_kind.items()) if some},
        "wait_parts": breakdown.of_queries(asked, steps),
        "failures": dict((waits.failures + gatherer.failures).most_common(4)),
    }
    for label, kind in (("", "queries"), ("ack_", "command ack"), ("confirm_", "command applied")):
        row |= {f"{label}p50": in_ms(by_kind[kind], 0.5), f"{label}p99": in_ms(by_kind[kind], 0.99)}
    if by_kind["runaway"]:
        row["runaway_per_s"] = round(sum(wait < math.inf for wait in by_kind["runaway"]) / seconds, 1)
    if gatherer.begun:
        row["gather_gb_s"] = round(sum(size for at, size in gatherer.chunks if inside(at)) / seconds / 1e9, 3)
        row["gathers"] = gatherer.whole[:4]
    if record.header.load.mix == "subscriptions":
        row |= _followed(record, steps, span)
    return row


def _followed(record: Record, steps: Steps, span: Span) -> dict[str, Any]:
    """The share of steps that subscribers got, and how long after each step's end."""
    inside = (steps.time >= span[0]) & (steps.time < span[1] - 2 * np.median(np.diff(steps.time)))
    ended = dict(zip(steps.step[inside].tolist(), steps.time[inside].tolist(), strict=True))
    lags = [max(it.done - ended[it.step], 0) for it in record.answered if it.step in ended]
    served = round(100 * len(lags) / max(len(ended) * record.header.load.clients, 1), 2)
    return {"served": served, "p50": in_ms(lags, 0.5), "p99": in_ms(lags, 0.99)}
