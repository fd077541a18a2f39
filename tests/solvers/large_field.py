"""A field that is too large to copy at every step. The solver tells its process id, and closes at SIGUSR1."""

import os
import signal
import sys

from still import mesh, run, steering

from livesteer import Param

mesh("water", (0, 0, 1, 1), (4096, 2048), {"level": "m"})["level"][...] = 1
steering.parameters("job", pid=Param(os.getpid()), drag=Param(1.0))
signals = []
signal.signal(signal.SIGUSR1, lambda *_: signals.append(1))

run(lambda *_: signals and sys.exit(steering.close()))
