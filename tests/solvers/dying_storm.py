"""A solver that keeps a command's array, and writes to it."""

import numpy as np
from still import run, steering

rain = np.zeros((1, 1))


@steering.parameters("weather").command
def storm(target, rates: np.ndarray):
    global rain
    rain = rates


def advance(step, effects):
    global rain
    rain *= 0.99  # the storm dies away


run(advance)
