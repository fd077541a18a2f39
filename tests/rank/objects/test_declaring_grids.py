"""A grid that can't be described is refused, with the cause."""

import numpy as np
import pytest

import livesteer
from livesteer import BadRequest, Field, UsageError
from livesteer.model import cover
from livesteer.model.pieces import make_pieces
from tests.views.grids.worlds import World

X = [0, 1, 3]


@pytest.fixture
def steering():
    steering = livesteer.attach()
    yield steering
    steering.close()


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"coordset": None}, "either domain and cells, or coordset"),
        ({"cells": (2, 2)}, "either domain and cells, or coordset"),
        ({"coordset": np.meshgrid(X, X)}, "curvilinear"),
        ({"coordset": (X, X[::-1])}, "y must be finite and rise"),
        ({"coordset": (X, [0, np.nan])}, "y must be finite and rise"),
        ({"coordset": (X, [1])}, "edges of 1 to 16384 cells"),
        ({"coordset": {"x": X, "z": X}}, "an array for each of 1 to 3 axes"),
        ({"coordset": [X] * 4}, "an array for each of 1 to 3 axes"),
        ({"coordset": (X, [0, 1, 1 + 1e-15])}, "too thin"),
        ({"centres": {"x": [0.5, 3]}}, "within each of the 2 cells along x"),
        ({"centres": {"x": [0.4, 2]}, "levels": 2}, "its centres must be midway"),
        ({"levels": 30}, "1048576 cells at most"),
        ({"levels": 10**9}, "declare fewer levels"),
        ({"levels": 3, "ratio": (2, 1)}, r"as in \[\(2, 2, 1\)\]"),
        ({"ghosts": (1, 1, 0)}, "one for each axis"),
        ({"fields": {"h": Field(ghosts=-1)}}, "0 or more, or one for each axis"),
        ({"fields": {"h": "m", "twice": Field(derive="2 * h", ghosts=1)}}, "only a stored field of a mesh of boxes"),
        ({"fields": {"w": Field(association="face_z")}}, "element or face_x or face_y or vertex, not"),
        ({"fields": {"u": Field(association="face_x", valid="wet"), "wet": ""}}, "association='face_x'"),
        ({"fields": {"h": Field(valid="h")}}, "no `valid` of its own"),
        ({"coordset": [X], "crs": 4326}, "takes no crs"),
    ],
)
def test_refusals(steering, options, cause):
    with pytest.raises(UsageError, match=cause):
        steering.mesh("sea", **{"coordset": (X, X), "fields": {"h": "m"}} | options)


def test_an_array_that_fits_one_field_does_not_fit_another_with_other_ghosts(steering):
    sea = steering.mesh("sea", coordset=(X, X), fields={"h": "m", "u": Field(ghosts=1)})
    sea.set_layout(0, (0, 0), (2, 2))
    sea["h"] = sea["u"] = lambda: np.zeros((1, 2, 2))
    assert sea.array("h").shape == (1, 2, 2)
    with pytest.raises(UsageError, match=r"the layout needs \(4, 4\)"):
        sea.array("u")


def test_evenly_spaced_coordinates_make_a_uniform_mesh(steering):
    spec = steering.mesh("sea", coordset=(np.arange(31) * 0.1, [4, 6]), fields={"h": "m"}, ghosts=(1, 1)).spec
    assert (spec.domain, spec.cells, spec.coordset, spec.ghosts) == ((0, 4, 3, 6), (30, 1), (), 1)


def test_what_a_silent_node_holds_is_reported_in_true_coordinates(steering):
    spec = steering.mesh("sea", coordset=(X, [0, 8]), fields={"h": "m"}).spec
    assert cover.bounds(spec, cover.rectangle(32, 0, 63, 31)) == (1, 0, 3, 4)


def test_a_face_field_needs_both_sides_of_its_patch(steering):
    mesh = steering.mesh("sea", coordset=(X, X), fields={"u": Field(association="face_x")})
    mesh.set_layout(0, (0, 0), (2, 2))
    mesh["u"] = lambda: np.zeros((2, 2))
    with pytest.raises(UsageError, match=r"needs \(2, 3\).*both sides"):
        mesh.array("u")


@pytest.mark.parametrize("seed", range(6))
def test_a_solvers_own_view_gets_true_sizes_and_whole_arrays(seed):
    world = World(seed)
    stacks = list(make_pieces(world.spec, [it.part() for it in world.meshes], 1, 0.0).stacks())
    area = sum((it.cell_area * it.mask).sum() for it in stacks if not (world.nested and it.level))
    assert area == pytest.approx((world.high - world.low).prod())
    assert all(it["u"].shape[-1] == it["h"].shape[-1] + 1 for it in stacks)
    with pytest.raises(BadRequest, match="differ in shape"):
        stacks[0]["flow"]
