"""All that differs between kinds of object. Other code asks `spec.traits`, and never compares a kind's name.

A new kind is one more row of `TRAITS`, the code that the row names, and a subclass of `Fielded` for ranks. Each role
loads only the code that it runs, so that is named by import path, as views are.
"""

from __future__ import annotations

from functools import cache
from importlib import import_module
from typing import Any, Literal

from msgspec import Struct

Kind = Literal["mesh", "unstructured", "points", "parameters"]


class Traits(Struct, frozen=True, kw_only=True):
    noun: str
    item: str = ""  # What one row of a gather is called.
    items: str = ""

    spatial: bool = True  # It has a domain and fields. Otherwise it has parameters, the same on every rank.
    boxes: bool = False  # It is made of boxes of whole cells, so `grid_of` applies and their areas can be added up.
    roams: bool = False  # Its items have ids, and may leave the domain.
    on_walls: bool = False  # Values may lie on the domain's walls, so a region that reaches a wall holds them.
    associations: tuple[str, ...] = ("element",)  # What a field's values may belong to.

    views: dict[str, str]  # The built-in views, within `livesteer.views`.
    pieces: str  # The class of what a node holds of it.
    published: str  # The function by which an agent makes those pieces from frames.
    commands: str = ""  # The built-in commands' parameters and stagers, by name.
    chunks: str = ""  # The class that cuts those pieces up for a gather.
    is_audited: bool = False  # The ranks check together that each of its items has one owner.
    columns: tuple[tuple[str, str, str], ...] = ()  # Of a gather's table: name, type, and any second dimension.


TRAITS: dict[str, Traits] = {
    "mesh": Traits(
        noun="mesh",
        item="patch",
        items="patches",
        boxes=True,
        views={
            "probe": "sampling:Probe",
            "line": "sampling:Line",
            "window": "window:Window",
            "max": "reductions:Max",
            "min": "reductions:Min",
            "sum": "reductions:Sum",
            "mean": "reductions:Mean",
            "layout": "layouts:Layout",
            "area": "reductions:Area",
            "flux": "flux:Flux",
            "totals": "totals:Totals",
        },
        pieces="model.pieces:MeshPieces",
        published="agent.pieces:PublishedMesh",
        commands="commands:FOR_MESH",
        chunks="agent.bulk.chunks:MeshChunks",
        columns=(("level", "<i8", ""), ("lo", "<i8", "axis"), ("hi", "<i8", "axis"), ("rank", "<i8", "")),
    ),
    "unstructured": Traits(
        noun="mesh of triangles or quadrilaterals",
        item="cell",
        items="cells",
        on_walls=True,
        views={
            "probe": "cell_samples:Probe",
            "line": "cell_samples:Line",
            "window": "cell_samples:Window",
            "max": "cell_sums:Max",
            "min": "cell_sums:Min",
            "sum": "cell_sums:Sum",
            "mean": "cell_sums:Mean",
            "area": "cell_sums:Area",
            "totals": "totals:Totals",
        },
        associations=("element", "vertex"),
        pieces="model.cells:CellsPieces",
        published="agent.pieces:PublishedCells",
        commands="commands:FOR_CELLS",
        chunks="agent.bulk.cell_chunks:CellChunks",
        is_audited=True,
        columns=(
            ("x", "<f8", "corner"),
            ("y", "<f8", "corner"),
            ("position", "<f8", "axis"),
            ("rank", "<i4", ""),
            ("row", "<i4", ""),
        ),
    ),
    "points": Traits(
        noun="set of points",
        item="point",
        items="points",
        roams=True,
        on_walls=True,
        views={
            "rows": "listing:Rows",
            "values": "listing:Values",
            "max": "points:Max",
            "min": "points:Min",
            "sum": "points:Sum",
            "mean": "points:Mean",
            "layout": "listing:Layout",
        },
        pieces="model.pieces:PointsPieces",
        published="agent.pieces:published_points",
        commands="commands:FOR_POINTS",
        chunks="agent.bulk.chunks:PointsChunks",
        columns=(("id", "<i8", ""), ("position", "<f8", "axis"), ("rank", "<i8", "")),
    ),
    "parameters": Traits(
        noun="parameters object",
        spatial=False,
        views={"values": "parameters:Values"},
        pieces="model.pieces:ParametersPieces",
        published="agent.pieces:published_parameters",
    ),
}


@cache
def code_at(path: str) -> Any:
    """What a path in `TRAITS` names."""
    module, _, name = path.partition(":")
    return getattr(import_module(f"livesteer.{module}"), name)
