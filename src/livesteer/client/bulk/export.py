"""A gathered mesh, for ParaView and for yt."""

from __future__ import annotations

import os
import secrets
from importlib import import_module
from pathlib import Path
from typing import Any

import numpy as np

from livesteer.client.bulk.gathered import Gathered, check_free
from livesteer.model.errors import BadRequest, UsageError
from livesteer.model.grid import grid_of


def write_vtkhdf(gathered: Gathered, path: str | os.PathLike[str], overwrite: bool = True) -> None:
    """An OverlappingAMR file, which appears whole or not at all.

    VTK's reader takes only solid boxes, so a 2-D mesh is written one cell thick.
    """
    h5py, path = _library("h5py", "vtk"), Path(os.path.realpath(os.path.expanduser(path)))
    cells, grid = _cells(gathered), grid_of(gathered.spec)
    name = gathered.field.replace("/", "_")  # HDF5 would take du/dt for a group, and VTK would show no array
    draft, flat = path.with_name(f"{path.name}.unfinished-{secrets.token_hex(4)}"), 3 - grid.dim
    try:
        with h5py.File(draft, "w") as file:
            root = file.create_group("VTKHDF", track_order=True)
            root.attrs["Version"], root.attrs["Origin"] = [2, 2], [*grid.low, *[0.0] * flat]
            root.attrs["Type"] = np.bytes_("OverlappingAMR")
            root.attrs["GridDescription"] = np.bytes_("XYZ")
            # VTK wants levels numbered without gaps. Each has its own spacing, so they need not be the mesh's.
            for number, level in enumerate(np.unique(gathered.patches["level"]).tolist()):
                chosen = np.flatnonzero(gathered.patches["level"] == level)
                patches, boxes = gathered.patches[chosen], np.zeros((len(chosen), 6), np.int64)
                boxes[:, 0 : 2 * grid.dim : 2], boxes[:, 1 : 2 * grid.dim : 2] = patches["lo"], patches["hi"] - 1
                if boxes.max() >= 1 << 31:
                    raise BadRequest(f"level {level} is too fine for VTK, which counts cells in 32 bits")
                group = root.create_group(f"Level{number}")
                group.attrs["Spacing"] = [*grid.spacing[level], *[grid.spacing[level, 0]] * flat]
                group["AMRBox"] = boxes.astype(np.int32)
                values = np.concatenate([cells[gathered.starts[n] : gathered.starts[n + 1]] for n in chosen.tolist()])
                group.create_group("CellData")[name] = values.view("u1") if values.dtype == bool else values
                group.create_group("PointData")
                facts = group.create_group("FieldData")
                facts["step"] = np.full(len(chosen), gathered.step)
                facts["time"] = np.full(len(chosen), gathered.time)
        check_free(path, overwrite)
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)


def load_in_yt(gathered: Gathered, length_unit: str) -> Any:
    yt, spec = _library("yt", "yt"), gathered.spec
    cells, (lows, highs), flat = _cells(gathered), gathered.edges(), 3 - spec.dim
    sizes = (gathered.patches["hi"] - gathered.patches["lo"]).tolist()
    try:
        unit = str(yt.units.Unit(gathered.unit))
    except import_module("unyt.exceptions").UnitParseError:  # a simulation may name any unit
        unit = ""
    grids = []
    for number in np.argsort(gathered.patches["level"], kind="stable").tolist():
        size = [*sizes[number], *[1] * flat]
        values = cells[gathered.starts[number] : gathered.starts[number + 1]].reshape(size[::-1]).T
        grids.append(
            {
                "left_edge": [*lows[number], *[0.0] * flat],
                "right_edge": [*highs[number], *[1.0] * flat],
                "level": int(gathered.patches["level"][number]),
                "dimensions": size,
                gathered.field: (values.astype(np.float64, copy=False), unit),
            }
        )
    return yt.load_amr_grids(
        grids,
        [*spec.cells, *[1] * flat],
        bbox=np.array([*zip(spec.domain[: spec.dim], spec.domain[spec.dim :], strict=True), *[(0.0, 1.0)] * flat]),
        sim_time=gathered.time,
        length_unit=length_unit,
        periodicity=(False, False, False),
        refine_by=spec.ratio,
        dataset_name=f"{spec.name}_{gathered.step}",
    )


def _cells(gathered: Gathered) -> np.ndarray:
    if gathered.spec.kind != "mesh" or not len(gathered):
        raise BadRequest(f"{gathered!r} has no patches to export")
    return np.asarray(gathered.value[...]).reshape(-1)


def _library(name: str, extra: str) -> Any:
    try:
        return import_module(name)
    except ImportError:
        raise UsageError(f"this needs {name}: pip install 'livesteer[{extra}]'") from None
