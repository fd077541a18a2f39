"""The solver's arithmetic. A cell's `age` names the step and the cell, and only commands change its `load`."""

from __future__ import annotations

import numpy as np

SIDE, PATCH, BLOCK = 512, 128, 8  # in cells. A command's region is made of whole blocks.
STEP_S, MOVE_STEPS, SAVE_STEPS, NODES = 0.06, 10, 100, 3
CELLS = np.arange(float(SIDE * SIDE)).reshape(SIDE, SIDE)
PATCHES = np.arange(16).reshape(4, 4).repeat(PATCH, 0).repeat(PATCH, 1)


def owners(step: int, ranks: int) -> np.ndarray:
    return (np.arange(16) + step // MOVE_STEPS) % ranks
