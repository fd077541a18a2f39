"""Turns what a client has fetched into the arguments of the scatter that writes it back to the same place."""

from __future__ import annotations

from types import SimpleNamespace
from typing import Any

import numpy as np

from livesteer.client import axes, meanings
from livesteer.client.reply import Reply
from livesteer.commands.values import limits
from livesteer.export.canvas import check_fits
from livesteer.export.fields import Fields, array_labels, check_whole, enlarged, in_memory
from livesteer.model import crs
from livesteer.model.errors import BadRequest
from livesteer.model.grid import geometry_of, grid_of
from livesteer.model.params import offer
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec
from livesteer.model.staggering import extras, stagger_of


def unwrapped(spec: ObjectSpec, args: dict[str, Any]) -> dict[str, Any]:
    """`values` may be a gather, a reply or an xarray Dataset. Anything else is left as it is."""
    values, field = args.get("values"), str(args.get("field"))
    if isinstance(values, Fields):
        return args | _of_gather(spec, field, values, args)
    if isinstance(values, Reply):
        if not values.complete:
            raise BadRequest("values is a reply that lacks some nodes; ask again")
        values = values.to_xarray()
    if hasattr(values, "data_vars"):
        values = _of_dataset(field, values)
    return args if values is args.get("values") else args | {"values": values}


def _chosen(field: str, names: list[str]) -> str:
    if field not in names and len(names) != 1:
        raise BadRequest(f"values holds no {field}, so choose one, as in values[name]; {offer('names', names)}")
    return field if field in names else names[0]


def _of_dataset(field: str, dataset: Any) -> Any:
    """The variable, with the cells' bounds and the grid mapping, which only the Dataset can hold."""
    bounds = {name: meanings.bounds_name(it) for name, it in dataset.coords.items()}
    mappings = [it.attrs.get("grid_mapping") for it in dataset.data_vars.values()]
    systems = [name for name, it in dataset.data_vars.items() if not it.ndim and axes.names_system(it.attrs)]
    if dataset.coords and not any(mappings):  # It is placed, and no variable names its own.
        mappings = systems
    dataset = dataset.set_coords([name for name in dataset.data_vars if name in [*bounds.values(), *mappings]])
    array = dataset[_chosen(array_labels([field])[field], list(dataset.data_vars))].copy(deep=False)
    for name, it in array.coords.items():
        if bounds.get(name) in dataset.variables:
            it.attrs[meanings.BOUNDS] = it.values, dataset[bounds[name]].values
    stated = [array.attrs, *[it.attrs for it in array.coords.values()]]
    if array.coords and axes.names_system(dataset.attrs) and not any(map(axes.names_system, stated)):
        array = array.assign_coords(file_attributes=((), 0, dict(dataset.attrs)))
    return array


def _of_gather(spec: ObjectSpec, field: str, gather: Fields, args: dict[str, Any]) -> dict[str, Any]:
    check_whole(gather, "a scatter")
    if getattr(gather, "max_level", None) is not None:
        raise BadRequest("values is a gather with max_level, which would flatten the finer levels; gather all of them")
    name, source = _chosen(field, list(gather.values)), gather.spec
    if (source.kind, source.dim) != (spec.kind, spec.dim):
        raise BadRequest(f"values is a gather of {source.name}, which is another kind of object than {spec.name}")
    if given := [key for key in ("region", "ids", "extent") if args.get(key) is not None]:
        raise BadRequest(f"a gather goes back to where it came from; leave out {given[0]}, or gather only that part")
    if field in spec.fields:
        meanings.check_unit("values", SimpleNamespace(units=gather.units[name]), spec.fields[field].unit)
    if not len(gather.patches):
        raise BadRequest("values is a gather that holds nothing")
    if spec.traits.roams:
        return {"values": np.asarray(gather.values[name][...]), "ids": gather.patches["id"]}
    meanings.check_unit("the mesh of values", SimpleNamespace(units=source.unit), spec.unit)
    if source.crs and spec.crs and source.crs != spec.crs:
        if not crs.same(source.crs, spec.crs):
            raise BadRequest(f"values is in {source.crs[:100]}, and {spec.name} in {spec.crs[:100]}; reproject it")
        crs.check_same_heights(source.crs, spec)
    if not spec.traits.boxes:
        return _by_place(spec, field, gather, np.asarray(gather.values[name][...]))
    gather = in_memory(gather[name])  # type: ignore[index]
    stagger = stagger_of(spec, field) if field in spec.fields else gather.stagger
    if geometry_of(spec) == geometry_of(source) and stagger == gather.stagger:
        return _by_patch(spec, field, gather, name)
    if not gather.grid.is_regular:
        raise BadRequest(
            "a gather of stretched or staggered values goes back only to the same places; scatter a window of it"
        )
    is_float = field in spec.fields and np.dtype(spec.fields[field].dtype).kind == "f"
    return _raster(gather, name) | {"resample": args.get("resample") or ("surface" if is_float else None)}


def _by_patch(spec: ObjectSpec, field: str, gather: Fields, name: str) -> dict[str, Any]:
    """The ranks know which patches there are by now, so they find each cell's value (`commands.saved`)."""
    table = np.column_stack([gather.patches[it] for it in ("level", "lo", "hi")]).astype(np.int64)
    values, wire = gather.values[name].reshape(-1), gather.region or list(spec.domain)
    if gather.region:
        table, values = _cropped(gather, name, table, Region.from_wire(wire))
    known = np.isfinite(values)
    if declared := spec.fields.get(field):
        low, high = limits(declared, np.dtype(declared.dtype))
        beyond = np.flatnonzero(known & ((values < low) | (values > high)))
        known[beyond] = _are_in(Region.from_wire(wire), gather, table, beyond)  # Only those are cause for a refusal.
    return _with_known(values[None], known[None]) | {"patches": table, "region": wire}


def _cropped(gather: Fields, name: str, table: np.ndarray, region: Region) -> tuple[np.ndarray, np.ndarray]:
    """The patches' parts that are near a region, and their cells end to end."""
    grid, (lo, hi) = gather.grid, np.hsplit(table[:, 1:], 2)
    spans = np.array([grid.span(region.bounds, it) for it in range(len(grid.scales))])[table[:, 0]]
    margin = grid.refinement[table[:, 0]] // 2 + 1  # A regrid may put a coarsest cell's centre on the region's edge.
    first, end = np.maximum(lo, spans[:, 0] - margin), np.minimum(hi, spans[:, 1] + margin)
    if (first == lo).all() and (end == hi).all():
        return table, gather.values[name].reshape(-1)
    kept = np.flatnonzero((first < end).all(1)).tolist()
    starts, stops = (first - lo)[:, ::-1], (end - lo + extras(grid.stagger, grid.dim))[:, ::-1]
    cells = [gather.cells(name, it)[tuple(map(slice, starts[it], stops[it]))] for it in kept]
    return np.column_stack([table[:, 0], first, end])[kept], np.concatenate(cells or [np.empty(0)], axis=None)


def _are_in(region: Region, gather: Fields, table: np.ndarray, places: np.ndarray) -> np.ndarray:
    """For some of a table's cells, which are numbered end to end."""
    grid, (lo, hi) = gather.grid, np.hsplit(table[:, 1:], 2)
    sides = hi - lo + extras(grid.stagger, grid.dim)
    starts = np.append(0, sides.prod(1).cumsum())
    patches = starts.searchsorted(places, "right") - 1
    strides = (sides.cumprod(1) // sides)[patches]
    cells = lo[patches] + (places - starts[patches])[:, None] // strides % sides[patches]
    inside = np.zeros(len(places), bool)
    for level in np.unique(table[patches, 0]).tolist():
        own = table[patches, 0] == level
        inside[own] = region.contains(*[grid.centres(level, axis, it) for axis, it in enumerate(cells[own].T)])
    return inside


def _with_known(values: np.ndarray, known: np.ndarray) -> dict[str, Any]:
    """A gateway checks the range of all elements, so those that no cell will take repeat one that is known."""
    if not known.any():
        raise BadRequest("values is a gather that holds nothing: all of it is masked, or is not finite")
    if known.all():
        return {"values": values}
    return {"values": np.where(known, values, values.flat[known.argmax()]), "known": known}


def _by_place(spec: ObjectSpec, field: str, gather: Fields, values: np.ndarray) -> dict[str, Any]:
    """Unstructured cells and vertices are known by where they are, whichever rank has them by now."""
    at, on_vertices = gather.patches["position"], values.ndim == 2
    if field in spec.fields and on_vertices != (spec.fields[field].association == "vertex"):
        raise BadRequest(f"values is a gather of {'vertices' if on_vertices else 'cells'}, and {field} is not on those")
    if on_vertices:
        at, values = np.column_stack([gather.patches[axis].ravel() for axis in "xy"]), values.ravel()
        if gather.region is not None:
            inside = Region.from_wire(gather.region).contains(*at.T)
            at, values = at[inside], values[inside]
    _, firsts, numbers = np.unique(np.ascontiguousarray(at).view(complex).ravel(), True, True)
    if not np.array_equal(values[firsts][numbers], values, equal_nan=True):
        raise BadRequest("values differ between vertices that are at one place, so they can't be told apart")
    return {"values": values[firsts], "at": at[firsts]}


def _raster(gather: Fields, name: str) -> dict[str, Any]:
    """For another mesh: the finest level's cells around the gather's region, out to the edges of its coarsest cells."""
    grid, patches = grid_of(gather.spec), gather.patches
    coarsest, finest = int(patches["level"].min()), int(patches["level"].max())
    box = np.reshape(grid.box(Region.from_wire(gather.region or gather.spec.domain).bounds), (2, 3))[:, : grid.dim]
    box = np.clip(box, grid.low, grid.high)
    at, counts = (box - grid.low) / grid.spacing[coarsest], np.array(grid.counts) // grid.scales[coarsest]
    factors = grid.scales // grid.scales[finest]
    lo, hi = np.array([np.floor(at[0]), np.minimum(np.ceil(at[1]), counts)], np.int64) * factors[coarsest]
    check_fits((hi - lo)[::-1].tolist(), gather.values[name].dtype.itemsize, finest)
    values = _with_known(*_paint(gather, name, factors, lo, hi))
    edges = grid.low + np.array([lo, hi]) * grid.spacing[finest]
    extent = [*np.minimum(edges[0], box[0]).tolist(), *np.maximum(edges[1], box[1]).tolist()]  # whatever the rounding
    return values | {"extent": extent, "region": gather.region or list(gather.spec.domain)}


def _paint(gather: Fields, name: str, factors: np.ndarray, lo: np.ndarray, hi: np.ndarray) -> tuple[np.ndarray, ...]:
    """A box of one level, which is so many times finer than each, and which of its cells have values."""
    patches, values = gather.patches, np.zeros((hi - lo)[::-1], gather.values[name].dtype)
    known = np.zeros(values.shape, bool)
    for number in np.argsort(patches["level"], kind="stable").tolist():
        factor, corner = factors[patches["level"][number]], patches["lo"][number]
        first, end = np.maximum(corner * factor, lo), np.minimum(gather.ends[number] * factor, hi)
        if (first < end).all():
            where = tuple(map(slice, (first - lo)[::-1], (end - lo)[::-1]))
            values[where] = enlarged(gather.cells(name, number), corner, factor, first, end)
            known[where] = True
    return values, known & np.isfinite(values)
