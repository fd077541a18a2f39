"""A revocation that succeeds holds wherever the run goes, though older copies of its folder are about."""

from __future__ import annotations

import json
import os
import shutil
import sys

import pytest

import livesteer
from livesteer.front import tokens
from tests.support.deployment import deployment, free_ports, until


@pytest.fixture
def site(tmp_path):
    with deployment(tmp_path) as site:
        yield site


def give_tokens_and_copy(site):
    for user in ("ada", "ben"):
        site.must("livesteer", "token", "add", user, "--steer", "--out", f"{user}.json")
    return shutil.copytree(site.folder, site.home / "copy")


def serve(site, name, *words, **env):
    job = site.start(name, "livesteer", *words, "--data", site.home / "data", env=env)
    until(lambda: "serving clients" in site.output(name), name)
    return job


def refusal(site, user, folder):
    """Why the gateway of this folder refuses the user's token, or nothing."""
    try:
        with livesteer.connect(folder, json.loads((site.home / f"{user}.json").read_text())["token"], timeout=60):
            return ""
    except livesteer.Unauthorized as error:
        return str(error)


def test_a_successor_with_an_older_copy_of_the_folder_refuses_the_token(site, hosts):
    port, (old, new, *_) = hosts
    site.must("livesteer", "init", "--nodes", "localhost", "--gateway-hosts", old, "--port", port)
    copy = give_tokens_and_copy(site)
    gateway = serve(site, "old", "gateway", LIVESTEER_NODE=old)
    site.must("livesteer", "token", "revoke", "ada")
    site.kill(gateway)
    serve(site, "new", "spare", "--replace", old, "--dir", copy, LIVESTEER_NODE=new)
    assert "revoked" in refusal(site, "ada", copy) and not refusal(site, "ben", copy)


@pytest.mark.parametrize("start", ["move", "earlier backup", "later backup", "new run"])
def test_a_run_that_starts_from_an_older_copy_refuses_the_token(site, start):
    site.init()
    copy = give_tokens_and_copy(site)
    gateway = serve(site, "old", "gateway")
    site.must("livesteer", "budget", "0.1")
    site.must("livesteer", "backup", "earlier backup", "--data", "data")
    site.must("livesteer", "token", "revoke", "ada")
    site.must("livesteer", "backup", "later backup", "--data", "data")
    site.kill(gateway)
    words = {"move": ["--resume"], "new run": ["--force"]}.get(start, ["--resume", "--from", start, "--accept-loss"])
    said = site.must("livesteer", "init", "--dir", copy, "--port", free_ports(20), "--shm-dir", site.shm, *words)
    serve(site, "new", "gateway", "--dir", copy)
    assert refusal(site, "ada", copy)
    assert "token adopt" in said and "token adopt" in refusal(site, "ben", copy)

    site.must("livesteer", "token", "adopt", "--dir", copy)
    assert not refusal(site, "ben", copy)
    if start in ("move", "later backup"):  # Their logs overrule even the owner's word.
        assert "revoked" in refusal(site, "ada", copy)


def test_revoking_in_a_copy_is_no_success_until_it_has_become_the_original(site):
    site.init()
    copy = give_tokens_and_copy(site)
    serve(site, "gateway", "gateway", "--dir", copy)
    code, said = site.call("livesteer", "token", "revoke", "ada", "--dir", copy)
    assert code and "revoke it there too" in said and "revoked" in refusal(site, "ada", copy)
    site.must("livesteer", "token", "adopt", "--dir", copy)
    site.must("livesteer", "token", "revoke", "ben", "--dir", copy)


def test_a_local_run_that_has_moved_to_a_cluster_must_tell_its_gateway(site):
    attach = "import livesteer; it = livesteer.attach(None); it.agree(1.); it.apply(0, 0); it.publish(0, 0); it.close()"
    site.must("livesteer", "run", "--", sys.executable, "-c", attach)
    site.init("--resume")
    site.must("livesteer", "token", "add", "ada", "--out", "ada.json")
    code, said = site.call("livesteer", "token", "revoke", "ada")
    assert code == 1 and "but not on gateway0" in said


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 875: nothing that it reads has changed")
def test_a_lone_gateway_that_could_not_be_told_refuses_the_token(site):
    site.init()
    copy = give_tokens_and_copy(site)
    site.call("livesteer", "token", "revoke", "ada")
    serve(site, "gateway", "gateway", "--dir", copy)
    assert refusal(site, "ada", copy)


def test_a_folder_that_is_put_back_in_place_with_an_older_backup_refuses_the_token(site):
    site.init()
    gateway = serve(site, "old", "gateway")
    site.must("livesteer", "budget", "0.1")
    site.must("livesteer", "backup", "backup", "--data", "data")
    copy = give_tokens_and_copy(site)
    site.must("livesteer", "token", "revoke", "ada")
    site.kill(gateway)
    shutil.rmtree(site.folder / "tokens")
    shutil.copytree(copy, site.folder, dirs_exist_ok=True)
    site.init("--resume", "--from", "backup")
    serve(site, "new", "gateway")
    assert refusal(site, "ada", site.folder)


def test_tokens_outlast_new_permissions_and_times(site):
    site.init()
    give_tokens_and_copy(site)
    site.must("sh", "-c", f"chmod -R u+w {site.folder} && find {site.folder} -exec touch {{}} +")
    site.init("--resume")
    serve(site, "gateway", "gateway")
    assert not refusal(site, "ada", site.folder)


def test_adopting_lasts_in_a_folder_that_is_too_old_to_know_its_home(site):
    site.init()
    give_tokens_and_copy(site)
    (file := site.folder / "cluster.json").write_text(json.dumps(json.loads(file.read_text()) | {"home": 0}))
    site.must("livesteer", "token", "adopt")
    site.init("--resume")
    serve(site, "gateway", "gateway")
    assert not refusal(site, "ada", site.folder)


def test_a_hard_link_brings_no_token_back(tmp_path):
    token = tokens.issue(tmp_path / "run", "ada", True)
    shutil.copytree(tmp_path / "run", tmp_path / "linked", copy_function=os.link)
    tokens.revoke(tmp_path / "run", "ada")
    with pytest.raises(livesteer.Unauthorized):
        tokens.Keyring(tmp_path / "linked").check(token)
