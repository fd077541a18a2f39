"""Fields are found wherever they have moved, no error is silent, and no client's value ends a compiled solver."""

from __future__ import annotations

import subprocess

import pytest

import livesteer
from tests.embed.support import HERE, STRICT, config, run
from tests.support import wait_until
from tests.support.embed.contracts import build_fortran

MISTAKES = {
    "checkpoint": "bytes that checkpoint() returned",
    "pointer": "give that to livesteer_binder",
    "binder": "is not bound by its object's binder",
    "text": "may take 8 bytes, and its variable holds 7",
    "whole": "declare it with type = 'int'",
    "real": "declare it with type = 'float32'",
    "given": "has no parameter 'absent'",
    "endless text": "declare name with max_bytes",
    "endless array": "declare list with max_items",
    "endless point": "declare at with max_items",
    "large default": "type = 'int64'",
}
# Each row is a parameter, the most that its variable holds, and a value that it doesn't.
VALUES = [
    ("label", "x" * 16, "levee raised by two metres"),
    ("label", "æ" * 8, "æ" * 9),
    ("label", "ab", "a\0b"),
    ("plain", "dike", "levee"),
    ("mode", "longer", "x" * 17),
    ("count", 2**31 - 1, 2**31),
    ("seed", 2**63 - 1, 2**63),
    ("rate", 3e38, 4e38),
    ("rate", -3e38, -1e300),
    ("weights", [4, 5, 6], [1, 2, 3, 4]),
    ("source", [3, 4], [3, 4, 5]),
    ("probe", [3, 4, 5], [3, 4, 5, 6]),
    ("zone", [0, 0, 2, 2], [0, 0, 0, 2, 2, 2]),
    ("zone", {"type": "Polygon", "coordinates": [[[0, 0], [2, 0], [0, 2], [0, 0]]]}, [0, 0, 0, 2, 2, 2]),
]


@pytest.fixture(scope="module")
def moving(tmp_path_factory):
    return build_fortran(tmp_path_factory.mktemp("moving"), "moving", "-O2")


@pytest.fixture(scope="module")
def unchecked(tmp_path_factory):
    folder = tmp_path_factory.mktemp("unchecked")
    run("cc", *STRICT, "-std=c99", "-pedantic", HERE / "unchecked.c", *config(), "-o", "unchecked", cwd=folder)
    return folder / "unchecked"


@pytest.mark.parametrize("lane", ["", "boundary"])
@pytest.mark.parametrize("how", ["renewed", "swapped", "ring", "subcycled"])
def test_replies_and_commands_find_patches_that_move(start_cluster, monkeypatch, moving, how, lane):
    def gained(step):
        return max(step - 5, 0) // 2 * 2 if how == "subcycled" else max(step - 5, 0)

    monkeypatch.setenv("LIVESTEER_LANE", lane)
    with start_cluster(nodes=1, budget=0.5, command=[moving, how]).connect(timeout=60) as client:
        water = client["water"]
        for added in range(0, 8000, 1000):
            for reply in (water.min("h"), water.max("h")):
                assert reply.value == added + gained(reply.step)
            assert water.add("h", 1000.0).wait().status == "applied"
        assert water.window("bed", shape=(1, 2)).value.tolist() == [[1, 2]]


def test_no_write_to_a_binders_copy_is_called_applied(start_cluster, tmp_path):
    run("cc", *STRICT, HERE / "packing.c", *config(), "-o", "packing", cwd=tmp_path)
    with start_cluster(nodes=1, budget=0.5, command=[str(tmp_path / "packing")]).connect(timeout=60) as client:
        plate = client["plate"]
        for field, status in [("refilled", "failed"), ("alternating", "rejected")] * 2:
            outcome = plate.add(field, 5).wait()
            assert outcome.status == status and "returns a copy" in outcome.error
            assert plate.max(field).value == 0
        assert [plate.add("own", 5).wait().status for _ in range(2)] == ["applied"] * 2
        assert [plate.min(field).value for field in ("own", "refilled", "alternating")] == [10] * 3


@pytest.mark.parametrize("mistake", MISTAKES)
def test_an_unchecked_mistake_in_c_ends_the_program_with_its_cause(unchecked, mistake, monkeypatch):
    monkeypatch.setenv("LIVESTEER_CHECK", "1")
    done = subprocess.run([unchecked, mistake], capture_output=True, text=True)
    assert (done.returncode, done.stdout) == (1, "") and MISTAKES[mistake] in done.stderr


def test_with_no_mistake_it_goes_on(unchecked):
    assert run(unchecked, "none", cwd=unchecked.parent, LIVESTEER_CHECK="1") == "went on\n"


@pytest.mark.parametrize("flag", ["-O2", "-fno-automatic"])
def test_a_mistake_in_fortran_has_its_words(tmp_path, flag, monkeypatch):
    monkeypatch.setenv("LIVESTEER_CHECK", "1")
    done = subprocess.run([build_fortran(tmp_path, "mistake", flag)], capture_output=True, text=True)
    assert done.returncode == 1 and "went on" not in done.stdout
    assert "there is no mesh" in done.stdout and "there is no mesh" in done.stderr


def test_no_value_ends_a_fortran_solver(start_cluster, tmp_path):
    solver = build_fortran(tmp_path, "values", "-O2", "-ffpe-trap=overflow")
    with start_cluster(nodes=1, budget=0.5, command=[solver]).connect(timeout=60) as client:
        job = client["job"]
        for name, fitting, too_large in VALUES:
            with pytest.raises(livesteer.BadRequest):
                job.set(**{name: too_large})
            outcome = job.set(**{name: fitting}).wait()
            assert outcome.status == "applied"
            wait_until(lambda outcome=outcome: job.values().step > outcome.step)
        for _ in range(2):
            outcome = job.careless().wait()
            assert outcome.status == "failed" and "depth is left out" in outcome.error
        assert job.careless(depth=3).wait().pieces == 3


def test_a_fortran_solver_goes_on_when_its_binder_fails_a_write(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, command=[build_fortran(tmp_path, "failing_binder")], budget=1.0)
    with cluster.connect(timeout=60) as client:
        assert [client["mud"].add("depth", 1).wait().status for _ in range(2)] == ["applied"] * 2
        assert client["mud"].min("depth").value == 2
        client["device"].set(broken=True).wait()
        refused = client["mud"].add("depth", 1).wait()
        assert refused.status == "rejected" and "the device is busy" in refused.error
        client["device"].set(broken=False).wait()
        assert client["mud"].add("depth", 1).wait().status == "applied"
