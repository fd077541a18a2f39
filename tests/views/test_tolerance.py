"""A window's tolerance holds with all rounding, and makes the nodes' answers small."""

from fractions import Fraction

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from livesteer import _native
from livesteer.model.errors import BadRequest
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.spec import Field, ObjectSpec
from tests.views.meshes import ask, on_nodes


def window(values, nodes=1, **args):
    """Of a mesh that holds these values, with a patch for each row."""
    rows, columns = values.shape
    fields = {"u": Field(dtype=values.dtype.name)}
    spec = ObjectSpec("mesh", "mesh", 0, (0, 0, columns, rows), fields=fields, cells=(columns, rows))
    parts = []
    for rank, own in enumerate(np.array_split(np.arange(rows), min(nodes, rows))):
        lo = np.column_stack([0 * own, own])
        layout = Layout(0 * own, lo, lo + np.array([columns, 1]), np.arange(len(own)))
        parts.append(MeshPart(rank, layout, {"u": values[own, None]}))
    return ask(on_nodes(spec, parts, len(parts)), "window", **{"field": "u", "shape": values.shape} | args)


def check(got, exact, tolerance):
    finite = np.isfinite(exact)
    np.testing.assert_array_equal(got[~finite], exact[~finite])
    pairs = zip(got[finite].tolist(), exact[finite].tolist(), strict=True)
    assert all(abs(Fraction(a) - Fraction(b)) <= Fraction(tolerance) for a, b in pairs)


@settings(max_examples=300, derandomize=True, deadline=None)
@given(
    arrays(st.sampled_from(["f8", "f4", "i4", "i8", "u8"]), st.tuples(st.integers(1, 4), st.integers(1, 70))),
    st.floats(0, allow_infinity=False),
    st.sampled_from(["exact", "float32"]),
)
def test_the_bound_holds_for_any_values(values, tolerance, dtype):
    check(window(values, tolerance=tolerance, dtype=dtype)["value"], values, tolerance)


@pytest.mark.parametrize("kind", [np.float64, np.float32])
@pytest.mark.parametrize("bits", range(60))
def test_the_bound_holds_at_every_width_and_placement_changes_nothing(kind, bits):
    random, limits = np.random.default_rng(bits), np.finfo(kind)
    for _ in range(4):
        tolerance = 2.0 ** random.uniform(limits.minexp - 20, limits.maxexp - 70)
        middle = random.choice([-1, 0, 1]) * 2.0 ** random.uniform(0, 60)
        values = (tolerance * (middle + random.uniform(-0.5, 0.5, (3, 177)) * 2.0**bits)).astype(kind)
        odd = [np.nan, np.inf, -np.inf, np.nan, limits.max, limits.min]
        values.flat[random.integers(0, values.size, 3)] = random.choice(odd, 3)
        got = window(values, tolerance=tolerance)["value"]
        assert got.dtype == np.float64
        check(got, values, tolerance)
        check(window(values, tolerance=tolerance, dtype="float32")["value"], values, tolerance)
        np.testing.assert_array_equal(window(values, 3, tolerance=tolerance)["value"], got)


@pytest.mark.parametrize("kind", [np.float64, np.float32])
@pytest.mark.parametrize(("middle", "tolerance"), [(0, 1e-3), (101_325, 0.0078), (1e15, 1), (0, 1e-30), (-1e25, 1e20)])
def test_a_range_of_4000_tolerances_takes_under_two_bytes_a_sample(kind, middle, tolerance):
    random, rounds = np.random.default_rng(0), []
    values = (middle + tolerance * random.uniform(0, 4000, (40, 100))).astype(kind)
    values[random.random(values.shape) < 0.2], values[3], values[5, ::9] = np.nan, np.inf, -np.inf
    check(window(values, 4, tolerance=tolerance, rounds=rounds)["value"], values, tolerance)
    assert sum(map(len, rounds[0])) < 2 * values.size


def test_the_mask_is_exact():
    values = np.random.default_rng(0).normal(size=(12, 50))
    values[2, 3:9] = np.nan
    args = {"region": {"type": "Polygon", "coordinates": [[[-9, -2], [60, 1], [20, 15]]]}, "shape": (40, 90)}
    exact, got = (window(values, 3, silent=[{1}], **args, tolerance=it) for it in (None, 0.01))
    assert 0 < exact["mask"].mean() < 1 and (got["mask"] == exact["mask"]).all()
    check(got["value"], exact["value"], 0.01)


def test_float32_is_given_only_if_it_keeps_the_bound():
    values = np.linspace(0, 1, 100).reshape(2, 50)
    assert window(values, tolerance=1e-3, dtype="float32")["value"].dtype == np.float32
    assert window(values + 1e9, tolerance=1e-3, dtype="float32")["value"].dtype == np.float64


@pytest.mark.parametrize("tolerance", [-1e-9, float("nan"), float("inf"), "small", True])
def test_a_bad_tolerance_is_refused(tolerance):
    with pytest.raises(BadRequest, match="tolerance"):
        window(np.zeros((2, 2)), tolerance=tolerance)


def test_a_part_that_is_cut_short_is_refused():
    rounds = []
    window(np.random.default_rng(0).normal(size=(2, 70)), tolerance=0.01, rounds=rounds)
    part = bytes(rounds[0][0])
    for size in range(len(part)):
        with pytest.raises(ValueError):
            _native.unround(part[:size], 0, -6)
