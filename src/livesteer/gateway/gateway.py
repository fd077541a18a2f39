"""The gateway's shell: it routes requests and the tree's messages to the parts that deal with them."""

from __future__ import annotations

import asyncio
import logging
from collections import Counter
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

from msgspec.structs import replace

from livesteer.gateway import claims, listings, status
from livesteer.gateway.blob_server import BlobServer
from livesteer.gateway.blob_store import BlobStore
from livesteer.gateway.budgets import Budgets
from livesteer.gateway.caller import Caller, Respond
from livesteer.gateway.commands import Commands
from livesteer.gateway.confirmed import Confirmed
from livesteer.gateway.data_disk import DataDisk
from livesteer.gateway.feed import LogFeed, OwnFeed
from livesteer.gateway.flight import Flight
from livesteer.gateway.forwarded_writes import ForwardedWrites
from livesteer.gateway.gathers import Gathers
from livesteer.gateway.history import active, read_history
from livesteer.gateway.intake import Intake, Preparation
from livesteer.gateway.kept import KeptMaps
from livesteer.gateway.log_server import LogServer
from livesteer.gateway.past import defining
from livesteer.gateway.past.service import Past
from livesteer.gateway.persistent import Persistent
from livesteer.gateway.presence import Presence
from livesteer.gateway.queries import Queries
from livesteer.gateway.recorder import Recorder
from livesteer.gateway.run_state import RunState
from livesteer.gateway.shown import Shown, Step
from livesteer.gateway.subscriptions import Subscriptions
from livesteer.gateway.tallies import Tallies
from livesteer.gateway.tickets import Tickets
from livesteer.gateway.topology import Mover
from livesteer.gateway.track_copies import TrackCopies
from livesteer.gateway.track_store import TrackStore
from livesteer.gateway.tracks import Tracks
from livesteer.gateway.waits import Waits
from livesteer.model.cluster import Cluster
from livesteer.model.errors import BadRequest, SteeringError, Unavailable
from livesteer.tree import details
from livesteer.tree.children import Child, Children
from livesteer.tree.step_batcher import StepBatcher
from livesteer.wire import api, tree
from livesteer.wire.link import Link
from livesteer.wire.receipts import Receipts

if TYPE_CHECKING:
    from livesteer.log import CommandLog

_STORING_S = 3.0  # A backup takes a longer silence for a gateway's death.
logger = logging.getLogger(__name__)


class Gateway:
    """The process that serves clients. It owns the log, the tree's links, and a part for each kind of request."""

    def __init__(self, cluster: Cluster, index: int, log: CommandLog, folder: Path, listen: str | None = None) -> None:
        self.cluster = cluster
        self.index = index
        self.log = log
        self.folder = folder
        self.listen = listen
        self.counters: Counter[str] = Counter()
        # These serve the tree's callers, by the type of their request.
        self.services: dict[type, Callable[[Link, Any], Coroutine[Any, Any, None]]] = {}
        self.seed: Path | None = None  # The run has been restored from this backup.
        self.presence = Presence(cluster, index)
        self.shown = Shown(cluster, index, self._newest_on_nodes)
        self.ack_waits = Waits("commands")
        self._tasks: set[asyncio.Task[None]] = set()
        self._settings = tree.Settings(0, None)
        self._log_unread = log.is_unread
        self._saved_attempt = 0  # The nodes were told that they hold nothing more of this one.
        self._stored = tree.Stored({})  # The nodes were last told this.
        self._histories = asyncio.Semaphore(2)  # Each history loads megabytes before its front can count them.

    async def start(self) -> None:
        cluster = self.cluster
        log = self.log
        self._loop = asyncio.get_running_loop()
        self.children = Children(cluster, self, self._called)
        self.run_state = RunState(self.children, cluster)
        self._step_batcher = StepBatcher(self.children, lambda departures: self.queries.boarding.follow(departures))
        self.tallies = Tallies(self.children, self.index, self._step_batcher.add)
        self.queries = Queries(cluster, self.run_state, self.tallies, self.counters)
        self.persistent = Persistent(
            self.index, len(cluster.nodes), self.children, self.run_state, self.tallies, self.queries.admission
        )
        self.subscriptions = Subscriptions(self.run_state, self.persistent, self.handle, self.counters)
        self.recorder = Recorder(log, self.run_state, self.children, len(cluster.gateways) == 1)
        self._confirmed = Confirmed(log, self.run_state)
        self._budgets = Budgets(log, cluster)
        self.run_state.budget = self.budget
        self.gathers = Gathers(cluster, self.run_state, self.queries, self.tallies, self._confirmed, self.counters)
        self.blobs = BlobStore(cluster, self.index, log, self.folder)
        self.data_disk = DataDisk(self.folder)
        self._blob_server = BlobServer(self.blobs, self.gathers.address_of)
        self._tickets = Tickets(cluster, log, self.recorder)
        self.commands = Commands(cluster, log, self.run_state, self.recorder, self.counters, self.blobs, self._tickets)
        self._intake = Intake(self.commands, self.spawn, _unforeseen)
        self._feed = LogFeed(log, self.recorder, self.spawn)
        self._own_feed = OwnFeed(self._feed, self._step_batcher.take_along)
        self.past = Past(cluster, self.index, log, self.folder, self.children, self.recorder, self._ask_nodes)
        self.past.copies.seed = self.seed
        self.past.on_tended = self._tell_stored
        self._track_store = TrackStore(self.index, self.past)
        self.tracks = Tracks(self.index, self.run_state, self.queries, self.tallies, self._track_store)
        self._kept_maps = KeptMaps(self.run_state, self.past, self.tracks, self._track_store)
        self._track_copies = TrackCopies(self.index, self.run_state, self.tracks, self._track_store)
        self.run_state.maps_refusal = self._track_copies.refusal
        self.services[tree.Who] = self.presence.serve
        self.services[tree.Shown] = self.shown.serve
        self.services[tree.Unsaved] = self._tell_unsaved
        self.services[tree.Trade] = self._trade
        self._log_server = LogServer(cluster, log, self.recorder, self.tallies, self._collect_last, self._catch_up)
        mover = Mover(cluster, log, self.children, self.index, (self.blobs, self.past.copies))
        self.services |= {tree.Move: mover.serve, tree.Moved: mover.serve}
        self.spawn(mover.keep_up())
        log.fast_path = self._forwarded_writes = ForwardedWrites(cluster, self.index, self.spawn)
        log.on_change = self._log_changed
        self._log_changed()
        await self.children.listen(cluster.gateways[self.index].tree, self.listen)

    async def close(self) -> None:
        await self._track_copies.close()
        self._tell_stored()
        await self.past.close()
        self.children.close()
        self.subscriptions.shut()
        self._step_batcher.close()
        self.queries.close()
        self.tracks.close()
        self.recorder.close()
        self._forwarded_writes.close()
        self.presence.close()
        self.shown.close()
        self._blob_server.close()
        self.blobs.close()
        self.data_disk.close()
        for task in self._tasks:
            task.cancel()

    def handle(self, caller: Caller, request: Any, respond: Respond) -> Flight | None:
        """Never waits or raises. `respond` is called once, perhaps at once, unless the caller has gone.

        A query's flight is returned, by which a subscription can see what it waits for.
        """
        try:
            timeout_s = getattr(request, "timeout_s", 10.0)
            if not 0 < timeout_s <= api.TIMEOUT_S_MAX:
                raise BadRequest(f"the timeout must be above 0 and at most {api.TIMEOUT_S_MAX:g} seconds")
            if type(request) is api.Query or type(request) is api.QueryAll:
                request.seen = self._confirmed.added_to(request.seen)
                if type(request) is not api.Query or request.object:
                    return self.queries.submit(caller, request, respond)
                self.spawn(self._serve(caller, request, respond, timeout_s))
            elif type(request) is api.Submit:
                respond = partial(self._note_ack, caller, self._loop.time(), respond)
                self._intake.submit(caller, request, respond, self._preparation(caller, request))
            else:
                self.spawn(self._serve(caller, request, respond, timeout_s))
        except SteeringError as error:
            respond(api.Failure.of(request.id, error))
        except Exception as error:
            respond(_unforeseen(request, error))
        return None

    @property
    def fit(self) -> bool:
        """Whether a client that left would lose nothing by coming back."""
        return self.run_state.is_whole and not (self.log.problem or self.recorder.broken or self.queries.any_waiting)

    @property
    def lag_s(self) -> float:
        return self.children.lag_s

    @property
    def gap_s(self) -> float:
        """Between the boundaries that answer queries, or 0 if none has to wait for one."""
        return 0.0 if self.run_state.regular or self.run_state.is_idle else self.run_state.gap_s

    def in_use(self) -> bool:
        """Whether the simulation may still need it, which ranks that can't be heard also do, in order to close."""
        closed = self.log.sealed and self.log.saved >= self.log.head
        return self.children.ranks_at_work() or bool(self.run_state.published and not (closed or self.run_state.dead))

    def maps_problem(self) -> str:
        return self.tracks.problem()

    def unsaved(self) -> dict[str, str]:
        return self._track_copies.unsaved() | self.past.unsaved()

    async def _tell_unsaved(self, link: Link, request: tree.Unsaved) -> None:
        """The log can know of the run's end before the nodes have been heard, and those may leave once all is saved."""
        run_state, unsaved = self.run_state, self.unsaved()
        if run_state.vitals.ended and not unsaved:
            self._saved_attempt = run_state.attempt
        elif run_state.dead:
            unsaved = {what: why for what, why in unsaved.items() if not why}
        elif not run_state.vitals.ended:
            is_awaited = self.log.sealed and run_state.monitors.revision and self._saved_attempt < self.log.attempt
            unsaved = {"the tracks and records": "the nodes have not been heard"} if is_awaited else {}
        self._tell_stored()
        link.send(tree.Unsaved(unsaved))

    def _tell_stored(self) -> None:
        run_state = self.run_state
        is_saved = run_state.monitors.revision and run_state.vitals.ended and run_state.is_whole and not self.unsaved()
        if (stored := tree.Stored(self.past.shared(), run_state.attempt if is_saved else 0)) != self._stored:
            self._stored = stored
            for child in self.children.by_name.values():
                self._step_batcher.take_along(child.link, stored)

    def budget(self) -> float:
        if (self.log.is_unread or self.log.refusal) and self.run_state.allowance.period:
            return self.run_state.allowance.budget  # The ranks go by this one.
        return self._budgets.chosen or self.cluster.budget

    def status(self) -> api.Status:
        return status.describe(self, 0, {})

    def held_back(self) -> dict[str, float]:
        """The users whose next expensive query or command has to wait, and for how many seconds at least."""
        self.commands.bills.earn(asyncio.get_running_loop().time())  # No command may have come since the debt.
        schedulers = self.queries.admission.scheduler, self.commands.bills.scheduler
        waits = [it for scheduler in schedulers for it in scheduler.held_back().items()]
        return {str(user) or "the gateway": wait_s for user, wait_s in sorted(waits, key=lambda it: it[1])}

    def waits(self) -> dict[str, Waits]:
        return {"query": self.queries.waits, "ack": self.ack_waits}

    def is_short(self) -> bool:
        return self.queries.admission.is_short or self.commands.bills.scheduler.is_short

    def traffic(self) -> dict[str, float]:
        """Messages and bytes are those of the links that are open now."""
        links = [child.link for child in self.children.by_name.values()]
        names = ("sent_messages", "sent_bytes", "received_messages", "received_bytes")
        return {f"tree_{name}": sum(getattr(link, name) for link in links) for name in names} | {
            "tree_links_lost": self.children.links_lost,
            "registry_bytes": self.children.registry_bytes,
            "stations_asked": self.children.asked,
            "stations_skipped": self.children.skipped,
        }

    def spawn(self, work: Coroutine[Any, Any, None]) -> None:
        task = self._loop.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def roster_changed(self, child: Child) -> None:
        if child.link.closed:
            self._own_feed.forget(child.link)
        if not child.roster.attempt:
            child.link.send(self._settings)
        if renewed := self.run_state.take_rosters():
            self.tallies.renew(renewed)
        self._run_state_changed()
        self.recorder.roster_changed()
        self._stored = tree.Stored({})  # A new agent has heard nothing.
        self.past.collector.roster_changed(bool(renewed))
        self.past.follow()
        self._track_copies.follow()

    def reported(self, child: Child) -> None:
        before, shown = self.run_state.vitals, self.run_state.published
        self.run_state.take_reports()
        after = self.run_state.vitals
        if after.staged:
            self.tallies.follow(after.staged[self.index])
        self._run_state_changed()
        if after.progress != before.progress or not shown:
            self.recorder.poke()

    def received(self, child: Child, message: Any) -> None:
        if type(message) is tree.Answers and message.serial == tree.TURN:
            self.past.collector.take(message)
            self.past.leftovers.take(message)
        elif isinstance(message, tree.Answers):
            mark = message.mark
            allowance = message.allowance
            run_state = self.run_state
            is_first = type(message) is tree.Answers  # A repeat says nothing of when boundaries come.
            if is_first and not run_state.has_stations:
                self._step_batcher.hear(message)
            current = message.attempt == run_state.attempt
            news = mark and allowance and current and run_state.take_boundary(mark, allowance)
            if is_first and message.serial == tree.BOUNDARY:
                self.queries.admission.boundary_window.note_received(sum(map(len, message.records)), self._loop.time())
            if message.serial == tree.PERSISTENT:
                self.persistent.take(message)
            else:
                self.tallies.take(child, message)
            if news:
                self._run_state_changed()
        elif type(message) is tree.Departures:
            self.queries.boarding.follow(message)
        elif isinstance(message, tree.Want):
            (self._feed if self.run_state.has_stations else self._own_feed).want(child.link, message.after)
        elif isinstance(message, Receipts):
            self.recorder.take(message)
        elif isinstance(message, tree.Lacking):
            self.past.collector.give_up(message)
            self.past.leftovers.give_up(message)

    def _note_ack(self, caller: Caller, arrived_at: float, respond: Respond, response: api.Response) -> None:
        respond(response)
        self.ack_waits.note(caller.user, response, arrived_at, self._loop.time())

    async def _ask_nodes(self) -> Any:
        found, _ = await self.tallies.ask_nodes(self.run_state.attempt, details.PATH, {}, 3 * self.cluster.silence_s)
        return found

    async def _newest_on_nodes(self) -> Step:
        """A rank notes each step for its agent before it answers from it."""
        attempt = self.run_state.attempt
        found, _ = await self.tallies.ask_nodes(attempt, details.PATH, {}, self.cluster.silence_s)
        return attempt, max([int(it["step"]) for it in (found or {}).values()], default=-1)

    async def _collect_last(self) -> None:
        """Before a new attempt makes the nodes forget what they hold."""
        await self.past.take_last_turns()
        await self._track_copies.finish()

    async def _catch_up(self, ranks: tree.CatchUp) -> int:
        """With a branch's ranks, which wait for it. Returns the index of the newest firing."""
        firing = await self.past.catch_up_with(ranks)
        if ranks.has_maps:
            await self.tracks.store_finals(self._loop.time() + _STORING_S)
        return firing

    async def store_what_waits(self, timeout_s: float) -> None:
        """For a backup: the rows that are on their way, and the maps that wait on the nodes."""
        with suppress(SteeringError, TimeoutError):  # The backup then has what is stored.
            async with asyncio.timeout(timeout_s):
                await self.past.collector.drain(1.0)
                if (self.run_state.monitors.revision and self.run_state.heard) or self.tracks.holders:
                    await self.tracks.store_finals(self._loop.time() + timeout_s)

    async def _trade(self, link: Link, trade: tree.Trade) -> None:
        if trade.begins_backup:
            await self.store_what_waits(_STORING_S)
        await self.past.copies.serve(link, trade)

    def _run_state_changed(self) -> None:
        self.queries.run_state_changed()
        self.subscriptions.run_state_changed()

    def _called(self, link: Link, request: Any) -> None:
        if isinstance(request, tree.Bulk):
            self._blob_server.serve(link, request.request)
        elif isinstance(request, tree.ForwardedWrite):
            if not self.recorder.broken:
                self.log.run_forwarded_write(request.request)
        else:
            self.spawn(self.services.get(type(request), self._log_server.serve)(link, request))

    def _log_changed(self) -> None:
        self.cluster.adopt(self.log.topology)
        self.run_state.newest_attempt = self.log.attempt
        self._confirmed.log_changed()
        if self._log_unread and not self.log.is_unread:  # Only the log can say which receipts are lacking.
            self._log_unread = False
            self.recorder.roster_changed()
        self._feed.log_changed()
        self.past.follow()
        self.recorder.poke()
        settings = tree.Settings(self.log.attempt, self._budgets.chosen, self.log.budget_changes)
        if settings != self._settings:
            self._settings = settings
            for child in self.children.by_name.values():
                child.link.send(settings)

    def _preparation(self, caller: Caller, request: api.Submit) -> Preparation | None:
        """What must be found out from the nodes before the command can be checked."""
        run_state = self.run_state
        if claims.is_unheard(run_state, request.seen) and run_state.heard and not (request.void or self.log.sealed):
            return claims.hear_out(run_state, self.tallies, request.seen)
        if caller.can_steer and defining.wants_trial(run_state, request):
            return defining.time_view(run_state, self.queries.submit, caller, request)
        return None

    async def _serve(self, caller: Caller, request: Any, respond: Respond, timeout_s: float) -> None:
        try:
            async with asyncio.timeout(timeout_s):
                response = await self._answer(caller, request)
        except TimeoutError:
            late = (
                "the command has not been applied yet" if isinstance(request, api.Await) else "the run did not answer"
            )
            response = api.Failure.of(request.id, Unavailable(f"{late} after {timeout_s:.3g} s"))
        except SteeringError as error:
            response = api.Failure.of(request.id, error)
        except Exception as error:
            response = _unforeseen(request, error)
        respond(response)

    async def _answer(self, caller: Caller, request: Any) -> api.Response:
        match request:
            case api.Query():
                return await self._kept_maps.answer(caller, request)
            case api.Await():
                outcome = await self._tickets.outcome(caller, request)
                is_ahead = bool(self.log.action_of(outcome.index)) and self.log.may_run_out_of_turn(outcome.index)
                return api.Done(request.id, self.log.attempt, outcome, is_ahead)
            case api.Describe():
                return await listings.objects(self.recorder, self.past, request)
            case api.ListOrders():
                return await listings.monitors(self.log, self.recorder, self.past, self._track_store, request)
            case api.ReadSeries() | api.ReadRecorded() | api.ListAlarms():
                return await self.past.answer(request)
            case api.History() | api.ListActive():
                await self.recorder.hear_the_nodes()
                if self.recorder.broken and not self.log.has_ended:
                    raise Unavailable(
                        self.recorder.broken
                    )  # A command that the answer lacks would seem safe to repeat.
                if isinstance(request, api.ListActive):
                    return api.ActiveList(request.id, await active(self.log, self.run_state, self.past))
                needs_specs = request.region is not None or request.field is not None
                specs = await listings.known_objects(self.run_state, self.past) if needs_specs else {}
                async with self._histories:
                    return await read_history(self.log, self.run_state, specs, request)
            case api.CheckAdditions():
                return await self.commands.additions(caller, request)
            case api.ListCheckpoints():
                await self.log.refresh()
                return api.CheckpointList(request.id, self.log.checkpoints)
            case api.Inspect():
                found = await self._ask_nodes() if request.nodes else None
                connected = await self.presence.everywhere(request.timeout_s / 4) if request.connected else None
                return replace(status.describe(self, request.id, found or {}), connected=connected)
            case api.SetBudget():
                return await self._budgets.change(caller, request)
        raise BadRequest(f"{type(request).__name__} is not a request")


def _unforeseen(request: Any, error: Exception) -> api.Failure:
    logger.exception("could not handle a %s", type(request).__name__)
    return api.Failure.of(request.id, BadRequest(f"the request could not be handled: {error!r}"[:300]))
