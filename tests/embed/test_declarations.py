"""What C and Fortran solvers may declare, and how they may be built."""

from __future__ import annotations

import shutil
import subprocess

import pytest

from livesteer import BadRequest, UsageError
from livesteer.embed import declarations
from livesteer.model.params import check_range
from tests.embed.support import HERE, config, run
from tests.support import unmet
from tests.support.embed.contracts import build_fortran


@pytest.fixture
def connect(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))

    def build_and_start(name, *compiler):
        if not shutil.which(compiler[0]):
            pytest.skip(f"it needs {compiler[0]}")
        run(*compiler, HERE / name, *config("--libs"), "-o", "solver", cwd=tmp_path)
        return start_cluster(nodes=1, budget=0.5, command=[str(tmp_path / "solver")]).connect(timeout=60)

    return build_and_start


def declaring(connect, default="[0.0, 0.0, -10.0]", name="rate"):
    return connect("declaring.c", "cc", f'-DDEFAULT="{default}"', f'-DNAME="{name}"', *config("--cflags"))


@pytest.mark.parametrize("default", ["[0.0, 0.0, -10.0]", "[0, 0, -10]"])
def test_a_number_in_c_is_a_float_unless_it_is_declared_otherwise(connect, default):
    with declaring(connect, default=default) as client:
        outcome = client["model"].set(gravity=[0, 0, -9.81]).wait()
        assert outcome.status == "applied", outcome.error


@pytest.mark.parametrize("name", ["rate", "lambda"])
def test_a_command_in_c_may_call_its_argument_anything(connect, name):
    with declaring(connect, name=name) as client:
        assert client["model"].command("relax", **{name: 0.25}).wait().status == "applied"


def test_a_handler_in_c_reads_a_bool_that_only_its_default_declares(connect):
    with declaring(connect) as client:
        outcome = client["model"].command("open", gently=True).wait()
        assert (outcome.status, outcome.pieces) == ("applied", 2), outcome.error


@pytest.mark.parametrize("says", [True, pytest.param(False, marks=unmet("bug 1262: nothing has seen the write"))])
def test_what_a_failed_handler_in_c_has_written_is_put_back(connect, says):
    with connect("spilling.c", "cc", *config("--cflags")) as client:
        outcome = client["water"].command("spill", says=says).wait()
        assert (outcome.status, outcome.changed, client["water"].max("level").value) == ("failed", (), 0)


@pytest.mark.parametrize("language", ["C", "Fortran"])
def test_only_a_handler_with_a_declared_cost_can_be_scheduled_twice_before_it_has_run(connect, language):
    def scheduled(*call):
        return [client.schedule(*call, at_step=it).wait().status for it in (10**7, 2 * 10**7)]

    if language == "C":
        client, owner, names, args = declaring(connect), "model", ("drain", "relax"), {}
    else:
        client, owner = connect("point_sets.f90", "gfortran", *config("--fortran")), "gauges"
        names, args = ("audit", "tally"), {"region": (0, 0, 8, 8)}
    with client:
        assert [scheduled(owner, it, args) for it in names] == [["applied", "applied"], ["applied", "rejected"]]


@pytest.mark.parametrize("build", [("timetable.c", "cc", "--cflags"), ("timetable.f90", "gfortran", "--fortran")])
def test_a_reaction_with_a_declared_cost_admits_a_dense_timetable_before_it_has_run(connect, build):
    def scheduled(name):
        plans = [client.schedule(name, "set", {"angle": it}, at_step=10**7 + it) for it in range(30)]
        return {it.wait().status for it in plans}

    with connect(*build[:2], *config(build[2])) as client:
        assert scheduled("gate") == {"applied"} and "rejected" in scheduled("weir")


def test_fortran_refuses_per_step_at_the_declaration(tmp_path):
    done = subprocess.run([build_fortran(tmp_path, "reacting")], capture_output=True, text=True)
    assert done.returncode and "went on" not in done.stdout and "no longer takes per_step" in done.stderr


SAVING = pytest.mark.parametrize("flag", ["-O2", "-fno-automatic"])


@SAVING
def test_a_point_set_in_fortran_has_only_its_own_ghosts(connect, flag):
    with connect("point_sets.f90", "gfortran", flag, *config("--fortran")) as client:
        assert client["gauges"].sum("level").value == 2


@SAVING
def test_a_handler_in_fortran_may_test_a_region_again(connect, flag):
    with connect("point_sets.f90", "gfortran", flag, *config("--fortran")) as client:
        assert [client["gauges"].tally().wait().pieces for _ in range(2)] == [2, 2]


@pytest.mark.parametrize(
    ("limits", "taken", "refused"),
    [
        ("low = 1e-300, high = 1", 1e-40, 1e-50),
        ("low = -1, high = -1e-300", -1e-40, -1e-50),
        ("low = 0, high = 0.999999999", 0.9999999, 0.999999999),
        ("low = 0.01, high = 0.1", 0.1, 0.11),
        ("low = 0, high = 6.283185307179586, default = 6.283185307179586", 6.283185307179586, 6.2832),
    ],
)
def test_a_float32_takes_no_value_that_rounding_would_carry_out_of_its_range(limits, taken, refused):
    param = declarations.params(f"a = {{type = 'float32', {limits}}}")["a"]
    check_range("a", taken, param.low, param.high)
    declarations.check_holds("float32", "a", param, taken)
    with pytest.raises(BadRequest):
        check_range("a", refused, param.low, param.high)


def test_a_double_that_may_be_too_small_for_a_float32_is_not_read_as_one():
    param = declarations.params("a = {default = 0.5, low = 1e-300, high = 1}")["a"]
    with pytest.raises(UsageError, match="declare it with type = 'float32'"):
        declarations.check_holds("float32", "a", param, 0.5)


def test_a_bool_stays_one_when_the_solver_gives_its_default():
    assert declarations.params("wet = true", [0.0])["wet"].default is False
