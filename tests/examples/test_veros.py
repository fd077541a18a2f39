"""The Veros example, against Veros's own arrays, coordinates and volumes at each reply's step."""

import numpy as np
import pytest

from tests.examples.support import EXAMPLES, finish, simulation
from tests.support import wait_until


def test_answers_are_veross_own_and_a_write_reaches_it(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(EXAMPLES / "veros"), prepend=":")
    monkeypatch.setenv("JAX_DISABLE_MOST_OPTIMIZATIONS", "1")  # Compiling takes most of this test.
    cluster = start_cluster(nodes=1, command=simulation("channel_recorded", tmp_path))
    with cluster.connect(timeout=240) as run:
        ocean = run["ocean"]
        mean, freshest, fastest = ocean.mean("temp"), ocean.min("salt"), ocean.max("u")
        probe, land = ocean.probe("temp", (29, -1, -200)), ocean.probe("temp", (1, 30, -200))
        warmed = ocean.add("temp", 0.5, region=(-2, -10, -300, 30, 10, 0)).wait()
        wait_until(lambda: ocean.probe("temp", (29, -1, -200)).step > warmed.step)
        finish(cluster, run)

    own = dict(np.load(tmp_path / "own.npz"))
    (before, temp, u), volume = own["steps"].swapaxes(0, 1), own["volume"]
    assert mean.value == pytest.approx((temp[mean.step] * volume).sum() / volume.sum(), rel=1e-12)
    assert mean.area == pytest.approx(volume.sum(), rel=1e-4)  # Veros takes the cosine at each cell's centre.
    assert freshest.value == pytest.approx(35) and land.mask  # Veros keeps 0 on land.
    assert probe.value == temp[probe.step, 15, 20, level := own["zw"].searchsorted(-200)]
    assert probe.position == [own["xt"][15], own["yt"][20], own["zt"][level]]
    at = [own[axis].tolist().index(it) for axis, it in zip(("xu", "yt", "zt"), fastest.position, strict=True)]
    assert fastest.value == u[fastest.step].max() == u[fastest.step][tuple(at)] > 0

    x, y, z = np.ix_(own["xt"], own["yt"], own["zt"])
    chosen = (x < 30) & (abs(y) < 10) & (z >= -300) & (volume > 0)
    np.testing.assert_array_equal(temp[warmed.step], before[warmed.step] + 0.5 * chosen)
    assert (temp[warmed.step + 1] - before[warmed.step])[chosen].mean() == pytest.approx(0.5, abs=0.05)
