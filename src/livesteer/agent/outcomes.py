"""Reads the receipts of a node's ranks, and adds them up into one for each command."""

from __future__ import annotations

from livesteer.agent.frames import NodeFrames
from livesteer.frames.fence import fence
from livesteer.frames.receipts import KEPT
from livesteer.wire.receipts import SERIES, Receipt, Receipts, Rewind


class ReceiptReader:
    """It sends each receipt once. If one is lost on its way, a gateway asks for it again."""

    def __init__(self, frames: NodeFrames) -> None:
        self._frames = frames
        self._attempt = 0
        self._sent = [0, 0]

    def rewind(self, message: Rewind) -> None:
        if message.attempt == self._frames.attempt:
            self._attempt, self._sent = message.attempt, list(message.after)

    def has_more(self) -> bool:
        """False if `take` has nothing to return."""
        frames = self._frames
        return frames.attempt != self._attempt or frames.readers[0].control.receipts.newest.tolist() != self._sent

    def take(self) -> Receipts | None:
        """The receipts that all of the node's ranks have written since the last call."""
        frames = self._frames
        if frames.attempt != self._attempt:
            self._attempt, self._sent = frames.attempt, [0, 0]
        if not frames.readers or not self.has_more():
            return None
        rings = [reader.control.receipts for reader in frames.readers]
        newest = [min([ring.newest[series] for ring in rings], default=0) for series in SERIES]
        if newest == self._sent:
            return None
        fence()
        sums: list[Receipt] = []
        for series, last in enumerate(newest):
            for number in range(max(self._sent[series], last - KEPT[series]) + 1, last + 1):
                if total := _add([ring.read(series, number) for ring in rings]):
                    sums.append(total)
        self._sent = newest
        return Receipts(frames.attempt, frames.ranks, sums) if sums else None


def _add(receipts: list[Receipt | None]) -> Receipt | None:
    total, *others = receipts
    for other in others:
        if total is None or other is None:
            return None
        total.absorb(other)
    return total
