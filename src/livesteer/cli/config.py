"""`livesteer config`: the flags with which to build a solver in C, C++ or Fortran."""

from __future__ import annotations

import shlex
from pathlib import Path

import click

from livesteer.embed import flags


@click.command()
@click.option("--cflags", is_flag=True, help="For compiling C or C++.")
@click.option("--fortran", is_flag=True, help="The source of the module `livesteer`, to compile before your own.")
@click.option("--fortran-mpi", is_flag=True, help="That, and the source of the module `livesteer_mpi`.")
@click.option("--libs", is_flag=True, help="For linking. They go after your own files.")
@click.option("--cmake-dir", is_flag=True, help="The value of livesteer_DIR, for find_package(livesteer).")
@click.option(
    "--install",
    type=click.Path(file_okay=False, path_type=Path),
    help="Build the library into this folder, with its headers and its files for CMake and pkg-config.",
)
def config(cflags: bool, fortran: bool, fortran_mpi: bool, libs: bool, cmake_dir: bool, install: Path | None) -> None:
    """Print the flags that build a C, C++ or Fortran solver. By default, --cflags and --libs.

    \b
    mpicc model.c $(livesteer config)
    mpifort $(livesteer config --fortran-mpi) model.f90 $(livesteer config --libs)
    """
    if install:
        return flags.install(install)
    if cmake_dir:
        return click.echo(flags.CMAKE)
    if not (cflags or fortran or fortran_mpi or libs):
        cflags = libs = True
    modules = ["livesteer"] * (fortran or fortran_mpi) + ["livesteer_mpi"] * fortran_mpi
    words = flags.compiler_flags() * cflags + [str(flags.FORTRAN / f"{name}.f90") for name in modules]
    click.echo(shlex.join(words + (flags.linker_flags() if libs else [])))


COMMANDS = [config]
