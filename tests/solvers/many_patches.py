"""One rank with 62,500 patches."""

import time

import numpy as np

import livesteer

steering, side, step = livesteer.attach(), 250, 0
water = steering.mesh("water", domain=(0, 0, 1, 1), cells=(16 * side,) * 2, fields={"h": livesteer.Field(dtype="int8")})
lo = 16 * np.argwhere(np.ones((side, side)))
water.set_layout([0] * len(lo), lo, lo + 16)
water["h"] = lambda array=np.ones((len(lo), 16, 16), "int8"): array
while steering.agree(1.0):
    time.sleep(0.1)
    steering.apply(step := step + 1)
    steering.publish(step, step)
