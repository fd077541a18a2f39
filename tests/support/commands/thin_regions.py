"""The helpers that tests/commands/test_thin_regions.py shares with other tests."""

import numpy as np
import shapely
import shapely.affinity

from livesteer import Field
from tests.commands.ranks import Ranks

SIDE = 40
KINDS = ["even", "stretched", "refined", "nested", "deep", "triangles", "quadrilaterals"]


class Land:
    """A field of zeros on cells whose sides are 1 or less, dealt out to some ranks."""

    def __init__(self, kind, ranks=2):
        self.kind, self.arrays, self._cells, self._ranks = kind, [], [], ranks
        self.job = Ranks(self._unstructured if kind in KINDS[-2:] else self._boxes, ranks)
        self.corners, self.is_shown = map(np.concatenate, zip(*self._cells, strict=True))
        self.cells, self.centres = shapely.polygons(self.corners), self.corners.mean(1)

    def _boxes(self, steering, rank):
        is_refined, layers = self.kind in ("refined", "nested"), (2,) * (self.kind == "deep")
        edges = np.arange(SIDE + 1.0) + 0.3 * np.sin(np.arange(SIDE + 1) * np.pi / 10) * (self.kind == "stretched")
        shape = {"domain": (0, 0, *[0] * len(layers), SIDE, SIDE, *layers), "cells": (SIDE, SIDE, *layers)}
        shape = {"coordset": {"x": edges, "y": edges}} if self.kind == "stretched" else shape
        fields = {"bed": Field(writable=True)}
        mesh = steering.mesh("land", fields=fields, levels=1 + is_refined, nested=self.kind == "nested", **shape)
        patches = [(0, x, y) for x in range(0, SIDE, 10) for y in range(0, SIDE, 10)]
        if is_refined:  # The eastern half is.
            patches = [it for it in patches if it[1] < SIDE // 2 or self.kind == "nested"]
            patches += [(1, x, y) for x in range(SIDE, 2 * SIDE, 10) for y in range(0, 2 * SIDE, 10)]
        table = np.array(patches[rank :: self._ranks])
        lo = np.pad(table[:, 1:], [(0, 0), (0, len(layers))])
        mesh.set_layout(table[:, 0], lo, lo + np.array((10, 10, *layers)))
        self.arrays.append(array := np.zeros((len(table), *layers, 10, 10)))
        mesh["bed"] = lambda: array
        for level, x, y in table:
            at = np.stack(np.meshgrid(x + np.arange(10), y + np.arange(10)), -1).reshape(-1, 1, 2)
            corners = np.interp(
                (at + np.array([(0, 0), (1, 0), (1, 1), (0, 1)])) / 2**level, np.arange(SIDE + 1), edges
            )
            is_shown = np.full(100, level or not is_refined or x < SIDE // 2, bool)
            self._cells += [(corners, is_shown)] * max(layers, default=1)
        return mesh

    def _unstructured(self, steering, rank):
        at = np.stack(np.meshgrid(*[np.arange(SIDE + 1.0)] * 2), -1)
        at[1:-1, 1:-1] += np.random.default_rng(0).uniform(-0.1, 0.1, (SIDE - 1, SIDE - 1, 2))
        cells = np.arange(at.size // 2).reshape(SIDE + 1, -1)[:-1, :-1].reshape(-1, 1) + np.array(
            [0, 1, SIDE + 2, SIDE + 1]
        )
        cells = np.concatenate([cells[:, :3], cells[:, [0, 3, 2]]]) if self.kind == "triangles" else cells
        cells, at = np.array_split(cells, self._ranks)[rank], at.reshape(-1, 2)
        mesh = steering.unstructured("land", domain=(0, 0, SIDE, SIDE), fields={"bed": Field(writable=True)})
        mesh.set_topology(at, cells, ghost=np.zeros(len(cells), bool))
        self.arrays.append(array := np.zeros(len(cells)))
        mesh["bed"] = lambda: array
        self._cells.append((at[cells], np.ones(len(cells), bool)))
        return mesh

    def write(self, name, shape, rules=None, old=0.0, **args):
        """Returns the result and each cell's value."""
        for array in self.arrays:
            array[...] = old
        region = shape if isinstance(shape, list) else shapely.geometry.mapping(shape)
        command = self.job.command(name, field="bed", region=region, **args)
        result = self.job.apply(command, **({"rules": rules} if rules else {}))
        return result, np.concatenate(self.arrays, axis=None)
