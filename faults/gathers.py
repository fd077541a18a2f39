"""What can be told of a gather: that it is whole, that it is from one step, and what its cells hold."""

from __future__ import annotations

from typing import Any

import numpy as np

from bench.answers import Patches, Samples, digest, patch_keys
from bench.promises import tiling
from bench.record import Asked
from bench.workload import Grid, Question, sample_points


def flaw_in_cover(grid: Grid, patches: np.ndarray) -> str:
    keys = patch_keys(patches["level"], patches["lo"], patches["hi"])
    question = Question("layout", "", grid.domain, (len(keys),), True)
    return tiling(grid, Asked(0, question, 0, 0, answer=Patches(len(keys), keys.tobytes(), b""))) or ""


def flaw_in_ages(ages: np.ndarray, step: int) -> str:
    return f"its cells come from steps {np.unique(ages).tolist()}, not {step}" if (ages != step).any() else ""


def window_of(got: Any, question: Question) -> Samples:
    """The answer that the gathered cells give to a window, for the replay to judge."""
    x, y = (axis.ravel() for axis in sample_points(question))
    values = np.full(question.shape, np.nan)
    for cells, (x0, y0), (x1, y1) in zip(got.value, *got.edges(), strict=True):
        rows, columns = np.flatnonzero((y0 <= y) & (y < y1)), np.flatnonzero((x0 <= x) & (x < x1))
        j = ((y[rows] - y0) / (y1 - y0) * cells.shape[0]).astype(int)
        i = ((x[columns] - x0) / (x1 - x0) * cells.shape[1]).astype(int)
        values[rows[:, None], columns] = cells[j[:, None], i]
    return Samples(question.shape, digest(values))
