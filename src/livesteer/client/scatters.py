"""Puts the array of a built-in write in the form that ranks take: a plain array, lowest y first, over a box.

An xarray DataArray says for itself which axis is which, which way each runs, and where it lies. It is written there, or
refused. Plain arrays are taken as they are.
"""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.client import axes, meanings, spans
from livesteer.model import params
from livesteer.model.errors import BadRequest
from livesteer.model.extras import library
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec, Param


def as_labelled(values: Any) -> Any:
    """A Variable of xarray or netCDF4, or a pandas table whose axes have names, is a DataArray in all but type."""
    if meanings.is_netcdf(values):
        return _from_netcdf(values)
    for member in meanings.members(values) if isinstance(values, list | tuple) else ():
        if getattr(member, "indexes", None) or (meanings.has_coords(member) and "id" in member.coords):
            raise BadRequest(
                "values is a list of arrays that have coordinates; join them with xarray.concat, or pass their .values"
            )
    is_variable = hasattr(type(values), "to_base_variable")
    if is_variable or (hasattr(values, "iloc") and any(axis.name is not None for axis in values.axes)):
        return library("xarray", "xarray").DataArray(values)
    return values


def _from_netcdf(variable: Any) -> Any:
    """With the coordinates and grid mapping that its file gives it."""
    numbers, dims = np.asanyarray(variable), variable.dimensions
    if np.ma.is_masked(numbers) or len(set(dims)) != numbers.ndim:
        return numbers
    visible: dict[str, Any] = {}
    group, attrs = variable.group(), meanings.netcdf_attrs(variable)
    while group is not None:
        visible, group = group.variables | visible, group.parent
    names = [*dims, *f"{attrs.get('coordinates', '')} {attrs.get('grid_mapping', '')}".replace(":", " ").split()]
    found = [visible[name] for name in names if name in visible and set(visible[name].dimensions) <= set(dims)]
    coords = {it.name: (it.dimensions, np.ma.getdata(it[...]), meanings.netcdf_attrs(it)) for it in found}
    for _, labels, own in coords.values():
        if own.get("bounds") in visible:
            own[meanings.BOUNDS] = labels, np.ma.getdata(visible[own["bounds"]][...])
    return library("xarray", "xarray").DataArray(np.asarray(numbers), coords, dims, attrs=attrs)


def check_unplaced(values: Any) -> None:
    """A list, or a table whose axes have no names, is stretched over a mesh, so its labels must only count."""
    for member in map(as_labelled, meanings.members(values)) if isinstance(values, list | tuple) else ():
        if meanings.has_coords(member):
            axes.check_x_last(member)
    for axis in values.axes if hasattr(values, "iloc") else ():
        numbers = library("pandas", "xarray").to_numeric(axis.to_flat_index(), errors="coerce").dropna()
        if len(numbers) and not np.array_equal(numbers, np.arange(len(axis))):
            raise BadRequest(
                "values is labelled with numbers, but doesn't say which are x and which y; name its axes, "
                f'as with rename_axis(index="y", columns="x"), {axes.PLAIN}'
            )
        if len(numbers) < len(axis):
            raise BadRequest(
                "values is a table with named rows or columns, and no picture. If it lists x, y and a value, "
                f'give table.set_index(["y", "x"]).to_xarray(), {axes.PLAIN}'
            )


def by_id(args: dict[str, Any]) -> dict[str, Any]:
    """With values that are labelled by id matched to `ids`, or giving them."""
    array, ids = args.get("values"), args.get("ids")
    if hasattr(array, "iloc"):
        _check_rows(array, ids, {"index": _row_labels(array)}, {})
    if array is None or not meanings.has_coords(array):
        return args
    found = [name for name in array.coords if str(name).lower() == "id"]
    found = found or [name for name, it in array.coords.items() if _is_id(it)]
    if not found:
        array = array.transpose("id", ...) if "id" in array.dims else array
        labels = {str(name): _texts(it) for name, it in array.coords.items() if it.ndim == 1}
        of_rows = {name: labels[name] for name in labels if array[name].dims[0] == array.dims[0]}
        _check_rows(array, ids, of_rows, labels)
        return args | {"values": array.values}
    if len(found) > 1 or array[name := found[0]].ndim > 1:
        raise BadRequest("values must have one coordinate for its ids, along one dimension")
    array = array.swap_dims({array[name].dims[0]: name}) if array[name].ndim else array.expand_dims(name)
    array = array.transpose(name, ...)
    try:
        array = array if ids is None else array.sel({name: np.asarray(ids)})
    except Exception as error:  # pandas has several kinds, and not all are builtins'
        raise BadRequest(f"values is labelled by id, and its labels don't match ids: {error}") from None
    return args | {"values": array.values, "ids": array[name].values}


def _is_id(coordinate: Any) -> bool:
    return str(coordinate.attrs.get("cf_role")).endswith("_id") and coordinate.dtype.kind in "iu"


def _check_rows(array: Any, ids: Any, of_rows: dict[str, list[str]], others: dict[str, list[str]]) -> None:
    """The rows will go to `ids` in turn, which no labels under another name may contradict."""
    wanted, ours, theirs = _texts(ids), _row_labels(array), _row_labels(ids)
    if wanted in of_rows.values() or (ours and ours == theirs):  # as two columns of one table are
        return
    if ours and set(ours) == set(theirs):
        raise BadRequest("values and ids have the same index in different orders; sort both, or pass their .values")
    for name, labels in (others | of_rows).items():
        counts_rows = name == "index" and labels == _texts(range(len(labels)))  # as pandas does when given no index
        if set(wanted) == set(labels) if counts_rows else not set(wanted).isdisjoint(labels):
            raise BadRequest(
                f"the {name} of values seems to hold ids; rename it to id, or pass .values, with a row for each "
                "of ids in turn"
            )


def _row_labels(array: Any) -> list[str]:
    """Empty if it has none."""
    if hasattr(array, "iloc"):
        return _texts(array.index)
    dims = array.dims if meanings.has_coords(array) else ()
    return _texts(array[dims[0]]) if dims and dims[0] in array.coords else []


def _texts(labels: Any) -> list[str]:
    """Whole numbers read the same as floats and as integers."""
    return [str(it).removesuffix(".0") for it in np.ravel(np.asarray(labels)).tolist()]


def in_order(args: dict[str, Any]) -> dict[str, Any]:
    """With rising ids, so that a gateway can tell in one pass over an upload that none repeats."""
    values, ids = args.get("values"), args.get("ids")
    if not isinstance(ids, np.ndarray):
        return args
    args = args | {"ids": (ids := params.check_ids(ids))}
    if not isinstance(values, np.ndarray) or values.shape[:1] != ids.shape:
        return args
    order = np.argsort(ids, kind="stable")
    return args | {"values": values[order], "ids": ids[order]}


def on_mesh(spec: ObjectSpec, args: dict[str, Any]) -> dict[str, Any]:
    """`values` is a DataArray, and `region` is in wire form."""
    array, given = args["values"], args.get("region")
    if spec.is_row and array.ndim == 1 and array.dims[0] in array.coords and "y" not in array.coords:
        array = array.expand_dims(y=[0.0])
    field = spec.fields.get(str(args.get("field")))
    found = axes.find(spec, array, field.unit if field else "")
    if found is None:
        return args | {"values": array.values}
    if args.get("extent") is not None:
        raise BadRequest(f"values says for itself where it lies; leave out extent, {axes.PLAIN}")
    region = params.drawn_region(spec, "region", Param(type="region"), spec.domain if given is None else given)
    box = list(Region.from_wire(region).bounds)
    if len(box) < 2 * spec.dim:
        box = [*box[:2], spec.domain[2], *box[2:], spec.domain[5]]
    array = array.squeeze([dim for dim in array.dims if dim not in [it.dim for it in found]])
    for axis, span in spans.of(spec, array, found, box, given is not None).items():
        dim, wanted = found[axis].dim, (box[axis], box[axis + spec.dim])
        if given is not None and (span.low, span.high) != wanted:
            raise BadRequest(
                f"values covers {dim} from {span.low:.15g} to {span.high:.15g}, and the region from {wanted[0]:.15g} "
                f"to {wanted[1]:.15g}; leave out the region, {axes.PLAIN}"
            )
        array, box[axis], box[axis + spec.dim] = array.isel({dim: span.order}), span.low, span.high
    values = array.transpose(*[it.dim for it in found[::-1]]).values
    return args | {"values": values, "region": box if given is None else given}
