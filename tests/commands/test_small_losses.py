"""A write that loses a part of its input says so, however small the part."""

import numpy as np
import pytest

from tests.commands.staging import one_patch, write
from tests.support import unmet

LOST = [0.02, pytest.param(0.005, marks=unmet("bug 708: a loss under 1% is not reported"))]


@pytest.mark.parametrize("lost", LOST)
def test_a_scatter_keeps_its_integral_or_reports_what_its_edge_has_lost(lost):
    cells, east = np.zeros((10, 10)), 500 / (1 - lost)
    _, short = write(*one_patch(cells), "scatter", field="f", values=np.ones((50, 50)), region=(0, 0, east, 1000))
    assert short or cells.sum() * 100**2 == pytest.approx(east * 1000)


@pytest.mark.parametrize("lost", LOST)
def test_an_add_arrives_whole_or_reports_what_rounding_has_lost(lost):
    cells = np.full((10, 10), 1024, np.float32)
    value = float(np.spacing(cells[0, 0])) / (1 - lost)
    _, short = write(*one_patch(cells), "add", field="f", value=value, region=(0, 0, 1000, 1000))
    assert short or float((cells - 1024).mean()) == pytest.approx(value)
