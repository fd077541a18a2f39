"""A few numbers for each field and parameter, by which two runs can tell whether they have the same state.

A sketch is the sum of the values, each turned in the complex plane by an angle that depends only on where it lies. So
it is the same however the cells are divided among patches and ranks, and a change in any one cell moves it by as much.
Unlike a hash, it moves only a little if the solver rounds otherwise on another number of ranks.
"""

from __future__ import annotations

import math
from collections.abc import Collection, Iterator
from numbers import Real
from typing import Any, NamedTuple

import numpy as np

from livesteer._native import without_traps
from livesteer.model.remote import Remote
from livesteer.model.stacks import quietly
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.objects.objects import Fielded, Mesh, Points, Steerable
from livesteer.rank.objects.parameters import Parameters
from livesteer.rank.objects.unstructured import Unstructured
from livesteer.wire import codec

_BLOCK_VALUES = 1 << 16  # No temporary array is much larger.
_FILL = 1e19  # Values from here on, such as NetCDF's for land, would hide all others. They count as 0, and so does NaN.
_TOLERANCE = 1e-6  # of a field's norm
_ROUNDING = 1e-13  # of the largest norm in its object. A field at rest may hold nothing but the others' rounding.


class Sketch(NamedTuple):
    real: float
    imaginary: float
    norm: float
    owners: int  # The number of ranks if the values may depend on it, as when each rank has one of its own. Or else 0.


# These stand for a field that some rank can't read in its own memory. They have no numbers, so they differ from none.
_UNREADABLE, _ON_A_DEVICE = Sketch(0.0, 0.0, 0.0, -1), Sketch(0.0, 0.0, 0.0, -2)


class _OnADevice(Exception):
    """Nothing is fetched from a device until a client asks."""


Sketches = dict[str, dict[str, Sketch]]  # by object, and then by field or parameter
_Blocks = Iterator[tuple[np.ndarray, list[np.ndarray]]]  # Each has the angles along its axes, as (patches, cells).


def of_all_ranks(comm: Communicator, objects: Collection[Steerable]) -> Sketches:
    """Those of rank 0's objects. Collective."""
    own = {it.spec.name: it for it in objects}
    listed = [(name, field) for name, it in own.items() for field in _names(it)]
    sketches: Sketches = {}
    for name, field in codec.decode(comm.broadcast(codec.encode(listed) if comm.rank == 0 else None, 0)):
        shares = np.full((comm.size, 4), np.inf)  # A communicator has no sum, so each rank fills in a row of its own.
        if (owner := own.get(name)) and (comm.rank == 0 if isinstance(owner, Parameters) else not _is_empty(owner)):
            try:
                shares[comm.rank] = without_traps(quietly, (_share, _blocks(owner, field)))
            except _OnADevice:
                shares[comm.rank] = -np.inf
            except Exception:  # Whoever asks for that field is told why.
                shares[comm.rank, 0] = -np.inf
        comm.minimum(shares.reshape(-1))
        if (failed := np.isneginf(shares)).any():
            sketches.setdefault(name, {})[field] = _ON_A_DEVICE if failed.all(1).any() else _UNREADABLE
        else:
            shares = shares[np.isfinite(shares[:, 0])]
            (real, imaginary, squares), constants = shares[:, :3].sum(0).tolist(), shares[:, 3]
            owners = len(shares) * (len(set(constants[np.isfinite(constants)])) == len(shares))
            owners = comm.size if isinstance(owner, Parameters) else owners  # A default may depend on their number.
            sketches.setdefault(name, {})[field] = Sketch(real, imaginary, math.sqrt(squares), owners)
    return sketches


def differing(first: Sketches, second: Sketches) -> list[str]:
    """The fields and parameters that both have read, and that differ by more than rounding."""
    names = []
    for name in sorted(first.keys() & second.keys()):
        pairs = {it: (Sketch(*first[name][it]), Sketch(*second[name][it])) for it in first[name] if it in second[name]}
        floor = _ROUNDING * max([one.norm for one, _ in pairs.values()], default=0.0)
        for field, (one, other) in pairs.items():
            apart = math.hypot(one.real - other.real, one.imaginary - other.imaginary)
            shows_ranks = one.owners and other.owners and one.owners != other.owners
            is_read = min(one.owners, other.owners) >= 0
            if is_read and apart > _TOLERANCE * one.norm + floor and not shows_ranks:
                names.append(_label(name, field))
    return names


def not_compared(parents: Sketches, ours: Sketches) -> list[str]:
    """The fields that either run has on a device, and those that only the parent could read."""
    names = []
    for name in sorted(parents.keys() & ours.keys()):
        for field in ours[name]:
            own, theirs = Sketch(*ours[name][field]), Sketch(*parents[name].get(field, _UNREADABLE))
            if _ON_A_DEVICE in (theirs, own) or own == _UNREADABLE != theirs:
                names.append(_label(name, field))
    return names


def _label(name: str, field: str) -> str:
    return f"{name}[{field!r}]" if field else f"the positions of {name}"


def _names(owner: Steerable) -> list[str]:
    """The empty name stands for the positions of points.

    Only a parameter's default counts, since the solver may keep a timing in it. Texts, such as paths, are left out.
    """
    if isinstance(owner, Parameters):
        return [name for name, it in owner.spec.params.items() if isinstance(it.default, Real | np.ndarray)]
    return [*owner.stored, *[""] * isinstance(owner, Points)] if isinstance(owner, Fielded) else []


def _is_empty(owner: Steerable) -> bool:
    return isinstance(owner, Fielded) and owner.is_empty


def _blocks(owner: Any, field: str) -> _Blocks:
    if isinstance(owner, Parameters):
        values = np.ravel(owner.spec.params[field].default)
        for first in range(0, len(values), _BLOCK_VALUES):
            block = values[None, first : first + _BLOCK_VALUES]
            yield block, [_angles(first + np.arange(block.size)[None], 0)]
    else:
        if isinstance(values := owner.array(field) if field else np.ones(len(owner.rows.ids)), Remote):
            if values.whole is None:
                raise _OnADevice
            values = values.whole  # It is in the host's memory, as a field that only has a setter is.
        yield from _patches(owner, field, values) if isinstance(owner, Mesh) else _rows(owner, field, values)


def _share(blocks: _Blocks) -> tuple[float, float, float, float]:
    """One rank's sum, the sum of its squares, and its only value, which is infinite if it has several."""
    total, squares, low, high = 0j, 0.0, math.inf, -math.inf
    for given, angles in blocks:
        values: Any = given.real.astype(np.float64)
        values[~(abs(values) < _FILL)] = 0
        squares += float(np.square(values).sum())
        low, high = values.min(initial=low), values.max(initial=high)
        for along in angles[::-1]:
            values = np.einsum("p...i,pi->p...", values, np.exp(1j * along))
        total += complex(values.sum())
    return total.real, total.imag, squares, low if low == high else math.inf


def _angles(numbers: np.ndarray, axis: int | np.ndarray) -> np.ndarray:
    """They grow as a square, so that no wave in the values cancels."""
    angles: np.ndarray = np.square(numbers + 1.0) * np.sqrt(axis + math.pi)
    return angles


def _patches(mesh: Mesh, field: str, values: Any) -> _Blocks:
    """Without ghosts, and without the far faces of a staggered field, which a neighbouring patch has too."""
    layout, ghosts = mesh.layout, mesh.spec.ghosts_of(field)[::-1]
    shapes, kinds = np.unique((layout.hi - layout.lo)[:, ::-1], axis=0, return_inverse=True)
    for kind, shape in enumerate(shapes.tolist()):
        alike, slab = np.flatnonzero(kinds.ravel() == kind), max(_BLOCK_VALUES // math.prod(shape[1:]), 1)
        for chosen in np.array_split(alike, min(len(alike) * math.prod(shape) // _BLOCK_VALUES + 1, len(alike))):
            rows, corners, level = layout.row[chosen], layout.lo[chosen, ::-1], layout.level[chosen, None]
            for first in range(0, shape[0], slab):
                spans = [(first, min(first + slab, shape[0])), *[(0, it) for it in shape[1:]]]
                inside = [slice(start + ghost, end + ghost) for (start, end), ghost in zip(spans, ghosts, strict=True)]
                if isinstance(values, np.ndarray):
                    block = values[(slice(None), *inside)][rows]
                else:
                    block = np.stack([values[row][tuple(inside)] for row in rows.tolist()])
                cells = [corners[:, axis, None] + np.arange(*span) for axis, span in enumerate(spans)]
                yield block, [_angles(it, axis + 3 * level) for axis, it in enumerate(cells)]


def _rows(owner: Fielded, field: str, values: np.ndarray) -> _Blocks:
    """Points, or the cells or vertices of an unstructured mesh. They go by place, as ranks may number them."""
    if isinstance(owner, Unstructured):
        on_vertices = owner.stored[field].association == "vertex"
        places, owned = owner.topology.positions(on_vertices), np.flatnonzero(owner.topology.owned[on_vertices])
    else:
        assert isinstance(owner, Points)
        places, owned = owner.rows.positions, owner.owned_rows()
    low, high = np.reshape(owner.spec.domain, (2, -1))
    for first in range(0, len(owned), _BLOCK_VALUES):
        rows = owned[first : first + _BLOCK_VALUES]
        block, within = values[rows].reshape(len(rows), -1), np.nan_to_num((places[rows] - low) / (high - low))
        angles = _angles(within.clip(-1, 2), np.arange(len(low))).sum(1, keepdims=True)
        yield block, [angles + _angles(np.arange(block.shape[1]), 0)]
