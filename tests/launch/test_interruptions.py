"""Each of the operator's commands is killed before each of its writes, and run again. Nothing may be lost."""

from __future__ import annotations

import json
import multiprocessing
import os
import shutil
import signal
import sys
from itertools import count

import pytest
from msgspec.structs import replace

from livesteer.cli import main
from livesteer.front import tokens
from livesteer.launch import tending
from livesteer.launch.folder import write_json
from livesteer.launch.losses import Answer
from livesteer.launch.topology import hosts_by_kind
from livesteer.log.script import WholeLog
from livesteer.model.cluster import load_cluster
from livesteer.past.store import Store, path_of, reading_store
from livesteer.rank.log.takeover import attempt_in, started_file
from livesteer.tracks import shares
from livesteer.wire import blobs
from tests.ports import free_ports
from tests.support import SOLVERS
from tests.support.deployment import until
from tests.support.launch.interruptions import backup  # noqa: F401
from tests.support.launch.moving import Log, ack, site, tool  # noqa: F401
from tests.support.log.exports import BLOB, DATA

# ruff: noqa: F811

_WRITES = {"os.rename", "os.link", "os.remove", "os.mkdir", "os.rmdir", "os.truncate", "sqlite3.connect"}


def _lose_the_gateways_host(monkeypatch) -> None:
    """It answers `tend` once. `tend` is told to end once the folder has no spare left."""
    answers, look = iter([Answer.ACCEPTED]), tending.Tender._look

    async def ask(_, host, port):
        return next(answers, Answer.NONE) if host == "127.0.0.2" else Answer.ACCEPTED

    async def look_until_replaced(tender, status):
        await look(tender, status)
        tender._ending = 0 if tender._cluster.layout.spares else signal.SIGTERM

    monkeypatch.setattr(tending.Prober, "ask", ask)
    monkeypatch.setattr(tending.Tender, "_look", look_until_replaced)
    monkeypatch.setattr(tending, "ROUND_S", 0.01)


def _run_until(write: int, words: list[str]) -> None:
    numbers = count()

    def audit(event, details):
        is_write = event in _WRITES or (event == "open" and details[2] & (os.O_WRONLY | os.O_RDWR))
        if is_write and next(numbers) == write:
            os.kill(os.getpid(), signal.SIGKILL)

    if words[0] == "tend":
        _lose_the_gateways_host(pytest.MonkeyPatch())
    sys.dont_write_bytecode = True
    sys.addaudithook(audit)
    main(words)


def kills(site, *words, writes_min=10):
    """Yields after each kill. The command always starts from the same files, and in the end runs whole."""
    context, home, before = multiprocessing.get_context("forkserver"), site.folder.parent, site.home / "before"
    context.set_forkserver_preload([__name__, "livesteer.cli.cluster", "livesteer.cli.recovery"])
    shutil.copytree(home, before)
    for write in count():
        process = context.Process(target=_run_until, args=(write, list(map(str, [*words, "--dir", site.folder]))))
        process.start()
        process.join()
        if process.exitcode != -signal.SIGKILL:
            assert process.exitcode == 0 and write >= writes_min
            return
        yield
        shutil.rmtree(home)
        shutil.copytree(before, home)


def commands_in(backup) -> int:
    with reading_store(backup) as store:
        assert store.note("peak").data == b"map" and blobs.read_blob_beside(backup, BLOB) == DATA
    return WholeLog.read(backup)._state.head


def assert_agrees(folder) -> None:
    cluster = load_cluster(folder)
    assert {it: (folder / "hosts" / it).read_text().split() for it in hosts_by_kind(cluster)} == hosts_by_kind(cluster)
    assert json.loads((folder / "connection.json").read_text())["gateways"] == [f"http://{cluster.gateways[0].public}"]
    assert attempt_in(started_file(folder, cluster.run_id)) == 3
    assert [shares.read(it) for it in shares.home_in(folder, cluster.run_id).glob("*/0")] == [b"peaks"]


def test_backup(site, backup):
    for _ in kills(site, "backup", backup):
        assert commands_in(backup) in (2, 4)
        tool(site, "backup", backup)
        assert commands_in(backup) == 4


def test_restore(site, backup):
    shutil.rmtree(site.folder / "runs")
    for _ in kills(site, *(words := ("init", "--resume", "--from", backup, "--accept-loss", "--port", free_ports(8)))):
        assert "lacks commands 3 to 4" in tool(site, *words)
        assert_agrees(site.folder)
        assert commands_in(backup) == 2 and ack(site.folder, 1) == [3]


@pytest.mark.parametrize("kind", ["move", "replace"])
def test_moving_the_gateway(site, backup, kind):
    move = "init", "--resume", "--port", free_ports(8), "--gateway-hosts"
    for _ in kills(site, *(words := (*(move if kind == "move" else ("replace", "127.0.0.2")), "127.0.0.3"))):
        tool(site, *words)
        assert_agrees(site.folder)
        assert load_cluster(site.folder).layout.hosts["gateway"] == ["127.0.0.3"] and ack(site.folder, 1) == [5]


def test_a_move_by_a_backup_that_lacks_waiting_commands(site, backup):
    tool(site, "backup", backup)
    ack(site.folder, 2)
    for _ in kills(site, *(words := ("init", "--resume", "--from", backup, "--port", free_ports(8)))):
        assert "lacks" not in tool(site, *words)
        assert_agrees(site.folder)
        assert ack(site.folder, 1) == [7]


def test_tend(site, backup, monkeypatch):
    tool(site, "init", "--resume", "--gateway-hosts", "127.0.0.2", "--spares", "127.0.0.3")
    for _ in kills(site, "tend"):
        with monkeypatch.context() as patch:
            _lose_the_gateways_host(patch)
            tool(site, "tend")
        assert_agrees(site.folder)
        assert load_cluster(site.folder).layout.hosts["gateway"] == ["127.0.0.3"] and ack(site.folder, 1) == [5]


def test_export(site, backup):
    tool(site, *(words := ("history", "--export", path := backup.with_name("export"))))
    ack(site.folder, 1)
    for _ in kills(site, *words):
        assert WholeLog.read(path)._state.head in (4, 5)
        tool(site, *words)
        assert WholeLog.read(path)._state.head == 5 and blobs.read_blob_beside(path, BLOB) == DATA


def test_revoke(site):
    site.folder = site.home / "files/run"
    site.must(
        "livesteer", "run", "--dir", site.folder, "--shm-dir", site.shm, "--", sys.executable, SOLVERS / "brief.py"
    )
    write_json(site.folder / "cluster.json", replace(load_cluster(site.folder), home=0))  # `kills` makes it a copy.
    for user in ("ada", "ada", "ada", "ben"):
        tokens.issue(site.folder, user, True)
    for _ in kills(site, *(words := ("token", "revoke", "ada")), writes_min=3):
        tool(site, *words, code=0 if tokens.named(site.folder, "ada") else 2)
        assert {it.user for it in tokens.permits(site.folder)} == {"owner", "ben"}


def test_a_restored_gateway_that_never_loaded_its_records_costs_the_next_backup_none(site, backup):
    ack(site.folder, 0, applied=True)
    tool(site, "init", "--resume", "--from", backup, "--accept-loss")
    ack(site.folder, 1)
    cluster = load_cluster(site.folder)
    Store.open(path_of(site.folder / "runs" / cluster.run_id / "gateway0", cluster.log_id, 0), 1 << 30).close()
    tool(site, "backup", site.home / "next")
    assert commands_in(site.home / "next") == 3


def test_a_new_local_run_that_was_killed_before_its_first_step_is_not_the_one_to_back_up(site):
    run = "livesteer", "run", "--shm-dir", site.shm, "--"
    site.must(*run, sys.executable, SOLVERS / "brief.py")
    first = load_cluster(site.folder).run_id
    mistake = site.start("mistake", *run, "sleep", 600)
    until(lambda: "is ready" in site.output("mistake"), "the second start")
    site.kill(mistake)
    tool(site, "backup", site.home / "backup")
    assert WholeLog.read(site.home / "backup").run_id == first
