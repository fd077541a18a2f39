"""The parts of a gateway that read the log and the past, put together with no node, no port and no task that writes."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack, nullcontext, suppress
from pathlib import Path
from typing import Any, TypeVar

from livesteer.ended.sources import Source
from livesteer.gateway.caller import Caller
from livesteer.gateway.history import read_history
from livesteer.gateway.kept import KeptMaps
from livesteer.gateway.past.service import Past
from livesteer.gateway.queries import Queries
from livesteer.gateway.recorder import Recorder
from livesteer.gateway.run_state import RunState
from livesteer.gateway.tallies import Tallies
from livesteer.gateway.track_store import TrackStore
from livesteer.gateway.tracks import Tracks
from livesteer.log import CommandLog
from livesteer.model.cluster import Cluster, GatewayPlace
from livesteer.model.entries import TRACK
from livesteer.model.errors import BadRequest, SteeringError
from livesteer.model.spec import ObjectSpec
from livesteer.past.peers import Copies, Peer
from livesteer.past.store import Store, empty_store
from livesteer.tree.children import Children
from livesteer.wire import api
from livesteer.wire.past import Holdings, Turn

T = TypeVar("T")


class _Stored(Copies):
    """One store, which is only read and has no peers."""

    def __init__(self, cluster: Cluster, reading: Callable[[], AbstractContextManager[Store | None]]) -> None:
        super().__init__(cluster, 0, Path(), False)
        self._reading, self._opened = reading, ExitStack()

    async def catch_up(self) -> list[Peer]:
        return []

    async def close(self) -> None:
        if self._thread:
            await self._thread.run(self._opened.close)
            self._thread.end()

    def _in_thread(self, turns: list[Turn], work: Callable[[Store], T]) -> tuple[T, Holdings, str]:
        self._store = self._store or self._opened.enter_context(self._reading()) or empty_store(self._opened)
        return work(self._store), self._store.holdings(), ""


class Reader:
    """It stands in for a client's session, and answers each request itself."""

    def __init__(self, log: CommandLog, source: Source) -> None:
        self.run_id = log.branch or log.run_id
        self.welcome = api.Session(0, self.run_id, "", False, log.birth, parent_run_id=log.parent)
        cluster = Cluster(self.run_id, "", [GatewayPlace("", "")], [], [], silence_s=0.0)  # It waits for no node.
        children = Children(cluster, self)
        self._log, self._run_state = log, RunState(children, cluster)
        self._recorder = Recorder(log, run_state := self._run_state, children, True)
        tallies = Tallies(children, 0, lambda *_: None)
        self._queries = Queries(cluster, run_state, tallies, Counter())
        copies = _Stored(cluster, source.reading_past if log.with_monitors or log.last_lost else nullcontext)
        self._past = Past(cluster, 0, log, Path(), children, self._recorder, log.refresh, copies)
        self._tracks = Tracks(0, run_state, self._queries, tallies, store := TrackStore(0, self._past))
        self._kept = KeptMaps(run_state, self._past, self._tracks, store)
        self._is_open = True

    async def request(self, message: Any, timeout_s: float) -> Any:
        if not self._is_open:
            raise BadRequest("this run's files have been closed; open them again")
        answer = await self._answer(message)
        if type(answer) in (api.Reply, api.Recorded, api.Series):
            labelled = answer.reply if type(answer) is api.Recorded else answer
            labelled.run_id, labelled.parent_run_id = self.run_id, self.welcome.parent_run_id
        return answer

    async def close(self) -> None:
        self._is_open = False
        self._tracks.close()
        self._queries.close()
        self._recorder.close()
        await self._past.copies.close()
        await self._log.close()

    def roster_changed(self, child: Any) -> None: ...

    def reported(self, child: Any) -> None: ...

    def received(self, child: Any, message: Any) -> None: ...

    async def _answer(self, request: Any) -> Any:
        if isinstance(request, api.Describe):
            return api.Catalogue(0, list((await self._objects()).values()))
        if isinstance(request, api.History):
            return await read_history(self._log, self._run_state, await self._objects(), request)
        if isinstance(request, api.ListCheckpoints):
            return api.CheckpointList(0, list(self._log.checkpoints))
        await self._past.run_position.load()
        if isinstance(request, api.Query):
            return await self._kept.answer(Caller("", False), request)
        return await self._past.answer(request)

    async def _objects(self) -> dict[str, ObjectSpec]:
        """The log can be read even if the past can't. A track knows enough of its mesh for its own map."""
        with suppress(SteeringError):
            await self._past.run_position.load()
        await self._past.book.follow_log()
        tracks = [it.args for it in self._past.book.commands.values() if it.name == TRACK]
        known = {it["object"]: ObjectSpec(it["object"], "mesh", **it["space"]) for it in tracks}
        return known | {it.name: it for it in self._past.run_position.objects}
