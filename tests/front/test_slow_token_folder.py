"""Forty researchers' tokens on a shared file system that is slow, and never hangs."""

from __future__ import annotations

import os
import shutil
import subprocess
import time
from collections.abc import Iterator

import pytest

import livesteer
from livesteer.front import tokens
from tests.support.deployment import Deployment, deployment, until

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
