"""The same field on a mesh with a unit, on one with a coordinate system, and on points."""

import numpy as np
from still import mesh, run, steering

from livesteer import Field

mesh("sea", (0, 0, 4, 4), (4, 4), {"bed": "m"}, unit="m")
mesh("map", (0, 0, 4, 4), (4, 4), {"bed": "m"}, crs="EPSG:32631")
gauges = steering.points("gauges", domain=(0, 0, 4, 4), fields={"bed": Field("m", writable=True)})
gauges.set_rows(ids=np.array([101, 102]), positions=np.array([[1.0, 1.0], [2.0, 2.0]]))
gauges["bed"] = lambda array=np.zeros(2): array

run()
