"""The view of a parameters object."""

from __future__ import annotations

from typing import Any

from livesteer.model.params import check
from livesteer.model.pieces import ParametersPieces
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import Plan, View
from livesteer.views.common import QUERY_S


class Values(View):
    """The parameters' values."""

    in_ranks = True

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        # Every rank holds the same values, so the answer of any one node is whole.
        return Plan(check(spec, self.params, args), None, 1, QUERY_S)

    def answer(self, pieces: ParametersPieces, args: dict[str, Any]) -> tuple[Any, int]:
        return (dict(pieces.values), 1) if pieces.count else (None, 0)

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        return partials[0]

    def finish(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], whole: bool) -> dict[str, Any]:
        return {"value": partials[0] if partials else {}, "units": {name: p.unit for name, p in spec.params.items()}}
