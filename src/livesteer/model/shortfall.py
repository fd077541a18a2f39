"""How far a write fell short of its input."""

from __future__ import annotations

from msgspec import Struct


class Shortfall(Struct, frozen=True, gc=False):
    """Counts of the cells or points that did not get what a write asked for. Those of several ranks add up.

    `asked` and `changed` are totals over those cells alone. They are sums of increments where a sum
    fell short, and integrals at an array's edge.
    """

    clipped: int = 0  # The field's limit stopped the sum.
    rounded: int = 0  # The field's type changed the increment by more than 1%.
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
        return listed + totals * bool(self.asked or self.changed)
