"""The client's work in one run of a stage: each phase in order, checked with witness fields and saved as it ends."""

from __future__ import annotations

import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import livesteer
from bench import report
from bench.check import check
from bench.phases import Driver, Phase, is_whole, load_named
from bench.record import Header
from bench.roofline import compare
from bench.stage.episodes import episodes
from bench.stage.reports import MEET_S, Reports
from bench.stage.script import FAULT_GAP_S, FAULT_LEAD_S, STEADY_S, TURNS_S, Run, Script, Step
from bench.workload import Load
from saltmarsh import Options

WARM_UP_CYCLES = 2
CLOCK_SLACK_S = 0.08
ROOFLINE_S, ROOFLINE_TURN_S = 32.0, 4.0  # for each side


@dataclass
class Client:
    script: Script
    run: Run
    reports: Reports
    base: Load
    data: Path
    out: Path

    def play(self) -> bool:
        """Returns whether every phase ended, with no wrong answer. One that fails doesn't stop the rest."""
        began, connection = time.time(), self.data / "run" / "connection.json"
        self.reports.wait_for(lambda: is_whole(connection), "every rank to be reachable", MEET_S)
        step_s, sound = self._step_s(), True
        print(f"{self.run.name}: up after {time.time() - began:.0f} s, with {step_s * 1e3:.0f} ms steps", flush=True)
        cycle = self.run.setting.regrid_every
        driver = Driver(connection, self.reports.steps, self.data, self.base, cycle, slack_s=CLOCK_SLACK_S)
        for step in self.run.steps:
            try:
                row = self._roofline(driver, step) if step.kind == "roofline" else self._row(driver, step, step_s)
            except (ValueError, livesteer.SteeringError) as error:
                print(f"{self.run.name}: {step.kind} {step.load} failed: {error}", flush=True)
                sound = False
                continue
            with (self.out / "results.jsonl").open("a") as results:
                print(report.as_json(row), file=results)
            if step.kind == "roofline":
                print(*compare.lines(row), *row["faults"][:2], sep="\n", flush=True)
            else:
                _print(row)
            sound &= not row["faults"]
        return sound

    def _step_s(self) -> float:
        """After the first cycle, which is slow."""
        cycle = self.run.setting.regrid_every
        first = int(self.reports.steps().step[-1]) + cycle
        last = first + WARM_UP_CYCLES * cycle
        self.reports.wait_for(lambda: self.reports.steps().step[-1] >= last, "the first steps", MEET_S)
        return self.reports.steps().mean_ms(first, last) / 1e3

    def _row(self, driver: Driver, step: Step, step_s: float) -> dict[str, Any]:
        began = time.time()
        if step.kind == "turns":
            phase = driver.by_turns(step.load, step.seconds or TURNS_S, step_s)
        elif step.kind == "faults":
            phase = self._faults(driver, step)
        else:
            phase = driver.steady(step.load, step.seconds or STEADY_S)
        verdict = check(phase.record)
        verdict.faults += phase.faults
        row = {"case": self.run.name, "load": step.load if step.kind != "faults" else "faults"} | phase.row
        row["cpu_percent"] = self.reports.cpu_percent(phase.spans)
        if phase.bare_spans:
            row["bare_cpu_percent"] = self.reports.cpu_percent(phase.bare_spans)
        elif row["queries"]:
            seconds = sum(end - begin for begin, end in phase.spans)
            totals = {role: figures["all"] for role, figures in row["cpu_percent"].items()}
            row["cpu_us"] = {role: round(it * seconds * 1e4 / row["queries"]) for role, it in totals.items()}
        sizes = {"ranks": self.script.ranks, "nodes": len(self.script.cluster.nodes), "began": began}
        row |= sizes | {"memory_mb": self.reports.memory_mb(began)}
        return row | {"check": verdict.summary(), "faults": verdict.faults[:20]}

    def _roofline(self, driver: Driver, step: Step) -> dict[str, Any]:
        """Livesteer idles in the bare tree's turns. The limit on waits is that tree's, with replies of a few bytes."""

        def cpu_s(span: tuple[float, float]) -> dict[str, float]:
            shares = self.reports.cpu_percent([span])
            return {role: figures["all"] / 100 * (span[1] - span[0]) for role, figures in shares.items()}

        script, setting = self.script, self.run.setting
        options, token = Options(patches=setting.patches, patch_size=setting.patch_size), script.bare_token.encode()
        comparison = compare.Comparison(driver, options, len(script.cluster.nodes), script.bare_gateway, token, cpu_s)
        seconds, limits = step.seconds or ROOFLINE_S, comparison.messages_alone(ROOFLINE_TURN_S)
        rounds = max(2, round(seconds / ROOFLINE_TURN_S))
        row = comparison.run(int(load_named(step.load, self.base).rate), rounds, seconds / rounds)
        for name, limit in limits.items():
            row["stages"][name]["limit"] = limit
        verdict = comparison.verdict
        return {"case": self.run.name} | row | {"check": verdict.summary(), "faults": verdict.faults[:20]}

    def _faults(self, driver: Driver, step: Step) -> Phase:
        """Faults that come from outside, such as a cut link, show in the same way."""

        def begin(header: Header) -> None:
            time.sleep(max(header.measured[0] - time.time(), 0))
            print(f"the load for faults began at {time.time():.1f}", flush=True)
            self.reports.begin_faults()

        seconds = step.seconds or FAULT_LEAD_S + FAULT_GAP_S * len(self.script.faults()) + 3
        phase = driver.steady(step.load, seconds, begin)
        caused = [fault for fault in self.reports.faults() if fault[0] > phase.spans[0][0]]
        phase.row["episodes"] = episodes(phase.record, self.reports.steps(), caused, FAULT_LEAD_S - 1)
        return phase


def _print(row: dict[str, Any]) -> None:
    report.print_row(row)
    busiest = (
        f"{role} {it['median']:.0f}/{it['most']:.0f}" for role, it in row["cpu_percent"].items() if "bare" not in role
    )
    print("    % of a core, median/most: " + ", ".join(busiest))
    if kinds := row.get("p99_by_kind"):
        print("    p99: " + ", ".join(f"{kind} {report.brief(ms)}" for kind, ms in kinds.items() if kind != "queries"))
    for gather in row.get("gathers", ())[:2]:
        print(f"    gathered {gather['bytes'] / 1e9:.2f} GB in {gather['seconds']:.1f} s")
    for it in row.get("episodes", ()):
        print(
            f"    {it['at_s']:5.1f} s {it['cause']}: back after {it['back_s']:.2f} s, {it['slow']} slow and "
            f"{it['failed']} failed of {it['queries']}; slowest query {it['query_ms']}, ack {it['ack_ms']}, "
            f"confirmation {it['confirm_ms']} ms {it['error']}"
        )
    print(end="", flush=True)
