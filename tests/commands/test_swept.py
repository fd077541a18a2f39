"""The kernel that keeps what a write of a number overwrites."""

import numpy as np
import pytest

from livesteer.commands import swept
from livesteer.commands.swept import Swept


def laid_out(values, random):
    """The same values with their axes in any order in memory, perhaps with gaps, as a stack or as a list."""
    order = random.permutation(values.ndim)
    memory = np.empty([size * int(random.integers(1, 3)) for size in np.take(values.shape, order)], values.dtype)
    array = memory.transpose(np.argsort(order))
    array = array[tuple([slice(None, None, has // size) for has, size in zip(array.shape, values.shape, strict=True)])]
    array[...] = values
    return list(array) if random.random() < 0.5 else array


@pytest.mark.parametrize("seed", range(60))
def test_what_is_saved_restores_a_field_that_has_moved_to_any_other_layout(seed):
    random = np.random.default_rng(seed)
    dim, ghosts, dtype = int(random.integers(2, 4)), int(random.integers(2)), np.dtype(random.choice(["f4", "f8"]))
    before = random.random((5, *[4 + 2 * ghosts] * dim)).astype(dtype)
    rows, cuts = random.permutation(5)[:3], np.zeros((3, 8), np.int64)
    for axis in range(dim):
        cuts[:, 2 + 2 * axis] = random.choice([0, 0, 1, 2], 3)
        cuts[:, 3 + 2 * axis] = random.choice([3, 4, 4], 3)
    box = Swept(rows, cuts.tobytes(), ghosts, dtype)
    kept = box.read(written := laid_out(before, random))
    box.sweep(written, swept.SET, -1.0)
    assert (np.array(written) == -1).sum() == len(kept)
    box.write(moved := laid_out(np.array(written), random), kept)
    np.testing.assert_array_equal(np.array(moved), before)
    with pytest.raises(IndexError):
        box.write(moved, kept[:-1])
