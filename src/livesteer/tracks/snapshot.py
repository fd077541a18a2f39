"""A rank's share of a track at one step, as a file in its node's shared memory, and the two questions about it.

A rank keeps one for each gateway, which that gateway asks for at a boundary. It leaves one more, `AT_REST`, when no
boundary is to come soon. Only the rank's own memory holds the track, so losing these loses nothing. The exception
is the `FINAL` one, which it leaves as it lets the track go (finals.py), and any `INTERIM` ones (interim.py).
"""

from __future__ import annotations

import mmap
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple, replace

from livesteer.frames.folder import FINAL_PREFIX
from livesteer.frames.room import FOR_REQUESTS, room_for
from livesteer.model import bits
from livesteer.model.entries import TRACK
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import Plan, View
from livesteer.tracks.interim import multiple_at
from livesteer.tracks.tiles import BLANK, Tiles, bytes_of
from livesteer.wire import codec

AT_REST, FINAL, INTERIM = -1, -2, -3  # in place of a gateway's number
TAKE, READ = f"{__name__}:Take", f"{__name__}:Read"

_SIZE = struct.Struct("q")
_SAMPLE_S = 1e-8
_PIECE_TILES = 64


class Loss(NamedTuple):
    """An attempt began without what the track held at its checkpoint."""

    attempt: int
    step: int  # the last that was lost
    time: float | None
    missed: int


class Account(Struct, array_like=True):
    """How far a track has come, on one rank or on several."""

    step: int  # the last that it has been given
    time: float | None = None
    index: int = 0  # of the last command then
    missed: int = 0  # steps that it knows no rank to have folded. Another rank may know better
    failed: int = 0  # steps at which a rank could not fold its own samples
    problem: str = ""  # why the last of either was left out
    unused: float | None = None  # It keeps the places of the next two in stored accounts.
    is_paused: bool = False  # The solver has yet to finish the last step.
    lost: Loss | None = None
    after: float | None = None  # If it has interim maps: the last multiple that was reached before `step`.
    slack: float = 0.0  # If it has interim maps: how far `time` may fall short of a multiple that it has reached.

    def multiple(self, args: dict[str, Any]) -> float:
        """The last that it has reached, given its track's arguments."""
        return multiple_at(args, self.step, None if self.time is None else self.time + self.slack)

    def is_due(self, args: dict[str, Any]) -> bool:
        """Whether its last step has an interim map, given its track's arguments."""
        return self.after is not None and self.after < self.multiple(args)

    def beside(self, other: Account) -> Account:
        if (other.step, other.index) != (self.step, self.index):
            return max(self, other, key=lambda it: (it.step, it.index))
        missed, failed = min(self.missed, other.missed), max(self.failed, other.failed)
        problem = max(self, other, key=lambda it: it.failed).problem * bool(missed + failed)
        return replace(self, missed=missed, failed=failed, problem=problem)


_decode_head = codec.decoder(tuple[Account, bytes]).decode


def path_of(folder: Path, attempt: int, rank: int, track: int, reader: int) -> Path:
    return folder / (
        f"{FINAL_PREFIX}{attempt}-{rank}-{track}" if reader == FINAL else f"track-{attempt}-{rank}-{track}-{reader}"
    )


def size_of(tiles: Tiles) -> int:
    """Of those that are held."""
    return int(bytes_of((tiles.rows, tiles.columns)) * (tiles.states != BLANK).mean())


def pieces_of(account: Account, tiles: Tiles, label: bytes) -> Iterator[Any]:
    """A snapshot's file. Each piece is copied only when it is wanted, so this takes little memory."""
    head, numbers = codec.encode((account, label)), np.flatnonzero(tiles.states)
    yield numbers
    for first in range(0, len(numbers), _PIECE_TILES):
        yield tiles.part(numbers[first : first + _PIECE_TILES])[1]
    yield head + _SIZE.pack(len(head))


def write(path: Path, account: Account, tiles: Tiles, label: bytes = b"") -> None:
    """Raises OSError if shared memory is full."""
    draft = path.with_name(f"draft-{path.name}")
    path.unlink(missing_ok=True)
    try:
        with room_for(path.parent, size_of(tiles), FOR_REQUESTS), draft.open("wb") as file:
            file.writelines(pieces_of(account, tiles, label))
        draft.replace(path)
    except OSError:
        draft.unlink(missing_ok=True)
        raise


def read(path: Path) -> tuple[Account, memoryview, bytes]:
    """With the part, of which only the pages that are used are read, and the label."""
    with path.open("rb") as file:
        data = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
    end = len(data) - _SIZE.size
    start = end - _SIZE.unpack(data[end:])[0]
    account, label = _decode_head(data[start:end])
    return account, data[:start], label


class Take(View):
    """Has each rank leave a snapshot. Its value is the last step in those, or None if the ranks lack the track."""

    in_ranks = True

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        return Plan(args, cost_s=1e-4 + _SAMPLE_S * args["samples"] / nodes)

    def answer(self, pieces: Any, args: dict[str, Any]) -> tuple[Any, int]:
        return pieces[TRACK].leave_snapshot(args["track"], args["reader"]), 0

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        return max(partials)


class Read(View):
    """Asks agents for a band of the snapshots. A partial answer is an account, a part, and the ranks in it."""

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        if len(partials) == 1:
            return partials[0]
        return merged([(Account(*account), part, bits.unpack(ranks)) for account, part, ranks in partials], args)


def merged(shares: list[tuple[Account, Any, int]], args: dict[str, Any]) -> list[Any]:
    tiles, account, ranks = Tiles(args["how"], args["shape"]), shares[0][0], 0
    for theirs, part, their_ranks in shares:
        account, ranks = account.beside(theirs), ranks | their_ranks
        tiles.merge(part, args["band"])
    return [astuple(account), b"".join(tiles.part()), bits.pack(ranks)]
