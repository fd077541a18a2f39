"""A solver that hangs after a drain. With a large field the ranks answer queries, and with a small one the agents."""

import json
import sys
import time
from pathlib import Path

import numpy as np

import livesteer

resumed, side = sys.argv[1] == "resume", int(sys.argv[2])
steering = livesteer.attach(resume=Path("checkpoint").read_bytes() if resumed else None)
water = steering.mesh(
    "water", domain=(0, 0, 1, 1), cells=(side, side), fields={"level": livesteer.Field("m", writable=True)}
)
water.set_layout(0, (0, 0), (side, side))
level = np.ones((side, side))
water["level"] = lambda: level
water.command(lambda target: None, name="drain", effects=("drain",))
last = 10**6
for step in range(max(steering.step, 0) + 1, 10**6):
    time.sleep(0.02)
    steering.agree(1.0)
    if drained := "drain" in steering.apply(step, float(step)):
        level[:16, :16], last = 0.0, step + 50
    steering.publish(step, float(step))
    if step == 10:
        Path("checkpoint").write_bytes(steering.checkpoint())
    if step == 100:
        Path("running").touch()
    if drained and not resumed:
        time.sleep(600)  # a long piece of work, in which the job dies
    if step == last:
        break
steering.close()
print(json.dumps({"level": level[0, 0]}))
