"""A solver that binds a copy of its device's array, and refills it at every step."""

import sys

import numpy as np
from reporting import mesh, run

water, device, host = mesh("h", writable="writable" in sys.argv or None), np.zeros((1, 8, 8)), np.zeros((1, 8, 8))
water["h"] = lambda: host
run(lambda: np.copyto(host, device), device.max)
