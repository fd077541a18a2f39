"""A script must be able to tell a failed command that has changed the run from one that it may send again."""

import pytest

from tests.support.still_solver import shell, start_solver

SOLVER = """
wells = steering.points("wells", domain=(0, 0, 1, 1), fields={"flow": ""})
wells.set_rows([1], [(0.5, 0.5)])
wells["flow"] = lambda flow=np.zeros(1): flow

@wells.command
def drill(target, moves: bool):
    target.edit("flow")[0] += 1
    if moves:
        target.set_rows([2], [(0.1, 0.5)])
    raise OSError("the drill has broken")
"""


@pytest.mark.parametrize(("moves", "flow", "status"), [("false", 0, 1), ("true", 1, 4)])
def test_the_status_is_4_only_if_a_write_stays(start_cluster, tmp_path, moves, flow, status):
    cluster = start_solver(start_cluster, tmp_path, SOLVER)
    assert shell(cluster, "command", "wells", "drill", f"moves={moves}").returncode == status
    with cluster.connect(timeout=60) as run:
        run.outcome(1)
        assert run["wells"].max("flow").value == flow
