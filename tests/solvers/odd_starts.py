"""Solvers that fork, change their folder or lack objects. They keep their files beside this one.

The arguments are one of the functions below, and its own arguments.
"""

import itertools
import json
import os
import pathlib
import sys
import time

import numpy as np

import livesteer
from livesteer import Param

here = pathlib.Path(__file__).absolute().parent


def steps(steering, last):
    """Up to that one, or with none until it is told to stop."""
    for step in itertools.count(1):
        time.sleep(0 if last else 0.02)
        steering.agree(1.0)
        steering.apply(step, float(step))
        steering.publish(step, float(step))
        yield step
        if step == last or (not last and (here / "stop").exists()):
            return


def forking(leave):
    with livesteer.attach() as steering:
        steering.parameters("breach", inflow=Param(1.0))
        for step in steps(steering, 0):
            if (here / "plot").exists() and not (here / "plotted").exists():
                if not (child := os.fork()):
                    (here / "output").write_text(str(step))
                    {"os._exit": os._exit, "sys.exit": sys.exit}[leave](0)
                os.waitpid(child, 0)
                (here / "plotted").touch()


def stepping_child():
    with livesteer.attach() as steering:
        steering.parameters("breach", inflow=Param(1.0))
        if not (child := os.fork()):
            try:
                steering.apply(1, 1.0)
            except livesteer.UsageError as error:
                (here / "error").write_text(str(error))
            os._exit(0)
        os.waitpid(child, 0)
        *_, step = steps(steering, 3)
    print(json.dumps({"step": step}))


def optional(last=0, lacking=""):
    steering = livesteer.attach()
    arrays = {name: np.zeros((8, 8)) for name in ("level", "salt") if name != lacking}
    if lacking != "water":
        water = steering.mesh(
            "water", domain=(0, 0, 8, 8), cells=(8, 8), fields=dict.fromkeys(arrays, livesteer.Field(writable=True))
        )
        water.set_layout(0, (0, 0), (8, 8))
        for name in arrays:
            water[name] = lambda array=arrays[name]: array
        if lacking != "flood":
            water.command(lambda target: target.edit("level").fill(2), name="flood")
    *_, step = steps(steering, int(last))
    steering.close()
    print(json.dumps({"step": step, **{name: it.max() for name, it in arrays.items()}}))


def moving(last=0, replay=None):
    steering = livesteer.attach(replay=replay)
    (here / "results").mkdir(exist_ok=True)
    os.chdir(here / "results")
    model = steering.parameters("model", rain=Param(type="array"))
    *_, step = steps(steering, int(last))
    steering.close()
    print(json.dumps({"step": step, "rain": model["rain"].sum()}))


globals()[sys.argv[1]](*sys.argv[2:])
