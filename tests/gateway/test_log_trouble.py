"""Gateways whose log has no quorum, or whose disk is full."""

from __future__ import annotations

import json
import shutil
import subprocess
import time
from contextlib import suppress
from typing import Any

import numpy as np
import pytest

import livesteer
from tests.support.deployment import Deployment, deployment, until

# Three gateways with the run's own etcd: one has a full disk, or is started while the log has no quorum.


pytestmark = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on the PATH")
_OWN_MOUNTS = ("unshare", "--map-root-user", "--mount")


def _start_all_but_gateways(site: Deployment) -> list[Any]:
    site.init("--gateway-hosts", ",".join(["127.0.0.1"] * 3))
    members = [site.role("log", "--index", index, name=f"log{index}") for index in range(3)]
    site.role("station")
    site.role("agent")
    site.solver()
    return members


@pytest.mark.parametrize("room", ["200m", "2g"])
def test_a_scatter_outlasts_one_gateways_full_disk(tmp_path, room):
    if subprocess.run([*_OWN_MOUNTS, "true"], check=False).returncode:
        pytest.skip("a small disk needs a mount namespace")
    with deployment(tmp_path) as site:
        _start_all_but_gateways(site)
        (disk := tmp_path / "disk").mkdir()
        mount = f'mount -t tmpfs -o size={room} small "$0" && exec "$@"'
        words = ("livesteer", "gateway", "--dir", site.folder, "--index", 0, "--data", disk / "data")
        site.start("gateway0", *_OWN_MOUNTS, "sh", "-c", mount, disk, *words)
        for index in (1, 2):
            site.role("gateway", "--index", index, name=f"gateway{index}")
        site.connect().close()

        def scatter_if_at_the_first() -> str | None:  # each client chooses one of the three at random
            with livesteer.connect(site.folder, timeout=30) as run:
                if run.status().gateway != "gateway0":
                    return None
                try:
                    return run["plate"].scatter("heat", np.ones((256, 256))).wait().status
                except livesteer.SteeringError as error:
                    return repr(error)

        assert until(scatter_if_at_the_first, "a client to choose gateway 0") == "applied"


@pytest.mark.parametrize("gateway", ["restarted", "left running"])
@pytest.mark.parametrize("commands", [0, 1])
def test_queries_go_on_while_the_log_has_no_quorum(tmp_path, gateway, commands):
    with deployment(tmp_path) as site:
        members = _start_all_but_gateways(site)
        first = site.role("gateway", "--index", 0)
        with site.connect() as run:
            if commands:
                run["plate"].set("heat", 0.0).wait()
        site.kill(*members[1:])
        if gateway == "restarted":
            site.kill(first)
            site.role("gateway", "--index", 0, name="again")
            until(lambda: site.output("again"), "the gateway to start")
        target = json.loads((site.folder / "connection.json").read_text())
        answer = None
        with suppress(livesteer.Unavailable), livesteer.connect(target, timeout=20) as run:
            answer = run["plate"].max("heat").value
        assert answer == 0.0
        for index in (1, 2):
            site.role("log", "--index", index, name=f"log{index}-again")
        with livesteer.connect(target, timeout=90) as run:
            assert run["plate"].set("heat", 1.0).wait().index == len(run.history()) == commands + 1


# A gateway that starts while etcd has no quorum has not read the log, so it must not quote from it.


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
