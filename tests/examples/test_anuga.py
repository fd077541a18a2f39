"""The ANUGA example, against ANUGA's own arrays and water volume at each reply's step."""

import subprocess
import sys

import numpy as np
import pytest

from tests.examples.support import EXAMPLES, finish, simulation
from tests.support import wait_until


def wait_for_next_frame(triangles):
    now = triangles.max("stage").step
    wait_until(lambda: triangles.max("stage").step > now)


@pytest.mark.parametrize("ranks", [1, 2, 4])
def test_stage_speed_and_inflow_are_anugas_own(start_cluster, tmp_path, monkeypatch, ranks):
    monkeypatch.setenv("PYTHONPATH", str(EXAMPLES / "anuga"), prepend=":")
    monkeypatch.chdir(tmp_path)
    cluster = start_cluster(nodes=min(ranks, 2), ranks=ranks, mpi=True, command=simulation("river_recorded", tmp_path))
    with cluster.connect(timeout=120) as run:
        triangles, replies, changes = run["triangles"], [], []
        for flow in (80.0, 0.0, 150.0):
            changes.append((run["inlet"].set(flow=flow).wait().step, flow))
            for _ in range(2):
                wait_for_next_frame(triangles)
                replies.append((triangles.gather("stage"), triangles.max("speed"), triangles.sum("depth")))
        window, probe = triangles.window("stage", shape=(23, 31)), triangles.probe("stage", (33, 101))
        poured = triangles.add("stage", 0.5, region=(100, 80, 300, 120)).wait()  # This crosses the ranks' border.
        finish(cluster, run)
        last = triangles.sum("depth")

    saved = [dict(np.load(tmp_path / f"rank{rank}.npz")) for rank in range(ranks)]
    centroids = np.concatenate([it["centroids"] for it in saved])
    states, volumes = np.concatenate([it["states"] for it in saved], axis=2), saved[0]["volumes"]
    assert len(centroids) == 800 and all(bool(it["ghosts"]) == (ranks > 1) for it in saved)
    for stages, fastest, volume in replies:
        order = np.lexsort((stages.patches.row, stages.patches.rank))
        np.testing.assert_array_equal(stages.value[order], states[stages.step - 1, 0])
        np.testing.assert_allclose(stages.patches.position[order], centroids, rtol=1e-14)
        stage, bed, xmomentum, ymomentum = states[fastest.step - 1]
        wet = stage - bed > 1e-3
        speeds = np.hypot(xmomentum, ymomentum)[wet] / (stage - bed)[wet]
        assert fastest.value == pytest.approx(speeds.max(), rel=1e-14)
        assert speeds[np.hypot(*(centroids[wet] - fastest.position).T).argmin()] == pytest.approx(fastest.value)
        assert volume.value == pytest.approx(volumes[volume.step], rel=1e-12)
    assert fastest.value > 0.1
    # ANUGA's own test says which of its triangles touch each sample.
    touching = np.concatenate([it["touching"] for it in saved], axis=1)
    for reply, chosen in ((window, touching[1:]), (probe, touching[:1])):
        assert (chosen & (states[reply.step - 1, 0] == np.reshape(reply.value, (-1, 1)))).any(1).all()

    # The valley is closed, so each step gains its length times the flow. A change counts from the step after its own.
    flows = np.full(last.step, 20.0)
    for step, flow in changes:
        flows[step:] = flow
    gains = np.diff(volumes)
    assert poured.pieces == 80 and 4000 < gains[poured.step - 1] < 4000 + 150 * 0.51
    assert (np.abs(gains[flows == 0]) < 1e-6).all() and (gains[flows > 0] > 1e-3).all()
    assert last.time == pytest.approx(saved[0]["time"]) and last.value == pytest.approx(volumes[-1], rel=1e-12)
    for earlier, later in zip(replies[::2], replies[1::2], strict=True):
        first, second = earlier[2], later[2]
        expected = flows[first.step] * (second.time - first.time)
        assert second.step > first.step and second.value - first.value == pytest.approx(expected, abs=1e-6)


def test_the_example_runs_unsteered(tmp_path):
    command = [sys.executable, EXAMPLES / "anuga/river.py", "5"]
    start, end = subprocess.check_output(command, cwd=tmp_path, text=True).splitlines()[-2:]
    assert float(end.split()[2]) - float(start.split()[2]) == pytest.approx(5 * 20, abs=0.11)
