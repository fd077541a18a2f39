"""Compiles the kernels into src/livesteer, if a source has changed. Installing runs this, and so does `make native`."""

from __future__ import annotations

import os
import shlex
import subprocess
import sys
import sysconfig
from pathlib import Path

HERE = Path(__file__).resolve().parent
TARGET = HERE.parent / "src" / "livesteer" / f"_native{sysconfig.get_config_var('EXT_SUFFIX')}"
# With no fused multiply-adds and no flags for this CPU, every node of a cluster runs it and gets the same bits.
FLAGS = ["-std=gnu11", "-O3", "-ffp-contract=off", "-fwrapv", "-fno-strict-aliasing", "-fvisibility=hidden", "-Wall"]
FLAGS += ["-fno-math-errno"]  # so that square roots are vectorised
NEEDS = "Livesteer needs a C compiler and Python's headers: on Debian or Ubuntu, apt install gcc python3-dev"


def build(force: bool = False) -> Path:
    newest = max(path.stat().st_mtime for pattern in ("*.[ch]", "build.py") for path in HERE.glob(pattern))
    if not force and TARGET.exists() and TARGET.stat().st_mtime >= newest:
        return TARGET
    draft = TARGET.with_name(f"_draft{os.getpid()}.so")  # running processes have the old one mapped
    command = [*shlex.split(os.environ.get("CC", "cc")), *shlex.split(os.environ.get("CFLAGS", "")), *FLAGS]
    command += ["-shared", "-fPIC", "-I", sysconfig.get_path("include"), *map(str, sorted(HERE.glob("*.c")))]
    try:
        subprocess.run([*command, "-lm", "-o", str(draft)], check=True)
    except (OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"cannot compile the kernels ({type(error).__name__}). {NEEDS}")
    return draft.replace(TARGET)


if __name__ == "__main__":
    build()
