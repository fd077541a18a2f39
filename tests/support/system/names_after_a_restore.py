"""The helpers that tests/system/test_names_after_a_restore.py shares with other tests."""

from __future__ import annotations

import json
import shutil
from contextlib import contextmanager
from types import SimpleNamespace

from livesteer.model.cluster import load_cluster
from tests.support.jobs import Job, connect
from tests.support.system.backup import add, start

POUR = "objects/water/commands/add"


@contextmanager
def restored(site, checkpoint):
    """The backup lacks commands 1 to 3, of steps 10 to 70. The new attempt stands at step 110."""
    roles = start(site, 1)
    port = load_cluster(site.folder).layout.port
    job = Job(site, "first", last=10**6, checkpoints=[5, 100], pauses=[10, 40, 70, 100])
    job.reach(10)
    with connect(site) as old:
        site.must("livesteer", "backup", "backup", "--dir", site.folder)
        add(job, 10, old, 1000.0)
        job.reach(40)
        plan = old.schedule("job", "drain", {}, at_step=10**5)
        job.leave(40)
        job.reach(70)
        ack = http(site, POUR, key="poured")
        job.leave(70)
        job.reach(100)
        site.kill(job.process, *roles)
        shutil.rmtree(site.folder / "runs")
        start(site, 1, "--resume", "--from", "backup", "--accept-loss", "--port", port)
        job = Job(site, "second", last=10**6, resume=checkpoint, pauses=[110])
        job.reach(110)
        with connect(site) as new:
            yield SimpleNamespace(job=job, old=old, new=new, plan=plan, ack=ack)


def http(site, path, key=""):
    known = json.loads((site.folder / "connection.json").read_text())
    command = ["--header", f"Idempotency-Key: {key}", "--json", '{"field": "level", "value": 1}'] if key else []
    url = f"{known['gateways'][0]}/api/{path}"
    return json.loads(site.must("curl", "--silent", "--oauth2-bearer", known["token"], *command, url))
