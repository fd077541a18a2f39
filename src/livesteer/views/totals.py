"""One reduction for each of many polygons, all from one step.

Checking and placing hundreds of polygons takes a gateway far longer than any other query. So a thread does that, and
the plan is kept for the next time.
"""

from __future__ import annotations

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, ClassVar

import numpy as np
from msgspec.structs import replace

from livesteer.model import features
from livesteer.model.coordinates import brief
from livesteer.model.errors import BadRequest, Overloaded
from livesteer.model.expressions import WHOLE_END
from livesteer.model.params import check
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.view import Plan, load_view
from livesteer.views import builtin_views
from livesteer.views.common import FIELD, WHERE
from livesteer.views.several import Several

_KEPT_MAX, _KEPT_CHARS_MAX = 64, 4 * features.TEXT_BYTES_MAX
_WAITING_MAX = 8
_VIEWS = ("sum", "mean", "max", "min", "area")
_COLUMNS = ("value", "area", "count", "nonfinite")


class Totals(Several):
    """A row for each polygon of a layer, such as districts, with its sum, mean, max, min or area."""

    params: ClassVar = {
        "regions": Param(type="features", required=True, doc="A GeoJSON FeatureCollection."),
        "field": replace(FIELD, required=False, nullable=True),
        "how": Param(type="str", nullable=True, choices=_VIEWS, doc="The sum by default, or with no field the area."),
        "where": WHERE,
        "by": Param(type="str", nullable=True, doc="The property that names each row; otherwise its id or place."),
    }
    plans_slowly = True

    def __init__(self) -> None:
        self._planner = ThreadPoolExecutor(1, "totals")
        self._kept: dict[tuple[Any, ...], tuple[ObjectSpec, Future[Plan]]] = {}  # Each keeps its declaration alive.

    def is_ready(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> bool:
        return self._planning(spec, args, nodes).done()

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        planning = self._planning(spec, args, nodes)
        if error := planning.exception():
            raise error.with_traceback(None)
        return planning.result()

    def _planning(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Future[Plan]:
        args, kept = check(spec, self.params, args), self._kept
        key = *args.values(), id(spec), nodes
        if key not in kept and sum([not planning.done() for _, planning in kept.values()]) >= _WAITING_MAX:
            raise Overloaded("the gateway is still reading the polygons of other totals", 1.0)
        kept[key] = kept.pop(key) if key in kept else (spec, self._planner.submit(self._plan_each, spec, args, nodes))
        while len(kept) > _KEPT_MAX or sum([len(text) for text, *_ in kept]) > _KEPT_CHARS_MAX:
            kept.pop(next(iter(kept)))[1].cancel()
        return kept[key][1]

    def _plan_each(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        path = builtin_views(spec.kind)[_view_in(args)].path
        names, plans = for_each_feature(spec, args, lambda _, own: load_view(path).plan(spec, own, nodes))
        return self.together(_shared(args) | {"names": names}, path, plans)

    def combine(self, spec: ObjectSpec, results: list[dict[str, Any]], args: dict[str, Any]) -> dict[str, Any]:
        return table(spec, args["names"], results)


def for_each_feature(
    spec: ObjectSpec, args: dict[str, Any], work: Callable[[str, dict[str, Any]], Any]
) -> tuple[list[str], list[Any]]:
    """The features' names, and what `work` makes of each one's view and arguments."""
    view, shared, names, made = _view_in(args), _shared(args), [], []
    west, east, beyond = spec.domain[0], spec.domain[spec.dim], 1 + 2 * max(map(abs, spec.domain))
    nowhere = work(view, shared | {"region": [west, beyond, east, 2 * beyond]})
    for name, region in features.read(args["regions"], args["by"]):
        names.append(name)
        try:
            made.append(work(view, shared | {"region": region}) if region else nowhere)
        except BadRequest as error:
            raise BadRequest(f"feature {brief(name)}: {error}") from None
    return names, made


def table(spec: ObjectSpec, names: list[str], results: list[dict[str, Any]]) -> dict[str, Any]:
    if any(type(it["value"]) is int and abs(it["value"]) > WHOLE_END for it in results):
        raise BadRequest("totals are float64, which would round whole numbers beyond 2^53; ask about each region")
    columns: dict[str, Any] = {"name": names}
    for key in [it for it in _COLUMNS if all(it in result for result in results)]:
        columns[key] = np.array([it[key] for it in results], float if key in ("value", "area") else np.int64)
    if "position" in results[0]:
        columns["position"] = np.array([it["position"] or [None] * spec.dim for it in results], float)
    return {"value": columns, "units": {"value": results[0]["unit"]}}


def _view_in(args: dict[str, Any]) -> str:
    return args["how"] or ("area" if args["field"] is None else "sum")


def _shared(args: dict[str, Any]) -> dict[str, Any]:
    return {name: args[name] for name in ("field", "where") if args[name] is not None}
