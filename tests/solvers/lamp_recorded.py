"""The pyAMReX example. After each step it notes AMReX's own boxes and a picture of their finest cells."""

import sys
import time
from pathlib import Path

import amrex.space2d as amr
import lamp
import numpy as np


def record(folder):
    plate, pictures, layouts = lamp.Plate(), [], {}
    steps = lamp.steer(plate, 10**9)
    for step in steps:
        picture, layout = np.empty(4 * np.array(lamp.CELLS)), []
        for lev, level in sorted(plate.heat.items()):
            for lo, hi, array in lamp.patches(level):
                assert array.flags.f_contiguous
                cells, scale = lamp.inside(array).copy(), 4 >> lev
                array[...] = 1e30
                lamp.inside(array)[...] = cells
                picture[tuple(map(slice, lo * scale, hi * scale))] = cells.repeat(scale, 0).repeat(scale, 1)
                layout.append([lev, *lo, *hi])
        pictures.append(picture.T)
        layouts[f"layout{step}"] = layout
        time.sleep(0.01)
        if (folder / "stop").exists():
            steps.close()
    plate.heat.clear()
    np.savez(folder / "record.npz", pictures=pictures, **layouts)


amr.initialize(lamp.OPTIONS.split())
record(Path(sys.argv[1]))
amr.finalize()
