"""Random meshes of every shape that a simulation may declare, each with the dense array that it stands for."""

import itertools

import numpy as np

from livesteer.bulk import Gathered

KINDS = ("tiling", "proper", "loose")
RATIOS = [2, 2, 2, 3, 4]
CORNERS = [0.0, -8.3, 0.1, 431_250.7]


def gathered(patches, values, *, region=None, units=None, **geometry):
    """`patches` are (level, lo, hi), and `values` has each field's list of their cells."""
    dim = len(geometry["cells"])
    table = np.array(
        [(*it, 0) for it in patches], [("level", "i8"), ("lo", "i8", dim), ("hi", "i8", dim), ("rank", "i8")]
    )
    facts = {"object": {"name": "m", "kind": "mesh"} | geometry, "region": region}
    facts |= {"fields": [(name, (units or {}).get(name, "m")) for name in values]}
    facts |= {"attempt": 1, "step": 7, "time": 3.5, "index": 0}
    return Gathered(facts, table, {name: np.concatenate(cells, None) for name, cells in values.items()}, [])


def split(random, lo, hi, unit=1):
    """Some boxes that tile one, with edges on multiples of `unit`."""
    axis = random.integers(len(lo))
    if hi[axis] - lo[axis] <= unit or random.random() < 0.4:
        return [(lo, hi)]
    middle, first, second = lo[axis] + unit * random.integers(1, (hi[axis] - lo[axis]) // unit), hi.copy(), lo.copy()
    first[axis] = second[axis] = middle
    return split(random, lo, first, unit) + split(random, second, hi, unit)


def inside(random, lo, hi):
    first = random.integers(lo, hi)
    return first, random.integers(first, hi) + 1


def layout(random, kind, cells, ratios):
    """A proper mesh's levels are whole cells of the one before. A loose one's lie anywhere, and may be skipped."""
    lo, hi = np.zeros_like(cells), cells
    patches = [(0, *box) for box in split(random, lo, hi)]
    for level, ratio in enumerate(ratios, 1):
        cells = cells * ratio
        if kind == "tiling":
            chosen = [at for at, it in enumerate(patches) if it[0] == level - 1 and random.random() < 0.5]
            finer = [box for at in chosen for box in split(random, patches[at][1] * ratio, patches[at][2] * ratio)]
            patches = [it for at, it in enumerate(patches) if at not in chosen]
        elif kind == "proper":
            lo, hi = (corner * ratio for corner in inside(random, lo, hi))
            finer = split(random, lo, hi, ratio)
        else:
            finer = [box for box in split(random, *inside(random, 0 * cells, cells)) if random.random() < 0.7]
        patches += [(level, *box) for box in finer]
    return [patches[at] for at in random.permutation(len(patches))]


def random_mesh(seed, dim=None, ratios=None, **more):
    """A gather of the fields a and b = -a, and a on the finest level declared, as ([z,] y, x)."""
    random = np.random.default_rng(seed)
    dim, kind = dim or 2 + seed % 2, KINDS[seed // 2 % 3]
    ratio = int(random.choice(RATIOS))
    ratios = ratios or [ratio] * random.integers(1, 4 if dim == 2 or ratio == 2 else 3)
    cells, low = random.integers(1, 7 if dim == 2 else 4, dim), random.choice(CORNERS, dim)
    patches, values = layout(random, kind, cells, ratios), []
    refinements = list(itertools.accumulate([1, *ratios], np.multiply))
    dense = np.zeros((cells * refinements[-1])[::-1])
    values = [random.uniform(1, 2, (hi - lo)[::-1]) for _, lo, hi in patches]
    for (level, lo, hi), value in sorted(zip(patches, values, strict=True), key=lambda it: it[0][0]):
        factor = refinements[-1] // refinements[level]
        dense[tuple(map(slice, lo[::-1] * factor, hi[::-1] * factor))] = np.kron(value, np.ones([factor] * dim))
    geometry = {"domain": [*low.tolist(), *(low + random.uniform(1, 90, dim)).tolist()], "cells": cells.tolist()}
    geometry |= {"levels": len(refinements), "ratio": ratios if len(set(ratios)) > 1 else ratios[0]}
    fields = {"a": values, "b": [-it for it in values]}
    return gathered(patches, fields, nested=kind != "tiling", **geometry, **more), dense


def painted(spec, shape, lows, highs, values):
    """The dense array that these cells make, given their corners. Each place must be in exactly one."""
    low, high = np.reshape(spec.domain, (2, -1))
    corners = (np.array([lows, highs])[..., : spec.dim] - low) / (high - low) * shape[::-1]
    assert np.abs(corners - corners.round()).max() < 1e-4
    dense, count = np.zeros(shape), np.zeros(shape, int)
    for lo, hi, value in zip(*corners.round().astype(int)[..., ::-1].tolist(), values, strict=True):
        where = tuple(map(slice, lo, hi))
        dense[where] = value
        count[where] += 1
    assert (count == 1).all()
    return dense
