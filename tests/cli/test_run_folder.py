"""Making, moving and sharing a run's folder."""

from __future__ import annotations

import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress

import pytest

import livesteer
from livesteer.log import read_script
from tests.support.deployment import SOLVER, deployment, until


@pytest.mark.parametrize("host", ["localhost", "127.0.0.1"])
def test_the_gateway_starts_beside_the_station(tmp_path, host):
    """`init` puts a lone machine's station on 127.0.0.1, which is the host that a user calls localhost."""
    with deployment(tmp_path) as site:
        site.init("--gateway-hosts", host)
        site.role("station")
        until(lambda: "serving agents" in site.output("station"), "the station")
        gateway = site.role("gateway")
        until(lambda: "serving clients" in site.output("gateway") or gateway.poll() is not None, "the gateway")
        assert gateway.poll() is None, site.output("gateway")


@pytest.mark.parametrize("option", ["--help", "--mistyped"])
def test_a_start_that_never_steps_does_not_become_the_last_run(tmp_path, option):
    """The folder keeps its last run after a slip."""
    with deployment(tmp_path) as site:
        start = ("livesteer", "run", "--dir", site.folder, "--shm-dir", site.shm, "--", *SOLVER)
        job = site.start("run", *start)
        until((site.folder / "connection.json").exists, "the run to start")
        with site.connect() as run:
            run["tally"].command("note", number=1).wait()
        site.end(job)
        site.call(*start, option)
        site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
        assert len(read_script(site.home / "commands.sqlite").entries) == 1


# The run's folder: carrying it to new hosts, and keeping it on a shared file system.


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
