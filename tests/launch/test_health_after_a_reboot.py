"""After a reboot no node knows of the run's ranks, and only the log can tell a run that has died from a new one."""

from __future__ import annotations

import time

import pytest

import livesteer
from tests.support import wait_until
from tests.support.jobs import patiently
from tests.support.launch.moving import Log, ack, site, tool  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("past", ["died", "ended", "new"])
def test_only_a_run_that_has_begun_and_never_closed_asks_for_a_person(site, past):
    site.init()
    ack(site.folder, 1, applied=past != "new")
    with Log(site.folder) as log:
        log.change(sealed=past == "ended")
    site.roles()
    with patiently(lambda: livesteer.connect(site.folder, timeout=30)) as run:
        wait_until(lambda: "ok" in run.status().stations.values())
        time.sleep(5)  # in which the gateway gives up waiting to hear of any rank
        if past == "died":
            wait_until(lambda: "has died" in "".join(run.status().unserved), 30)
        status = run.status()
    assert bool(status.unserved) == bool(status.needs_person) == (past == "died")
