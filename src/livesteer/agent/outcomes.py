"""Reads what became of entries from the ranks' rings: as receipts for a few, or as the answer to a question."""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.agent.frames import NodeFrames
from livesteer.frames import control
from livesteer.frames.fence import fence
from livesteer.frames.reader import RankReader
from livesteer.model import bits
from livesteer.tree.outcomes import RECEIPTS_MAX
from livesteer.wire import tree

_TROUBLED = [control.FATES.index("failed"), control.FATES.index("rejected")]
_TROUBLED_BITS = sum(1 << fate for fate in _TROUBLED)


def read_receipts(frames: NodeFrames, after: int, last: int) -> list[tree.Receipt]:
    """All ranks must have applied `last`. For so few rows, NumPy's calls would cost more than they save."""
    if not 0 < last - after <= RECEIPTS_MAX:
        return []
    fence()
    receipts = []
    for index in range(after + 1, last + 1):
        pieces = fates = 0
        for reader in frames.readers:
            digest, step, own_pieces, fate = reader.control.outcomes.item(index % control.OUTCOME_RING)
            pieces, fates = pieces + own_pieces, fates | 1 << fate
        if not fates & _TROUBLED_BITS:
            receipts.append(tree.Receipt(index, frames.ranks, digest, step, pieces, fates))
    return [] if _overwritten(frames.readers, after) else receipts


def answer_outcomes(frames: NodeFrames, ask: tree.Ask, args: dict[str, Any]) -> tuple[Any, bytes]:
    after, last = args["after"], args["last"]
    oldest = last - control.OUTCOME_RING // 2
    readers = [it for it in frames.readers if last <= it.ints[control.APPLIED] and after >= oldest]
    fence()
    places = np.arange(after + 1, last + 1) % control.OUTCOME_RING
    rows = [reader.control.outcomes.take(places).tobytes() for reader in readers]
    if not rows or _overwritten(readers, after):
        return None, b""
    table = np.frombuffer(b"".join(rows), readers[0].control.outcomes.dtype).reshape(len(rows), -1)
    fates = np.bitwise_or.reduce(1 << table["fate"])
    troubled = any(seen & _TROUBLED_BITS for seen in fates.tolist())
    partial = {
        "hash": table["hash"][0],
        "step": table["step"][0],
        "pieces": table["pieces"].sum(axis=0, dtype=np.int64),
        "fates": fates,
        "troubles": _troubles(readers, table["fate"], after) if troubled else [],
    }
    return partial, bits.pack(bits.of(reader.rank for reader in readers))


def _overwritten(readers: list[RankReader], after: int) -> bool:
    fence()
    return any(reader.ints[control.APPLIED] - after >= control.OUTCOME_RING for reader in readers)


def _troubles(readers: list[RankReader], fates: np.ndarray, after: int) -> list[Any]:
    troubles = []
    for which, place in np.argwhere(np.isin(fates, _TROUBLED)).tolist():
        reader, index = readers[which], after + 1 + place
        text = reader.control.read_error(index)
        if text or fates[which, place] == _TROUBLED[0]:
            troubles.append([index, reader.rank, text])
    return troubles
