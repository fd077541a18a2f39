"""What the solver holds at each step, as arithmetic that the judge can repeat.

`age` names its step and cell, and `wave` is noise, so that every step sets some sample of a track. Only commands change
`load`, and only scheduled ones change `plan`. Refining copies a value to the finer cells, which changes no answer.
"""

from __future__ import annotations

import numpy as np

SIDE, PATCH, SQUARE = 64, 16, 4  # A square of the unstructured `bay` is 4 by 4 cells of the `grid`.
SIDES = {"grid": SIDE, "bay": SIDE // SQUARE}
STEP_S, DT, MOVE_STEPS, SAVE_STEPS = 0.07, 0.5, 12, 36
AGE, PRIME = SIDE * SIDE, 1_000_003


def age(mesh: str, step: int) -> np.ndarray:
    return AGE * step + np.arange(SIDES[mesh] ** 2.0).reshape(SIDES[mesh], -1)


def wave(step: int) -> np.ndarray:
    return np.random.default_rng(step).random((SIDE, SIDE))


def patch_owners(step: int, ranks: int) -> np.ndarray:
    return np.random.default_rng(step // MOVE_STEPS).integers(ranks, size=(4, 4))


def patch_levels(step: int) -> np.ndarray:
    return np.random.default_rng([1, step // MOVE_STEPS]).integers(2, size=(4, 4))


def row_owners(step: int, ranks: int) -> np.ndarray:
    """Each rank has a band of the bay's rows. The bands stay put for a while, so that a first change comes late."""
    return np.roll(np.arange(16) * ranks // 16, step // (5 * MOVE_STEPS))


def row_cuts(step: int) -> np.ndarray:
    """How many cells each square of a row has. One row at a time is refined, so only some ranks redeclare."""
    cuts = 1 + np.arange(16) % 2
    if step % 60 >= 30:
        cuts[step // 2 * 7 % 16] = 4
    return cuts


def forgets_ghosts(step: int) -> bool:
    """At these steps rank 1 flags no ghost, so the bay's sums must be refused."""
    return step % 150 >= 144


def owners(mesh: str, step: int, ranks: int) -> np.ndarray:
    if mesh == "grid":
        return patch_owners(step, ranks).repeat(PATCH, 0).repeat(PATCH, 1)
    return row_owners(step, ranks)[:, None].repeat(16, 1)
