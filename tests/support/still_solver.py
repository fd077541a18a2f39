"""One-rank solvers, for tests of what clients see."""

from __future__ import annotations

import subprocess
import sys
import textwrap
from collections.abc import Callable
from pathlib import Path
from typing import Any

from livesteer.launch import LocalCluster
from tests.support import SOLVERS


def start_solver(
    start_cluster: Callable[..., LocalCluster], folder: Path, declarations: str, **options: Any
) -> LocalCluster:
    """`declarations` may use the names of tests/solvers/still.py. A solver with any logic gets a file of its own."""
    (path := folder / "declarations.py").write_text(textwrap.dedent(declarations))
    return start_file(start_cluster, "still.py", path, **options)


def start_file(start_cluster: Callable[..., LocalCluster], name: str, *words: object, **options: Any) -> LocalCluster:
    """Runs a program of tests/solvers on one rank."""
    command = [sys.executable, SOLVERS / name, *map(str, words)]
    return start_cluster(command=command, **{"nodes": 1, "ranks": 1, "budget": 0.5, **options})


def shell(cluster: LocalCluster, *words: Any, **options: Any) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "livesteer", *map(str, words), "--dir", str(cluster.folder), "--timeout", "60"]
    return subprocess.run(command, capture_output=True, text=True, timeout=180, **options)
