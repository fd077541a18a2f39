"""How far a write fell short of its input.

A rank knows at once of a cell that falls far short. But only the sum of all ranks' `Tally` shows what share of the
whole write is lost, so that is judged where their receipts have been added up.
"""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from operator import add

from msgspec import Struct
from msgspec.structs import astuple, replace

NOTABLE = 0.01  # A write that loses more than this share is partial.
FAINT = 1e-4  # Nearly every sum of floats rounds, so rounding by less than this share is not reported.
_NOISE = 1e-9  # An integral can't be worked out more exactly than to this share.


class Shortfall(Struct, frozen=True, gc=False):
    """Counts of the cells or points that did not get what a write asked for. Those of several ranks add up.

    `asked` and `changed` are totals over those cells alone. They are sums of increments where a sum
    fell short, and integrals at an array's edge.
    """

    clipped: int = 0  # The field's limit stopped the sum.
    rounded: int = 0  # The field's type changed the increment.
    nonfinite: int = 0  # The old value is NaN or infinite, and so it stayed.
    straddling: int = 0  # The edge of a scattered array runs through the cell.
    asked: float = 0.0
    changed: float = 0.0
    lacking: int = 0  # The gather that was put back has no value for the cell, and so it stayed.
    hidden: int = 0  # It was written, but lies under finer cells, and the region holds none of those nearby.
    gaps: int = 0  # The region runs through the cell, but is too thin there to hold a centre.

    def __add__(self, other: Shortfall | None) -> Shortfall:
        if other is None:
            return self
        return Shortfall(*[getattr(self, name) + getattr(other, name) for name in self.__struct_fields__])

    __radd__ = __add__

    def __str__(self) -> str:
        causes = [
            (self.clipped, "stopped at the field's limit"),
            (self.rounded, "rounded it, since the field's type is too coarse for so small a change"),
            (self.nonfinite, "held no finite number to add to or compare with"),
            (self.straddling, "lay across the array's edge, so pad a source with zeros, or resample as a surface"),
            (self.lacking, "stayed, since the gather has none there"),
            (self.hidden, "can't be seen, since the region misses the finer cells above, so widen it"),
            (self.gaps, "stayed where the region slips between centres, so widen it, or write along a line"),
        ]
        listed = "; ".join(f"{count} {'value' if count == 1 else 'values'} {cause}" for count, cause in causes if count)
        totals = f". Together they got {self.changed:.6g} of the {self.asked:.6g} that was asked"
        return listed + totals if self.asked or self.changed else listed


class Tally(Struct, frozen=True, array_like=True, gc=False):
    """What one write has lost on some ranks, however little."""

    part: int = 0  # This is its place in its group, if it has one.
    straddling: int = 0  # So many cells on an array's edge
    edge_asked: float = 0.0  # were to get this integral,
    edge_changed: float = 0.0  # and have got this.
    misplaced: float = 0.0  # The difference is this share of the array's. A gain is negative.
    rounded: int = 0  # So many sums
    sums_asked: float = 0.0  # were to add this much,
    sums_changed: float = 0.0  # and have added this much.
    missing: float = 0.0  # They are off by so much in all,
    size: float = 0.0  # and the write's increments have this size in all. Both are weighted by the cells' areas.

    def __add__(self, other: Tally | None) -> Tally:
        if other is None:
            return self
        return Tally(self.part, *map(add, astuple(self)[1:], astuple(other)[1:]))

    @property
    def is_notable(self) -> bool:
        return abs(self.misplaced) + self._share_rounded > NOTABLE + _NOISE

    @property
    def shortfall(self) -> Shortfall | None:
        found = None
        if abs(self.misplaced) > _NOISE:
            found += Shortfall(straddling=self.straddling, asked=self.edge_asked, changed=self.edge_changed)
        if self._share_rounded > FAINT:
            found += Shortfall(rounded=self.rounded, asked=self.sums_asked, changed=self.sums_changed)
        return found

    @property
    def _share_rounded(self) -> float:
        return self.missing / self.size if self.size else 0.0


def added_up(tallies: Iterable[Tally]) -> tuple[Tally, ...]:
    """One for each part, in order. One write's gain must not hide another's loss."""
    by_part: dict[int, Tally] = {}
    for it in tallies:
        by_part[it.part] = it + by_part.get(it.part)
    return tuple([it for _, it in sorted(by_part.items())])


def shortfall_of(known: Shortfall | None, tallies: Sequence[Tally]) -> Shortfall | None:
    """`known` is what the ranks have found at once. A tally adds to that only a notable loss of another kind.

    What they have found at an edge is an estimate, so what has been measured there takes its place.
    """
    found, total = known, sum(tallies, Tally())
    if known and known.straddling and total.straddling and not (known.rounded or known.clipped or known.nonfinite):
        found = replace(known, straddling=total.straddling, asked=total.edge_asked, changed=total.edge_changed)
    for it in tallies:
        is_news = not known or (it.is_notable and not (known.straddling or known.rounded or known.clipped))
        if is_news and it.shortfall:
            found = it.shortfall + found
    return found
