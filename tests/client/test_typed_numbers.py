"""Numbers in a command line or a URL are read as they were meant, or refused."""

import pytest

from livesteer import BadRequest, Param
from livesteer.cli.client_words import parse_arguments
from livesteer.model import params
from livesteer.model.spec import ObjectSpec

MESH = ObjectSpec("water", "mesh", domain=(0, 0, 9000, 9000))


def read(text, kind):
    return parse_arguments([f"it={text}"], {"it": Param(type=kind)})["it"]


@pytest.mark.parametrize(
    ("text", "kind"),
    [
        ("1e-400", "float"),
        ("+.5E-400", "int"),
        ("1,1e-400", "point"),
        ("[[1,-2e-999]]", "array"),
        ("0,0,1e-400,1", "region"),
        ("1,000", "array"),
        ("6,000", "point"),
        ("-1,000,000", "array"),
        ("[1,000]", "array"),
        ("0,05", "array"),
        ("0,0,6,000,4,000", "region"),
    ],
)
def test_text_that_would_become_other_numbers_is_refused(text, kind):
    with pytest.raises(BadRequest):
        params.check(MESH, {"it": Param(type=kind)}, {"it": read(text, kind)})


@pytest.mark.parametrize(
    ("text", "kind", "value"),
    [
        ("0e-400", "float", 0),
        ("-0.0e5", "float", 0),
        ("5e-324", "float", 5e-324),
        ("1,0", "point", [1, 0]),
        ("1,0.5,0e1", "array", [1, 0.5, 0]),
        ("100,200", "array", [100, 200]),
        ("007,012", "array", [7, 12]),
        ("100, 050", "array", [100, 50]),
        ("1,000", "str", "1,000"),
        ("1e-400", "region", "1e-400"),
    ],
)
def test_text_with_one_meaning_is_read(text, kind, value):
    assert read(text, kind) == value
