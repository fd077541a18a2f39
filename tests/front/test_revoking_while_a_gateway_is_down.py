"""docs/security.md: if a gateway with its own copy of the folder can't be reached, `token revoke` fails, naming it."""

from __future__ import annotations

import shutil
from contextlib import suppress

import pytest

import livesteer
from tests.support.deployment import deployment, until


@pytest.mark.parametrize("state", ["down", "up"])
def test_a_revocation_that_succeeds_holds_on_a_gateway_with_its_own_folder(tmp_path, state):
    """The gateway is on this machine, with a copy on a local disk."""
    with deployment(tmp_path) as site:
        site.init()
        site.must("livesteer", "token", "add", "ada", "--steer", "--out", "ada.json", "--dir", site.folder)
        shutil.copytree(site.folder, site.home / "copy")

        def start(name: str):
            job = site.start(name, "livesteer", "gateway", "--dir", site.home / "copy")
            until(lambda: "serving clients" in site.output(name), "the gateway")
            return job

        gateway = start("first")
        if state == "down":
            site.kill(gateway)
        code, said = site.call("livesteer", "token", "revoke", "ada", "--dir", site.folder)
        site.kill(gateway)
        start("second")
        with suppress(livesteer.Unauthorized), livesteer.connect(site.home / "ada.json", timeout=60) as run:
            run.status()
            assert code != 0, f"the token still works after: {said}"
