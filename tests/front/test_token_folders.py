"""Tokens and their revocation, on real gateways with folders of their own or slow ones."""

from __future__ import annotations

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest

import livesteer
from livesteer.front import tokens
from tests.support.deployment import Deployment, deployment, until

# docs/how-to/security.md: if a gateway with its own folder can't be reached, `token revoke` fails, naming it.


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


ROUNDS = 6


@pytest.mark.parametrize("is_waiting", [True, False])
def test_nothing_is_logged_for_a_token_once_revoke_has_returned(tmp_path, is_waiting):
    """Revoking a token refuses its commands at once, even those that the gateway has yet to let into the log."""
    with deployment(tmp_path) as site, ThreadPoolExecutor(1) as thread:
        site.init()
        site.roles()
        solver, values = site.solver(), np.ones((1200, 1200))
        with site.connect(timeout=60) as owner:
            for number in range(ROUNDS):
                user = f"ada{number}"
                site.must("livesteer", "token", "add", user, "--steer", "--out", f"{user}.json", "--dir", site.folder)
                with livesteer.connect(site.home / f"{user}.json", timeout=30) as run:
                    plate = run["plate"]
                    solver.send_signal(signal.SIGSTOP)  # a long step, in which only two large arrays are let in
                    plate.scatter("heat", values)
                    plate.scatter("heat", values)
                    third = thread.submit(plate.scatter, "heat", values) if is_waiting else None
                    time.sleep(0.5 + number / 10)
                    site.must("livesteer", "token", "revoke", user, "--dir", site.folder)
                    logged = owner.status().logged
                    solver.send_signal(signal.SIGCONT)
                    (third or thread.submit(plate.scatter, "heat", values)).exception()
                assert owner["plate"].set("heat", 0.0).wait().index == logged + 1


PAGE, READ_S = 4096, 0.02


@pytest.fixture
def site(tmp_path) -> Iterator[Deployment]:
    """bindfs stands for a busy NFS or Lustre, on which a small file takes 20 ms to read."""
    if os.geteuid() != 0 or not shutil.which("bindfs"):
        pytest.skip("it needs root and bindfs")
    with deployment(tmp_path) as site:
        (served := site.home / "served").mkdir()
        site.folder.mkdir()
        server = site.start("bindfs", "bindfs", "-f", f"--read-rate={PAGE / READ_S:.0f}", served, site.folder)
        until(lambda: os.path.ismount(site.folder) or server.poll() is not None, "bindfs")
        if server.poll() is not None:
            pytest.skip("FUSE can't be mounted here")
        try:
            yield site
        finally:
            subprocess.run(["umount", "--lazy", site.folder], check=False)


@pytest.mark.parametrize("researchers", [40, 2])
def test_a_gateway_comes_to_know_the_tokens_of_a_slow_folder(site, researchers):
    """Forty researchers' tokens on a shared file system that is slow, and never hangs."""
    site.init()
    for number in range(researchers):
        tokens.issue(site.folder, f"researcher{number}", True)  # which is all that `livesteer token add` does
    site.role("gateway", "--data", site.home / "local")
    until(lambda: "serving clients" in site.output("gateway"), "the gateway")
    deadline, refusal = time.monotonic() + 20, None
    while time.monotonic() < deadline:
        try:
            with livesteer.connect(site.folder, timeout=5) as run:
                run.status()
            return
        except livesteer.Unavailable as error:
            refusal = error
    raise AssertionError(f"nobody can log in: {refusal}")
