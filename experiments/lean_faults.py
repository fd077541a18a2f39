"""Do the promises hold during a lean gather, while steering processes fail?

    python -m experiments.lean_faults SEED none gateway station agent agent:16

Each word is a role that fails, or `none`, during a slow stream of the witness field on one cluster. A gateway or
station is killed, and an agent frozen, for 3 s or the seconds given. The campaign's clients run beside it, and its
checks judge the record. It needs about 20 GB of memory.
"""

from __future__ import annotations

import asyncio
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, aclosing
from pathlib import Path
from typing import Any

import numpy as np

import livesteer.aio
from bench.waits import Steps
from faults import gathers
from faults.checks import check
from faults.clients import PATIENT_S, Client, Crowd
from faults.injuries import inflicted
from faults.network import Network
from faults.scenarios import _victim
from faults.stage import Setting, Stage
from livesteer.frames.control import SINGLE_FRAME_UNTIL
from livesteer.launch import LocalCluster
from saltmarsh.options import flag
from tests.bulk.helpers import readers

CHUNK_PAUSE_S, FAULT_AFTER_S, FAULT_S = 0.06, 2.0, 3.0


class Large(Setting):
    @property
    def problem(self) -> dict[str, Any]:
        return {"patches": 18000, "patch_size": 64, "regrid_every": 4, "seed": self.crowd.seed}


def lean_ranks(stage: Stage) -> int:
    return sum(reader.floats[SINGLE_FRAME_UNTIL] > time.monotonic() for reader in readers(stage.cluster))


def strike(stage: Stage, word: str) -> str:
    role, _, seconds = word.partition(":")
    time.sleep(FAULT_AFTER_S)
    if role == "none":
        return f"no fault, with {lean_ranks(stage)} ranks lean"
    kind, name = "freeze" if role == "agent" else "down", _victim(stage, role)
    before = lean_ranks(stage)
    with inflicted(stage, kind, role, name):
        time.sleep(float(seconds or FAULT_S))
        return f"{kind} {name}, with {before} ranks lean before and {lean_ranks(stage)} at its end"


async def stream(stage: Stage, run: Any, role: str) -> None:
    steps, patches, fault, end = set(), [], None, "whole"
    try:
        async with aclosing(run["water"].stream("age", timeout=10.0, progress=False, streams=2)) as chunks:
            async for chunk in chunks:
                fault = fault or asyncio.create_task(asyncio.to_thread(strike, stage, role))
                await asyncio.sleep(CHUNK_PAUSE_S)
                stage.expect(not (flaw := gathers.flaw_in_ages(chunk.value, chunk.step)), flaw)
                steps.add(chunk.step)
                patches.append(chunk.patches.copy())
        stage.expect(not (flaw := gathers.flaw_in_cover(stage.trial.grid, np.concatenate(patches))), flaw)
    except livesteer.SteeringError as error:
        end = f"{error.code}: {error}"
    stage.expect(len(steps) <= 1, f"a stream's chunks name steps {steps}")
    now = (await run.status()).step
    print(f"{fault and await fault}: {len(patches)} chunks of step {steps}, until step {now}; {end}", flush=True)
    await asyncio.to_thread(stage.wait, stage.ailment)
    await asyncio.sleep(2.0)


async def play(stage: Stage, roles: list[str]) -> None:
    crowd, connection = stage.setting.crowd, stage.cluster.connection
    runs = [await livesteer.aio.connect(connection, timeout=PATIENT_S) for _ in range(crowd.clients + crowd.writers)]
    clients = [Client(crowd, number, run) for number, run in enumerate(runs)]
    senders = [asyncio.create_task(client.keep_sending()) for client in clients]
    await asyncio.sleep(4.0)
    async with livesteer.aio.connect(connection, timeout=PATIENT_S) as run:
        for role in roles:
            await stream(stage, run, role)
    for sender in senders:
        if not sender.cancel():
            sender.result()
    await asyncio.gather(*(client.finish() for client in clients))
    stage.trial.reads += [read for client in clients for read in client.reads]
    stage.trial.sent += [sent for client in clients for sent in client.sent]


def main(seed: int, roles: list[str], folder: Path) -> int:
    setting = Large(Crowd(seed, rate=100.0, clients=10, command_rate=2.0, writers=2, writer_rate=2.0), nodes=2)
    options = setting.problem | {"work": 1.5, "step_log": folder / "steps"}
    words = ["--witness", *(word for name, value in options.items() for word in (flag(name), str(value)))]
    with ExitStack() as stack:
        stack.callback((network := Network()).close)
        shape = {"nodes": 2, "ranks": 2, "cell_size": 1, "gateways": 3, "settings": {"shared_cores": False}}
        cluster = LocalCluster(folder / "run", saltmarsh=words, keep_checkpoints=False, route=network.route, **shape)
        stage = Stage(folder, setting, network, stack.enter_context(cluster))
        stage.wait(lambda: stage.ailment() or ("steps are not timed yet" if stage.status().step < 5 else None))
        asyncio.run(play(stage, roles))
        stage.end_run()
        stage.trial.history = stage.history()
        stage.end_attempt()
    trial, steps = stage.trial, Steps.read(folder / "steps")
    print(f"{len(steps.time)} steps, of {np.median(np.diff(steps.time)):.2f} s (median)")
    print("queries", Counter(it.status for it in trial.reads), "commands", Counter(it.status for it in trial.sent))
    print(f"longest query {max(it.done - it.sent for it in trial.reads):.1f} s", flush=True)
    verdict = check(trial, setting)
    print(f"{verdict.replayed} replayed, {len(verdict.violations)} violations", *verdict.violations[:10], sep="\n")
    return bool(verdict.violations)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="lean-") as temporary:
        sys.exit(main(int(sys.argv[1]), sys.argv[2:], Path(temporary)))
