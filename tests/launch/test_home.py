"""A lone gateway's log has one home. Ordinary moves of its folder need one `adopt` at most, which the message names."""

from __future__ import annotations

import asyncio
import shutil
import socket
import sqlite3
from contextlib import closing, contextmanager, suppress

import pytest

from livesteer.log import home, sqlite
from livesteer.log.opening import etcd_store, with_credentials_in
from livesteer.model.cluster import load_cluster
from livesteer.model.errors import Unavailable
from tests.ports import free_ports
from tests.support.deployment import until
from tests.support.launch.moving import Log, ack, gateway, out_of_reach, restore, site, tool  # noqa: F401

# ruff: noqa: F811

ADOPT = "`livesteer adopt`"


@pytest.fixture
def used(site):
    tool(site, "init")
    ack(site.folder, 1)
    return site.folder


def refusal(folder, data=None):
    with Log(folder, data) as log, pytest.raises(Unavailable) as raised:
        log.ack()
    return str(raised.value)


def log_in(folder):
    return home.log_of(folder, load_cluster(folder))


def on_machine(monkeypatch, name):
    monkeypatch.setattr(socket, "gethostname", lambda: name)


def test_a_level_copy_takes_over_and_the_first_folder_names_it(site, used):
    assert ack(copy := shutil.copytree(used, site.home / "copy"), 1) == [2]
    assert f"has gone on in {copy}" in refusal(used)
    for words in (["backup", site.home / "backup"], ["init", "--resume"], ["replace", "127.0.0.1", "other", "--gone"]):
        assert f"has gone on in {copy}" in tool(site, *words, code=2)
    assert f"has gone on in {copy}" in tool(site, "adopt", code=1)
    assert ack(copy, 1) == [3]


def test_a_refusal_names_the_last_of_several_homes(site, used):
    ack(second := shutil.copytree(used, site.home / "second"), 1)
    ack(third := shutil.copytree(second, site.home / "third"), 1)
    assert f"has gone on in {third}" in refusal(used)


def test_a_copy_that_is_behind_does_not_disturb_the_living_gateway(site, used):
    with Log(used) as living:
        copy = shutil.copytree(used, site.home / "copy")
        living.ack()
        assert f"has gone on in {used}" in refusal(copy)
        assert living.ack() == 3


def test_a_living_gateway_acks_nothing_once_a_copy_has_taken_over(site, used):
    with Log(used) as living:
        assert ack(shutil.copytree(used, site.home / "copy"), 1) == [2]
        with pytest.raises(Unavailable):
            living.ack()


def test_a_command_that_is_acked_during_the_handover_stops_it(site, used, monkeypatch):
    def find_and_ack(*given):
        monkeypatch.undo()
        found = home.find(*given)
        site.must("cp", "-aT", ahead / "runs", used / "runs")
        return found

    copy = shutil.copytree(used, site.home / "copy")
    ack(used, 1)
    ahead = used.rename(site.home / "ahead")
    shutil.copytree(copy, used)
    monkeypatch.setattr(home, "find", find_and_ack)
    assert "another gateway wrote" in refusal(copy)
    assert ack(used, 1) == [3]


def test_a_handover_that_was_cut_short_is_finished(site, used, monkeypatch):
    async def set_only_the_old(store, *given):
        if store.path.is_relative_to(copy):
            raise InterruptedError
        await set_home(store, *given)

    copy, set_home = shutil.copytree(used, site.home / "copy"), sqlite.SqliteStore.set_home
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(sqlite.SqliteStore, "set_home", set_only_the_old)
        Log(copy)
    assert ack(copy, 1) == [2] and refusal(used)


def test_a_copy_does_not_take_over_a_log_that_has_been_restored_since(site, used):
    copy = shutil.copytree(used, site.home / "copy")
    tool(site, "backup", site.home / "backup")
    restore(site, site.home / "backup")
    assert f"has gone on in {used}" in refusal(copy)


@pytest.mark.parametrize("first_used", ["run", "copy"])
def test_only_one_of_two_folders_begins_the_run(site, first_used):
    tool(site, "init")
    folders = {"run": site.folder, "copy": shutil.copytree(site.folder, site.home / "copy")}
    ack(first := folders.pop(first_used), 1)
    assert f"has gone on in {first}" in refusal(*folders.values())


def test_a_copy_for_another_machine_begins_the_run_and_the_first_folder_moves_no_gateway(site, monkeypatch):
    tool(site, "init", "--nodes", "localhost", "--gateway-hosts", "127.0.0.2")
    copy = shutil.copytree(site.folder, site.home / "copy")
    with monkeypatch.context() as patch, out_of_reach(site.folder):
        on_machine(patch, "gateway")
        assert ack(copy, 1) == [1]
    assert ADOPT in tool(site, "replace", "127.0.0.2", "127.0.0.3", code=2)
    assert ADOPT in tool(site, "init", "--resume", "--gateway-hosts", "127.0.0.3", code=2)


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_gateway_that_never_started_is_replaced_after_adopt(site, used, is_restored):
    tool(site, "backup", site.home / "backup")
    site.folder = site.home / "new"
    tool(site, "init", "--nodes", "localhost", *["--resume", "--from", site.home / "backup"] * is_restored)
    words = "init", "--resume", "--gateway-hosts", "127.0.0.3"
    assert ADOPT in tool(site, *words, code=2)
    tool(site, "adopt")
    tool(site, *words)
    assert ack(site.folder, 1) == [1 + is_restored]


def test_links_and_tar_need_no_adopt(site, used):
    (link := site.home / "link").symlink_to(used)
    assert ack(link, 1) == [2]
    site.must("tar", "-cf", "saved.tar", "run")
    used.rename(site.home / "deleted")
    site.must("tar", "-xf", "saved.tar")
    tool(site, "backup", site.home / "backup")
    assert ack(used, 1) == [3]
    used.symlink_to(used.rename(site.home / "moved"))
    assert ack(used, 1) == [4]


def test_a_shared_folder_needs_no_adopt_on_any_machine(site, used, monkeypatch):
    for number in (2, 3):
        on_machine(monkeypatch, f"login{number}")
        tool(site, "backup", site.home / "backup")
        tool(site, "init", "--resume", "--gateway-hosts", f"127.0.0.{number}")
        on_machine(monkeypatch, f"node{number}")
        assert ack(used, 1) == [number]


def test_another_machines_copy_at_the_same_path_is_not_the_home(site, used, monkeypatch):
    shutil.copytree(used.rename(site.home / "on the gateway's machine"), used)
    on_machine(monkeypatch, "node")
    assert ADOPT in tool(site, "backup", site.home / "backup", code=2) and ADOPT in refusal(used)


def test_another_machines_copy_at_the_homes_path_does_not_hand_the_log_back(site, used, monkeypatch):
    stale = shutil.copytree(used, site.home / "stale")
    ack(local := shutil.copytree(used, site.home / "local"), 1)
    local.rename(site.home / "on the gateway's machine")
    stale.rename(local)
    on_machine(monkeypatch, "node")
    assert ADOPT in refusal(used)


def test_a_folder_with_two_paths_needs_one_adopt(site, used, monkeypatch):
    """As when a container mounts it elsewhere, and has another host name each time."""
    site.folder = inside = used.rename(site.home / "mounted")
    assert ADOPT in refusal(inside)
    assert "with 1 commands" in tool(site, "adopt")
    for index, path in enumerate([used, inside] * 2, 2):
        site.folder = site.folder.rename(path)
        on_machine(monkeypatch, f"container{index}")
        tool(site, "backup", site.home / "backup")
        assert ack(path, 1) == [index]
    assert ack(shutil.copytree(inside, used), 1) == [6] and refusal(inside)


def test_the_folders_marks_vouch_for_data_that_has_moved(site):
    tool(site, "init")
    with Log(site.folder, site.home / "disk") as log:
        log.ack()
    old = shutil.copytree(site.home / "disk", site.home / "old")
    with Log(site.folder, (site.home / "disk").rename(site.home / "moved")) as log:
        assert log.ack() == 2
    assert "lost or rolled back" in refusal(site.folder, old)


def test_a_home_that_cannot_be_written_is_left_only_by_adopt(site, used):
    site.folder = shutil.copytree(used, site.home / "copy")
    log_in(used).with_suffix(".sqlite-owner").mkdir()
    assert ADOPT in refusal(site.folder)
    tool(site, "adopt")
    assert ack(site.folder, 1) == [2]


def test_adopt_takes_no_log_from_a_gateway_that_is_serving(site, used):
    gateway(site, "serving")
    tool(site, "adopt")
    site.folder = shutil.copytree(used, site.home / "copy")
    assert "is serving" in tool(site, "adopt", code=2)


@pytest.mark.parametrize("original", ["level", "ahead", "gone"])
def test_a_copy_of_a_log_that_names_no_home_goes_by_its_mark(site, used, original):
    copy = shutil.copytree(used, site.home / "copy")
    ack(used, original == "ahead")
    for folder in (used, copy):
        with closing(sqlite3.connect(log_in(folder))) as database:
            database.execute("DROP TABLE home")
    if original == "gone":
        shutil.rmtree(used)
    if original == "ahead":
        assert f"has gone on in {used}" in refusal(copy)
    else:
        if original == "gone":  # It may have gone on, and been renamed.
            assert ADOPT in refusal(copy)
            site.folder = copy
            tool(site, "adopt")
        assert ack(copy, 1) == [2] and (original == "gone" or f"has gone on in {copy}" in refusal(used))


def test_a_revocation_that_no_gateway_has_heard_names_the_home(site, used):
    tool(site, "token", "add", "ben", "--out", site.home / "ben.json")
    ack(copy := shutil.copytree(used, site.home / "copy"), 1)
    assert f"The log's home is {copy}" in tool(site, "token", "revoke", "ben", code=1)


def test_a_handover_is_for_one_folder_of_the_new_host(site, used, monkeypatch):
    tool(site, "init", "--resume", "--nodes", "localhost", "--gateway-hosts", "127.0.0.2")
    first = used.rename(site.home / "on the old machine")
    other = shutil.copytree(first, site.home / "other")
    on_machine(monkeypatch, "successor")
    assert ADOPT in refusal(other)
    assert ack(shutil.copytree(first, used), 1) == [2]
    assert f"has gone on in {used}" in refusal(other)
    used.rename(site.home / "renamed")
    assert ADOPT in refusal(other)


@pytest.mark.parametrize("target", ["new", "copy"])
def test_a_restore_into_another_folder_takes_the_log_from_its_home(site, used, target):
    if target == "copy":
        shutil.copytree(used, site.home / target)
    tool(site, "backup", site.home / "backup")
    site.folder = restored = site.home / target
    assert f"{used} takes no more commands" in restore(site, site.home / "backup")[0]
    assert ack(restored, 1) == [2]
    site.folder = used
    assert f"has gone on in {restored}" in refusal(used)
    for words in (["backup", site.home / "again"], ["init", "--resume"]):
        assert f"has gone on in {restored}" in tool(site, *words, code=2)
    shutil.rmtree(restored)  # It was a rehearsal.
    assert ADOPT in refusal(used)
    tool(site, "adopt")
    assert ack(used, 1) == [2]


def test_a_copy_made_of_hard_links_starts_at_once(site, used):
    site.must("cp", "-al", used, copy := site.home / "copy")
    assert ack(copy, 1) == [2]


@pytest.mark.parametrize("since", [0, 2])
def test_a_restore_into_another_folder_can_be_repeated(site, used, since):
    running = gateway(site, "old")
    tool(site, "backup", site.home / "backup")
    site.kill(running)
    ack(used, since)
    for name in ("new", "new", "third"):
        site.folder = site.home / name
        assert not restore(site, site.home / "backup")[1]
    assert ack(site.folder, 1) == [2 + since]
    assert refusal(used) and refusal(site.home / "new")


def test_a_gateway_that_logs_its_own_replacement_hands_its_log_on_too(site, monkeypatch):
    tool(site, "init", "--nodes", "localhost", "--gateway-hosts", "127.0.0.2")
    ack(site.folder, 1)
    old = gateway(site, "old")
    tool(site, "replace", "127.0.0.2", "127.0.0.3")
    old.wait(60)
    shutil.copytree(site.folder.rename(site.home / "on the old machine"), site.folder)
    on_machine(monkeypatch, "successor")
    assert ack(site.folder, 1) == [2]


@contextmanager
def members(site, folder):
    jobs = [site.role("log", "--dir", folder, "--index", it, name=f"log{len(site.jobs)}") for it in range(3)]
    until(lambda: has_log(folder), "the log's members")
    yield
    site.end(*jobs)


def has_log(folder):
    async def read():
        store = etcd_store(with_credentials_in(folder, load_cluster(folder)), 0)
        try:
            await store.read(1, 1)
        finally:
            await store.close()
        return True

    with suppress(Unavailable):
        return asyncio.run(read())


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on the PATH")
@pytest.mark.parametrize("goes_on", ["run", "copy"])
def test_of_two_folders_with_the_disks_of_the_runs_etcd_only_one_goes_on(site, goes_on):
    tool(site, "init", "--nodes", "localhost", "--gateway-hosts", "127.0.0.[2-4]")
    with members(site, site.folder):
        ack(site.folder, 1)
    folders = {"run": site.folder, "copy": shutil.copytree(site.folder, site.home / "copy")}
    with members(site, ahead := folders.pop(goes_on)):
        assert ack(ahead, 1) == [2]
    (site.folder,) = folders.values()
    with members(site, site.folder):
        assert str(ahead) in refusal(site.folder)
        assert str(ahead) in tool(site, "backup", site.home / "backup", code=1)
    assert str(ahead) in tool(site, "backup", site.home / "backup", code=1)
    with members(site, ahead):
        assert ack(ahead, 1) == [3]


def restore_elsewhere(site, name="new"):
    """Returns the new folder, which has a SQLite log."""
    old, site.folder = site.folder, site.home / name
    said = restore(site, site.home / "backup")[0]
    assert f"{old} takes no more commands" in said
    new, site.folder = site.folder, old
    return new


def test_a_restore_into_another_folder_stops_the_old_log_in_a_sites_etcd(site):
    tool(site, "init", "--etcd", site.etcd()[1])
    ack(site.folder, 1)
    tool(site, "backup", site.home / "backup")
    copy = shutil.copytree(site.folder, site.home / "copy")
    with Log(copy) as living:
        new = restore_elsewhere(site)
        with out_of_reach(site.folder), pytest.raises(Unavailable, match=f"has gone on in {new}"):
            living.ack()
    assert ack(new, 1) == [2] and f"has gone on in {new}" in refusal(site.folder)
    assert f"has gone on in {new}" in tool(site, "adopt", code=2)
    shutil.rmtree(new)  # It was a rehearsal.
    tool(site, "adopt")
    assert ack(site.folder, 1) == [2] and ack(copy, 1) == [3]


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on the PATH")
def test_a_restore_into_another_folder_stops_a_runs_own_etcd_that_was_not_running(site):
    hosts = "--nodes", "localhost", "--gateway-hosts", "127.0.0.[2-4]", "--port", free_ports(8)
    tool(site, "init", *hosts)
    with members(site, site.folder):
        ack(site.folder, 1)
    tool(site, "backup", site.home / "backup")
    copy = shutil.copytree(site.folder, site.home / "copy")
    assert ack(new := restore_elsewhere(site), 1, applied=True) == [2]
    for words in (["backup", site.home / "again"], ["init", "--resume", *hosts]):
        assert f"has gone on in {new}" in tool(site, *words, code=2)
    for folder in (site.folder, copy):
        with members(site, folder):
            assert f"has gone on in {new}" in refusal(folder)
    site.folder = site.home / "second"
    assert "lacks commands 2 to 2" in tool(site, "init", "--resume", "--from", site.home / "backup", code=2)
