"""The helpers that tests/embed/test_contracts.py shares with other tests."""

from __future__ import annotations

from tests.embed.support import HERE, config, run


def build_fortran(folder, name, *flags):
    run("gfortran", *flags, *config("--fortran"), HERE / f"{name}.f90", *config("--libs"), "-o", name, cwd=folder)
    return str(folder / name)
