"""Reads tracks. All ranks leave a snapshot at one boundary, and the agents then send those up in bands.

The first half is an ordinary query, which the budget admits. A reply is whole only if every band has come from every
rank, since any of them may once have held any place. A track that takes several replies is held between them.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Callable
from typing import Any, TypeVar
from weakref import WeakValueDictionary

import msgspec
from msgspec.structs import replace

from livesteer.gateway.caller import Caller
from livesteer.gateway.past.coverage import Cover
from livesteer.gateway.queries import Queries
from livesteer.gateway.run_state import THE_RUN, RunState
from livesteer.gateway.tallies import Tallies
from livesteer.gateway.track_store import TrackStore, version_of
from livesteer.model import bits
from livesteer.model.coordinates import brief
from livesteer.model.entries import TRACK
from livesteer.model.errors import BadRequest, Overloaded, RankDied, SteeringError, Unavailable
from livesteer.model.monitors import Monitor
from livesteer.tracks import finals, interim, snapshot, windows
from livesteer.tracks.sheet import Sheet
from livesteer.tracks.snapshot import Account
from livesteer.tracks.tiles import Tiles, bytes_of
from livesteer.wire import api

_Asked = TypeVar("_Asked")
_BAND_SAMPLES = 1 << 16  # A station's link carries so many in about a millisecond.
_BANDS_AT_ONCE = 4
_BAND_S = 3.0  # A node that takes longer over one is missing.
_OFFER_S, _HELD_S = 30.0, 10.0
_HELD_SAMPLES_MAX = 2 * windows.SAMPLES_MAX
_BATCH_MAPS, _BATCH_BYTES = 256, 32 << 20  # of the interim maps that are stored together
_POLL_S = 0.05
_TRIES = 3
_NO_COPY = "the ranks can't answer, and the gateways have no copy of that track; a checkpoint may hold it"


class _NotKept(Unavailable):
    """The ranks have let go of a track since it was looked up, or a resume has gone back behind it."""


class Tracks:
    """Fetches a track's map from the nodes. `_held` keeps a large one between the replies that carry it."""

    def __init__(
        self, gateway: int, run_state: RunState, queries: Queries, tallies: Tallies, store: TrackStore
    ) -> None:
        self._store = store
        self._gateway = gateway
        self._run_state = run_state
        self._queries = queries
        self._tallies = tallies
        self._loop = asyncio.get_running_loop()
        self._turns: WeakValueDictionary[int, asyncio.Lock] = WeakValueDictionary()  # Ranks keep one snapshot for us.
        self._held: dict[Sheet, asyncio.TimerHandle] = {}  # The least lately used comes first.
        self._fetching = 0  # samples
        self._storing = asyncio.Lock()
        self._backlog: list[finals.Offer] = []  # The nodes have offered these interim maps, which are not yet stored.

    async def answer(self, caller: Caller, query: api.Query) -> api.Reply:
        asked = arguments_of(query, api.Tracked)
        is_first = asked.at_step is None
        sheet = await self.look_up(caller, query, asked, deadline_of(query)) if is_first else self._held_at(asked)
        return self.show(sheet, query.id, asked)

    async def look_up(self, caller: Caller, query: api.Query, asked: api.Tracked, deadline: float) -> Sheet:
        """The track as it is now."""
        run_state = self._run_state
        if query.last_kept and (run_state.stuck or not run_state.is_current or self._are_ranks_gone()):
            sheet = await self._last_kept(asked, deadline)
            await self._store.note_lacks(sheet, query.seen, is_last=True)
        else:
            sheet = await self._ended(asked, query.seen, deadline) or await self._newest(caller, query, asked, deadline)
            await self._store.note_lacks(sheet, query.seen, is_last=sheet.ended)
        if sheet.lacks and not query.last_kept:
            raise Unavailable(
                f"the last map of the track {asked.name!r} is of step {sheet.account.step}, and lacks the confirmed "
                f"command {sheet.lacks}; ask with last_kept to accept it"
            )
        return sheet

    def show(self, sheet: Sheet, id: int, asked: api.Tracked) -> api.Reply:
        """Some of its rows. It is then held for a while, in case the others are asked for."""
        if asked.object not in ("", sheet.order.object):
            raise BadRequest(f"the track {asked.name!r} is of {sheet.order.object}, not of {brief(asked.object)}")
        self._hold(sheet)
        return sheet.reply(id, asked.first_row, asked.stride)

    def close(self) -> None:
        while self._held:
            self._held.popitem()[1].cancel()

    async def fetch(self, caller: Caller, monitor: Monitor, attempt: int, seen: api.Seen, deadline: float) -> Sheet:
        """With the commands in `seen`, and no older than the newest step that had been heard of at the call.

        `attempt` has listed that `monitor`. Another may have the same track at an earlier step, or not yet forgotten.
        """
        run_state = self._run_state
        wanted = seen.then(run_state.attempt, run_state.step, 0)
        wanted = wanted if monitor.closed_step is None else api.Seen(wanted.attempt)
        async with self._turns.setdefault(monitor.index, asyncio.Lock()):
            for it in [it for it in self._held if it.order == monitor and not it.missing]:
                if it.account.is_paused and not run_state.vitals.paused:  # The solver has since finished that step.
                    continue
                if self._store.covers(it, wanted.then(0, -1, run_state.applied * it.account.is_paused)) is Cover.WHOLE:
                    return replace(it, ended=run_state.vitals.ended) if run_state.vitals.ended > it.ended else it
            self.make_room(samples := windows.samples_in(monitor))
            self._fetching += samples
            try:
                if (sheet := await self._fetch(caller, monitor, seen, deadline)).attempt != attempt:
                    raise _NotKept(f"the run was resumed while the track {monitor.name!r} was being read; ask again")
                return await self._store.mended(sheet)
            finally:
                self._fetching -= samples

    @property
    def holders(self) -> int:
        """The nodes that hold maps of an attempt whose ranks they no longer have."""
        return self._tallies.holders

    @property
    def _beyond(self) -> int:
        """For a `tree.Ask` that the `holders` answer too, even if there are no ranks."""
        return self._run_state.everyone.bit_length() or 1

    async def store_finals(self, deadline: float) -> None:
        """Store the maps that ranks have left on their nodes, and ack those. It raises if another try may do more."""
        store = self._store
        async with self._storing:
            offers, stored = await self.offers([]) if self._run_state.published or self.holders else [], []
            store.offered = [it for it in offers if it.step is None]
            for offer in store.offered:
                version = version_of(offer.attempt, offer.order.closed_step or 0, True)
                if await store.version(offer.order, offer.attempt) < version:
                    if not offer.is_whole:
                        continue
                    await store.write(await self._offered(offer, snapshot.FINAL, deadline), version)
                stored.append(offer.key)
            if stored:
                await self.offers(stored)
                store.offered = [it for it in store.offered if it.key not in stored]
            page, lacking = [it for it in offers if it.step is not None], list[finals.Offer]()
            while True:
                lacking = await self._store_interim([*lacking, *page])
                if len(page) < finals.PAGE_MAX:
                    return
                page = [it for it in await self.offers([], after=page[-1].key) if it.step is not None]

    async def _store_interim(self, offers: list[finals.Offer]) -> list[finals.Offer]:
        """The oldest steps go first, and each batch is acked by itself. Returns the maps that may yet become whole.

        A map that lacks a share is given up once a later one is whole, since every rank has then passed its step.
        """
        newest = {it.key[:2]: it.key for it in offers if it.is_whole}
        settled = [it for it in offers if it.key <= newest.get(it.key[:2], ())]
        self._backlog = sorted(settled, key=lambda it: finals.in_order(it.key))
        while self._backlog:
            sheets, keys, size = list[Sheet](), list[finals.Key](), 0
            for offer in self._backlog[:_BATCH_MAPS]:
                if offer.is_whole and (sheet := await self._unless_stored(offer)):
                    sheets.append(sheet)
                keys.append(offer.key)
                if (size := size + bytes_of(offer.order.args["shape"])) >= _BATCH_BYTES:
                    break
            await self._store.write_interim(sheets)
            page = [it.key for it in await self.offers(keys, after=keys[-1]) if it.step is not None]
            left, is_last = set(page), len(page) < finals.PAGE_MAX
            self._backlog = [it for it in self._backlog[len(keys) :] if it.key in left or not is_last]
        return [it for it in offers if it.key > newest.get(it.key[:2], ())]

    async def _unless_stored(self, offer: finals.Offer) -> Sheet | None:
        """None if the nodes have let go of that interim map, since another gateway has stored it."""
        try:
            return await self._offered(offer, snapshot.INTERIM, self._loop.time() + _OFFER_S)
        except Unavailable:
            if await self._store.has_interim(offer):
                return None
            raise

    def problem(self) -> str:
        """It names a backlog of interim maps, well before the nodes run out of shared memory for them."""
        backlog = self._backlog
        size = sum([bytes_of(it.order.args["shape"]) // it.size for it in backlog][1:])
        if len(backlog) < interim.WAITING_MAX // 4 and size < interim.WAITING_BYTES_MAX // 4:
            return ""
        return (
            f"at least {len(backlog)} kept maps from step {backlog[0].step} on wait on the nodes to be stored, and new "
            "ones are lost if the run's disk fills; keep fewer maps, or give the gateway a faster disk with more room"
        )

    async def _offered(self, offer: finals.Offer, reader: int, deadline: float) -> Sheet:
        sheet, _ = await self._collect(offer.order, offer.attempt, reader, offer.step, deadline, offer.size)
        if not sheet or sheet.missing:
            raise Unavailable(f"a node has not sent its share of the track {offer.order.name!r}")
        return await self._store.mended(sheet)

    async def offers(self, stored: list[finals.Key], after: finals.Key = ()) -> list[finals.Offer]:
        return await self._ask_all(finals.OFFERS, {"stored": stored, "after": after}) or []

    async def newest_due(self, track: int) -> int:
        """The last step at which a rank has left that track's interim map, or had no room for it. It may be -1."""
        step = await self._ask_all(finals.NEWEST, {"attempt": self._run_state.attempt, "track": track})
        return -1 if step is None else int(step)

    async def _ask_all(self, view: str, args: dict[str, Any]) -> Any:
        run_state, beyond = self._run_state, self._beyond
        value, ranks = await self._tallies.ask_nodes(run_state.attempt, view, args, _BAND_S, True, beyond)
        if (run_state.heard | self.holders << beyond) & ~ranks:
            raise Unavailable("a node has not said which forgotten tracks it holds")
        return value

    async def left_at_rest(self, monitor: Monitor, deadline: float) -> Sheet | None:
        """The snapshot that all ranks have left of the step at which they died, if they were not stepping then."""
        run_state = self._run_state
        if not (run_state.dead and run_state.heard == run_state.everyone):
            return None
        sheet, _ = await self._collect(monitor, run_state.attempt, snapshot.AT_REST, None, deadline)
        if not sheet or sheet.missing or sheet.account.step < run_state.step:
            return None
        account = sheet.account
        if account.is_paused and not (run_state.vitals.paused and account.index >= run_state.applied):
            return None
        return await self._store.mended(sheet)

    async def _last_kept(self, asked: api.Tracked, deadline: float) -> Sheet:
        live = self._run_state.monitors.live.get(asked.name)
        if live and live.kind == TRACK and asked.order in (None, live.index):
            with contextlib.suppress(SteeringError):
                sheet = await self.left_at_rest(live, deadline)
                if sheet and not (sheet.account.missed or sheet.account.failed):
                    return sheet
        return await self._from_store(asked, Unavailable(_NO_COPY), last_kept=True)

    async def _newest(self, caller: Caller, query: api.Query, asked: api.Tracked, deadline: float) -> Sheet:
        while True:
            try:
                return await self._from_ranks(caller, query, asked, deadline)
            except _NotKept:
                if self._loop.time() > deadline:
                    raise
            await asyncio.sleep(_POLL_S)

    async def _from_ranks(self, caller: Caller, query: api.Query, asked: api.Tracked, deadline: float) -> Sheet:
        run_state, seen, name = self._run_state, query.seen, asked.name
        await self.until(
            lambda: (
                run_state.is_current
                and (run_state.attempt >= seen.attempt and run_state.applied >= seen.index)
                and (run_state.step >= query.step_min or run_state.vitals.ended)
                and (
                    run_state.expected_monitors().live.get(name) == run_state.monitors.live.get(name)
                    or self._store.is_catching_up  # What the log holds for that name may be many steps away.
                    or run_state.vitals.ended
                )
            ),
            deadline,
        )
        listed = run_state.monitors.live.get(name) or run_state.monitors.ended.get(name)
        index = asked.order or (listed.index if listed and listed.kind == TRACK else None)
        for monitor in windows.kept_by_ranks(run_state.monitors):
            if monitor.name == name and index in (None, monitor.index):
                return await self.fetch(caller, monitor, run_state.attempt, seen, deadline)
        names = ", ".join([it.name for it in run_state.monitors.of(TRACK)]) or "none"
        which = f"{brief(name)} of order {asked.order}" if asked.order else brief(name)
        with contextlib.suppress(SteeringError):  # The stored maps can be read all the same.
            await self.store_finals(deadline)
        if any([it.name == name and index in (None, it.index) for it in await self._store.waiting()]):
            raise Unavailable(
                f"the final map of the track {which} is not stored yet; a gateway needs room for it, and a share from "
                "every node that had one"
            )
        if self._store.is_catching_up:
            return await self._from_store(asked, Unavailable(f"the run is catching up, and has no track {which} yet"))
        return await self._from_store(asked, BadRequest(f"there is no track {which}; the run has {names}"))

    async def _ended(self, asked: api.Tracked, seen: api.Seen, deadline: float) -> Sheet | None:
        """The copy from the track's last step, if the run's ranks are gone."""
        run_state, store = self._run_state, self._store
        is_live = run_state.is_current and not self._are_ranks_gone()
        if is_live or not (sheet := await store.read(asked.name, asked.order)):
            return None
        if sheet.order.closed_step is not None:
            may_change = asked.order is None  # Ranks that are yet to be heard may have a newer track of that name.
        elif sheet.ended and store.covers(sheet, api.Seen(max(store.attempt, seen.attempt))) is Cover.WHOLE:
            may_change = sheet.attempt < run_state.newest_attempt  # That one may be about to take its first step.
        else:
            return None
        if may_change:
            await self.until(lambda: run_state.is_current or run_state.has_no_ranks, deadline)
        if not run_state.is_current:
            return sheet
        live = run_state.expected_monitors().live.get(asked.name)
        if live and asked.order in (None, live.index):
            is_newest = sheet.ended and (sheet.attempt, sheet.order.index) == (run_state.attempt, live.index)
        else:
            is_newest = sheet.order.closed_step is not None
        return sheet if is_newest and self._are_ranks_gone() else None

    def _are_ranks_gone(self) -> bool:
        """Whether the ranks that this gateway has heard of are dead, or have been out of its reach for a while."""
        run_state = self._run_state
        return run_state.dead or (not run_state.heard and run_state.given_up(self._loop.time()))

    async def _from_store(self, asked: api.Tracked, otherwise: SteeringError, last_kept: bool = False) -> Sheet:
        sheet = await self._store.read(asked.name, asked.order)
        if not sheet or (sheet.order.closed_step is None and not last_kept):
            raise otherwise
        self.make_room(windows.samples_in(sheet.order))
        return sheet

    async def until(self, condition: Callable[[], bool], deadline: float) -> None:
        run_state = self._run_state
        while not condition():
            if (is_dead := run_state.dead and run_state.is_current) or self._loop.time() > deadline:
                cure = "; ask with last_kept for the gateways' last copy" * run_state.stuck
                raise (RankDied if is_dead else Unavailable)(run_state.why_no_step().partition(";")[0] + cure)
            await asyncio.sleep(_POLL_S)

    async def _fetch(self, caller: Caller, monitor: Monitor, seen: api.Seen, deadline: float) -> Sheet:
        """It starts again if ranks that can be heard are lacking, as when their station has died meanwhile."""
        run_state, tries = self._run_state, 0
        while True:
            await self.until(lambda: self._is_at_rest() or not run_state.stuck, deadline)
            attempt, reader, step = run_state.attempt, snapshot.AT_REST, None
            if not self._is_at_rest():
                if not (taken := await self._take(caller, monitor, seen, deadline)):
                    continue
                attempt, reader, step = taken.attempt, self._gateway, taken.result["value"]
                if step is None:
                    raise _NotKept(f"the ranks don't have the track {monitor.name!r} just now; ask again")
            shown = max(run_state.step, seen.step * (seen.attempt == attempt)), max(run_state.applied, seen.index)
            sheet, lacking = await self._collect(monitor, attempt, reader, step, deadline)
            is_paused = reader == snapshot.AT_REST and monitor.closed_step is None and not run_state.vitals.ended
            if is_paused and (not sheet or (sheet.account.step, sheet.account.index) < shown):
                if self._loop.time() > deadline:  # The ranks leave their snapshots just after they have stopped.
                    raise Unavailable(f"the ranks have not shown the paused step of the track {monitor.name!r}")
                await asyncio.sleep(_POLL_S)
                continue
            now, tries = self._loop.time(), tries + bool(lacking & run_state.heard or not sheet)
            if not lacking or tries >= _TRIES or now > deadline or (run_state.given_up(now) and not tries):
                if not sheet:
                    raise Unavailable(f"no node has sent its share of the track {monitor.name!r}")
                return sheet
            await asyncio.sleep(_POLL_S)

    def _is_at_rest(self) -> bool:
        return self._run_state.vitals.ended or self._run_state.vitals.paused

    async def _take(self, caller: Caller, monitor: Monitor, seen: api.Seen, deadline: float) -> api.Reply | None:
        """None if the run has stopped meanwhile."""
        answered: asyncio.Future[api.Response] = self._loop.create_future()

        def respond(response: api.Response) -> None:
            with contextlib.suppress(asyncio.InvalidStateError):
                answered.set_result(response)

        args = {"track": monitor.index, "reader": self._gateway, "samples": windows.samples_in(monitor)}
        query = api.Query(0, "", api.TRACKED, args, max(0.8 * (deadline - self._loop.time()), _POLL_S), seen)
        self._queries.submit(caller, query, respond, snapshot.TAKE)
        if isinstance(response := await answered, api.Reply):
            return response
        assert isinstance(response, api.Failure)
        if self._is_at_rest() or self._run_state.stuck:
            return None
        raise response.error()

    async def _collect(
        self, monitor: Monitor, attempt: int, reader: int, step: int | None, deadline: float, size: int = 0
    ) -> tuple[Sheet | None, int]:
        """With the ranks that it lacks. The first question asks for no tiles, and finds the step and the accounts.

        Give the `size` of an attempt that may be an earlier one.
        """
        run_state, tiles = self._run_state, Tiles(monitor.args["how"], monitor.args["shape"])
        args = {
            "track": monitor.index,
            "reader": reader,
            "step": step,
            "how": tiles.how,
            "shape": monitor.args["shape"],
        }
        bands, accounts, args["attempt"] = list(tiles.bands(_BAND_SAMPLES)), list[Account](), attempt
        living, heard = (run_state.attempt, (1 << size) - 1) if size else (attempt, run_state.everyone)
        everyone, beyond = heard, size and self._beyond

        async def read(band: tuple[int, int]) -> int:
            wait_s = min(max((deadline - self._loop.time()) / 2, _POLL_S), _BAND_S)
            share, _ = await self._tallies.ask_nodes(living, snapshot.READ, args | {"band": band}, wait_s, True, beyond)
            if not share:
                return 0
            accounts.append(msgspec.convert(share[0], Account))
            tiles.merge(share[1])
            return bits.unpack(share[2])

        if step is None:
            await read((0, 0))
            args["step"], args["index"] = (accounts[0].step, accounts.pop().index) if accounts else (-1, 0)
        for first in range(0, len(bands), _BANDS_AT_ONCE):
            for ranks in await asyncio.gather(*map(read, bands[first : first + _BANDS_AT_ONCE])):
                heard &= ranks
        lacking = everyone & ~heard
        if not accounts or living != run_state.attempt:
            return None, run_state.everyone
        spec = run_state.specs.get(monitor.object, THE_RUN)
        missing = [replace(it, region=spec.domain or None) for it in run_state.gaps(lacking, spec, 0)]
        has_ended = run_state.vitals.ended and reader == snapshot.AT_REST
        return Sheet(monitor, attempt, accounts[0], tiles, missing, has_ended), lacking

    def _held_at(self, asked: api.Tracked) -> Sheet:
        name, step = asked.name, asked.at_step
        for sheet in reversed(self._held):
            if (sheet.order.name, sheet.account.step) == (name, step) and asked.order in (None, sheet.order.index):
                return sheet
        raise BadRequest(f"this gateway no longer holds step {step} of the track {brief(name)}; read it from row 0")

    def _hold(self, sheet: Sheet) -> None:
        if timer := self._held.pop(sheet, None):
            timer.cancel()
        self._held[sheet] = self._loop.call_later(_HELD_S, self._held.pop, sheet)
        for older in [it for it in self._held if it.order.index == sheet.order.index][:-3]:
            self._held.pop(older).cancel()

    def make_room(self, samples: int) -> None:
        if (room := _HELD_SAMPLES_MAX - self._fetching - samples) < 0:
            raise Overloaded("this gateway is busy fetching other large tracks", 1.0)
        while sum([windows.samples_in(it.order) for it in self._held]) > room:
            self._held.pop(next(iter(self._held))).cancel()


def deadline_of(query: api.Query) -> float:
    """It leaves time to say why there is no answer."""
    return asyncio.get_running_loop().time() + max(query.timeout_s - 0.25, 0.9 * query.timeout_s)


def arguments_of(query: api.Query, kind: type[_Asked]) -> _Asked:
    if query.view not in (api.TRACKED, api.KEPT):
        raise BadRequest(f"the run has no view {brief(query.view)}; name an object, or ask for {api.TRACKED}")
    try:
        return msgspec.convert(query.args, kind)
    except msgspec.ValidationError as error:
        raise BadRequest(f"the arguments of {query.view} are wrong: {error}") from None
