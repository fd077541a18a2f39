"""`python -m saltmarsh`."""

import sys

from saltmarsh.cli import main

# Numba loads SciPy's BLAS wherever that is installed, which takes a sixth of a start. No kernel here uses it.
sys.modules["scipy.linalg.cython_blas"] = None  # type: ignore[assignment]
main()
