"""A plain mesh and a nested one, over the same domain."""

import numpy as np
from still import mesh, run, steering

from livesteer import Field

mesh("sea", (-5, 50, 5, 51), (50, 5), {"bed": "m"})
levels = {"levels": 2, "ratio": 3, "nested": True}
nested = steering.mesh(
    "nested", domain=(-5, 50, 5, 51), cells=(50, 5), fields={"bed": Field("m", writable=True)}, **levels
)
nested.set_layout(level=[0, 1], lo=[(0, 0), (75, 0)], hi=[(50, 5), (150, 15)])
nested["bed"] = lambda array=[np.zeros((5, 50)), np.zeros((15, 75))]: array

run()
