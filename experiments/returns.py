"""What a fault in the tree costs the queries that it held, and those that come just after it.

python -m experiments.returns SEED RATE [ROLE:KIND]...

It uses the fault harness's cluster and peak load, with the budget lifted, and needs 9 cores and etcd. Waits are in ms,
and count from when a query was due, or from the healing if that is later and nothing else could do the victim's job.
"""

import os
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np

from faults import scenarios
from faults.clients import Crowd
from faults.injuries import inflicted
from faults.stage import Setting, perform
from livesteer.launch.system import ONE_THREAD

AFTER_S = 2.5
COUNTED = ("answered", "shared", "retried")


def counters(stage):
    return sum((Counter(stage.status(index).counters) for index in range(stage.setting.gateways)), Counter())


def main(seed, rate, *faults):
    os.environ.update(ONE_THREAD)
    notes = []

    def scenario(stage):
        time.sleep(1.0)
        for role, kind in (it.split(":") for it in faults):
            victim, before = scenarios._victim(stage, role), counters(stage)
            with inflicted(stage, kind, role, victim, alone=True):
                time.sleep(scenarios.HOLD_S.get(role, scenarios.HOLD_S_USUAL))
            time.sleep(AFTER_S)
            stage.wait(stage.ailment)
            notes.append((time.time(), counters(stage) - before))

    crowd = Crowd(int(seed), float(rate), 200, processes=6)
    with tempfile.TemporaryDirectory() as scratch:
        trial = perform(Path(scratch), Setting(crowd, cores=[max(os.sched_getaffinity(0))], budget=1.0), scenario)
    reads = [it for it in trial.reads if it.question.kind != "gather" and not (it.watched or it.gathered)]
    for fault, (end, counted) in zip(trial.faults, notes, strict=True):
        since = fault.begun if fault.spare else fault.healed
        near = [it for it in reads if fault.begun <= it.due < end]
        slow = [it for it in near if it.done - it.due > 0.5 and it.done > since and it.status == "ok"]
        back = np.percentile(
            [it.done for it in slow] or [since], 10
        )  # a few are answered early, once patches have moved
        fresh = [it.done - it.due for it in near if back < it.due < back + 1] or [0]
        print(
            f"{fault.role} {fault.kind}: longest {max(it.done - max(it.due, since) for it in near) * 1e3:.0f},",
            f"{len(slow)} held, nine in ten answered from {(back - since) * 1e3:.0f}",
            f"to {(max((it.done for it in slow), default=since) - since) * 1e3:.0f};",
            "the next second's p50/p99/longest {:.0f}/{:.0f}/{:.0f};".format(
                *np.percentile(fresh, (50, 99, 100)) * 1e3
            ),
            f"{len(near)} asked,",
            *(f"{name} {counted[f'queries_{name}']:.0f}" for name in COUNTED),
            dict(Counter(it.status for it in near if it.status != "ok")),
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
