"""A solver whose handler reads the file that its argument names. It ends at the step after that command."""

import itertools
import sys
import time
from pathlib import Path

import numpy as np

import livesteer

with livesteer.attach() as steering:
    bed, effects = np.zeros((4, 4)), frozenset()
    pond = steering.mesh("pond", domain=(0, 0, 4, 4), cells=(4, 4), fields={"bed": "m"})
    pond.set_layout(0, (0, 0), (4, 4))
    pond["bed"] = lambda: bed

    @pond.command
    def load(target):
        target.edit("bed")[...] = float(Path(sys.argv[1]).read_text())

    for step in itertools.count(1):
        time.sleep(0.01)
        is_last = bool(effects)
        effects = steering.apply(step, float(step), last=is_last)
        steering.publish(step, float(step))
        if is_last:
            break
