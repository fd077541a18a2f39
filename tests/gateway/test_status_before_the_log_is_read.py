"""A gateway that starts while etcd has no quorum has not read the log, so it must not quote from it."""

from __future__ import annotations

import shutil
import time
from contextlib import suppress

import pytest

import livesteer
from tests.support.deployment import deployment

pytestmark = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on the PATH")


@pytest.mark.parametrize("restarted", [True, False])
def test_the_budget_is_the_confirmed_one_or_is_not_given(tmp_path, restarted):
    with deployment(tmp_path) as site:
        etcd, url = site.etcd()
        site.init("--etcd", url)
        gateway, *_ = site.roles()
        site.solver()
        with site.connect() as run:
            run.set_budget(0.2)
        site.kill(etcd)
        if restarted:
            site.kill(gateway)
            site.role("gateway")
        site.connect().close()
        _, said = site.call("livesteer", "budget", "--dir", site.folder)
        assert "The budget is 20.0%" in said


@pytest.mark.parametrize("restarted", [True, False])
def test_status_names_each_member_that_does_not_answer(tmp_path, restarted):
    with deployment(tmp_path) as site:
        urls = site.init("--gateway-hosts", ",".join(["127.0.0.1"] * 3))["log"]["endpoints"]
        members = [site.role("log", "--index", index, name=f"log{index}") for index in range(3)]
        gateway = site.role("gateway", "--index", 0)
        site.role("station")
        site.role("agent")
        site.solver()
        with site.connect(timeout=90) as run:
            run["tally"].command("note", number=1).wait()
        site.kill(*members[1:])
        if restarted:
            site.kill(gateway)
            site.role("gateway", "--index", 0)
        with site.connect() as run:
            named, deadline = [], time.monotonic() + 20
            while len(named) < 2 and time.monotonic() < deadline:
                time.sleep(0.5)
                with suppress(livesteer.Unavailable):
                    named = [it for it in urls[1:] if f"{it} does not answer" in " ".join(run.status().problems)]
        assert named == urls[1:]
