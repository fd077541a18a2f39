"""Saltmarsh: a synthetic flood model on a quadtree of patches that split, merge and move between ranks."""

from saltmarsh.errors import SaltmarshError
from saltmarsh.launcher import launch, run
from saltmarsh.options import Options
from saltmarsh.simulation import Boundary

__all__ = ["Boundary", "Options", "SaltmarshError", "launch", "run"]
