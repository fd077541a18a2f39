"""What any system must read and send to answer a load, counted on Saltmarsh's first mesh as dealt along the curve.

Samples need each distinct cell once, as 8 bytes. A maximum needs a bound for each patch in its region, and on each node
one patch of two fields. A layout needs 12 bytes for each patch that it lists.
"""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np

from bench.workload import Grid, Load, Question, Schedule, sample_points
from saltmarsh import Options, quadtree
from saltmarsh.coast import Coast
from saltmarsh.comm.sockets import SocketCommunicator
from saltmarsh.origin import Scenario

LINE_CELLS, LISTED_BYTES, EXTREME_BYTES = 8, 12, 32


@dataclass(frozen=True)
class Demand:
    """A row for each query in order of time, and in `bytes` and `lines` a column for each node."""

    seconds: float
    due: np.ndarray
    client: np.ndarray
    bytes: np.ndarray
    lines: np.ndarray

    @classmethod
    def count(cls, load: Load, options: Options, nodes: int) -> Demand:
        mesh = _Mesh(options, nodes)
        grid = Grid((0, 0, *mesh.grid.extent), mesh.grid.cells)  # its unit is the side of a finest patch
        timed = [
            (at, client, it) for client in range(load.clients) for at, it in Schedule(load, grid, client).requests()
        ]
        due, client, asked = zip(*sorted(timed, key=lambda it: it[0]), strict=True)
        sizes, lines = np.array([mesh.needs(question) for question in asked], np.int32).transpose(1, 0, 2)
        return cls(load.warm_up_s + load.duration_s, np.array(due), np.array(client), sizes, lines)


class _Mesh:
    def __init__(self, options: Options, nodes: int) -> None:
        self.grid = grid = quadtree.Grid.holding(options.patches, options.patch_size)
        origin = Scenario(options, grid, Coast(options, grid), SocketCommunicator())
        leaves = origin.leaves(np.arange(len(grid.root_keys)))
        self._n, self._nodes, self._key = options.patch_size, nodes, leaves["key"].copy()
        self._x, self._y = quadtree.corners_of(self._key).T.astype(np.float32, order="C")
        self._side = (quadtree.ROOT_SIDE >> leaves["level"]).astype(np.float32)

    def _by_node(self, patches: np.ndarray) -> np.ndarray:
        return np.bincount(patches * self._nodes // len(self._key), minlength=self._nodes)

    def needs(self, question: Question) -> tuple[np.ndarray, np.ndarray]:
        """Bytes and cache lines, on each node."""
        area = self._n**2
        if question.kind not in ("max", "layout"):
            cells = self._cells_under(*sample_points(question))
            lines = cells[np.diff(cells // LINE_CELLS, prepend=-1) > 0]
            return 8 * self._by_node(cells // area), self._by_node(lines // area)
        x0, y0, x1, y1 = question.box
        near = (self._x < x1) & (self._x + self._side > x0) & (self._y < y1) & (self._y + self._side > y0)
        held = self._by_node(np.flatnonzero(near))
        if question.kind == "layout":
            listed = np.ceil(held * min(1, question.shape[0] / held.sum())) * LISTED_BYTES
            return listed, np.ceil(listed / 64)
        return EXTREME_BYTES * (held > 0), np.ceil((held + 2 * area * (held > 0)) / LINE_CELLS)

    def _cells_under(self, x: np.ndarray, y: np.ndarray) -> np.ndarray:
        """Distinct and sorted, each numbered by its patch and then its place in that."""
        x, y = (axis.ravel() for axis in np.broadcast_arrays(x, y))
        patch = self._key.searchsorted(quadtree.keys_of(np.column_stack([x, y]).astype(np.int64)), "right") - 1
        scale = self._n / self._side[patch]
        column, row = (((at - low[patch]) * scale).astype(np.int64) for at, low in ((x, self._x), (y, self._y)))
        cells = np.sort((patch * self._n + row) * self._n + column)
        return cells[np.diff(cells, prepend=-1) > 0]
