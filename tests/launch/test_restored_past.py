"""What a restore or a branch makes of a backup's records and tracks."""

import asyncio
import os
import shutil
import signal
from contextlib import closing
from pathlib import Path
from unittest.mock import patch

import pytest

from livesteer.launch import succession
from livesteer.log import endings, export_run, home
from livesteer.log.restoring import seed_path
from livesteer.model.cluster import load_cluster
from livesteer.past.owed import Reach
from livesteer.past.store import Store, path_of, reading_store
from livesteer.rank.log.takeover import attempt_in, note_attempt
from livesteer.tracks import shares
from livesteer.wire import codec
from livesteer.wire.past import Note, Parcel
from tests.support.launch.interruptions import backup  # noqa: F401
from tests.support.launch.moving import Log, ack, gateway, lose, restore, silence, site, tool  # noqa: F401

# ruff: noqa: F811


def begin_anew(site, kind, *options):
    if kind == "branch":
        tool(site, "branch", site.home / "new", *options)
    else:
        tool(site, "backup", site.home / "last")
        site.folder = site.home / "new"
        tool(site, "init", "--resume", "--from", site.home / "last")
    return site.home / "new"


@pytest.mark.parametrize("kind", ["restore", "branch"])
@pytest.mark.parametrize("holder", ["store", "shares"])
def test_no_attempt_gets_the_number_of_one_that_began_while_the_backup_was_taken(site, backup, kind, holder):
    run_id = load_cluster(site.folder).run_id
    if holder == "shares":
        shares.Shelf(site.folder, run_id, 7, 0, 1).leave(9, 9, b"peaks", 0)
    else:
        with closing(Store.open(path_of(site.folder / "runs" / run_id / "gateway0", run_id, 0), 1 << 30)) as store:
            store.take(Parcel(notes=[Note("peak", (7, 1), b"map")]))
    assert attempt_in(next(begin_anew(site, kind).glob("started-*"))) == 7


@pytest.mark.parametrize("kind", ["restore", "branch"])
def test_the_tracks_files_and_the_checkpoint_are_synced(site, backup, kind, monkeypatch):
    (site.home / "state").write_text(f"fields of {load_cluster(site.folder).run_id}")
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda fd: synced.add(Path(os.readlink(f"/proc/self/fd/{fd}"))))
    folder = begin_anew(site, kind, "--checkpoint", site.home / "state")
    made = {*folder.glob("runs/**/*"), *folder.glob("checkpoints/*")}
    assert sum(it.is_file() for it in made) == 1 + (kind == "branch") and made <= synced


def record(site, *notes):
    cluster = load_cluster(site.folder)
    path = path_of(site.folder / "runs" / cluster.run_id / "gateway0", cluster.log_id, 0)
    with closing(Store.open(path, 1 << 30)) as store:
        store.take(Parcel(notes=list(notes)))
    return path


def peak_after_restoring(site):
    with reading_store(seed_path(site.folder, load_cluster(site.folder))) as seed:
        return seed.note("peak").data


@pytest.mark.parametrize("drops_commands", [False, True])
def test_what_was_recorded_after_the_backup_is_kept_unless_its_commands_are_dropped(site, backup, drops_commands):
    if not drops_commands:
        tool(site, "backup", backup)
    record(site, Note("peak", (1, 2), b"final"))
    next(site.folder.glob("runs/*/gateway0/log-*.sqlite")).unlink()
    assert restore(site, backup)[1] == drops_commands
    assert peak_after_restoring(site) == (b"map" if drops_commands else b"final")


@pytest.mark.parametrize("folder", ["files/run", "new"])
def test_a_move_keeps_what_later_attempts_have_recorded_even_if_it_is_made_twice(site, backup, folder):
    with Log(site.folder) as log:
        log.change(attempt=4)
    record(site, Note("peak", (4, 2), b"final"))
    shares.Shelf(site.folder, run_id := load_cluster(site.folder).run_id, 4, 0, 1).leave(9, 9, b"later", 0)
    site.folder = site.home / folder
    for _ in range(2):
        assert not restore(site, backup)[1] and peak_after_restoring(site) == b"final"
    assert len(shares.names_in(shares.home_in(site.folder, run_id))) == 2


@pytest.mark.parametrize("is_readable", [False, True])
@pytest.mark.parametrize("since", ["an end", "a skip", "a command"])
def test_no_record_is_taken_from_a_history_that_the_restored_log_lacks(site, backup, since, is_readable):
    ack(site.folder, 0, applied=True)
    tool(site, "backup", backup)
    with Log(site.folder) as log:
        log.skip(1) if since == "a skip" else log.change(sealed=since == "an end", last_step=9)
    ack(site.folder, since == "a command", applied=since == "a command")
    record(site, Note("peak", (1 + (since == "a skip"), 2), b"final"))
    if not is_readable:
        next(site.folder.glob("runs/*/gateway0/log-*.sqlite")).unlink()
    assert restore(site, backup)[1] == (since != "an end" or not is_readable)
    assert peak_after_restoring(site) == (b"final" if since == "an end" else b"map")


UNSEEN = pytest.param("none", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1309"))


@pytest.mark.parametrize("trouble", ["damaged", "out of reach", "out of reach, after the end", UNSEEN])
def test_records_that_a_move_cannot_read_are_not_left_unasked(site, backup, trouble):
    record(site, Note("reached", (1, 18), codec.encode(Reach(1, 9, has_stopped="end" in trouble))))
    running = gateway(site, "old")
    tool(site, "backup", backup)
    site.kill(running)
    path = record(site, *[Note("peak", (1, 2), b"final")] * (trouble != "none"))
    if trouble == "damaged":
        path.write_bytes(path.read_bytes().replace(b"final", b"fatal"))
    else:
        shutil.rmtree(path.parent)
    assert restore(site, backup)[1] == (trouble in ("damaged", "out of reach"))
    assert peak_after_restoring(site) == b"map"


def rehearse(site, backup):
    """Restores into a new folder, and returns the first. That can be read but not written, and so stays usable."""
    first, site.folder = site.folder, site.home / "new"
    with (
        patch.object(home, "_hand_over", side_effect=PermissionError),
        patch.object(endings, "_write", side_effect=PermissionError),
        patch.object(succession, "note_attempt", side_effect=PermissionError),
    ):
        assert f"Don't start the run in {first} again" in restore(site, backup)[0]
    return first


@pytest.mark.parametrize("was_started", [False, True])
def test_a_rehearsal_of_a_move_does_not_hide_what_the_run_has_recorded_since(site, backup, was_started):
    first = rehearse(site, backup)
    if was_started:
        ack(site.folder, 0)
    site.folder = first
    ack(first, 1)
    running = gateway(site, "old")
    tool(site, "backup", backup)
    site.kill(running)
    record(site, Note("peak", (1, 2), b"final"))
    site.folder = site.home / "new"
    assert not restore(site, backup)[1] and peak_after_restoring(site) == b"final"


def run_an_attempt(site, peak):
    with Log(site.folder) as log:
        log.change(attempt=5)
    note_attempt(site.folder, load_cluster(site.folder).run_id, 5)
    record(site, Note("peak", (5, 2), peak))


@pytest.mark.parametrize("went_on", ["in the first", "in the new", "in both"])
def test_a_started_rehearsal_does_not_hide_a_later_attempts_records(site, backup, went_on):
    first = rehearse(site, backup)
    ack(site.folder, 0)
    if went_on != "in the first":
        run_an_attempt(site, b"new")
    site.folder = first
    if went_on != "in the new":
        run_an_attempt(site, b"first")
    site.folder = site.home / "new"
    said, was_refused = restore(site, backup)
    assert was_refused == (went_on == "in both") == (f"went on in {site.folder}" in said)
    assert peak_after_restoring(site) == (b"new" if went_on == "in the new" else b"first")


@pytest.mark.parametrize("went_on", [False, True])
def test_a_move_back_does_not_hide_what_the_first_folder_has_recorded_since(site, backup, went_on):
    first = rehearse(site, backup)
    ack(site.folder, 1)
    record(site)
    tool(site, "backup", later := site.home / "later")
    site.folder = first
    if went_on:
        run_an_attempt(site, b"first")
    assert restore(site, later)[1] == went_on and peak_after_restoring(site) == b"map"


def test_a_started_rehearsal_does_not_vouch_for_a_live_backup_of_a_folder_that_is_out_of_reach(site, backup):
    first = rehearse(site, backup)
    with Log(site.folder) as log:
        log.change(last_step=9)
    record(site)
    site.folder = first
    ack(first, 1)
    running = gateway(site, "old")
    tool(site, "backup", backup)
    site.kill(running)
    first.rename(site.home / "far away")
    site.folder = site.home / "new"
    assert "may have gone on" in lose(site, backup)


def test_a_rehearsal_does_not_let_a_move_pass_over_a_frozen_gateway(site, backup, silence):
    first = rehearse(site, backup)
    site.folder = first
    frozen = gateway(site, "old")
    tool(site, "backup", backup)
    frozen.send_signal(signal.SIGSTOP)
    site.folder = site.home / "new"
    assert "may be still running" in tool(site, "init", "--resume", "--from", backup, code=2)


def test_a_damaged_record_is_neither_backed_up_nor_restored_in_silence(site, backup):
    path = record(site, Note("other", (1, 2), b"final"))
    tool(site, "backup", backup)
    for file in (path, backup):
        file.write_bytes(file.read_bytes().replace(b"final", b"fatal"))
    assert "damaged" in tool(site, "backup", site.home / "next", code=2)
    with reading_store(site.home / "next") as store:
        assert list(store.holdings().notes) == ["peak"]
    assert "damaged" in lose(site, backup)


def test_a_backup_that_failed_for_want_of_records_does_not_pass_for_whole(site, backup):
    shutil.rmtree(record(site).parent)
    assert "may lack records" in tool(site, "backup", backup, code=2)
    lose(site, backup)


def test_a_copys_backup_has_what_its_original_has_recorded_since(site, backup):
    copy = shutil.copytree(site.folder, site.home / "copy")
    record(site, Note("peak", (1, 2), b"final"))
    site.folder = copy
    tool(site, "backup", backup)
    with reading_store(backup) as store:
        assert store.note("peak").data == b"final"


@pytest.mark.parametrize("trouble", ["damaged", "purged"])
def test_a_copys_backup_leaves_its_originals_records_to_the_restore(site, backup, trouble):
    copy = shutil.copytree(site.folder, site.home / "copy")
    path = record(site, Note("peak", (1, 2), b"final"))
    if trouble == "damaged":
        path.write_bytes(path.read_bytes().replace(b"final", b"fatal"))
    else:
        shutil.rmtree(site.folder / "runs")
    site.folder = copy
    tool(site, "backup", backup, code=2)
    site.folder = site.home / "new"
    assert "Any records and tracks" in lose(site, backup)


@pytest.mark.parametrize("target", ["files/run", "new"])
def test_a_copys_marks_bring_no_record_of_the_originals_later_commands(site, backup, target):
    first, site.folder = site.folder, shutil.copytree(site.folder, site.home / "copy")
    tool(site, "backup", backup)
    site.folder = first
    ack(first, 1, applied=True)
    record(site, Note("peak", (1, 2), b"final"))
    site.folder = site.home / target
    restore(site, backup)
    assert peak_after_restoring(site) == b"map"


def test_a_running_etcd_does_not_vouch_for_the_records_in_a_copy(site):
    tool(site, "init", "--etcd", site.etcd()[1])
    with Log(site.folder) as log:
        log.ack(kinds=frozenset({"track"}))
    record(site, Note("peak", (1, 1), b"map"))
    copy = shutil.copytree(site.folder, site.home / "copy")
    site.folder.rename(site.home / "far away")
    site.folder = copy
    tool(site, "backup", site.home / "backup")
    site.folder = site.home / "new"
    assert "Any records and tracks" in lose(site, site.home / "backup")


@pytest.mark.parametrize("behind", [0, 1])
def test_an_export_from_a_copy_does_not_pass_for_whole(site, backup, behind):
    copy = shutil.copytree(site.folder, site.home / "copy")
    ack(site.folder, behind)
    asyncio.run(export_run(copy, site.home / "export"))
    site.folder.rename(site.home / "far away")
    site.folder = site.home / "new"
    assert "may have gone on" in lose(site, site.home / "export")


@pytest.mark.parametrize("target", ["copy", "new"])
@pytest.mark.parametrize("kind", ["backup", "export"])
def test_a_restore_by_way_of_a_copy_keeps_what_its_original_has_gained(site, backup, kind, target):
    first, site.folder, file = site.folder, shutil.copytree(site.folder, site.home / "copy"), site.home / "file"
    tool(site, "backup", file) if kind == "backup" else asyncio.run(export_run(site.folder, file))
    site.folder = first
    ack(first, kind == "backup")
    record(site, Note("peak", (1, 2), b"final"))
    site.folder = site.home / target
    assert not restore(site, file)[1] and peak_after_restoring(site) == b"final"
    assert ack(site.folder, 1) == [5 + (kind == "backup")]


def test_adopting_a_copys_tokens_does_not_vouch_for_its_log(site, backup):
    copy = shutil.copytree(site.folder, site.home / "copy")
    ack(site.folder, 1)
    site.folder = copy
    site.must("livesteer", "token", "adopt", "--dir", copy)
    tool(site, "backup", site.home / "stale", code=2)


def put_back_in_place(folder):
    """As tar does: the folder stays, and its files are new."""
    saved = shutil.copytree(folder, folder.with_name("saved"))
    for path in [it for it in saved.rglob("*") if it.is_file()]:
        path.replace(folder / path.relative_to(saved))


def test_an_original_that_was_put_back_in_place_is_still_heeded(site, backup):
    copy = shutil.copytree(site.folder, site.home / "copy")
    ack(site.folder, 1)
    put_back_in_place(site.folder)
    site.folder = copy
    tool(site, "backup", site.home / "stale", code=2)


def test_a_folder_that_was_put_back_in_place_gives_a_whole_backup(site, backup):
    put_back_in_place(site.folder)
    tool(site, "backup", site.home / "fresh")
    site.folder = site.home / "new"
    assert not restore(site, site.home / "fresh")[1]
