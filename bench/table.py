"""The Desk table: each case at each step time, beside the peers, and the targets that it misses."""

from __future__ import annotations

import math
from collections.abc import Iterator, Sequence
from dataclasses import asdict, replace
from importlib import import_module
from typing import Any

from bench.desk import System, Trial, fresh_seed, livesteer_system, run_case, whole_runs
from bench.phases import CONTROLS, OVERLOADS
from bench.setting import Calibration, Setting, run_bare, warm_up

# Whose memory the solver computes in, and whether each agent has a core to itself.
CASES: dict[str, dict[str, str]] = {
    "lent-spare": {"frames": "lent", "placement": "spare"},
    "lent-shared": {"frames": "lent", "placement": "shared"},
    "own-spare": {"frames": "copied", "placement": "spare"},
    "own-shared": {"frames": "copied", "placement": "shared"},
    "lockstep": {"frames": "copied", "placement": "shared"},
}
ALIASES = {"tuned": "lent-spare", "ordinary": "own-shared"}
# In lockstep the stencil is padded to this share of the step, and its real work is less, so that no rank overruns it.
LOCKSTEP_PADDED, LOCKSTEP_WORK = 0.9, 0.6
PEERS = {"in-band": "inband", "sst": "sst"}
ADDED_MAX, SERVED_MIN, ACK_MS_MAX = 5.0, 99.9, 20.0
SERVED_MIN_BY_LOAD = {"runaway": 99.0, "subscriptions": 95.0}

Row = dict[str, Any]


def system_of(case: str, solver: str) -> System:
    """Peers are imported only when they are wanted, so that an older commit, which they don't fit, can be timed."""
    if case in PEERS:
        return getattr(import_module(f"bench.peers.{PEERS[case]}"), f"{PEERS[case]}_system")
    return import_module("bench.stencil").stencil_system if solver == "stencil" else livesteer_system


def measure(
    setting: Setting,
    trial: Trial,
    cases: Sequence[str],
    steps_ms: Sequence[float],
    work: float | None,
    rounds: int,
    lockstep: bool = False,
) -> Iterator[Row]:
    """`work` is used as it is, in place of calibrating. Seconds in `trial` grow with the step time.

    `lockstep` pads the ranks of every case, peers included.
    """
    warm_up()
    calibration = None if work or trial.solver != "saltmarsh" else Calibration.measure(setting)
    for step_ms in steps_ms:
        sized = replace(setting, work=calibration.work_for(step_ms) if calibration else work or 1.0)
        stretch = max(1.0, math.sqrt(step_ms / 200))
        timed = replace(trial, steady_s=trial.steady_s * stretch, turns_s=trial.turns_s * stretch)
        seed, peer = fresh_seed(), {}
        for case in sorted((ALIASES.get(case, case) for case in cases), key=lambda case: case not in PEERS):
            own, system = replace(sized, **CASES.get(case, CASES["own-spare"])), system_of(case, trial.solver)
            if setting.frames == "shared" and own.frames == "copied" and case not in PEERS:
                own = replace(own, frames="shared")
            if case == "lockstep" or lockstep:
                pad_ms = LOCKSTEP_PADDED * step_ms / own.ranks_per_core
                own = replace(own, work=max(LOCKSTEP_WORK * own.work, 1.0), pad_ms=pad_ms)
            for row in run_case(system, own, timed, step_ms, seed):
                row = {"case": case, "aim_ms": step_ms} | row | {"setting": asdict(own), "mpi": own.mpi}
                if calibration and "memory_mb" in row:
                    _, bare_mb = run_bare(own, seed, work=1.0, steps=row["last_step"])  # The solver's own memory grows.
                    row["field_copies"] = round((row["memory_mb"]["rank"] - bare_mb) / own.field_mb, 1)
                if rounds and row["load"] == "standard":
                    row |= whole_runs(system, own, timed.steady_s or 5.0, rounds)
                if case == "in-band":
                    peer[row["load"]] = row
                yield row | {"misses": [] if case in PEERS else list(misses(row, peer.get(row["load"])))}


def misses(row: Row, peer: Row | None) -> Iterator[str]:
    """The musts that this row can show to be missed."""
    kind = row["load"].partition(":")[0]
    if "added" in row and kind in CONTROLS and abs(row["added"] - row.get("planted", 0)) > row["within"]:
        yield f"the control does not read {row.get('planted', 0):g}"
    if kind not in CONTROLS and "added" in row and row["added"] + row["within"] > ADDED_MAX:
        yield "added time is over 5%" if row["added"] > ADDED_MAX else "added time's interval passes 5%"
    shares = row.get("status", {}).get("shares")
    if shares and kind not in CONTROLS and "added" in row and abs(100 * sum(shares.values()) - row["added"]) > 1:
        yield "status is over a point out"
    served_min = SERVED_MIN_BY_LOAD.get(kind, 0 if kind in OVERLOADS and kind != "gather" else SERVED_MIN)
    if row.get("served") is not None and row["served"] < served_min:
        yield f"served under {served_min:g}%"
    if row.get("gaps") or row.get("steps_missed") or row.get("orders_refused"):
        yield "gauges or tracks were not all kept"
    if kind in ("standard", "commands", "gather") and row.get("ack_p99"):
        if row["ack_p99"] > ACK_MS_MAX:
            yield "ack p99 over 20 ms"
        if row["confirm_p99"] > (limit_ms := 2 * row.get("bare_ms", row.get("step_ms")) + 100):
            yield f"confirm p99 over {limit_ms:.0f} ms"
    if peer and row["load"] == "standard" and row.get("p99"):
        limit_ms = peer["p99"] / (8 if row["case"] == "lent-spare" else 1)
        if row["p99"] > limit_ms:
            yield f"p99 over {limit_ms:.1f} ms"
