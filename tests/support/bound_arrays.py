"""One-rank solvers that bind their arrays in various ways, and say what they themselves hold."""

from __future__ import annotations

import sys
import textwrap
from collections.abc import Callable
from pathlib import Path
from typing import Any

from livesteer.launch import LocalCluster

_HEAD = """
import itertools
import time
import types

import numpy as np

import livesteer
from livesteer import Field, Param

steering = livesteer.attach()
state = types.SimpleNamespace()


def mesh(*fields, cells=8):
    made = steering.mesh("water", domain=(0, 0, 8, 8), cells=(cells, cells), fields=dict.fromkeys(fields, ""))
    made.set_layout(level=[0], lo=[(0, 0)], hi=[(cells, cells)])
    return made


def run(advance, own):
    '''`own` gives a number from the solver's own arrays, which clients see as `solver["own"]`.'''
    solver = steering.parameters("solver", own=Param(0.0))
    for step in itertools.count(1):
        time.sleep(0.01)
        advance()
        steering.agree(1.0)
        steering.apply(step, float(step))
        solver["own"] = float(own())
        steering.publish(step, float(step))

"""


def start_solver(start_cluster: Callable[..., LocalCluster], folder: Path, body: str, **options: Any) -> LocalCluster:
    program = folder / "solver.py"
    program.write_text(_HEAD + textwrap.dedent(body))
    return start_cluster(command=[sys.executable, program], **{"nodes": 1, "ranks": 1, "budget": 0.5, **options})


def look(run: Any, field: str, after: int) -> tuple[int, float, float]:
    """A step well after this one, the field's maximum then, and the solver's own number."""
    while True:
        top, solver = run.query_all([("water", "max", {"field": field}), ("solver", "values", {})])
        if top.step >= after + 10:
            return top.step, top.value, solver.value["own"]
