"""Only the run's current log acks, and a backup or a restore says what it lacks. Hosts are loopback addresses."""

from __future__ import annotations

import asyncio
import os
import shutil
import signal
import socket
from itertools import count
from random import Random

import pytest

from livesteer.launch import process_list
from livesteer.launch.folder import write_cluster
from livesteer.log import export_run, marks
from livesteer.model.cluster import FILE_NAME, load_cluster, split_address
from livesteer.model.errors import Unavailable, UsageError
from livesteer.wire import link, tree
from tests.support.deployment import until
from tests.support.launch.moving import Log, ack, copy_for_the_successor, gateway, lose, restore, silence, site, tool  # noqa: F401

# ruff: noqa: F811


def test_a_silent_gateway_loses_a_log_that_is_in_the_folder_even_if_it_cannot_read_the_news(site, silence):
    tool(site, "init")
    before = (site.folder / FILE_NAME).read_bytes()
    with Log(site.folder) as log:
        log.ack()
        tool(site, "backup", site.home / "backup")
        assert "lacks" not in tool(site, "init", "--resume", "--from", site.home / "backup")
        (site.folder / FILE_NAME).write_bytes(before)  # as from an NFS client's cache
        with pytest.raises(Unavailable, match="taken over"):
            log.ack()


def test_a_move_from_a_silent_gateway_with_its_own_disk_waits_for_the_operators_word(site, silence):
    tool(site, "init")
    before, move = load_cluster(site.folder), ("init", "--resume", "--from", site.home / "backup")
    with Log(site.folder, site.home / "disk") as log:
        log.ack()
        tool(site, "backup", site.home / "backup", "--data", site.home / "disk")
        for words in (move, (*move, "--gone", "other"), move[:2]):
            assert "add --gone 127.0.0.1" in tool(site, *words, code=2)
        assert load_cluster(site.folder) == before and log.ack() == 2
        log.save_steps()
        assert "lacks commands 2 to 2" in lose(site, site.home / "backup", "--gone", "127.0.0.1")
        with pytest.raises(Unavailable, match="moved or restored"):
            log.ack()


def test_a_gateway_with_a_copy_of_the_folder_is_told_by_its_successor_and_stays_down(site, silence):
    tool(site, "init")
    ack(site.folder, 1)
    tool(site, "backup", site.home / "backup")
    old = gateway(site, "old", "--dir", copy := shutil.copytree(site.folder, site.home / "copy"))
    old.send_signal(signal.SIGSTOP)
    tool(site, "init", "--resume", "--from", site.home / "backup", "--gone", "127.0.0.1")
    gateway(site, "new")
    old.send_signal(signal.SIGCONT)
    assert old.wait(60) == site.role("gateway", "--dir", copy, name="again").wait(60) == 2
    assert all("moved or restored" in site.output(it) for it in ("old", "again"))


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on the PATH")
def test_a_frozen_log_member_keeps_out_its_own_double_but_not_a_restored_logs(site):
    def member_starts(name):
        shutil.rmtree(site.folder / process_list.FOLDER, ignore_errors=True)  # as on another host
        job = site.role("log", "--index", 1, name=name)
        until(lambda: job.poll() is not None or "keeping etcd running" in site.output(name), "the member")
        return job.poll() is None and job

    tool(site, "init")
    ack(site.folder, 1)
    tool(site, "backup", site.home / "backup")
    restore(site, site.home / "backup", "--gateway-hosts", "127.0.0.2,127.0.0.3,127.0.0.4")
    member_starts("old").send_signal(signal.SIGSTOP)
    assert not member_starts("double") and "already running" in site.output("double")
    restore(site, site.home / "backup", "--gateway-hosts", "127.0.0.5,127.0.0.6,127.0.0.7")
    assert member_starts("new")


def test_a_gateway_learns_of_a_move_from_the_etcd_that_it_shares(site, silence):
    tool(site, "init", "--etcd", site.etcd()[1])
    old = gateway(site, "old", "--dir", shutil.copytree(site.folder, site.home / "copy"))
    tool(site, "init", "--resume")
    for path in site.folder.glob("former-*"):
        path.unlink()
    new = gateway(site, "new")
    assert old.wait(60) == 2 and "moved or restored" in site.output("old") and new.poll() is None


def test_init_refuses_while_a_gateway_runs_that_would_keep_its_address(site):
    tool(site, "init")
    gateway(site, "first")
    assert "still running" in tool(site, "init", "--resume", "--port", load_cluster(site.folder).layout.port, code=2)


def test_init_refuses_while_a_gateways_host_takes_calls_that_nobody_answers(site):
    tool(site, "init")
    ack(site.folder, 1)
    with socket.create_server(split_address(load_cluster(site.folder).gateways[0].tree)):
        assert "frozen or suspended" in tool(site, "init", "--resume", code=2)


def test_every_file_that_init_renames_into_place_has_been_synced(site, monkeypatch):
    synced, unsynced, rename = set(), [], os.replace
    monkeypatch.setattr(os, "fsync", lambda fd: synced.add(os.readlink(f"/proc/self/fd/{fd}")))
    monkeypatch.setattr(os, "replace", lambda old, new: (unsynced.extend({str(old)} - synced), rename(old, new)))
    tool(site, "init")
    assert synced and not unsynced


def test_a_live_runs_backup_is_restored_into_a_new_folder_only_once_its_gateway_has_ended(site):
    tool(site, "init")
    old = gateway(site, "old")
    tool(site, "backup", site.home / "backup")
    site.folder, restore = site.home / "elsewhere", ("init", "--resume", "--from", site.home / "backup")
    assert "still running" in tool(site, *restore, code=2)
    site.end(old)
    tool(site, *restore)


def test_a_frozen_gateway_keeps_no_successor_out_and_acks_nothing_when_it_wakes(site):
    tool(site, "init", "--gateway-hosts", "127.0.0.2")
    with Log(site.folder) as frozen:
        frozen.ack()
        tool(site, "replace", "127.0.0.2", "127.0.0.3")
        site.kill(gateway(site, "successor"))
        assert ack(site.folder, 1) == [2]
        with pytest.raises(Unavailable):
            frozen.ack()
    assert ack(site.folder, 1) == [3]


@pytest.mark.parametrize("is_of_format_4", [False, True])
def test_a_second_move_needs_to_know_that_the_last_gateway_used_this_folder(site, is_of_format_4):
    tool(site, "init", "--gateway-hosts", "127.0.0.2")
    ack(site.folder, 1)
    if is_of_format_4:
        marks.name_host([*site.folder.glob("log-marks/*"), *site.folder.glob("runs/*/*/*-mark")], 0)
    tool(site, *(move := ("init", "--resume", "--gateway-hosts")), "127.0.0.3")
    assert "has never used" in tool(site, *move, "127.0.0.4", code=2)
    ack(site.folder, 0)
    tool(site, "backup", site.home / "backup")
    tool(site, *move, "127.0.0.4")


def test_init_on_the_gateways_host_does_not_vouch_for_a_folder_that_is_then_copied(site, monkeypatch):
    tool(site, "init", "--gateway-hosts", "127.0.0.2")
    ack(site.folder, 1)
    monkeypatch.setenv("LIVESTEER_NODE", "127.0.0.3")
    tool(site, *(move := ("init", "--resume", "--gateway-hosts")), "127.0.0.3")
    ack(copy_for_the_successor(site), 3)
    assert "its own copy of the folder" in tool(site, "backup", site.home / "backup", code=2)
    assert "has never used" in tool(site, *move, "127.0.0.4", code=2)


def test_a_job_that_ends_before_its_gateway_has_started_costs_one_adopt(site):
    tool(site, "init")
    ack(site.folder, 1)
    for host in ("127.0.0.2", "127.0.0.3"):
        tool(site, "init", "--resume", "--gateway-hosts", host)
        assert "`livesteer adopt`" in tool(site, "backup", site.home / "backup", code=2)
        tool(site, "adopt")
        tool(site, "backup", site.home / "backup")
    assert ack(site.folder, 1) == [2]


def test_a_move_to_a_wrong_host_can_be_corrected(site):
    tool(site, "init", "--gateway-hosts", "127.0.0.2")
    ack(site.folder, 1)
    tool(site, *(move := ("init", "--resume", "--gateway-hosts")), "127.0.0.3")
    assert "`livesteer adopt`" in tool(site, *move, "127.0.0.4", "--gone", "127.0.0.3", code=2)
    tool(site, "adopt")
    tool(site, *move, "127.0.0.4")
    assert ack(site.folder, 1) == [2]


def test_a_backup_fails_if_the_gateway_says_that_its_log_has_gone_back(site, monkeypatch):
    tool(site, "init")
    ack(site.folder, 1)
    monkeypatch.setattr(link, "exchange", lambda *_: tree.Denied("it was rolled back", final=True))
    assert "it was rolled back" in tool(site, "backup", site.home / "backup", code=2)


def test_a_later_restores_gateway_must_be_accounted_for_too(site):
    tool(site, "init")
    ack(site.folder, 1)
    first = load_cluster(site.folder)
    tool(site, "backup", site.home / "backup")
    tool(site, *(restore := ("init", "--resume", "--from", site.home / "backup")))
    gateway(site, "restored", "--dir", shutil.copytree(site.folder, site.home / "copy"))
    write_cluster(site.folder, first)
    assert "still running" in tool(site, *restore, code=2)


@pytest.mark.parametrize("is_in_reach", [False, True])
def test_the_log_that_a_moved_gateway_left_behind_is_not_backed_up_as_the_runs(site, is_in_reach):
    tool(site, "init", "--gateway-hosts", "127.0.0.2")
    ack(site.folder, 1)
    tool(site, "replace", "127.0.0.2", "127.0.0.3")
    ack(copy := shutil.copytree(site.folder, site.home / "copy") if is_in_reach else copy_for_the_successor(site), 2)
    moved = gateway(site, "moved", "--dir", copy)
    assert "has acked 3 commands" in tool(site, "backup", site.home / "backup", code=2)
    assert not (site.home / "backup").exists()
    site.end(moved)
    assert "may lack the newest commands" in tool(site, "backup", site.home / "backup", code=2)
    if is_in_reach:
        assert not restore(site, site.home / "backup")[1] and ack(site.folder, 1) == [4]
    else:
        assert "can't all be named" in lose(site, site.home / "backup")


def test_a_restore_into_a_new_folder_keeps_the_budget_that_overruled_a_clients(site):
    tool(site, "init")
    ack(site.folder, 1)
    tool(site, "init", "--resume", "--budget", 0.07)
    old = load_cluster(site.folder)
    tool(site, "backup", site.home / "backup")
    site.folder = site.home / "elsewhere"
    tool(site, "init", "--resume", "--from", site.home / "backup")
    assert (load_cluster(site.folder).budget, load_cluster(site.folder).budget_id) == (0.07, old.budget_id)


@pytest.mark.parametrize("seed", range(8))
def test_any_series_of_restores_names_the_commands_that_each_drops(site, seed):
    random, names, held, backups = Random(seed), count(), [], {}
    tool(site, "init")
    for turn in range(7):
        for _ in range(random.randrange(not turn, 3)):  # With none, no gateway starts between two restores.
            held = held + [next(names) for _ in ack(site.folder, random.randint(1, 2), applied=True)]
            tool(site, "backup", backup := site.home / f"backup{len(backups)}")
            backups[backup] = held
        backup = random.choice(list(backups))
        said, _ = restore(site, backup)
        if dropped := [index for index, name in enumerate(held, 1) if name not in backups[backup]]:
            assert f"lacks commands {dropped[0]} to {dropped[-1]}, which were acked." in said
        else:
            assert "which were acked." not in said
        held = backups[backup]


def test_a_whole_log_is_backed_up_after_adopt_though_the_moved_gateway_has_never_started(site):
    tool(site, "init", "--gateway-hosts", "127.0.0.2")
    ack(site.folder, 1)
    tool(site, "init", "--resume", "--gateway-hosts", "127.0.0.3")
    with pytest.raises(UsageError, match="`livesteer adopt`"):
        asyncio.run(export_run(site.folder, site.home / "backup"))
    tool(site, "adopt")
    asyncio.run(export_run(site.folder, site.home / "backup"))
