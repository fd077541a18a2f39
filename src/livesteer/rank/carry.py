"""Small entries ride in the ballot, so that ranks which voted before an entry was staged can apply it all the same.

Each rank that holds entries beyond the frontier writes them out in order, each from a whole word: its length, its short
hash, the negative of that, and its body. The other words are infinite. A minimum then leaves the longest of these
lists. An entry that can't ride has a length of 0, which ends the list, as do hashes that differ.
"""

from __future__ import annotations

import struct
from collections.abc import Iterable
from math import inf

import numpy as np

from livesteer.model.entries import Entry, chain, short_hash
from livesteer.rank.ledger import may_have_blobs

WORDS_MAX = 256
_ROOM = ((0.1, WORDS_MAX), (0.01, 64))  # from a step's seconds; a stock write takes about 30 words
_HEAD, _BYTES = 3, 7
_TOP = b"\x40"  # with this highest byte, any seven others make a positive, normal float


def room(step_s: float) -> int:
    """The words that every ballot has for entries. Where steps are short, the next boundary comes soon enough."""
    return next((words for from_s, words in _ROOM if step_s >= from_s), 0)


def write(words: np.ndarray, entries: Iterable[Entry]) -> None:
    listed: list[float] = []
    for entry in entries:
        body, count = entry.body, -(-len(entry.body) // _BYTES)
        if len(listed) + _HEAD + count > len(words) or may_have_blobs(body):
            listed += [0.0] * (len(listed) < len(words))
            break
        data, padded, digest = bytearray(_TOP * (8 * count)), body.ljust(_BYTES * count), short_hash(entry.hash)
        for place in range(_BYTES):
            data[place::8] = padded[place::_BYTES]
        listed += (len(body), digest, -digest, *struct.unpack(f"<{count}d", data))
    words[: len(listed)] = listed


def read(words: np.ndarray, index: int, digest: bytes) -> list[Entry]:
    """The entries that follow the one with this index and hash. Every rank finds the same."""
    entries: list[Entry] = []
    listed, at = words.tolist(), 0
    while at + _HEAD < len(listed):
        size, least, most = listed[at : at + _HEAD]
        if not 0 < size < inf or least != -most:
            break
        count = -(-int(size) // _BYTES)
        at += _HEAD + count
        data = bytearray(struct.pack(f"<{count}d", *listed[at - count : at]))
        del data[_BYTES::8]
        body = bytes(data[: int(size)])
        if short_hash(digest := chain(digest, body)) != least:
            break
        entries.append(Entry(index + len(entries) + 1, body, digest))
    return entries
