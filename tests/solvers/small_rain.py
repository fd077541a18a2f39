"""One small field, and steps of 50 ms."""

import itertools
import time

import numpy as np

import livesteer

steering = livesteer.attach()
water = steering.mesh("water", domain=(0, 0, 1, 1), cells=(4, 4), fields={"rain": livesteer.Field("mm", writable=True)})
water.set_layout(0, (0, 0), (4, 4))
water["rain"] = lambda array=np.zeros((4, 4)): array
for step in itertools.count():
    steering.agree(1.0)
    steering.apply(step)
    steering.publish(step, step)
    time.sleep(0.05)
