"""Swapping topologies with a gateway or a station, outside the tree's links.

A new topology is logged, and then flows down the tree: `Children` sends it, and `Uplink` adopts it. That can't reach
a process whose every parent has moved, so gateways call the stations that they lack, and some agents call gateways.
"""

from __future__ import annotations

import asyncio
from contextlib import suppress
from typing import Any

from livesteer.model.cluster import Cluster, Topology
from livesteer.wire import codec, secure, tree
from livesteer.wire.link import HANGS_UP, Link, dial

CALL_EVERY_S = 0.5
HANDING_OVER = "it is still copying its large arrays and records to the other gateways"
PROBE, NOT_SHARED = "probe-", "its data folder has no probe from its successor"
_answers = codec.decoder(tree.Moved | tree.Denied)


async def call(cluster: Cluster, address: str, request: tree.Moved | tree.Move, timeout_s: float) -> Topology:
    """Returns the topology that comes back, which it adopts if that is newer. Or it raises OSError."""
    answers = asyncio.Queue[tree.Moved | tree.Denied]()

    def closed(link: Link) -> None:
        answers.put_nowait(tree.Denied(f"it closed the connection{HANGS_UP}", final=False))

    async with asyncio.timeout(timeout_s):
        link = await dial(address, _answers, lambda _, it: answers.put_nowait(it), closed, secure.tree_keys(cluster))
        try:
            link.send(tree.Call())
            link.send(request)
            answer = await answers.get()
        finally:
            link.close()
    if isinstance(answer, tree.Denied):
        raise OSError(answer.reason)
    cluster.adopt(answer.topology)
    return answer.topology


async def swap(cluster: Cluster, address: str, timeout_s: float = 2.0) -> bool:
    """Whether it answered. Both ends then have the newer of their topologies."""
    with suppress(OSError):
        await call(cluster, address, tree.Moved(cluster.topology), timeout_s)
        return True
    return False


async def swap_with_a_gateway(cluster: Cluster, timeout_s: float = 1.0) -> str | None:
    """Gives the address of the first to answer."""

    async def ask(address: str) -> str | None:
        return address if await swap(cluster, address, timeout_s) else None

    asking = [asyncio.create_task(ask(place.tree)) for place in cluster.gateways]
    try:
        for answer in asyncio.as_completed(asking):
            if address := await answer:
                return address
        return None
    finally:
        for task in asking:
            task.cancel()


async def learn(cluster: Cluster, timeout_s: float = 2.0) -> None:
    """Adopts any replacement that the running roles know of. It may have been made in another copy of the folder."""
    if cluster.layout.id and not await swap_with_a_gateway(cluster, timeout_s):
        await asyncio.gather(*(swap(cluster, it, timeout_s) for it in cluster.all_stations))


def answer(cluster: Cluster, caller: Link, request: Any) -> None:
    if isinstance(request, tree.Moved):
        cluster.adopt(request.topology)
        caller.send(tree.Moved(cluster.topology))
    caller.close(flush=True)
