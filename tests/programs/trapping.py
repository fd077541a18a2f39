"""Built-in writes that overflow, in a process that traps floating-point errors."""

import ctypes
import pathlib
import sys

import numpy as np

from tests.support.rank.commands.writes import advance, scene

steering, meshes = scene(pathlib.Path(sys.argv[1]), ("water", "add", "a", 1e308), ("water", "add", "a", 1e308))
cells, libm = meshes["water"]["a"], ctypes.CDLL("libm.so.6")
cells[0, 0, 0] = np.nan
libm.feenableexcept(traps := 1 | 4 | 8)  # invalid, division by zero and overflow
advance(steering)
assert libm.fedisableexcept(traps) == traps and np.isnan(cells).sum() == 1 and cells[0, 1, 1] == np.finfo(float).max
