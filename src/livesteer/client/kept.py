"""A kept map, and the built-in views of it, which are worked out here with NumPy.

The map stands for a mesh of one level, whose cells are its samples. So the views' own code checks the arguments and
words the results, and only the reading of cells, which ranks do in C, is this module's.
"""

from __future__ import annotations

import copy
from collections.abc import Callable
from functools import cache, cached_property
from types import SimpleNamespace
from typing import Any, cast

import numpy as np
from msgspec.structs import replace

from livesteer.client import arguments
from livesteer.client.reply import Reply
from livesteer.model import crs, params
from livesteer.model.coordinates import brief
from livesteer.model.errors import BadRequest
from livesteer.model.expressions import Formula, names_float32, resolve
from livesteer.model.grid import grid_of
from livesteer.model.programs import Program
from livesteer.model.region import Region
from livesteer.model.spec import Field, ObjectSpec, Param, ViewSpec
from livesteer.model.topology import equal_area
from livesteer.model.view import load_view
from livesteer.views import builtin_views, sampling, totals, window
from livesteer.views.common import condition
from livesteer.views.reductions import OverCells
from livesteer.wire import api

VALUE = "value"
POINTS_MAX = 1_000_000  # of one probe
_NAMES = ("probe", "line", "window", "max", "min", "sum", "mean", "area", "totals")
_FOR_LINKS = ("packed", "dtype", "tolerance", "axis", "offset")  # These parameters mean nothing for a map in memory.
_BLOCK_SAMPLES = 1 << 13  # An expression keeps an array of so many for each of its numbers and operations.


@cache
def views() -> dict[str, ViewSpec]:
    """Those that a kept map has."""
    return {
        name: replace(view, params={key: it for key, it in view.params.items() if key not in _FOR_LINKS})
        for name, view in builtin_views("mesh").items()
        if name in _NAMES
    }


def params_of(view: str) -> dict[str, Param]:
    if view not in views():
        raise BadRequest(f"a kept map has no view {brief(view)}; {params.offer('views', views())}")
    return views()[view].params


def _method(view: str) -> Callable[..., Reply]:
    def method(self: Kept, /, *args: Any, **named: Any) -> Reply:
        return self.query(view, *args, **named)

    method.__name__, method.__doc__ = view, views()[view].doc
    return method


class Kept(Reply):
    """One map of a track, or of a record of a window. It is held here, so its `step` and `time` never change.

    It is a window's reply, which also has a mesh's views `probe`, `line`, `window`, `max`, `min`, `sum`, `mean`, `area`
    and `totals`. Their cells are its samples. Their `field` is "value" by default, and an extreme also has "when".
    """

    def __init__(self, answer: api.Reply, spec: ObjectSpec) -> None:
        result = answer.result
        super().__init__(answer, spec, api.KEPT, {"field": result["name"], "axis": result.get("axis", "z")})
        self._answer = answer
        if np.ndim(result.get(VALUE, 0)) != 2 or "extent" not in result:
            raise BadRequest(f"the replies of {result['name']!r} are no maps; read them with recorded")
        self._arrays = {VALUE: result[VALUE]} | (
            {"when": result["when"]} if result.get("how") in ("max", "min") else {}
        )

    probe, line, window, totals = map(_method, ("probe", "line", "window", "totals"))
    max, min, sum, mean, area = map(_method, ("max", "min", "sum", "mean", "area"))

    def query(self, view: str, /, *args: Any, **named: Any) -> Reply:
        """One of those views, by its name."""
        return self.answer(view, arguments.named(self._mesh, view, params_of(view), args, named, None))

    def answer(self, view: str, given: dict[str, Any], check: Callable[[], object] = bool) -> Reply:
        """As `query`, for arguments in wire form, which never name a file. `check` may raise to stop long work."""
        if "field" in params_of(view) and given.get("field") is None and given.get("how") != "area":
            given = given | {"field": VALUE}
        with np.errstate(all="ignore"):
            if view == "totals":
                result = self._totals(given, check)
            elif view in ("probe", "line", "window"):
                result = getattr(self, f"_{view}")(given)
            else:
                result = self._reduce(view, given)
        answer = copy.copy(self._answer)
        answer.result = result
        return Reply(answer, self._mesh, view, given)

    @cached_property
    def _mesh(self) -> ObjectSpec:
        spec, result, (u, v, w) = self.spec, self.result, window.AXES[self.args["axis"]]
        is_single = result.get("float32") or names_float32(spec, result.get("field"))
        dtype = "float32" if is_single and result.get("how") in (None, "max", "min") else result[VALUE].dtype.name
        fields = {VALUE: Field(result.get("unit", ""), dtype), "when": Field(spec.time_unit)}
        regions = {
            name: [it[u], it[v], it[u + 3], it[v + 3]] if isinstance(it, list | tuple) and len(it) == 6 else it
            for name, it in spec.regions.items()
            if w == 2 or (isinstance(it, list | tuple) and len(it) == 6)
        }
        return ObjectSpec(
            spec.name,
            "mesh",
            domain=tuple(result["extent"]),
            cells=result[VALUE].shape[::-1],
            fields={name: fields[name] for name in self._arrays},
            regions=regions,
            views=views(),
            crs=spec.crs if w == 2 else "",
            unit=spec.unit if w == 2 else crs.upright_unit(spec),
            time_unit=spec.time_unit,
            is_row=spec.is_row,
        )

    @cached_property
    def _areas(self) -> np.ndarray:
        """Of one cell in each row."""
        grid, rows = grid_of(self._mesh), self._mesh.cells[1]
        if not (globe := crs.globe_of(self._mesh)):
            return np.full(rows, grid.spacing[0].prod())
        corners = np.column_stack([np.full(rows + 1, grid.spacing[0, 0]), grid.edges(0, 1, np.arange(rows + 1))])
        east, north = equal_area(corners, *globe).T
        return east[0] * np.diff(north)

    def _read(self, formula: Formula, at: Any) -> np.ndarray:
        if not formula.program:
            return np.array(self._arrays[str(formula.source)][at])
        program = Program.unpack(formula.program)
        inputs = [np.ravel(self._arrays[name][at]) for name in program.inputs]
        values = np.empty(len(inputs[0]))
        for start in range(0, len(values), _BLOCK_SAMPLES):
            block = slice(start, start + _BLOCK_SAMPLES)
            values[block] = program.evaluate([it[block] for it in inputs], np)
        return values.reshape(np.shape(self._arrays[VALUE][at]))

    def _samples(self, field: str, x: np.ndarray, y: np.ndarray, outside: Any = False) -> dict[str, Any]:
        """At these positions, which broadcast."""
        grid, formula = grid_of(self._mesh), resolve(self._mesh, field)
        cells = grid.indices(1, y), grid.indices(0, x)
        at = tuple([it.clip(0, count - 1) for it, count in zip(cells, grid.counts[::-1], strict=True)])
        missing = (at[0] != cells[0]) | (at[1] != cells[1]) | outside | self.mask[at]
        return sampling.masked(self._read(formula, at), missing if missing.any() else None) | {
            "unit": formula.field.unit
        }

    def _probe(self, args: dict[str, Any]) -> dict[str, Any]:
        spec, grid = self._mesh, grid_of(self._mesh)
        several = sampling.several_points(spec, args.get("at"), POINTS_MAX)
        checked = params.check(spec, views()["probe"].params, args | {"at": several[0]} if several else args)
        cells = [sampling.cell_at(spec, grid, it) for it in several or [checked["at"]]]
        result = self._samples(checked["field"], *np.array(several or [checked["at"]]).T)
        if several:
            return result | sampling.names_of(args["at"])
        result |= {key: result[key].item() for key in result.keys() & {VALUE, "mask"}}
        return result | {"position": grid.centre(0, cells[0]), "level": 0}

    def _line(self, args: dict[str, Any]) -> dict[str, Any]:
        args = params.check(self._mesh, views()["line"].params, args)
        via = sampling.checked_via(self._mesh, args["via"])
        distance, points = sampling.spaced_along([args["start"], *via, args["end"]], args["samples"])
        ends = {"start": args["start"], "end": args["end"], "length": distance.item(-1), "distance": distance}
        return self._samples(args["field"], *points.T) | ends | ({"via": via} if via else {})

    def _window(self, args: dict[str, Any]) -> dict[str, Any]:
        args = params.check(self._mesh, views()["window"].params, {"shape": self._mesh.cells[::-1]} | args)
        region = Region.from_wire(args["region"] or self._mesh.domain)
        (x0, y0, x1, y1), (rows, columns) = region.bounds, args["shape"]
        x, y = window.positions(x0, x1, columns), window.positions(y0, y1, rows)[:, None]
        return self._samples(args["field"], x, y, ~region.contains(x, y)) | {"extent": [x0, y0, x1, y1]}

    def _totals(self, args: dict[str, Any], check: Callable[[], object]) -> dict[str, Any]:
        def reduce(name: str, own: dict[str, Any]) -> dict[str, Any]:
            check()
            return self._reduce(name, own)

        args = params.check(self._mesh, views()["totals"].params, args)
        names, results = totals.for_each_feature(self._mesh, args, reduce)
        return totals.table(self._mesh, names, results)

    def _reduce(self, name: str, args: dict[str, Any]) -> dict[str, Any]:
        spec, grid, view = self._mesh, grid_of(self._mesh), cast(OverCells, load_view(views()[name].path))
        args = params.check(spec, view.params, args)
        region = Region.from_wire(args["region"] or spec.domain)
        (left, bottom), (right, top) = grid.span(region.bounds).tolist()
        box = slice(bottom, top), slice(left, right)
        chosen = ~self.mask[box]
        if not region.is_box and chosen.size:
            x, y = grid.centres(0, 0, np.arange(left, right)), grid.centres(0, 1, np.arange(bottom, top))
            chosen &= region.contains(x, y[:, None])
        values = self._read(resolve(spec, args["field"]), box) if "field" in args else np.zeros(chosen.shape)
        met = self._read(where, box) if (where := condition(spec, args["where"])) else np.ones(1)
        chosen &= met != 0
        counted = chosen & ~(np.isnan(met) | np.isnan(values))
        tally = _tally(values, counted, chosen & ~(counted & np.isfinite(values)), self._areas[box[0]], view.sign)
        tally.best_at, tally.bad_at = [
            (0, 2 * (bottom + it[0]) + 1, 2 * (left + it[1]) + 1, 0) for it in (tally.best_at, tally.bad_at)
        ]
        return view.report(spec, args.get("field", ""), tally) | view.spoilt(spec, tally)

    @cached_property
    def mask(self) -> Any:
        """True for each missing sample. Those count in no view."""
        return super().mask


def _tally(values: np.ndarray, counted: np.ndarray, bad: np.ndarray, areas: np.ndarray, sign: int) -> Any:
    """As `views.tally.Totals`, but with places as rows and columns. Ties go to the first."""
    tally = SimpleNamespace(count=int(counted.sum()), bad=int(bad.sum()), best_at=(0, 0), bad_at=(0, 0))
    if tally.bad:
        tally.bad_at = divmod(int(bad.argmax()), bad.shape[1])
    if sign and tally.count:
        best = (np.max if sign > 0 else np.min)(values[counted])
        tally.best, tally.best_at = (
            (sign * best.item(), 0),
            divmod(int((counted & (values == best)).argmax()), bad.shape[1]),
        )
    elif not sign:
        is_whole = values.dtype.kind != "f"
        by_row = np.where(counted, values, 0).sum(1, object if is_whole else np.float64)
        tally.plain = (int if is_whole else float)(by_row.sum()), 0
        tally.weighted = float((by_row.astype(np.float64) * areas).sum()), 0.0
        tally.weight = float((counted.sum(1) * areas).sum()), 0.0
    return tally
