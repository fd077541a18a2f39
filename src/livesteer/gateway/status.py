"""The health of a run, as one gateway sees it."""

from __future__ import annotations

import asyncio
from collections import Counter
from typing import TYPE_CHECKING, Any, Protocol

from livesteer.budget.allowance import KINDS
from livesteer.gateway.blob_store import BlobStore
from livesteer.gateway.data_disk import DataDisk
from livesteer.gateway.past.service import Past
from livesteer.gateway.recorder import Recorder
from livesteer.gateway.run_state import RunState
from livesteer.gateway.slow_parts import Survey
from livesteer.gateway.waits import Waits
from livesteer.model import bits
from livesteer.model.cluster import Cluster
from livesteer.model.release import OURS, Release, refusal
from livesteer.tree.children import Children
from livesteer.wire import api, tree

if TYPE_CHECKING:
    from livesteer.log import CommandLog

_HUNG_S, _HUNG_STEPS = 60.0, 10  # A shorter stall may be a checkpoint.
_WORK = {
    "upkeep": "ballots",
    "commands": "commands",
    "frames": "keeping frames",
    "answers": "answers in the ranks",
    "agents": "the agents' work",
    "orders": "tracks, records and alarms",
}
_ADVICE = {
    "upkeep": "call the library at fewer steps",
    "commands": "send fewer or smaller commands, cancel scheduled actions",
    "frames": "use built-in views in place of gathers and the simulation's own, put the arrays in steering.share",
    "answers": "ask less often or about smaller regions, give the mesh set_bounds, put the arrays in steering.share",
    "agents": "ask less often or about smaller regions, or leave each node a core for its agent",
    "orders": "forget some tracks or records, or take them at fewer steps",
    "spare": "ask less often or about smaller regions",
}


class Source(Protocol):
    """What a status is made from, all of which a gateway has."""

    cluster: Cluster
    index: int
    log: CommandLog
    run_state: RunState
    children: Children
    recorder: Recorder
    blobs: BlobStore
    data_disk: DataDisk
    past: Past
    counters: Counter[str]

    def budget(self) -> float: ...

    def held_back(self) -> dict[str, float]: ...

    def waits(self) -> dict[str, Waits]: ...

    def is_short(self) -> bool: ...

    def maps_problem(self) -> str: ...

    def unsaved(self) -> dict[str, str]: ...

    def traffic(self) -> dict[str, float]: ...


def describe(gateway: Source, id: int, details: dict[str, Any]) -> api.Status:
    run_state, log, cluster = gateway.run_state, gateway.log, gateway.cluster
    now = asyncio.get_running_loop().time()
    run_state.watch(now)
    vitals = run_state.vitals
    stations, homes = _cells(gateway)
    survey = Survey(cluster, gateway.index, gateway.children)
    state, (pieces, pieces_step) = _state(run_state, log), run_state.counts()
    step, time = run_state.step, run_state.time
    if state == "stalled" and run_state.stands_at[0] > step:
        step, time = run_state.stands_at
    deaths = [death for it in run_state.members for death in it.dead] if state == "dead" else []
    releases = dict(sorted((gateway.children.releases() | {f"gateway{gateway.index}": OURS}).items()))
    stoppages = [gateway.recorder.broken, log.problem, log.store.stoppage]  # No command is acked.
    troubles = [
        *stoppages,
        gateway.data_disk.problem,
        gateway.blobs.problem,
        *log.store.ailments,
        *(f"ranks declare {it!r} differently" for it in run_state.disputed),
        *_refusals(releases),
    ]
    slow = survey.slow | log.store.slow_disks
    of_past, death = gateway.past.problems(), _unseen_death(run_state, log, state)
    faults = [*filter(None, [death, *troubles]), *of_past, *run_state.problems()]  # These need a person.
    problems = [death, *troubles, *log.store.slow_disks.values()]
    applied = min(log.saved, run_state.applied) if run_state.published else log.saved
    logged = log.head
    problems += [*of_past, gateway.maps_problem()]
    if log.is_unread:
        logged, applied = max(vitals.held, run_state.applied), run_state.applied
        problems.append("the log has not been read yet, so the budget and the counts of commands are the nodes'")
    elif run_state.attempt > 1 and applied < log.saved and not vitals.ended:
        problems.append(
            f"catching up: {log.saved - applied} logged commands wait for their steps; new ones apply after them"
        )
    elif (after_step := gateway.recorder.held_until) > run_state.step and not vitals.ended:
        problems.append(
            f"catching up: command {log.saved + 1} had not applied when the run had reached step {after_step}, "
            "so it and later ones apply after that step"
        )
    return api.Status(
        id,
        cluster.run_id,
        f"gateway{gateway.index}",
        state,
        max(run_state.attempt, run_state.newest_attempt),
        step if run_state.is_current else None,
        time if run_state.is_current else None,
        vitals.step_s,
        run_state.allowance.share,
        None if (log.is_unread or log.refusal) and not run_state.allowance.period else gateway.budget(),
        run_state.everyone.bit_count(),
        run_state.heard.bit_count(),
        run_state.holding_up() if run_state.stuck else [],
        stations,
        _nodes(gateway, homes, survey, details),
        pieces,
        logged,
        applied,
        [*filter(None, problems), *run_state.problems()],
        dict(gateway.counters) | gateway.traffic(),
        "frames" if run_state.regular or vitals.ended else "boundary",
        dict(zip(KINDS, run_state.allowance.shares, strict=False)),
        _advice(gateway),
        pieces_step,
        gateway.held_back(),
        sorted(it.rank for it in deaths),
        _first(deaths),
        log.store.syncs_s,
        dict(sorted(survey.gateways.items())),
        {name: round(it, 4) for name, it in sorted(survey.delay_s.items())},
        slow,
        _losses(run_state, state, stations | survey.gateways, now) + faults,
        may_pause=cluster.allow_pause,
        unsaved=gateway.unsaved(),
        leaving_out=gateway.past.leaving_out(),
        unserved=_unserved(gateway, state, survey, stoppages, now),
        versions={name: it.version for name, it in releases.items()},
    )


def _nodes(gateway: Source, homes: dict[str, str], survey: Survey, details: dict[str, Any]) -> list[api.NodeStatus]:
    nodes = {name: api.NodeStatus(name, [], None, "never seen") for name in gateway.cluster.nodes}
    for it in gateway.run_state.members:
        if node := nodes.get(it.node):
            node.ranks = bits.members(bits.unpack(it.ranks))
            node.station = homes.get(it.node)
            node.state = it.state
            node.detail = details.get(it.node, {})
    for name, node in nodes.items():
        if times := survey.nodes.get(name):
            node.work_s = round(times.work_s, 5) or None
            node.link_s = round(times.link_s, 4)
    return list(nodes.values())


def _refusals(releases: dict[str, Release]) -> list[str]:
    """A sentence for each release whose parts are kept out of the run."""
    reasons = []
    for release in dict.fromkeys(releases.values()):
        first, *others = [name for name, it in releases.items() if it == release]
        reasons.append(refusal(first + f", like {len(others)} more," * bool(others), release, "this gateway"))
    return reasons


def _losses(run_state: RunState, state: str, roles: dict[str, str], now: float) -> list[str]:
    """Roles may be absent before a run starts and after it ends."""
    if state in ("waiting", "ended"):
        return []
    if state in ("dead", "unreachable"):
        return [f"the run is {state}"]
    losses = [f"{name} is {it}" for name, it in roles.items() if it != "ok"]
    if unheard := (run_state.everyone & ~run_state.heard).bit_count():
        losses.append(f"{unheard} of the ranks can't be reached")
    stalled_s = max(now - run_state.stepped_at, run_state.stalled_s)
    if state == "stalled" and stalled_s >= max(_HUNG_S, _HUNG_STEPS * run_state.vitals.step_s):
        losses.append(f"no step has finished for {stalled_s:.0f} s")
    return losses


def _unseen_death(run_state: RunState, log: CommandLog, state: str) -> str:
    """After a reboot, no node knows of the ranks. Only the log shows that they began, and never closed."""
    has_begun = log.attempt > log.last_old_attempt and (log.attempt > 1 or log.saved or log.checkpoints)
    if state == "waiting" and has_begun and not (log.sealed or run_state.everyone) and run_state.has_no_ranks:
        return f"no node that this gateway hears has ranks of attempt {log.attempt}, which has died or is cut off"
    return ""


def _unserved(gateway: Source, state: str, survey: Survey, stoppages: list[str], now: float) -> list[str]:
    """A lost station or log member costs users nothing, and nor does a node that is back before queries give it up."""
    run_state = gateway.run_state
    is_passing = state != "dead" and run_state.heard != run_state.everyone and not run_state.given_up(now)
    losses = [] if is_passing else _losses(run_state, state, {}, now)
    if state == "waiting" and not (survey.nodes or gateway.log.sealed):  # It may have restarted during the run.
        losses = ["this gateway can reach none of the run's nodes"]
    elif death := _unseen_death(run_state, gateway.log, state):
        losses = [death]
    return [*filter(None, [*losses, *stoppages, *(it.shortage(now) for it in gateway.waits().values())])]


def _first(deaths: list[tree.Death]) -> int | None:
    """None if the order is not known."""
    timed = [(it.at, it.rank) for it in deaths if it.at is not None]
    return min(timed)[1] if timed and len(timed) == len(deaths) else None


def _advice(gateway: Source) -> str:
    run_state = gateway.run_state
    if run_state.vitals.ended:
        return ""
    if gateway.is_short() or run_state.allowance.share > run_state.allowance.budget:
        return explain_budget(run_state)
    if waits := gateway.held_back():
        user = max(waits, key=waits.__getitem__)
        return (
            f"{user}'s expensive queries, commands or scheduled actions are being paid for, so the next has to wait "
            f"{waits[user]:.0f} s or more, unless the budget is raised; other requests go on"
        )
    return ""


def explain_budget(run_state: RunState) -> str:
    """Where steering's time is going, and what a user can change about the largest part."""
    shares = sorted(zip(run_state.allowance.shares, KINDS, strict=False), reverse=True)
    if not shares:
        return "the run's budget is spent"
    parts = ", ".join(f"{share:.1%} on {_WORK[kind]}" for share, kind in shares if share >= 0.001)
    advice = _ADVICE["spare" if shares[0][1] == "agents" and not run_state.vitals.shared else shares[0][1]]
    return f"of each step, steering is spending {parts or 'under 0.1%'}; {advice}, or raise the budget"


def _cells(gateway: Source) -> tuple[dict[str, str], dict[str, str]]:
    """Each station's state, and the parent of each node that can be heard."""
    children, count = gateway.children.by_name, len(gateway.cluster.stations)
    if not count:
        return {}, {name: f"gateway{gateway.index}" for name, child in children.items() if child.heard}
    stations = {f"station{number}": "lost" for number in range(count)}
    stations.update({name: "silent" if child.silent else "ok" for name, child in children.items()})
    homes = {it.node: name for name, child in children.items() for it in child.roster.members if it.state == "ok"}
    return stations, homes


def _state(run_state: RunState, log: CommandLog) -> str:
    """A run that can't be heard may be going on or not, so it is never called stalled."""
    if not run_state.is_current:
        return "dead" if run_state.dead and run_state.attempt >= run_state.newest_attempt else "waiting"
    if run_state.vitals.ended or (log.sealed and not run_state.heard):
        return "ended"
    if not run_state.heard:
        return "unreachable"
    return "dead" if run_state.dead else "stalled" if run_state.stuck else "paused" if run_state.paused else "running"
