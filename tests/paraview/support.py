"""conda-forge's pvpython, which `make paraview` installs. To test another, name it in LIVESTEER_TEST_PVPYTHON."""

import os
from pathlib import Path

import pytest

from tests.support import ROOT

PVPYTHON = Path(os.environ.get("LIVESTEER_TEST_PVPYTHON") or ROOT / ".tools/paraview/bin/pvpython")
needs_paraview = pytest.mark.skipif(not PVPYTHON.exists(), reason="ParaView needs conda-forge")
