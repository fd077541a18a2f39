"""`python -m experiments.promises`: both lanes at once, on sealed links, under faults. It takes under 4 minutes.

It needs `unshare`, `ip`, `tc`, etcd, MPICH and four cores. journal/check-of-the-courier.md has the results.
"""

from __future__ import annotations

import asyncio
import os
import pickle
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import numpy as np

import livesteer.aio
from experiments.promises import plants
from experiments.promises.clients import LARGE, MIDDLE, RECORDED, Client, Record
from experiments.promises.hosts import FAULTS, Hosts
from experiments.promises.verdict import RECORD_EVERY, Verdict
from experiments.promises.world import CELLS
from faults.site import APART
from faults.stage import ROOT
from livesteer.launch.system import ONE_THREAD

Habits = Callable[[Client], list[Any]]
CROWD: list[Habits] = [lambda it: [it.steer(), it.follow(1), it.follow(3), *(it.ask(0.04) for _ in range(3))]] * 3
CROWD += [lambda it: [it.ask(0.5, LARGE), it.follow(2, MIDDLE)], lambda it: [it.follow_slowly_by_http()]]
CROWD += [lambda it: [it.read_past()], lambda it: [it.overload()]]
SLOW: list[Habits] = [lambda it: [it.read_slowly(), it.follow(2, MIDDLE), it.steer()]]
FAULTS_S, CALM_S, ALARMS_MIN = 165.0, 0.7, 2


async def crowd(habits: list[Habits], record: Record, connection: Path, seed: int, over: threading.Event) -> None:
    async def live(habit: Habits) -> None:
        async with livesteer.aio.connect(connection, timeout=20) as run, asyncio.TaskGroup() as group:
            tasks = [group.create_task(it) for it in habit(Client(record, connection, run, seed))]
            while not over.is_set():
                await asyncio.sleep(0.1)
            for task in tasks:
                task.cancel()

    await asyncio.gather(*map(live, habits))


async def injure(hosts: Hosts, record: Record, fault: tuple[str, str]) -> None:
    began = time.time()
    with (hosts.top / "faults").open("a") as file:
        print(began, *fault, file=file)
    await asyncio.to_thread(hosts.inflict, *fault)
    await asyncio.to_thread(hosts.await_health)
    record.faults.append((" ".join(fault), began, time.time()))
    await asyncio.sleep(CALM_S)


async def injure_as_an_alarm_is_due(hosts: Hosts, owner: Client, fault: tuple[str, str]) -> None:
    """An alarm makes every step unusual, so the couriers send only while there is none."""
    run, sent = owner.run, owner.new_command()
    await owner.steer_once()  # After a resume this waits until the run has caught up.
    sent["client"], due = sent["args"]["value"], (await run.status()).step + 25
    then = [("grid", sent["name"], sent["args"])]
    ticket = await run.alarm("bell", "grid", "max", {"field": "age"}, above=CELLS.size * due, then=then)
    due = max(due, (await ticket.wait()).step)
    await injure(hosts, owner.record, fault)
    for _ in range(100):
        if (alarm := (await run.alarms())[0]).index:
            break
        await asyncio.sleep(0.2)
    told = {name: getattr(alarm, name) for name in ("step", "index", "steps_missed")}
    owner.record.alarms.append(told | {"due": due, "action": sent["args"]["value"], "fault": fault})
    await (await run.forget("bell")).wait()


async def trial(hosts: Hosts, seed: int, deadline: float) -> tuple[Record, Counter[str]]:
    record, over, lanes = Record(), threading.Event(), Counter[str]()
    await asyncio.to_thread(hosts.await_health)
    async with livesteer.aio.connect(hosts.connection, timeout=30) as run:
        owner = Client(record, hosts.connection, run, seed)
        await run.record("map", "grid", *RECORDED, every=RECORD_EVERY)
        await run["grid"].track("peak", "load", how="max", shape=(16, 16))
        await (await run["grid"].track("clock", "age > 0", how="duration", shape=(16, 16))).wait()
        loops = [
            asyncio.to_thread(asyncio.run, crowd(it, record, hosts.connection, seed, over)) for it in (CROWD, SLOW)
        ]
        clients = asyncio.gather(*loops)
        try:
            await asyncio.sleep(3.0)
            for fault in [*hosts.random.sample(FAULTS, len(FAULTS)), ("kill", "rank")]:
                await injure(hosts, record, fault)
                lanes[(await run.status()).lane] += 1
            for fault in hosts.random.sample(FAULTS, len(FAULTS)):
                if time.monotonic() < deadline or len(record.alarms) < ALARMS_MIN:
                    await injure_as_an_alarm_is_due(hosts, owner, fault)
            (hosts.top / "stop").touch()
            assert await asyncio.to_thread(hosts.job.wait, 30) == 0, "the job did not end well"
            await asyncio.sleep(5.0)  # The slow reader may be away for three.
        finally:
            over.set()
            await clients
        await owner.read_past_once()
        record.series[-1]["until"] = (await run.status()).step
        for it in await run.history(after=0, limit=1 << 30):
            value = (it.command.parts[0] if it.command.parts and it.command.name != "alarm" else it.command).args
            outcome = {name: getattr(it.outcome, name, None) for name in ("status", "step")}
            record.log.append({"index": it.index, "name": it.command.name, "value": value.get("value")} | outcome)
    for path in sorted(hosts.top.glob("trace-*")):
        _, attempt, rank = path.name.split("-")
        record.traces[int(attempt), int(rank)] = np.loadtxt(path, ndmin=2)
    return record, lanes


def report(record: Record, lanes: Counter[str], lane: str, top: Path) -> bool:
    verdict, broken, couriers, replies = Verdict(record), defaultdict(list), Counter[str](), record.replies
    for kind, detail in verdict.broken():
        broken[kind].append(detail)
    for transport, count in map(str.split, (top / "couriers").read_text().splitlines()):
        couriers[transport] += int(count)
    for path in (top / "output").iterdir():
        if "Traceback" in path.read_text() and "ranks" not in path.name:
            broken["a role printed a traceback"].append(path)
    if lane != "frames" and not couriers["Tls"]:
        broken["no courier sent over a sealed link"].append(couriers)
    if lane != "both" and 2 * lanes[lane] < lanes.total():
        broken["the run was mostly in the other lane"].append(lanes)
    for words, is_caught in (planted := plants.caught(record)):
        if not is_caught:
            broken["the verdict missed a planted violation"].append(words)
    counts = {
        "faults": len(record.faults),
        "attempts": len(verdict.ranks),
        "steps": len(verdict.boundaries),
        "commands": len(record.log),
        "replies": len(replies),
        "of them updates": sum("stream" in it for it in replies),
        "by HTTP": sum("http" in it for it in replies),
        "large": sum(it["view"] == LARGE for it in replies),
        "partial": sum(bool(it["missing"]) for it in replies),
        "refused": record.errors["query overloaded"],
        "series": len(record.series),
        "gaps": len(record.series[-1]["gaps"]),
        "tracks": len(record.tracks),
        "with no step missed": sum(not it["steps_missed"] for it in record.tracks),
        "alarms": len(record.alarms),
        "planted violations caught": sum(is_caught for _, is_caught in planted),
    }
    if unseen := [what for what, n in counts.items() if not n and what != "gaps"]:
        broken["the trial had none of these"] += unseen
    print(f"{lane}: {'BROKEN' if broken else 'sound'}.", ", ".join(f"{n} {what}" for what, n in counts.items()))
    print(f"  lanes {dict(lanes)}, couriers {dict(couriers)}, library calls {verdict.share():.1%}")
    print(f"  errors {dict(record.errors)}")
    for kind, details in broken.items():
        print(f"  {len(details)} times, {kind}", *(" ".join(str(it).split())[:600] for it in details[:3]), sep="\n    ")
    return bool(broken)


@click.command()
@click.option("--seed", default=1)
@click.option("--lane", "lanes", type=click.Choice(["boundary", "frames", "both"]), multiple=True)
@click.option("--lie", is_flag=True, help="One rank shows an old value at every 50th step, which must be found.")
@click.option("--shm", hidden=True)
def main(seed: int, lanes: tuple[str, ...], lie: bool, shm: str) -> None:
    """The lane `both` switches every 3 s. With every fourth seed the solver has no reduction.

    A trial that fails leaves its folder."""
    if os.getpid() != 1:
        argv = [*APART, sys.executable, "-m", "experiments.promises", f"--seed={seed}", *["--lie"] * lie]
        env, lanes = os.environ | ONE_THREAD, lanes or ("boundary", "frames")
        with tempfile.TemporaryDirectory(dir="/dev/shm", prefix="promises-") as shm:  # Live agents would make it again.
            trials = [subprocess.Popen([*argv, f"--lane={it}", f"--shm={shm}"], cwd=ROOT, env=env) for it in lanes]
            sys.exit(any([it.wait() for it in trials]))
    top, deadline = Path(tempfile.mkdtemp(prefix=f"promises-{lanes[0]}-")), time.monotonic() + FAULTS_S
    print(f"Seed {seed}, in {top}", flush=True)
    (top / "couriers").touch()
    record, seen = asyncio.run(trial(Hosts(top, shm, lanes[0], seed, lie), seed, deadline))
    (top / "record.pickle").write_bytes(pickle.dumps(record))
    if report(record, seen, lanes[0], top):
        sys.exit(1)
    shutil.rmtree(top, ignore_errors=True)


if __name__ == "__main__":
    main()
