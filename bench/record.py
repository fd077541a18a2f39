"""The record of a load: what each client sent and got. It is a folder, and each process appends to its own file.

A file is a series of MessagePack items, each after its length. One that was cut short is read up to the cut, and
requests that were planned but never recorded count as lost.
"""

from __future__ import annotations

import struct
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from bench.answers import Answer
from bench.workload import Action, Grid, Load, Question

_LENGTH = struct.Struct("<I")


class Header(Struct, array_like=True, tag=0):
    load: Load
    grid: Grid
    start: float  # by the load's clock, which stops in bare turns; all other times are Unix times

    @property
    def measured(self) -> tuple[float, float]:
        load = self.load
        return self.start + load.warm_up_s, self.start + load.warm_up_s + load.duration_s


class Planned(Struct, array_like=True, tag=1):
    """How many requests one process is to send after the warm-up, a runaway client's aside."""

    queries: int
    commands: int


class Asked(Struct, array_like=True, tag=2):
    client: int
    question: Question
    due: float
    sent: float
    done: float = 0.0
    status: str = "ok"  # or an error's code
    error: str = ""
    attempt: int = 0
    step: int = -1
    index: int = 0
    answer: Answer | None = None


class Ordered(Struct, array_like=True, tag=3):
    client: int
    number: int  # its place among the client's commands
    order: Action
    due: float
    acked: float | None = None
    confirmed: float | None = None
    status: str = "unknown"  # an outcome's status, "acked", "refused", or "unknown" if its fate is open
    error: str = ""
    index: int | None = None
    step: int | None = None


class Logged(Struct, array_like=True, tag=4):
    """An entry of the run's history, read once the load has ended."""

    index: int
    object: str
    name: str
    args: dict[str, Any]
    step: int | None
    status: str | None


Item = Header | Planned | Asked | Ordered | Logged


class Writer:
    def __init__(self, path: Path) -> None:
        self._file = path.open("xb")
        self._encode = msgspec.msgpack.Encoder().encode
        self.flush = self._file.flush
        self.close = self._file.close

    def add(self, item: Item) -> None:
        data = self._encode(item)
        self._file.write(_LENGTH.pack(len(data)) + data)


@dataclass
class Record:
    header: Header
    planned: list[Planned] = field(default_factory=list)
    asked: list[Asked] = field(default_factory=list)
    ordered: list[Ordered] = field(default_factory=list)
    logged: list[Logged] = field(default_factory=list)

    @property
    def answered(self) -> list[Asked]:
        return [asked for asked in self.asked if asked.status == "ok"]


def read_record(folder: Path) -> Record:
    decode = msgspec.msgpack.Decoder(Item).decode
    items: dict[type, list[Any]] = {kind: [] for kind in (Header, Planned, Asked, Ordered, Logged)}
    for path in sorted(folder.glob("*.record")):
        data, at = memoryview(path.read_bytes()), 0
        while at + 4 <= len(data) and (end := at + 4 + _LENGTH.unpack_from(data, at)[0]) <= len(data):
            item = decode(data[at + 4 : end])
            items[type(item)].append(item)
            at = end
    if not items[Header]:
        raise ValueError(f"{folder} holds no record; make one with `python -m bench load --out {folder}`")
    return Record(items[Header][0], items[Planned], items[Asked], items[Ordered], items[Logged])
