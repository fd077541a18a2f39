"""A series' CSV, as a script reads it by its headings."""

import csv

import numpy as np

from livesteer.client.past import Series
from livesteer.wire import api


def test_a_gauge_that_is_named_time_does_not_hide_the_model_time(tmp_path):
    steps, times, values = np.array([7]), np.array([0.5]), np.array([[1.0, 2.0, 3.0]])
    page = api.Series(0, 1, 1, steps, times, [], values, columns=("time", "step", "quay"))
    Series("gauges", [page], None).save(tmp_path / "gauges.csv")
    with (tmp_path / "gauges.csv").open() as file:
        (row,) = csv.DictReader(file)
    assert row == {"reply step": "7", "reply time": "0.5", "time": "1.0", "step": "2.0", "quay": "3.0"}
