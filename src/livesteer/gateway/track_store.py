"""Copies of tracks as notes in the gateways' store, by their index and attempt. This is a stored format.

    sheet/INDEX.ATTEMPT/NAME        all but the tiles, and which slot has those
    map/INDEX.ATTEMPT.MULTIPLE/NAME the same for an interim map. Up to format 6 it was the multiple modulo 1,024.
    part/KEY/SLOT/N                 some of the tiles of either, under the same version

No attempt replaces another's copy, since a later resume may go on from either. In format 5 the name had no attempt, or
that of a resume which had lost the track's earlier steps.
A backup adds `~N` to the key of a copy that the run has dropped.

The parts go first, into a slot that the standing copy doesn't use. So a copy that is cut short spoils nothing. A note
with no data has been dropped. Old interim maps leave no such note (past/shelves.py).
Format 4 had one note for each name, `track/NAME`, which is still read.
"""

from __future__ import annotations

import zlib
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from itertools import groupby

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from livesteer.gateway.past.coverage import Cover
from livesteer.gateway.past.service import Past
from livesteer.model.entries import TRACK
from livesteer.model.errors import Unavailable
from livesteer.model.monitors import Monitor
from livesteer.past.map_notes import MAP, PART, SHEET, key_in, parts_of
from livesteer.past.shelves import DROPPED_MAPS
from livesteer.past.store import NOTE_BYTES, Store
from livesteer.tracks.finals import Offer
from livesteer.tracks.mending import mend
from livesteer.tracks.sheet import Sheet
from livesteer.tracks.snapshot import Account, Loss
from livesteer.tracks.tiles import Tiles
from livesteer.wire import codec
from livesteer.wire.api import Seen
from livesteer.wire.past import Note, Parcel, Version

_ATTEMPTS_MAX = 4  # whose copies of one track are kept, beside its final maps
_PART_TILES = 2048  # 8 MiB
_WRITE_BYTES = 4 << 20
_OVERSHOOT = 128  # Interim maps may pass their room by one part in so many of the store's limit.
_TRIES = 3

_Listed = tuple[Version, str]  # a head's, with its name


class _Head(Struct, omit_defaults=True):
    order: Monitor
    attempt: int
    account: Account
    ended: bool
    slot: int
    parts: int
    key: str = ""  # It is filled in from the note's name, as `INDEX.ATTEMPT`.


def version_of(attempt: int, step: int, is_final: bool) -> Version:
    return attempt, 2 * step + is_final


class TrackStore:
    """Writes and reads the stored copies of tracks."""

    def __init__(self, gateway: int, past: Past) -> None:
        self._gateway, self._past, self._copies = gateway, past, past.copies
        self.offered: list[Offer] = []  # The nodes hold these final maps, and the store does not yet.
        self.refusal = ""  # why the disk did not take the last copy
        self._measuring: tuple[Store | None, int] = None, 0  # Its maps are measured again at this `added_note_bytes`.

    @property
    def attempt(self) -> int:
        """The newest that has taken a step."""
        return self._past.run_position.attempt

    @property
    def is_catching_up(self) -> bool:
        return self._past.run_position.is_catching_up

    def covers(self, copy: _Head | Sheet, wanted: Seen) -> Cover:
        return self._past.coverage.of(_extent(copy), wanted)

    async def note_lacks(self, sheet: Sheet, seen: Seen, is_last: bool) -> None:
        """Tell the sheet which later steps and commands it lacks. If it `is_last`, the ranks can give no newer."""
        monitor, account = sheet.order, sheet.account
        if monitor.stopped_step is not None:
            sheet.steps_behind = max(await self._past.run_position.owed_until(monitor.index) - monitor.stopped_step, 1)
        elif monitor.ended_step is None and is_last:
            if not (sheet.ended and sheet.attempt >= self.attempt):
                sheet.steps_behind = max(await self._past.run_position.owed_until(monitor.index) - 1 - account.step, 0)
            sheet.lacks = await self._past.coverage.first_lacking(_extent(sheet), seen)

    async def version(self, monitor: Monitor, attempt: int) -> Version:
        """Of the copy that a majority of the gateways hold."""
        return (await self._copies.read(Store.holdings)).notes.get(
            _name_of(f"{monitor.index}.{attempt}", monitor), (0, 0)
        )

    async def monitors(self) -> list[Monitor]:
        """Those that have a copy, each as its newest copy has it."""
        heads = await self._copies.read(lambda store: [*_heads_of_format_4(store), *_heads(store)])
        heads.sort(key=lambda it: (it.attempt, it.account.step))
        return list({it.order.index: it.order for it in heads if self._has_happened(it)}.values())

    async def waiting(self) -> list[Monitor]:
        """The tracks of this past whose final maps are still on the nodes, unless a later one has taken the name."""
        stored = await self.monitors() if self.offered else []
        newest = {it.name: it.index for it in sorted(stored, key=lambda it: it.index) if it.closed_step is not None}
        return [it.order for it in self._own_offers() if it.order.index > newest.get(it.order.name, 0)]

    async def unstored(self) -> list[Offer]:
        """The offers of this past's tracks, unless some attempt's final map of that track is stored."""
        own = self._own_offers()
        stored = {it.index for it in await self.monitors() if it.closed_step is not None} if own else set()
        return [it for it in own if it.order.index not in stored]

    async def read(self, name: str, index: int | None) -> Sheet | None:
        """With no index it is the newest track of that name, and an earlier one's copy never stands in for that."""
        if index is None:
            await self._past.run_position.load()
            newest = await self._past.newest_named(name)
            index = newest.index if newest and newest.kind == TRACK else None
        for _ in range(_TRIES):  # Another gateway may be replacing it.
            heads = await self._copies.read(_heads if index is None else partial(_heads_of_track, index))
            heads = [it for it in heads if it.order.name == name and self._has_happened(it)]
            if not heads:
                return await self._read_format_4(name, index)
            head = max(heads, key=lambda it: (it.order.index, it.attempt, it.account.step))
            if sheet := await self._load(head):
                return sheet
        raise Unavailable(f"the gateways' copy of the track {name!r} lacks a part; ask again")

    async def mended(self, sheet: Sheet) -> Sheet:
        """With as much as the gateways have of the steps that the ranks have lost."""
        if not (loss := sheet.account.lost):
            return sheet
        heads = [
            it
            for it in await self._copies.read(partial(_heads_of_track, sheet.order.index))
            if (it.order.index, it.order.step) == (sheet.order.index, sheet.order.step)
            and it.attempt < loss.attempt
            and self._past.run_position.shares_past(it.attempt, sheet.attempt, min(it.account.step, loss.step))
        ]
        if heads and (copy := await self._load(max(heads, key=lambda it: (not _also_lacks(it, loss), it.attempt)))):
            await self._copies.here(lambda _: mend(sheet, loss, copy))
        return sheet

    async def interim_around(
        self, index: int, is_wanted: Callable[[Account], bool]
    ) -> tuple[Sheet | None, Account | None]:
        """Of a track's interim maps in this past: the last of those that are wanted, which come first, and the next."""
        for _ in range(_TRIES):  # It may be dropped meanwhile.
            own = list[_Listed]()
            for maps in (await self._copies.read(partial(_interim_maps, index))).values():
                own += maps[: bisect_left(maps, True, key=lambda it: not self._is_in_past(it[0][0], it[0][1] // 2))]
            if (found := await self._copies.here(partial(_around, own, is_wanted))) is not None:
                head, later = found
                if (sheet := await self._load(head) if head else None) or not head:
                    return sheet, later.account if later else None
        raise Unavailable("the gateways' copy of that map lacks a part; ask again")

    async def has_interim(self, offer: Offer) -> bool:
        """Whether it has been stored, even if it has since been dropped."""
        version = version_of(offer.attempt, offer.step or 0, False)

        def has_it(store: Store) -> bool:
            held = _interim_maps(offer.order.index, store).get(offer.attempt, [])
            return version <= store.versions.get(DROPPED_MAPS, (0, 0)) or any([it == version for it, _ in held])

        return await self._copies.read(has_it)

    async def write_interim(self, sheets: list[Sheet]) -> None:
        """The time that it takes for a map doesn't depend on how many are stored."""
        await self._copies.here(Store.check_room)
        copies = {}
        for it in sheets:
            key = f"{it.order.index}.{it.attempt}.{int(it.account.multiple(it.order.args))}"
            copies[key] = it, version_of(it.attempt, it.account.step, False)
        await self._write(copies)
        await self._copies.here(self._make_room_for_maps)

    async def write(self, sheet: Sheet, version: Version) -> None:
        try:
            await self._write({f"{sheet.order.index}.{sheet.attempt}": (sheet, version)})
        finally:
            self.refusal = self._copies.problem
        heads = await self._copies.here(partial(_heads_of_track, sheet.order.index))
        kept = {it.key for it in _most_needed(heads)[:_ATTEMPTS_MAX]}
        kept |= {it.key for it in heads if _is_final(it) and not any([self._continues(new, it) for new in heads])}
        if unwanted := {it.key: it for it in heads if it.key not in kept}:
            await self._copies.here(partial(_drop_copies, unwanted))

    def _continues(self, later: _Head, copy: _Head) -> bool:
        """Whether it is a later attempt's final map that has all of that copy's steps."""
        shares_past = self._past.run_position.shares_past(copy.attempt, later.attempt, copy.account.step)
        has_all = later.account.step >= copy.account.step and later.account.missed <= copy.account.missed
        return _is_final(later) and later.attempt > copy.attempt and shares_past and has_all

    async def _write(self, copies: dict[str, tuple[Sheet, Version]]) -> None:
        """`copies` are listed by key. Small ones share their writes to the disks."""
        names = {key: _name_of(key, sheet.order) for key, (sheet, _) in copies.items()}
        standing = await self._copies.read(lambda store: {key: store.note(name) for key, name in names.items()})
        parts, heads, size = list[Note](), list[Note](), 0
        for key, (sheet, version) in copies.items():
            if (before := standing[key]) and before.version >= version:
                continue
            numbers, slot = np.flatnonzero(sheet.tiles.states), 2 * self._gateway
            if before and before.data and _decode_head(before.data).slot == slot:
                slot += 1
            starts = range(0, len(numbers), _PART_TILES)
            for number, start in enumerate(starts):
                data = await self._copies.here(partial(_pack, sheet.tiles, numbers[start : start + _PART_TILES]))
                parts.append(Note(f"{PART}{key}/{slot}/{number}", version, data))
                if (size := size + len(data)) >= _WRITE_BYTES:
                    await self._copies.put_all(parts)
                    parts, size = [], 0
            head = _Head(sheet.order, sheet.attempt, sheet.account, sheet.ended, slot, len(starts))
            heads.append(Note(names[key], version, codec.encode(head)))
        for notes in filter(None, (parts, heads)):
            await self._copies.put_all(notes)
        await self._copies.here(partial(_drop_replaced_parts, list(names.values())))

    def _make_room_for_maps(self, store: Store) -> None:
        """Measuring the maps lists them all. So that is done again only when they may have filled their room."""
        measured, due_at = self._measuring
        if store is not measured or store.added_note_bytes >= due_at:
            room = _drop_old_maps(store)
            self._measuring = store, store.added_note_bytes + max(room, store.bytes_max // _OVERSHOOT)

    def _own_offers(self) -> list[Offer]:
        covers = self._past.coverage.of
        return [it for it in self.offered if covers(Seen(it.attempt, it.order.step), Seen()) is Cover.WHOLE]

    def _has_happened(self, copy: _Head | Sheet) -> bool:
        return self._is_in_past(copy.attempt, copy.account.step)

    def _is_in_past(self, attempt: int, step: int) -> bool:
        return self._past.coverage.of(Seen(attempt, step), Seen()) is not Cover.OTHER_PAST

    async def _load(self, head: _Head) -> Sheet | None:
        if (parts := await self._copies.here(partial(_parts, head))) is None:
            return None
        tiles = Tiles(head.order.args["how"], head.order.args["shape"])
        for part in parts:
            await self._copies.here(partial(_unpack, tiles, part))
        return Sheet(head.order, head.attempt, head.account, tiles, [], head.ended, _steps_in_doubt(head))

    async def _read_format_4(self, name: str, index: int | None) -> Sheet | None:
        note = await self._past.get(f"track/{name}")
        sheet = await self._copies.here(lambda _: Sheet.unpack(note.data)) if note and note.data else None
        return sheet if sheet and index in (None, sheet.order.index) and self._has_happened(sheet) else None


_decode_head = codec.decoder(_Head).decode


def _extent(copy: _Head | Sheet) -> Seen:
    return Seen(copy.attempt, copy.account.step, copy.account.index)


def _also_lacks(copy: _Head, loss: Loss) -> bool:
    """Whether its own attempt lost all those steps too, and it has not been made whole."""
    return bool(copy.account.missed and copy.account.lost and copy.account.lost.step >= loss.step)


def _name_of(key: str, monitor: Monitor) -> str:
    return f"{MAP if key.count('.') > 1 else SHEET}{key}/{monitor.name}"


def _heads(store: Store) -> list[_Head]:
    return _heads_named(store, store.filled_notes(SHEET))


def _heads_of_track(index: int, store: Store) -> list[_Head]:
    """The newest attempt's comes first. A key of format 5 is the index alone, to which a backup may have added."""
    names = [name for after in "./~" for name in store.filled_notes(f"{SHEET}{index}{after}")]
    return sorted(_heads_named(store, names), key=lambda it: -it.attempt)


def _steps_in_doubt(copy: _Head) -> int:
    """A resume could cut a forgotten track's copy of format 5 short. Nothing tells that from unpublished steps."""
    if "." in copy.key or copy.order.closed_step is None:
        return 0
    return max(copy.order.closed_step - 1 - copy.account.step, 0)


def _is_final(copy: _Head) -> bool:
    return copy.ended or copy.order.closed_step is not None


def _heads_named(store: Store, names: Iterable[str]) -> list[_Head]:
    return [replace(_decode_head(it.data), key=key_in(it.name)) for it in map(store.note, names) if it and it.data]


def _interim_maps(index: int, store: Store) -> dict[int, list[_Listed]]:
    """Of a track, by attempt. The oldest come first."""
    heads, shelves = store.filled_notes(f"{MAP}{index}."), store.holdings().shelves.values()
    listed = [(version, name) for it in shelves for name, version in it.notes.items() if name in heads]
    return {attempt: list(own) for attempt, own in groupby(sorted(listed), key=lambda it: it[0][0])}


def _around(
    maps: list[_Listed], is_wanted: Callable[[Account], bool], store: Store
) -> tuple[_Head | None, _Head | None] | None:
    """None if a note that it needs has changed."""

    def head_of(listed: _Listed) -> _Head:
        if store.versions.get(listed[1]) != listed[0]:
            raise LookupError
        return _heads_named(store, [listed[1]])[0]

    try:
        at = bisect_left(maps, True, key=lambda it: not is_wanted(head_of(it).account))
        return head_of(maps[at - 1]) if at else None, head_of(maps[at]) if at < len(maps) else None
    except LookupError:
        return None


def _heads_of_format_4(store: Store) -> list[_Head]:
    decode = codec.decoder(tuple[Monitor, int, Account, bool, memoryview]).decode
    copies = (decode(it.data) for it in map(store.note, store.filled_notes("track/")) if it)
    return [_Head(monitor, attempt, account, ended, 0, 0) for monitor, attempt, account, ended, _ in copies]


def _parts(head: _Head, store: Store) -> list[bytes] | None:
    own = store.note(_name_of(head.key, head.order))
    if not own or not own.data or replace(_decode_head(own.data), key=head.key) != head:
        return None
    notes = [store.note(f"{PART}{head.key}/{head.slot}/{it}") for it in range(head.parts)]
    parts = [it.data for it in notes if it and it.version == own.version and it.data]
    return parts if len(parts) == head.parts else None


def _pack(tiles: Tiles, numbers: np.ndarray, _: Store) -> bytes:
    return zlib.compress(b"".join(tiles.part(numbers)), 1)


def _unpack(tiles: Tiles, part: bytes, _: Store) -> None:
    tiles.merge(zlib.decompress(part))


def _most_needed(heads: list[_Head]) -> list[_Head]:
    """From the newest first. Final maps go before the others, and so does the last copy from before each loss."""
    last = {it.account.lost: it.key for it in reversed(heads)}
    return sorted(heads, key=lambda it: it.order.closed_step is None and it.key not in last.values())


def _drop_replaced_parts(heads: list[str], store: Store) -> None:
    versions = store.versions
    _drop(store, [it for head in heads for it in parts_of(store, head) if versions[it] < versions.get(head, (0, 0))])


def _drop_copies(unwanted: dict[str, _Head], store: Store) -> None:
    """Unless another gateway has replaced them meanwhile."""
    heads = _heads_named(store, [_name_of(key, it.order) for key, it in unwanted.items()])
    _drop_with_parts(store, [_name_of(it.key, it.order) for it in heads if it == unwanted[it.key]])


def _drop_old_maps(store: Store) -> int:
    """Interim maps may take half of the store's limit. Returns how much of that is left."""
    filled, sizes, room = store.filled_notes(MAP) | store.filled_notes(PART), Counter[Version](), store.bytes_max // 2
    for shelf in store.holdings().shelves.values():
        for name, version in shelf.notes.items():
            sizes[version] += NOTE_BYTES + filled.get(name, 0)
    for version in sorted(sizes, reverse=True):
        if room <= 0:
            store.take(Parcel(notes=[Note(DROPPED_MAPS, version, b"")]))
            break
        room -= sizes[version]
    return room


def _drop_with_parts(store: Store, heads: list[str]) -> None:
    """A newer part stays, since another gateway may be about to write its head."""
    versions = store.versions
    _drop(store, [*heads, *[it for head in heads for it in parts_of(store, head) if versions[it] <= versions[head]]])


def _drop(store: Store, names: list[str]) -> None:
    versions = store.versions
    store.take(Parcel(notes=[Note(it, (versions[it][0], versions[it][1] + 1), b"") for it in names]))
