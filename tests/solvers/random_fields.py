"""Three random fields on a mesh with a coordinate system."""

import numpy as np
from still import mesh, run

water = mesh("water", (0, 0, 9000, 6000), (300, 200), dict.fromkeys("abc", "m"), crs="EPSG:27700")
for name in "abc":
    water[name][...] = np.random.default_rng(1).random((200, 300))

run()
