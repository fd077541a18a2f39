"""The one call for a step's end, the layout's callback and requests, in C and Fortran."""

import shutil

import pytest

from tests.embed.support import HERE, STRICT, SYSTEM_PATH, config, run
from tests.support import wait_until


@pytest.fixture(params=["C", "Fortran"])
def command(request, tmp_path):
    if request.param == "C":
        run("mpicc", *STRICT, HERE / "ending.c", *config(), "-o", "solver", cwd=tmp_path)
        return ["mpiexec", "-n", "2", str(tmp_path / "solver")]
    sources = *config("--fortran-mpi"), HERE / "ending.f90"
    run("mpifort", *sources, *config("--libs"), "-o", "solver", cwd=tmp_path, PATH=SYSTEM_PATH)
    return [shutil.which("mpiexec", path=SYSTEM_PATH), "-n", "2", str(tmp_path / "solver")]


@pytest.mark.parametrize("checked", ["", "1"])
def test_the_minima_see_the_steps_writes_and_requests_arrive_in_order(start_cluster, command, monkeypatch, checked):
    monkeypatch.setenv("LIVESTEER_CHECK", checked)
    cluster = start_cluster(nodes=1, command=command, budget=0.5)
    with cluster.connect(timeout=60) as client:
        row, job = client["row"], client["job"]
        written = row.set("u", 3, region=(0, 0, 1, 1)).wait()
        notes = [it.wait() for it in [row.note(number=number) for number in (1, 2, -5, 3)]]
        assert [it.status for it in notes] == ["applied", "applied", "rejected", "applied"]
        assert "no negative notes" in notes[2].error
        wait_until(lambda: client.outcome(notes[0].index).pieces == 4)
        for _ in range(10):  # The two cells change places at every step.
            least = row.min("u")
            assert (least.value, least.position[0]) == (3, 0.5 + (least.step - written.step) % 2)
        stopped = job.stop().wait()
        cluster.wait_simulation()
        shown = job.values()
        assert shown.value == {"notes": 123, "least": 3, "most": 10, "since": written.step}
        assert shown.step == stopped.step + 1
