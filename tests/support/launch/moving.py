"""The helpers that tests/launch/test_moving.py shares with other tests."""

from __future__ import annotations

import asyncio
import secrets
import shutil
from contextlib import contextmanager

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from livesteer.cli import main
from livesteer.launch import moving
from livesteer.log.opening import open_for_gateway
from livesteer.model.cluster import FILE_NAME, load_cluster
from livesteer.model.entries import Command, Outcome
from livesteer.wire import codec
from tests.log.helpers import command
from tests.ports import free_ports
from tests.support.deployment import deployment, until


@pytest.fixture
def site(tmp_path):
    with deployment(tmp_path) as made:
        yield made


@pytest.fixture
def silence(monkeypatch):
    monkeypatch.setattr(moving, "_call", lambda *_: TimeoutError("timed out"))


def tool(site, *words, code=0):
    more = ["--port", free_ports(8)] if words[0] == "init" and "--port" not in words else []
    result = CliRunner().invoke(main, list(map(str, [*words, "--dir", site.folder, *more])))
    if code is None:
        code = 2 if "--accept-loss" in result.output else 0
    assert result.exit_code == code, (result.output, result.exception)
    return result.output


def restore(site, backup, *options):
    """Returns what it said, and whether it first had to be told to accept a loss. A refusal must change nothing."""

    def state():
        return {it: it.read_bytes() for pattern in (FILE_NAME, "restored-*") for it in site.folder.glob(pattern)}

    words, before = ("init", "--resume", "--from", backup, *options), state()
    if "--accept-loss" not in (said := tool(site, *words, code=None)):
        assert f"is in {site.folder}" in said and "lacks" not in said
        return said, False
    assert state() == before
    return tool(site, *words, "--accept-loss"), True


def lose(site, backup, *options):
    said, was_refused = restore(site, backup, *options)
    assert was_refused, said
    return said


def gateway(site, name, *options):
    job = site.role("gateway", *options, name=name)
    until(lambda: "serving clients" in site.output(name), "the gateway")
    return job


class Log:
    """As a gateway has it. No port is open, and nothing watches the folder."""

    def __init__(self, folder, data=None):
        self._runner, cluster = asyncio.Runner(), load_cluster(folder)
        (home := (data or folder / "runs") / cluster.run_id / "gateway0").mkdir(parents=True, exist_ok=True)
        self._log = self._runner.run(open_for_gateway(cluster, folder, home, 0))

    def ack(self, **more):
        async def submit():
            body = codec.encode(Command("pond#0", "stir", {}, client=(client := secrets.token_hex())))
            return await self._log.submit(replace(command(client, 1), **{"body": body} | more))

        return self._runner.run(submit())

    def save_steps(self):
        """As when the simulation has applied every command."""
        log = self._log
        self._runner.run(log.save_outcomes(log.attempt, [Outcome(it + 1, it) for it in range(log.saved, log.head)]))

    def change(self, **control):
        def decide(draft):
            draft.control = replace(draft.control, **control)

        async def write():
            await self._log._enqueue(decide)

        self._runner.run(write())

    def skip(self, index):
        """As when a resume has come to that command, and left it out."""
        self.change(attempt=self._log.attempt + 1, skipped=frozenset({index}))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with self._runner:
            self._runner.run(self._log.close())


@contextmanager
def out_of_reach(folder):
    """As on a machine that doesn't have it."""
    hidden = folder.rename(folder.with_name(f"{folder.name}, out of reach"))
    yield
    hidden.rename(folder)


def copy_for_the_successor(site, copy=None):
    """A copy at another path that its gateway may use. The first folder is out of reach, and so doesn't hear of it."""
    copy = copy or shutil.copytree(site.folder, site.home / "copy")
    with out_of_reach(site.folder):
        assert CliRunner().invoke(main, ["adopt", "--dir", str(copy)]).exit_code == 0
    return copy


def ack(folder, count, applied=False):
    with Log(folder) as log:
        indices = [log.ack() for _ in range(count)]
        if applied:
            log.save_steps()
        return indices
