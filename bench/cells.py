"""What questions about an unstructured mesh cost a rank, beside the same ones about boxes with as many cells."""

from __future__ import annotations

import math
import statistics
from collections.abc import Callable
from time import thread_time
from typing import Any

import click
import numpy as np

from livesteer.model.blueprint import topology_of
from livesteer.model.parts import CellsPart, Layout, MeshPart
from livesteer.model.pieces import make_pieces
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.view import load_view
from livesteer.views import batch, builtin_views

_DOMAIN = (0.0, 0.0, 1.0, 1.0)
_PATCH = 32
_EVICTED_BYTES = 128 << 20

# Each makes a view's arguments from a small shift, which is new each time unless the question is repeated.
_QUESTIONS: dict[str, tuple[str, Callable[[float], dict[str, Any]]]] = {
    "window": ("window", lambda at: {"region": [at, at, 0.99 + at, 0.99 + at]}),
    "window of a tenth": ("window", lambda at: {"region": [0.3 + at, 0.3 + at, 0.62 + at, 0.62 + at]}),
    "window of a 1000th": ("window", lambda at: {"region": [0.3 + at, 0.3 + at, 0.332 + at, 0.332 + at]}),
    "probe": ("probe", lambda at: {"at": [0.4 + at, 0.6]}),
    "line": ("line", lambda at: {"start": [at, 0.1], "end": [0.9, 0.8]}),
    "max": ("max", lambda at: {}),
    "mean": ("mean", lambda at: {}),
    "mean of a 100th": ("mean", lambda at: {"region": [0.3 + at, 0.3, 0.4 + at, 0.4]}),
}


def triangles(side: int, shuffled: bool, random: np.random.Generator) -> tuple[np.ndarray, np.ndarray]:
    """Jittered, and graded so that they are 50 times smaller on one side of the domain."""
    at = np.stack(np.meshgrid(np.arange(side + 1.0), np.arange(side + 1.0)), -1)
    at[1:-1, 1:-1] += random.uniform(-0.2, 0.2, at[1:-1, 1:-1].shape)
    at = at.reshape(-1, 2) / side
    firsts = (np.arange(side)[:, None] * (side + 1) + np.arange(side)).reshape(-1, 1)
    cells = (firsts + np.array([0, 1, side + 2, 0, side + 2, side + 1])).reshape(-1, 3)
    return at * (0.04 + 0.96 * at), random.permutation(cells) if shuffled else cells


def _boxes(count: int, random: np.random.Generator) -> Any:
    side = round(math.sqrt(count) / _PATCH)
    spec = ObjectSpec("it", "mesh", domain=_DOMAIN, cells=(side * _PATCH,) * 2, ghosts=2, fields={"element": Field()})
    lo, rows = _PATCH * np.indices((side, side)).reshape(2, -1)[::-1].T.copy(), np.arange(side**2)
    values = {"element": random.random((len(rows), _PATCH + 4, _PATCH + 4))}
    return make_pieces(spec, [MeshPart(0, Layout(0 * rows, lo, lo + _PATCH, rows), dict(values))], 0, 0.0)


@click.command()
@click.option("--count", default=1_000_000, type=click.IntRange(4096), help="Cells on the rank.")
@click.option("--shuffled", is_flag=True, help="Number the triangles at random.")
@click.option("--repeats", default=15, type=click.IntRange(1))
def cells(count: int, shuffled: bool, repeats: int) -> None:
    """Time one rank's answers about triangles and about boxes, each alone and with cold caches."""
    random, into, other = np.random.default_rng(), memoryview(bytearray(8 << 20)), np.zeros(_EVICTED_BYTES // 8)
    coordset, connectivity = triangles(round(math.sqrt(count / 2)), shuffled, random)
    began = thread_time()
    topology = topology_of(_DOMAIN, coordset, connectivity)
    click.echo(f"set_topology: {1e3 * (thread_time() - began):.1f} ms")
    values = {"element": random.random(len(connectivity)), "vertex": random.random(len(coordset))}
    spec = ObjectSpec("it", "unstructured", domain=_DOMAIN, fields={it: Field(association=it) for it in values})
    mesh = make_pieces(spec, [CellsPart(0, topology, values)], 0, 0.0)

    def cost_us(pieces: Any, view: str, args: dict[str, Any]) -> float:
        path = builtin_views(pieces.spec.kind)[view].path
        question = batch.pack(1, "it", path, load_view(path).plan(pieces.spec, args, 1))
        np.add(other, 1, out=other)
        began = thread_time()
        size = batch.answer(question, lambda key: pieces, into)
        spent_s = thread_time() - began
        assert isinstance(size, int) and batch.split([into[:size]])[1].partials
        return 1e6 * spent_s

    for what, view, args in (("index", "probe", {"at": [0.5, 0.5]}), ("centres and areas", "mean", {})):
        click.echo(f"first {view}, with the {what}: {cost_us(mesh, view, {'field': 'element', **args}) / 1e3:.1f} ms")
    cases = [(_boxes(count, random), "element", True), *[(mesh, it, new) for it in values for new in (False, True)]]
    headings = ("boxes", "cells again", "cells new", "vertices again", "vertices new")
    click.echo(f"{'median CPU us':20}" + "".join(f"{it:>16}" for it in headings))
    for name, (view, shifted) in _QUESTIONS.items():
        turns = [
            [cost_us(it, view, {"field": field} | shifted(new * random.uniform(0, 0.01))) for it, field, new in cases]
            for _ in range(repeats + 1)
        ]
        click.echo(f"{name:20}" + "".join(f"{statistics.median(it):16.0f}" for it in zip(*turns[1:], strict=True)))
