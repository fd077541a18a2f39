"""After SIGTERM to `livesteer run`, a Python job script doesn't start its next line, however it waits."""

from __future__ import annotations

import pytest

from tests.found.test_python_driver_under_the_launcher import RUN, end, site  # noqa: F401
from tests.found.test_scripts_under_the_launcher import SAVED, bug, events

DRIVERS = {
    "plainly": RUN,
    "with numpy": f"import os; os.environ['OPENBLAS_NUM_THREADS'] = '2'; import numpy; {RUN}",
    "with a timeout": RUN.replace("check=True", "timeout=3600"),
}
WAYS = [
    "plainly",
    bug(428, "NumPy's idle threads, on several cores, keep a driver from being paused", "with numpy", strict=False),
    bug(428, "a driver that polls its solver is not paused", "with a timeout", strict=False),
]


@pytest.mark.parametrize("way", WAYS)
def test_its_next_line_never_starts(site, way):  # noqa: F811
    end(site, "python", f"{DRIVERS[way]}; open('events', 'a').write('next')")
    assert events(site) == SAVED
