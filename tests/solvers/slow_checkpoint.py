"""A solver that stops to write a checkpoint, for as many seconds as the argument says."""

import sys
import time

from still import mesh, run, steering

mesh("water", (0, 0, 3, 2), (3000, 2000), {"level": "m"})  # too large to copy at every step
steering.parameters("job").command(lambda target: None, name="checkpoint", effects=("checkpoint",))


def advance(step, effects):
    if "checkpoint" in effects:
        time.sleep(float(sys.argv[1]))


run(advance)
