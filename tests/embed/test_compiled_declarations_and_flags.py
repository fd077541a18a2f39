"""What C and Fortran solvers may declare, and how they may be built."""

from __future__ import annotations

import shutil

import pytest

from tests.embed.support import config, run

DECLARING = """
#include <livesteer.h>
#include <stdio.h>
#include <unistd.h>

static int64_t handler(void *data) { return 1; }

int main(void) {
    if (livesteer_attach(NULL, NULL, 0, NULL) ||
        livesteer_parameters("model", "gravity = {type = 'array', default = DEFAULT}", 0, NULL, NULL) ||
        livesteer_command("model", "relax", "NAME = 0.5", NULL, handler, NULL, NULL))
        return puts(livesteer_error()), 1;
    for (int step = 1; !livesteer_apply(step, step) && !livesteer_publish(step, step); step++) usleep(10000);
}
"""
POINTS = """
program solver
  use livesteer
  implicit none
  real(8), target :: positions(2, 2) = 1, charge(2) = 1, level(2) = 1
  integer :: step

  call livesteer_attach()
  call livesteer_points("dust", [0d0, 0d0, 8d0, 8d0], "charge = 'C'")
  call livesteer_set_rows("dust", [1_8, 2_8], positions, ghost=[.false., .true.])
  call livesteer_binder("dust", bind_fields)
  call livesteer_points("gauges", [0d0, 0d0, 8d0, 8d0], "level = 'm'")
  call livesteer_set_rows("gauges", [1_8, 2_8], positions)
  call livesteer_binder("gauges", bind_fields)
  call livesteer_command("gauges", "tally", "region = {type = 'region'}", tally)
  do step = 1, 1000000
    call execute_command_line("sleep 0.01")
    call livesteer_apply(step, 1d0*step)
    call livesteer_publish(step, 1d0*step)
  end do
contains
  integer function bind_fields()
    call livesteer_bind("dust", "charge", charge)
    call livesteer_bind("gauges", "level", level)
    bind_fields = 0
  end function

  integer function tally()
    logical :: inside(2)
    call livesteer_contains(LIVESTEER_ARGUMENTS, "region", positions, inside)
    tally = count(inside)
  end function
end program
"""


@pytest.fixture
def connect(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))

    def build_and_start(name, source, *compiler):
        if not shutil.which(compiler[0]):
            pytest.skip(f"it needs {compiler[0]}")
        (tmp_path / name).write_text(source)
        run(*compiler, name, *config("--libs"), "-o", "solver", cwd=tmp_path)
        return start_cluster(nodes=1, budget=0.5, command=[str(tmp_path / "solver")]).connect(timeout=60)

    return build_and_start


def declaring(connect, default="[0.0, 0.0, -10.0]", name="rate"):
    return connect("solver.c", DECLARING.replace("DEFAULT", default).replace("NAME", name), "cc", *config("--cflags"))


@pytest.mark.parametrize("default", ["[0.0, 0.0, -10.0]", "[0, 0, -10]"])
def test_a_number_in_c_is_a_float_unless_it_is_declared_otherwise(connect, default):
    with declaring(connect, default=default) as client:
        outcome = client["model"].set(gravity=[0, 0, -9.81]).wait()
        assert outcome.status == "applied", outcome.error


@pytest.mark.parametrize("name", ["rate", "lambda"])
def test_a_command_in_c_may_call_its_argument_anything(connect, name):
    with declaring(connect, name=name) as client:
        assert client["model"].command("relax", **{name: 0.25}).wait().status == "applied"


SAVING = pytest.mark.parametrize("flag", ["-O2", "-fno-automatic"])


@SAVING
def test_a_point_set_in_fortran_has_only_its_own_ghosts(connect, flag):
    with connect("solver.f90", POINTS, "gfortran", flag, *config("--fortran")) as client:
        assert client["gauges"].sum("level").value == 2


@SAVING
def test_a_handler_in_fortran_may_test_a_region_again(connect, flag):
    with connect("solver.f90", POINTS, "gfortran", flag, *config("--fortran")) as client:
        assert [client["gauges"].tally().wait().pieces for _ in range(2)] == [2, 2]
