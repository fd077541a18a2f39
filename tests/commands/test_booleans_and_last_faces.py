"""What a gateway makes of a write of True, and of a box that ends at a wall only to within rounding."""

import math
from contextlib import closing

import numpy as np
import pytest

import livesteer
from livesteer import BadRequest, Field
from livesteer.commands import prepare
from livesteer.commands.cells import blocks
from livesteer.model.region import Region
from livesteer.model.staggering import stagger_of
from tests.views.meshes import ask, on_nodes

SHORT = math.nextafter(0.9, 0)


@pytest.fixture
def sea():
    with closing(livesteer.attach()) as steering:
        fields = {"wet": Field(dtype="bool", writable=True), "u": Field(association="face_x", writable=True)}
        mesh = steering.mesh("sea", domain=(0, 0, 0.9, 1), cells=(3, 1), fields=fields)
        mesh.set_layout(0, (0, 0), (3, 1))
        wet, u = np.zeros((1, 3), bool), np.arange(4.0)[None]
        mesh["wet"], mesh["u"] = lambda: wet, lambda: u
        yield mesh


@pytest.mark.parametrize("command", ["set", "write"])
@pytest.mark.parametrize("value", [True, False, np.True_])
def test_a_boolean_field_takes_true_and_false(sea, command, value):
    as_number = prepare(sea.spec, command, {"field": "wet", "value": int(value)}, [])
    assert prepare(sea.spec, command, {"field": "wet", "value": value}, []) == as_number
    with pytest.raises(BadRequest, match="must be a number"):
        prepare(sea.spec, command, {"field": "u", "value": value}, [])


def test_a_view_of_a_box_that_ends_a_rounding_short_has_the_last_faces(sea):
    nodes = on_nodes(sea.spec, [sea.part()], 1)
    assert ask(nodes, "max", field="u", region=[0.0, 0.0, SHORT, 1.0])["value"] == 3
    assert ask(nodes, "max", field="u", region=[SHORT, 0.0, 2.0, 1.0])["value"] is None
    assert ask(nodes, "max", field="u", region=[0.0, 0.0, 0.8999, 1.0])["value"] == 2


def test_a_write_to_such_a_box_reaches_them(sea):
    args, _ = prepare(sea.spec, "set", {"field": "u", "value": 1, "region": [0, 0, SHORT, 1]}, [])
    [block] = blocks(sea.spec, sea.layout, Region.from_wire(args["region"]), True, stagger_of(sea.spec, "u"))
    assert np.array(block.spans())[0, 0].tolist() == [0, 4]
