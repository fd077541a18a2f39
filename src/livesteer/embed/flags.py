"""What a compiler needs to build a solver with Livesteer.

The shim has to name the interpreter that it will start, so it is compiled where it is used, into the user's cache.
It is linked statically, and a finished program doesn't need the cache.
"""

from __future__ import annotations

import hashlib
import json
import os
import shlex
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path

from livesteer.model.errors import SteeringError

HOME = Path(__file__).parent
INCLUDE, FORTRAN, CMAKE = HOME / "include", HOME / "fortran", HOME / "cmake"


def compiler_flags() -> list[str]:
    return [f"-I{INCLUDE}"]


def linker_flags() -> list[str]:
    return [str(shim_library()), *_python_flags(), "-lm"]


def shim_library() -> Path:
    headers = Path(sysconfig.get_path("include"))
    if not (headers / "Python.h").exists():
        raise SteeringError(f"there is no Python.h in {headers}; install Python's development files (python3-dev)")
    options = ["-std=c99", "-O2", "-fPIC", f"-I{headers}", f"-I{INCLUDE}"]
    options += [f"-DLIVESTEER_{name}={json.dumps(it, ensure_ascii=False)}" for name, it in _environment().items()]
    compiler, sources = shlex.split(os.environ.get("CC") or "cc"), (HOME / "shim.c", INCLUDE / "livesteer.h")
    made_from = [compiler, options, sys.version, os.uname().machine, *(it.read_bytes() for it in sources)]
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "livesteer"
    library = cache / hashlib.sha256(repr(made_from).encode()).hexdigest()[:16] / "liblivesteer.a"
    if not library.exists():
        library.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=library.parent) as scratch:  # `make -j` asks many times at once
            _run([*compiler, *options, "-c", str(sources[0]), "-o", f"{scratch}/shim.o"])
            _run(["ar", "rcs", f"{scratch}/{library.name}", f"{scratch}/shim.o"])
            os.replace(f"{scratch}/{library.name}", library)
    return library


def _environment() -> dict[str, str]:
    """This interpreter, its library, and the folders on PYTHONPATH that packages are installed in, as by a module."""
    folders = [Path(it).absolute() for it in os.environ.get("PYTHONPATH", "").split(os.pathsep) if it]
    installed = [str(it) for it in folders if any(it.glob("*-info")) or HOME.is_relative_to(it / "livesteer")]
    return {"PYTHON": sys.executable, "HOME": f"{sys.base_prefix}:{sys.base_exec_prefix}", "PATH": ":".join(installed)}


def _python_flags() -> list[str]:
    setting = sysconfig.get_config_var
    name, folder = f"libpython{setting('LDVERSION')}", Path(setting("LIBDIR"))
    for shared in (folder / f"{name}.so", folder / (setting("MULTIARCH") or "") / f"{name}.so"):
        if shared.exists():
            return [str(shared), f"-Wl,-rpath,{shared.parent}"]
    if not (static := Path(setting("LIBPL")) / f"{name}.a").exists():
        cure = "install Python's development files (python3-dev), or use a Python that was built with --enable-shared"
        raise SteeringError(f"there is no {name} in {folder}; {cure}")
    # Extension modules such as NumPy's find Python's functions in the program itself.
    whole = f"-Wl,--export-dynamic,--whole-archive,{static},--no-whole-archive"
    return [whole, *shlex.split(" ".join(setting(it) or "" for it in ("LOCALMODLIBS", "LIBS", "SYSLIBS")))]


def _run(command: list[str]) -> None:
    done = subprocess.run(command, capture_output=True, text=True, errors="replace")
    if done.returncode:
        raise SteeringError(f"{shlex.join(command)} failed:\n{done.stderr}")
