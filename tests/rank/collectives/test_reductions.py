"""Reductions that are still under way, with real MPI. They move only while ranks are inside its calls."""

import subprocess

import pytest

from livesteer.model.entries import Progress
from livesteer.wire import codec
from tests.examples.support import simulation


def run(*program):
    with subprocess.Popen(["mpiexec", "-n", "4", *simulation(*program)]) as job:
        try:
            assert job.wait(60) == 0
        finally:
            job.terminate()


@pytest.mark.parametrize("waiting", ["barrier", "file"])
def test_a_lone_checkpoint_returns_and_never_vouches_for_a_handler_that_raised(tmp_path, waiting):
    run("lone_checkpoint", tmp_path / "saved", waiting)
    progress = codec.decoder(Progress).decode((tmp_path / "saved").read_bytes())
    assert [it.index for it in progress.outcomes if it.status == "failed" and not it.revised] == [1, 2]


def test_one_that_is_abandoned_writes_to_nobody_elses_memory():
    run("abandoned")


@pytest.mark.parametrize("seed", [1, 2])
def test_ranks_make_the_same_collectives_however_irregular_the_calls(tmp_path, seed):
    run("irregular", tmp_path, str(seed))
