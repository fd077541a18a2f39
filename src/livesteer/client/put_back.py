"""Turns what a client has fetched into the arguments of the scatter that writes it back to the same place."""

from __future__ import annotations

from types import SimpleNamespace
from typing import Any

import numpy as np

from livesteer.client import meanings
from livesteer.client.reply import Reply
from livesteer.export.fields import Fields, array_labels, check_whole, enlarged, in_memory
from livesteer.export.raster import check_size
from livesteer.model import crs
from livesteer.model.errors import BadRequest
from livesteer.model.expressions import is_blank
from livesteer.model.grid import geometry_of, grid_of
from livesteer.model.params import offer
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec
from livesteer.model.staggering import stagger_of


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
    dataset = dataset.set_coords([name for name in dataset.data_vars if name in [*bounds.values(), *mappings]])
    array = dataset[_chosen(array_labels([field])[field], list(dataset.data_vars))].copy(deep=False)
    for name, it in array.coords.items():
        if bounds[name] in dataset.variables:
            it.attrs[meanings.BOUNDS] = it.values, dataset[bounds[name]].values
    return array


def _of_gather(spec: ObjectSpec, field: str, gather: Fields, args: dict[str, Any]) -> dict[str, Any]:
    check_whole(gather, "a scatter")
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
    if source.crs and spec.crs:
        if not crs.same(source.crs, spec.crs):
            raise BadRequest(f"values is in {source.crs[:100]}, and {spec.name} in {spec.crs[:100]}; reproject it")
        crs.check_same_heights(source.crs, spec)
    if not spec.traits.boxes:
        return _by_place(spec, field, gather, np.asarray(gather.values[name][...]))
    if not gather.grid.is_regular:
        return _one_each(spec, field, in_memory(gather[name]), name)  # type: ignore[index]
    return _raster(in_memory(gather[name]), name)  # type: ignore[index]


def _one_each(spec: ObjectSpec, field: str, gather: Fields, name: str) -> dict[str, Any]:
    """Stretched or staggered values can only go back to the very same places."""
    stagger = stagger_of(spec, field) if field in spec.fields else gather.stagger
    if spec.levels > 1 or geometry_of(spec) != geometry_of(gather.spec) or stagger != gather.stagger:
        raise BadRequest(
            "a gather of stretched or staggered values goes back only to the same places of a mesh with one level; "
            "scatter a window of it"
        )
    region = gather.region or list(spec.domain)
    lo, hi = gather.grid.span(Region.from_wire(region).bounds)
    values = _paint(gather, name, np.ones((1, spec.dim), np.int64), lo, hi)
    return {"values": values, "region": region, "resample": "cells"}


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
    """The finest level's cells around the gather's region, out to the edges of its coarsest cells."""
    grid, patches = grid_of(gather.spec), gather.patches
    coarsest, finest = int(patches["level"].min()), int(patches["level"].max())
    box = np.reshape(grid.box(Region.from_wire(gather.region or gather.spec.domain).bounds), (2, 3))[:, : grid.dim]
    box = np.clip(box, grid.low, grid.high)
    at, counts = (box - grid.low) / grid.spacing[coarsest], np.array(grid.counts) // grid.scales[coarsest]
    factors = grid.scales // grid.scales[finest]
    lo, hi = np.array([np.floor(at[0]), np.minimum(np.ceil(at[1]), counts)], np.int64) * factors[coarsest]
    check_size(gather, (hi - lo)[::-1].tolist(), finest)
    values = _paint(gather, name, factors, lo, hi)
    edges = grid.low + np.array([lo, hi]) * grid.spacing[finest]
    extent = [*np.minimum(edges[0], box[0]).tolist(), *np.maximum(edges[1], box[1]).tolist()]  # whatever the rounding
    return {"values": values, "extent": extent, "region": gather.region or list(gather.spec.domain)}


def _paint(gather: Fields, name: str, factors: np.ndarray, lo: np.ndarray, hi: np.ndarray) -> np.ndarray:
    """A box of one level, which is so many times finer than each."""
    patches, values = gather.patches, np.zeros((hi - lo)[::-1], gather.values[name].dtype)
    known = np.zeros(values.shape, bool)
    for number in np.argsort(patches["level"], kind="stable").tolist():
        factor, corner = factors[patches["level"][number]], patches["lo"][number]
        first, end = np.maximum(corner * factor, lo), np.minimum(gather.ends[number] * factor, hi)
        if (first < end).all():
            where = tuple(map(slice, (first - lo)[::-1], (end - lo)[::-1]))
            values[where] = enlarged(gather.cells(name, number), corner, factor, first, end)
            known[where] = True
    if values.dtype.kind == "f":
        known &= ~is_blank(values)
    _fill(values, known)
    return values


def _fill(values: np.ndarray, known: np.ndarray) -> None:
    """Each gap takes the nearest value along an axis. Only a cell that a regrid has made since can read one."""
    while known.any() and not known.all():
        nearest = np.where(known, np.int32(0), np.int32(2**30))
        for axis in range(values.ndim):
            for order in (slice(None), slice(None, None, -1)):
                own, near, has = (np.moveaxis(it, axis, -1)[..., order] for it in (values, nearest, known))
                places = np.arange(own.shape[-1], dtype=np.int32)
                source = np.maximum.accumulate(np.where(has, places, np.int32(-1)), -1)
                better = (source >= 0) & (places - source < near)
                np.copyto(own, np.take_along_axis(own, source, -1), where=better)
                np.copyto(near, places - source, where=better)
        known = nearest < 2**30
