"""The health of a run, as one gateway sees it."""

from __future__ import annotations

import asyncio
from typing import TYPE_CHECKING, Any

from livesteer.model import bits
from livesteer.wire import api, tree

if TYPE_CHECKING:
    from livesteer.gateway.gateway import Gateway

_STALL_S, _STALL_STEPS = 1.0, 3


def describe(gateway: Gateway, id: int, details: dict[str, Any]) -> api.Status:
    picture, log, cluster = gateway.picture, gateway.log, gateway.cluster
    mark, vitals = picture.mark, picture.vitals
    members = {member.node: member for member in picture.members}
    children = gateway.children.by_name
    homes = {it.node: name for name, child in children.items() for it in child.roster.members if it.state == "ok"}
    nodes = [
        api.NodeStatus(name, bits.members(bits.unpack(it.ranks)), homes.get(name), it.state, details.get(name, {}))
        if (it := members.get(name))
        else api.NodeStatus(name, [], None, "never seen")
        for name in cluster.nodes
    ]
    stations = {f"station{number}": "lost" for number in range(len(cluster.stations))}
    stations.update({name: "silent" if child.silent else "ok" for name, child in children.items()})
    state = _state(gateway)
    problems = [gateway.recorder.broken, log.problem, *(f"ranks declare {it!r} differently" for it in picture.disputed)]
    return api.Status(
        id,
        cluster.run_id,
        f"gateway{gateway.index}",
        state,
        picture.attempt,
        mark.step if mark else None,
        mark.time if mark else None,
        vitals.step_s,
        vitals.overhead,
        gateway.budget(),
        picture.everyone.bit_count(),
        picture.heard.bit_count(),
        _holding_up(picture.members) if state == "stalled" else [],
        stations,
        nodes,
        picture.counts(),
        log.head,
        log.saved,
        [problem for problem in problems if problem],
        dict(gateway.counters) | gateway.traffic(),
    )


def _state(gateway: Gateway) -> str:
    picture = gateway.picture
    if not picture.mark:
        return "waiting"
    if picture.vitals.ended:
        return "ended"
    quiet_s = asyncio.get_running_loop().time() - picture.advanced_at
    stuck = picture.stalled or not picture.heard
    return "stalled" if stuck and quiet_s > max(_STALL_S, _STALL_STEPS * picture.vitals.step_s) else "running"


def _holding_up(members: list[tree.Member]) -> list[str]:
    """The likeliest culprits: ranks known to be stopped, then nodes out of touch, then ranks not yet at the ballot."""
    suspects = (
        [it.node for it in members if it.state == "ok" and it.stall in ("stopped", "dead")],
        [it.node for it in members if it.state != "ok"],
        [it.node for it in members if it.stall == "working"],
    )
    return sorted(next((nodes for nodes in suspects if nodes), []))
