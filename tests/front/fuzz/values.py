"""Strategies for requests that are nearly right, since wholly random ones all fail the first check."""

from __future__ import annotations

import math
from typing import Any

import numpy as np
from hypothesis import strategies as st
from hypothesis.extra import numpy as arrays

from livesteer.model.spec import ObjectSpec, Param

EDGES = [0, 1, -1, 2, 255, 2**14 + 1, 2**31, -(2**31) - 1, 2**53, 2**62, 2**63 - 1, -(2**63), 2**63, 2**64 - 1]
EXTREMES = [0.0, -0.0, 5e-324, 1e-300, 0.5, 1e19, -1e19, 1e100, -1e100, 1.7e308, math.inf, -math.inf, math.nan]
WORDS = ["", " ", "\0", "../x", "water#0", "%s{}", "os:getcwd", "é\u202e", "<b>", "x" * 3000, "level", "estuary"]

integers = st.sampled_from(EDGES) | st.integers(-3, 40)
floats = st.sampled_from(EXTREMES) | st.floats(-100, 13_000)
texts = st.sampled_from(WORDS) | st.text(max_size=6)
ndarrays = arrays.arrays(
    st.sampled_from(["?", "i1", "i8", "u8", "f2", "f4", "f8"]),
    arrays.array_shapes(min_dims=0, max_dims=5, min_side=0, max_side=3),
)
anything = st.recursive(
    st.none() | st.booleans() | integers | floats | texts | st.binary(max_size=4) | ndarrays,
    lambda inner: st.lists(inner, max_size=4) | st.dictionaries(texts, inner, max_size=2),
    max_leaves=5,
)


def mostly(usual: st.SearchStrategy, other: st.SearchStrategy = anything) -> st.SearchStrategy:
    return st.integers(0, 7).flatmap(lambda roll: other if roll == 3 else usual)


points = st.lists(floats, min_size=2, max_size=2)
boxes = st.tuples(points, points).map(lambda ends: [*map(min, *ends), *map(max, *ends)])
rings = st.lists(mostly(points), min_size=3, max_size=6).map(lambda ring: [*ring, ring[0]])
shapes = st.fixed_dictionaries({"type": st.just("Polygon"), "coordinates": mostly(st.lists(rings, max_size=2))})
geojson = st.recursive(
    shapes,
    lambda inner: st.fixed_dictionaries(
        {"type": mostly(st.sampled_from(["Feature", "FeatureCollection", "GeometryCollection", "MultiPolygon"]))},
        optional={"geometry": mostly(inner), "crs": anything}
        | {name: mostly(st.lists(inner, max_size=2)) for name in ("features", "geometries", "coordinates")},
    ),
    max_leaves=2,
)
regions = boxes | geojson | st.just("estuary")
_BY_TYPE = {
    "float": floats,
    "int": integers,
    "bool": st.booleans(),
    "str": texts,
    "region": regions,
    "features": st.lists(regions, max_size=3).map(lambda them: {"features": [{"geometry": it} for it in them]}),
    "point": points,
    "shape": st.lists(integers, min_size=2, max_size=2),
    "array": ndarrays | st.lists(integers, max_size=3) | st.lists(points, max_size=3),
}


def _value(spec: ObjectSpec, param: Param) -> st.SearchStrategy:
    choices = list(spec.fields) if param.type == "field" else param.choices
    if param.expression:
        words = st.sampled_from([*choices, "1", "1e308", "-", "/", "**", "<", "and", "not", "max(", "(", ",", ")", "`"])
        return mostly(st.sampled_from(choices) | st.lists(words, max_size=5).map(" ".join))
    return mostly(st.sampled_from(choices) if choices else _BY_TYPE[param.type])


def calls(specs: list[ObjectSpec], kind: str) -> st.SearchStrategy[tuple[str, str, dict[str, Any]]]:
    """An object, one of its `views` or `commands`, and arguments."""
    each = []
    for spec in specs:
        for name, declared in getattr(spec, kind).items():
            needed = {key: _value(spec, it) for key, it in declared.params.items() if it.required}
            others = {key: _value(spec, it) for key, it in declared.params.items() if not it.required}
            each.append(st.tuples(st.just(spec.name), st.just(name), st.fixed_dictionaries(needed, optional=others)))
    return mostly(st.one_of(each), st.tuples(st.just("water") | texts, texts, st.dictionaries(texts, anything)))


@st.composite
def damaged(draw: st.DrawFn, sound: list[bytes]) -> bytes:
    """One of the samples, with a few stretches overwritten, cut out or put in."""
    data = bytearray(draw(st.sampled_from(sound)))
    for _ in range(draw(st.integers(1, 3))):
        at = draw(st.integers(0, len(data)))
        data[at : at + draw(st.integers(0, 2))] = draw(st.binary(max_size=2))
    return bytes(data)


def jsonable(value: Any) -> Any:
    return value.tolist() if isinstance(value, np.ndarray) else repr(value)
