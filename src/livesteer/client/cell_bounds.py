"""A coordinate may name the edges of its cells by the CF attribute `bounds`. Its labels then need not be centres."""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.client import meanings
from livesteer.model.errors import BadRequest
from livesteer.model.extras import library

_SLACK = 0.01  # of a cell


def heeded(array: Any, coordinate: Any, is_latitude: bool) -> tuple[Any, float]:
    """The coordinate with its cells' centres for labels, and their width. The width is 0 if it names no bounds."""
    if not (name := meanings.bounds_name(coordinate)) or coordinate.dtype.kind not in "iuf":
        return coordinate, 0.0
    labels, edges = coordinate.values.astype(np.float64), _edges(array, coordinate, name)
    widths, middles = np.ptp(edges, axis=1), edges.mean(1)
    width = float(widths.max())
    slack = _SLACK * width + 2 * float(np.spacing(np.abs(coordinate.values).max()))
    if is_latitude:  # A cell that is centred on a pole has its bounds cut off there.
        polar = (np.abs(labels) == 90) & (np.abs(2 * widths - width) <= slack)
        widths, middles = np.where(polar, width, widths), np.where(polar, labels, middles)
    step = float(np.median(np.diff(np.sort(middles)))) if len(middles) > 1 else width
    if not (width > 0 and np.abs(widths - step).max() <= slack):
        raise BadRequest(
            f"by their bounds {name}, the cells of values along {coordinate.name} differ in width, overlap or leave "
            "gaps; interpolate it to an even grid"
        )
    return coordinate if np.abs(middles - labels).max() <= slack else coordinate.copy(data=middles), width


def _edges(array: Any, coordinate: Any, name: str) -> np.ndarray:
    """Two for each label. A DataArray can't carry them, so they come from its Dataset or its file."""
    labels, edges = coordinate.attrs.get(meanings.BOUNDS) or _read(array, coordinate, name)
    rows = {label: row for row, label in enumerate(np.asarray(labels).tolist())}
    found = [rows.get(label, -1) for label in coordinate.values.tolist()]
    if -1 in found or np.shape(edges) != (len(labels), 2):
        raise BadRequest(
            f"the {coordinate.name} of values has its cells' edges in {name}, which it doesn't carry; pass its whole "
            f"Dataset, or if its labels are the cells' centres, remove bounds from its attrs and its encoding"
        )
    return np.asarray(edges, np.float64)[found]


def _read(array: Any, coordinate: Any, name: str) -> tuple[Any, Any]:
    from livesteer.export.netcdf import IN_NETCDF

    try:
        source = coordinate.encoding.get("source") or array.encoding["source"]
        with IN_NETCDF, library("xarray", "xarray").open_dataset(source, decode_times=False) as file:
            edges = file[name]
            return file[edges.dims[0]].values, edges.values
    except (KeyError, IndexError, OSError, ValueError):
        return (), ()
