"""Probes, lines and windows of an unstructured mesh. `model/topology.py` says which cell holds a sample.

A rank's part lists the runs of samples to which it has firm claims, then its near claims with their cells' centres, and
then the values of both. All but the values is kept, so a question that comes again only reads those.
"""

from __future__ import annotations

import math
import struct
from functools import partial
from typing import Any, ClassVar, NamedTuple

import numpy as np

from livesteer import _native
from livesteer.model import cover
from livesteer.model.cells import CellsPieces
from livesteer.model.errors import BadRequest
from livesteer.model.expressions import float32_mark, resolve
from livesteer.model.params import check, drawn_region
from livesteer.model.parts import CellsPart
from livesteer.model.region import Region
from livesteer.model.remote import unfetched
from livesteer.model.spec import ObjectSpec
from livesteer.model.stacks import read_field
from livesteer.model.topology import OVERLAP, REACH, Located, Topology, numbers_in
from livesteer.model.view import Plan, Result
from livesteer.model.walls import margin_of
from livesteer.views import formats, sampling, window
from livesteer.views.common import QUERY_S, SAMPLE_S, SMALL_REPLY_BYTES, PartsView, likely_nodes

_HEAD = struct.Struct("=iIII")  # the rank, how many runs and near claims it has, and the row of its first cell
_NEAR = np.dtype([("sample", np.int64), ("y", np.float64), ("x", np.float64)])  # The last in this order wins.

# Where samples are. It is ("grid", x0, y0, x1, y1, rows, columns), ("line", corners as bytes, samples) or
# ("points", their bytes).
Places = tuple[Any, ...]


class Claims(NamedTuple):
    located: Located
    listed: bytes  # as they begin a part
    near: np.ndarray  # of `_NEAR`


class Picture(NamedTuple):
    values: np.ndarray
    missing: np.ndarray | None
    unreachable: np.ndarray | None  # The missing samples that a silent node may hold. Others are not in the mesh.


def positions(places: Places) -> tuple[np.ndarray, np.ndarray, bool]:
    """As `Topology.locate` takes them."""
    if places[0] == "grid":
        _, x0, y0, x1, y1, rows, columns = places
        return window.positions(x0, x1, columns), window.positions(y0, y1, rows), True
    xs, ys = np.frombuffer(places[1]).reshape(-1, 2).T.copy()
    if places[0] == "points":
        return xs, ys, False
    reached = np.append(0, np.hypot(np.diff(xs), np.diff(ys)).cumsum())
    along = np.linspace(0, reached[-1], places[2])
    return np.interp(along, reached, xs), np.interp(along, reached, ys), False


def _claims(part: CellsPart, places: Places) -> Claims:
    return part.topology.kept(places, partial(_claim, part.topology, part.rank, places))


def _claim(topology: Topology, rank: int, places: Places) -> Claims:
    runs, samples, rows = located = topology.locate(*positions(places))
    if not len(rows):
        return Claims(located, b"", np.empty(0, _NEAR))
    near = np.empty(len(samples), _NEAR)
    if len(near):
        near["sample"] = samples
        near["x"], near["y"] = topology.centres(rows[located.firm :]).T
    head = _HEAD.pack(rank, len(runs), len(near), rows[0])
    return Claims(located, head + topology.centres(rows[:1]).tobytes() + runs.tobytes() + near.tobytes(), near)


def _values(spec: ObjectSpec, part: CellsPart, places: Places, located: Located, source: Any) -> np.ndarray:
    """An expression is worked out from its fields' values at each sample."""
    topology = part.topology

    def read(name: str) -> np.ndarray:
        values = unfetched(part.fields, name)
        if spec.fields[name].association != "vertex":
            return located.of(values)
        return topology.kept(("blend", *places), lambda: topology.blend(located, *positions(places))).of(values)

    return read_field(spec, source, read)


def _opened(part: Any, kind: int, exponent: int | None) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Its runs, its near claims and its values."""
    _, runs, nears, _ = _HEAD.unpack_from(part, formats.PART.size)
    at = formats.PART.size + _HEAD.size + 16
    listed = np.frombuffer(part, np.uint32, 2 * runs, at).reshape(-1, 2)
    near = np.frombuffer(part, _NEAR, nears, at := at + listed.nbytes)
    data = memoryview(part)[at + near.nbytes :]
    if exponent is not None:
        data = memoryview(_native.unround(bytes(data), kind, exponent))[formats.ROUNDED_VALUES_AT :]
    return listed, near, np.frombuffer(data, formats.DTYPES[kind])


def picture(
    domain: Any, places: Places, partials: list[Any], silent: bytes, kind: int, exponent: int | None = None
) -> Picture:
    """The samples, end to end, from the ranks' parts. `silent` is the cover of the nodes that have not answered."""
    xs, ys, is_grid = positions(places)
    count = len(xs) * len(ys) if is_grid else len(xs)
    values, missing, doubted = np.empty(count, formats.DTYPES[kind]), np.ones(count, bool), None
    firm, nears, near_values = 0, [], []
    for part in formats.parts(partials, formats.CLAIMS):
        runs, near, found = _opened(part, kind, exponent)
        own = len(found) - len(near)
        samples: Any = slice(*runs[0].tolist()) if len(runs) == 1 else numbers_in(runs)
        values[samples], missing[samples], firm = found[:own], False, firm + own
        if len(near):
            nears.append(near)
            near_values.append(found[own:])
    if firm + np.count_nonzero(missing) != count:
        raise BadRequest(OVERLAP)
    if silent:
        tiles = cover.tiles_near(domain, xs, ys[:, None] if is_grid else ys, _reach(domain))
        doubted = cover.to_array(int.from_bytes(silent, "little")).ravel()[tiles].any(0).ravel() & missing
    if nears:
        near = np.concatenate(nears)
        order = np.lexsort((near["x"], near["y"], near["sample"]))
        samples = near["sample"][order]
        wins = np.append(samples[1:] != samples[:-1], True) & missing[samples]
        if doubted is not None:
            wins &= ~doubted[samples]
        values[samples[wins]], missing[samples[wins]] = np.concatenate(near_values)[order[wins]], False
    return Picture(values, missing if missing.any() else None, doubted)


class _Sampling(PartsView):
    """Of a plan's `args`, ranks use only `asked`: the places, the source, its kind, any rounding, and the cover."""

    def ask(self, spec: ObjectSpec, args: dict[str, Any], places: Places, tiles: int) -> dict[str, Any]:
        formula = resolve(spec, args["field"])
        return args | {"asked": [places, formula.source, formats.kind_of(formula.field), None, cover.to_bytes(tiles)]}

    def answer(self, pieces: CellsPieces, args: dict[str, Any]) -> tuple[Any, int]:
        places, source, kind, exponent, tiles = args["asked"]
        places, firm = tuple(places), 0
        parts: list[Any] = []
        for part in pieces.within(int.from_bytes(tiles, "little"), "index"):
            located, listed, _ = _claims(part, places)
            if not listed:
                continue
            values = _values(pieces.spec, part, places, located, source).astype(formats.DTYPES[kind], copy=False)
            data = memoryview(values if exponent is None else _native.round_values(values, exponent))  # type: ignore[arg-type]
            parts += formats.PART.pack(formats.PART.size + len(listed) + data.nbytes, formats.CLAIMS), listed, data
            firm += located.firm
        return b"".join(parts) or None, firm

    def packed(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int) -> dict[str, Any]:
        places, _, kind, exponent, _ = args["asked"]
        packed = [spec.domain, places, cover.to_bytes(silent) if silent else b"", kind, exponent]
        return {"value": None, "unit": resolve(spec, args["field"]).field.unit, "packed": packed, "blocks": partials}

    def unpacked(self, packed: dict[str, Any], shape: Any, outside: np.ndarray | None = None) -> dict[str, Any]:
        result = dict(packed)
        domain, places, silent, kind, exponent, *_ = result.pop("packed")
        found = picture(domain, places, result.pop("blocks"), silent, kind, exponent)
        values, missing, unreachable = [it if it is None else it.reshape(shape) for it in found]
        if outside is not None and outside.any():
            missing = outside if missing is None else missing | outside
        if unreachable is not None:
            result["unreachable"] = unreachable if outside is None else unreachable & ~outside
        return result | sampling.masked(values, missing)  # type: ignore[arg-type]


def _cover_of(spec: ObjectSpec, places: Places) -> int:
    reach = _reach(spec.domain)
    if places[0] != "grid":
        return cover.of_tiles(cover.tiles_near(spec.domain, *positions(places)[:2], reach))
    x0, y0, x1, y1 = places[1:5]
    return cover.of_box(spec, (x0 - reach, y0 - reach, x1 + reach, y1 + reach))


def _reach(domain: Any) -> float:
    return REACH * max(map(abs, domain))


class Probe(_Sampling):
    """The value at a point, or the values at a list of points, which a mapping from names may stand for."""

    params: ClassVar = sampling.Probe.params

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        several, names = sampling.several_points(spec, args.get("at")), sampling.names_of(args.get("at"))
        args = check(spec, self.params, args | {"at": several[0]} if several else args)
        points, (x0, y0, x1, y1) = several or [args["at"]], spec.domain
        across, up = margin_of(x0, x1), margin_of(y0, y1)
        for x, y in points:
            if max(x0 - x, x - x1) > across or max(y0 - y, y - y1) > up:
                raise BadRequest(f"the point {[x, y]} is outside the domain of {spec.name}, {list(spec.domain)}")
        places = "points", np.array(points, np.float64).tobytes()
        args = self.ask(
            spec, args | {"several": bool(several), "names": names}, places, tiles := _cover_of(spec, places)
        )
        return Plan(args, tiles, len(points), 10 * QUERY_S, SMALL_REPLY_BYTES + 64 * len(points))

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        if args["several"]:
            return self.unpacked(self.packed(spec, partials, args, silent), -1) | args["names"]
        result, formula = self.unpacked(self.packed(spec, partials, args, silent), ()), resolve(spec, args["field"])
        result = {key: it.item() if isinstance(it, np.ndarray) else it for key, it in result.items()}
        if result.get("mask"):
            return result | {"value": math.nan, "rank": None, "row": None, "position": None}
        claims = [struct.unpack_from(f"{_HEAD.format}2d", it, 8) for it in formats.parts(partials, formats.CLAIMS)]
        rank, _, _, row, *centre = max(claims, key=lambda it: (it[1], it[5], it[4]))
        varies = any(spec.fields[name].association == "vertex" for name in formula.stored)
        value = int(result["value"]) if formats.is_whole(formula.field) else result["value"]
        return result | {"value": value, "rank": rank, "row": row, "position": args["at"] if varies else centre}


class Line(_Sampling):
    """Evenly spaced samples from one point to another, both included."""

    params: ClassVar = sampling.Line.params

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        args = check(spec, self.params, args)
        via = args["via"] = [] if args["via"] is None else sampling.checked_via(spec, args["via"])
        corners, samples = [args["start"], *via, args["end"]], args["samples"]
        places = "line", np.array(corners, np.float64).tobytes(), samples
        args["length"] = sum(map(math.dist, corners, corners[1:]))
        tiles = _cover_of(spec, places)
        cost_s, size = 10 * QUERY_S + 8 * SAMPLE_S * samples, SMALL_REPLY_BYTES + 18 * samples + 128 * len(via)
        return Plan(self.ask(spec, args, places, tiles), tiles, samples, cost_s, size)

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        result = self.packed(spec, partials, args, silent) | {key: args[key] for key in ("start", "end", "length")}
        if args["via"]:
            result["via"] = args["via"]
        return result if args["packed"] else self.unpack(result)

    def unpack(self, packed: dict[str, Any]) -> dict[str, Any]:
        result = self.unpacked(packed, -1)
        if result["value"].dtype == np.float32:
            result["value"] = result["value"].astype(np.float64)
        return result | {"distance": np.linspace(0, result["length"], len(result["value"]))}


class Window(_Sampling):
    """Samples on a regular grid over a region's bounds, lowest row first."""

    params: ClassVar = {name: it for name, it in window.Window.params.items() if name not in ("axis", "offset")}

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        given, args = args.get("region"), check(spec, self.params, args | {"region": None})
        # Unlike a region that selects vertices, it is not moved off the walls, since it says where the samples are.
        region = list(spec.domain) if given is None else drawn_region(spec, "region", self.params["region"], given)
        return self.lay_out(spec, args | {"region": region}, nodes)

    def lay_out(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        """The plan for checked arguments."""
        region = args["region"]
        frame, (rows, columns) = list(Region.from_wire(region).bounds), args["shape"]
        args |= {"frame": frame, "cut": (region, 0.0, (0, 1, 2)) if type(region) is dict else None, "plane": {}}
        places = ("grid", *frame, rows, columns)
        args = self.ask(spec, args, places, tiles := _cover_of(spec, places))
        args["asked"][2:4] = kind, _ = window.form_of(args, args["asked"][2])
        cost_s = 10 * QUERY_S + SAMPLE_S * rows * columns / likely_nodes(tiles, nodes)
        size = (10 if args["dtype"] == "exact" or kind != formats.FLOAT32 else 6) * rows * columns
        return Plan(args, tiles, rows * columns, cost_s, SMALL_REPLY_BYTES + size)

    def samples(self, pieces: CellsPieces, args: dict[str, Any]) -> tuple[Claims | None, np.ndarray]:
        """One rank's claims, and their values."""
        places, source, _, _, tiles = args["asked"]
        for part in pieces.within(int.from_bytes(tiles, "little"), "index"):
            claims = _claims(part, tuple(places))
            return claims, _values(pieces.spec, part, tuple(places), claims.located, source)
        return None, np.empty(0)

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        result = self.packed(spec, partials, args, silent) | {"extent": args["frame"]}
        result |= float32_mark(spec, args["field"])
        result["packed"] += args["shape"], args["dtype"], args["cut"]
        return result if args["packed"] else self.unpack(result)

    def unpack(self, packed: dict[str, Any]) -> dict[str, Any]:
        shape, dtype, cut = packed["packed"][-3:]
        result = self.unpacked(packed, shape, cut and window.outside_of(packed["extent"], shape, *cut))
        return result | {"value": window.as_asked(result["value"], dtype)}
