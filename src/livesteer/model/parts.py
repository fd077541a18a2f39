"""One rank's share of one object at one step: plain columns and arrays, owned by someone else."""

from __future__ import annotations

from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import numpy as np
from msgspec import Struct, field

from livesteer.model.errors import BadRequest

if TYPE_CHECKING:
    from livesteer.model.topology import Topology


class Packed(Struct, frozen=True):
    """Patches of different sizes, end to end: patch i's interior starts at `flat[starts[i]]`, x fastest."""

    flat: np.ndarray
    starts: np.ndarray


# Stacked: (rows, [z,] y, x) with ghosts. A sequence: one ([z,] y, x) array with ghosts per row. Any strides.
Storage = np.ndarray | Sequence[np.ndarray] | Packed


class Layout(Struct, frozen=True, eq=False):
    """A rank's patch table. It never changes, so its identity can key a cache."""

    level: np.ndarray  # int64 (n,)
    lo: np.ndarray  # int64 (n, dim): x first, in cells of the patch's own level
    hi: np.ndarray  # int64 (n, dim): exclusive
    row: np.ndarray  # int64 (n,): where each patch lies in stacked or listed storage


class Rows(Struct, frozen=True, eq=False):
    """A rank's point table. It never changes, so its identity can key a cache."""

    ids: np.ndarray  # int64 (n,)
    positions: np.ndarray  # float64 (n, dim)
    ghost: np.ndarray  # bool (n,): true for a copy of another rank's point
    doubted: np.ndarray = field(default_factory=lambda: np.zeros(1, bool))  # bool (1,): ids may not follow the points

    def check_ids(self, name: str) -> None:
        if self.doubted[0]:
            raise BadRequest(
                f"the points of {name} move, and the solver has not said that their ids stay with them. Choose them by "
                "region, or have the solver declare them with ids=True"
            )


class MeshPart(Struct, frozen=True):
    rank: int
    layout: Layout
    fields: dict[str, Storage]
    bounds: dict[str, tuple[np.ndarray | None, np.ndarray | None]] = {}  # the solver's (low, high), by row


class PointsPart(Struct, frozen=True):
    rank: int
    rows: Rows
    fields: dict[str, np.ndarray]  # (n,) or (n, k)


class CellsPart(Struct, frozen=True):
    rank: int
    topology: Topology
    fields: dict[str, np.ndarray]  # a number for each cell, or for each vertex


class ParametersPart(Struct, frozen=True):
    rank: int
    values: dict[str, Any]


Part = MeshPart | CellsPart | PointsPart | ParametersPart
