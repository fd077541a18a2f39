"""Earlier releases' tokens are kept, and one that they revoked works in no copy of the folder."""

from __future__ import annotations

import json
import re
import shutil
import subprocess
import sys
from functools import cache

import pytest

import livesteer
from tests.support import ROOT, wait_until
from tests.support.deployment import deployment, free_ports


@pytest.fixture(scope="module")
def environment_of(tmp_path_factory):
    @cache
    def unpack(release: str) -> dict[str, str]:
        source = tmp_path_factory.mktemp("release")
        archive = subprocess.run(
            ["git", "archive", release, "src", "native"], cwd=ROOT, capture_output=True, check=False
        )
        if archive.returncode:
            pytest.skip(f"the repository lacks release {release}")
        subprocess.run(["tar", "-x", "-C", source], input=archive.stdout, check=True)
        subprocess.run([sys.executable, source / "native" / "build.py"], check=True)
        return {"PYTHONPATH": str(source / "src")}

    return unpack


def refusal(site, user: str) -> str:
    """Why the gateway refuses this user's token, or nothing."""
    try:
        with livesteer.connect(json.loads((site.home / f"{user}.json").read_text()), timeout=60) as run:
            run.status()
    except livesteer.Unauthorized as error:
        return str(error)
    return ""


@pytest.mark.parametrize(
    ("release", "gateway_folder", "step"),
    [
        ("8e48277", "original", None),
        ("8e48277", "copy", "adopt"),
        ("8e7a9b2", "original", "init"),
        ("8e7a9b2", "original", "adopt"),
        ("8e7a9b2", "copy", "adopt"),
    ],
)
def test_only_the_tokens_that_were_not_revoked_are_kept(tmp_path, environment_of, release, gateway_folder, step):
    earlier = environment_of(release)
    with deployment(tmp_path) as site:
        init = ("livesteer", "init", "--port", free_ports(20), "--shm-dir", site.shm)
        site.must(*init, env=earlier)
        for user in ("ada", "ben"):
            site.must("livesteer", "token", "add", user, "--steer", "--out", f"{user}.json", env=earlier)
        copy = shutil.copytree(site.folder, site.home / "copy")
        site.call("livesteer", "token", "revoke", "ada", env=earlier)
        if step == "init":
            site.must(*init, "--resume")
        site.start("gateway", "livesteer", "gateway", "--dir", copy if gateway_folder == "copy" else site.folder)
        if step:  # Release 8e7a9b2 left nothing by which `init` could tell the original folder from a copy.
            assert refusal(site, "ada") and "`livesteer token adopt`" in refusal(site, "ben")
            site.must("livesteer", "token", "adopt")
            shutil.copytree(site.folder / "tokens", copy / "tokens", dirs_exist_ok=True)
        wait_until(lambda: not refusal(site, "ben"))
        assert refusal(site, "ada")


@pytest.mark.parametrize("is_adopted", [False, True])
def test_an_owners_token_that_was_printed_does_not_steer_the_resumed_run(tmp_path, environment_of, is_adopted):
    attach = "import livesteer; it = livesteer.attach(None); it.agree(1.); it.apply(0, 0); it.publish(0, 0); it.close()"
    with deployment(tmp_path) as site:
        said = site.must("livesteer", "run", "--", sys.executable, "-c", attach, env=environment_of("8e48277"))
        printed = re.search(r"#token=(\S+)", said)[1]
        if is_adopted:
            site.must("livesteer", "token", "adopt")
        (connection := site.folder / "connection.json").unlink(missing_ok=True)
        site.start("resumed", "livesteer", "run", "--resume", "--stay", "--", "true")
        wait_until(connection.exists)
        (site.home / "reader.json").write_text(json.dumps(json.loads(connection.read_text()) | {"token": printed}))
        assert "revoked" in refusal(site, "reader")


def test_one_adopt_keeps_the_tokens_of_8e7a9b2_in_their_own_folder(tmp_path, environment_of):
    earlier = environment_of("8e7a9b2")
    with deployment(tmp_path) as site:
        init = ("livesteer", "init", "--port", free_ports(20), "--shm-dir", site.shm)
        site.must(*init, env=earlier)
        site.must("livesteer", "token", "add", "ben", "--steer", "--out", "ben.json", env=earlier)
        site.must(*init, "--resume")
        site.start("gateway", "livesteer", "gateway", "--dir", site.folder)
        assert "`livesteer token adopt`" in refusal(site, "ben")
        site.must("livesteer", "adopt", "--dir", site.folder)
        wait_until(lambda: not refusal(site, "ben"))
