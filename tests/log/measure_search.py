"""What a long log costs conflicts and the history: `python -m tests.log.measure_search SCRATCH sqlite|etcd [COUNT]`.

Not a test. Each command has a record of its own, as at a few commands a second, which is the slowest kind to read back.
The log's file is kept in SCRATCH, for the next time.
"""

from __future__ import annotations

import asyncio
import resource
import shutil
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from random import Random

import numpy as np
import uvloop

from livesteer.gateway.history import read_history
from livesteer.log import CommandLog, Submission
from livesteer.log.conflicts import Guard
from livesteer.log.opening import etcd_store
from livesteer.log.records import first_link
from livesteer.log.rules import Draft
from livesteer.log.sqlite import SqliteStore
from livesteer.log.state import State
from livesteer.model.cluster import Cluster, LogPlace
from livesteer.model.entries import FORMAT, Command, Outcome
from livesteer.wire import api, codec
from tests.log.members import plain_etcd

RUN, SIDE = "search", 12_000.0
FILTERS = {
    "a user's newest": {"user": "user7"},
    "a rare user's": {"user": "visitor", "after": 0},
    "a rare field's newest": {"field": "roughness"},
    "a small region's": {"region": [5000.0, 5000.0, 5030.0, 5030.0], "field": "bed", "after": 0},
    "none in a region": {"region": [-9.0, -9.0, -8.0, -8.0]},
    "all four": {"region": [100.0, 100.0, 500.0, 500.0], "field": "bed", "user": "user3", "object": "water"},
    "no filter, from the middle": {"after": 1_000_000},
}


def write(random: Random, client: str, seq: int, field: str = "", guard: Guard | None = None) -> Submission:
    x, y, is_rare = random.uniform(0, SIDE), random.uniform(0, SIDE), random.random() < 5e-5
    args = {"field": field or ("roughness" if is_rare else random.choice(["bed", "level"])), "value": random.random()}
    args["region"] = [x, y, x + random.uniform(10, 150), y + random.uniform(10, 150)]
    user = "visitor" if is_rare else f"user{random.randrange(40)}"
    body = codec.encode(Command("water#0", "add", args, user, client, seq, time.time(), builtin=True, format=FORMAT))
    return Submission(client, 0, seq, b"%d" % seq, body, guard=guard)


async def make(path: Path, count: int) -> None:
    store, state, random, batch, link = SqliteStore(path, RUN), State.empty(RUN), Random(0), [], first_link(RUN)
    for seq in range(1, count + 1):
        (draft := Draft(state)).submit(write(random, "maker", seq))
        draft.save(1, [Outcome(seq, seq, pieces=4, time=seq / 10)])
        state.apply(record := draft.record(0))
        if batch.append(record) or len(batch) == 10_000 or seq == count:
            await store.extend(state.position - len(batch) + 1, batch, link)
            batch, link = [], state.link
    await store.save_snapshot(state.position, state.snapshot())
    await store.close()


async def acks(log: CommandLog, client: str, lag: int | None, at_once: int, count: int = 512) -> float:
    """The median milliseconds for so many at once. Their field is busy, and hardly any of them conflicts."""
    random, waits = Random(client), []
    for first in range(1, count, at_once):
        guard = Guard(None if lag is None else log.head - lag)
        made = [write(random, client, seq, "bed", guard) for seq in range(first, first + at_once)]
        began = time.perf_counter()
        await asyncio.gather(*map(log.submit, made), return_exceptions=True)
        waits.append(time.perf_counter() - began)
    await log.save_outcomes(1, [Outcome(it, it) for it in range(log.saved + 1, log.head + 1)])
    return 1e3 * float(np.median(waits))


async def measure(open_log, archive: Path) -> None:
    for start in ("first start", "restart"):
        log, began, pauses = await open_log(), time.perf_counter(), [0.0]
        log.keep_archive(archive)
        while log.index.floor or not log.index._archive or log.index._archive.paged + 64 <= log.saved:
            before = time.perf_counter()
            await asyncio.sleep(0.001)
            pauses.append(1e3 * (time.perf_counter() - before - 0.001))
        took_s, (p99, most) = time.perf_counter() - began, np.percentile(pauses, [99, 100])
        print(f"{start}: indexed in {took_s:.1f} s; the loop's pauses had p99 {p99:.1f} ms, and at most {most:.0f}")
        if start != "restart":
            await log.close()
    memory = sum([it.indices.nbytes + sum([column.nbytes for _, column in it.columns]) for it in log.index._older])
    peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    print(
        f"tables {memory / 1e6:.0f} MB, peak memory {peak / 1e3:.0f} MB, archive {archive.stat().st_size / 1e6:.0f} MB"
    )
    for name, filters in FILTERS.items():
        waits = []
        for _ in range(5):
            began = time.perf_counter()
            codec.encode(page := await read_history(log, None, {}, api.History(0, **filters)))
            waits.append(1e3 * (time.perf_counter() - began))
        print(f"{name}: {len(page.records)} entries in {np.median(waits):.1f} ms, and at most {max(waits):.1f}")
    for at_once, lag in ((1, 8), (1, 200), (64, 8)):
        pairs = [[await acks(log, f"{it}{lag}{at_once}{turn}", it, at_once) for it in (None, lag)] for turn in range(7)]
        plain, based = np.median(pairs, axis=0)
        print(f"acks, {at_once} at once: {plain:.3f} ms, and {based:.3f} ms if based on {lag} commands ago")

    async def be_old() -> None:
        for seq in range(1, 10**9):
            began = time.perf_counter()
            await log.submit(write(Random(seq), "old", seq, f"unwritten{seq}", Guard(0)))
            olds.append(1e3 * (time.perf_counter() - began))

    olds, alone = [], await acks(log, "alone", None, 1)
    task = asyncio.create_task(be_old())
    beside = await acks(log, "beside", None, 1, 2000)
    task.cancel()
    print(f"acks: {alone:.3f} ms, and {beside:.3f} ms beside commands based on 0, which took {np.median(olds):.0f} ms")
    await log.close()


async def main(scratch: Path, kind: str, count: int) -> None:
    if not (made := scratch / f"log-{count}.sqlite").exists():
        await make(made, count)
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=scratch)))
        path, cluster = Path(shutil.copy(made, folder)), None
        if kind == "etcd":
            cluster = Cluster(
                RUN, "", [], [], [], LogPlace([await asyncio.to_thread(stack.enter_context, plain_etcd(folder))])
            )
            source, store = SqliteStore(path, RUN, read_only=True), etcd_store(cluster, 0)
            await store.extend(source, 1, first_link(RUN), count)
            await store.save_snapshot(count, await source.load_snapshot())
            await asyncio.gather(source.close(), store.close())
        await measure(
            lambda: CommandLog.open(etcd_store(cluster, 0) if cluster else SqliteStore(path, RUN), RUN),
            folder / "archive",
        )


if __name__ == "__main__":
    uvloop.run(main(Path(sys.argv[1]), sys.argv[2], int(sys.argv[3]) if sys.argv[3:] else 2_500_000))
