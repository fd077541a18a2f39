"""The client's work in one run of a stage: each phase in order, checked with witness fields and saved as it ends."""

from __future__ import annotations

import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

import livesteer
from bench import links, report
from bench.check import check
from bench.overhead import Span
from bench.phases import Driver, Phase, is_whole, load_named, without_bare_turns
from bench.roofline import compare
from bench.stage.episodes import episodes
from bench.stage.reports import MEET_S, Reports
from bench.stage.script import FAULT_GAP_S, FAULT_LEAD_S, STEADY_S, TURNS_S, Run, Script, Step
from bench.timeline import breakdown
from bench.turns import Follower
from bench.workload import Load
from saltmarsh import Options

ROOFLINE_S, ROOFLINE_TURN_S = 32.0, 4.0  # for each side


@dataclass
class Client:
    script: Script
    run: Run
    reports: Reports
    base: Load
    data: Path
    out: Path
    follower: Follower

    def play(self) -> bool:
        """Returns whether every phase ended, with no wrong answer. One that fails doesn't stop the rest."""
        began, connection = time.time(), self.data / "run" / "connection.json"
        self.reports.wait_for(lambda: is_whole(connection), "every rank to be reachable", MEET_S)
        cycle = self.run.setting.regrid_every
        driver = Driver(connection, self.reports.steps, self.data, self.base, cycle, follower=self.follower)
        driver.counts_links = True
        step_s, sound = driver.step_s(), True
        driver.ranks_per_core = self.reports.ranks_per_core()
        print(f"{self.run.name}: up after {time.time() - began:.0f} s, with {step_s * 1e3:.0f} ms steps", flush=True)
        for step in self.run.steps:
            try:
                row = self._roofline(driver, step) if step.kind == "roofline" else self._row(driver, step)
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

    def _row(self, driver: Driver, step: Step) -> dict[str, Any]:
        began = time.time()
        if step.kind == "turns":
            phase = driver.by_turns(step.load, step.seconds or TURNS_S)
            phase.row["timeline"] = self._timeline(driver.sent, phase.span)
        elif step.kind == "faults":
            phase = self._faults(driver, step)
        else:
            phase = driver.steady(step.load, step.seconds or STEADY_S)
        verdict = check(phase.record)
        verdict.faults += phase.faults
        row = {"case": self.run.name, "load": step.load if step.kind != "faults" else "faults"} | phase.row
        row["cpu_percent"] = self.reports.cpu_percent([phase.span])
        if step.kind == "steady":
            row["agent_ms"] = round(row["cpu_percent"]["agent"]["median"] / 100 * row["step_ms"], 2)
        if row["queries"]:
            seconds = phase.span[1] - phase.span[0]
            totals = {role: figures["all"] for role, figures in row["cpu_percent"].items()}
            row["cpu_us"] = {role: round(it * seconds * 1e4 / row["queries"]) for role, it in totals.items()}
        sizes = {"ranks": self.script.ranks, "nodes": len(self.script.cluster.nodes), "began": began}
        row |= sizes | {"memory_mb": self.reports.memory_mb(began)}
        return row | {"check": verdict.summary(), "faults": verdict.faults[:20]}

    def _timeline(self, number: int, span: Span) -> dict[str, Any]:
        nodes = self.script.cluster.nodes
        rows = self.reports.timeline(nodes)
        np.savez_compressed(self.out / f"timeline-{self.run.name}-{number}", rows)
        ended = rows["first_released"][0]
        return breakdown.of_steps(rows[:, (ended >= span[0]) & (ended <= span[1])], nodes)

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

        def begin(span: Span) -> None:
            print(f"the load for faults began at {time.time():.1f}", flush=True)
            self.reports.begin_faults()

        seconds = step.seconds or FAULT_LEAD_S + FAULT_GAP_S * len({it.at_s for it in self.script.faults()}) + 3
        phase = driver.steady(step.load, seconds, begin)
        caused = [(self.follower.cut(at), what) for at, what in self.reports.faults() if at > phase.span[0]]
        cut_off: dict[str, list[int]] = {}
        for fault in [it for it in self.script.faults() if it.role == "agent"]:
            cut_off.setdefault(str(fault), []).extend(self.script.ranks_on(fault.host))
        record, steps = without_bare_turns(phase.record, self.reports.steps(), self.follower)
        phase.row["episodes"] = episodes(record, steps, caused, FAULT_LEAD_S - 1, cut_off)
        return phase


def _print(row: dict[str, Any]) -> None:
    report.print_row(row)
    busiest = (
        f"{role} {it['median']:.0f}/{it['most']:.0f}" for role, it in row["cpu_percent"].items() if "bare" not in role
    )
    print("    % of a core, median/most: " + ", ".join(busiest))
    if "agent_ms" in row:
        load = "" if row["queries"] else " with no query"
        print(f"    the median agent's CPU time{load}: {row['agent_ms']:g} ms a step")
    if kinds := row.get("p99_by_kind"):
        print("    p99: " + ", ".join(f"{kind} {report.brief(ms)}" for kind, ms in kinds.items() if kind != "queries"))
    print(f"    {links.describe(row['links'])}")
    for line in breakdown.lines(row):
        print(f"    {line}")
    for gather in row.get("gathers", ())[:2]:
        print(f"    gathered {gather['bytes'] / 1e9:.2f} GB in {gather['seconds']:.1f} s")
    for it in row.get("episodes", ()):
        print(
            f"    {it['at_s']:5.1f} s {it['cause']}: back after {it['back_s']:.2f} s, {it['slow']} slow and "
            f"{it['failed']} failed of {it['queries']}; slowest query {it['query_ms']}, ack {it['ack_ms']}, "
            f"confirmation {it['confirm_ms']} ms {it['error']}"
        )
        if it["needed_it"]:
            print(
                f"            and {it['needed_it']} that needed that node, for up to {it['needed_it_ms']} ms, of which "
                f"{it['needed_it_failed']} failed; with those, back after {it['all_back_s']:.2f} s"
            )
    print(end="", flush=True)
