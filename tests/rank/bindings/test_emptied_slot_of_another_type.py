"""A solver frees a patch by putting an empty array in its slot of the bound list, which no row then names."""

from __future__ import annotations

import pytest

from tests.support import wait_until
from tests.support.still_solver import start_file


@pytest.mark.parametrize("emptied", ["float32", "float64"])
def test_the_field_is_still_read_and_written(start_cluster, tmp_path, emptied):
    with start_file(start_cluster, "emptied_slot.py", emptied).connect(timeout=60) as run:
        assert run["water"].sum("level").value == 64
        merged = run["job"].set(merge=True).wait().step + 1
        wait_until(lambda: run["job"].values().step > merged)
        assert run["water"].sum("level").value == 64
        assert run["water"].add("level", 1).wait().status == "applied"
        assert run["water"].sum("level").value == 128
