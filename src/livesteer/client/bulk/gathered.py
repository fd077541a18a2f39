"""A whole gather, as users hold it."""

from __future__ import annotations

import math
import os
from functools import cached_property
from typing import Any

import msgspec
import numpy as np
import psutil

from livesteer.client.bulk.transfer import Chunk
from livesteer.model.errors import BadRequest
from livesteer.model.grid import grid_of
from livesteer.model.spec import ObjectSpec
from livesteer.wire import api, bulk

FORMAT = 1
_GEOMETRY = ("name", "kind", "domain", "cells", "levels", "ratio", "nested")


def describe(manifest: bulk.Manifest) -> dict[str, Any]:
    """All that is needed to make sense of the arrays, as JSON."""
    spec, mark = manifest.spec, manifest.mark
    facts = {
        "format": FORMAT,
        "complete": not manifest.missing,
        "object": {name: getattr(spec, name) for name in _GEOMETRY},
        "field": manifest.field,
        "unit": spec.fields[manifest.field].unit,
        "region": manifest.region,
        "attempt": manifest.attempt,
        "step": mark.step,
        "time": mark.time,
        "index": mark.index,
        "patches": manifest.items,
        "cells": manifest.cells,
    }
    return msgspec.to_builtins(facts)


class Gathered:
    """One field at one step.

    `value` is (patches, [z,] y, x) if all patches have one shape, and otherwise their cells end to end. It is a NumPy
    array, or a Zarr array for a store. `patches` has their level, lo, hi and rank; for points, id, position and rank.
    """

    def __init__(self, facts: dict[str, Any], patches: np.ndarray, value: Any, missing: list[api.Gap]) -> None:
        self.spec = msgspec.convert(facts["object"], ObjectSpec)
        self.field, self.unit, self.region = facts["field"], facts["unit"], facts["region"]
        self.attempt, self.step, self.time, self.index = facts["attempt"], facts["step"], facts["time"], facts["index"]
        self.patches, self.value = patches.view(np.recarray), value
        self.missing, self.complete = missing, not missing
        self.nbytes = facts["cells"] * value.dtype.itemsize

    def __len__(self) -> int:
        return len(self.patches)

    def __repr__(self) -> str:
        items = f"{len(self)} {'points' if self.spec.kind == 'points' else 'patches'}"
        gaps = "" if self.complete else ", INCOMPLETE"
        return f"<{self.spec.name}.{self.field} at step {self.step}: {items}, {self.nbytes / 1e6:.1f} MB{gaps}>"

    @cached_property
    def starts(self) -> np.ndarray:
        """The cells before each patch, and last their total."""
        return np.append(0, (self.patches["hi"] - self.patches["lo"]).prod(1).cumsum())

    def patch(self, number: int) -> np.ndarray:
        """One patch's cells, as ([z,] y, x)."""
        number = range(len(self))[number]
        if self.spec.kind == "points" or self.value.ndim > 1:
            return self.value[number]
        shape = (self.patches["hi"][number] - self.patches["lo"][number])[::-1]
        return self.value[self.starts[number] : self.starts[number + 1]].reshape(shape)

    def edges(self) -> tuple[np.ndarray, np.ndarray]:
        """Each patch's low and high corner in model coordinates, x first."""
        grid = grid_of(self.spec)
        spacing = grid.spacing[self.patches["level"]]
        return grid.low + self.patches["lo"] * spacing, grid.low + self.patches["hi"] * spacing

    def to_vtkhdf(self, path: str | os.PathLike[str]) -> None:
        """Save as an AMR data set that ParaView opens."""
        from livesteer.client.bulk.export import write_vtkhdf

        write_vtkhdf(self, path)

    def to_yt(self, length_unit: str = "m") -> Any:
        """A yt data set, with the field as ("stream", name)."""
        from livesteer.client.bulk.export import load_in_yt

        return load_in_yt(self, length_unit)


class Sink:
    """Puts chunks in their places, whatever their order and thread."""

    def __init__(self, manifest: bulk.Manifest) -> None:
        self.manifest = manifest
        self.table = np.empty(manifest.items, bulk.table_dtype(manifest.spec))

    def place(self, start: int, shape: tuple[int, ...]) -> np.ndarray:
        """Where the calling thread should receive its next chunk's values."""
        raise NotImplementedError

    def take(self, chunk: Chunk) -> None:
        self.table[chunk.start : chunk.start + len(chunk.patches)] = chunk.patches

    def close(self) -> None:
        """Remove whatever an unfinished gather has left."""


class MemorySink(Sink):
    def __init__(self, manifest: bulk.Manifest) -> None:
        if manifest.nbytes > (free := psutil.virtual_memory().available) * 0.8:
            raise BadRequest(
                f"the gather takes {manifest.nbytes / 1e9:.1f} GB, and this machine has {free / 1e9:.1f} GB free; "
                "give a region, write it to a .zarr, or stream it"
            )
        super().__init__(manifest)
        self._cells = np.empty(manifest.cells, manifest.dtype)

    def place(self, start: int, shape: tuple[int, ...]) -> np.ndarray:
        return self._cells[start : start + math.prod(shape)].reshape(shape)

    def finish(self) -> Gathered:
        manifest = self.manifest
        return Gathered(describe(manifest), self.table, self._cells.reshape(manifest.shape), manifest.missing)


def check_free(path: os.PathLike[str], overwrite: bool) -> None:
    if os.path.lexists(path) and not overwrite:
        raise BadRequest(f"{path} already exists; choose another name, or say overwrite")
