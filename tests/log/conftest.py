from __future__ import annotations

import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path

import pytest

from livesteer.log import CommandLog, open_log, records, state
from livesteer.log.memory import MemoryDisk, MemoryStore
from livesteer.log.sqlite import SqliteStore
from livesteer.model.cluster import Cluster, LogPlace
from tests.log.members import plain_etcd

Opener = Callable[[], Awaitable[CommandLog]]


@pytest.fixture(scope="module")  # an idle etcd uses a thirtieth of a core
def etcd_url(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with plain_etcd(tmp_path_factory.mktemp("etcd")) as url:
        yield url


@pytest.fixture
def small_etcd_url(tmp_path: Path) -> Iterator[str]:
    """One for this test alone, with room for 4 MB."""
    with plain_etcd(tmp_path, "--quota-backend-bytes", "4000000", "--bcrypt-cost", "4") as url:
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
    file = SqliteStore(tmp_path / "log.sqlite", run_id)  # a file has one writer, so these gateways share its store

    async def opener() -> CommandLog:
        if place is None:
            logs.append(await CommandLog.open(MemoryStore(disk), run_id, len(logs)))
        elif not place.endpoints:
            logs.append(await CommandLog.open(file, run_id, len(logs)))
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


@pytest.fixture
def old_closings(monkeypatch: pytest.MonkeyPatch) -> None:
    """Closings count as those of format 3, which a resume may move."""
    monkeypatch.setattr(records, "FIRM_CLOSINGS_FORMAT", records.FORMAT + 1)
