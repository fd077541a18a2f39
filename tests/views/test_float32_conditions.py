import numpy as np
import pytest

from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.stacks import read_field


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a plain number beside float32 values is rounded")
@pytest.mark.parametrize("text", ["h > 1/1000", "min(h, 0.3) > 0.001"])
def test_a_film_is_not_above_its_own_depth(text):
    spec = ObjectSpec("p", "points", domain=(0, 0, 1, 1), fields={"h": Field(dtype="float32")})
    assert not read_field(spec, text, lambda _: np.float32([0.001])).any()
