"""A site builds the library once, and its users then need no Python to build a solver."""

import shlex

import pytest

from livesteer.model.release import VERSION
from tests.embed.support import EXAMPLES, HERE, SYSTEM_PATH, config, run

PROJECT = "cmake_minimum_required(VERSION 3.19)\nproject(asking C)\nfind_package(livesteer {} REQUIRED)"


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    """It is moved, as a package's files are."""
    folder = tmp_path_factory.mktemp("site")
    config("--install", str(folder / "staged"))
    return (folder / "staged").rename(folder / "prefix")


def test_pkg_config_builds_c_and_fortran(prefix, tmp_path):
    def ask(*options):
        return shlex.split(
            run("pkg-config", *options, "livesteer", cwd=HERE, PKG_CONFIG_PATH=f"{prefix}/lib/pkgconfig")
        )

    assert ask("--modversion") == [VERSION]
    run("cc", HERE / "unchecked.c", *ask("--cflags", "--libs"), "-o", "solver", cwd=tmp_path)
    assert run("./solver", "none", cwd=tmp_path, LIVESTEER_CHECK="1") == "went on\n"
    sources = *ask("--variable=fortran_mpi"), EXAMPLES / "fortran/pond.f90"
    run("mpifort", *sources, *ask("--libs"), "-o", "pond", cwd=tmp_path, PATH=SYSTEM_PATH)
    run("./pond", 3, cwd=tmp_path)


def test_cmake_builds_with_no_livesteer_on_the_path(prefix, tmp_path):
    run("cmake", EXAMPLES / "fortran", cwd=tmp_path, PATH=SYSTEM_PATH, CMAKE_PREFIX_PATH=str(prefix))
    run("cmake", "--build", ".", cwd=tmp_path, PATH=SYSTEM_PATH)
    assert "LIVESTEER_PROGRAM" not in (tmp_path / "CMakeCache.txt").read_text()
    run("./pond", 3, cwd=tmp_path, LIVESTEER_CHECK="1")


@pytest.mark.parametrize("wanted", ["0.2", f"{VERSION} EXACT", "99", f"0.1...<{VERSION}"])
def test_cmake_knows_the_version(tmp_path, wanted):
    (tmp_path / "CMakeLists.txt").write_text(PROJECT.format(wanted))
    words = "cmake", ".", f"-Dlivesteer_DIR={config('--cmake-dir')[0]}"
    if wanted.startswith(("0.2", VERSION)):
        run(*words, cwd=tmp_path)
    else:
        with pytest.raises(AssertionError, match=f"version: {VERSION}"):
            run(*words, cwd=tmp_path)
