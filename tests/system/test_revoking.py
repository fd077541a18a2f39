"""A revocation holds on gateways that have their own copy of the run's folder."""

import shutil
import subprocess
from contextlib import ExitStack

import pytest

import livesteer
from livesteer.front import tokens
from livesteer.front.revocations import swap
from livesteer.model.cluster import load_cluster
from livesteer.wire.tree import Revoked
from tests.support import wait_until
from tests.system.support import LIVESTEER, TIMEOUT_S, running


def shell(*words):
    return subprocess.run([*LIVESTEER, *map(str, words)], capture_output=True, text=True, timeout=TIMEOUT_S)


def works(folder, token, index=0):
    try:
        with livesteer.connect(f"http://{load_cluster(folder).gateways[index].public}", token, timeout=30) as run:
            return bool(run.status())
    except livesteer.Unauthorized:
        return False


def test_copying_the_folder_either_way_spreads_a_revocation(tmp_path):
    home, copy = tmp_path / "run", tmp_path / "copy"
    token = tokens.issue(home, "ada", True)
    shutil.copytree(home, copy)
    tokens.revoke(home, "ada")
    shutil.copytree(copy, home, dirs_exist_ok=True)
    shutil.copytree(home, copy, dirs_exist_ok=True)
    for folder in (home, copy):
        assert tokens.permits(folder) == []
        with pytest.raises(livesteer.Unauthorized):
            tokens.Keyring(folder).check(token)


def test_revoking_tells_the_gateways_that_are_up_and_they_tell_the_others(tmp_path, hosts):
    home = tmp_path / "run"
    shell("init", "--dir", home, "--gateway-hosts", ",".join(hosts[1]), "--port", hosts[0])
    token = shell("token", "add", "ada", "--dir", home).stdout.strip()
    with ExitStack() as stack:

        def start(role, index):
            argv = [*LIVESTEER, role, "--index", index, "--dir", tmp_path / f"copy{index}"]
            stack.enter_context(running(argv, tmp_path / f"{role}{index}"))

        for index in range(3):
            shutil.copytree(home, tmp_path / f"copy{index}")
            start("log", index)
        start("gateway", 0)
        assert works(home, token)
        done = shell("token", "revoke", "ada", "--dir", home)
        assert [f"gateway{index} at" in done.stderr for index in range(3)] == [False, True, True]
        assert done.returncode == 1
        assert not works(home, token)
        start("gateway", 1)
        assert not works(home, token, 1)


def test_a_revocation_that_a_gateway_may_lack_is_no_success(tmp_path, hosts):
    shell("init", "--dir", tmp_path, "--nodes", "localhost", "--port", hosts[0])
    shell("token", "add", "ada", "--dir", tmp_path)
    done = shell("token", "revoke", "ada", "--dir", tmp_path)
    assert done.returncode == 1 and "but not on gateway0" in done.stderr
    shell("init", "--dir", tmp_path, "--resume", "--nodes", hosts[1][0], "--port", hosts[0])
    with running([*LIVESTEER, "gateway", "--dir", tmp_path], tmp_path / "out"):
        wait_until(lambda: "serving clients" in (tmp_path / "out").read_text())
        assert "every gateway has been told" in shell("token", "revoke", "ada", "--dir", tmp_path).stderr


def test_a_gateway_that_hears_of_a_revocation_late_spares_the_users_next_token(start_cluster):
    cluster = start_cluster(nodes=1, ranks=1)
    old = tokens.issue(cluster.folder, "ada", True)
    assert works(cluster.folder, old)
    cluster.stop("gateway0")
    try:
        assert shell("token", "revoke", "ada", "--dir", cluster.folder).returncode == 0
        new = tokens.issue(cluster.folder, "ada", True)
    finally:
        cluster.cont("gateway0")
    assert works(cluster.folder, new)
    # The message that waited may not have been read yet. This is the same, and is known to have been.
    swap(load_cluster(cluster.folder), 0, Revoked(tokens.revoked_digests(cluster.folder), "ada"))
    assert works(cluster.folder, new) and not works(cluster.folder, old)
