"""Saltmarsh on three ranks. Each line of the given file has a step, and the causes of steering's collectives in it."""

import json
import sys

from bench.collectives import Collectives
from saltmarsh import Options, launch

collectives = Collectives(0.0)


def note(boundary):
    if boundary.comm.rank == 0:
        with open(sys.argv[1], "a") as file:
            file.write(json.dumps([boundary.step, collectives.take()]) + "\n")


launch(Options(patches=600, patch_size=8, steps=0, regrid_every=4, witness=True, ranks=3, pace_ms=30), note)
