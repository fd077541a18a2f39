"""An array parameter with no default takes only a type that the solver has chosen, in every attempt."""

from __future__ import annotations

import numpy as np
import pytest

import livesteer
from livesteer import Param
from tests.support.still_solver import start_file


def start(resume=None):
    steering = livesteer.attach(resume=resume)
    return steering, steering.parameters("given", weights=Param(type="array"))


def send(given, array):
    given.handlers["set"].apply(given, **given.conform({"weights": array}))
    return given["weights"]


@pytest.mark.parametrize("resumed", [False, True])
@pytest.mark.parametrize("chosen", [False, True])
@pytest.mark.parametrize("earlier", ["uint8", "float32", "float64"])
def test_only_the_solvers_type_is_kept(earlier, chosen, resumed):
    steering, given = start()
    if chosen:
        given["weights"] = np.zeros(2, earlier)
    assert send(given, np.ones(2, earlier)).dtype == earlier
    given["weights"] = given["weights"] * 2
    if resumed:
        steering, given = start(steering.checkpoint())
    assert send(given, np.array([50, 200], np.int64)).dtype == (earlier if chosen else "int64")


def test_an_array_that_the_solvers_type_cannot_hold_does_not_become_its_choice():
    _, given = start()
    given["weights"] = np.zeros(1, np.uint8)
    assert send(given, np.array([0.5], np.float32)).tolist() == [0.5]
    assert send(given, np.array([0.1])).tolist() == [0.1]


@pytest.mark.parametrize("earlier", ["uint8", "float64"])
def test_whole_floats_are_not_given_the_type_of_an_earlier_mask(start_cluster, tmp_path, earlier):
    """What the solver gets for an array parameter with no default doesn't depend on what an earlier client sent."""
    with start_file(start_cluster, "doubled_weights.py").connect(timeout=60) as run:
        run["given"].set(weights=np.array([0, 1], earlier)).wait()
        run["given"].set(weights=np.array([50.0, 200.0])).wait()
        assert run["solver"].query("values").value["own"] == 400
