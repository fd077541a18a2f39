"""A one-rank solver made of a few lines of declarations, for tests of what clients see."""

from __future__ import annotations

import subprocess
import sys
import textwrap
from collections.abc import Callable
from pathlib import Path
from typing import Any

from livesteer.launch import LocalCluster

_PROGRAM = """
import itertools
import time

import numpy as np

import livesteer
from livesteer import Field, Param

steering = livesteer.attach()


def mesh(name, domain, cells, fields, **options):
    '''One patch over the whole domain, with every field zero.'''
    made = steering.mesh(name, domain=domain, cells=cells, fields=fields, **options)
    made.set_layout(level=[0], lo=[(0,) * len(cells)], hi=[cells])
    for field, declared in fields.items():
        made[field] = lambda array=np.zeros((1, *cells[::-1]), getattr(declared, "dtype", "float64")): array
    return made


def advance(step, effects):
    pass


{declarations}

effects = ()
for step in itertools.count(1):
    time.sleep(0.02)
    advance(step, effects)
    steering.agree(1.0)
    effects = steering.apply(step, float(step))
    steering.publish(step, float(step))
"""


def start_solver(
    start_cluster: Callable[..., LocalCluster], folder: Path, declarations: str, **options: Any
) -> LocalCluster:
    """`declarations` may call `mesh`, and define `advance(step, effects)`, which runs before each boundary."""
    program = folder / "still_solver.py"
    program.write_text(_PROGRAM.format(declarations=textwrap.dedent(declarations)))
    return start_cluster(command=[sys.executable, program], **{"nodes": 1, "ranks": 1, "budget": 0.5, **options})


def shell(cluster: LocalCluster, *words: Any, **options: Any) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "livesteer", *map(str, words), "--dir", str(cluster.folder), "--timeout", "60"]
    return subprocess.run(command, capture_output=True, text=True, timeout=180, **options)
