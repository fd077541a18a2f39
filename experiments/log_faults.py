"""What the loss of one member of the log costs commands, and how soon that member votes again.

    python -m experiments.log_faults SCRATCH_FOLDER kill|freeze|wipe [ROUNDS] [COMMANDS_BEFORE] [GAP_S]

Three real members run under their supervisors. Each in turn is hit, 6 s apart, while three gateways' logs take 20
commands a second between them. A freeze lasts 3 s. The members' own logs are left in the folder.
"""

from __future__ import annotations

import asyncio
import itertools
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil
import uvloop

from livesteer.log import CommandLog, Submission, open_log
from livesteer.log.etcd_client import connect
from livesteer.model.cluster import Cluster, load_cluster
from livesteer.model.entries import Outcome
from livesteer.model.errors import Unavailable

RATE, FREEZE_S = 20, 3.0
LIVESTEER = [sys.executable, "-m", "livesteer"]


async def command(log: CommandLog) -> float:
    """Returns when it was acked. It is repeated as a client would, and its outcome is saved afterwards."""
    submission = Submission(os.urandom(8).hex(), log.position, 1, os.urandom(16), os.urandom(200))
    while True:
        with suppress(Unavailable):
            await log.submit(submission)
            break
        await asyncio.sleep(0.05)
    acked = time.monotonic()
    with suppress(Unavailable):
        await log.save_outcomes(1, [Outcome(index + 1, index) for index in range(log.saved, log.head)])
    return acked


async def ask(cluster: Cluster, index: int, method: str, request: object) -> dict:
    etcd = connect(cluster)
    try:
        call = etcd.call_one(etcd.endpoints[index], method, msgspec.json.encode(request))
        return msgspec.json.decode(await asyncio.wait_for(call, 0.5))
    except (Unavailable, TimeoutError):
        return {}
    finally:
        await etcd.close()


async def votes(cluster: Cluster, index: int) -> float:
    """Returns when the member first answers a read, which a learner refuses."""
    while not await ask(cluster, index, "kv/range", {"key": b"none"}):
        await asyncio.sleep(0.1)
    return time.monotonic()


async def hit(folder: Path, cluster: Cluster, supervisor: int, index: int, kind: str) -> tuple[bool, asyncio.Task]:
    status = await ask(cluster, index, "maintenance/status", {})
    family = psutil.Process(supervisor).children(recursive=True)

    def send(number: int) -> None:
        for process in family:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    send(signal.SIGSTOP)
    if kind == "wipe":
        for data in folder.glob(f"runs/*/log{index}/*/data-*"):
            shutil.rmtree(data)
    if kind != "freeze":
        send(signal.SIGKILL)

    async def returns() -> float:
        if kind == "freeze":
            await asyncio.sleep(FREEZE_S)
            send(signal.SIGCONT)
        began = time.monotonic()
        return await votes(cluster, index) - began

    print(time.strftime("%H:%M:%S"), kind, index, file=sys.stderr)
    return bool(status) and status.get("leader") == status["header"]["member_id"], asyncio.create_task(returns())


async def measure(folder: Path, supervisors: list[int], kind: str, rounds: int, before: int, gap_s: float) -> None:
    cluster = load_cluster(folder)
    logs = [await open_log(cluster, folder, index) for index in range(3)]
    await asyncio.gather(*(votes(cluster, index) for index in range(3)))
    for _ in range(before):
        await command(logs[0])
    rows, turn = [], itertools.cycle(logs)
    for index in [0, 1, 2] * rounds:
        led, back = await hit(folder, cluster, supervisors[index], index, kind)
        sent, begin = [], time.monotonic()
        for number in range(int(gap_s * RATE)):
            await asyncio.sleep(max(begin + number / RATE - time.monotonic(), 0))
            sent.append((begin + number / RATE, asyncio.create_task(command(next(turn)))))
        rows.append((index, led, back, sent))
    for index, led, back, sent in rows:
        slowest = max([await acked - due for due, acked in sent])
        role = "leader  " if led else "follower"
        print(f"{kind} {index}, {role}: slowest ack {slowest:.2f} s; votes again after {await back:.2f} s", flush=True)
    for log in logs:
        await log.close()


def main(scratch: str, kind: str, rounds: str = "2", before: str = "2000", gap_s: str = "6") -> None:
    folder = Path(scratch)
    hosts = ["--gateway-hosts", os.environ.get("HOSTS", "127.0.7.[1-3]"), "--port", str(10_000 + os.getpid() % 20_000)]
    subprocess.run([*LIVESTEER, "init", "-d", folder, *hosts], check=True, stdout=subprocess.DEVNULL)
    supervisors = []
    try:
        for index in range(3):
            with open(folder / f"log{index}.txt", "w") as output:
                words = [*LIVESTEER, "log", "--dir", folder, "--supervise", "--index", str(index)]
                supervisors.append(
                    subprocess.Popen(words, stderr=output, env={"LIVESTEER_LOG_LEVEL": "DEBUG", **os.environ})
                )
        uvloop.run(measure(folder, [it.pid for it in supervisors], kind, int(rounds), int(before), float(gap_s)))
    finally:
        for supervisor in supervisors:
            supervisor.terminate()
            supervisor.wait()


if __name__ == "__main__":
    main(*sys.argv[1:])
