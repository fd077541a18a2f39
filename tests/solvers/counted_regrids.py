"""A solver that counts its effects, and waits before it closes. A replay takes a log and its last step."""

import json
import pathlib
import sys
import time

import livesteer

replay = sys.argv[1:]
steering = livesteer.attach(replay=replay[0] if replay else None)
mesh = steering.parameters("mesh", effects=["regrid"], tolerance=livesteer.Param(1.0))
step = regrids = 0
while step < int(replay[1]) if replay else not pathlib.Path("last").exists():
    time.sleep(0 if replay else 0.01)
    step += 1
    regrids += "regrid" in steering.apply(step)
    steering.publish(step, step)
pathlib.Path("output").touch()
while not pathlib.Path("stop").exists():
    time.sleep(0.01)
steering.close()
print(json.dumps({"step": step, "regrids": regrids, "tolerance": mesh["tolerance"]}))
