"""A rank's first write to a field shows whether its function undoes writes. Among thousands, some rank's always is."""

import tracemalloc

import numpy as np
import pytest

from livesteer.rank.bindings.binding import Function, Unusable

ROWS = np.array([4, 1, -1])


@pytest.mark.parametrize("shape", [(6,), (6, 2), (6, 3, 3)])
@pytest.mark.parametrize("changed", ROWS)
@pytest.mark.parametrize("refills", [False, True])
def test_a_change_in_any_one_row_settles_it(shape, changed, refills):
    array = np.zeros(shape)
    binding = Function(lambda: np.multiply(array, not refills, out=array))
    finish = binding.begin_write(array, ROWS)
    finish()
    assert binding.writes_may_fail  # nothing has changed yet
    array[changed] = 1
    if refills:
        with pytest.raises(Unusable, match="returns a copy"):
            finish()
    else:
        finish()
    assert binding.writes_may_fail == refills


def test_it_copies_no_patches():
    array = np.zeros((200, 32, 32))
    binding = Function(lambda: array)
    tracemalloc.start()
    try:
        finish = binding.begin_write(array, np.arange(200))
        array += 1
        finish()
        assert tracemalloc.get_traced_memory()[1] < array.nbytes / 10 and not binding.writes_may_fail
    finally:
        tracemalloc.stop()
