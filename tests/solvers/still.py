"""The frame of a one-rank solver whose fields change only as a test says.

Other solvers import it. As a program, it takes a file with a few declarations.
"""

import itertools
import sys
import time
from pathlib import Path

import numpy as np

import livesteer
from livesteer import Field, Param

steering = livesteer.attach()


def mesh(name, domain, cells, fields, **options):
    """One patch over the whole domain, with every field zero. One that is given by its unit is writable."""
    fields = {key: livesteer.Field(it, writable=True) if isinstance(it, str) else it for key, it in fields.items()}
    made = steering.mesh(name, domain=domain, cells=cells, fields=fields, **options)
    made.set_layout(level=[0], lo=[(0,) * len(cells)], hi=[cells])
    for field, declared in fields.items():
        made[field] = lambda array=np.zeros((1, *cells[::-1]), declared.dtype): array
    return made


def run(advance=lambda step, effects: None):
    """`advance` runs before each boundary, with the effects of the last."""
    effects = ()
    for step in itertools.count(1):
        time.sleep(0.02)
        advance(step, effects)
        steering.agree(1.0)
        effects = steering.apply(step, float(step))
        steering.publish(step, float(step))


if __name__ == "__main__":
    names = globals() | {"Field": Field, "Param": Param}
    exec(compile(Path(sys.argv[1]).read_text(), sys.argv[1], "exec"), names)
    run(names.get("advance", lambda step, effects: None))
