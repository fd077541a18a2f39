"""Its command reads a file. It saves a checkpoint at step 2, resumes from it if it is there, and ends on request."""

import json
import sys
import time
from pathlib import Path

import numpy as np

import livesteer

folder = Path(sys.argv[1])
saved = folder / "checkpoint"
steering = livesteer.attach(resume=saved.read_bytes() if saved.exists() else None)
if "clearing" in sys.argv or ("guarded" in sys.argv and steering.step < 0):
    steering.delete("water")
water = steering.mesh("water", domain=(0, 0, 1, 1), cells=(4, 4), fields={"level": livesteer.Field("m", writable=True)})
water.set_layout(0, (0, 0), (4, 4))
level = np.zeros((4, 4))
water["level"] = lambda: level


@water.command
def load(target):
    target.edit("level")[...] += float((folder / "survey").read_text())


end, last, step = folder / "end", False, max(steering.step, 0)
while not last:
    time.sleep(0.01)
    step += 1
    last = end.exists() and step >= int(end.read_text())
    steering.agree(1.0)
    steering.apply(step, float(step), last=last)
    steering.publish(step, float(step))
    if step == 2:
        saved.write_bytes(steering.checkpoint())
steering.close()
print(json.dumps({"level": level.max()}))
