"""Some fields of one object at one step, which is what every export is made from."""

from __future__ import annotations

import math
import unicodedata
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from typing import Any, TypeVar

import numpy as np

from livesteer.model.errors import BadRequest
from livesteer.model.grid import Grid, grid_of
from livesteer.model.spec import ObjectSpec
from livesteer.model.staggering import extras
from livesteer.wire.api import Gap

Item = TypeVar("Item")

_LABEL_BYTES_MAX = 200  # NetCDF allows 256, and endings may be added.


def only(by_field: dict[str, Item]) -> Item:
    if len(by_field) != 1:
        first = next(iter(by_field))
        raise BadRequest(f"there are {len(by_field)} fields here; choose one, as in .values[{first!r}]")
    return next(iter(by_field.values()))


def array_labels(fields: Iterable[str], reserved: Iterable[str] = ()) -> dict[str, str]:
    """Distinct names for fields in an HDF5 or NetCDF file, which would take du/dt for a group."""
    taken, labels = set(reserved), {}
    for field in sorted(fields, key=lambda field: "/" in field):
        label = unicodedata.normalize("NFC", field).replace("/", "_")  # as NetCDF would
        label = "".join([it if it.isprintable() else " " for it in label])
        label = label.encode()[:_LABEL_BYTES_MAX].decode(errors="ignore").strip()
        if not (label[:1].isalnum() or label.startswith("_")):  # NetCDF refuses a bracket or a sign there.
            label = f"value {label}"
        while label in taken:
            label += "_value"
        taken.add(label)
        labels[field] = label
    return labels


@dataclass(eq=False, repr=False)
class Fields:
    spec: ObjectSpec
    patches: np.recarray
    values: dict[str, Any]  # by field: a NumPy or Zarr array, with a row for each patch or all cells end to end
    units: dict[str, str]
    region: Any  # in wire form, or None
    step: int
    time: float
    missing: list[Gap]
    stagger: int = 0  # of all these fields
    run_id: str = ""  # A store that an earlier release wrote doesn't name its run.
    parent_run_id: str = ""

    @cached_property
    def grid(self) -> Grid:
        """Of a mesh of boxes: where these fields' values lie."""
        return grid_of(self.spec).staggered(self.stagger)

    @cached_property
    def ends(self) -> np.ndarray:
        """Each patch's `hi`, but counting values, of which a staggered field has one more than cells."""
        return self.patches["hi"] + extras(self.stagger, self.spec.dim)

    @cached_property
    def starts(self) -> np.ndarray:
        """The cells before each patch, and last their total."""
        return np.append(0, (self.ends - self.patches["lo"]).prod(1).cumsum())

    def cells(self, field: str, number: int, layers: slice = slice(None)) -> np.ndarray:
        """Of one patch, as ([z,] y, x), or only of some `layers` along the first of those axes."""
        if not self.spec.traits.boxes:
            return self.values[field][number]
        count, *shape = self._shapes[number].tolist()
        start, size, (first, end, _) = self.starts.item(number), math.prod(shape), layers.indices(count)
        return self._read(field, number, slice(start + first * size, start + end * size), layers).reshape(-1, *shape)

    def _read(self, field: str, number: int, cells: slice, layers: slice) -> np.ndarray:
        """The same values are given in two ways: among all the field's cells, and within their patch."""
        value = self.values[field]
        return value[number, layers] if value.ndim > 1 else value[cells]

    @cached_property
    def _shapes(self) -> np.ndarray:
        return np.asarray(self.ends - self.patches["lo"])[:, ::-1]

    def edges(self) -> tuple[np.ndarray, np.ndarray]:
        """Each patch's low and high corner in model coordinates, x first."""
        grid = grid_of(self.spec)
        spacing = grid.spacing[self.patches["level"]]
        low, high = (grid.low + self.patches[corner] * spacing for corner in ("lo", "hi"))
        for axis, edges in grid.finest_edges.items():
            scale = grid.scales[self.patches["level"], axis]
            low[:, axis], high[:, axis] = (edges[self.patches[corner][:, axis] * scale] for corner in ("lo", "hi"))
        return low, high


def run_attrs(result: Any) -> dict[str, str]:
    """The attributes by which a file names the run that a result is from."""
    return {name: it for name in ("run_id", "parent_run_id") if (it := getattr(result, name, ""))}


def common_dtype(dtypes: Iterable[Any]) -> np.dtype:
    """One that holds them all, and that file formats have."""
    dtype = np.result_type(*dtypes)
    if dtype.kind == "f":
        return np.dtype(np.float32 if dtype.itemsize <= 4 else np.float64)
    return np.dtype(np.uint8) if dtype.kind == "b" else dtype


def converted(name: str, values: np.ndarray, dtype: np.dtype) -> np.ndarray:
    if values.dtype.kind in "iu" and dtype.kind == "f" and max(int(values.max()), -int(values.min())) > 1 << 53:
        raise BadRequest(f"{name} has whole numbers beyond 2^53, which this file would round; use .zarr")
    return values.astype(dtype, copy=False)


def check_filled(fields: Fields) -> None:
    if not len(fields.patches):
        raise BadRequest(f"the region holds nothing of {fields.spec.name}, so there is nothing to export")


def in_memory(fields: Fields) -> Fields:
    """With a store's values read. Raises BadRequest if there are none."""
    check_filled(fields)
    values = {name: np.asarray(value[...]) for name, value in fields.values.items()}
    facts = fields.units, fields.region, fields.step, fields.time, fields.missing, fields.stagger
    return Fields(fields.spec, fields.patches, values, *facts, fields.run_id, fields.parent_run_id)


def enlarged(cells: np.ndarray, origin: Iterable[int], factor: Any, lo: Iterable[int], hi: Iterable[int]) -> np.ndarray:
    """The box from `lo` to `hi` of a level that is `factor` times finer than `cells`, whose low corner is `origin`."""
    ranges = list(zip(origin, factor, lo, hi, strict=True))[::-1]
    cells = cells[tuple([slice(first // by - at, (end - 1) // by + 1 - at) for at, by, first, end in ranges])]
    for axis, (_, by, first, end) in reversed(list(enumerate(ranges))):  # Whole rows are then repeated last.
        if by > 1:
            cells = cells.take(np.arange(first, end) // by - first // by, axis)
    return cells


def check_even(spec: ObjectSpec, what: str) -> None:
    if spec.coordset:
        raise BadRequest(f"{what} takes evenly spaced cells, and {spec.name} is stretched; use .nc, or save a window")


def check_amr(fields: Fields, what: str) -> None:
    """For readers that take only values in cells, which have one shape at every level."""
    check_even(fields.spec, what)
    if fields.stagger:
        raise BadRequest(f"{what} takes values in cells, and these are staggered; use .nc, or save a window")
    if np.ptp(fields.grid.scales, 1).any():
        raise BadRequest(f"{what} takes one ratio for all axes, and those of {fields.spec.name} differ; use .nc")


def check_whole(fields: Fields, what: str) -> None:
    if fields.missing:
        raise BadRequest(f"{what} never holds part of a gather, and this one lacks some nodes")


def check_mesh(spec: ObjectSpec, what: str, of_boxes: bool = False) -> None:
    if of_boxes and not (spec.traits.boxes or spec.traits.roams):
        raise BadRequest(f"{what} takes a mesh of boxes, and {spec.name} is a {spec.traits.noun}; use .vtkhdf")
    if spec.traits.roams:
        raise BadRequest(f"{what} takes a mesh, and {spec.name} is a {spec.traits.noun}; use .nc or .zarr")
