"""Merging maxima and sums, for meshes and point sets alike.

A partial answer is [body, count of non-finite values, place of the first, count of finer patches]. A place is a
list that sorts the same way whoever holds it, so ties never depend on placement.
"""

from __future__ import annotations

import math
from typing import Any

from livesteer.model.spec import ObjectSpec
from livesteer.model.view import View


def pair(terms: list[float]) -> list[float]:
    """A sum, and what rounding took from it. Adding pairs gives the same total in any order, to about 30 digits."""
    try:
        total = math.fsum(terms)
        return [total, math.fsum([*terms, -total])]
    except (OverflowError, ValueError):
        return [sum(terms), 0.0]


class Tally(View):
    in_ranks = True

    def combine(self, bodies: list[Any]) -> Any:
        raise NotImplementedError

    def report(self, spec: ObjectSpec, body: Any) -> dict[str, Any]:
        raise NotImplementedError

    def place(self, spec: ObjectSpec, place: list[Any] | None) -> dict[str, Any]:
        """A place as clients are told it: `position`, and whatever else names it."""
        raise NotImplementedError

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        if len(partials) == 1:
            return partials[0]
        bodies, bad, first_bad, finer = [], 0, None, 0
        for body, count, place, patches in partials:
            if body is not None:
                bodies.append(body)
            if count and (first_bad is None or place < first_bad):
                first_bad = place
            bad, finer = bad + count, finer + patches
        return [self.combine(bodies) if bodies else None, bad, first_bad, finer]

    def finish(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], whole: bool) -> Any:
        body, bad, first_bad, _ = Tally.merge(self, partials, args)
        result = self.report(spec, body)
        result["nonfinite"] = bad
        result["nonfinite_position"] = self.place(spec, first_bad)["position"]
        result["unit"] = spec.fields[args["field"]].unit
        return result


class Extreme(Tally):
    """The body is [-sign * value, *place], so the least body wins."""

    sign = 1

    def combine(self, bodies: list[Any]) -> Any:
        return min(bodies)

    def report(self, spec: ObjectSpec, body: Any) -> dict[str, Any]:
        return {"value": body and -self.sign * body[0] + 0, **self.place(spec, body and body[1:])}


class Total(Tally):
    """The body is the count, then pairs: the weighted sum, the weights' sum and the plain sum."""

    average = False

    def combine(self, bodies: list[Any]) -> Any:
        pairs = [pair([term for body in bodies for term in body[index]]) for index in (1, 2, 3)]
        return [sum(body[0] for body in bodies), *pairs]

    def report(self, spec: ObjectSpec, body: Any) -> dict[str, Any]:
        count, weighted, weight, plain = (body[0], *map(sum, body[1:])) if body else (0, 0.0, 0.0, 0.0)
        value = weighted if not self.average else weighted / weight if weight else None
        return {"value": value, "count": count} | ({"area": weight, "plain": plain} if spec.kind == "mesh" else {})
