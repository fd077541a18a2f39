"""What limits the cluster when an agent's second fault meets the backlog of its first.

python -m experiments.back_to_back SEED [direct]

It uses the fault harness's cluster at 4,000 queries a second, with the budget lifted, and needs 9 cores and etcd.
The harness carries every link through one thread. With `direct` the processes dial each other instead.
"""

import os
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from faults.clients import Crowd
from faults.injuries import inflicted
from faults.network import Network
from faults.scenarios import HOLD_S_USUAL
from faults.stage import Setting, perform
from livesteer.launch.system import ONE_THREAD

PAIRS, BETWEEN_S, AFTER_S, SPAN_S = 3, 1.1, 4.0, 0.25


def scenario(stage):
    for _ in range(PAIRS):
        for kind, calm_s in (("down", BETWEEN_S), ("freeze", AFTER_S)):
            with inflicted(stage, kind, "agent", "agent3"):
                time.sleep(HOLD_S_USUAL)
            time.sleep(calm_s)


def main(seed, way="proxied"):
    os.environ.update(ONE_THREAD)
    if way == "direct":
        Network.route = lambda network, source, target, address: address
    setting = Setting(Crowd(int(seed), 4000.0, 200, processes=6), cores=[max(os.sched_getaffinity(0))], budget=1.0)
    with tempfile.TemporaryDirectory() as scratch:
        trial = perform(Path(scratch), setting, scenario)
    reads = [it for it in trial.reads if it.question.kind != "gather" and not (it.watched or it.gathered)]
    for first, second in zip(trial.faults[::2], trial.faults[1::2], strict=True):
        near = [it for it in reads if first.begun <= it.due < second.healed + AFTER_S - 0.5]
        served = Counter((it.done - second.healed) // SPAN_S for it in near if it.status == "ok")
        drained = max(it.done for it in near if it.done - it.due > 0.5)
        print(
            f"{way}: longest wait {max(it.done - it.due for it in near) * 1e3:.0f} ms,",
            f"drained {(drained - second.healed) * 1e3:.0f} ms after the second return,",
            f"at up to {max(count for span, count in served.items() if span >= 0) / SPAN_S:.0f} a second",
            dict(Counter(it.status for it in near if it.status != "ok")),
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
