"""Every value that a write changes, on any level, lies in its footprint. So two writes to one value always overlap."""

from types import SimpleNamespace

import numpy as np
import pytest
import shapely

from livesteer import BadRequest, Field
from livesteer.client import put_back
from livesteer.commands.resampling import METHODS
from livesteer.commands.values import CHANGES
from livesteer.gateway.bodies import BodyEncoder
from livesteer.model.footprint import footprint
from livesteer.model.monitors import Monitors
from livesteer.wire import api
from tests.commands.ranks import Ranks
from tests.support.commands.against_a_model import SIDE, Scene
from tests.support.commands.thin_regions import KINDS, Land
from tests.views.meshes import carried


def some_region(random, side, height):
    """Most are small, and some are thinner than a cell, or end at a cell's edge or centre."""
    low = random.uniform(-1, side, 2)
    high = low + random.choice([0.05, 0.6, 1, 3], 2)
    if random.random() < 0.3:
        low, high = np.floor(2 * low) / 2, np.ceil(2 * high) / 2
    kind = random.choice(["box", "box", "polygon", "line"])
    if kind == "box" and height:
        floor = random.uniform(0, height)
        return [*low.tolist(), floor, *high.tolist(), floor + 0.3]
    if kind == "box":
        return [*low.tolist(), *high.tolist()]
    shape = shapely.LineString if kind == "line" else shapely.Polygon
    return shapely.geometry.mapping(shape([low, (high[0], low[1]), high]))


def some_write(random, side, height=0):
    """Any command, with any of the arguments that place it. Many such mixtures are refused."""
    name, args = str(random.choice(["set", "add", "scatter", "write", "write"])), {}
    args["region"] = some_region(random, side, height)
    if name == "write":
        args["how"] = str(random.choice(list(CHANGES)))
    if name in ("set", "add") or (name == "write" and random.random() < 0.3):
        return name, args | {"value": int(random.choice([-500, 500]))}
    args["values"] = random.choice([-500.0, 500.0], random.integers(1, 4, 3 if height else 2))
    args["resample"] = random.choice([None, *METHODS, "max", "min"])
    if random.random() < 0.3:
        args["extent"] = [0, 0, 0, side, side, height] if height else [0, 0, side, side]
    return name, args


def check(job, field, name, args, read, places):
    """The command is made as a gateway makes it. Returns whether it has changed anything."""
    run_state = SimpleNamespace(spec=lambda _: job.spec, specs={}, expected_monitors=Monitors)
    call = api.Call(job.spec.name, name, carried(args | {"field": field}))
    try:
        command = BodyEncoder(None, run_state, None, None)._for_object(call, [])
    except BadRequest:
        return False
    before = read()
    job.apply(command)
    changed, (write,) = places[read() != before], footprint(command)
    low, high = np.reshape(write.box, (2, 3))[:, : places.shape[1]]
    assert write.name == field and ((low <= changed) & (changed < high)).all(), (name, args)
    return len(changed) > 0


@pytest.mark.parametrize("seed", range(24))
def test_on_refined_staggered_and_masked_meshes(seed):
    scene, changing = Scene(seed), 0
    random, saved = scene.random, scene.gather([1.3, 2.2, 5.1, 5.9])
    scene.regrid()
    places = np.concatenate([np.stack(scene.places(it), -1).reshape(-1, 2) for it in scene.patches])

    def read():
        return np.concatenate([it.cells for it in scene.patches], axis=None)

    for _ in range(60):
        changing += check(scene.job, "u", *some_write(random, SIDE), read, places)
    for resample in (None, "max", "min"):
        args = put_back.unwrapped(scene.job.spec, {"field": "u", "values": saved, "resample": resample})
        changing += check(scene.job, "u", "scatter", args, read, places)
    assert changing >= 5


@pytest.mark.parametrize("kind", KINDS)
def test_on_stretched_deep_and_unstructured_meshes(kind):
    land, random, changing = Land(kind), np.random.default_rng(KINDS.index(kind)), 0
    places, height = land.centres, 2 * (kind == "deep")
    if height:  # Each patch has two layers of 100 cells.
        places = np.column_stack([places, np.arange(len(places)) // 100 % 2 + 0.5])

    def read():
        return np.concatenate(land.arrays, axis=None)

    for _ in range(150):
        changing += check(land.job, "bed", *some_write(random, 40, height), read, places)
    assert changing >= 20


def test_on_points():
    random, heads, changing = np.random.default_rng(0), np.zeros(289), 0
    places = np.indices((17, 17)).reshape(2, -1).T / 2  # Some are on the walls.

    def declare(steering, rank):
        wells = steering.points("wells", domain=(0, 0, 8, 8), fields={"head": Field(writable=True)}, ids=True)
        wells.set_rows(np.arange(289), places)
        wells["head"] = lambda: heads
        return wells

    job = Ranks(declare)
    for turn in range(100):
        args = {"region": some_region(random, 8, 0)} if turn % 4 else {"ids": random.permutation(289)[:3]}
        changing += check(job, "head", "add", args | {"value": 1}, heads.copy, places)
    assert changing >= 40
