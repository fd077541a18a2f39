"""Ranks' copies."""

import numpy as np
import pytest

from livesteer._native import copy_rows
from livesteer.frames import copying

MARGIN = 192


def noise(size, seed):
    return np.random.default_rng(seed).integers(0, 256, size, np.uint8)


@pytest.mark.parametrize("skew", [0, 1, 63])
@pytest.mark.parametrize("row_bytes", [8, 2048, 2049, 8200])
def test_only_the_chosen_rows_change_at_any_alignment(skew, row_bytes):
    source, block = noise(40 * row_bytes + 5, 1)[5:].reshape(40, -1), noise(40 * row_bytes + 2 * MARGIN, 2)
    first, chosen, expected = -block.ctypes.data % 64 + skew, noise(40, 3) < 128, block.copy()
    chosen[[0, -1]] = True
    expected[first : first + source.size].reshape(40, -1)[chosen] = source[chosen]
    copy_rows(block[first : first + source.size].reshape(40, -1), source, chosen)
    assert np.array_equal(block, expected)


@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize("view", [np.asarray, np.asfortranarray, np.flipud, lambda it: it[:, ::2], lambda it: it[:3]])
def test_a_whole_array_is_copied_whatever_its_strides(order, view):
    source = view(noise(701 * 803, 1).astype("f4").reshape(701, 803))
    block = np.zeros(source.size + 2, "f4")
    to = block[1:-1].reshape(source.shape, order=order)
    copying.copy(to, source)
    assert np.array_equal(to, source) and block[0] == block[-1] == 0
