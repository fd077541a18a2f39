"""Why a trial of the fault campaign refuses queries: its refusals beside its faults and the budget's accounts.

python -m experiments.refusals TRIAL SEED [BUDGET]

TRIAL is one of `python -m faults`, or `quiet` for 45 s with no fault. It needs 3 cores and etcd. Each line covers a few
seconds. Shares are of step time, and `price` is the step time that a second of an agent's work on queries is charged.
The last columns are what the first agent answered and received in a second.
"""

import os
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

import livesteer
from faults import scenarios
from faults.campaign import CROWDS, TRIALS
from faults.clients import Crowd
from faults.stage import Setting, perform
from livesteer.launch.system import ONE_THREAD
from livesteer.model.budget import KINDS

SPAN_S, AFTER_S = 4.0, 2.0
QUIET = (3, partial(scenarios.minutes, roles=(), length_s=45.0), 0)


def sample(stage, samples, stop):
    while not stop.wait(SPAN_S / 4):
        with suppress(livesteer.SteeringError), stage.connect() as run:
            details = [node.detail for node in run.status(nodes=True).nodes[:1]]
            samples += [(time.time(), detail) for detail in details if "query_price" in detail]


def moment(read, faults):
    if any(it.begun <= read.done < it.healed for it in faults):
        return "during a fault"
    return "just after one" if any(0 <= read.done - it.healed < AFTER_S for it in faults) else "at other times"


def report(trial, samples):
    reads = [it for it in trial.reads if not it.gathered]
    start, names = min(it.due for it in reads), ["query_price", *(f"{kind}_share" for kind in KINDS)]
    print("   s faults refused%  price" + "".join(f"{kind + '%':>10}" for kind in KINDS) + "   answers  messages")
    for begin in np.arange(start, max(it.due for it in reads), SPAN_S):
        refused = [it.status == "overloaded" for it in reads if 0 <= it.due - begin < SPAN_S]
        if len(near := [(at, detail) for at, detail in samples if 0 <= at - begin < SPAN_S]) < 2:
            continue
        price, *shares = np.mean([[detail[name] for name in names] for _, detail in near], axis=0)
        (first_at, first), (last_at, last) = near[0], near[-1]
        rates = [(last[name] - first[name]) / (last_at - first_at) for name in ("answered", "messages_in")]
        faults = sum(0 <= it.begun - begin < SPAN_S for it in trial.faults)
        rates = rates if min(rates) >= 0 else [np.nan] * 2  # the agent has restarted
        cells = "".join(f"{100 * share:10.2f}" for share in shares) + "".join(f"{rate:10.0f}" for rate in rates)
        print(f"{begin - start:4.0f} {faults:6} {100 * np.mean(refused or [0]):8.0f} {price:6.2f}{cells}")
    refusals = [it for it in reads if it.status == "overloaded"]
    for when, count in Counter(moment(it, trial.faults) for it in reads).items():
        print(f"{when}: {sum(moment(it, trial.faults) == when for it in refusals)} of {count} refused")
    for reason, count in Counter(it.error[:50] for it in refusals).most_common():
        print(f"{count:7} {reason}")


def main(name, seed, budget=Setting.budget):
    os.environ.update(ONE_THREAD)
    gateways, scenario, _ = (TRIALS | {"quiet": QUIET})[name]
    samples, stop = [], threading.Event()

    def sampled(stage):
        sampler = threading.Thread(target=sample, args=(stage, samples, stop))
        sampler.start()
        try:
            scenario(stage)
        finally:
            stop.set()
            sampler.join()

    crowd = msgspec.structs.replace(Crowd(int(seed)), **CROWDS.get(name, {}))
    setting = Setting(crowd, gateways, cores=[max(os.sched_getaffinity(0))], budget=float(budget))
    with tempfile.TemporaryDirectory() as scratch:
        report(perform(Path(scratch), setting, sampled), samples)


if __name__ == "__main__":
    main(*sys.argv[1:])
