"""Just enough of etcd's database file to read its pairs, many times quicker than etcd encodes them as JSON.

The file is bbolt's: two meta pages, and a tree of buckets, of which `key` is a tree of all pairs by revision.
It lacks etcd's latest writes, and may be damaged or changing. So what is read here is a hint, to be checked.
"""

from __future__ import annotations

import os
import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from livesteer.log.etcd_client import Pair
from livesteer.log.wal import fields_of

_PAGE = struct.Struct("=QHHI")  # its number, its kind, how many elements it has, and how many more pages it takes
_META = struct.Struct("=16xIII4xQ24xQ")  # magic, version, page size, root page, transaction
_BRANCH_ELEMENT = struct.Struct("=8xQ")  # the child's page
_LEAF_ELEMENT = struct.Struct("=4xIII")  # how far on its key begins, and the sizes of that and the value
_FORMAT, _BRANCH, _LEAF = (0xED0CDAED, 2), 1, 2


def pairs(data: Path) -> Iterator[Pair]:
    """Those in a member's data folder, oldest first, up to the first thing that isn't understood."""
    unreadable = (OSError, ArithmeticError, LookupError, ValueError, struct.error)
    with suppress(*unreadable), open(data / "member/snap/db", "rb", 0) as file:
        first = _META.unpack(file.read(_META.size))
        second = _META.unpack(os.pread(file.fileno(), _META.size, page_bytes := first[2]))
        if not first[:2] == second[:2] == _FORMAT:
            return
        root = max(first, second, key=lambda meta: meta[4])[3]
        (bucket,) = struct.unpack_from("=Q", dict(_walk(file.fileno(), page_bytes, root))[b"key"])
        for _, stored in _walk(file.fileno(), page_bytes, bucket):
            fields = fields_of(stored)
            if not (isinstance(key := fields[1], bytes) and isinstance(value := fields.get(5, b""), bytes)):
                return
            yield Pair(key, value)


def _walk(fd: int, page_bytes: int, root: int) -> Iterator[tuple[bytes, bytes]]:
    """A tree's keys and values. It reads no more than the file has, even if damage has made a loop of it."""
    pages = pages_left = os.fstat(fd).st_size // page_bytes
    stack = [root]
    while stack:
        start = min(wanted := stack.pop(), pages) * page_bytes
        number, kind, count, more = _PAGE.unpack(os.pread(fd, _PAGE.size, start))
        pages_left -= 1 + more
        if number != wanted or kind not in (_BRANCH, _LEAF) or pages_left < 0:
            raise ValueError(f"page {wanted} is not one of a tree")
        page = os.pread(fd, (1 + more) * page_bytes, start)
        elements = [_PAGE.size + index * _LEAF_ELEMENT.size for index in range(count)]
        if kind == _BRANCH:
            stack += [_BRANCH_ELEMENT.unpack_from(page, at)[0] for at in reversed(elements)]
            continue
        for at in elements:
            offset, key_bytes, value_bytes = _LEAF_ELEMENT.unpack_from(page, at)
            middle = at + offset + key_bytes
            yield page[at + offset : middle], page[middle : middle + value_bytes]
