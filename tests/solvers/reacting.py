"""Parameters with a reaction, and steps of 0.1 s."""

import time

from still import run, steering

from livesteer import Param

steering.parameters("grid", effects=("regrid",), levels=Param(1))
steering.react("regrid", lambda: None)


def advance(step, effects):
    time.sleep(0.08)


run(advance)
