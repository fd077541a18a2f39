"""A clock that leaps after the step in the file `leap`. A replay takes a log and its last step."""

import json
import pathlib
import sys
import time

import numpy as np

import livesteer

saved, replay = pathlib.Path("checkpoint"), sys.argv[1:]
resume = saved.read_bytes() if saved.exists() and not replay else None
steering = livesteer.attach(resume=resume, replay=replay[0] if replay else None)
leap = int(pathlib.Path("leap").read_text()) if pathlib.Path("leap").exists() else 10**9
water = steering.mesh("water", domain=(0, 0, 1, 1), cells=(50, 50), fields={"bed": livesteer.Field("m", writable=True)})
water.set_layout(0, (0, 0), (50, 50))
bed = np.zeros((50, 50))
water["bed"] = lambda: bed
tide = steering.parameters("tide", table=livesteer.Param(type="array"))
if tide["table"] is None:
    tide["table"] = np.zeros(2, np.float32)

step = max(steering.step, 0)
while step < int(replay[1]) if replay else not pathlib.Path("stop").exists():
    time.sleep(0 if replay else 0.01)
    step += 1
    now = step + 1e9 * (step > leap)  # the scheduled moment comes straight after the resume
    steering.apply(step, now)
    steering.publish(step, now)
steering.close()
if not replay:
    saved.write_bytes(steering.checkpoint())
print(json.dumps({"step": step, "bed": bed.sum(), "table": tide["table"].tolist()}))
