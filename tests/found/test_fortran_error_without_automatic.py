"""The Fortran module is built with the solver's flags, and must still say why a call has failed."""

from __future__ import annotations

import shutil

import pytest

from tests.embed.support import config, run

SOLVER = """
program main
  use livesteer
  integer :: stat
  call livesteer_attach()
  call livesteer_set_layout("absent", [0], reshape([0, 0], [2, 1]), reshape([1, 1], [2, 1]), stat)
  print *, livesteer_error()
  call livesteer_close()
end program
"""


@pytest.mark.skipif(not shutil.which("gfortran"), reason="needs gfortran")
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="bug 523: the message is empty, with some compilers")
def test_an_error_has_its_words_under_no_automatic(tmp_path):
    (tmp_path / "solver.f90").write_text(SOLVER)
    run("gfortran", "-fno-automatic", *config("--fortran"), "solver.f90", *config("--libs"), "-o", "it", cwd=tmp_path)
    assert "there is no mesh" in run(str(tmp_path / "it"), cwd=tmp_path)
