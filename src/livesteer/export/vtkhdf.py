"""A mesh in a VTKHDF file, for ParaView: boxes as an overlapping AMR data set, and cells as an unstructured grid.

VTK's reader takes only solid boxes, so a 2-D mesh is written one cell thick, with the same thickness on all levels. VTK
doesn't hide such a mesh's covered cells by itself, so the file marks them.
"""

from __future__ import annotations

import zlib
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from livesteer.export.blocks import Corner, ExportedBox, blocks, cells_of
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


class _Box(NamedTuple):
    lo: Corner
    hi: Corner
    source: ExportedBox  # It has this block's values, or the first of them.
    is_hidden: np.ndarray  # for each cell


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
    grid, levels = grid_of(fields.spec), _levels(fields)
    root.attrs["Version"], root.attrs["Origin"] = [2, 2], [*grid.low, 0.0][:3]
    root.attrs["Type"] = np.bytes_("OverlappingAMR")
    root.attrs["GridDescription"] = np.bytes_("XYZ")
    hides = any(it.is_hidden.any() for boxes in levels.values() for it in boxes)
    # VTK wants levels numbered without gaps. Each has its own spacing, so they need not be the mesh's.
    for number, (level, boxes) in enumerate(levels.items()):
        group = root.create_group(f"Level{number}")
        group.attrs["Spacing"] = [*grid.spacing[level], grid.spacing[0, 0]][:3]
        _write_level(put, group, fields, level, boxes)
        if hides:
            is_hidden = np.concatenate([it.is_hidden for it in boxes], None)
            put(group["CellData"], _GHOSTS, np.where(is_hidden, np.uint8(_HIDDEN), np.uint8(0)))


def _write_level(
    put: Callable[[Any, str, np.ndarray], None], group: Any, fields: Fields, level: int, boxes: list[_Box]
) -> None:
    corners, dim = np.zeros((len(boxes), 3, 2), np.int64), fields.spec.dim
    corners[:, :dim, 0], corners[:, :dim, 1] = [it.lo for it in boxes], np.array([it.hi for it in boxes]) - 1
    if corners.max() >= (1 << 31) - 1:
        raise BadRequest(f"level {level} is too fine for VTK, which counts cells in 32 bits")
    put(group, "AMRBox", corners.reshape(-1, 6).astype(np.int32))
    arrays = group.create_group("CellData")
    for field, label in array_labels(fields.values, [_GHOSTS]).items():
        cells = np.concatenate([cells_of(fields, field, it.source).ravel()[: it.is_hidden.size] for it in boxes])
        put(arrays, label, cells.astype(common_dtype([cells.dtype]), copy=False))
    group.create_group("PointData")
    facts = group.create_group("FieldData")
    facts["step"], facts["time"] = np.full(len(boxes), fields.step), np.full(len(boxes), fields.time)


def _levels(fields: Fields) -> dict[int, list[_Box]]:
    """Coarsest first. A cell is hidden if a finer block covers it, or if no field has a value there."""
    found, scales = blocks(fields), grid_of(fields.spec).scales[:, 0].tolist()
    boxes = [
        _Box(it.lo, it.hi, it, np.all([np.isnan(cells_of(fields, name, it)) for name in fields.values], 0))
        for it in found
    ]
    levels: dict[int, list[_Box]] = {}
    for block, box in zip(found, boxes, strict=True):
        levels.setdefault(block.level, []).append(box)
        if block.parent >= 0:
            parent = found[block.parent]
            lo, hi = np.array([block.lo, block.hi]) // (scales[parent.level] // scales[block.level]) - parent.lo
            boxes[block.parent].is_hidden[tuple(map(slice, lo[::-1], hi[::-1]))] = True
    for fine, coarse in pairwise(reversed(levels)):
        levels[coarse] += _stakes(levels[coarse], levels[fine], scales[coarse] // scales[fine])
    return levels


def _stakes(coarse: list[_Box], fine: list[_Box], ratio: int) -> list[_Box]:
    """Hidden cells that widen the bounds of a level to those of the next. Each lies under a box of that level.

    ParaView 5.11 looks for a box's parents in bins that span only the coarser level, and crashes outside them.
    """
    low, high = np.min([it.lo for it in coarse], 0), np.max([it.hi for it in coarse], 0)
    firsts, lasts = np.array([it.lo for it in fine]) // ratio, (np.array([it.hi for it in fine]) - 1) // ratio
    outermost = [(firsts[at], at) for at in firsts.argmin(0)] + [(lasts[at], at) for at in lasts.argmax(0)]
    cells = {tuple(cell.tolist()): fine[at].source for cell, at in outermost if ((cell < low) | (cell >= high)).any()}
    return [_Box(lo, tuple([it + 1 for it in lo]), source, np.ones(1, bool)) for lo, source in cells.items()]
