"""The folder's last run, and its tokens, after ordinary changes of plan."""

from __future__ import annotations

import shutil
from contextlib import suppress

import pytest

import livesteer
from livesteer.log import read_script
from tests.support.deployment import SOLVER, deployment, until


@pytest.mark.parametrize("option", ["--help", "--mistyped"])
def test_a_start_that_never_steps_does_not_become_the_last_run(tmp_path, option):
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


@pytest.mark.parametrize("first", ["run", "copy"])
def test_a_revocation_that_succeeds_holds_on_a_gateway_that_has_moved_to_its_own_folder(tmp_path, first):
    """The gateway's first start was from the operator's folder, or in the other case from its copy."""
    with deployment(tmp_path) as site:
        site.init()
        site.must("livesteer", "token", "add", "ada", "--steer", "--out", "ada.json", "--dir", site.folder)
        shutil.copytree(site.folder, site.home / "copy")

        def start(name: str, folder: str):
            job = site.start(name, "livesteer", "gateway", "--dir", folder, "--data", "data")
            until(lambda: "serving clients" in site.output(name), "the gateway")
            return job

        site.end(start("first", first))
        site.end(start("second", "copy"))
        code, said = site.call("livesteer", "token", "revoke", "ada", "--dir", site.folder)
        start("third", "copy")
        with suppress(livesteer.Unauthorized), livesteer.connect(site.home / "ada.json", timeout=60) as run:
            run.status()
            assert code != 0, f"the token still works after: {said}"
