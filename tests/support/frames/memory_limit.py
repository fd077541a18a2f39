"""The helpers that tests/frames/test_memory_limit.py shares with other tests."""

from types import SimpleNamespace

import pytest

from livesteer.frames import pool, room
from tests.frames.job import held_bytes

MIB = 1 << 20
LIMIT, MARGIN = 200 * MIB, 20 * MIB


@pytest.fixture
def job(tmp_path, monkeypatch):
    """`used` is what the solver takes."""
    job = SimpleNamespace(used=0, folder=tmp_path / "node")
    job.folder.mkdir(0o700)
    job.left = lambda: LIMIT - job.used - held_bytes(job.folder)
    monkeypatch.setattr(room, "limits", lambda: [(job.left(), LIMIT)])
    monkeypatch.setattr(pool, "_WATCH_S", 0.0)
    return job
