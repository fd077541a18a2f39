"""What steering adds to a step, from one run that is steered and bare by turns, with the load sent in the steered ones.

Both kinds of turn have the same processes, cores, links and mesh, a few seconds apart. What this leaves out is whatever
idle steering processes cost, since they are there in bare turns too. `bench.cycles` has the arithmetic.
"""

from __future__ import annotations

import asyncio
import math
import os
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import msgspec

import livesteer.aio
from bench.check import Verdict, check
from bench.cycles import Kept, added_time, check_turns, kept_cycles
from bench.desk import System
from bench.gather import Gatherer
from bench.load import CONNECT_S, run_load
from bench.record import Header, Record
from bench.setting import Setting
from bench.usage import Usage
from bench.waits import Steps, Waits, percentile
from bench.workload import STORM_RATE, Load
from livesteer import SteeringError

TURN_S_MIN, TURN_CYCLES = 3.0, 8
REST_S_MIN, REST_STEPS = 0.25, 2
# How each differs from the standard load. Run a storm last, since its backlog outlasts it.
LOADS: dict[str, dict[str, Any]] = {
    "control": {"clients": 1, "rate": 0, "command_rate": 0},
    "none": {"clients": 1, "rate": 1, "command_rate": 0},
    "queries": {"command_rate": 0},
    "standard": {},
    "gather": {},
    "tenfold": {"clients": 400},
    "gathers": {"clients": 400},
    "costly": {"mix": "costly", "rate": 1500},
    "runaway": {"mix": "runaway", "clients": 39, "rate": 100, "runaway_rate": 2000},
    "storm": {"mix": "storm", "rate": 100, "command_rate": STORM_RATE},
}


@dataclass(frozen=True)
class Plan:
    seed: int
    cycle: int  # steps from one regrid to the next
    turns: int = 10
    lead_in: int = 2
    turn_s: float = 0.0
    rest_s: float = REST_S_MIN
    settle_s: float = 1.0
    rate: float = 400.0
    overload_rate: float = 8000.0
    refine: bool = False
    witness: bool = False
    processes: int = 4
    peer: bool = False  # a peer's run takes turns from its start, and has no status

    def fitted(self, step_ms: float) -> Plan:
        turn_s = self.turn_s or max(TURN_S_MIN, math.ceil(TURN_CYCLES * self.cycle * step_ms / 1e3))
        return replace(self, turn_s=turn_s, rest_s=min(max(REST_S_MIN, REST_STEPS * step_ms / 1e3), turn_s / 4))

    def load(self, name: str) -> Load:
        sending_s = self.turn_s - self.rest_s
        rate = self.overload_rate if name in ("tenfold", "gathers") else self.rate
        load = Load(self.seed, self.turns * sending_s, self.lead_in * sending_s, rate, processes=self.processes)
        shared = {"turn_s": self.turn_s, "rest_s": self.rest_s, "refine": self.refine, "witness": self.witness}
        return msgspec.structs.replace(load, **shared | LOADS[name])

    def span(self, start: float, turn: int) -> tuple[float, float]:
        """When a turn is due, and when its load stops. Turn 0 is the first of the lead-in."""
        return start + turn * self.turn_s, start + (turn + 1) * self.turn_s - self.rest_s


@dataclass
class Conductor:
    """One more client. It sets the run's turns, reads its status late in each steered one, and may gather."""

    connection: Path
    plan: Plan
    name: str
    gatherer: Gatherer
    shown: list[float] = field(default_factory=list)
    prices: dict[str, float] = field(default_factory=dict)  # as the budget had them at the end

    async def conduct(self, header: Header) -> None:
        plan, last = self.plan, 2 * (self.plan.lead_in + self.plan.turns)
        until = header.start + last * plan.turn_s
        if plan.peer:
            return await asyncio.sleep(until - time.time())
        async with livesteer.aio.connect(self.connection, timeout=CONNECT_S) as run:
            await run["turns"].set(seconds=float(plan.turn_s), until=until, control=self.name == "control")
            for turn in range(0, 0 if self.name == "control" else last, 2):
                begin, end = plan.span(header.start, turn)
                await asyncio.sleep(begin - time.time())
                if self.name in ("gather", "gathers"):
                    await self.gatherer.until(run["water"], end)
                await asyncio.sleep(end - time.time())
                if turn >= 2 * plan.lead_in:
                    with suppress(SteeringError):
                        self.shown.append((await run.status(timeout=plan.turn_s / 2)).overhead)
            with suppress(SteeringError):
                detail = (await run.status(nodes=True)).nodes[0].detail
                self.prices = {name: round(it, 4) for name, it in detail.items() if name.endswith(("_price", "_share"))}
            await asyncio.sleep(until - time.time())


def _p99_ms(waits: list[float]) -> float | None:
    return round(percentile(waits, 0.99) * 1e3, 1) if waits else None


def service(record: Record, steps: Steps, kept: list[Kept], gatherer: Gatherer) -> dict[str, Any]:
    """Of what was due in the kept spans. Served means whole and fresh. A runaway counts only among the refusals."""

    def inside(at: float | None) -> bool:
        return at is not None and any(span.begin <= at < span.end for span in kept)

    seconds = sum(span.end - span.begin for span in kept)
    asked, ordered = ([it for it in some if inside(it.due)] for some in (record.asked, record.ordered))
    waits = Waits().add(Record(record.header, [], asked, ordered), steps)
    queries = waits.by_kind["queries"]
    served = [wait for wait in queries if wait < math.inf]
    gathered = sum(size for at, size in gatherer.chunks if inside(at))
    return {
        "offered": round(len(queries) / seconds, 1),
        "served": round(len(served) / seconds, 1),
        "stale": waits.failures["stale"],
        "p50": round(percentile(queries, 0.5) * 1e3, 1) if queries else None,
        "p99": _p99_ms(queries),
        "served_p99": _p99_ms(served),
        "refusal_p99": _p99_ms([it.done - it.sent for it in asked if it.status == "overloaded"]),
        "late_send_p99": _p99_ms(waits.by_kind["late send"]),
        "ack_p99": _p99_ms(waits.by_kind["command ack"]),
        "applied_p99": _p99_ms(waits.by_kind["command applied"]),
        "applied": round(sum(inside(it.confirmed) for it in record.ordered) / seconds, 1),
        "gather_gb_s": round(gathered / seconds / 1e9, 4) if gatherer.begun else None,
        "failures": dict((waits.failures + gatherer.failures).most_common(4)),
    }


def take_turns(
    connection: Path, plan: Plan, name: str, read_steps: Callable[[], Steps], folder: Path, cores: Sequence[int] = ()
) -> tuple[dict[str, Any], Verdict]:
    """Run one load by turns against a Saltmarsh that was started with --turn, and return its row."""
    conductor = Conductor(connection, plan, name, Gatherer(plan.witness))
    record = run_load(connection, plan.load(name), folder, cores, lambda header: asyncio.run(conductor.conduct(header)))
    steps, numbers = read_steps(), range(2 * plan.lead_in - 1, 2 * (plan.lead_in + plan.turns))
    turns = [kept_cycles(steps, plan.cycle, *plan.span(record.header.start, turn), plan.settle_s) for turn in numbers]
    check_turns(steps, turns[::2], steered=False)
    check_turns(steps, turns[1::2], steered=name != "control" and not plan.peer)
    steered, bare = ([turn for turn in some if turn] for some in (turns[1::2], turns[::2]))
    row = {"load": name, "seed": plan.seed, "turn_s": plan.turn_s} | added_time(turns)
    row["shown"] = round(statistics.fmean(conductor.shown) * 100, 1) if conductor.shown else None
    row |= conductor.prices | service(record, steps, steered, conductor.gatherer)
    row |= {"spans": [(it.begin, it.end) for it in steered], "bare_spans": [(it.begin, it.end) for it in bare]}
    verdict = check(record)
    verdict.faults += conductor.gatherer.faults
    return row, verdict


def local_rows(
    system: System,
    setting: Setting,
    plan: Plan,
    step_ms: float,
    names: Sequence[str],
    verdict: Verdict,
    keep: Path | None = None,
) -> Iterator[dict[str, Any]]:
    """Start one run on this machine, and give each load's row as it ends."""
    cores, usable = setting.cores()["load"], os.sched_getaffinity(0)
    plan = replace(plan.fitted(step_ms), processes=len(cores))
    with tempfile.TemporaryDirectory(prefix="turns-") as scratch:
        folder = keep or Path(scratch)
        folder.mkdir(parents=True, exist_ok=not keep)
        solver = setting.solver(plan.seed, step_log=folder / "steps", turn=plan.turn_s if plan.peer else 0)
        with system(setting, solver, folder / "run") as served:
            os.sched_setaffinity(0, cores)
            try:
                for number, name in enumerate(names):
                    own, record = replace(plan, seed=plan.seed + number), folder / f"{number}-{name}"
                    row, found = take_turns(
                        served.connection, own, name, lambda: Steps.read(folder / "steps"), record, cores
                    )
                    verdict.add(found)
                    memory = {role: [Usage.of(pid).anonymous_mb for pid in some] for role, some in served.pids.items()}
                    yield row | {"memory_mb": {role: round(max(sizes)) for role, sizes in memory.items() if sizes}}
            finally:
                os.sched_setaffinity(0, usable)
