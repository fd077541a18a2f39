"""The operator's commands must not pass off a part of the log, or an old copy, for the whole."""

from __future__ import annotations

import re
import shutil
from pathlib import Path

import pytest

import livesteer
from livesteer.log import read_script
from tests.support import SOLVERS
from tests.support.deployment import SOLVER, deployment, free_ports, until


@pytest.fixture
def site(tmp_path):
    with deployment(tmp_path) as made:
        yield made


@pytest.mark.parametrize("left_out", [("*-wal", "*mark*"), ("*mark*",)], ids=["parted", "whole"])
def test_a_copied_run_folder_is_exported_whole_or_refused(site, left_out):
    site.init()
    (gateway, *_), solver = site.roles(), site.solver()
    with site.connect() as run:
        for number in range(3):
            run["tally"].command("note", number=number).wait()
    site.end(solver)
    site.kill(gateway)
    shutil.copytree(site.folder, site.home / "copy", ignore=shutil.ignore_patterns(*left_out))
    code, said = site.call("livesteer", "history", "--dir", "copy", "--export", "all.sqlite")
    if "*-wal" in left_out:
        assert code and "-wal" in said and not (site.home / "all.sqlite").exists(), said
    else:
        assert not code and len(read_script(site.home / "all.sqlite").steps) == 3, said


def test_a_run_does_not_move_while_a_gateway_with_its_own_disk_is_running(site):
    site.init()
    gateway = site.role("gateway", "--data", site.home / "disk")
    until(lambda: "serving clients" in site.output("gateway"), "the gateway")
    port = free_ports(20)  # which leaves out the gateway's, since those are in use
    move = "livesteer", "init", "--dir", site.folder, "--resume", "--port", port
    code, said = site.call(*move)
    assert code and "still running" in said, said
    site.end(gateway)
    site.must(*move)


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on the PATH")
def test_the_log_that_run_names_after_a_demo_on_etcd_is_up_to_date(site):
    where = "--dir", site.folder, "--shm-dir", site.shm
    small = "--gateways", 3, "--ranks", 1, "--nodes", 1, "--duration", 0.1
    site.must("livesteer", "demo", *where, *small, "--", "--steps", 1)
    script = SOLVERS / "brief.py"
    said = site.must("livesteer", "run", *where, "--resume", "--", SOLVER[0], script)
    log = Path(re.findall(r"The command log is (.*)", said)[0])
    assert read_script(log).attempt == 2


def test_a_gateway_refuses_a_parted_copy_until_the_operator_gives_its_commands_up(site):
    site.init()
    roles, solver = site.roles(), site.solver()
    with site.connect() as run:
        run["tally"].command("note", number=1).wait()
    site.end(solver)
    site.kill(*roles)
    (journal,) = site.folder.glob("runs/*/gateway0/*-wal")
    for path in (journal, *site.folder.glob("log-marks/*"), *journal.parent.glob("*-mark")):
        path.unlink()

    def problems() -> str:
        gateway = site.role("gateway", name=(name := f"gateway{len(site.jobs)}"))
        until(lambda: "serving clients" in site.output(name), "the gateway")
        with livesteer.connect(site.folder, timeout=60) as run:
            found = " ".join(run.status().problems)
        site.end(gateway)
        return found

    assert str(journal) in problems()
    journal.touch()
    assert "-wal" not in problems()
