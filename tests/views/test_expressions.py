"""Expressions mean what Python would make of them, cell by cell, in every view."""

import ast
import operator
import random
from functools import reduce

import numpy as np
import pytest
from msgspec.structs import replace
from numpy.testing import assert_allclose, assert_array_equal

from livesteer.model import syntax
from livesteer.model.errors import BadRequest, UsageError
from livesteer.model.expressions import program_of, resolve
from livesteer.model.programs import Program
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.stacks import read_field
from livesteer.rank.objects.declare import spatial_spec
from tests.views.meshes import Cloud, Mesh, ask, on_nodes

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")

NAMES = ("level", "u", "v", "kind", "wild", "speed")
ODD = {name: Field() for name in ("a", "b", "a-b", "water depth", "not", "lambda", "µ", "max")}
SPEC = ObjectSpec("it", "points", domain=(0, 0, 1, 1), fields=ODD)


def truth(holds, *operands):
    return np.where(reduce(operator.or_, map(np.isnan, operands)), np.nan, holds)


def both(a, b):
    return np.where((a == 0) | (b == 0), 0.0, truth(1.0, a, b))


MEANINGS = {
    ast.Add: np.add, ast.Sub: np.subtract, ast.Mult: np.multiply, ast.Div: np.divide, ast.USub: np.negative,
    ast.Pow: operator.pow, ast.Lt: np.less, ast.LtE: np.less_equal, ast.Eq: np.equal, ast.NotEq: np.not_equal,
    ast.Gt: np.greater, ast.GtE: np.greater_equal, ast.And: both, ast.Not: lambda a: truth(a == 0, a),
    ast.Or: lambda a, b: truth((a != 0) | (b != 0), a, b), "abs": np.abs, "sqrt": np.sqrt, "hypot": np.hypot,
    "min": np.minimum, "max": np.maximum, "where": lambda c, a, b: truth(np.where(c != 0, a, b), c),
}  # fmt: skip


def meaning(node, read):
    """By Python's own parser, and NumPy."""
    match node:
        case str():
            return meaning(ast.parse(node, mode="eval").body, read) + np.zeros(read("u").shape)
        case ast.Name():
            return read(node.id)
        case ast.Constant():
            return np.float64(node.value)
        case ast.UnaryOp():
            return MEANINGS[type(node.op)](meaning(node.operand, read))
        case ast.BinOp():
            return MEANINGS[type(node.op)](meaning(node.left, read), meaning(node.right, read))
        case ast.BoolOp():
            return reduce(MEANINGS[type(node.op)], [meaning(it, read) for it in node.values])
        case ast.Call():
            return MEANINGS[node.func.id](*[meaning(it, read) for it in node.args])
    sides = [meaning(it, read) for it in (node.left, *node.comparators)]
    tests = zip(node.ops, sides, sides[1:], strict=False)
    return reduce(both, [truth(MEANINGS[type(op)](a, b), a, b) for op, a, b in tests])


def some_text(rng, depth=3):
    """With few brackets, so that precedence matters."""
    if not depth or rng.random() < 0.1:
        return rng.choice([*NAMES, *NAMES, "0", "1", "2.5", ".25e1"])
    forms = ["-{}", "(not {})", "({})", "abs({})", "sqrt({})", "hypot({}, {})", "min({},{})", "max({}, {})"]
    forms += ["where({}, {}, {})", "-({}) ** 2", "{} and {}", "{} or {}"]
    forms += [f"{{}} {sign} {{}}" for sign in ("<", "<=", "==", "!=", ">=", ">", *"+-*/+-*")]
    return rng.choice(forms).format(*[some_text(rng, depth - 1) for _ in range(3)])


def test_kernels_and_array_namespaces_agree_with_python():
    rng, draw = random.Random(0), np.random.default_rng(0)
    edges = [0, 1, -1, 2.5, np.nan, np.inf, -np.inf, 1e-200, 1e200, 5e-324]
    cells = {it: np.where(draw.random(333) < 0.3, draw.choice(edges, 333), draw.normal(size=333)) for it in NAMES}
    spec = replace(SPEC, fields=dict.fromkeys(NAMES, Field()))
    for _ in range(1500):
        program = Program.unpack(program_of(spec, text := some_text(rng)))
        for xp in (None, np):
            found = program.evaluate([cells[name] for name in program.inputs], xp)
            assert_allclose(found, meaning(text, cells.get), 1e-12, err_msg=text)


@pytest.mark.parametrize("seed", range(12))
def test_every_view_of_a_mesh_treats_an_expression_as_a_stored_field_of_its_values(seed):
    rng, big = random.Random(seed), seed % 6 == 5
    mesh = Mesh(
        seed,
        2 + (seed % 6 == 4),
        seed % 3 == 1,
        seed % 4 > 0,
        ghosts=seed // 3 % 2 if seed < 11 else 0,
        side=72 if big else None,
    )
    for _ in range(4):
        texts = {"field": some_text(rng, 2), "where": some_text(rng, 2)}
        nodes, originals = on_nodes(mesh.spec, mesh.deal(3), 2), [it.fields for it in mesh.patches]
        for it in mesh.patches:
            level, wild = (meaning(text, it.__getitem__) for text in texts.values())
            it.fields = it.fields | {"level": level, "wild": wild}
        twins = on_nodes(mesh.spec, mesh.deal(3), 2)
        for it, fields in zip(mesh.patches, originals, strict=True):
            it.fields = fields
        low, high = mesh.low.tolist(), mesh.high.tolist()
        questions = {it: {"region": mesh.region(), "where": "wild"} for it in ("max", "sum")}
        questions |= {it: {"region": mesh.region()} for it in ("min", "mean", "window")}
        for view, args in (questions | {"probe": {"at": low}, "line": {"start": low, "end": high}}).items():
            expected = ask(twins, view, **args, field="level")
            found = ask(nodes, view, **args | (texts if "where" in args else {"field": texts["field"]}))
            for key in expected.keys() - {"unit", "rank"}:
                assert_allclose(
                    np.array(found[key], float), np.array(expected[key], float), 1e-9, 1e-9, True, str(texts)
                )


def test_points_take_expressions_of_scalars_and_vectors():
    cloud = Cloud(500)
    nodes, level, history = on_nodes(cloud.spec, cloud.deal(3), 2), cloud.columns["level"], cloud.columns["history"]
    chosen = (level < -1) | (level > 1)
    found = ask(nodes, "sum", field="2 * level + squared", where="level < -1 or level > 1")
    assert (found["value"], found["count"]) == (pytest.approx((2 * level + level**2)[chosen].sum()), chosen.sum())
    assert_array_equal(ask(nodes, "values", field="history - level")["value"], history - level[:, None])
    assert ask(nodes, "sum", field="1")["value"] == len(level)
    rows = ask(nodes, "rows", fields="level, max(level, 1)")["value"]
    assert_array_equal(rows["max(level, 1)"], np.maximum(level, 1))


def test_a_declared_expression_has_its_unit_and_may_use_earlier_ones():
    mesh = Mesh(1)
    derived = {"twice": Field("m", derive="2 * level"), "more": Field("m", derive="twice + u")}
    nodes = on_nodes(replace(mesh.spec, fields=mesh.spec.fields | derived), mesh.deal(2), 2)
    found = ask(nodes, "max", field="more")
    assert (found["value"], found["unit"]) == ((2 * mesh.cells("level", None)[0] + mesh.cells("u", None)[0]).max(), "m")
    assert resolve(nodes[0].spec, "more * speed").stored == ("level", "u", "v")
    assert ask(nodes, "sum", field="2 * level")["unit"] == ""


@pytest.mark.parametrize("text", ["x + 1", "later", "a +", "numpy:hypot"])
def test_a_solver_is_told_of_a_bad_expression_as_it_declares(text):
    fields = {"a": "m", "x": Field(derive=text), "later": Field(derive="x")}
    with pytest.raises(UsageError, match="the field 'x' of it"):
        spatial_spec("it", "points", (0, 0, 1, 1), fields, None)


@pytest.mark.parametrize(
    ("text", "value"),
    [
        ("a-b", 3),
        ("a - b", -1),
        ("`a-b` * `water depth`", 12),
        ("not `not`", 0),
        ("lambda + µ", 13),
        ("max(max, a)", 8),
        ("-b ** 2", -4),
        ("b ** -b", 0.25),
        ("b ** 3 ** b", 512),
        ("1_000 *\n a", 1000),
        ("a / 0", np.inf),
        ("9 ** 9 ** 9 ** 9", np.inf),
        pytest.param("+".join("a" * 257), 257, id="longest"),
        pytest.param("abs(" * 256 + "a" + ")" * 256, 1, id="deepest calls"),
        pytest.param("a+(" * 256 + "a" + ")" * 256, 257, id="deepest brackets"),
    ],
)
def test_names_and_precedence(text, value):
    assert read_field(SPEC, text, lambda name: np.array([1 + list(ODD).index(name)])).tolist() == [value]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "needs a field"),
        ("a +", "at its end"),
        ("(a", "needs '\\)'"),
        ("a b", "needs an operator"),
        ("a ^ 2", "write '\\*\\*'"),
        ("a + not b", "needs a field"),
        ("a.real", "needs an operator"),
        ("`a", "needs a field"),
        ("min(a)", "takes 2 arguments"),
        ("abs(a, b)", "takes 1 argument,"),
        ("print(1)", "no function 'print'"),
        ("water depth > 1", "`water depth` in backquotes"),
        ("a > 1e999", "too large"),
        pytest.param("+".join("a" * 258), "256 operations", id="many"),
        pytest.param("-" * 4000 + "a", "256 operations", id="signs"),
        pytest.param("(" * 4000, "at its end", id="deep"),
        pytest.param("a" + " " * 4096, "4096", id="long"),
    ],
)
def test_refusals_name_their_cause(text, message):
    with pytest.raises(BadRequest, match=message):
        resolve(SPEC, text)


def test_lists_are_cut_only_at_outer_commas():
    assert syntax.listed("a, max(a, b),`x,y`,") == ["a", "max(a, b)", "`x,y`"]
