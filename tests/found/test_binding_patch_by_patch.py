"""A Fortran solver that binds its patches one by one, each to its current array, before every boundary."""

from __future__ import annotations

import shutil
import time

import pytest

from tests.embed.support import config, run

pytestmark = pytest.mark.skipif(not shutil.which("gfortran"), reason="it needs gfortran")

SOLVER = """
program solver
  use livesteer
  use iso_c_binding
  implicit none
  type patch
    type(c_ptr) :: at
    real(c_double), pointer :: h(:, :)
  end type
  type(patch) :: q(2), old(2)
  integer :: step, i, k

  call livesteer_attach()
  call livesteer_mesh("water", [0d0, 0d0, 8d0, 4d0], [8, 4], "h = 'm'", ratios=[2])
  call livesteer_set_layout("water", [0, 1], reshape([0, 0, 8, 0], [2, 2]), reshape([4, 4, 12, 4], [2, 2]))
  do i = 1, 2
    call make(i)
    call livesteer_bind("water", "h", q(i)%h, patch=i)
  end do
  do step = 1, 1000000
    call execute_command_line("sleep 0.01")
    call livesteer_writing()
    if (step > 5) then
{advance}
    end if
    call livesteer_apply(step, 1d0*step)
    call livesteer_publish(step, 1d0*step)
  end do
contains
  subroutine make(i)
    integer, intent(in) :: i
    old(i) = q(i)
    call livesteer_allocate(LIVESTEER_FLOAT64, [4, 4], q(i)%at)
    call c_f_pointer(q(i)%at, q(i)%h, [4, 4])
    q(i)%h = 0
  end subroutine
end program
"""
RENEWED = """
      do i = 1, 2
        call make(i)
        q(i)%h = old(i)%h + 1
        call livesteer_bind("water", "h", q(i)%h, patch=i)
        {}
      end do
      {}
"""
SUBCYCLED = """
      q(1)%h = q(1)%h + 1
      call livesteer_bind("water", "h", q(1)%h, patch=1)
      do k = 1, 2
        q(2)%h = q(2)%h + 0.5
        if (k >= {}) call livesteer_bind("water", "h", q(2)%h, patch=2)
      end do
"""
RENEWED_SUBSTEPS = """
      q(1)%h = q(1)%h + 1
      call livesteer_bind("water", "h", q(1)%h, patch=1)
      do k = 1, 2
        call make(2)
        q(2)%h = old(2)%h + 0.5
        {}
        call livesteer_bind("water", "h", q(2)%h, patch=2)
      end do
"""


@pytest.mark.parametrize(
    "advance",
    [
        RENEWED.format("", "call livesteer_release(old(1)%at); call livesteer_release(old(2)%at)"),
        RENEWED.format("call livesteer_release(old(i)%at)", ""),
        SUBCYCLED.format(2),
        SUBCYCLED.format(1),
        RENEWED_SUBSTEPS.format(""),
        RENEWED_SUBSTEPS.format("call livesteer_release(old(2)%at)"),
    ],
    ids=[
        "released_afterwards",
        "released_in_turn",
        "bound_once_a_step",
        "bound_at_each_substep",
        "moved",
        "moved_and_released",
    ],
)
def test_a_field_whose_patches_were_all_bound_is_served(start_cluster, tmp_path, monkeypatch, advance):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    (tmp_path / "solver.f90").write_text(SOLVER.format(advance=advance))
    run("gfortran", *config("--fortran"), "solver.f90", *config("--libs"), "-o", "solver", cwd=tmp_path)
    with start_cluster(nodes=1, budget=0.5, command=[str(tmp_path / "solver")]).connect(timeout=60) as client:
        while (client.status().step or 0) < 20:
            time.sleep(0.05)
        outcome = client["water"].add("h", 1000.0).wait()
        assert outcome.status == "applied", outcome.error
        reply = client["water"].min("h")
        assert reply.value == 1000 + reply.step - 5
