"""The helpers that tests/launch/test_tending.py shares with other tests."""

from __future__ import annotations

import sys

from tests.support import SOLVERS

BRIEF = sys.executable, SOLVERS / "brief.py"
