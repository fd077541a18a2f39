"""The run's folder: carrying it to new hosts, and keeping it on a shared file system."""

from __future__ import annotations

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress

import pytest

import livesteer
from tests.support.deployment import Deployment, deployment, until


@pytest.fixture
def site(tmp_path) -> Iterator[Deployment]:
    with deployment(tmp_path) as site:
        yield site


@pytest.mark.parametrize("moved", [True, False])
def test_a_run_keeps_its_budget_when_it_is_moved(site, moved):
    site.init("--budget", 0.01)
    if moved:
        site.init("--resume")
    site.roles()
    site.solver()
    with site.connect() as run:
        assert run.status().budget == 0.01


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("bindfs"), reason="it needs root and bindfs")
@pytest.mark.parametrize("hangs", [True, False])
def test_a_gateway_with_its_log_on_a_local_disk_outlasts_a_stall_of_the_shared_folder(site, hangs):
    """bindfs stands for NFS, and stopping it for a server that doesn't answer."""
    (served := site.home / "served").mkdir()
    site.folder.mkdir()
    server = site.start("bindfs", "bindfs", "-f", served, site.folder)
    until(lambda: os.path.ismount(site.folder) or server.poll() is not None, "bindfs")
    if server.poll() is not None:
        pytest.skip("FUSE can't be mounted here")
    try:
        site.init()
        site.role("gateway", "--data", site.home / "local")
        site.role("station")
        site.role("agent")
        site.solver()
        with site.connect(timeout=15) as run:
            plate = run["plate"]
            step = plate.query("max", "heat").step
            if hangs:
                server.send_signal(signal.SIGSTOP)
            time.sleep(1)
            with suppress(livesteer.Unavailable):
                if plate.query("max", "heat").step > step:
                    return
            raise AssertionError("the gateway has stopped answering a client that had logged in")
    finally:
        server.send_signal(signal.SIGCONT)
        subprocess.run(["umount", "--lazy", site.folder], check=False)
