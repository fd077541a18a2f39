"""Two points and a ghost, for any release. Arguments: the last step or 0, and any log to replay."""

import json
import pathlib
import sys
import time

import numpy as np

import livesteer

last, replay = int(sys.argv[1]), sys.argv[2:]
steering = livesteer.attach(replay=replay[0] if replay else None)
dust = steering.points("dust", domain=(0, 0, 1, 1), fields={"charge": livesteer.Field("C", writable=True)})
dust.set_rows(ids=[1, 2, 1], positions=[(0.05, 0.5), (0.9, 0.5), (1.05, 0.5)], ghost=np.array([False, False, True]))
charge = np.zeros(3)
dust["charge"] = (lambda: charge) if hasattr(dust, "bound") else charge  # The first release took no functions.
step = 0
while step < last if last else not pathlib.Path("stop").exists():
    time.sleep(0 if last else 0.01)
    step += 1
    steering.apply(step)
    steering.publish(step, step)
steering.close()
print(json.dumps({"step": step, "charge": charge.tolist()}))
