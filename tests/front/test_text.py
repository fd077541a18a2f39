"""Arrays as JSON hold exactly their values, whatever their type and layout."""

import json

import numpy as np
import pytest

from livesteer.front import text

WORDS = {"NaN": np.nan, "Infinity": np.inf, "-Infinity": -np.inf}


@pytest.mark.parametrize("dtype", ["?", "i1", "u2", ">i4", "i8", "u8", "f2", "f4", "f8", ">f8"])
@pytest.mark.parametrize("shape", [(0,), (3, 0), (7,), (5, 4, 3), (40_000,), (150, 300), (2, 20_000)])
def test_random_bits_come_back_the_same(dtype, shape):
    random, kind = np.random.default_rng(0), np.dtype(dtype)
    array = random.integers(0, 2 if dtype == "?" else 256, np.prod(shape) * kind.itemsize, "u1").view(kind)
    if kind.kind == "f":
        array[:3] = [np.inf, np.nan, -np.inf][: array.size]
    array = array.reshape(shape[::-1]).T
    for written in (text.to_json({"value": array}), b"".join(text.to_json_slices({"value": array})[0])):
        read = np.array(json.loads(written)["value"], object)
        assert read.shape == shape
        assert [repr(WORDS.get(it, it)) for it in read.flat] == list(map(repr, array.ravel().tolist()))
