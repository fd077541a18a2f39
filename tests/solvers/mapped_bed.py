"""A bed that is "loaded" or "mapped" read-only, from bed.npy beside this file."""

import itertools
import json
import pathlib
import sys
import time

import numpy as np

import livesteer

style, last, here = sys.argv[1], int(sys.argv[2]), pathlib.Path(__file__).parent
steering = livesteer.attach()
water = steering.mesh(
    "water", domain=(0, 0, 8, 8), cells=(8, 8), fields={"bed": livesteer.Field(static=True, writable=True)}
)
water.set_layout(0, (0, 0), (8, 8))
bed = water["bed"] = np.load(here / "bed.npy", mmap_mode="r" if style == "mapped" else None)
for step in itertools.count(1):
    time.sleep(0 if last else 0.02)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == last or (not last and bed.any()):
        break
steering.close()
print(json.dumps({"step": step, "bed": bed.max()}))
