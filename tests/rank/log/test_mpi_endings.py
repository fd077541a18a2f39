"""What a run leaves behind in MPI when it ends, in order or not."""

import subprocess
import sys

import pytest

from tests.embed.support import STRICT, config, run

SWEEP = """
import contextlib
from mpi4py import MPI
import livesteer

for number in range(2100):
    with contextlib.suppress(KeyError, livesteer.UsageError):
        with livesteer.attach(MPI.COMM_WORLD, resume=b"?" if "{how}" == "refused" else None) as steering:
            steering.agree(1.0)
            steering.apply(1, 1.0)
            if "{how}" == "raising":
                raise KeyError
assert "{how}" == "refused" or steering.agree(MPI.COMM_WORLD.rank + 5.0) == 5.0
"""

SWEEP_IN_C = """
#define LIVESTEER_CHECK_ERRORS
#include <livesteer_mpi.h>
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    for (int number = 0; number < 2100; number++) {
        if (livesteer_attach_mpi(MPI_COMM_WORLD, NULL, 0, NULL)) return 1;
        if (!livesteer_attach_mpi(MPI_COMM_WORLD, NULL, 0, NULL)) return 2;
        if (livesteer_apply(1, 1) || livesteer_close()) return 3;
    }
    return MPI_Finalize();
}
"""

UNFINISHED = """
import os
import numpy as np
from mpi4py import MPI
from livesteer.rank.collectives.comm import Mpi

class Votes(np.ndarray):
    def __del__(self, write=os.write):
        write(1, self.name)

for name in (b"finished ", b"under way "):
    votes = Votes(4)
    votes.name = name
    request = Mpi(MPI.COMM_WORLD).start_minimum(votes)
    if name == b"finished ":
        request.Wait()
del votes, request
"""

LEFT_IN_A_COLLECTIVE = """
from mpi4py import MPI
import livesteer
from livesteer.model.entries import Command, Entry, Script, chain, genesis
from livesteer.rank.collectives import failures
from livesteer.rank.collectives.comm import Mpi
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.wire import codec

def regrid():
    if MPI.COMM_WORLD.rank:
        raise MemoryError("no room")
    MPI.COMM_WORLD.Barrier()

failures._PATIENCE_S = 0.5
body = codec.encode(Command("job#0", "refine", {}, effects=("regrid",), after_step=0))
script = Script("run", [Entry(1, body, chain(genesis("run"), body))], [1])
steering = livesteer.Steering(Mpi(MPI.COMM_WORLD), AttemptStart(script), LogSource(None, None), "node")
steering.parameters("job").command(lambda target: None, name="refine", effects=("regrid",))
steering.react("regrid", regrid)
steering.apply(1)
"""


def under_mpi(program, ranks):
    words = ["mpiexec", "-n", str(ranks), sys.executable, "-m", "mpi4py", "-c", program]
    return subprocess.run(words, capture_output=True, text=True, timeout=600)


@pytest.mark.parametrize("how", ["closed", "raising", "refused"])
def test_a_job_may_attach_more_often_than_mpi_has_communicators(how):
    done = under_mpi(SWEEP.format(how=how), 1)
    assert done.returncode == 0, done.stderr


def test_so_may_one_in_c(tmp_path, monkeypatch):
    (tmp_path / "sweep.c").write_text(SWEEP_IN_C)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    run("mpicc", *STRICT, "sweep.c", *config(), "-o", "sweep", cwd=tmp_path)
    run("mpiexec", "-n", 1, "./sweep", cwd=tmp_path)


def test_the_array_of_a_vote_that_is_under_way_outlasts_the_interpreter():
    done = under_mpi(UNFINISHED, 1)
    assert (done.returncode, done.stdout) == (0, "finished "), done.stderr


def test_a_rank_whose_reaction_leaves_the_others_waiting_ends_the_job():
    done = under_mpi(LEFT_IN_A_COLLECTIVE, 2)
    assert done.returncode and "MemoryError: no room" in done.stderr
