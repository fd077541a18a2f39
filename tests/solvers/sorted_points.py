"""Points that are sorted afresh at every step. Arguments: their ids, and whether those are said to last."""

import ast
import sys

import numpy as np
from reporting import run, state, steering

from livesteer import Field

dust = steering.points(
    "dust",
    domain=(0, 0, 8, 8),
    fields={"name": Field(writable=True), "mass": Field(writable=True)},
    ids=ast.literal_eval(sys.argv[2]),
)
state.names, state.mass = np.arange(3), np.zeros(3)
dust["name"] = lambda: state.names * 1.0
dust["mass"] = lambda: state.mass


def advance():
    state.names, state.mass = np.roll(state.names, 1), np.roll(state.mass, 1)
    dust.set_rows({"state.names": state.names, "range(3)": range(3)}[sys.argv[1]], np.random.uniform(0, 8, (3, 2)))


run(advance, lambda: 0)
