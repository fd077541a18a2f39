"""A value that the solver has no room for is refused before it is logged."""

import pytest
from msgspec.structs import replace

from livesteer import commands
from livesteer.model import params
from livesteer.model.entries import Blob
from livesteer.model.errors import BadRequest, UsageError
from livesteer.model.spec import ObjectSpec, Param

DECLARED = {"label": Param("base", max_bytes=6), "rates": Param(type="array", max_items=4)}
JOB = ObjectSpec("job", "parameters", params=DECLARED)
JOB = replace(JOB, commands={name: command for name, (command, _) in commands.builtin_commands(JOB).items()})


def test_values_that_just_fit_are_taken():
    args, _ = commands.prepare(JOB, "set", {"label": "levée", "rates": [[1, 2], [3, 4]]})
    assert args["label"] == "levée"
    assert args["rates"].size == 4


@pytest.mark.parametrize(
    ("args", "uploads", "cause"),
    [
        ({"label": "levées"}, [], "takes 7 bytes, and the simulation has room for 6"),
        ({"label": "a\0b"}, [], "NUL"),
        ({"rates": [1, 2, 3, 4, 5]}, [], "has 5 numbers, and the simulation has room for 4"),
        ({}, [Blob("rates", "0" * 64, "<f8", (3, 2))], "has 6 numbers"),
    ],
)
def test_a_value_that_does_not_fit_is_refused(args, uploads, cause):
    with pytest.raises(BadRequest, match=cause):
        commands.prepare(JOB, "set", args, uploads)


@pytest.mark.parametrize("param", [Param(1.0, max_bytes=4), Param("a", max_items=4), Param("levee", max_bytes=4)])
def test_a_size_that_cannot_hold_is_refused_when_it_is_declared(param):
    with pytest.raises(UsageError):
        params.typed(param)
