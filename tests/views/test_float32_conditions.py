"""A float32 that was set to a number equals it, however the two are spelled."""

import numpy as np
import pytest

from livesteer.export.contours import contours
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.stacks import read_field

SPEC = ObjectSpec("p", "points", domain=(0, 0, 1, 1), fields={"h": Field(dtype="float32"), "wide": Field()})
DEPTHS = np.array([0, 0.001, 0.002, 0.3, 0.7])


def values(text):
    return read_field(SPEC, text, lambda name: DEPTHS.astype(SPEC.fields[name].dtype))


@pytest.mark.parametrize("sign", ["<", "<=", "==", "!=", ">=", ">"])
@pytest.mark.parametrize(
    "number", ["0.001", "1/1000", "10**-3", "max(0.001, 0)", "0.3", "3/10", "where(wide > 0.5, 1, 0.001)"]
)
@pytest.mark.parametrize(
    "term", ["h", "abs(h)", "min(h, 0.3)", "max(1/1000, h)", "where(h > 0.5, 0.3, h)", "min(h, where(wide > 0, 1, 2))"]
)
def test_a_comparison_gives_what_it_would_in_float64(term, number, sign):
    for text in (f"{term} {sign} {number}", f"{number} {sign} {term}"):
        exact = eval(text, {"h": DEPTHS, "wide": DEPTHS, "min": np.minimum, "max": np.maximum, "where": np.where})
        assert values(text).tolist() == exact.tolist()


def test_nothing_else_is_rounded():
    assert values("min(h, 0.3)")[-1] == 0.3
    assert values("max(h, wide) == 0.7").tolist() == [0, 0, 0, 0, 1]
    assert values("where(h > 0, 0.1, 0.2) < 0.1 + 1e-12").tolist() == [0, 1, 1, 1, 1]


@pytest.mark.parametrize("text", ["h", "max(h, 0)", "where(wide < 1, h, 0)"])
def test_a_film_has_no_contour_at_its_own_depth(text):
    picture = {"value": np.full((2, 2), values(text)[1], float), "extent": SPEC.domain}
    [found] = contours(SPEC, picture, 0.001, False, {"field": text})["features"]
    assert not found["geometry"]["coordinates"]


@pytest.mark.parametrize("level", [0, 1e-60, 0.001, 0.3, 0.7])
@pytest.mark.parametrize("text", ["max(h, 0.7)", "min(h, 0.3)", "max(h, 1e-50)", "abs(h)", "h + 0", "max(h, wide)"])
def test_a_contour_holds_just_what_its_condition_does(text, level):
    for value, holds in zip(values(text), values(f"{text} > {level}"), strict=True):
        picture = {"value": np.full((2, 2), value), "extent": SPEC.domain}
        [found] = contours(SPEC, picture, level, False, {"field": text})["features"]
        assert bool(found["geometry"]["coordinates"]) == holds
