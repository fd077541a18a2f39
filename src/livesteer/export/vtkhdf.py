"""A mesh in a VTKHDF file, for ParaView: boxes as an overlapping AMR data set, and cells as an unstructured grid.

VTK's reader takes only solid boxes, so a 2-D mesh is written one cell thick, with the same thickness on all levels. VTK
doesn't hide such a mesh's covered cells by itself, so the file marks them.
"""

from __future__ import annotations

import zlib
from collections.abc import Callable
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import Any

import numpy as np

from livesteer.export.blocks import ExportedBox, blocks, cells_of
from livesteer.export.cells import joined
from livesteer.export.fields import Fields, array_labels, check_amr, check_even, check_mesh, common_dtype, in_memory
from livesteer.export.files import PathLike, write_whole
from livesteer.model.errors import BadRequest
from livesteer.model.extras import library
from livesteer.model.grid import grid_of
from livesteer.model.spec import ObjectSpec

SUFFIXES = (".vtkhdf", ".hdf")
_TRIANGLE, _QUAD = 5, 9  # as VTK numbers its types of cell
_GHOSTS, _HIDDEN = "vtkGhostType", 32  # VTK clears its flag for refined cells on reading, but keeps this one


def check(spec: ObjectSpec) -> None:
    check_mesh(spec, "VTKHDF")
    check_even(spec, "VTKHDF")
    library("h5py", "vtk")


def save(fields: Fields, path: PathLike, overwrite: bool) -> None:
    if fields.spec.traits.boxes:
        check_amr(fields, "VTKHDF")
    sums: dict[str, int] = {}
    write_whole(path, overwrite, partial(_write, in_memory(fields), sums), partial(_reads_back, sums))


def _reads_back(sums: dict[str, int], path: Path) -> bool:
    with library("h5py", "vtk").File(path) as file:
        return all(name in file and zlib.crc32(file[name][...]) == wanted for name, wanted in sums.items())


def _write(fields: Fields, sums: dict[str, int], path: Path) -> None:
    """Fills in each array's checksum."""

    def put(group: Any, name: str, array: np.ndarray) -> None:
        sums[group.create_dataset(name, data=array).name] = zlib.crc32(array.data)

    # Given the name, HDF5 can crash the process when the disk is full.
    with path.open("w+b") as stream, library("h5py", "vtk").File(stream, "w") as file:
        root = file.create_group("VTKHDF", track_order=True)
        (_write_boxes if fields.spec.traits.boxes else _write_cells)(put, root, fields)


def _write_cells(put: Callable[[Any, str, np.ndarray], None], root: Any, fields: Fields) -> None:
    topology, sizes, on_cells, on_vertices = joined(fields)
    corners = topology.connectivity[np.arange(4) < sizes[:, None]].astype(np.int64)
    root.attrs["Version"], root.attrs["Type"] = [2, 2], np.bytes_("UnstructuredGrid")
    for name, items in (("Points", topology.coordset), ("Cells", sizes), ("ConnectivityIds", corners)):
        put(root, f"NumberOf{name}", np.array([len(items)]))
    put(root, "Points", np.pad(topology.coordset, ((0, 0), (0, 1))))
    put(root, "Connectivity", corners)
    put(root, "Offsets", np.append(0, sizes.cumsum()))
    put(root, "Types", np.where(sizes == 3, _TRIANGLE, _QUAD).astype(np.uint8))
    labels = array_labels(fields.values, [_GHOSTS])
    for name, arrays in (("CellData", on_cells), ("PointData", on_vertices)):
        group = root.create_group(name)
        for field, values in arrays.items():
            put(group, labels[field], np.ascontiguousarray(values, common_dtype([values.dtype])))
    facts = root.create_group("FieldData")
    facts["step"], facts["time"] = [fields.step], [fields.time]


def _write_boxes(put: Callable[[Any, str, np.ndarray], None], root: Any, fields: Fields) -> None:
    grid, found = grid_of(fields.spec), blocks(fields)
    hidden = _hidden(found, grid.scales[:, 0].tolist())
    root.attrs["Version"], root.attrs["Origin"] = [2, 2], [*grid.low, 0.0][:3]
    root.attrs["Type"] = np.bytes_("OverlappingAMR")
    root.attrs["GridDescription"] = np.bytes_("XYZ")
    # VTK wants levels numbered without gaps. Each has its own spacing, so they need not be the mesh's.
    for number, (level, members) in enumerate(groupby(range(len(found)), lambda at: found[at].level)):
        chosen, group = list(members), root.create_group(f"Level{number}")
        group.attrs["Spacing"] = [*grid.spacing[level], grid.spacing[0, 0]][:3]
        _write_level(put, group, fields, [found[at] for at in chosen])
        if hidden:
            put(group["CellData"], _GHOSTS, np.concatenate([hidden[at].ravel() for at in chosen]))


def _write_level(
    put: Callable[[Any, str, np.ndarray], None], group: Any, fields: Fields, level: list[ExportedBox]
) -> None:
    boxes, dim = np.zeros((len(level), 3, 2), np.int64), fields.spec.dim
    boxes[:, :dim, 0], boxes[:, :dim, 1] = [it.lo for it in level], np.array([it.hi for it in level]) - 1
    if boxes.max() >= (1 << 31) - 1:
        raise BadRequest(f"level {level[0].level} is too fine for VTK, which counts cells in 32 bits")
    put(group, "AMRBox", boxes.reshape(-1, 6).astype(np.int32))
    arrays = group.create_group("CellData")
    for field, label in array_labels(fields.values, [_GHOSTS]).items():
        cells = np.concatenate([cells_of(fields, field, it).ravel() for it in level])
        put(arrays, label, cells.astype(common_dtype([cells.dtype]), copy=False))
    group.create_group("PointData")
    facts = group.create_group("FieldData")
    facts["step"], facts["time"] = np.full(len(level), fields.step), np.full(len(level), fields.time)


def _hidden(found: list[ExportedBox], scales: list[int]) -> list[np.ndarray]:
    """VTK's flags for each block's cells, or nothing if no block covers another."""
    children = [block for block in found if block.parent >= 0]
    flags = [np.zeros(np.subtract(it.hi, it.lo)[::-1], np.uint8) for it in found] if children else []
    for child in children:
        parent = found[child.parent]
        lo, hi = np.array([child.lo, child.hi]) // (scales[parent.level] // scales[child.level]) - parent.lo
        flags[child.parent][tuple(map(slice, lo[::-1], hi[::-1]))] = _HIDDEN
    return flags
