"""One pass over a solver's stacks gives the same bits as sampling them into columns, as a window does."""

from __future__ import annotations

import numpy as np
import pytest

import livesteer
from livesteer import Field
from livesteer.model import params
from livesteer.model.entries import TRACK, Command
from livesteer.model.monitors import Monitor
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.monitors import one_pass
from livesteer.rank.monitors.sampler import Sampler
from livesteer.rank.monitors.track import Track
from livesteer.tracks import windows

SIDE, STEPS = 4, 7
ORDERS = [("a", "max"), ("b", "min"), ("a - 2 * b", "max"), ("a > b", "first"), ("b > 3", "duration")]


def tracks_of(spec, window):
    made = []
    for index, (field, how) in enumerate(ORDERS):
        args = params.check(spec, windows.params_of(spec), {"field": field, "how": how, **window})
        args = {"object": spec.name, "form": windows.form_of(spec), **args}
        made.append(Track(Monitor(index, Command("", TRACK, args))))
    return made


def lay_out(mesh, random, dim):
    """Some roots are refined and some are absent, and the rows are in no order. Returns how many rows there are."""
    patches = [(0, *[0] * dim)]
    for root in list(np.ndindex(*[3] * dim))[1:]:
        kind = random.integers(3)
        patches += [(0, *root)] * int(kind == 0 or (kind == 1 and mesh.spec.nested))
        patches += [(1, *(2 * np.array(root) + it)) for it in np.ndindex(*[2] * dim) if kind == 1]
    table, rows = np.array(patches), len(patches) + 3
    mesh.set_layout(table[:, 0], table[:, 1:] * SIDE, (table[:, 1:] + 1) * SIDE, random.permutation(rows)[:-3])
    return rows


def folded(seed):
    """The tracks' tiles, and how many steps took one pass. At the last step an array is not contiguous."""
    random, arrays, passes = np.random.default_rng(seed), {}, 0
    dim, is_staggered = 2 + seed % 2, seed % 3 == 0
    ghosts = random.integers(0, 3, dim)
    dtypes = {"a": "float64", "b": str(random.choice(["float64", "float32", "int16", "int64"])), "wet": "bool"}
    place = {"association": "vertex" if is_staggered else "element"}
    fields = {name: Field(dtype=it, **place) for name, it in dtypes.items()}
    fields["a"] = Field(valid="wet", **place) if seed % 5 == 0 else fields["a"]
    window = {"shape": random.integers(3, 70, 2).tolist(), "region": [*random.uniform(-1, 0.2, 2).tolist(), 2.7, 3.2]}
    if dim == 3:
        window |= {"axis": str(random.choice(list("xyz"))), "offset": random.random()}
    with livesteer.attach() as steering:
        shape = {"domain": [0] * dim + [3] * dim, "cells": [3 * SIDE] * dim, "ghosts": ghosts.tolist()}
        mesh = steering.mesh("sea", fields=fields, levels=2, nested=bool(random.integers(2)), **shape)
        tracks = tracks_of(mesh.spec, window)
        sampler, live = Sampler(tracks, steering._objects, Alone()), steering._objects.live_meshes
        for name in fields:
            mesh[name] = lambda name=name: arrays[name]
        for step in range(STEPS):
            if step % 2 == 0:
                rows = lay_out(mesh, random, dim)
            for name, dtype in dtypes.items():
                arrays[name] = random.integers(0, 9, (rows, *(SIDE + is_staggered + 2 * ghosts[::-1]))).astype(dtype)
            arrays["a"][arrays["a"] == 8] = np.nan
            if step == STEPS - 1:
                arrays["b"] = np.asfortranarray(arrays["b"])
            sampler.serve(step, step / 10, 0, lambda key, step=step: live[key].at(step, step / 10))
            passes += bool(sampler._one_pass)
            assert not (sampler._one_pass and sampler._one_pass.stacks)
    assert [it.account.problem for it in tracks] == [""] * len(tracks)
    return [b"".join(it.tiles.part()) for it in tracks], passes


@pytest.mark.parametrize("seed", range(60))
def test_it_gives_the_same_tiles(seed, monkeypatch):
    tiles, passes = folded(seed)
    assert all(tiles) and passes == STEPS - 1
    monkeypatch.setattr(one_pass, "suits", lambda *_: False)
    assert folded(seed) == (tiles, 0)
