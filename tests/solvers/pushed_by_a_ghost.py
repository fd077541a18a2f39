"""A point that feels a ghost, for any release. Arguments: the ghost's x, and any log and last step to replay."""

import json
import pathlib
import sys
import time

import numpy as np

import livesteer

image_x, replay = float(sys.argv[1]), sys.argv[2:]
steering = livesteer.attach(replay=replay[0] if replay else None)
dust = steering.points("dust", domain=(0, 0, 1, 1), fields={"charge": livesteer.Field("C", writable=True)})
dust.set_rows(ids=[1, 2, 1], positions=[(0.05, 0.5), (0.9, 0.5), (image_x, 0.5)], ghost=np.array([False, False, True]))
charge = np.zeros(3)
dust["charge"] = (lambda: charge) if hasattr(dust, "bound") else charge  # The first release took no functions.
step, pushed = 0, 0.0
while step < int(replay[1]) if replay else not pathlib.Path("stop").exists():
    time.sleep(0 if replay else 0.01)
    step, pushed = step + 1, pushed + charge[2]  # point 2 feels the image of point 1
    steering.apply(step)
    steering.publish(step, step)
steering.close()
print(json.dumps({"step": step, "pushed": pushed}))
