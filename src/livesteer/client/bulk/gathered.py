"""A whole gather, as users hold it, and how one is put together in memory."""

from __future__ import annotations

import copy
import math
import os
from typing import Any
from urllib.parse import quote

import msgspec
import numpy as np

from livesteer import export
from livesteer.client.bulk.transfer import Chunk
from livesteer.export.fields import Fields, only
from livesteer.model.errors import BadRequest
from livesteer.model.memory import available_bytes
from livesteer.model.params import offer
from livesteer.model.spec import ObjectSpec
from livesteer.model.staggering import stagger_of
from livesteer.wire import api, bulk

FORMATS = (1, 2, 3)  # for one field, for several, and for any that are stretched or staggered
_GEOMETRY = ("name", "kind", "domain", "cells", "levels", "ratio", "nested", "crs", "unit", "time_unit")


def describe(manifest: bulk.Manifest) -> dict[str, Any]:
    """All that is needed to make sense of the arrays, as JSON."""
    spec, mark, units = manifest.spec, manifest.mark, {it: manifest.spec.fields[it].unit for it in manifest.fields}
    several = len(units) > 1
    facts: dict[str, Any] = {
        "format": FORMATS[several],
        "complete": not manifest.missing,
        "object": {name: getattr(spec, name) for name in _GEOMETRY},
        **({"fields": list(units.items())} if several else {"field": manifest.fields[0], "unit": only(units)}),
        "region": manifest.region,
        "run_id": manifest.run_id,
        **({"parent_run_id": manifest.parent_run_id} if manifest.parent_run_id else {}),
        "attempt": manifest.attempt,
        "step": mark.step,
        "time": mark.time,
        "index": mark.index,
        "patches": manifest.items,
        "cells": manifest.cells,
    }
    if manifest.max_level is not None:
        facts["max_level"] = manifest.max_level
    if (stagger := stagger_of(spec, manifest.fields[0])) or spec.coordset:
        facts["object"] |= {"coordset": spec.coordset, "centres": spec.centres}
        facts |= {"format": FORMATS[2], "staggered": [axis for at, axis in enumerate("xyz") if stagger >> at & 1]}
    return msgspec.to_builtins(facts)


def units_in(facts: dict[str, Any]) -> dict[str, str]:
    """By field, from what `describe` gave."""
    return dict(facts.get("fields") or [(facts["field"], facts["unit"])])


def array_names(fields: list[str]) -> dict[str, str]:
    """What each field's values are called in a store or a tar."""
    return {field: f"value_{quote(field, safe='')}" if len(fields) > 1 else "value" for field in fields}


class Gathered(Fields):
    """One or more fields at one step. `gathered[name]` is a gather of just that field.

    `value` is (patches, [z,] y, x) if all patches have one shape, and otherwise their cells end to end. It is a NumPy
    array, or a Zarr array for a store. `patches` has their level, lo, hi and rank; for points, id, position and rank.
    """

    def __init__(
        self, facts: dict[str, Any], patches: np.ndarray, values: dict[str, Any], missing: list[api.Gap]
    ) -> None:
        spec, table = msgspec.convert(facts["object"], ObjectSpec), patches.view(np.recarray)
        super().__init__(spec, table, values, units_in(facts), facts["region"], facts["step"], facts["time"], missing)
        self.stagger = sum([1 << "xyz".index(axis) for axis in facts.get("staggered", ())])
        self.run_id, self.attempt, self.index = facts.get("run_id", ""), facts["attempt"], facts["index"]
        self.complete, self.max_level = not missing, facts.get("max_level")
        self.parent_run_id = facts.get("parent_run_id", "")
        self._readers: dict[str, Any] = {}  # By field, for those that are in a store.

    def _read(self, field: str, number: int, cells: slice, layers: slice) -> np.ndarray:
        if not isinstance(value := self.values[field], np.ndarray):
            if field not in self._readers:
                from livesteer.client.bulk.zarr_reader import PlainCells

                self._readers[field] = PlainCells.suits(value) and PlainCells(value)
            if reader := self._readers[field]:
                return reader.read(cells)
        return super()._read(field, number, cells, layers)

    def __len__(self) -> int:
        return len(self.patches)

    def __getitem__(self, field: str) -> Gathered:
        if field not in self.values:
            raise KeyError(f"this gather has no field {field!r}; {offer('fields', self.values)}")
        one = copy.copy(self)
        one.values, one.units = {field: self.values[field]}, {field: self.units[field]}
        return one

    def __repr__(self) -> str:
        items = f"{len(self)} {self.spec.traits.items}"
        name, gaps = f"{self.spec.name}.{','.join(self.values)}", "" if self.complete else ", INCOMPLETE"
        return f"<{name} at step {self.step}: {items}, {self.nbytes / 1e6:.1f} MB{gaps}>"

    @property
    def field(self) -> str:
        return only({name: name for name in self.values})

    @property
    def value(self) -> Any:
        return only(self.values)

    @property
    def unit(self) -> str:
        return only(self.units)

    @property
    def nbytes(self) -> int:
        return sum(math.prod(value.shape) * value.dtype.itemsize for value in self.values.values())

    def patch(self, number: int) -> np.ndarray:
        """One patch's cells, as ([z,] y, x)."""
        return self.cells(self.field, range(len(self))[number])

    def save(self, path: str | os.PathLike[str], overwrite: bool = False, level: int | None = None) -> None:
        """As GeoTIFF (.tif), NetCDF (.nc) or VTKHDF (.vtkhdf), by the name's suffix. `level` is as for `to_xarray`."""
        export.save_fields(self, path, overwrite, level=level)

    def to_vtkhdf(self, path: str | os.PathLike[str], overwrite: bool = False) -> None:
        """Save as an AMR data set that ParaView opens."""
        export.save_fields(self, path, overwrite, suffix=".vtkhdf")

    def to_xarray(self, level: int | None = None) -> Any:
        """A Dataset: a mesh's selected cells on a regular grid, whose values are read as they are used, or the points.

        The grid is that of `level`, or else of the finest level that was gathered. Finer cells are averaged.
        """
        return export.to_dataset(self, level)

    def to_yt(self, length_unit: str | None = None, time_unit: str | None = None) -> Any:
        """A yt data set, with each field as ("stream", name). Lengths and time are in the mesh's units by default."""
        return export.load_in_yt(self, length_unit, time_unit)


class Sink:
    """Puts chunks in their places, whatever their order and thread."""

    def __init__(self, manifest: bulk.Manifest) -> None:
        self.manifest = manifest
        self.table = np.empty(manifest.items, bulk.table_dtype(manifest.spec))

    def place(self, start: int, shape: tuple[int, ...]) -> dict[str, np.ndarray]:
        """Where the calling thread should receive its next chunk's values."""
        raise NotImplementedError

    def take(self, chunk: Chunk) -> None:
        self.table[chunk.start : chunk.start + len(chunk.patches)] = chunk.patches

    def close(self) -> None:
        """Remove whatever an unfinished gather has left."""


class MemorySink(Sink):
    def __init__(self, manifest: bulk.Manifest) -> None:
        if manifest.nbytes > (free := available_bytes()) * 0.8:
            raise BadRequest(
                f"the gather takes {manifest.nbytes / 1e9:.1f} GB, and this machine has {free / 1e9:.1f} GB free; "
                "give a region, write it to a .zarr, or stream it"
            )
        super().__init__(manifest)
        self._cells = allocate(manifest, manifest.cells)

    def place(self, start: int, shape: tuple[int, ...]) -> dict[str, np.ndarray]:
        return stretch(self._cells, start, shape)

    def finish(self) -> Gathered:
        manifest = self.manifest
        return Gathered(describe(manifest), self.table, self.place(0, manifest.shape), manifest.missing)


def allocate(manifest: bulk.Manifest, count: int) -> dict[str, np.ndarray]:
    """Room for so many cells of each field, end to end."""
    return {field: np.empty(count, dtype) for field, dtype in manifest.dtypes.items()}


def stretch(cells: dict[str, np.ndarray], start: int, shape: tuple[int, ...]) -> dict[str, np.ndarray]:
    """Views of what `allocate` gave."""
    return {field: it[start : start + math.prod(shape)].reshape(*shape, *it.shape[1:]) for field, it in cells.items()}
