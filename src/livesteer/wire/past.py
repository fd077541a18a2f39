"""The recorded past, as gateways store it and copy it to each other. These structs are a stored format.

A turn is a boundary at which any record or alarm was due. The ranks number them from 0 in each attempt, with no gaps,
so what a gateway holds is a few spans of numbers. A turn is held whole or not at all, and never changes.
"""

from __future__ import annotations

from typing import Any

from msgspec import Struct

Spans = dict[int, list[tuple[int, int]]]  # of turns, by attempt
Version = tuple[int, int]


class Due(Struct, array_like=True, gc=False):
    """Orders that are always due together, at one of their steps. From this a gap before that step can be told."""

    count: int  # of their earlier due steps
    previous: int  # the last of those
    spacing: int  # the least that two have been apart, or 0
    results: dict[int, Any] = {}  # by the monitor's index: its encoded result, or a text that says why there is none
    stride: int = 0  # Published steps have been multiples of this apart. It is 0 if unknown, as in format 5.


class Turn(Struct, array_like=True, gc=False):
    attempt: int
    number: int
    step: int
    time: float
    index: int  # of the last command that had been applied
    dues: list[Due]


class Form(Struct, frozen=True, array_like=True, gc=False):
    """What one step's value is like."""

    dtype: str = ""  # empty if it is no number or array
    shape: tuple[int, ...] = ()
    unit: str = ""
    columns: tuple[str, ...] = ()  # if it is numbers by name
    lack: str = ""  # why there is no reply at all
    ids: int = 0  # a checksum of those of the points that it lists, or of its columns' units


class Stretch(Struct, array_like=True, gc=False):
    """One monitor's replies of one form, at due steps that follow each other."""

    order: int
    attempt: int
    turn: int  # the first
    due: Due  # of that, without its results
    form: Form
    steps: bytes
    times: bytes
    values: bytes = b""
    mask: bytes = b""  # empty if nothing is masked
    rest: bytes = b""

    def __len__(self) -> int:
        return len(self.steps) // 8


class Segment(Struct, array_like=True):
    """Many turns, as stretches. Two segments may share turns."""

    attempt: int
    turns: list[tuple[int, int]]
    last_step: int
    stretches: list[Stretch]


class Note(Struct, array_like=True):
    """Of two with one name, that of the greater version is kept."""

    name: str
    version: Version
    data: bytes


class Shelf(Struct, array_like=True, frozen=True):
    """The versions of some interim maps' notes; see `past.shelves`."""

    digest: int
    notes: dict[str, Version]  # A message may leave them out.


class Holdings(Struct, array_like=True, tag=True):
    turns: Spans = {}
    notes: dict[str, Version] = {}
    counts: bool = False  # towards a majority; see `past.peers`
    shelves: dict[str, Shelf] = {}

    def __bool__(self) -> bool:
        return bool(self.turns or self.notes or self.shelves)


class Parcel(Struct, array_like=True, tag=True):
    turns: list[Turn] = []
    segments: list[Segment] = []
    notes: list[Note] = []


class Traded(Struct, array_like=True):
    """The answer to a `tree.Trade`: all that is now on that gateway's disk, and some of what was wanted."""

    holdings: Holdings
    parcel: Parcel
    trouble: str = ""
