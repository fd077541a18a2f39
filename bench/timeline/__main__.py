"""`python -m bench.timeline FILE...` prints the table of a stage's stored `timeline-*.npz`, from any version."""

import sys

import numpy as np

from bench.timeline import breakdown

for path in sys.argv[1:]:
    (rows,) = np.load(path).values()
    timeline = breakdown.of_steps(rows, [f"machine {it}" for it in range(len(rows))])
    print(path, *breakdown.lines({"timeline": timeline}), sep="\n    ")
