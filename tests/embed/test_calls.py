"""The rest of the interface. The programs check their own errors and arguments, and a client checks their arrays."""

from __future__ import annotations

import numpy as np
import pytest

import livesteer
from tests.embed.support import HERE, STRICT, config, run


def check_age(client, mesh="cube", field="age"):
    """The program writes the step to every cell. The cube is in memory that is read in place."""
    for _ in range(20):
        reply = client[mesh].window(field, shape=(2, 4))
        assert (reply.value == reply.step).all()


@pytest.mark.parametrize("lane", ["", "boundary"])
def test_cpp(start_cluster, tmp_path, monkeypatch, lane):
    monkeypatch.setenv("LIVESTEER_LANE", lane)
    run("c++", *STRICT, "-Wextra", "-pedantic", "-pthread", HERE / "calls.cpp", *config(), "-o", "calls", cwd=tmp_path)
    cluster = start_cluster(nodes=1, command=[str(tmp_path / "calls")])
    with cluster.connect(timeout=60) as client:
        flat = client["flat"]
        assert flat.window("block", shape=(2, 4)).value.tolist() == [[0, 2, 3, 4], [1, 5, 6, 7]]
        assert np.array_equal(client["cube"].window("flipped", shape=(2, 4), offset=0.5).value.ravel(), range(8, 16))
        assert client["floats"].values("track").value.tolist() == [[0, 1, 2, 3], [4, 5, 6, 7]]
        assert client["none"].max("a").value is None
        check_age(client)
        check_age(client, "moving")
        check_age(client, "moving", "still")

        assert flat.note(text="æ 'x'", whole=2**60 + 1, numbers=[1, 2, 3]).wait().pieces == 42
        with pytest.raises(livesteer.BadRequest, match="room for 15"):
            flat.note(text="x" * 16, whole=0, numbers=[1])
        flat.add("block", 1e307).wait()
        for _ in range(20):  # This overflows inside the library, where the solver's traps must not fire.
            flat.add("block", 9e307)
        client["physics"].set(g=9.81, stop=True)
        cluster.wait_simulation()
        assert client["physics"].values().value == {"order": 2, "g": 9.81, "reactions": 1, "stop": True}


@pytest.mark.parametrize("assigning", ["-frealloc-lhs", "-fno-realloc-lhs"])
def test_fortran(start_cluster, tmp_path, assigning):
    flags = [
        *STRICT,
        assigning,
        "-Wno-unused-function",
        "-std=f2018",
        "-fcheck=bounds",
        "-ffpe-trap=invalid,zero,overflow",
    ]
    run("gfortran", *flags, *config("--fortran"), HERE / "calls.f90", *config("--libs"), "-o", "calls", cwd=tmp_path)
    cluster = start_cluster(nodes=1, command=[str(tmp_path / "calls")])
    with cluster.connect(timeout=60) as client:
        flat = client["flat"]
        assert flat.window("a", shape=(2, 4)).value.tolist() == [[0, 1, 2, 3], [4, 5, 6, 7]]
        assert flat.max("a").value == 7
        assert client["dust"].layout().value["position"].tolist() == [[3, 1]]
        assert client["floats"].values("track").value.tolist() == [[11, 12], [5, 6]]
        check_age(client)
        assert flat.note(whole=5, text="a 'b'", region=[2, 0, 4, 2]).wait().pieces == 5
        with pytest.raises(livesteer.BadRequest, match="at most 2147483647"):
            flat.note(whole=2**40)
        client["physics"].set(stop=True)
        cluster.wait_simulation()
