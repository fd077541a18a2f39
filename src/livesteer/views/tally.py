"""Maxima and sums as clients are told them, for meshes and point sets alike. native/tallies.c does the merging."""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import Any, ClassVar

from livesteer import _native
from livesteer.model.spec import Field, ObjectSpec
from livesteer.views import formats
from livesteer.views.common import PartsView

_BLANK = (0,) * 12 + (-math.inf,) + (0.0,) * 7


class Totals:
    """One question's tallies, merged. Each of `best`, `weighted`, `weight` and `plain` is a number in two parts."""

    __slots__ = ("area", "bad", "bad_at", "best", "best_at", "count", "fingerprint", "plain", "weight", "weighted")

    def __init__(self, partials: list[Any]) -> None:
        part = next(formats.parts([_native.condense(partials)], formats.TALLY), None)
        it: Sequence[Any] = _BLANK if part is None else formats.TALLY_BODY.unpack(part)
        self.count, self.bad, self.area, self.fingerprint = it[:4]
        self.best_at, self.bad_at = it[4:8], it[8:12]
        self.best, self.weighted, self.weight, self.plain = it[12:14], it[14:16], it[16:18], it[18:]


def exactly(field: Field, pair: Sequence[float]) -> float:
    """An int for a field of integers, unless that needs over 64 bits, which no message can carry."""
    whole = int(pair[0]) + int(pair[1]) if formats.is_whole(field) else None
    return whole if whole is not None and -(1 << 63) <= whole < 1 << 64 else pair[0] + pair[1]


class Reduction(PartsView):
    sign: ClassVar[int] = 0  # 1 for a maximum, -1 for a minimum

    def place(self, spec: ObjectSpec, place: Sequence[int] | None) -> dict[str, Any]:
        """A place as clients are told it: `position`, and whatever else names it."""
        raise NotImplementedError

    def extreme(self, spec: ObjectSpec, field: Field, tally: Totals) -> dict[str, Any]:
        value = exactly(field, [self.sign * it + 0 for it in tally.best]) if tally.count else None
        return {"value": value, **self.place(spec, tally.best_at if tally.count else None)}

    def spoilt(self, spec: ObjectSpec, tally: Totals) -> dict[str, Any]:
        position = self.place(spec, tally.bad_at)["position"] if tally.bad else None
        return {"nonfinite": tally.bad, "nonfinite_position": position}
