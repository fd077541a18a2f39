"""A take-over is a restore: it ends its parent's log wherever that is, and survives what a restore does."""

from __future__ import annotations

import itertools
import shutil
import sys

import pytest

import livesteer
from livesteer.front import tokens
from livesteer.log import endings
from livesteer.log.script import WholeLog
from livesteer.model.cluster import FILE_NAME, load_cluster
from livesteer.model.entries import Blob, Command
from livesteer.model.errors import Unavailable
from livesteer.rank.log.takeover import Lookout
from livesteer.wire import codec
from tests.support.jobs import patiently
from tests.support.launch.moving import (  # noqa: F401
    Log,
    ack,
    gateway,
    out_of_reach,
    restore,
    silence,
    site,
    tool,
)

# ruff: noqa: F811

# This `livesteer` is killed just before it renames or removes a file for the time that its first argument gives.
DYING = """
import itertools, os, runpy, sys
last, count = int(sys.argv.pop(1)), itertools.count(1)
sys.addaudithook(lambda event, _: event in ("os.rename", "os.remove") and next(count) == last and os._exit(9))
runpy.run_module("livesteer", run_name="__main__")
"""


@pytest.fixture
def parent(site):
    tool(site, "init")
    ack(site.folder, 1, applied=True)
    return site.folder


def take_over(site, name="mended", *options, code=0):
    said = tool(site, "branch", site.home / name, "--take-over", *options, code=code)
    return said if code else site.home / name


def refusal(folder, data=None):
    with Log(folder, data) as log, pytest.raises(Unavailable) as raised:
        log.ack()
    return str(raised.value)


def succeed(site, way):
    if way == "take-over":
        return take_over(site, "new")
    tool(site, "backup", site.home / "backup")
    old, site.folder = site.folder, site.home / "new"
    restore(site, site.home / "backup")
    new, site.folder = site.folder, old
    return new


@pytest.mark.parametrize("way", ["take-over", "restore"])
def test_the_old_folder_acks_nothing_and_every_tool_there_names_the_new_one(site, parent, way):
    tokens.issue(parent, "ben", True)
    frozen_job = Lookout(parent, load_cluster(parent).run_id, 1)
    new = succeed(site, way)
    assert f"has gone on in {new}" in refusal(parent) and frozen_job.finds_later_attempt()
    tools = ["backup", site.home / "again"], ["token", "revoke", "ben"], ["adopt"], ["init", "--resume"]
    for words in (*tools, ["token", "add", "cy"], ["branch", site.home / "other", "--take-over"]):
        assert f"has gone on in {new}" in tool(site, *words, code=2)
    assert ack(new, 1) == [2]


@pytest.mark.parametrize("way", ["take-over", "restore"])
def test_the_old_folder_can_still_be_read(site, parent, way):
    succeed(site, way)
    gateway(site, "reader")
    with livesteer.connect(parent, timeout=30) as run:
        assert [it.outcome.status for it in patiently(run.history)] == ["applied"]
    tool(site, "history", "--export", site.home / "commands")
    tool(site, "branch", what_if := site.home / "what-if")
    assert WholeLog.read(site.home / "commands").state.head == 1 and ack(what_if, 1) == [2]


@pytest.mark.parametrize("way", ["take-over", "restore"])
def test_the_tokens_move_with_the_homes_revocations(site, parent, way):
    kept, revoked = (tokens.issue(parent, user, True) for user in ("ada", "ben"))
    site.folder = shutil.copytree(parent, site.home / "copy")
    only_in_the_copy = tokens.issue(site.folder, "eve", True)
    tokens.revoke(parent, "ben")
    keyring = tokens.Keyring(succeed(site, way))
    assert keyring.check(kept).user == "ada"
    for token in (revoked, only_in_the_copy):
        with pytest.raises(livesteer.Unauthorized):
            keyring.check(token)


def test_a_take_over_from_a_copy_ends_the_home(site, parent):
    site.folder = shutil.copytree(parent, site.home / "copy")
    mended = take_over(site)
    assert f"has gone on in {mended}" in refusal(parent) and f"has gone on in {mended}" in refusal(site.folder)


def test_a_gateway_that_is_cut_off_acks_nothing_more(site, parent, silence):
    with Log(parent) as living:
        take_over(site)
        with pytest.raises(Unavailable):
            living.ack()


def test_a_restore_of_an_old_backup_follows_a_chain_of_take_overs(site, parent):
    tool(site, "backup", backup := site.home / "backup")
    for name in ("second", "third"):
        site.folder = take_over(site, name)
        ack(site.folder, 1, applied=True)
    site.folder = site.home / "restored"
    assert "lacks commands 2 to 3" in tool(site, "init", "--resume", "--from", backup, code=2)
    assert ack(site.home / "third", 1) == [4]


@pytest.mark.parametrize("in_a_copy", [False, True])
def test_a_take_over_that_is_refused_leaves_the_parent_going(site, parent, in_a_copy):
    site.folder = shutil.copytree(parent, site.home / "copy") if in_a_copy else parent
    assert "cannot skip" in take_over(site, "mended", "--skip", 7, code=2)
    assert ack(site.folder, 1) == [2] and not (site.home / "mended").exists()


def test_a_take_over_in_a_folder_whose_home_is_out_of_reach_asks_for_adopt(site, parent):
    site.folder = parent.rename(site.home / "renamed")
    assert "run `livesteer adopt`" in take_over(site, "mended", "--accept-loss", code=2)
    tool(site, "adopt")
    assert ack(take_over(site), 1) == [2]


def test_a_gateway_makes_no_log_in_a_closed_folder_that_has_none(site):
    tool(site, "init")
    early = shutil.copytree(site.folder, site.home / "early")
    ack(site.folder, 1)
    mended = take_over(site)
    assert f"has gone on in {mended}" in refusal(early) and not any(early.rglob("*.sqlite"))


def test_a_take_over_that_is_killed_at_any_point_can_be_run_again(site):
    for point in itertools.count(1):
        site.folder, new = site.home / f"parent{point}", site.home / f"new{point}"
        tool(site, "init")
        ack(site.folder, 1)
        code, said = site.call(sys.executable, "-c", DYING, point, "branch", new, "--take-over", "--dir", site.folder)
        if not code:
            break
        assert code == 9, said
        if (new / FILE_NAME).exists():
            assert f"has gone on in {new}" in refusal(site.folder)
        if (new / FILE_NAME).exists() and not endings.beginning_in(site.folder, load_cluster(site.folder)).exists():
            continue  # It had finished.
        shutil.rmtree(new, ignore_errors=True)
        assert ack(take_over(site, new.name), 1) == [2] and refusal(site.folder)
    assert point > 12


def test_a_command_whose_array_is_lost_can_be_skipped(site, parent):
    lost = Command("pond#0", "scatter", {}, client="ann", blob=Blob("values", "0" * 64, "<f8", (4,)))
    with Log(parent) as log:
        index = log.ack(body=codec.encode(lost))
    assert "--accept-loss" in take_over(site, "mended", code=2)
    tool(site, "branch", site.home / "what-if", "--skip", index)
    assert ack(take_over(site, "mended", "--skip", index), 1) == [3]


def test_a_silent_host_must_be_given_up(site, silence):
    tool(site, "init")
    with Log(site.folder, disk := site.home / "disk") as log:
        log.ack()
    assert "add --gone 127.0.0.1" in take_over(site, "mended", "--data", disk, code=2)
    assert ack(take_over(site, "mended", "--data", disk, "--gone", "127.0.0.1"), 1) == [2]


@pytest.mark.parametrize("since", [0, 1])
def test_a_backup_stands_in_for_a_disk_that_is_out_of_reach(site, since):
    tool(site, "init")
    with Log(site.folder, disk := site.home / "disk") as log:
        log.ack()
        tool(site, "backup", backup := site.home / "backup", "--data", disk)
        for _ in range(since):
            log.ack()
    with out_of_reach(disk):
        if since:
            assert "lacks commands 2 to 2" in take_over(site, "mended", "--from", backup, code=2)
        mended = take_over(site, "mended", "--from", backup, *["--accept-loss"] * since)
    assert f"has gone on in {mended}" in refusal(site.folder, disk)
    assert bool(WholeLog.read(next(mended.glob("restored-*"))).state.control.continued) == (not since)
    assert ack(mended, 1) == [2]


def test_a_branch_whose_host_is_gone_moves_from_its_seed_with_no_loss(site, parent, silence):
    with Log(parent) as log:
        log.change(attempt=2)
    said = tool(site, "branch", mended := site.home / "mended", "--take-over", "--gone", "127.0.0.1")
    site.folder, seed = mended, next(mended.glob("restored-*"))
    assert f"--from {seed}" in said
    assert not restore(site, seed, "--gone", "127.0.0.1", "--gateway-hosts", "127.0.0.2")[1]
    assert ack(mended, 1) == [2]


def test_a_revocation_in_a_local_run_reaches_the_copy_that_has_its_log(site):
    site.must("livesteer", "run", "--shm-dir", site.shm, "--", sys.executable, "-c", "pass")
    ack(site.folder, 1)
    tokens.issue(site.folder, "ben", True)
    ack(copy := shutil.copytree(site.folder, site.home / "copy"), 1)
    assert "Revoked" in tool(site, "token", "revoke", "ben") and not tokens.named(copy, "ben")
