"""What became of entries.

That is a question, which goes through the tree like any other view. But asking wakes every agent, so reports bring
receipts for the usual case: a few entries, nothing raised, and every rank heard.
"""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.frames.control import FATES
from livesteer.model import bits
from livesteer.model.entries import ONLY_HERE, Outcome
from livesteer.model.view import View
from livesteer.wire.tree import Receipt

PATH = "livesteer.tree.outcomes:Outcomes"
RECEIPTS_MAX = 16  # in a report
_RANKS_NAMED_MAX = 64


class Outcomes(View):
    """A partial has columns `hash`, `step` and `pieces`, a bit for each fate seen in `fates`, and `troubles`:
    [index, rank, text] wherever a check or a handler raised."""

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        troubles: dict[int, list[Any]] = {}
        for trouble in sorted(trouble for partial in partials for trouble in partial["troubles"]):
            troubles.setdefault(trouble[0], []).append(trouble)
        return {
            "hash": partials[0]["hash"],
            "step": partials[0]["step"],
            "pieces": np.sum([partial["pieces"] for partial in partials], axis=0, dtype=np.int64),
            "fates": np.bitwise_or.reduce([partial["fates"] for partial in partials]),
            "troubles": [trouble for found in troubles.values() for trouble in found[:_RANKS_NAMED_MAX]],
        }


def add_receipts(kept: list[dict[int, Receipt]], after: int, last: int) -> list[Receipt]:
    """Sums over children, for the entries up to `last`. There are none if any rank would be counted twice."""
    sums = []
    for index in range(after + 1, last + 1):
        ranks = pieces = fates = 0
        found = [receipts[index] for receipts in kept if index in receipts]
        for receipt in found:
            if ranks & (theirs := bits.unpack(receipt.ranks)):
                return []
            ranks, pieces, fates = ranks | theirs, pieces + receipt.pieces, fates | receipt.fates
        if found:
            sums.append(Receipt(index, bits.pack(ranks), found[0].hash, found[0].step, pieces, fates))
    return sums


def as_partial(receipts: list[Receipt]) -> dict[str, Any]:
    columns = ("hash", "step", "pieces", "fates")
    return {name: np.array([getattr(it, name) for it in receipts]) for name in columns} | {"troubles": []}


def read_outcomes(merged: dict[str, Any], after: int, whole: bool) -> list[Outcome]:
    """If some ranks weren't heard, an entry that met no target on the others may have met one there.

    Its handler may also have raised there, so the list then ends before an entry that the ranks have yet to compare.
    """
    outcomes = []
    troubles: dict[int, list[tuple[int, str]]] = {}
    for index, rank, text in merged["troubles"]:
        troubles.setdefault(index, []).append((rank, text))
    columns = zip(merged["step"].tolist(), merged["pieces"].tolist(), merged["fates"].tolist(), strict=True)
    order = ("skipped", "rejected", "failed", "failed elsewhere", "applied", "deleted")
    for index, (step, pieces, fates) in enumerate(columns, after + 1):
        if whole:
            fates |= fates >> ONLY_HERE
        fate: Any = next((fate for fate in order if fates >> FATES.index(fate) & 1), None)
        if fate is None:
            break
        found = troubles.get(index, [])
        error = next((text for _, text in found if text), "")
        if fate == "failed elsewhere":
            fate, error = "failed", "the handler raised on a rank that could not be asked"
        if fate == "deleted" and not whole:
            error = "no reachable rank had the target; ranks that could not be asked may have applied it"
        outcomes.append(Outcome(index, step, fate, pieces if whole else None, tuple(rank for rank, _ in found), error))
    return outcomes
