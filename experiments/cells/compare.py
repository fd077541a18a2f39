"""New windows on several meshes, by this checkout and another in turn: compare.py OTHER_CHECKOUT [MESH...].

Both get the same questions with cold caches, and their answers must be equal to the byte. It prints median CPU
microseconds as other/this. Run it from the repository's root, with that on PYTHONPATH.
"""

import hashlib
import os
import subprocess
import sys
from time import thread_time

import numpy as np

from bench.cells import _DOMAIN, _QUESTIONS, _boxes, triangles
from livesteer.model.blueprint import topology_of
from livesteer.model.parts import CellsPart
from livesteer.model.pieces import make_pieces
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.view import load_view
from livesteer.views import batch, stock_views

MESHES = ("graded", "shuffled", "delaunay", "slivers", "quadrilaterals", "mixed", "rivers", "small")
WINDOWS = [shifted for view, shifted in _QUESTIONS.values() if view == "window"]
FIELDS = ("boxes", "element", "vertex")
REPEATS = 25


def mesh_named(name, random):
    if name == "delaunay":  # Half of the points crowd along a coast.
        from scipy.spatial import Delaunay

        at = random.random((500_000, 2))
        at[::2, 1] = 0.5 + 0.2 * np.sin(9 * at[::2, 0]) + random.normal(0, 0.02, len(at) // 2)
        return at, Delaunay(at).simplices
    side = {"quadrilaterals": 1000, "mixed": 816, "small": 100}.get(name, 707)
    at, cells = triangles(side, name == "shuffled", random)
    if name == "slivers":  # They are 30 times as long as wide, and lie aslant.
        at[:, 1] = (29 * at[:, 0] + at[:, 1]) / 30
    if name == "rivers":
        cells = cells[abs(np.sin(at[cells[:, 0]] @ [40, 15])) < 0.16]
    if name in ("quadrilaterals", "mixed"):
        pairs = cells.reshape(-1, 6)
        is_split = random.random(len(pairs)) < 0.5 * (name == "mixed")
        cells = np.concatenate([pairs[~is_split][:, [0, 1, 2, 5]], pairs[is_split].reshape(-1, 3)[:, [0, 1, 2, 2]]])
    return at, cells


def serve(name):
    """Answers each line of input with its time and a digest of the answer."""
    random, into, other = np.random.default_rng(0), memoryview(bytearray(8 << 20)), np.zeros(8 << 20)
    at, cells = mesh_named(name, random)
    values = {"element": random.random(len(cells)), "vertex": random.random(len(at))}
    spec = ObjectSpec("it", "unstructured", domain=_DOMAIN, fields={it: Field(association=it) for it in values})
    mesh = make_pieces(spec, [CellsPart(0, topology_of(_DOMAIN, at, cells), values)], 0, 0.0)
    boxes = _boxes(len(cells), random)
    for line in sys.stdin:
        window, field, shift = line.split()
        pieces, field = (boxes, "element") if field == "boxes" else (mesh, field)
        path = stock_views(pieces.spec.kind)["window"].path
        plan = load_view(path).plan(pieces.spec, {"field": field} | WINDOWS[int(window)](float(shift)), 1)
        question = batch.pack(1, "it", path, plan)
        np.add(other, 1, out=other)
        began = thread_time()
        size = batch.answer(question, lambda key, pieces=pieces: pieces, into)
        spent_s = thread_time() - began
        answer = batch.split([into[:size]])[1]
        assert not answer.error, answer.error
        print(1e6 * spent_s, hashlib.sha1(b"".join(answer.partials)).hexdigest(), flush=True)


def ask(servers, *question):
    answers = []
    for server in servers:
        print(*question, file=server.stdin, flush=True)
        answers.append(server.stdout.readline().split())
    assert len({digest for _, digest in answers}) == 1, f"the answers to {question} differ"
    return [float(spent_us) for spent_us, _ in answers]


def compare(checkouts, name):
    command, random = [sys.executable, __file__, "--serve", name], np.random.default_rng()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    servers = [subprocess.Popen(command, env=os.environ | {"PYTHONPATH": f"{it}/src:."}, **pipes) for it in checkouts]
    for field in FIELDS:
        turns = [[ask(servers, at, field, random.uniform(0, 0.01)) for _ in range(REPEATS)] for at in range(3)]
        print(f"{name:15}{field:8}", *["/".join(f"{us:.0f}" for us in np.median(it, 0)).rjust(20) for it in turns])
    for server in servers:
        server.communicate()


if sys.argv[1] == "--serve":
    serve(sys.argv[2])
else:
    for name in sys.argv[2:] or MESHES:
        compare([*sys.argv[1].split(","), "."], name)
