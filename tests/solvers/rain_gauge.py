"""A handler that writes to the array that it is given. A replay takes a log and its last step."""

import json
import pathlib
import sys
import time

import numpy as np

import livesteer

replay = sys.argv[1:]
steering = livesteer.attach(replay=replay[0] if replay else None)
total = np.zeros(1)


@steering.parameters("rain").command
def fall(target, millimetres: np.ndarray):
    millimetres /= 1000
    total[0] += millimetres.sum()


step = 0
while step < int(replay[1]) if replay else not pathlib.Path("stop").exists():
    time.sleep(0 if replay else 0.01)
    step += 1
    steering.apply(step)
    steering.publish(step, step)
steering.close()
print(json.dumps({"step": step, "total": total[0]}))
