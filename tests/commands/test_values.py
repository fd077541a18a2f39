"""An `add` says how much of it did not arrive."""

import numpy as np
import pytest

from livesteer.model.errors import BadRequest
from livesteer.model.parts import Layout, MeshPart, PointsPart, Rows
from livesteer.model.shortfall import Shortfall
from livesteer.model.spec import Field, ObjectSpec
from tests.commands.staging import one_patch, write


@pytest.mark.parametrize(
    ("field", "old", "value", "shortfall"),
    [
        (Field(high=10), [1, 5], 5, None),
        (Field(high=10), [1, 8], 5, Shortfall(clipped=1, asked=5, changed=2)),
        (Field(low=0), [1, 8, -3], -5, Shortfall(clipped=2, asked=-10, changed=-1)),
        (Field(low=0), [-9], 5, None),
        (Field(high=0.3), [0.1], 0.2, None),
        (Field(high=10), [50, np.nan], 0, None),
        (Field(writable=True), [1, np.nan, np.inf], 2, Shortfall(nonfinite=2, asked=4)),
        (Field(dtype="float32", writable=True), [1500, 1], 5e-5, Shortfall(rounded=1, asked=5e-5)),
        (Field(dtype="float32", writable=True), [1500], 7e-5, Shortfall(rounded=1, asked=7e-5, changed=2**-13)),
        (Field(dtype="float32", writable=True), [1500], 0.1, None),
        (Field(writable=True), [1e17], 1, Shortfall(rounded=1, asked=1)),
        (Field(dtype="uint8", writable=True), [250, 3], 10, Shortfall(clipped=1, asked=10, changed=5)),
        (Field(dtype="bool", writable=True), [1, 0], 1, Shortfall(clipped=1, asked=1)),
        (Field(dtype="int64", writable=True), [2**63 - 3], 2, None),
        (Field(dtype="int64", writable=True), [2**63 - 2], 2, Shortfall(clipped=1, asked=2, changed=1)),
    ],
)
def test_the_shortfall_of_an_add(field, old, value, shortfall):
    assert write(*one_patch(np.array([old], field.dtype), field=field), "add", field="f", value=value) == (1, shortfall)


def test_only_the_cells_in_a_polygon_count():
    triangle = {"type": "Polygon", "coordinates": [[[0, 0], [1000, 0], [0, 900], [0, 0]]]}
    mesh = one_patch(np.full((2, 2), 8.0), field=Field(high=10))
    assert write(*mesh, "add", field="f", value=5, region=triangle)[1] == Shortfall(clipped=1, asked=5, changed=2)


def test_ghost_points_do_not_count():
    spec = ObjectSpec("wells", "points", domain=(0, 0, 1, 1), fields={"f": Field(high=10)})
    level = np.array([8.0, 8.0, 1.0])
    part = PointsPart(0, Rows(np.arange(3), np.zeros((3, 2)), np.array([False, True, False])), {"f": level})
    assert write(spec, [part], "add", field="f", value=5) == (2, Shortfall(clipped=1, asked=5, changed=2))
    assert level.tolist() == [10, 10, 6]


def test_a_value_that_the_fields_type_would_make_zero_is_refused():
    with pytest.raises(BadRequest, match="would become 0"):
        write(*one_patch(np.ones((1, 1), "f4")), "set", field="f", value=1e-50)


def test_a_shortfall_says_what_was_asked_and_what_changed():
    both = Shortfall(clipped=1, asked=5, changed=2) + Shortfall(clipped=2, asked=10, changed=1)
    assert str(both) == "3 values stopped at the field's limit. Together they got 3 of the 15 that was asked"


@pytest.mark.parametrize("dtype", ["float64", "int32"])
@pytest.mark.parametrize("stacked", [False, True])
def test_a_face_that_two_patches_keep_in_one_memory_is_added_to_once(dtype, stacked):
    u = np.zeros((4, 9), dtype)
    tiles = np.lib.stride_tricks.sliding_window_view(u, (4, 5), writeable=True)[0, ::4]
    spec = ObjectSpec(
        "m", "mesh", 0, (0, 0, 8, 4), (8, 4), fields={"f": Field(dtype=dtype, association="face_x", writable=True)}
    )
    layout = Layout(*map(np.array, ([0, 0], [(0, 0), (4, 0)], [(4, 4), (8, 4)], [0, 1])))
    assert (
        write(spec, [MeshPart(0, layout, {"f": tiles if stacked else list(tiles)})], "add", field="f", value=1)[0] == 2
    )
    assert (u == 1).all()
