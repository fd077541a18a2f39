"""A gateway's part in replacing a host: it logs the new topology, and tells the stations that it lacks."""

from __future__ import annotations

import asyncio
from contextlib import suppress
from typing import TYPE_CHECKING

from livesteer.model.cluster import Cluster, Topology
from livesteer.model.errors import SteeringError, Unavailable
from livesteer.tree import topology
from livesteer.tree.children import Children
from livesteer.wire import tree
from livesteer.wire.link import Link

if TYPE_CHECKING:
    from livesteer.log import CommandLog


class Mover:
    def __init__(self, cluster: Cluster, log: CommandLog, children: Children) -> None:
        self._cluster = cluster
        self._log = log
        self._children = children

    async def serve(self, caller: Link, request: tree.Moved | tree.Move) -> None:
        try:
            if isinstance(request, tree.Move):
                if request.topology.layout.id != self._cluster.layout.id:
                    raise Unavailable("it was started before the last `livesteer init`; start it again")
                await self._check_quorum(request.topology)
                request = tree.Moved(await self._log.set_topology(request.topology))
        except SteeringError as error:
            caller.send(tree.Denied(str(error), final=False))
        topology.answer(self._cluster, caller, request)

    async def _check_quorum(self, wanted: Topology) -> None:
        cluster = self._cluster
        leaving = [index for index, it in enumerate(cluster.log.peers) if it != wanted.peers[index]]
        if leaving and wanted.layout.version > cluster.layout.version:
            from livesteer.log.others import lacking_for_a_quorum

            if absent := await lacking_for_a_quorum(cluster, leaving):
                raise Unavailable(
                    f"the log would lose its quorum, since the member at {', '.join(absent)} doesn't vote; first start "
                    "`livesteer log` there, or replace that host"
                )

    async def keep_up(self) -> None:
        """A station that it lacks may not know where it is, or may know that it has been replaced."""
        cluster = self._cluster
        while cluster.layout.id:
            linked = self._children.by_name
            lacking = [it for number, it in enumerate(cluster.all_stations) if f"station{number}" not in linked]
            await asyncio.gather(self._log_own(), *(topology.swap(cluster, address) for address in lacking))
            await asyncio.sleep(topology.CALL_EVERY_S)

    async def _log_own(self) -> None:
        """A lone gateway is replaced in the run's folder, with nobody to log that. So its successor does.

        A move is logged too if earlier gateways may share the log, so that they learn of it.
        """
        layout = self._cluster.layout
        is_news = layout.version or (layout.generation and self._log.store.shared)
        if is_news and self._log.topology != self._cluster.topology and not self._cluster.is_superseded:
            with suppress(SteeringError):
                await self._log.set_topology(self._cluster.topology)
