"""A live backup lacks the commands that were acked after it. Their names and indices must not mislead their senders."""

from __future__ import annotations

import json
import shutil
from contextlib import contextmanager
from types import SimpleNamespace
from urllib.parse import urlencode

import pytest

import livesteer
from livesteer.model.cluster import load_cluster
from tests.support.jobs import Job, connect
from tests.system.test_backup import add, start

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


def test_a_repeat_of_a_command_that_only_the_checkpoint_holds_is_not_taken_for_new(site):
    with restored(site, "step100"):
        for query in ("", "?void=1"):
            answer = http(site, POUR + query, key="poured")
            assert (answer.get("code"), answer.get("final")) == ("forgotten", False)
        assert http(site, POUR, key="another")["index"] == 4


def test_a_dropped_commands_ack_does_not_stand_for_the_one_that_has_its_index_now(site):
    with restored(site, "step5") as it:
        assert [it.new.schedule("job", "drain", {}, at_step=10**5).index for _ in range(3)] == [1, 2, 3]
        it.job.leave(110)
        with pytest.raises(livesteer.BadRequest, match="backup that lacks"):
            it.new.cancel(it.plan)
        assert "backup that lacks" in http(site, f"commands/3?{urlencode({'proof': it.ack['proof']})}")["message"]


def test_a_client_whose_confirmed_command_was_dropped_is_told_so_by_its_queries(site):
    with restored(site, "step5") as it:
        add(it.job, 110, it.new, 1.0)
        with pytest.raises(livesteer.BadRequest, match="backup that lacks"):
            it.old["water"].max("level")
