"""Compiled ranks with no `agree`, while a schedule waits for a model time."""

import shutil

import pytest

from tests.embed.support import HERE, STRICT, SYSTEM_PATH, config, run
from tests.support import wait_until
from tests.support.embed.examples import start


def build_c(folder):
    run("mpicc", *STRICT, HERE / "apart.c", *config(), "-o", "apart.out", cwd=folder)
    return "mpiexec"


def build_fortran(folder):
    sources = [*config("--fortran-mpi"), HERE / "apart.f90", *config("--libs"), "-Wl,-z,text"]
    run(shutil.which("mpifort", path=SYSTEM_PATH), "-O2", *sources, "-o", "apart.out", cwd=folder, PATH=SYSTEM_PATH)
    return shutil.which("mpiexec", path=SYSTEM_PATH)


@pytest.mark.parametrize("build", [build_c, build_fortran])
def test_they_need_not_meet_and_the_action_runs_at_its_step(start_cluster, tmp_path, build):
    def steps_in(name):
        return [int(it) for it in (tmp_path / name).read_text().split()] if (tmp_path / name).exists() else []

    with start(start_cluster, tmp_path, build(tmp_path), "apart.out").connect(timeout=60) as client:
        kept = client.schedule("knobs", "set", {"gate": 2.0}, at_time=1e9).wait()
        assert kept.status == "applied"
        wait_until(lambda: sum(it > kept.step for it in steps_in("apart")) > 20)
        moment = max(steps_in("apart")) + 600
        assert client.schedule("knobs", "set", {"gate": 1.0}, at_time=moment).wait().status == "applied"
        wait_until(lambda: steps_in("gate0") and steps_in("gate1"))
    assert steps_in("gate0") == steps_in("gate1") == [moment]


def test_ranks_whose_clocks_differ_reach_the_action_though_they_wait_outside_mpi(start_cluster, tmp_path):
    def last_times():
        return [float(text) for it in sorted(marks.glob("-1.*")) if (text := it.read_text())]

    (marks := tmp_path / "marks").mkdir()
    run("mpicc", *STRICT, HERE / "quickening.c", *config(), "-o", "quickening.out", cwd=tmp_path)
    command = ["env", "LIVESTEER_NODE=node0", "mpiexec", "-n", "4", "-wdir", tmp_path, tmp_path / "quickening.out"]
    with start_cluster(nodes=1, command=list(map(str, command))).connect(timeout=60) as client:
        assert client.schedule("clock", "set", {"gate": 1.0}, at_time=1e6).wait().status == "applied"
        client["clock"].set(leap=1e5)
        wait_until(lambda: len(last_times()) == 4, 60)
    assert last_times() == [1.05e6, 1.1e6, 1.1e6, 1.1e6]
