"""A week's log: how long it takes to restore, to start cold and resume, and to back up.

python -m experiments.log_long make BACKUP 2500000
python -m experiments.log_long time BACKUP FOLDER GATEWAYS
"""

from __future__ import annotations

import asyncio
import json
import shutil
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random

from msgspec.structs import replace

from livesteer.log.rules import Draft, Submission
from livesteer.log.sqlite import SqliteStore
from livesteer.log.state import State
from livesteer.model.entries import FORMAT, Command, Outcome, Progress
from livesteer.wire import codec
from tests.rank.log.test_closings import Job, connect
from tests.support.deployment import deployment, until
from tests.system.test_backup import start, start_roles


async def make(path: Path, count: int) -> None:
    """Each command has a record to itself, and so has its outcome, as at 4 a second."""
    store, state, random = SqliteStore(path, "week"), State.empty("week"), Random(1)
    clients = [random.randbytes(12).hex() for _ in range(40)]
    batch, link = [], state.link
    for index in range(1, count + 1):
        (seq, who), step = divmod(index + 39, 40), 2 * index
        args = {"field": "level", "value": random.random(), "region": [random.uniform(0, 4) for _ in range(3)]}
        made = Command("water#0", "add", args, f"user{who}", clients[who], seq, 1.8e9 + index / 4, stock=True)
        body = codec.encode(replace(made, after_step=step - 1, format=FORMAT))
        (draft := Draft(state)).submit(Submission(f"6:user{who}:{clients[who]}", 0, seq, body, body))
        batch.append(draft.record(0) or b"")
        state.apply(batch[-1])
        (draft := Draft(state)).save(1, [Outcome(index, step, pieces=3, time=step * 0.37)])
        batch.append(draft.record(0) or b"")
        state.apply(batch[-1])
        if len(batch) >= 8192 or index == count:
            await store.extend(state.position - len(batch) + 1, batch, link)
            batch, link = [], state.link
    await store.save_snapshot(state.position, state.snapshot())
    await store.close()
    progress = codec.encode(Progress("week", 2 * count, count, state.hash, attempt=1))
    saved = {"steering": progress.hex(), "level": 0.0, "clock": [0.0, 1.0], "step": 2 * count}
    path.with_suffix(".json").write_text(json.dumps(saved))


@contextmanager
def timed(what: str) -> Iterator[None]:
    began = time.monotonic()
    yield
    print(f"RESULT {what}: {time.monotonic() - began:.1f} s", flush=True)


def measure(backup: Path, home: Path, gateways: int) -> None:
    home.mkdir()
    step = json.loads(Path(shutil.copy(backup.with_suffix(".json"), home / "week.json")).read_text())["step"] + 3
    with deployment(home) as site:
        for turn in range(3):
            with timed("cold start and resume" if turn else "restore, start and resume"):
                roles = start_roles(site) if turn else start(site, gateways, "--resume", "--from", backup)
                job = Job(site, f"job{turn}", last=step + 100, resume="week", pauses=[step])
                until(lambda job=job: job.process.poll() or (home / f"{job.name}-{step}").exists(), "the resume")
                with connect(site) as run:
                    run["water"].add("level", 1.0)
            time.sleep(20 * (gateways > 1))  # for the members to tidy up
            site.kill(job.process, *roles)
        with timed("backup from the stopped disks"):
            site.call("livesteer", "backup", "again", "--dir", site.folder, timeout_s=600)


if __name__ == "__main__":
    if sys.argv[1] == "make":
        asyncio.run(make(Path(sys.argv[2]), int(sys.argv[3])))
    else:
        measure(Path(sys.argv[2]).absolute(), Path(sys.argv[3]), int(sys.argv[4]))
