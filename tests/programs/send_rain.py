"""A client that halts tests/solvers/full_gauge.py, and sends it a large array."""

import pathlib
import time

import numpy as np

import livesteer

with livesteer.connect("run", timeout=60) as run:
    rain = run["rain"]
    pathlib.Path("halt").touch()
    while not pathlib.Path("halted").exists():
        time.sleep(0.01)
    rain.command("fall", millimetres=np.ones(100_000))
