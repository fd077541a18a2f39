"""A field that is too large to copy at every step. The solver tells its process id."""

import os

from still import mesh, run, steering

from livesteer import Param

mesh("water", (0, 0, 1, 1), (4096, 2048), {"level": "m"})["level"][...] = 1
steering.parameters("job", pid=Param(os.getpid()), drag=Param(1.0))

run()
