"""What a compiler needs to build a solver with Livesteer.

The shim has to name the interpreter that it will start, so it is compiled where it is used: into a folder that a site
shares, or else into the user's cache. It is linked statically, and a finished program needs neither folder.
"""

from __future__ import annotations

import hashlib
import json
import os
import shlex
import shutil
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path

from livesteer.model.errors import SteeringError
from livesteer.model.release import VERSION

HOME = Path(__file__).parent
INCLUDE, FORTRAN, CMAKE = HOME / "include", HOME / "fortran", HOME / "cmake"
_PKG_CONFIG = """prefix=${{pcfiledir}}/../..
fortran=${{prefix}}/include/livesteer.f90
fortran_mpi=${{fortran}} ${{prefix}}/include/livesteer_mpi.f90
Name: livesteer
Description: Look inside and adjust a parallel simulation while it runs
Version: {version}
Cflags: -I${{prefix}}/include
Libs: -L${{prefix}}/lib -llivesteer {libs}
"""


def compiler_flags() -> list[str]:
    return [f"-I{INCLUDE}"]


def linker_flags() -> list[str]:
    return [str(shim_library()), *_system_flags()]


def install(prefix: Path) -> None:
    """Fill a folder from which solvers are built with no Python, by CMake or pkg-config."""
    for source, place in ((INCLUDE, "include"), (FORTRAN, "include"), (CMAKE, "lib/cmake/livesteer")):
        (prefix / place).mkdir(parents=True, exist_ok=True)
        for file in source.iterdir():
            shutil.copyfile(file, prefix / place / file.name)
    _compile(prefix / "lib/liblivesteer.a")
    (prefix / "lib/pkgconfig").mkdir(exist_ok=True)
    libs = shlex.join(_system_flags())
    (prefix / "lib/pkgconfig/livesteer.pc").write_text(_PKG_CONFIG.format(version=VERSION, libs=libs))
    (prefix / "lib/cmake/livesteer/system-flags.txt").write_text(libs)


def shim_library() -> Path:
    sources = [*sorted(HOME.glob("*.c")), INCLUDE / "livesteer.h"]
    made_from = [_compiler(), sys.version, os.uname().machine, *(it.read_bytes() for it in sources)]
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "livesteer"
    library = cache / hashlib.sha256(repr(made_from).encode()).hexdigest()[:16] / "liblivesteer.a"
    if not library.exists():
        _compile(library)
    return library


def _compile(library: Path) -> None:
    library.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=library.parent) as scratch:  # `make -j` asks many times at once
        _run([*_compiler(), "-c", str(HOME / "shim.c"), "-o", f"{scratch}/shim.o"])
        _run(["ar", "rcs", f"{scratch}/{library.name}", f"{scratch}/shim.o"])
        os.replace(f"{scratch}/{library.name}", library)


def _compiler() -> list[str]:
    headers = Path(sysconfig.get_path("include"))
    if not (headers / "Python.h").exists():
        raise SteeringError(f"there is no Python.h in {headers}; install Python's development files (python3-dev)")
    named = _environment() | {"LIBPYTHON": _shared_python()}
    options = [f"-DLIVESTEER_{name}={json.dumps(it, ensure_ascii=False)}" for name, it in named.items()]
    compiler = shlex.split(os.environ.get("CC") or "cc")
    return [*compiler, "-std=gnu99", "-O2", "-fPIC", f"-I{headers}", f"-I{INCLUDE}", *options]


def _environment() -> dict[str, str]:
    """This interpreter, its library, and the folders on PYTHONPATH that packages are installed in, as by a module."""
    folders = [Path(it).absolute() for it in os.environ.get("PYTHONPATH", "").split(os.pathsep) if it]
    installed = [str(it) for it in folders if any(it.glob("*-info")) or HOME.is_relative_to(it / "livesteer")]
    return {"PYTHON": sys.executable, "HOME": f"{sys.base_prefix}:{sys.base_exec_prefix}", "PATH": ":".join(installed)}


def _shared_python() -> str:
    """The path of libpython, which a program opens only once it is steered. It is empty if that is not shared."""
    setting = sysconfig.get_config_var
    name, folder = f"libpython{setting('LDVERSION')}.so", Path(setting("LIBDIR"))
    found = [it for it in (folder / name, folder / (setting("MULTIARCH") or "") / name) if it.exists()]
    return str(found[0].resolve()) if found else ""


def _system_flags() -> list[str]:
    if _shared_python():
        return ["-ldl", "-lm"]
    setting = sysconfig.get_config_var
    name, folder = f"libpython{setting('LDVERSION')}", setting("LIBDIR")
    if not (static := Path(setting("LIBPL")) / f"{name}.a").exists():
        cure = "install Python's development files (python3-dev), or use a Python that was built with --enable-shared"
        raise SteeringError(f"there is no {name} in {folder}; {cure}")
    # Extension modules such as NumPy's find Python's functions in the program itself.
    whole = f"-Wl,--export-dynamic,--whole-archive,{static},--no-whole-archive"
    return [
        whole,
        "-ldl",
        "-lm",
        *shlex.split(" ".join(setting(it) or "" for it in ("LOCALMODLIBS", "LIBS", "SYSLIBS"))),
    ]


def _run(command: list[str]) -> None:
    done = subprocess.run(command, capture_output=True, text=True, errors="replace")
    if done.returncode:
        raise SteeringError(f"{shlex.join(command)} failed:\n{done.stderr}")
