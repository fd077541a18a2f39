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
    from livesteer.gateway.blob_store import BlobStore
    from livesteer.log import CommandLog
    from livesteer.past.peers import Copies

_HANDING_S = 2.0


class Mover:
    """Carries out a host's replacement at this gateway."""

    def __init__(
        self, cluster: Cluster, log: CommandLog, children: Children, index: int, stores: tuple[BlobStore, Copies]
    ) -> None:
        self._index, self._stores = index, stores
        self._handing: asyncio.Task[None] | None = None
        self._cluster = cluster
        self._log = log
        self._children = children

    async def serve(self, caller: Link, request: tree.Moved | tree.Move) -> None:
        try:
            if isinstance(request, tree.Move):
                if request.topology.layout.id != self._cluster.layout.id:
                    raise Unavailable("it was started before the last `livesteer init`; start it again")
                if request.prepares:
                    await self._hand_over(request.topology)
                    request = tree.Moved(self._cluster.topology)
                else:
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

    async def _hand_over(self, wanted: Topology) -> None:
        """Gives its arrays and records to the other gateways that stay. That may take many calls.

        A lone gateway has nobody to give them to. Its successor shows that it shares them, by leaving a file there.
        """
        if len(self._cluster.gateways) == 1:
            for probe in await asyncio.to_thread(list, self._stores[1].folder.glob(f"{topology.PROBE}*")):
                return await asyncio.to_thread(probe.unlink, missing_ok=True)
            raise Unavailable(topology.NOT_SHARED)
        if not self._handing or self._handing.done():
            staying = [at for at, it in enumerate(self._cluster.gateways) if it == wanted.gateways[at]]
            self._handing = asyncio.create_task(self._fill(staying) if len(staying) > 1 else self._take_all())
            self._handing.add_done_callback(lambda it: it.cancelled() or it.exception())
        if not (await asyncio.wait([self._handing], timeout=_HANDING_S))[0]:
            raise Unavailable(topology.HANDING_OVER)
        self._handing.result()

    async def _take_all(self) -> None:
        """The only one to stay may itself be new."""
        arrays, records = self._stores
        try:
            await arrays.hold_all()
            with suppress(Unavailable):
                await records.catch_up()
            if not records.holdings.counts:
                raise Unavailable("it has yet to copy the records")
        except SteeringError as error:
            raise Unavailable(
                f"the gateway that stays may lack large arrays or records ({error}); start the old one again, or if "
                "its disk is lost, add --gone"
            ) from error

    async def _fill(self, staying: list[int]) -> None:
        troubles = []
        for other in [it for it in staying if it != self._index]:
            try:
                for store in self._stores:
                    await store.hand_to(other)
            except (SteeringError, OSError) as error:
                troubles.append(str(error))
        if troubles and 2 * (len(staying) - len(troubles)) <= len(self._cluster.gateways):
            raise Unavailable(
                f"too few gateways would have the run's large arrays and records: {'; '.join(troubles)}; first start "
                "`livesteer gateway` there, or replace that host"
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
