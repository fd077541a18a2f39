"""Just enough of etcd's write-ahead log to compare stopped members' disks, and to restart from the best one.

etcd has no tool for either. Its --force-new-cluster throws away the entries that the disk doesn't know to be
committed, and those can include acked ones: a follower hears of a commit only after the client does.

A file is a series of frames: 8 bytes of length (the top byte counts padding), then a protobuf record of a kind, a
running CRC-32C and data. That is the format of etcd 3.4 to 3.6. Anything else is refused: taken for an empty disk, or
for a shorter one, it would be thrown away.
"""

from __future__ import annotations

import os
import secrets
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import pairwise
from pathlib import Path
from typing import Any

import google_crc32c

from livesteer.model.errors import UsageError

UNKNOWN_FROM = (3, 7)  # the first release whose format is not known

_METADATA, _ENTRY, _STATE, _CRC, _SNAPSHOT = 1, 2, 3, 4, 5
_SECTOR, _RECORD_BYTES_MAX = 512, 10 << 20
_CHANGE_OF_MEMBERS, _ADD_VOTER, _REMOVE = 1, 0, 1
_TRANSACTION, _ON_SUCCESS, _PUT = 6, 2, 2  # fields of a request, of that transaction, and of its operations
_FIELDS = {_METADATA: {1, 2}, _ENTRY: {1, 2, 3, 4}, _STATE: {1, 2, 3}, _CRC: set(), _SNAPSHOT: {1, 2, 3}}


class UnknownFormat(UsageError):
    def __init__(self, path: Path) -> None:
        super().__init__(f"{path} is damaged, or is not in the format of etcd 3.4 to 3.6")


@dataclass
class Tail:
    """Where a log ends. Raft's order of logs is that of (term, index)."""

    file: Path
    offset: int = 0
    crc: int = 0
    term: int = 0  # of the last entry
    index: int = 0
    term_seen: int = 0
    promoted: int = 0  # the index of a recent entry that makes this member a voter
    changed: int = 0  # no entry after this index changes the members
    is_removed: bool = False  # a recent entry removes this member


def _read_varint(data: bytes, at: int) -> tuple[int, int]:
    value = 0
    for shift in range(0, 70, 7):
        value |= (data[at] & 0x7F) << shift
        at += 1
        if data[at - 1] < 0x80:
            return value, at
    raise ValueError("a varint is too long")


def _varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _varint(value >> 7)


def fields_of(data: bytes) -> dict[int, Any]:
    """A protobuf message of integers and bytes, by field number."""
    return dict(_fields(data))


def _fields(data: bytes) -> Iterator[tuple[int, Any]]:
    at = 0
    while at < len(data):
        key, at = _read_varint(data, at)
        value, at = _read_varint(data, at)
        yield key >> 3, data[at : at + value] if key & 7 == 2 else value
        at += value if key & 7 == 2 else 0


def offered_puts(data_dir: Path) -> Iterator[tuple[bytes, bytes]]:
    """The keys and values that transactions were to put, in Raft's order, whether their conditions held or not."""
    entries: list[tuple[int, bytes]] = []
    for file in sorted(data_dir.glob("member/wal/*.wal")):
        for fields in (fields for kind, fields, _, _ in _known_records(file) if kind == _ENTRY):
            while entries and entries[-1][0] >= fields[3]:
                entries.pop()
            entries.append((fields[3], b"" if fields.get(1) else fields.get(4, b"")))
    for _, request in entries:
        for number, operation in _fields(fields_of(request).get(_TRANSACTION, b"")):
            if number == _ON_SUCCESS and (put := fields_of(fields_of(operation).get(_PUT, b""))):
                yield put[1], put.get(2, b"")


def _records(data: bytes) -> Iterator[tuple[int, bytes, int, int]]:
    """(kind, data, CRC, end offset) of each record of one file, up to the first that is not sound."""
    at = crc = 0
    while length := int.from_bytes(data[at : at + 7], "little"):
        try:
            end = at + 8 + length + (data[at + 7] & 7)
            record = fields_of(data[at + 8 : at + 8 + length])
            kind, payload = record[1], record.get(3, b"")
            crc = record[2] if kind == _CRC else google_crc32c.extend(crc, payload)
            if crc != record[2] or end > len(data):
                return
        except (IndexError, KeyError, TypeError, ValueError):
            return
        yield kind, payload, crc, end
        at = end


def _is_torn(data: bytes, at: int) -> bool:
    """Whether the file ends at `at`, or with a write that was cut short. That leaves a sector of zeros."""
    length = int.from_bytes(data[at : at + 7], "little")
    start, end = at + 8, at + 8 + length
    if not length or start > len(data):
        return True
    if length > _RECORD_BYTES_MAX:
        return False
    edges = [start, *range(start - start % _SECTOR + _SECTOR, end, _SECTOR), end]
    return end > len(data) or any(not any(data[low:high]) for low, high in pairwise(edges))


def _known_records(file: Path) -> Iterator[tuple[int, dict[int, Any], int, int]]:
    """With their data's fields. A file is put in place only once it has a CRC record, so it always starts with one."""
    data, count, end = file.read_bytes(), 0, 0
    for count, (kind, payload, crc, end) in enumerate(_records(data), 1):
        try:
            fields = fields_of(payload)
        except (IndexError, ValueError):
            raise UnknownFormat(file) from None
        if kind not in _FIELDS or not fields.keys() <= _FIELDS[kind] or (count == 1 and kind != _CRC):
            raise UnknownFormat(file)
        yield kind, fields, crc, end
    if not count or not _is_torn(data, end):
        raise UnknownFormat(file)


def read_tail(data_dir: Path) -> Tail | None:
    """None if the folder holds no entries. Raises UnknownFormat if that can't be told."""
    files = sorted(data_dir.glob("member/wal/*.wal"))
    if not files:
        if any(data_dir.glob("member/wal/*")):
            raise UnknownFormat(data_dir)
        return None
    tail, me = Tail(files[0]), None
    for file in files[-2:]:  # the newest may have just been started
        for kind, fields, crc, end in _known_records(file):
            tail.file, tail.offset, tail.crc = file, end, crc
            if kind == _METADATA:
                me = fields[1]
            elif kind == _ENTRY:  # it replaces any earlier entries from its index on
                tail.term, tail.index = fields[2], fields[3]
                change = fields_of(fields[4]) if fields.get(1) == _CHANGE_OF_MEMBERS else {}
                tail.changed = max(tail.changed, tail.index if fields.get(1) or not tail.changed else 0)
                tail.is_removed |= (change.get(2), change.get(3)) == (_REMOVE, me)
                if (change.get(2), change.get(3)) == (_ADD_VOTER, me):
                    tail.promoted = tail.index
                elif tail.index <= tail.promoted:
                    tail.promoted = 0
            elif kind == _STATE:
                tail.term_seen = fields[1]
            elif kind == _SNAPSHOT and (fields[2], fields[1]) > (tail.term, tail.index):
                tail.term, tail.index, tail.changed = fields[2], fields[1], fields[1]
    return tail if tail.index else None


def _frame(kind: int, payload: bytes, crc: int) -> bytes:
    """`crc` includes the payload."""
    record = b"\x08" + _varint(kind) + b"\x10" + _varint(crc) + b"\x1a" + _varint(len(payload)) + payload
    padding = -len(record) % 8
    length = len(record) | ((0x80 | padding) << 56 if padding else 0)
    return length.to_bytes(8, "little") + record + bytes(padding)


def rename_member(tail: Tail) -> Tail:
    """Gives the member a new id in each file of a copy's log, and returns the tail as it is then.

    etcd can't restart a log from a member that has been removed, though its records are as good as any. It can from
    one that the log has never heard of, which it then adds. That holds wherever a release keeps its list of members.
    """
    member, running = b"\x08" + _varint(1 << 63 | secrets.randbits(63)), 0
    for file in sorted(tail.file.parent.glob("*.wal")):
        frames = bytearray()
        for kind, payload, crc, _ in _records(file.read_bytes()):
            if kind == _METADATA:
                payload = member + b"\x10" + _varint(fields_of(payload)[2])
            running = (running or crc) if kind == _CRC else google_crc32c.extend(running, payload)
            frames += _frame(kind, payload, running)
        with open(file, "wb") as target:
            target.write(frames)
            target.flush()
            os.fsync(target.fileno())
    return replace(tail, offset=len(frames), crc=running, is_removed=False)


def commit_all(tail: Tail, term: int) -> None:
    """Marks every entry as committed, as a leader elected in `term` would."""
    state = b"\x08" + _varint(term) + b"\x10\x00\x18" + _varint(tail.index)
    with open(tail.file, "r+b") as file:
        size = file.seek(0, os.SEEK_END)
        file.truncate(tail.offset)
        file.seek(tail.offset)
        file.write(_frame(_STATE, state, google_crc32c.extend(tail.crc, state)))
        file.truncate(max(size, file.tell()))
        file.flush()
        os.fsync(file.fileno())
