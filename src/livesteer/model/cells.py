"""What the ranks of one node hold of an unstructured mesh at one step."""

from __future__ import annotations

import operator
from functools import reduce
from typing import Any

import numpy as np

from livesteer.model.expressions import Source, resolve, stored_inputs
from livesteer.model.parts import CellsPart
from livesteer.model.spec import ObjectSpec
from livesteer.model.stacks import read_field


def is_on_vertices(spec: ObjectSpec, *sources: Source) -> bool:
    """Whether all that these read is. Otherwise they are worked out for each cell."""
    return {spec.fields[name].association for name in stored_inputs(spec, sources)} == {"vertex"}


class CellsPieces:
    """Each of `parts` has a rank's `topology`, and its `fields` with their ghosts."""

    def __init__(self, spec: ObjectSpec, parts: list[CellsPart], step: int, time: float, previous: Any) -> None:
        self.spec, self.step, self.time = spec, step, time
        self.parts = [part for part in parts if part.topology.cover]

    @property
    def count(self) -> int:
        return sum([int(np.count_nonzero(part.topology.owned[False])) for part in self.parts])

    def cover(self) -> int:
        return reduce(operator.or_, [part.topology.cover for part in self.parts], 0)

    def within(self, tiles: int, needs: Any) -> list[CellsPart]:
        """The parts in a cover, for a question that `needs` this key of `Topology.made`."""
        return [part for part in self.parts if part.topology.cover & tiles]

    def take(self, part: CellsPart, source: Source, rows: np.ndarray | slice, on_vertices: bool) -> np.ndarray:
        """A field or an expression at some of a part's cells, or vertices. It may be a view of the solver's array."""

        def read(name: str) -> np.ndarray:
            if not on_vertices and self.spec.fields[name].association == "vertex":
                return part.topology.corner_means(part.fields[name], rows)
            values = part.fields[name][rows]
            return values.copy() if is_lent else values

        # The function of a derived field may work in its arguments.
        is_lent = isinstance(rows, slice) and resolve(self.spec, source).calls
        return read_field(self.spec, source, read)
