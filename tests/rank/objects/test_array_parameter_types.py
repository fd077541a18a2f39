"""An array parameter with no default takes only a type that the solver has chosen, in every attempt."""

import numpy as np
import pytest

import livesteer
from livesteer import Param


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
