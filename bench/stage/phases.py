"""The client's work in a stage: each phase in order, checked with witness fields and saved as it ends."""

from __future__ import annotations

import asyncio
import json
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import livesteer
import livesteer.aio
from bench import report
from bench.check import Verdict, check
from bench.cycles import Kept
from bench.gather import Gatherer
from bench.load import CONFIRM_S, CONNECT_S, run_load
from bench.record import Header
from bench.stage.reports import MEET_S, Reports
from bench.turns import LOADS, Plan, service, take_turns
from bench.waits import Waits
from bench.workload import Load

# With steering on throughout: the standard load alone, with some windows of several MB, with three upheavals in a row,
# and beside one whole gather.
STEADY = ("waits", "large", "upheavals", "whole-gather")
PHASES = (*LOADS, *STEADY)
WARM_UP_S, WARM_UP_CYCLES = 3.0, 4


@dataclass
class Client:
    connection: Path
    reports: Reports
    plan: Plan
    duration_s: float  # of a steady phase
    data: Path
    out: Path
    rows: list[dict[str, Any]] = field(default_factory=list)
    verdict: Verdict = field(default_factory=Verdict)

    def run(self, names: Sequence[str]) -> None:
        began = time.time()
        self.reports.wait_for(self._all_reachable, "every rank to be reachable", MEET_S)
        step_ms = self._step_ms()
        self.plan = self.plan.fitted(step_ms)
        took_s = time.time() - began
        print(f"Up after {took_s:.0f} s, with {step_ms:.0f} ms steps; turns are {self.plan.turn_s:g} s.", flush=True)
        for number, name in enumerate(names):
            if number:
                self._forget_writes()
            self._phase(name, replace(self.plan, seed=self.plan.seed + number), self.data / f"{number}-{name}")

    def _all_reachable(self) -> bool:
        with suppress(livesteer.Unavailable), livesteer.connect(self.connection, timeout=2) as run:
            status = run.status()
            return status.state == "running" and status.ranks_reachable == status.ranks > 0
        return False

    def _step_ms(self) -> float:
        """Of the later half of some cycles, since the first steps are slow."""
        steps = WARM_UP_CYCLES * self.plan.cycle
        last = int(self.reports.steps().step[-1]) + 2 * steps
        self.reports.wait_for(lambda: self.reports.steps().step[-1] >= last, "the first steps", MEET_S)
        return self.reports.steps().mean_ms(last - steps, last)

    def _forget_writes(self) -> None:
        """The next load's checks can foresee `inflow` only if it starts from zero."""
        with livesteer.connect(self.connection, timeout=CONNECT_S) as run:
            run["water"].set("inflow", 0.0).wait(timeout=MEET_S)

    def _phase(self, name: str, plan: Plan, folder: Path) -> None:
        began = time.time()
        if name in STEADY:
            row, verdict = self._steady(name, plan, folder)
        else:
            row, verdict = take_turns(self.connection, plan, name, self.reports.steps, folder)
        spans = {"steered": row["spans"], "bare": row.get("bare_spans")}
        row["cpu_percent"] = {kind: self.reports.cpu_percent(some) for kind, some in spans.items() if some}
        row |= {"memory_mb": self.reports.memory_mb(began), "check": verdict.summary(), "faults": verdict.faults[:20]}
        with (self.out / "results.jsonl").open("a") as results:
            print(json.dumps(row), file=results)
        report.print_turns(row, heading=not self.rows)
        self.rows.append(row)
        self.verdict.add(verdict)

    def _steady(self, name: str, plan: Plan, folder: Path) -> tuple[dict[str, Any], Verdict]:
        mix = "large" if name == "large" else "standard"
        load = Load(plan.seed, self.duration_s, WARM_UP_S, plan.rate, mix=mix, witness=True, processes=plan.processes)
        gatherer = Gatherer(witness=True)
        record = run_load(self.connection, load, folder, (), lambda at: asyncio.run(self._stir(name, at, gatherer)))
        steps, (begin, end) = self.reports.steps(), record.header.measured
        if gatherer.whole:
            end = min(end, begin + gatherer.whole[0]["seconds"])
        row = {"load": name, "seed": plan.seed, "spans": [(begin, end)], "gathers": gatherer.whole}
        row |= service(record, steps, [Kept(begin, end, 0)], gatherer) | {"waits": Waits().add(record, steps).summary()}
        with suppress(ValueError):  # a gather may be shorter than a step
            row["steered_ms"] = round(steps.mean_ms(*steps.between(begin, end)), 2)
        verdict = check(record)
        verdict.faults += gatherer.faults
        return row, verdict

    async def _stir(self, name: str, header: Header, gatherer: Gatherer) -> None:
        begin, end = header.measured
        async with livesteer.aio.connect(self.connection, timeout=CONFIRM_S) as run:
            if name == "upheavals":
                await asyncio.sleep(begin + (end - begin) / 3 - time.time())
                await run["water"].upheaval(fraction=0.15, regrids=3)
            elif name == "whole-gather":
                await asyncio.sleep(begin - time.time())
                await gatherer.attempt(run["water"])
