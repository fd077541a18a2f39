"""Parameters with a reaction, and steps of 0.1 s. The arguments are its seconds, and how many first calls are free."""

import sys
import time
from itertools import count

from still import run, steering

from livesteer import Param

steering.parameters("grid", effects=("regrid",), levels=Param(1))
calls = count()
steering.react("regrid", lambda: time.sleep(float(sys.argv[1]) * (next(calls) >= int(sys.argv[2]))))


def advance(step, effects):
    time.sleep(0.08)


run(advance)
