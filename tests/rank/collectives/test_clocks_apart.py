"""Ranks under real MPI whose model times differ by part of a step, while a schedule waits for one."""

import sys

import pytest

from tests.support import SOLVERS, unmet, wait_until

SURPRISE = unmet("bug 309: with MPI's reductions alone, a rank may leave while others wait for it")
CASES = [
    pytest.param(dt, offer, ranks, id=f"{name}-{offer}-{ranks}", marks=[SURPRISE] * (dt > 1 and offer == "reductions"))
    for name, dt in (("steady", 0), ("leaping", 1), ("quickening", 10**5))
    for offer, ranks in (("messages", 4), ("messages", 3), ("reductions", 4))
]


@pytest.mark.parametrize(("dt", "offer", "ranks"), CASES)
def test_they_reach_the_action_though_they_wait_for_each_other_outside_mpi(start_cluster, tmp_path, dt, offer, ranks):
    """The known hang doesn't come in every run, so that case must get through six runs to pass."""
    for number in range(6 if dt > 1 and offer == "reductions" else 1):
        reach_the_action(start_cluster, tmp_path / f"marks{number}", dt, offer, ranks)


def reach_the_action(start_cluster, folder, dt, offer, ranks):
    """With `dt`, the clocks leap to five such steps before the moment."""
    folder.mkdir()
    program = SOLVERS / "clocks_apart.py"
    command = [sys.executable, "-m", "mpi4py", program, folder, offer]
    with start_cluster(command=command, nodes=1, ranks=ranks, mpi=True).connect(timeout=60) as run:
        moment = 10**6 if dt else int(run["clock"].values().time) + 200
        assert run.schedule("clock", "set", {"gate": 1.0}, at_time=moment).wait().status == "applied"
        run["clock"].set(leap=dt)
        wait_until(lambda: len([it for it in folder.glob("closed*") if it.read_text()]) == ranks, 20 if dt > 1 else 60)
    beyond = [(float(it.read_text()) - moment) / (dt or 1) for it in sorted(folder.glob("closed*"))]
    assert beyond == [0.5] + [1] * (ranks - 1)
