"""Adds up children's receipts, so that a parent holds one for each command however many nodes are below it."""

from __future__ import annotations

from collections.abc import Callable, Iterable

from livesteer.frames.receipts import KEPT
from livesteer.model import bits
from livesteer.tree.children import Children
from livesteer.wire.receipts import Receipt, Receipts, Rewind

Key = tuple[int, int]  # A key is a receipt's series and number.
_HELD_MAX = 2 * sum(KEPT)


class ReceiptSums:
    """Each rank is counted once: a receipt that overlaps the sum so far is left out. A rewind then starts afresh."""

    def __init__(self, children: Children) -> None:
        self.held: dict[Key, tuple[int, Receipt]] = {}  # Each sum is kept with the ranks that have been added.
        self._children = children
        self._attempt = 0

    def take(self, message: Receipts) -> list[Key]:
        self.follow_attempt()
        if message.attempt != self._attempt:
            return []
        ranks = bits.unpack(message.ranks)
        keys = []
        for receipt in message.receipts:
            keys.append(key := (receipt.series, receipt.number))
            added, total = self.held.get(key, (0, receipt))
            if not added & ~ranks:
                self.held[key] = ranks, receipt
            elif not added & ranks:
                total.absorb(receipt)
                self.held[key] = added | ranks, total
        while len(self.held) > _HELD_MAX:
            del self.held[next(iter(self.held))]
        return keys

    def follow_attempt(self) -> None:
        if self._attempt != self._children.attempt:
            self._attempt = self._children.attempt
            self.held = {}

    def rewind(self, message: Rewind) -> None:
        """Ask every child again."""
        if not message.last:  # What is held may be from a node that has been lost since.
            self.held.clear()
        for child in self._children.current:
            child.link.send(message)


class ReceiptRelay:
    """A station's part: it passes a sum on as soon as every rank that it can hear is in it."""

    def __init__(self, children: Children, send_up: Callable[[Receipts], None]) -> None:
        self._children = children
        self._send_up = send_up
        self._sums = ReceiptSums(children)
        self._ending = 0  # The sums of this attempt wait for nobody.

    def rewind(self, message: Rewind) -> None:
        self._sums.rewind(message)
        if message.last:
            self._ending = message.attempt
            self.roster_changed()

    def take(self, message: Receipts) -> None:
        self._pass_on(self._sums.take(message))

    def roster_changed(self) -> None:
        self._sums.follow_attempt()
        self._pass_on(list(self._sums.held))

    def _pass_on(self, keys: Iterable[Key]) -> None:
        held = self._sums.held
        heard = 0
        for child in self._children.current if self._ending != self._children.attempt else ():
            heard |= child.heard
        ready: dict[int, list[Receipt]] = {}
        for key in keys:
            if key in held and not heard & ~held[key][0]:
                ranks, receipt = held.pop(key)
                ready.setdefault(ranks, []).append(receipt)
        for ranks, receipts in ready.items():
            self._send_up(Receipts(self._children.attempt, bits.pack(ranks), receipts))
