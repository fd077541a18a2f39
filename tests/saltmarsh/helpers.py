"""Small runs, and ways to look at a whole mesh from inside one."""

from __future__ import annotations

import json
import subprocess
import sys
from dataclasses import replace
from typing import Any

import numpy as np

from saltmarsh import Boundary, Options

SMALL = Options(patches=150, patch_size=4, steps=60, regrid_every=1, witness=True, steering=False, ranks=1)
COMMAND = [sys.executable, "-m", "saltmarsh", "--patches=150", "--patch-size=4", "--regrid-every=1", "--witness"]
RESULT = ("checksum", "steps", "time", "patches", "splits", "merges")


def small(**changes: Any) -> Options:
    return replace(SMALL, **changes)


def result(summary: dict[str, Any]) -> dict[str, Any]:
    """The part of a summary that must not depend on how the work was shared out."""
    return {name: summary[name] for name in RESULT}


def summary_of(command: list[str], **settings: Any) -> dict[str, Any]:
    done = subprocess.run(command, capture_output=True, text=True, timeout=300, **settings)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout.splitlines()[-1])


def total(boundary: Boundary, value: float) -> float:
    array = np.array([float(value)])
    boundary.comm.sum(array)
    return float(array[0])


def painted(boundary: Boundary, values: np.ndarray | int) -> np.ndarray:
    """The sum over all ranks of a value a patch, on the grid of the finest patches."""
    size = boundary.model.grid.patch_size
    picture = np.zeros(boundary.model.grid.extent[::-1])
    for level, lo, value in zip(boundary.level, boundary.lo, np.broadcast_to(values, len(boundary.row)), strict=True):
        side = 16 >> level
        x, y = lo // size * side
        picture[y : y + side, x : x + side] += value
    boundary.comm.sum(picture)
    return picture
