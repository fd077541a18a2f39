"""Declares the object that holds the variables at one location of one BMI grid."""

from __future__ import annotations

from contextlib import suppress
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from livesteer.bmi.calls import filled
from livesteer.model.errors import UsageError
from livesteer.rank.objects.objects import Fielded
from livesteer.rank.steering import Steering

_STRUCTURED = ("uniform_rectilinear", "rectilinear", "structured_quadrilateral")
TYPES = (*_STRUCTURED, "unstructured", "points")


class Placed(NamedTuple):
    """An object, and how a variable's flat values become its array."""

    owner: Fielded
    shape: tuple[int, ...]
    falling: tuple[int, ...] = ()  # the axes of that shape which the model has the other way round


class Grid:
    """BMI gives shapes, spacings and origins with x last. Here they have x first."""

    def __init__(self, model: Any, number: int) -> None:
        self._model = model
        self._number = number
        self.type = model.get_grid_type(number)
        self.rank = model.get_grid_rank(number)

    def declare(self, steering: Steering, name: str, location: str, **options: Any) -> Placed:
        on_nodes = location == "node"
        if self.is_of_boxes(location):
            options |= {"crs": None} if self.rank == 1 else {}
            cells, mesh = self._shape - (not on_nodes), steering.mesh(name, **self._as_boxes(on_nodes), **options)
            mesh.set_layout(0, 0 * cells, cells)
            falling = [-1 - axis for axis, it in enumerate(self._lines) if it[0] > it[-1]]
            return Placed(mesh, tuple(cells[::-1].tolist()), tuple(falling))
        positions = self.positions(location)
        if location != "edge" and self._has_cells():
            fields = options.pop("fields")
            fields = {key: replace(it, association="vertex") for key, it in fields.items()} if on_nodes else fields
            cloth = steering.unstructured(name, domain=self._domain(), fields=fields, **options)
            cloth.set_topology(self._nodes, self._faces[0], sizes=self._faces[1])
            return Placed(cloth, (len(positions),))
        points = steering.points(name, domain=self._domain(), **options)
        points.set_rows(np.arange(len(positions)), positions)
        return Placed(points, (len(positions),))

    def check_unmoved(self) -> None:
        """Raises if the model now puts the nodes elsewhere than it did when they were declared."""
        now = Grid(self._model, self._number)
        if self.type.endswith("rectilinear"):
            is_same = len(now._lines) == len(self._lines) and all(map(np.array_equal, now._lines, self._lines))
        else:
            is_same = np.array_equal(now._nodes, self._nodes)
        if not is_same:
            raise UsageError(f"grid {self._number} has moved or changed since the first step, so places would be wrong")

    def count(self, location: str) -> int:
        if self.type in _STRUCTURED and (location == "node" or (location, self.rank) == ("face", 2)):
            return int((self._shape - (location == "face")).prod())
        return len(self.positions(location))

    def positions(self, location: str) -> np.ndarray:
        """An edge or a face is at the mean of its nodes."""
        if location == "node":
            return self._nodes
        if location == "edge":
            ends = self._ask("edge_nodes", 2 * self._model.get_grid_edge_count(self._number), np.intc)
            return self._nodes[ends.reshape(-1, 2)].mean(1)
        nodes, sizes = self._faces
        return np.add.reduceat(self._nodes[nodes], sizes.cumsum() - sizes) / sizes[:, None]

    def is_of_boxes(self, location: str) -> bool:
        """A grid with one node along an axis may not say how wide its cells are."""
        if self.type == "uniform_rectilinear":
            has_widths = bool(self._ask_axes("spacing").all())
        else:
            has_widths = self.type == "rectilinear" and self._shape.min() > 1
        return has_widths and (location == "node" or (self.rank, location) == (2, "face"))

    def _as_boxes(self, on_nodes: bool) -> dict[str, Any]:
        """With rising axes. A node is the centre of a cell, as in a raster."""
        lines = [np.sort(it) for it in self._lines]
        if self.type == "uniform_rectilinear":
            cells, spacing = self._shape - (not on_nodes), np.abs(self._ask_axes("spacing"))
            low = np.array([it[0] for it in lines]) - on_nodes * spacing / 2
            return {"domain": (*low, *low + cells * spacing), "cells": cells.tolist()}
        if not on_nodes:
            return {"coordset": lines}
        mirrored = [np.pad(it, 1, "reflect", reflect_type="odd") for it in lines]
        return {"coordset": [(it[:-1] + it[1:]) / 2 for it in mirrored], "centres": lines}

    @cached_property
    def _lines(self) -> list[np.ndarray]:
        """Of a rectilinear grid, even or not: its nodes along each axis, in the model's order."""
        if self.type == "uniform_rectilinear":
            parts = zip(self._ask_axes("origin"), self._ask_axes("spacing"), self._shape, strict=True)
            lines = [first + step * np.arange(count) for first, step, count in parts]
        else:
            lines = [self._ask(axis, count, float) for axis, count in zip("xyz", self._shape, strict=False)]
        for axis, line, count in zip("xyz", lines, self._shape, strict=False):
            if line.shape != (count,) or not ((np.diff(line) > 0).all() or (np.diff(line) < 0).all()):
                raise UsageError(f"the {axis} of grid {self._number} is not {count} rising or falling numbers")
        return lines

    def _has_cells(self) -> bool:
        with suppress(NotImplementedError, AttributeError):
            if self.rank == 2 and self.type != "points":
                return len(self._faces[1]) > 0 and bool(np.isin(self._faces[1], (3, 4)).all())
        return False

    def _domain(self) -> tuple[float, ...]:
        low, high = self._nodes.min(0), self._nodes.max(0)
        margin = (low == high) / 2
        return (*(low - margin), *(high + margin))

    @cached_property
    def _shape(self) -> np.ndarray:
        return self._ask("shape", self.rank, np.intc)[::-1].astype(np.int64)

    @cached_property
    def _nodes(self) -> np.ndarray:
        """A row for each. Those of a 1-D grid lie along y = 0."""
        if self.type.endswith("rectilinear"):
            axes = list(np.meshgrid(*self._lines[::-1], indexing="ij"))[::-1]
        else:
            counter = self._model.get_grid_node_count if self.type == "unstructured" else self._model.get_grid_size
            axes = [self._ask(axis, counter(self._number), float) for axis in "xyz"[: self.rank]]
        axes += [np.zeros_like(axes[0])] * (self.rank == 1)
        return np.column_stack([it.ravel() for it in axes])

    @cached_property
    def _faces(self) -> tuple[np.ndarray, np.ndarray]:
        """All their nodes, and how many each has."""
        if self.type in _STRUCTURED and self.rank == 2:
            nx, ny = self._shape
            nodes = np.arange(nx * ny).reshape(ny, nx)[:-1, :-1].reshape(-1, 1) + np.array([0, 1, nx + 1, nx])
        else:
            sizes = self._ask("nodes_per_face", self._model.get_grid_face_count(self._number), np.intc)
            nodes = self._ask("face_nodes", sizes.sum(), np.intc)
        if nodes.ndim == 2:  # Landlab also gives a row for each face, which it pads with -1.
            nodes = np.ma.filled(nodes, -1)
            return nodes[nodes >= 0], (nodes >= 0).sum(1)
        return np.ma.compressed(nodes), sizes

    def _ask_axes(self, what: str) -> np.ndarray:
        return self._ask(what, self.rank, float)[::-1]

    def _ask(self, what: str, size: int, dtype: Any) -> np.ndarray:
        return filled(self._model, f"get_grid_{what}", self._number, size, dtype)
