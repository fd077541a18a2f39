"""Parameters with a reaction that takes as many seconds as the argument says, and steps of 0.1 s."""

import sys
import time

from still import run, steering

from livesteer import Param

steering.parameters("grid", effects=("regrid",), levels=Param(1))
steering.react("regrid", lambda: time.sleep(float(sys.argv[1])))


def advance(step, effects):
    time.sleep(0.08)


run(advance)
