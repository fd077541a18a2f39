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


@pytest.mark.parametrize("width", [1, 3, 1296, 40_001])
def test_only_owned_rows_need_be_copied_and_their_digest_is_the_same_with_no_copy(width):
    source, owned = noise(40 * width, 1).reshape(40, width), noise(40, 2) > 60
    found = copying.copy(to := np.zeros_like(source), source, owned, digests=True)
    assert np.array_equal(to[owned], source[owned]) and found == copying.digest(source, owned)
    assert to.nbytes < 1 << 18 or not to[~owned].any()


@pytest.mark.parametrize("dtype", ["f8", "u1"])
@pytest.mark.parametrize("shape", [(6,), (6, 3), (6, 8, 9), (6, 700)])
def test_a_digest_shows_a_change_or_a_move_in_any_owned_row_and_in_no_other(dtype, shape):
    array, owned = np.ones(shape, dtype), bytes([1, 1, 0, 1, 1, 1])
    expected, found = copying.digest(array, owned), set()
    for cell in np.ndindex(shape):
        changed = array.copy()
        changed[cell] += 1
        assert (copying.digest(changed, owned) == expected) == (cell[0] == 2)
        assert copying.digest(np.asfortranarray(changed), b"") != copying.digest(np.asfortranarray(array), b"")
        found.add(copying.digest(changed, b""))
    assert len(found) == array.size
    with pytest.raises(ValueError, match="a flag for each row"):
        copying.digest(array, owned[1:])
