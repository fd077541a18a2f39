"""A field of 64 MiB, in 512 patches."""

import numpy as np
from still import run, steering

water = steering.mesh("water", domain=(0, 0, 1, 1), cells=(256, 32768), fields={"h": "m"})
lo = np.array([(0, y) for y in range(0, 32768, 64)])
water.set_layout(level=[0] * len(lo), lo=lo, hi=lo + np.array([256, 64]))
water["h"] = lambda array=np.zeros((len(lo), 64, 256)): array

run()
