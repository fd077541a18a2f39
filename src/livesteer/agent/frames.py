"""A node's frames: those of all its ranks with one serial, seen as one."""

from __future__ import annotations

import contextlib
import os
from functools import lru_cache, partial
from itertools import count
from pathlib import Path
from time import monotonic
from typing import Any

from livesteer.agent.pieces import Holders, RankFrames, read_pieces
from livesteer.frames import control
from livesteer.frames.fence import fence
from livesteer.frames.folder import LAST_PREFIX, last_copy, other_release, version_in
from livesteer.frames.head import Ref
from livesteer.frames.reader import FrameLost, RankFrame, RankReader, Reads, words_of
from livesteer.model import bits, cover
from livesteer.model.catalogue import Catalogue, query_key
from livesteer.model.outlines import is_nested
from livesteer.model.release import OURS, PROTOCOL, VERSION, Release
from livesteer.model.spec import ObjectSpec, name_in
from livesteer.wire import codec, tree

_HOLDERS = count()
_ABSENT = "rank {} can't use shared memory in {} ({}), so it can't be seen until there is room"


@lru_cache(256)
def _decode_spec(data: bytes) -> tuple[ObjectSpec, str]:
    spec = codec.decoder(ObjectSpec).decode(data)
    return spec, query_key(spec)


def _area(pieces: Any) -> int:
    """In finest cells, of a mesh whose replies can be proved whole by their areas."""
    if not pieces.spec.traits.boxes or is_nested(pieces.spec) or not pieces.grid.areas_fit:
        return 0
    scales = pieces.grid.scales
    area = sum([int(((it.hi - it.lo) * scales.take(it.level, 0)).prod(1).sum()) for it in pieces.layouts])
    return min(area, pieces.grid.area + 1)


class Inventory:
    """What the frames of a node share, until some rank's declarations or tables change."""

    __slots__ = ("areas", "contents", "counts", "covers", "holders", "keys", "lacking", "ranks", "readers", "specs")

    def __init__(self, frames: list[RankFrame]) -> None:
        self.contents = contents = [frame.contents for frame in frames]
        self.readers = {frame.reader.rank: frame.reader for frame in frames}
        self.ranks = bits.pack(bits.of([it.rank for it in contents]))
        catalogues = dict.fromkeys([it.catalogue for it in contents])
        declared = [_decode_spec(data) for data in dict.fromkeys([it for catalogue in catalogues for it in catalogue])]
        self.specs: dict[str, ObjectSpec] = {spec.key: spec for spec, _ in declared}
        self.keys = {asked_as: spec.key for spec, asked_as in declared}  # Each query key maps to its object's key.
        self.holders = {key: Holders.of(spec, contents) for key, spec in self.specs.items()}
        lacking = [pair for it in contents for pair in it.lacking.items()]
        self.lacking = sorted({f"{name_in(key)}.{field}" for key, fields in lacking for field in fields})
        self.covers: dict[str, bytes] | None = None
        self.counts: dict[str, int] = {}
        self.areas: dict[str, int] = {}


class NodeFrame:
    """It covers the ranks whose frames could be read, which need not be all of the node's.

    `in_place` is whether some of it is read in place, and will be lost when the solver next writes, or is left out as
    unread. If the ranks' words show that nothing but values has changed, only the first rank's frame is read until a
    query needs another.
    """

    __slots__ = (
        *("_holder", "_latest", "_pieces", "by_rank", "in_place", "inventory", "keys"),
        *("mark", "ranks", "reads", "specs"),
    )

    def __init__(self, frames: list[RankFrame], in_place: bool, inventory: Inventory, latest: dict[str, Any]) -> None:
        first = frames[0]
        self.mark = tree.Mark(first.serial, first.step, first.time, first.index, first.ordinal)
        self.by_rank = RankFrames(frames, inventory.readers)
        self.in_place = in_place
        self.inventory = inventory
        self.reads = Reads()
        self.ranks = inventory.ranks
        self.keys = inventory.keys
        self.specs = inventory.specs
        self._pieces: dict[str, Any] = {}
        self._latest = latest
        self._holder = next(_HOLDERS)

    @property
    def frames(self) -> list[RankFrame]:
        """Raises FrameLost."""
        return [self.by_rank[rank] for rank in self.inventory.readers]

    def apart(self) -> NodeFrame:
        """The same frame, for another thread to read. Raises FrameLost."""
        frames = self.frames
        for frame in frames:
            frame.read_head()
        return NodeFrame(frames, self.in_place, self.inventory, {})

    def pieces(self, key: str) -> Any:
        """The object's pieces on this node, or None if no rank here has the object."""
        pieces = self._pieces.get(key)
        if pieces is None and key in self.specs:
            holders = self.inventory.holders[key]
            previous = self._latest.get(key)
            pieces = read_pieces(self.specs[key], holders, self.by_rank, self.reads, self.mark, previous)
            self._pieces[key] = self._latest[key] = pieces
        return pieces

    def pieces_for(self, query_key: str) -> Any:
        key = self.keys.get(query_key, "")
        return self._pieces.get(key) or self.pieces(key)

    def intact(self) -> bool:
        """Whether all that has been read from this frame so far was unchanged when it was read."""
        return self.reads.intact()

    def refs(self, key: str, fields: list[str] | None = None) -> list[tuple[RankReader, Ref]]:
        """Of those fields, or else of all the object's."""
        return [
            (frame.reader, ref)
            for frame in self.frames
            if key in frame.contents.tables
            for name, ref in frame.refs(key).items()
            if fields is None or name in fields
        ]

    def pin(self, key: str, lease_s: float, fields: list[str] | None = None) -> None:
        """Ask the ranks not to reuse these buffers for a while. They may anyway, so still check afterwards."""
        self._lease(key, fields, monotonic() + lease_s)

    def unpin(self, key: str, fields: list[str] | None = None) -> None:
        """The pins of other frames stay, and so do those of this one taken `apart`."""
        self._lease(key, fields, 0.0)

    def _lease(self, key: str, fields: list[str] | None, until: float) -> None:
        with contextlib.suppress(FrameLost):
            for reader, ref in self.refs(key, fields):
                reader.pin(ref, self._holder, until)


class NodeFrames:
    """Finds the ranks of the newest attempt. Their files stay readable here after the ranks have gone."""

    def __init__(self, folder: Path) -> None:
        self.attempt = 0
        self.readers: list[RankReader] = []
        self.ranks = b""
        self._folder = folder
        self._absence = ""
        self.release: Release | None = None  # The node's ranks have this one, if it isn't ours.
        self._words = words_of([])
        self._frames: dict[int, NodeFrame] = {}
        self._last: NodeFrame | None = None  # The last frame that was made is kept, if it has every rank.
        self._latest: dict[str, Any] = {}
        self._routing: dict[str, tuple[list[Any], bytes, int, int]] = {}
        self._inventory = Inventory([])

    def scan(self) -> None:
        try:
            files = [name.split("-") for name in os.listdir(self._folder)]
        except FileNotFoundError:
            return
        found = sorted((int(it[1]), int(it[2])) for it in files if it[0] == "rank")
        if found:
            self.outlive(found[-1][0])
        absent = [it for it in files if it[0] == "absent" and int(it[1]) >= self.attempt]
        self._absence = (
            _ABSENT.format(absent[0][2], self._folder.parent, os.strerror(int(absent[0][3]))) if absent else ""
        )
        ours = Release(PROTOCOL, version_in(self._folder, "ranks") or VERSION)
        self.release = other_release(self._folder, "ranks") if not found else ours if ours != OURS else None
        known = {reader.rank for reader in self.readers}
        for attempt, rank in found:
            if attempt < self.attempt or rank not in known:
                with contextlib.suppress(FileNotFoundError):
                    self._adopt(attempt, rank, self._folder / f"rank-{attempt}-{rank}")

    def take(self, name: str, fd: int) -> None:
        """A rank's file that has been removed from the folder."""
        attempt, rank = map(int, name.split("-")[1:])
        self.outlive(attempt)
        if attempt == self.attempt and rank not in [reader.rank for reader in self.readers]:
            self._adopt(attempt, rank, Path(f"/proc/self/fd/{fd}"))

    def outlive(self, attempt: int) -> None:
        """Let go of attempts before this one, even if it has no rank here. The next scan removes their files."""
        if attempt > self.attempt:
            self.attempt = attempt
            self.readers = []
            self.ranks = b""
            self._words = words_of([])
            self._last = None
            self._frames = {}
            self._latest = {}
            self._routing = {}
            self._inventory = Inventory([])

    def declared(self) -> Catalogue:
        """The objects of the last frame that was read, for when the ranks' lists are gone. Any list overrides it."""
        return Catalogue(0, tuple(dict.fromkeys([spec for it in self._inventory.contents for spec in it.catalogue])))

    def least(self, word: int) -> int:
        return min(self._words[word].tolist() or (0,))

    def most(self, word: int) -> int:
        return max(self._words[word].tolist() or (0,))

    def problem(self) -> str:
        """What the first rank here with something to tell clients says, or nothing."""
        troubled = self.readers if self.most(control.TROUBLED) else []
        return next(filter(None, [reader.problem() for reader in troubled]), self._absence)

    def frame(self, attempt: int, serial: int) -> NodeFrame | None:
        if attempt != self.attempt:
            return None
        if known := self._frames.get(serial):
            if not known.by_rank.lost:
                return known
            self._last = None
        if not self._frames:
            self.scan()
        if attempt != self.attempt:
            return None
        whole = self.least(control.NEWEST) >= serial
        made = (whole and self._like_last(serial)) or self._read(serial)
        if made and whole:
            self._frames[serial] = made
            self._last = made if made.ranks == self.ranks else None
            if len(self._frames) > control.FRAME_RING:
                del self._frames[min(self._frames)]
        return made

    def _like_last(self, serial: int) -> NodeFrame | None:
        last = self._last
        fence()
        if not last or not self.most(control.STEADY) <= last.mark.serial < serial:
            return None
        if not (first := self.readers[0].frame(serial)):
            return None
        return NodeFrame([first], last.in_place, last.inventory, self._latest)

    def _read(self, serial: int) -> NodeFrame | None:
        frames = [frame for reader in self.readers if (frame := reader.frame(serial))]
        if not frames:
            return None
        frames = [frame for frame in frames if tree.is_one_step(frame, frames[0])]
        if [frame.contents for frame in frames] != self._inventory.contents:
            self._inventory = Inventory(frames)
        return NodeFrame(frames, any([frame.in_place for frame in frames]), self._inventory, self._latest)

    def discard(self, frame: NodeFrame) -> None:
        """Forget a frame that was partly overwritten. Its other fields may still be good."""
        self._frames.pop(frame.mark.serial, None)

    def summary(self, frame: NodeFrame) -> tree.Summary:
        """Covers are worked out again only when a table has changed, so a quiet frame costs next to nothing."""
        inventory = frame.inventory
        if inventory.covers is None:
            self._route(frame)
            inventory.covers = {asked_as: self._routing[key][1] for asked_as, key in frame.keys.items()}
            inventory.counts = {asked_as: self._routing[key][2] for asked_as, key in frame.keys.items()}
            inventory.areas = {asked_as: self._routing[key][3] for asked_as, key in frame.keys.items()}
        routing = inventory.covers, inventory.counts
        return tree.Summary(frame.mark, frame.ranks, *routing, not frame.in_place, inventory.areas, inventory.lacking)

    def _route(self, frame: NodeFrame) -> None:
        routing = {}
        for key in frame.specs:
            tables = frame.inventory.holders[key].tables
            if key not in self._routing or self._routing[key][0] != tables:
                try:
                    pieces = frame.pieces(key)
                    self._routing[key] = (tables, bits.pack(pieces.cover()), pieces.count, _area(pieces))
                # With a bad table the node takes every query, so that each is told what is wrong.
                except (Exception, FrameLost):
                    self._routing[key] = (tables, bits.pack(cover.ALL), 0, 0)
            routing[key] = self._routing[key]
        self._routing = routing
        for key in self._latest.keys() - routing.keys():
            del self._latest[key]

    def _adopt(self, attempt: int, rank: int, path: Path) -> None:
        if attempt < self.attempt:
            for link in self._folder.glob(f"{LAST_PREFIX}{attempt}-{rank}-*"):
                link.unlink(missing_ok=True)
            return path.unlink()
        added = RankReader(path, rank, partial(last_copy, self._folder, attempt, rank))
        self.readers = sorted([*self.readers, added], key=lambda reader: reader.rank)
        self.ranks = bits.pack(bits.of(reader.rank for reader in self.readers))
        self._words = words_of(self.readers)
        self._last = None
        self._frames.clear()
