"""A field that is too large to copy at every step, as in most solvers, and a pump that appears at step 150."""

import json
import sys
import time
from pathlib import Path

import numpy as np

import livesteer

resumed = sys.argv[1] == "resume"
steering = livesteer.attach(resume=Path("checkpoint").read_bytes() if resumed else None)
water = steering.mesh(
    "water", domain=(0, 0, 1, 1), cells=(2048, 2048), fields={"level": livesteer.Field("m", writable=True)}
)
water.set_layout(0, (0, 0), (2048, 2048))
water["level"] = lambda array=np.ones((2048, 2048)): array
for step in range(max(steering.step, 0) + 1, 201):
    time.sleep(0.02)
    if step == 150:
        pump = steering.parameters("pump", rate=livesteer.Param(0.0))
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == 10:
        Path("checkpoint").write_bytes(steering.checkpoint())
        while not Path("go").exists():
            time.sleep(0.01)
    if step == 150 and not resumed:
        time.sleep(600)  # a long piece of output, in which the job dies
steering.close()
print(json.dumps({"rate": pump["rate"]}))
