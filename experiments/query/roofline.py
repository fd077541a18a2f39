"""`python -m bench roofline` with Desk's mesh and nodes, on the six cores and the still water of `capacity.py`.

    python experiments/query/roofline.py --rounds 6 --turn 5

The bare tree's station shares the ranks' core, which is nearly idle.
"""

import os
import sys
from pathlib import Path

from bench.roofline.cli import roofline
from bench.setting import Setting

if __name__ == "__main__":
    os.environ["PYTHONPATH"] += f":{Path(__file__).parent.absolute() / 'still'}"
    ranks, *agents, gateway, one, other = sorted(os.sched_getaffinity(0))[:6]
    cores = {"ranks": [ranks] * 4, "agents": agents * 2, "stations": [ranks], "gateways": [gateway]}
    solver = Setting.solver
    Setting.cores = lambda _: cores | {"load": [one, other]}
    Setting.solver = lambda setting, seed, **changes: solver(setting, seed, pace_ms=25, regrid_every=10**6, **changes)
    roofline(["--ranks-per-node=1", "--work=1", "--commands=0", "--boundary=0", "--upheaval-every=0", *sys.argv[1:]])
