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

    __slots__ = ("_all", "area", "bad", "best", "best_at", "count", "fingerprint")

    def __init__(self, partials: list[Any]) -> None:
        found = formats.parts(partials, formats.TALLY)
        if len(found) > 1:
            found = [_native.condense(found)]
        it = self._all = formats.TALLY_BODY.unpack(found[0]) if found else _BLANK
        self.count, self.bad, self.area, self.fingerprint = it[:4]
        self.best_at, self.best = it[4:8], it[12:14]

    bad_at = property(lambda self: self._all[8:12])
    weighted = property(lambda self: self._all[14:16])
    weight = property(lambda self: self._all[16:18])
    plain = property(lambda self: self._all[18:])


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
        if not tally.count:
            return {"value": None, **self.place(spec, None)}
        sign, (value, rest) = self.sign, tally.best
        return {"value": exactly(field, (sign * value + 0, sign * rest + 0)), **self.place(spec, tally.best_at)}

    def spoilt(self, spec: ObjectSpec, tally: Totals) -> dict[str, Any]:
        position = self.place(spec, tally.bad_at)["position"] if tally.bad else None
        return {"nonfinite": tally.bad, "nonfinite_position": position}
