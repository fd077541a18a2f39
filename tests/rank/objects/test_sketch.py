"""Sketches tell states apart by their values, and not by how those are divided, stored or rounded."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import livesteer
from livesteer.rank.objects import sketch
from tests.support.rank.misuse import Threads

SIDE, COUNT = 24, 30
RANDOM = np.random.default_rng(1)
STATE = {
    "level": RANDOM.random((SIDE, SIDE)),
    "flux": RANDOM.random((SIDE, SIDE + 1)),
    "rest": np.zeros((SIDE, SIDE)),
    "places": RANDOM.random((COUNT, 2)),
    "velocity": RANDOM.random((COUNT, 2)),
    "depth": RANDOM.random(COUNT),
    "gain": np.array([2.0]),
}
STATE["level"][0, :2] = np.nan, 1e36


def declare(steering, rank, ranks, state, width, ghosts, is_listed):
    fields = {"level": "m", "rest": "m", "owner": "", "unbound": "", "flux": livesteer.Field("", association="face_x")}
    mesh = steering.mesh("water", domain=(0, 0, 1, 1), cells=(SIDE, SIDE), fields=fields, ghosts=ghosts)
    lo = np.array([(x, y) for x in range(0, SIDE, width) for y in range(0, SIDE, width)])[rank::ranks][::-1]
    mesh.set_layout(np.zeros(len(lo)), lo, lo + width)
    for name in ("level", "rest", "owner", "flux"):
        whole, more = state.get(name, np.full((SIDE, SIDE), float(rank))), name == "flux"
        patches = [np.pad(whole[y : y + width, x : x + width + more], ghosts, constant_values=7) for x, y in lo]
        mesh[name] = (patches if is_listed else np.array(patches)).copy

    own = np.arange(COUNT) % ranks == rank
    points = steering.points("floats", domain=(0, 0, 1, 1), fields={"velocity": livesteer.Field("", components=2)})
    points.set_rows(np.arange(COUNT), state["places"], ghost=~own)
    points["velocity"] = state["velocity"].copy

    cells = steering.unstructured("river", domain=(0, 0, COUNT, 1), fields={"depth": "m"})
    corners = [(x, y) for x in range(COUNT + 1) for y in (0, 1)]
    cells.set_topology(corners, [(2 * it, 2 * it + 2, 2 * it + 1) for it in range(COUNT)], ghost=~own)
    cells["depth"] = lambda: state["depth"].copy()
    defaults = {"gain": float(state["gain"][0]), "out": f"{id(state)}", "ranks": ranks, "wall_s": 0.0}
    knobs = steering.parameters("knobs", **{name: livesteer.Param(it) for name, it in defaults.items()})
    knobs["wall_s"] = time.perf_counter() % 1
    return [mesh, points, cells, knobs]


def sketched(state, ranks=1, width=SIDE, ghosts=0, is_listed=False):
    slots, barrier = [None] * ranks, threading.Barrier(ranks, timeout=60)

    def rank_main(rank):
        steering = livesteer.attach(comm := Threads(rank, slots, barrier))
        return sketch.of_all_ranks(comm, declare(steering, rank, ranks, state, width, ghosts, is_listed))

    with ThreadPoolExecutor(ranks) as threads:
        first, *_ = threads.map(rank_main, range(ranks))
    return json.loads(json.dumps(first))


@pytest.mark.parametrize("block", [16, 1 << 16])
@pytest.mark.parametrize("division", [(3, 4, 0, False), (2, 12, 2, True), (5, 12, 1, False)])
def test_the_same_state_is_not_told_apart_by_its_division_or_its_rounding(monkeypatch, division, block):
    parents = sketched(STATE | {"rest": RANDOM.normal(0, 1e-16, (SIDE, SIDE))})
    monkeypatch.setattr(sketch, "_BLOCK_VALUES", block)
    rounded = {name: it * (1 + RANDOM.normal(0, 1e-9, it.shape)) for name, it in STATE.items()}
    ours = sketched(rounded, *division)
    assert sketch.differing(parents, ours) == sketch.not_compared(parents, ours) == []
    assert {name: sorted(it) for name, it in ours.items()} == {
        "water": ["flux", "level", "owner", "rest", "unbound"],
        "floats": ["", "velocity"],
        "river": ["depth"],
        "knobs": ["gain", "ranks", "wall_s"],
    }


@pytest.mark.parametrize(
    ("name", "told"),
    [
        ("level", ["water['level']"]),
        ("flux", ["water['flux']"]),
        ("rest", ["water['rest']"]),
        ("places", ["floats['velocity']", "the positions of floats"]),
        ("velocity", ["floats['velocity']"]),
        ("depth", ["river['depth']"]),
    ],
)
def test_a_small_change_in_one_value_is_named(name, told):
    (changed := STATE[name].copy()).flat[changed.size // 2] += 1e-3
    assert sketch.differing(sketched(STATE), sketched(STATE | {name: changed}, 3, 4)) == told


@pytest.mark.parametrize("move", [np.transpose, np.flipud, lambda it: np.roll(it, 1, 1)])
def test_the_same_values_in_other_places_are_told_apart(move):
    assert sketch.differing(sketched(STATE), sketched(STATE | {"level": move(STATE["level"])})) == ["water['level']"]


def test_a_parameter_counts_by_its_default_and_not_by_what_the_solver_reports_in_it():
    assert sketch.differing(sketched(STATE), sketched(STATE | {"gain": STATE["gain"] + 1e-3})) == ["knobs['gain']"]


def test_a_field_that_only_the_parent_could_read_or_that_is_on_a_device_is_not_compared(monkeypatch):
    whole, lacking = sketched(STATE), sketched(STATE | {"depth": None})
    assert (sketch.not_compared(whole, lacking), sketch.not_compared(lacking, whole)) == (["river['depth']"], [])
    monkeypatch.setattr(sketch.Mesh, "array", lambda *_: sketch.Remote(np.dtype(float), (1,), False))
    on_device = sketched(STATE, ranks=2, width=12)
    for pair in ((whole, on_device), (on_device, whole), (on_device, on_device)):
        assert "water['level']" in sketch.not_compared(*pair) and not sketch.differing(*pair)
