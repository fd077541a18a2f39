"""One cell of a static array is written with no `edit`. The argument says if an idle write comes first."""

import sys

import numpy as np
from still import mesh, run, steering

from livesteer import Field, Param

water = mesh("water", (0, 0, 8, 8), (2048, 2048), {"bed": Field("m", static=True)})
bed = water["bed"] = np.ones((1, 2048, 2048))
solver = steering.parameters("solver", erode=Param(False), top=Param(1.0))


def advance(step, effects):
    if step == 20 and sys.argv[1] == "True":
        np.maximum(bed, 0, out=bed)  # which changes nothing
    if step > 40 and solver["erode"]:
        bed[0, 1900, 777] = solver["top"] = 5.0


run(advance)
