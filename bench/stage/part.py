"""One machine's part in a stage, from its start to its end."""

from __future__ import annotations

import resource
import shutil
import signal
import sys
import tempfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.stage.machine import Machine, Stage
from bench.stage.phases import Client
from bench.stage.reports import Reports
from bench.turns import Plan


def play_part(
    stage: Stage, index: int, run: Path, data: Path, out: Path, plan: Plan, duration_s: float, names: Sequence[str]
) -> Client | None:
    """Returns the client, on the machine that is one. Every stage is a new run, in a new folder under `data`."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that what it has started ends too
    for folder in (data, out):
        folder.mkdir(parents=True, exist_ok=True)
    data = Path(tempfile.mkdtemp(prefix="stage-", dir=data)).resolve()
    run = shutil.copytree(run, data / "run")
    machine = Machine(stage, index, run, data, out)
    if machine.host != stage.client[0]:
        machine.serve()
        return None
    files_max = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    reports = Reports(stage.hosts, out / "steps")
    client = Client(run / "connection.json", reports, plan, duration_s, data, out)
    with ThreadPoolExecutor(1) as pool, reports.listening(stage.client, stage.token):
        served = pool.submit(machine.serve)
        client.run(names)
    served.result()
    return client
