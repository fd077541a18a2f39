"""A simulation unlike Saltmarsh, with known values: drifters, and unless told otherwise a nested 3-D mesh."""

import itertools
import sys
import time
from typing import Literal

import numpy as np

import livesteer
from livesteer import Field, Param, Point

MARKUP = "<img src=x onerror=alert(1)>"
LARGE_ID = 2**60 + 1


def declare_air(steering):
    """heat = x + 100 y + 10000 z, of each coarse cell's index. One cell is NaN, and a finer patch holds -1."""
    air = steering.mesh(
        "air",
        domain=(0, 0, 0, 16, 8, 4),
        cells=(16, 8, 4),
        levels=2,
        ghosts=0,
        nested=True,
        fields={"heat": Field("K", writable=True)},
    )
    z, y, x = np.indices((4, 8, 16), float)
    coarse = x + 100 * y + 10000 * z
    coarse[2, 6, 1] = np.nan
    air.set_layout([0, 1], [(0, 0, 0), (24, 0, 0)], [(16, 8, 4), (32, 4, 2)])
    air["heat"] = lambda array=[coarse, np.full((2, 4, 8), -1.0)]: array

    def refuse_rain(target, kind, **_):
        if kind == "rain":
            raise ValueError(f"no rain {MARKUP}")

    @air.command(check=refuse_rain)
    def seed(target, at: Point, kind: Literal["ice", "rain"] = "ice", note: str = "", twice: bool = False):
        """<b>Seeds</b> a cloud."""


def declare_twins(steering):
    """Two meshes with one field name, in map coordinates. One has blown up."""
    for name, heat in (("calm", [1.0, 2.0]), ("wild {1}", [-1.5e308, 1.5e308])):
        mesh = steering.mesh(
            name, domain=(5e6, 5e6, 5e6 + 0.2, 5e6 + 0.1), cells=(2, 1), fields={"heat": Field("K", writable=True)}
        )
        mesh.set_layout(0, (0, 0), (2, 1))
        mesh["heat"] = lambda array=np.array([heat]): array

    @mesh.command
    def mark(target, at: Point, label: str = "new"): ...


def main():
    steering = livesteer.attach(None)
    if "--twins" in sys.argv:
        declare_twins(steering)
    elif "--no-mesh" not in sys.argv:
        declare_air(steering)
    drifters = steering.points(
        "drifters",
        domain=(0, 0, 16, 8),
        fields={"mass": Field(MARKUP, writable=True), "velocity": Field("m/s", writable=True)},
    )
    drifters.set_rows([1, 2, LARGE_ID], [(2, 2), (8, 4), (14, 7)])
    drifters["mass"] = lambda array=np.array([10.0, 20.0, 30.0]): array
    drifters["velocity"] = lambda array=np.array([(3.0, 4.0), (6.0, 8.0), (0.0, 1.0)]): array
    steering.parameters("physics", gravity=Param(9.8, "m/s2"), damped=Param(True), scheme=Param("upwind"))
    for step in itertools.count():
        steering.agree(0.1)
        steering.apply(step)
        steering.publish(step, 0.1 * step)
        time.sleep(0.02)


if __name__ == "__main__":
    main()
