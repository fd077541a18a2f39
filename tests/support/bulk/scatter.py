"""The helpers that tests/bulk/test_scatter.py shares with other tests."""

import numpy as np

SMALL = ["--patches", "64", "--patch-size", "8", "--regrid-every", "1000000000"]
OWN_CORES = {"shared_cores": False}


def rain(seed):
    return np.random.default_rng(seed).uniform(0, 50, (400, 600))


def assert_holds(water, array):
    got = water.gather("inflow")
    low, high = got.edges()
    x, y = (low[:, [n]] + (np.arange(8) + 0.5) / 8 * (high - low)[:, [n]] for n in (0, 1))
    rows, columns = (np.floor(at / 20 + 1e-9).astype(int) for at in (y, x))
    assert (got.value == array[rows[:, :, None], columns[:, None, :]]).mean() > 0.95  # a centre may be on an edge
    assert np.isin(got.value, array).all()
