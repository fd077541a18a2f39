from __future__ import annotations

import asyncio
import secrets
import subprocess
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from livesteer.log import CommandLog, open_log, state
from livesteer.log.etcd_client import connect
from livesteer.log.member import require_etcd
from livesteer.log.memory import MemoryDisk, MemoryStore
from livesteer.model.cluster import Cluster, LogPlace
from livesteer.model.errors import Unavailable
from tests.log.members import free_ports, until

Opener = Callable[[], Awaitable[CommandLog]]


@contextmanager
def _plain_etcd(folder: Path, *options: str) -> Iterator[str]:
    """One etcd of the kind that a user might already have."""
    client, peer = (f"http://127.0.0.1:{port}" for port in free_ports(2))
    urls = ["--listen-client-urls", client, "--advertise-client-urls", client, "--listen-peer-urls", peer]
    arguments = [require_etcd(), "--data-dir", str(folder / "etcd"), *urls, "--heartbeat-interval", "10", *options]
    process = subprocess.Popen([*arguments, "--election-timeout", "100"], stderr=subprocess.DEVNULL)

    async def answers() -> bool:
        etcd = connect(Cluster("", "", [], [], [], LogPlace([client])))
        with suppress(Unavailable):
            async with etcd.session:
                return bool(await etcd.call("kv/range", {"key": b"none"}))
        return False

    try:
        asyncio.run(until(answers))
        yield client
    finally:
        process.kill()
        process.wait()


@pytest.fixture(scope="session")
def etcd_url(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with _plain_etcd(tmp_path_factory.mktemp("etcd")) as url:
        yield url


@pytest.fixture
def small_etcd_url(tmp_path: Path) -> Iterator[str]:
    """One for this test alone, with room for 4 MB."""
    with _plain_etcd(tmp_path, "--quota-backend-bytes", "4000000", "--bcrypt-cost", "4") as url:
        yield url


@pytest.fixture(params=["memory", "sqlite", "etcd"])
def place(request: pytest.FixtureRequest) -> LogPlace | None:
    if request.param == "etcd":
        return LogPlace([request.getfixturevalue("etcd_url")])
    return LogPlace() if request.param == "sqlite" else None


@pytest.fixture
async def reopen(place: LogPlace | None, tmp_path: Path) -> AsyncIterator[Opener]:
    """Opens the test's log, as another gateway each time."""
    run_id, disk = secrets.token_hex(4), MemoryDisk()
    logs: list[CommandLog] = []

    async def opener() -> CommandLog:
        if place is None:
            logs.append(await CommandLog.open(MemoryStore(disk), run_id, len(logs)))
        else:
            logs.append(await open_log(Cluster(run_id, "", [], [], [], place), tmp_path, len(logs)))
        return logs[-1]

    yield opener
    for log in logs:
        await log.close()


@pytest.fixture
async def log(reopen: Opener) -> CommandLog:
    return await reopen()


@pytest.fixture
def frequent_snapshots(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(state, "SNAPSHOT_EVERY_BYTES", 100 * state.RECORD_WEIGHT)
