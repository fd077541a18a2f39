"""Arguments: a checkpoint, and whether the solver has an array parameter."""

import itertools
import sys
import time
from pathlib import Path

import numpy as np

import livesteer
from livesteer import Param

saved, with_table = Path(sys.argv[1]), sys.argv[2] == "True"
steering = livesteer.attach(resume=saved.read_bytes() if saved.exists() else None)
table = {"hydrograph": Param(type="array")} if with_table else {}
breach = steering.parameters("breach", inflow=Param(0.0), **table)
if with_table and breach["hydrograph"] is None:
    breach["hydrograph"] = np.zeros(20_000)

for step in itertools.count(max(steering.step, 0) + 1):
    time.sleep(0.02)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == 3:
        (part := saved.with_suffix(".part")).write_bytes(steering.checkpoint())
        part.rename(saved)
