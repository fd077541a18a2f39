"""A token that release 8e7a9b2 revoked in another copy of the folder is refused once it is revoked again."""

from __future__ import annotations

import shutil
import subprocess
import sys

import pytest

from tests.found.deployment_support import ROOT, deployment, free_ports


@pytest.fixture(scope="module")
def release(tmp_path_factory) -> dict[str, str]:
    source = tmp_path_factory.mktemp("release")
    archive = subprocess.run(["git", "archive", "8e7a9b2", "src", "native"], cwd=ROOT, capture_output=True, check=False)
    if archive.returncode:
        pytest.skip("the repository lacks release 8e7a9b2")
    subprocess.run(["tar", "-x", "-C", source], input=archive.stdout, check=True)
    subprocess.run([sys.executable, source / "native" / "build.py"], check=True)
    return {"PYTHONPATH": str(source / "src")}


NO_TRACE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 450: that release left no trace of a revocation for a copy to get"
)


@pytest.mark.parametrize(
    ("by_release", "again"), [(True, True), (False, True), (False, False), pytest.param(True, False, marks=NO_TRACE)]
)
def test_a_revoked_token_is_refused_by_a_gateway_with_its_own_folder(tmp_path, release, by_release, again):
    with deployment(tmp_path) as site:
        copy = site.home / "copy"
        site.must("livesteer", "init", "--port", free_ports(20), "--shm-dir", site.shm, env=release)
        site.must("livesteer", "token", "add", "ada", "--steer", "--out", "ada.json", env=release)
        shutil.copytree(site.folder, copy)
        site.call("livesteer", "token", "revoke", "ada", env=release if by_release else None)
        shutil.copytree(site.folder / "tokens", copy / "tokens", dirs_exist_ok=True)
        site.start("gateway", "livesteer", "gateway", "--dir", copy)
        site.role("station")
        site.role("agent")
        site.solver()
        site.connect().close()
        if again:
            site.call("livesteer", "token", "revoke", "ada")
        _, said = site.call("livesteer", "command", "--dir", "ada.json", "--timeout", 60, "tally", "set", "level=3")
        assert "revoked" in said, said
