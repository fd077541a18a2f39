"""A solver whose command is rejected unless an earlier one has opened its gate. The argument is its checkpoint."""

import itertools
import pathlib
import sys
import time

import livesteer

saved = pathlib.Path(sys.argv[1])
steering = livesteer.attach(resume=saved.read_bytes()) if saved.exists() else livesteer.attach()
job = steering.parameters("job", gate=livesteer.Param(False))


def is_open(target):
    if not job["gate"]:
        raise ValueError("the gate is shut")


job.command(lambda target: None, name="release", check=is_open)
for step in itertools.count(2 if saved.exists() else 1):
    time.sleep(0.01)
    steering.apply(step, step)
    steering.publish(step, step)
    if step == 1:
        saved.write_bytes(steering.checkpoint())
