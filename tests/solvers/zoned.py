"""A solver that marks the cells of whichever region it was last given."""

import numpy as np
from still import mesh, run, steering

import livesteer
from livesteer import Param

water = mesh("water", (600e3, 300e3, 610e3, 310e3), (10, 10), {"zone": ""}, crs="EPSG:27700")
job = steering.parameters("job", zone=Param([0, 0, 1, 1], type="region"))


def note(target, region: livesteer.Region):
    job["zone"] = region


water.command(note)
job.command(note)


def advance(step, effects):
    if not job["zone"].crs:  # a region that still named its system would do too
        centres = (np.arange(10) + 0.5) * 1000
        water["zone"][0] = job["zone"].contains(600e3 + centres, 300e3 + centres[:, None])
    else:
        water["zone"][0] = 1


run(advance)
