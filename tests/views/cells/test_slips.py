"""Ghost flags that turn false in mid-run never reach a reply, and a mesh that changes rightly is never refused."""

import sys
from pathlib import Path

import pytest

import livesteer
from livesteer.launch import LocalCluster
from tests.support import wait_until


@pytest.fixture(params=["frames agree", "boundary agree", "frames drift"])
def run(request, tmp_path, monkeypatch):
    lane, habit = request.param.split()
    monkeypatch.setenv("LIVESTEER_LANE", lane)
    monkeypatch.setenv("PYTHONPATH", str(request.config.rootpath), prepend=":")
    command = [sys.executable, "-m", "mpi4py", str(Path(__file__).with_name("slipping.py")), habit]
    with (
        LocalCluster(tmp_path, nodes=1, ranks=2, mpi=True, command=command, budget=1.0) as cluster,
        cluster.connect(timeout=120) as run,
    ):
        assert run["bay"].area().value == 60
        yield run


def area(run):
    """None if it is refused."""
    try:
        reply = run["bay"].area()
    except livesteer.BadRequest as error:
        assert "would count twice" in str(error)
        return None
    assert reply.value == 60
    return reply


def test_the_first_change_is_audited_before_any_reply_or_record_rests_on_it(run):
    run.record("area", "bay", "area", {}).wait()
    wait_until(lambda: len(run.series("area").steps))
    began = run["slips"].set(every=1).wait().step
    assert area(run) is None
    run["slips"].set(every=10**9).wait()
    wait_until(lambda: run.series("area").steps[-1] > began)
    assert set(run.series("area").values) == {60}


def test_each_step_of_a_changing_mesh_has_its_own_verdict(run):
    run["slips"].set(every=10**9).wait()
    assert area(run)
    run["slips"].set(every=3).wait()
    for _ in range(3):
        wait_until(lambda: area(run) is None)
        assert wait_until(lambda: area(run)).step % 3
