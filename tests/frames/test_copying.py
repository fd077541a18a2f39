"""Ranks' copies."""

import numpy as np
import pytest

from livesteer._native import stream
from livesteer.frames import copying

MARGIN = 192


def noise(size, seed):
    return np.random.default_rng(seed).integers(0, 256, size, np.uint8)


@pytest.mark.parametrize("skew", [0, 1, 63])
@pytest.mark.parametrize("size", [8, 2048, 2049, 8200])
def test_only_the_target_changes_at_any_alignment(skew, size):
    source, block = noise(size + 5, 1)[5:], noise(size + 2 * MARGIN, 2)
    first, expected = -block.ctypes.data % 64 + skew, block.copy()
    expected[first : first + size] = source
    stream(block[first : first + size], source)
    assert np.array_equal(block, expected)


@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize("view", [np.asarray, np.asfortranarray, np.flipud, lambda it: it[:, ::2], lambda it: it[:3]])
def test_a_whole_array_is_copied_whatever_its_strides(order, view):
    source = view(noise(701 * 803, 1).astype("f4").reshape(701, 803))
    block = np.zeros(source.size + 2, "f4")
    to = block[1:-1].reshape(source.shape, order=order)
    copying.copy(to, source)
    assert np.array_equal(to, source) and block[0] == block[-1] == 0


@pytest.mark.parametrize("width", [3, 803])
def test_listed_rows_are_copied_end_to_end(width):
    source, rows = noise(40 * width, 1).reshape(40, width), np.array([39, 0, 7, 7])
    stream(to := np.zeros((4, width), source.dtype), source, rows)
    assert np.array_equal(to, source[rows])
    for rows[2] in (-1, 40):
        with pytest.raises(IndexError):
            stream(to, source, rows)
    with pytest.raises(ValueError, match="one size"):
        stream(to[:3], source, rows)
