"""A solver that can stand for one on a device, and keep its highest levels. Its argument is its options, as JSON."""

import json
import pathlib
import sys
import time

import numpy as np

import livesteer

options = json.loads(sys.argv[1])
state, resume = {"level": np.zeros((4, 4)), "peak": np.zeros((4, 4))}, None
if "resume" in options:
    state = dict(np.load(options["resume"] + ".npz"))
    resume = state.pop("steering").tobytes()
steering = livesteer.attach(resume=resume, replay=options.get("replay"))
water = steering.mesh("water", domain=(0, 0, 4, 4), cells=(4, 4), fields={"level": livesteer.Field("m", writable=True)})
water.set_layout(0, (0, 0), (4, 4))
level = state["level"]
host = level.copy() if options.get("device") else level  # `level` stands for an accelerator's memory
water["level"] = lambda: host
breach = steering.parameters("breach", inflow=livesteer.Param(1.0))
breach.command(lambda target: None, name="checkpoint", effects=("checkpoint",))
inflow = breach["inflow"]


def save(name):
    np.savez(name, steering=np.frombuffer(steering.checkpoint(), np.uint8), **state)


def pause(step):
    if step in options.get("pauses", ()):  # as if writing output took a while
        pathlib.Path(f"at{step}").touch()
        while not pathlib.Path(f"go{step}").exists():
            time.sleep(0.01)


for step in range(max(steering.step, 0) + 1, options["last"] + 1):
    time.sleep(0.02)
    level += inflow
    host[...] = level
    steering.agree(1.0)
    if last := step == options["last"] and not options.get("closes"):
        pause(step)
    effects = steering.apply(step, float(step), last=last)
    inflow = breach["inflow"]
    if "applied" in effects:
        level[...] = host
    steering.publish(step, float(step))
    if options.get("peak"):
        np.maximum(state["peak"], level, out=state["peak"])
    if step == 20 or "checkpoint" in effects:
        save(f"step{step}")
    pause(step)
steering.close()
level[...] = host
save(options["name"])
print(json.dumps({name: it.max() for name, it in state.items()}))
