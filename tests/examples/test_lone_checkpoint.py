"""Under MPI a reduction moves only while ranks are inside MPI's calls, and `checkpoint` is not collective."""

import subprocess

import pytest

from livesteer.model.entries import Progress
from livesteer.wire import codec
from tests.examples.support import simulation


@pytest.mark.parametrize("waiting", ["barrier", "file"])
def test_it_returns_however_the_others_wait_and_never_vouches_for_a_handler_that_raised(tmp_path, waiting):
    command = ["mpiexec", "-n", "4", *simulation("lone_checkpoint", tmp_path / "saved", waiting)]
    with subprocess.Popen(command) as job:
        try:
            assert job.wait(25) == 0
        finally:
            job.terminate()
    progress = codec.decoder(Progress).decode((tmp_path / "saved").read_bytes())
    assert (progress.failed, progress.uncompared) in [([1, 2], []), *[([1], [2])] * (waiting == "file")]
