"""Small entries ride in the ballot, so that ranks which voted before an entry was staged can apply it all the same.

Each rank that holds entries beyond the frontier writes them out in order, each from a whole word: its length, its short
hash, the negative of that, and its body. The other words are infinite. A minimum then leaves the longest of these
lists. An entry that can't ride has a length of 0, which ends the list, as do hashes that differ.
"""

from __future__ import annotations

import numpy as np

from livesteer._native import load_entries, unload_entries
from livesteer.model.entries import Entry, chain, short_hash
from livesteer.rank.log.ledger import BLOB_KEY, Ledger

WORDS_MAX = 256
_ROOM = ((0.1, WORDS_MAX), (0.01, 64))  # from a step's seconds; a built-in write takes about 30 words


def room(step_s: float) -> int:
    """The words that every ballot has for entries. Where steps are short, the next boundary comes soon enough."""
    return next((words for from_s, words in _ROOM if step_s >= from_s), 0)


def write(words: np.ndarray, ledger: Ledger, after: int) -> None:
    load_entries(words, ledger.pending, max(after - ledger.applied, 0), BLOB_KEY)


def take(words: np.ndarray, ledger: Ledger, after: int, wanted: bool) -> list[Entry]:
    """Empty the words. If they are wanted, every rank finds the same entries."""
    entries: list[Entry] = []
    for body, short in unload_entries(words, wanted):
        digest = chain(entries[-1].hash if entries else ledger.hash_at(after), body)
        if short_hash(digest) != short:
            break
        entries.append(Entry(after + len(entries) + 1, body, digest))
    return entries
