"""One part of a real cluster is slow but alive: how soon is it named, what do queries wait, and do the promises hold?

python -m experiments.slow_parts SEED LANE pauses:station1 distance:gateway1 ...

LANE is chosen or boundary. A process with `pauses` is stopped for 450 ms in each 500. One at a `distance` has 50 ms
added each way on all its links. A release that names nothing can be timed too.
"""

from __future__ import annotations

import asyncio
import sys
import tempfile
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np

from faults.checks import check
from faults.clients import Crowd
from faults.network import Network
from faults.stage import Setting, Stage, perform

CALM_S, ONSET_S, SLOW_S = 6.0, 7.0, 10.0
distant: set[str] = set()


async def pump(network, sender, receiver, reader, writer):
    queue, now = asyncio.Queue(), asyncio.get_running_loop().time

    async def take():
        with suppress(OSError):
            while data := await reader.read(1 << 20):
                queue.put_nowait((now() + 0.05 * bool(distant & {sender, receiver}), data))
        queue.put_nowait(None)

    async def give():
        while (item := await queue.get()) and not writer.is_closing():
            if item[0] > now():
                await asyncio.sleep(item[0] - now())
            with suppress(RuntimeError):
                writer.write(item[1])
        writer.close()

    await asyncio.gather(take(), give())


@contextmanager
def distance(stage: Stage, name: str):
    distant.add(name)
    yield
    distant.clear()


@contextmanager
def pauses(stage: Stage, name: str):
    def pulse():
        while not over.wait(0.05):
            stage.cluster.stop(name)
            time.sleep(0.45)
            stage.cluster.cont(name)

    over, thread = threading.Event(), threading.Thread(target=pulse)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def main(seed: str, lane: str, *cases: str) -> None:
    spans = []

    def observe(run, label: str, seconds: float) -> None:
        began, named = time.time(), {}
        while time.time() < began + seconds:
            for name, text in getattr(run.status(), "slow", {}).items():
                named.setdefault(name, f"{time.time() - began:.1f} s: {text}")
            time.sleep(0.2)
        spans.append((label, began, time.time(), [*named.values()]))

    def scenario(stage: Stage) -> None:
        with stage.connect(0, 10.0) as run:
            for case in cases:
                time.sleep(4)
                observe(run, "calm", CALM_S)
                fault, name = case.split(":")
                with {"pauses": pauses, "distance": distance}[fault](stage, name):
                    observe(run, f"{case} onset", ONSET_S)
                    observe(run, case, SLOW_S)

    Network._pump = pump
    crowd = Crowd(int(seed), 200.0, writers=2, writer_rate=2.0, processes=1)
    setting = Setting(crowd, work=1.0, step_s=0.05, budget=1.0, lane=lane)
    with tempfile.TemporaryDirectory() as scratch:
        trial = perform(Path(scratch), setting, scenario)
        violations = check(trial, setting).violations
    reads = [it for it in trial.reads if it.question.kind != "gather" and not (it.watched or it.gathered)]
    for label, began, ended, named in spans:
        within = [it for it in reads if began <= it.due < ended]
        p50, p99 = np.percentile([1e3 * (it.done - it.due) for it in within], [50, 99])
        print(f"{label:26} {p50:5.0f} {p99:5.0f} ms, {sum(it.status != 'ok' for it in within)} failed", named)
    print(len(trial.reads), "replies,", len(trial.sent), "commands,", len(violations), "violations", violations[:3])


if __name__ == "__main__":
    main(*sys.argv[1:])
