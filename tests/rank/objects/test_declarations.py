"""A declaration that could not work is refused at once, by name."""

from functools import partial

import numpy as np
import pytest

import livesteer
from livesteer import Field, Param, UsageError

MESH = {"domain": (0, 0, 2, 1), "cells": (8, 4), "fields": {"u": "m"}}


@pytest.mark.parametrize(
    ("param", "cause"),
    [
        (1.0, r"knobs\['gain'\].*Param\(1.0\)"),
        (Param(1.0, type="float32"), r"knobs\['gain'\].*the types are 'float', "),
        (Param(1.0, low="none"), r"knobs\['gain'\]"),
        (Param("a", choices="abc"), "tuple of words"),
        (Param("bay", type="region"), "knobs.*a region must be a box"),
        (Param("caf\udce9"), "knobs.*surrogates"),
        (Param(np.ma.masked_invalid([1.0, np.nan])), "must be finite"),
        (Param(np.ones(2, np.longdouble)), "knobs"),
        (Param(np.zeros((2000, 2000))), r"knobs\['gain'\].*may have 16384 numbers"),
    ],
)
def test_a_parameter(param, cause):
    with pytest.raises(UsageError, match=cause):
        livesteer.attach().parameters("knobs", gain=param)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"cells": 8}, "each of its 2 axes"),
        ({"cells": (8.5, 4)}, "whole number of cells"),
        ({"levels": 70}, "fewer levels"),
        ({"domain": ((0, 0), (2, 1))}, "the mesh 'grid'"),
        ({"fields": ["u"]}, "the mesh 'grid'"),
        ({"fields": {"u": "m", "w": Field(derive="numpy:pi", inputs=("u",))}}, "can't be called"),
        ({"regions": {"bay": (1, 1, 0, 0)}}, "the mesh 'grid'.*is empty"),
    ],
)
def test_a_mesh(options, cause):
    with pytest.raises(UsageError, match=cause):
        livesteer.attach().mesh("grid", **MESH | options)


def dig(target, depth: float = 1.0):
    pass


@pytest.mark.parametrize(
    ("handler", "check", "cause"),
    [
        (lambda: None, None, "must take a target"),
        (dig, lambda target: None, r"dig, whose handler and check must take a target and then \['depth'\]"),
        (dig, True, "not a callable"),
        ("dig", None, "not a callable"),
        (partial(dig), None, "a command of grid.*__name__"),
    ],
)
def test_a_command(handler, check, cause):
    grid = livesteer.attach().mesh("grid", **MESH)
    with pytest.raises(UsageError, match=cause):
        grid.command(handler, check=check)
    assert grid.handlers.keys() == grid.spec.commands.keys() == {"set", "add", "scatter", "write"}


def test_an_object_in_place_of_its_name_does_not_spoil_the_checkpoint():
    steering = livesteer.attach()
    with pytest.raises(UsageError, match="name, not a Mesh"):
        steering.delete(steering.mesh("grid", **MESH))
    assert livesteer.attach(resume=steering.checkpoint()).step == -1
