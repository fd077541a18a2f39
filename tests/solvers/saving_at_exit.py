"""A solver that saves at its end: "plain", in an "atexit" function, or with "no_threads" to be had."""

import atexit
import json
import pathlib
import sys
import threading
import time

import livesteer

saved = pathlib.Path(__file__).with_name("checkpoint")
steering = livesteer.attach()
steering.parameters("breach", inflow=livesteer.Param(1.0))


def save():
    saved.write_bytes(steering.checkpoint())
    steering.close()


if sys.argv[1] == "atexit":
    atexit.register(save)
for step in range(1, 30):
    time.sleep(0.02)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
print(json.dumps({"step": step}))
if sys.argv[1] == "no_threads":
    threading.stack_size(1 << 60)  # none can start, on any release
if sys.argv[1] != "atexit":
    save()
