"""Outlines: the boxes that a mesh's patches fill, level by level.

Where levels are nested, the patch that covers a coarse cell may be on another node. So a first round collects the
outline, and a second carries it down as a guess of what is covered. That round may be answered at a later step, so
it brings back the outline too, and its answer stands only if the guess was right for that step.

A box is seven int64: its low and high corners in finest cells, and its level.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any, NoReturn, TypedDict

import numpy as np

from livesteer import _native
from livesteer.model import cover
from livesteer.model.errors import BadRequest
from livesteer.model.grid import Grid, grid_of
from livesteer.model.parts import Layout
from livesteer.model.spec import ObjectSpec

BOXES_MAX = 50_000
_COLUMNS, _LEVEL = 7, 6


class Guess(TypedDict):
    covering: bytes  # the boxes that hide the cells of lower levels
    fingerprint: int  # of those among them that are patches
    silent: bytes  # the cover that the others fill


def is_nested(spec: ObjectSpec) -> bool:
    return spec.nested and spec.levels > 1


def of_layouts(grid: Grid, layouts: list[Layout]) -> bytes:
    boxes = np.zeros((sum([len(layout.level) for layout in layouts]), _COLUMNS), np.int64)
    if layouts:
        level, lo, hi = (np.concatenate([getattr(it, name) for it in layouts]) for name in ("level", "lo", "hi"))
        scale = grid.scales[level]
        boxes[:, 5], boxes[:, _LEVEL] = 1, level
        boxes[:, : grid.dim], boxes[:, 3 : 3 + grid.dim] = lo * scale, hi * scale
    return _coalesce(boxes).tobytes()


def finer_boxes(outline: bytes) -> np.ndarray:
    """Those that may cover others."""
    boxes = np.frombuffer(outline, np.int64).reshape(-1, _COLUMNS)
    return boxes[boxes[:, _LEVEL] > 0]


def revise(spec: ObjectSpec, guess: Guess | None, outlines: Sequence[Any], silent: int) -> Guess | None:
    """None if a round's guess was right, going by the outlines that came back. Otherwise the next one to try.

    A silent node may hold a finer patch anywhere in its cover, so there only the finest level is left to count.
    """
    boxes = checked(spec, outlines)
    finer = boxes[boxes[:, _LEVEL] > 0]
    if len(finer) > BOXES_MAX:
        raise BadRequest(
            f"the finer levels of {spec.name} form over {BOXES_MAX} boxes; ask a built-in view about a smaller region"
        )
    fingerprint = _native.fingerprint(finer)
    if guess:
        hidden = int.from_bytes(guess["silent"], "little")
        hides_enough = not silent & ~hidden if silent else not hidden
        if hides_enough and (hidden == cover.ALL or fingerprint == guess["fingerprint"]):
            return None
    covering = finer.tobytes() + _of_tiles(grid_of(spec), silent).tobytes()
    return Guess(covering=covering, fingerprint=fingerprint, silent=cover.to_bytes(silent))


def checked(spec: ObjectSpec, outlines: Sequence[Any]) -> np.ndarray:
    """Several outlines as one. Raises BadRequest if two boxes of a level overlap."""
    boxes = _coalesce(np.frombuffer(b"".join(outlines), np.int64).reshape(-1, _COLUMNS))
    boxes = boxes[np.lexsort([boxes[:, 1], boxes[:, 0], boxes[:, _LEVEL]])]
    if pair := _native.overlap(boxes):
        grid = grid_of(spec)
        corner = boxes[list(pair), : grid.dim].max(0).tolist()
        refuse_overlap(spec, f" near {grid.centre(spec.levels - 1, corner)}")
    return boxes


def refuse_overlap(spec: ObjectSpec, place: str = "") -> NoReturn:
    advice = "no two of one level may" if spec.nested else "none may, unless it declares levels with nested=True"
    raise BadRequest(f"patches of {spec.name} overlap{place}, so cells would count twice; {advice}")


def _of_tiles(grid: Grid, tiles: int) -> np.ndarray:
    """A cover, as boxes of the finest level."""
    boxes = np.zeros((tiles.bit_count(), _COLUMNS), np.int64)
    if tiles:
        for axis, at in enumerate(cover.to_array(tiles).nonzero()[::-1]):
            boxes[:, axis], boxes[:, axis + 3] = (-(-edge * grid.counts[axis] // cover.SIDE) for edge in (at, at + 1))
        boxes[:, 5], boxes[:, _LEVEL] = grid.cells[5], len(grid.scales) - 1
    return _coalesce(boxes[(boxes[:, :3] < boxes[:, 3:6]).all(1)])


def _coalesce(boxes: np.ndarray) -> np.ndarray:
    """Join boxes of one level that share a whole face."""
    for axis in range(3 if len(boxes) > 1 else 0):
        others = [column for column in range(_COLUMNS) if column not in (axis, axis + 3)]
        boxes = boxes[np.lexsort([boxes[:, axis], *boxes[:, others].T])]
        joined = (boxes[1:, others] == boxes[:-1, others]).all(1) & (boxes[1:, axis] == boxes[:-1, axis + 3])
        ends = boxes[np.append(~joined, True), axis + 3]
        boxes = boxes[np.append(True, ~joined)]
        boxes[:, axis + 3] = ends
    return boxes
