"""A compiled solver that nobody steers starts no Python, and computes what it would with one."""

import pytest

from tests.embed.support import HERE, STRICT, config, run


@pytest.fixture(scope="module")
def solver(tmp_path_factory):
    folder = tmp_path_factory.mktemp("unsteered")
    run("mpicc", *STRICT, HERE / "unsteered.c", *config(), "-o", "solver", cwd=folder)
    return folder / "solver"


@pytest.fixture
def solve(solver, tmp_path):
    def output(*words, **env):
        """What it has printed, and whether it has started Python."""
        printed, _, how = run("mpiexec", "-n", 2, solver, *words, cwd=tmp_path, **env).rpartition("\n")
        return printed, how == "with Python"

    return output


def test_its_values_and_reductions_are_the_librarys_own(solve, solver):
    (alone, has_python), checked = solve(), solve(LIVESTEER_CHECK="1")
    assert not has_python and checked == (alone, True) and "\n2: 0x1.2492492492492p-2 -1 1 -inf 2 3\n" in alone
    assert "python" not in run("ldd", solver, cwd=HERE).replace("lib/python", "")


def test_its_checkpoint_resumes_with_or_without_python(solve):
    solve("first")
    solve("pythons", LIVESTEER_CHECK="1")
    expected, has_python = solve("out", "pythons")
    assert has_python and "\n5: " in expected
    assert solve("out", "first") == (expected, False)
    assert solve("out", "first", LIVESTEER_CHECK="1") == (expected, True)


def test_a_steered_run_goes_on_from_its_checkpoint(solve, solver, start_cluster, tmp_path):
    solve("first")
    cluster = start_cluster(nodes=1, command=["mpiexec", "-n", "2", solver, tmp_path / "out", tmp_path / "first"])
    cluster.wait_simulation()
    assert solve("out", "first")[0] in cluster.output("simulation")
    with cluster.connect(timeout=60) as client:
        reply = client["job"].values()
    assert (reply.step, reply.value["count"], reply.value["given"]) == (5, 5, 1 / 3)


@pytest.mark.parametrize("length", [10, 23, 100, -22, -1])
def test_a_checkpoint_that_is_cut_short_is_refused(solve, tmp_path, length):
    solve("first")
    (tmp_path / "short").write_bytes((tmp_path / "first").read_bytes()[:length])
    with pytest.raises(AssertionError, match=r"bytes that checkpoint\(\) returned"):
        solve("out", "short")


def test_python_answers_what_the_shim_cannot(solve):
    printed, has_python = solve("out", "", "zone")
    assert has_python and printed.endswith("\n1 0") and printed == solve("out", "", "zone", LIVESTEER_CHECK="1")[0]


def test_one_rank_that_needs_python_starts_it_on_all(solver, tmp_path):
    checked = ["-n", 1, "env", "LIVESTEER_CHECK=1", solver]
    assert run("mpiexec", "-n", 1, solver, ":", *checked, cwd=tmp_path).endswith("with Python")
