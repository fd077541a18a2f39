"""The view of a parameters object."""

from __future__ import annotations

from typing import Any

from livesteer.model.params import check
from livesteer.model.pieces import ParametersPieces
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import Plan, Result
from livesteer.views import formats
from livesteer.views.common import QUERY_S, PartsView
from livesteer.wire import codec


class Values(PartsView):
    """The parameters' values."""

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        # Every rank holds the same values, so the answer of any one node is whole.
        return Plan(check(spec, self.params, args), None, 1, 4 * QUERY_S)

    def answer(self, pieces: ParametersPieces, args: dict[str, Any]) -> tuple[Any, int]:
        return (formats.part(formats.SAME, codec.encode(dict(pieces.values))), 1) if pieces.count else (None, 0)

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        parts = formats.parts(partials, formats.SAME)
        value = codec.decode(parts[0][formats.PART.size :]) if parts else {}
        return {"value": value, "units": {name: param.unit for name, param in spec.params.items()}}
