"""Saltmarsh: a synthetic flood model on a quadtree of patches that split, merge and move between ranks.

The solver loads on first use. Stations and gateways import `saltmarsh.views`, and must not pay for Numba.
"""

from importlib import import_module
from typing import TYPE_CHECKING, Any

from saltmarsh.errors import SaltmarshError
from saltmarsh.options import Options

if TYPE_CHECKING:
    from saltmarsh.launcher import launch, run
    from saltmarsh.simulation import Boundary

__all__ = ["Boundary", "Options", "SaltmarshError", "launch", "run"]


def __getattr__(name: str) -> Any:
    if name in ("launch", "run", "Boundary"):
        return getattr(import_module("saltmarsh.simulation" if name == "Boundary" else "saltmarsh.launcher"), name)
    raise AttributeError(f"module 'saltmarsh' has no attribute {name!r}")
