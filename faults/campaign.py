"""Trials by name, and what running one comes to."""

from __future__ import annotations

import shutil
import time
import traceback
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from msgspec import Struct

from bench.waits import Steps
from faults import recovery, scenarios
from faults.abacus.checks import check_by_contract as check_abacus
from faults.abacus.stage import AbacusStage
from faults.checks import check
from faults.stage import Setting, Stage, Stuck, perform

Scenario = Callable[[Stage], None]
_LOG = ("log", "leader")

# name: (gateways, scenario, how many of it a full campaign has); the longest first, so that clusters end together
TRIALS: dict[str, tuple[int, Scenario, int]] = {
    "singly-log": (3, partial(scenarios.singly, roles=_LOG), 1),
    "singly-tree": (3, partial(scenarios.singly, roles=("gateway", "station", "agent")), 1),
    "storm": (3, partial(scenarios.storm, faults=140), 2),
    "storm-lone": (1, partial(scenarios.storm, faults=140), 2),
    "abacus-storm": (3, partial(scenarios.storm, faults=70), 3),
    "abacus-storm-lone": (1, partial(scenarios.storm, faults=70), 3),
    "abacus-pauses": (3, scenarios.pauses, 3),
    "abacus-lost-nodes": (1, scenarios.lost_nodes, 3),
    "abacus-resumes": (3, partial(scenarios.resumes, faults=8), 1),
    "abacus-closings": (3, scenarios.closings, 1),
    "abacus-closings-strided": (1, scenarios.closings, 1),
    "abacus-closings-unnamed": (3, scenarios.closings, 1),
    "abacus-resumes-strided": (1, scenarios.resumes, 1),
    "abacus-resumes-lone": (1, scenarios.resumes, 1),
    "rush": (3, partial(scenarios.storm, faults=40), 1),
    "rush-lone": (1, partial(scenarios.storm, faults=40), 1),
    "rush-resumes": (3, partial(scenarios.resumes, rounds=2), 1),
    "arrays": (3, partial(scenarios.storm, faults=40), 1),
    "timers": (1, scenarios.timers, 2),
    "timers-storm": (3, partial(scenarios.storm, faults=40), 1),
    "abacus-timers": (1, scenarios.timers, 2),
    "abacus-timers-storm": (1, partial(scenarios.storm, faults=40), 2),
    "abacus-long-steps": (3, partial(scenarios.storm, faults=40), 1),
    "abacus-long-steps-lone": (1, partial(scenarios.storm, faults=40), 2),
    "portions": (3, partial(scenarios.storm, faults=25), 1),
    "portions-lone": (1, partial(scenarios.storm, faults=25), 2),
    "repairs": (3, scenarios.interrupted_repairs, 1),
    "damage": (3, scenarios.damaged_disks, 1),
    "damage-lone": (1, scenarios.damaged_disks, 1),
    "five-damage": (5, scenarios.damaged_disks, 1),
    "five-storm": (5, partial(scenarios.storm, faults=70), 1),
    "five-repairs": (5, scenarios.interrupted_repairs, 1),
    "singly-lone": (1, partial(scenarios.singly, roles=("gateway",)), 1),
    "resumes": (3, scenarios.resumes, 1),
    "resumes-lone": (1, scenarios.resumes, 1),
    "resumes-stormy": (3, partial(scenarios.resumes, rounds=3, faults=20), 1),
    "double-resume": (1, scenarios.double_resume, 1),
    "paused": (3, scenarios.paused_node, 1),
    "pauses": (1, scenarios.pauses, 1),
    "blackout": (3, scenarios.blackout, 1),
    "standstill": (3, scenarios.standstill, 1),
    "resume-on-old-log": (1, scenarios.resume_on_old_log, 1),
    "end-gateways-frozen": (3, partial(scenarios.ending, kind="freeze", role="gateway"), 1),
    "end-gateway-down": (1, partial(scenarios.ending, kind="down", role="gateway"), 1),
    "end-and-resume": (3, partial(scenarios.ending, kind="down", role="gateway", resume=True), 1),
    "end-agents-down": (1, partial(scenarios.ending, kind="down", role="agent"), 1),
    "end-log-frozen": (3, partial(scenarios.ending, kind="freeze", role="log"), 1),
    "abacus-standstill": (1, scenarios.standstill, 1),
    "abacus-end-and-resume": (1, partial(scenarios.ending, kind="down", role="gateway", resume=True), 1),
    "abacus-calm": (1, partial(scenarios.minutes, roles=(), length_s=15.0), 0),
    "targets": (3, partial(scenarios.singly, only=("down", "freeze"), rounds=3), 0),
    "minutes": (3, partial(scenarios.minutes, roles=("gateway", "station")), 0),
    "calm": (3, partial(scenarios.minutes, roles=(), length_s=15.0), 0),
}

# How some trials' load differs from the usual.
CROWDS = {name: {"stormers": 4} for name in TRIALS if name.startswith("rush")} | {"arrays": {"scattered_side": 700}}
CROWDS |= {name: {"viewers": 8} for name in TRIALS if name.startswith("portions")}

# And their clusters. Ranks on several cores have their agents there too.
SETTINGS: dict[str, dict[str, Any]] = {
    **{name: {"nodes": 2, "ranks_per_node": 2, "shared_cores": True} for name in TRIALS if "timers" in name},
    **{name: {"step_s": 0.12} for name in TRIALS if "long-steps" in name},  # so that a ballot carries the most entries
    "abacus-closings-unnamed": {"names_last": False},
    **{name: {"stride": 2} for name in TRIALS if "strided" in name},
    **{name: {"nodes": 2, "step_s": 0.3, "lane": "boundary", "budget": 1.0} for name in TRIALS if "portions" in name},
}


class Result(Struct):
    name: str
    seed: int
    seconds: float = 0.0
    violations: list[str] = []
    counts: dict[str, int] = {}
    costs: list[recovery.Cost] = []
    timings: dict[str, list[float]] = {}


def run_trial(name: str, scenario: Scenario, setting: Setting, folder: Path) -> Result:
    result, began = Result(name, setting.crowd.seed), time.monotonic()
    folder.mkdir(parents=True)
    try:
        abacus = name.startswith("abacus")
        trial = perform(folder, setting, scenario, AbacusStage if abacus else Stage)
        verdict = check_abacus(trial, folder) if abacus else check(trial, setting)
        steps = Steps.read(folder / "steps")
    except Stuck as error:
        result.violations = [str(error)]
    except Exception:
        result.violations = [f"the trial could not be finished: {traceback.format_exc()}"]
    else:
        counts = Counter({"faults": len(trial.faults), "replies checked": verdict.replayed})
        counts["whole replies that no log can vouch for"] = verdict.unvouched
        counts.update(f"queries {read.status}" for read in trial.reads if not read.gathered)
        counts.update(f"of the queries, by {read.front}" for read in trial.reads if read.front != "native")
        counts.update(f"of the commands, by {sent.front}" for sent in trial.sent if sent.front != "native")
        counts.update(f"scheduled actions {status}" for status, _ in trial.actions.values())
        counts["of the queries, whole but stale"] = recovery.count_stale(trial, steps)
        counts["of the queries, updates of a subscription"] = sum(read.watched for read in trial.reads)
        counts.update(f"commands {sent.status}" for sent in trial.sent)
        counts["of the commands, refused as overloaded"] = sum(sent.code == "overloaded" for sent in trial.sent)
        counts["of the commands, refused after a resume"] = sum(sent.code == "resumed" for sent in trial.sent)
        batches = Counter(entry.step for entry in trial.history if entry.status == "applied")
        counts["of the commands, applied ten or more to a step"] = sum(n for n in batches.values() if n >= 10)
        result.violations, result.counts = verdict.violations, dict(counts) | recovery.commands_met(trial)
        result.costs, result.timings = list(recovery.costs(trial, steps, setting.gateways)), trial.timings
        result.timings |= recovery.spans(trial, steps)
        result.timings["mean step"] = [float((steps.time[-1] - steps.time[0]) / len(steps.time))]
    for disk in [] if result.violations else [*folder.glob("old-log*"), *folder.glob("run/runs/*/log[0-9]")]:
        shutil.rmtree(disk)  # each is over 100 MB
    result.seconds = time.monotonic() - began
    return result
