"""A scatter takes what a gather returned, and writes it where it came from."""

import numpy as np
import pytest
from msgspec.structs import replace

from livesteer import BadRequest
from livesteer.bulk import Gathered
from livesteer.client import arguments
from livesteer.client.declared import Declared
from livesteer.model.pieces import interior
from livesteer.model.region import Region
from livesteer.model.spec import Field, ObjectSpec
from tests.commands.staging import one_patch, write
from tests.export.meshes import gathered
from tests.support.views.commands import as_bound, declared
from tests.views.meshes import Mesh


def sent(spec, field, values, **named):
    target = Declared()
    target.spec = declared(spec)
    return arguments.for_command(target, "scatter", (field, values), named)


@pytest.mark.parametrize("shape", [{}, {"uniform": False}, {"dim": 3}, {"ratio": 3}])
@pytest.mark.parametrize("field", ["u", "v", "kind"])
@pytest.mark.parametrize("seed", range(4))
def test_the_cells_in_a_gathers_region_get_their_values_back_and_no_others_change(shape, field, seed):
    mesh = Mesh([seed, len(shape)], **shape)
    regions = iter(mesh.region, ...) if seed else iter([None])
    region = next(it for it in regions if any(mesh.selected(patch, it).any() for patch in mesh.patches))
    wire = region and Region.parse(region).to_wire()
    taken = [it for it in mesh.patches if mesh.selected(it, region).any()]
    geometry = {name: getattr(mesh.spec, name) for name in ("domain", "cells", "levels", "ratio")}
    values = {name: [it.fields[name] for it in taken] for name in (field, "level")}
    units = {field: mesh.spec.fields[field].unit}
    got = gathered([(it.level, it.lo, it.hi) for it in taken], values, region=wire, units=units, **geometry)
    (part,) = as_bound(mesh.spec, mesh.deal(1))
    write(mesh.spec, [part], "set", field=field, value=77)
    assert write(mesh.spec, [part], "scatter", **sent(mesh.spec, field, got))[1] is None
    for index, patch in enumerate(mesh.patches):
        expected = np.where(mesh.selected(patch, region), patch.fields[field], 77)
        np.testing.assert_array_equal(interior(mesh.spec, part.layout, part.fields[field], index, field), expected)


def west(**more):
    geometry = {"domain": (0, 0, 4, 2), "cells": (4, 2)} | more
    return gathered([(0, (0, 0), (2, 2))], {"f": [np.array([[1.0, 2], [3, 4]])]}, region=[0, 0, 2.4, 2], **geometry)


def test_a_cell_that_a_regrid_has_brought_into_the_region_is_left_alone_and_reported():
    spec, parts = one_patch(cells := np.zeros((2, 8)), (0, 0, 4, 2))
    assert write(spec, parts, "scatter", **sent(spec, "f", west()))[1].lacking == 2
    assert cells.tolist() == [[1, 1, 2, 2, 0, 0, 0, 0], [3, 3, 4, 4, 0, 0, 0, 0]]


def test_its_dataset_goes_back_too():
    spec, parts = one_patch(cells := np.zeros((2, 4)), (0, 0, 4, 2))
    write(spec, parts, "scatter", **sent(spec, "f", west().to_xarray()))
    assert cells.tolist() == [[1, 2, 0, 0], [3, 4, 0, 0]]


def test_points_go_back_by_id():
    spec = ObjectSpec("wells", "points", domain=(0, 0, 1, 1), fields={"f": Field("m", writable=True)})
    facts = {"object": {"name": "wells", "kind": "points", "domain": spec.domain}, "field": "f", "unit": "m"}
    facts |= {"region": None, "attempt": 1, "step": 1, "time": 0.0, "index": 0}
    args = sent(spec, "f", Gathered(facts, np.array([(9,), (4,)], [("id", "i8")]), {"f": np.array([0.9, 0.4])}, []))
    assert (args["ids"].tolist(), args["values"].tolist()) == ([4, 9], [0.4, 0.9])


@pytest.mark.parametrize(
    ("declaration", "source", "named", "cause"),
    [
        ({"fields": {"f": Field("cm", writable=True)}}, {}, {}, "must be in 'cm'"),
        ({"unit": "km"}, {"unit": "m"}, {}, "must be in 'km'"),
        ({"crs": "EPSG:27700"}, {"crs": "EPSG:3857"}, {}, "reproject it"),
        ({"crs": "EPSG:26918+5703"}, {"crs": "EPSG:26918+7968"}, {}, "heights above"),
        ({"kind": "points"}, {}, {}, "another kind of object"),
        ({}, {}, {"region": [0, 0, 1, 1]}, "leave out region"),
    ],
)
def test_a_gather_that_means_something_else_is_refused(declaration, source, named, cause):
    spec = replace(one_patch(np.zeros((2, 4)), (0, 0, 4, 2))[0], **declaration)
    with pytest.raises(BadRequest, match=cause):
        sent(spec, "f", west(**source), **named)


def test_a_region_must_lie_within_the_extent():
    with pytest.raises(BadRequest, match="beyond extent"):
        write(*one_patch(np.zeros((2, 4))), "scatter", field="f", values=[[1.0]], extent=[0, 0, 500, 1000])


def test_only_the_cells_near_its_region_are_sent_and_only_those_in_it_must_be_within_limits():
    spec, parts = one_patch(cells := np.full((100, 100), 2.0), (0, 0, 100, 100), Field("m", low=1))
    (saved := np.zeros((100, 100)))[:3, 10:12] = 5
    geometry = {"domain": spec.domain, "cells": spec.cells, "units": {"f": "m"}}
    whole = [(0, (0, 0), (100, 100))], {"f": [saved]}
    args = sent(spec, "f", gathered(*whole, region=[10, 0, 12, 3], **geometry))
    assert args["values"].size < 100 and write(spec, parts, "scatter", **args)[1] is None
    np.testing.assert_array_equal(cells, np.where(saved, 5, 2))
    with pytest.raises(BadRequest, match="at least 1"):
        write(spec, parts, "scatter", **sent(spec, "f", gathered(*whole, region=[10, 0, 13, 3], **geometry)))


def test_a_gather_of_points_that_lacks_a_number_is_not_put_back_in_part():
    spec = ObjectSpec("wells", "points", domain=(0, 0, 1, 1), fields={"f": Field("m", writable=True)})
    facts = {"object": {"name": "wells", "kind": "points", "domain": spec.domain}, "field": "f", "unit": "m"}
    facts |= {"region": None, "attempt": 1, "step": 1, "time": 0.0, "index": 0}
    saved = Gathered(facts, np.array([(9,), (4,)], [("id", "i8")]), {"f": np.array([0.9, np.nan])}, [])
    with pytest.raises(BadRequest, match="finite"):
        write(spec, [], "scatter", **sent(spec, "f", saved))


def test_a_coarse_cell_on_the_regions_edge_gets_all_the_fine_ones_that_it_has_replaced():
    spec, parts = one_patch(cells := np.zeros((4, 4)), (0, 0, 4, 4))
    spec, fine = replace(spec, levels=5), ([(4, (0, 0), (64, 64))], {"f": [np.full((64, 64), 7.0)]})
    geometry = {"domain": spec.domain, "cells": spec.cells, "levels": 5, "units": {"f": "m"}}
    args = sent(spec, "f", gathered(*fine, region=[1.4, 1.4, 2.6, 2.6], **geometry))
    assert write(spec, parts, "scatter", **args)[1] is None
    np.testing.assert_array_equal(cells, np.pad(np.full((2, 2), 7), 1))


def test_a_misnamed_argument_is_named_as_such():
    target = Declared()
    target.spec = declared(one_patch(np.zeros((2, 4)), (0, 0, 4, 2))[0])
    with pytest.raises(BadRequest, match="there is no parameter 'value'; the parameters are field, values"):
        arguments.for_command(target, "scatter", ("f",), {"value": west()})
