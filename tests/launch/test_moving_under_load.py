"""A planned move, while a client goes on sending."""

import asyncio
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest
from msgspec.structs import replace

from livesteer.launch import restore as remains
from livesteer.launch.folder import write_cluster
from livesteer.log import export_run
from livesteer.log.restoring import seed_path
from livesteer.log.script import WholeLog
from livesteer.model.cluster import Layout, load_cluster
from livesteer.model.entries import Command
from livesteer.model.errors import SteeringError, Unavailable
from livesteer.rank.log.takeover import note_attempt
from livesteer.wire import blobs, codec, link
from tests.support.launch.moving import Log, ack, gateway, lose, restore, tool
from tests.support.log.exports import BLOB, DATA


def test_a_move_drops_no_command_that_was_acked_between_the_backup_and_the_gateways_end(site):
    tool(site, "init")
    ack(site.folder, 1)
    tool(site, "backup", site.home / "backup")
    ack(site.folder, 1)
    for _ in range(2):  # The first may have named a wrong port.
        assert "lacks commands" not in tool(site, "init", "--resume", "--from", site.home / "backup")
    assert ack(site.folder, 1) == [3]


@pytest.mark.parametrize("lost", ["nothing", "the array", "the disk"])
def test_they_come_from_the_gateways_own_disk_with_their_arrays_or_are_named(site, lost):
    tool(site, "init")
    data = site.home / "disk" / load_cluster(site.folder).run_id / "gateway0"
    with Log(site.folder, site.home / "disk") as log:
        log.ack()
        tool(site, "backup", site.home / "backup", "--data", site.home / "disk")
        log.ack()
        log.ack(body=codec.encode(Command("plate", "scatter", {}, blob=BLOB)))
    if lost == "nothing":
        (data / blobs.FOLDER).mkdir()
        (data / blobs.FOLDER / BLOB.digest).write_bytes(DATA)
    elif lost == "the disk":
        shutil.rmtree(data)
    said, was_refused = restore(site, site.home / "backup")
    assert was_refused == (lost != "nothing")
    assert re.findall("lacks commands (. to .)", said) == {"the array": ["3 to 3"], "the disk": ["2 to 3"]}.get(
        lost, []
    )
    if lost == "nothing":
        assert blobs.read_blob_beside(seed_path(site.folder, load_cluster(site.folder)), BLOB) == DATA


def test_an_older_backup_still_goes_back_from_commands_that_have_applied(site):
    tool(site, "init")
    ack(site.folder, 1)
    tool(site, "backup", site.home / "backup")
    ack(site.folder, 1, applied=True)
    ack(site.folder, 1)
    assert "lacks commands 2 to 3" in lose(site, site.home / "backup")
    assert ack(site.folder, 1) == [2]


@pytest.mark.parametrize("applying", [0.0, 0.4])
@pytest.mark.parametrize("seed", range(8))
def test_any_series_of_restores_keeps_or_names_every_acked_command(site, seed, applying):
    random, held, backups = Random(seed), [], []
    tool(site, "init")
    for turn in range(7):
        for _ in range(random.randrange(not turn, 3)):  # With none, no gateway starts between two restores.
            ack(site.folder, random.randint(1, 2), applied=applying and random.random() < applying)
            backups.append(site.home / f"backup{len(backups)}")
            tool(site, "backup", backups[-1])
            held = WholeLog.read(backups[-1])._entries
        said, was_refused = restore(site, random.choice(backups))
        assert applying or not was_refused
        kept = WholeLog.read(seed_path(site.folder, load_cluster(site.folder)))._entries
        if dropped := [it.index for it in held if it not in kept]:
            assert applying and f"lacks commands {dropped[0]} to {dropped[-1]}, which were acked." in said
        else:
            assert "which were acked." not in said
        held = kept
    assert ack(site.folder, 1) == [len(held) + 1]


def test_a_move_to_a_new_folder_keeps_them_too(site):
    tool(site, "init")
    ack(site.folder, 1)
    tool(site, "backup", site.home / "backup")
    ack(site.folder, 1)
    old = gateway(site, "old")
    site.folder, words = site.home / "elsewhere", ("init", "--resume", "--from", site.home / "backup")
    assert "still running" in tool(site, *words, code=2)
    site.end(old)
    tool(site, *words)
    assert ack(site.folder, 1) == [3]


@pytest.mark.parametrize("was", ["running", "silent", "ended"])
def test_out_of_reach_of_the_old_log_only_an_ended_gateways_backup_is_known_to_be_whole(site, was, monkeypatch):
    def time_out(*_):
        raise TimeoutError

    tool(site, "init")
    ack(site.folder, 1)
    running = [gateway(site, "old")] if was == "running" else []
    if was == "silent":
        monkeypatch.setattr(link, "exchange", time_out)
    tool(site, "backup", site.home / "backup")
    site.end(*running)
    site.folder.rename(site.home / "far away")
    site.folder = site.home / "elsewhere"
    assert restore(site, site.home / "backup")[1] == (was != "ended")
    assert not restore(site, site.home / "backup")[1]


def test_a_gateway_that_was_thought_to_have_ended_acks_nothing_once_its_log_has_been_read(site, monkeypatch):
    def carry_past(*_):
        with ThreadPoolExecutor() as thread, pytest.raises(Unavailable):
            thread.submit(log.ack).result()
        tried.append(True)

    tool(site, "init")
    monkeypatch.setattr(remains, "carry_past", carry_past)
    with Log(site.folder) as log:
        tried = [log.ack()]
        tool(site, "backup", site.home / "backup")
        assert not restore(site, site.home / "backup")[1] and len(tried) == 2


@pytest.mark.parametrize("is_readable", [True, False])
def test_a_later_skip_is_not_dropped_unasked(site, is_readable):
    tool(site, "init")
    ack(site.folder, 2, applied=True)
    tool(site, "backup", site.home / "backup")
    with Log(site.folder) as log:
        log.skip(1)
    if not is_readable:
        shutil.rmtree(site.folder / "runs")
    assert ("later skips of commands 1." if is_readable else "later skips") in lose(site, site.home / "backup")


@pytest.mark.parametrize("is_in_reach", [False, True])
def test_a_copy_of_the_folder_that_was_made_with_a_live_backup_does_not_vouch_for_it(site, is_in_reach):
    tool(site, "init")
    ack(site.folder, 1)
    running = gateway(site, "old")
    tool(site, "backup", site.home / "backup")
    site.end(running)
    copy = shutil.copytree(site.folder, site.home / "copy")
    ack(site.folder, 1)
    if not is_in_reach:
        site.folder.rename(site.home / "far away")
    site.folder = copy
    assert restore(site, site.home / "backup")[1] != is_in_reach and ack(copy, 1) == [2 + is_in_reach]


@pytest.mark.parametrize("attempt", [1, 2])
def test_what_a_closed_run_logs_after_its_backup_is_no_loss_unless_it_is_resumed(site, attempt):
    tool(site, "init")
    with Log(site.folder) as log:
        log.change(sealed=True)
        tool(site, "backup", site.home / "backup")
        with pytest.raises(SteeringError):
            log.ack()
    note_attempt(site.folder, load_cluster(site.folder).run_id, attempt)
    shutil.rmtree(site.folder / "runs")
    assert restore(site, site.home / "backup")[1] == (attempt == 2)


def test_a_move_back_to_an_earlier_folder_goes_by_the_later_one(site):
    tool(site, "init")
    ack(first := site.folder, 1)
    tool(site, "backup", backup := site.home / "backup")
    site.folder = site.home / "second"
    restore(site, backup)
    ack(site.folder, 1)
    tool(site, "backup", backup)
    ack(site.folder, 1)
    running = gateway(site, "second")
    site.folder = first
    assert "still running" in tool(site, "init", "--resume", "--from", backup, code=2)
    site.end(running)
    assert not restore(site, backup)[1] and ack(first, 1) == [4]


def test_a_running_etcd_vouches_for_a_live_backup_in_any_copy(site):
    tool(site, "init", "--etcd", site.etcd()[1])
    copy, running = shutil.copytree(site.folder, site.home / "copy"), gateway(site, "old")
    tool(site, "backup", site.home / "backup")
    site.end(running)
    site.folder = copy
    assert not restore(site, site.home / "backup")[1]


def test_a_backup_fails_in_a_copy_of_the_folder_that_no_gateway_has_used(site):
    tool(site, "init")
    ack(site.folder, 1)
    copy = shutil.copytree(site.folder, site.home / "copy")
    ack(site.folder, 1)
    site.folder = copy
    tool(site, "backup", site.home / "backup", code=2)
    (site.home / "run").rename(site.home / "far away")
    site.folder = site.home / "elsewhere"
    assert "may have gone on" in lose(site, site.home / "backup")


@pytest.mark.parametrize("kind", ["failed backup", "backup of the copy as it is", "export"])
@pytest.mark.parametrize("has_applied", [False, True])
def test_a_stale_copys_file_is_restored_beside_its_original_with_no_silent_loss(site, kind, has_applied):
    tool(site, "init")
    ack(site.folder, 1)
    copy, file = shutil.copytree(site.folder, site.home / "copy"), site.home / "file"
    ack(site.folder, 1, has_applied)
    site.folder = copy
    if kind == "export":
        asyncio.run(export_run(copy, file))
    else:
        tool(site, "backup", file, *["--data", copy / "runs"] * ("as it is" in kind), code=2 * ("failed" in kind))
    site.folder = site.home / "elsewhere"
    said, was_refused = restore(site, file)
    assert was_refused == has_applied == ("lacks commands 2 to 2" in said)
    assert ack(site.folder, 1) == [3 - has_applied]


def test_a_copy_that_is_behind_is_still_an_archive(site):
    tool(site, "init")
    ack(site.folder, 1)
    copy = shutil.copytree(site.folder, site.home / "copy")
    ack(site.folder, 1)
    site.folder = copy
    tool(site, "branch", site.home / "branch")
    assert f"add --data {copy / 'runs'}" in tool(site, "backup", site.home / "backup", code=2)
    tool(site, "backup", site.home / "backup", "--data", copy / "runs")
    (site.home / "run").rename(site.home / "far away")
    site.folder = site.home / "elsewhere"
    assert not restore(site, site.home / "backup")[1] and ack(site.folder, 1) == [2]


@pytest.mark.parametrize("is_in_reach", [False, True])
def test_a_copys_backup_passes_for_whole_only_beside_its_original(site, is_in_reach):
    tool(site, "init")
    ack(site.folder, 1)
    copy = shutil.copytree(site.folder, site.home / "copy")
    if not is_in_reach:
        site.folder.rename(site.home / "far away")
    site.folder = copy
    tool(site, "backup", site.home / "backup", code=0 if is_in_reach else 2)
    assert restore(site, site.home / "backup")[1] != is_in_reach


def test_a_copy_of_a_local_runs_folder_is_held_against_its_original_too(site):
    tool(site, "init")
    write_cluster(site.folder, replace(load_cluster(site.folder), layout=Layout()))  # as `livesteer run` writes it
    ack(site.folder, 1)
    copy = shutil.copytree(site.folder, site.home / "copy")
    ack(site.folder, 1)
    site.folder = copy
    assert "has gone on" in tool(site, "backup", site.home / "backup", code=2)


def test_a_copy_of_the_gateways_data_does_not_vouch_for_a_copy_of_the_folder(site):
    tool(site, "init")
    with Log(site.folder, site.home / "data") as log:
        log.ack()
        copy, data = [shutil.copytree(site.home / it, site.home / f"{it}2") for it in ("run", "data")]
        log.ack()
    shutil.rmtree(site.home / "data")
    site.folder = copy
    tool(site, "backup", site.home / "backup", "--data", data, code=2)
    site.folder = site.home / "elsewhere"
    assert "may have gone on" in lose(site, site.home / "backup")


def test_a_backup_fails_in_a_copy_that_is_behind_an_original_out_of_reach(site):
    tool(site, "init")
    ack(site.folder, 1)
    copy = shutil.copytree(site.folder, site.home / "copy")
    ack(site.folder, 1)
    site.folder.rename(site.home / "far away")
    site.folder = copy
    tool(site, "backup", site.home / "backup", code=2)
