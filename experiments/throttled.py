"""One host's link is throttled under the standard load: how soon is it named, and what do queries wait?

python -m experiments.throttled FOLDER SEED station0:1mbit gateway1:4mbit ...

Hosts are network namespaces, and `tc` limits both ways, with a queue of 400 ms. It fails if a promise is broken.
"""

from __future__ import annotations

import os
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import livesteer
from bench.waits import Steps
from faults import checks, recovery, week
from faults.clients import Crowd
from faults.site import APART, Site
from faults.stage import Setting
from livesteer.launch.system import ONE_THREAD

CALM_S, ONSET_S, SLOW_S = 6.0, 7.0, 10.0


def shape(site: Site, host: str, verb: str, rate: str) -> None:
    for where, device in (("", host), (host, "eth0")):
        words = f"tc qdisc {verb} dev {device} root tbf rate {rate} burst 16k latency 400ms".split()
        assert site.start(where, "tc", words).wait() == 0


def observe(stage: week.Week, run: livesteer.Run, label: str, seconds: float) -> None:
    began, named = time.time(), {}
    while time.time() < began + seconds:
        with suppress(livesteer.SteeringError):
            for name, text in run.status().slow.items():
                named.setdefault(name, f"{time.time() - began:.1f} s: {text}")
        time.sleep(0.2)
    stage.trial.spans.append((label, began, time.time()))
    print(time.strftime("%X"), label, [*named.values()], flush=True)


def throttle_in_turn(stage: week.Week) -> None:
    with stage.connect(0) as run:
        for case in sys.argv[3:]:
            name, rate = case.split(":")
            host = stage.site.hosts(name[:-1])[int(name[-1])]
            observe(stage, run, f"{case} before", CALM_S)
            shape(stage.site, host, "add", rate)
            observe(stage, run, f"{case} onset", ONSET_S)
            observe(stage, run, case, SLOW_S)
            shape(stage.site, host, "del", rate)
            time.sleep(4)
            stage.wait(stage.ailment)


def main(top: Path, seed: int) -> bool:
    week.TROUBLES[:] = [[throttle_in_turn]]
    setting = Setting(Crowd(seed, 400.0, writers=1, writer_rate=2.0), nodes=2, work=1.0, step_s=0.1)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as shm:
        trial = week.live(top, Path(shm), setting, moves=0)
    for what, (value,) in recovery.spans(trial, Steps.read(top / "steps")).items():
        if "p50" in what or "p99" in what:
            print(f"{what:60}{value:8.0f}")
    verdict = checks.check(trial, setting)
    print(f"{verdict.replayed} replies replayed: {len(verdict.violations)} violations", *verdict.violations[:5])
    return bool(verdict.violations)


if __name__ == "__main__":
    if os.getpid() != 1:
        sys.exit(subprocess.call([*APART, *sys.orig_argv], env=os.environ | ONE_THREAD))
    (folder := Path(sys.argv[1]).absolute()).mkdir()
    sys.exit(main(folder, int(sys.argv[2])))
