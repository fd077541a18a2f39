"""A gather for which real ranks keep a single frame. The thresholds are lowered, so that a small run has one."""

import os
import time
from itertools import islice

import pytest

import livesteer
from livesteer.frames.control import NEWEST, RESERVED_SPANS, SINGLE_FRAME_UNTIL
from tests.bulk.helpers import TIMEOUT_S, assert_whole, pinned, readers
from tests.support import wait_until

SOLVER = ["--patches", "1300", "--patch-size", "64", "--one-field", "--witness", "--regrid-every", "1000000"]
LOWERED = "from livesteer.agent.bulk import single_frame as it; it._STEP_S_MIN, it._LACKING_BYTES_MIN = 0.0, 1"


@pytest.fixture
def cluster(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(LOWERED)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    return start_cluster(nodes=2, ranks=2, saltmarsh=SOLVER, keep_checkpoints=False, settings={"shared_cores": False})


def test_a_large_gather_keeps_its_step_with_no_more_memory(cluster):
    ranks = readers(cluster)

    def single():
        return [rank.floats[SINGLE_FRAME_UNTIL] > time.monotonic() for rank in ranks]

    def buffers():
        return [sum(size >= RESERVED_SPANS[0] for size in rank.control.pages) for rank in ranks]

    def let_frames_pass(count):
        last = ranks[0].ints[NEWEST] + count
        wait_until(lambda: all(rank.ints[NEWEST] >= last for rank in ranks))

    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        water = run["water"]
        let_frames_pass(10)
        before = buffers()
        stream = water.stream("age", streams=2, chunk_bytes=1 << 16)
        chunks = list(islice(stream, 5))
        let_frames_pass(6)
        assert single() == [True, True] and buffers() == before
        meanwhile = water.max("age")
        assert meanwhile.value == meanwhile.step > assert_whole(water.spec, [*chunks, *stream])
    wait_until(lambda: not any(single()) and not pinned(cluster))
