"""One rank's CPU time for questions about a million cells, with cold caches.

python experiments/grids/costs.py [KIND...]
"""

import statistics
import sys
from time import thread_time

import numpy as np

import livesteer
from livesteer import Field
from livesteer.model.pieces import make_pieces
from livesteer.model.view import load_view
from livesteer.views import batch

EVEN, GRADED = np.linspace(0, 1, 1025), np.linspace(0, 1, 1025) ** 1.5
UNIFORM = {"domain": (0, 0, 1, 1), "cells": (1024, 1024)}
KINDS = {
    "uniform": (UNIFORM, {}),
    "stretched-y": ({"coordset": (EVEN, GRADED)}, {}),
    "stretched-xy": ({"coordset": (GRADED, GRADED)}, {}),
    "faces": (UNIFORM, {"association": "face_x"}),
    "vertices": (UNIFORM, {"association": "vertex"}),
    "masked": (UNIFORM, {"valid": "wet"}),
}
QUESTIONS = {"window": {}, "probe": {"at": [0.4, 0.6]}, "line": {"start": [0.0, 0.1], "end": [0.9, 0.8]}}
QUESTIONS |= {"max": {}, "mean": {}}

random, steering = np.random.default_rng(), livesteer.attach()
into, other = memoryview(bytearray(8 << 20)), np.zeros(8 << 20)
lo = 32 * np.indices((32, 32)).reshape(2, -1)[::-1].T.copy()


def declare(name):
    shape, options = KINDS[name]
    field = Field(**options)
    mesh = steering.mesh(name, fields={"it": field, "wet": Field(dtype="bool")}, ghosts=2, **shape)
    mesh.set_layout(np.zeros(len(lo), int), lo, lo + 32)
    values = random.random((len(lo), 36 + (field.association == "vertex"), 36 + (field.association != "element")))
    wet = np.sin(np.add.outer(lo @ [1, 2], np.add.outer(2 * np.arange(36), np.arange(36))) / 60) < 0.6
    mesh["it"], mesh["wet"] = lambda: values, lambda: wet
    return make_pieces(mesh.spec, [mesh.part()], 0, 0.0)


def cost_us(pieces, view):
    path = pieces.spec.views[view].path
    question = batch.pack(1, "it", path, load_view(path).plan(pieces.spec, {"field": "it"} | QUESTIONS[view], 1))
    pieces.memo.clear()
    np.add(other, 1, out=other)
    began = thread_time()
    size = batch.answer(question, lambda key: pieces, into)
    spent_s = thread_time() - began
    assert batch.split([into[:size]])[1].partials
    return 1e6 * spent_s


meshes = {name: declare(name) for name in sys.argv[1:] or KINDS}
print(f"{'median us':10}" + "".join(f"{it:>14}" for it in meshes))
for view in QUESTIONS:
    turns = [[cost_us(it, view) for it in meshes.values()] for _ in range(61)]
    print(f"{view:10}" + "".join(f"{statistics.median(it):14.0f}" for it in zip(*turns, strict=True)))
steering.close()
