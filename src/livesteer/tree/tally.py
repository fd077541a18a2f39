"""The answers to one question, as they come in from children."""

from __future__ import annotations

from collections.abc import Callable
from typing import TYPE_CHECKING

from msgspec import Raw

from livesteer.model import bits
from livesteer.wire.tree import Ask, More, Part

if TYPE_CHECKING:
    from livesteer.tree.children import Child


class Tally:
    """Each rank is counted once. A part that overlaps those before it is left out, and the tally marked `lost`."""

    __slots__ = (
        "area",
        "ask",
        "cost_s",
        "error",
        "expected",
        "expires_at",
        "found",
        "late",
        "lingering",
        "lost",
        "on_news",
        "partials",
        "ranks",
    )

    def __init__(self, ask: Ask, expires_at: float, on_news: Callable[[Tally], None]) -> None:
        self.ask, self.expires_at, self.on_news = ask, expires_at, on_news
        self.expected: set[Child] = set()
        self.late: set[Child] = set()  # silent, or waiting for a child that is
        self.lingering: tuple[Child, ...] = ()
        self.partials: list[Raw] = []
        self.ranks = self.area = 0
        self.found = self.lost = False
        self.error = ""
        self.cost_s = 0.0

    @property
    def proved(self) -> bool:
        """Whether the areas show that nothing can be missing."""
        return self.found and self.ask.needed is not None and self.area >= self.ask.needed

    @property
    def more(self) -> More:
        if self.proved or self.error:
            return More.NOTHING
        return More.EXPECTED if self.expected else More.FROM_SILENT if self.late else More.NOTHING

    @property
    def stranded(self) -> bool:
        """Whether every child still expected is quiet, or has said that it waits only for some that are."""
        return all(child.quiet or child in self.lingering for child in self.expected)

    def suspect(self, since: float) -> None:
        """Take those that still owe a part, and have sent none at all since then, for quiet."""
        for child in self.expected:
            child.quiet |= max(child.answered_at, child.rested_at) < since and child not in self.lingering

    def add(self, child: Child, part: Part) -> None:
        if part.more == More.EXPECTED:
            self.lingering += (child,) * part.stranded
        else:
            self.expected.discard(child)
            if part.more == More.NOTHING:
                self.late.discard(child)
            else:
                self.late.add(child)
        ranks = bits.unpack(part.ranks)
        self.lost |= part.lost
        if ranks & self.ranks:
            self.lost = True
            return
        self.ranks |= ranks
        self.partials += part.partials
        self.area += part.area
        self.found |= part.found
        if part.error and not self.error:
            self.error = part.error
        self.cost_s = max(self.cost_s, part.cost_s)
