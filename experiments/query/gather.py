"""`python -m bench.gather` on six cores, with the gathering client kept apart from the other clients.

    python experiments/query/gather.py --gb 2 --one-field

Two ranks share a core. The two agents, the gateway, the other clients and the gathering one have one each.
"""

import os
import sys

from bench.gather import main
from bench.setting import Setting

if __name__ == "__main__":
    ranks, *agents, gateway, others, gatherer = sorted(os.sched_getaffinity(0))[:6]
    cores = {"ranks": [ranks] * 2, "agents": agents, "stations": [ranks], "gateways": [gateway]}
    Setting.cores = lambda _: cores | {"load": [others, others, gatherer]}
    main(["--nodes=2", "--ranks-per-node=1", *sys.argv[1:]])
