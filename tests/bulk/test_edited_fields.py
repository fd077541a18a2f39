"""A large lent static field is edited in place, so readers rely on saved rows and pins. The solver's own sums judge."""

from __future__ import annotations

import sys

import numpy as np
import pytest

from tests.bulk import dredged
from tests.bulk.dredged import PATCHES, SIDE, solvers_sums
from tests.bulk.helpers import TIMEOUT_S
from tests.support import ROOT, wait_until


@pytest.fixture
def cluster(start_cluster, tmp_path, monkeypatch):
    """Nearly all of each step is a regrid."""
    monkeypatch.setenv("PYTHONPATH", str(ROOT))
    command = [sys.executable, "-m", dredged.__name__, str(tmp_path), "1", "0", "0.08"]
    return start_cluster(nodes=2, ranks=3, mpi=True, command=command)


def gathered(*chunks):
    sums = np.zeros(PATCHES)
    for chunk in chunks:
        sums[chunk.patches["lo"][:, 0] // SIDE] = chunk.values["bed"].sum((1, 2))
    (step,) = {chunk.step for chunk in chunks}
    return step, sums


def read_every_way(sea, **options):
    yield gathered(sea.gather(["bed", "age"], **options))
    reply = sea.window("bed", shape=(1, PATCHES), **options)
    yield reply.step, reply.value[0] * SIDE**2
    reply = sea.sums(takes=0.04, **options)
    yield reply.step, reply.value


def test_every_reader_sees_what_the_solver_had(cluster, tmp_path):
    with cluster.connect(timeout=TIMEOUT_S) as run:
        for x in range(8):
            run["sea"].set(field="bed", value=-1, region=(x, 0, x + 1, 1))
            for step, sums in read_every_way(run["sea"]):
                assert np.array_equal(sums, solvers_sums(tmp_path, step))


def test_a_slow_view_that_begins_in_a_regrid_outlasts_many_more(cluster, tmp_path):
    with cluster.connect(timeout=TIMEOUT_S) as run:
        reply = run["sea"].sums(takes=3.0)
        assert np.array_equal(reply.value, solvers_sums(tmp_path, reply.step))


def test_a_stream_outlasts_many_regrids(cluster, tmp_path):
    with cluster.connect(timeout=TIMEOUT_S) as run:
        chunks = iter(run["sea"].stream("bed", chunk_bytes=1 << 16, streams=1))
        first = next(chunks)
        wait_until(lambda: run.status().step > first.step + 20)
        step, sums = gathered(first, *chunks)
        assert np.array_equal(sums, solvers_sums(tmp_path, step))


def test_a_rank_that_dies_in_a_regrid_leaves_a_whole_step(cluster, tmp_path):
    with cluster.connect(timeout=TIMEOUT_S) as run:
        seen = run["sea"].gather("bed").step
        wait_until(lambda: run.status().step > seen + 1)
        (tmp_path / "die-1").touch()
        wait_until(lambda: run.status().state == "dead")
        for step, sums in read_every_way(run["sea"], last_kept=True):
            assert np.array_equal(sums, solvers_sums(tmp_path, step))
