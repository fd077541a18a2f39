"""A compiled solver's fields behind callbacks: on a GPU where there is one, and otherwise in its own memory."""

import shutil
from pathlib import Path

import numpy as np
import pytest

from livesteer import BadRequest
from tests.embed.support import HERE, STRICT, config, run
from tests.support import wait_until

FETCHES = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="bug 71: a write fetches its cells")


@pytest.mark.parametrize("counts_writes", [False, pytest.param(True, marks=FETCHES)])
def test_clients_see_and_change_fields_through_the_solvers_callbacks(
    start_cluster, tmp_path, monkeypatch, counts_writes
):
    if shutil.which("nvcc") and Path("/dev/nvidiactl").exists():
        run("nvcc", "-x", "cu", "-c", HERE / "device.c", *config("--cflags"), cwd=tmp_path)
        libs = [it.replace("-Wl,", "-Xlinker=") for it in config("--libs")]
        run("nvcc", "device.o", *libs, "-o", "device", cwd=tmp_path)
    else:
        run("cc", *STRICT, HERE / "device.c", *config("--cflags", "--libs"), "-lm", "-o", "device", cwd=tmp_path)
    monkeypatch.setenv("LIVESTEER_LANE", "boundary")
    first = np.arange(600.0) + 1000 * np.arange(300)[:, None]
    with start_cluster(command=[tmp_path / "device"], nodes=1, ranks=1, budget=0.5).connect(timeout=60) as client:
        plate = client["plate"]
        wait_until(lambda: plate.probe("heat", at=(1, 1)) and client["counts"].values().value["fetched"])
        with pytest.raises(BadRequest, match="bed"):
            plate.set("bed", 0)
        assert plate.add("heat", 1e6, region=(195, 10, 205, 20)).wait().status == "applied"
        first[10:20, 195:205] += 1e6
        before = client["counts"].values().value["fetched"]
        refused = plate.set("heat", -1).wait()
        assert (refused.status, "too cold" in refused.error, refused.changed) == ("failed", True, ())
        to_put_back = 2 * first.size  # Its cells were kept, and then compared.
        if not counts_writes:
            wait_until(lambda: client["counts"].values().value["fetched"] >= before + to_put_back)

        most, least, mean, flat = plate.max("heat"), plate.min("heat"), plate.mean("heat"), plate.max("bed")
        assert (most.value - most.step, *most.position) == (first.max(), 204.5, 19.5)
        assert (least.value - least.step, mean.value - mean.step) == (0, pytest.approx(first.mean()))
        assert (flat.value, *flat.position, flat.nonfinite) == (2, 0.5, 0.5, 1)
        fetched = client["counts"].values().value["fetched"]
        if counts_writes and fetched >= first.size / 4:
            pytest.fail(f"{fetched} cells were fetched, of a field of {first.size}")
        assert fetched - to_put_back < first.size / 4
        warm = plate.area(where="heat > 1e6")
        assert warm.value == 100
        window, whole = plate.window("heat", shape=(100, 200)), plate.gather("heat")
        assert np.array_equal(window.value - window.step, first[1::3, 1::3])
        assert np.array_equal(whole.value - whole.step, np.concatenate(np.hsplit(first, [200]), None))


def test_a_field_on_vertices_has_a_value_for_each_vertex(start_cluster, tmp_path):
    run("cc", *STRICT, HERE / "device_vertices.c", *config("--cflags", "--libs"), "-o", "bay", cwd=tmp_path)
    with start_cluster(command=[tmp_path / "bay"], nodes=1, ranks=1, budget=0.5).connect(timeout=60) as client:
        assert client["bay"].add("level", 1).wait().status == "applied"
        most = client["bay"].max("level")
        assert (most.value, most.position) == (10, [50, 50])
