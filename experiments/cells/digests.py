"""Prints a digest of the cells and shares that random windows find in random meshes: digests.py [MESHES].

Two checkouts must print the same. The meshes are graded, sheared, folded or far from the origin, and the windows are
tiny, vast, or on the cells' edges. Run it from the repository's root, with that and a checkout's src on PYTHONPATH.
"""

import hashlib
import sys

import numpy as np

from livesteer import BadRequest
from livesteer.model.blueprint import topology_of
from livesteer.views.window import positions
from tests.views.cells.meshes import make_mesh


def digest(topology, xs, ys, is_grid):
    try:
        found = topology.locate(xs, ys, is_grid)
    except BadRequest:
        return "0 overlap"
    samples = found.samples() if callable(found.samples) else found.samples
    arrays = samples.astype(int), found.rows.astype(int), *topology.blend(found, xs, ys, is_grid)
    return f"{len(samples)} {found.firm} {hashlib.sha1(b''.join(it.tobytes() for it in arrays)).hexdigest()}"


for seed in range(int(sys.argv[1]) if sys.argv[1:] else 1000):
    random = np.random.default_rng(seed)
    pick, side = random.choice, int(random.choice([1, 2, 3, 8, 16, 37]))
    shape = pick([0, 0, 0.2]), pick([1, 1, 2, 5]), pick([0, 0.5, 1]), side > 3 and pick(2)
    mesh = make_mesh(side, random, (0, 0, 1, 1), *shape)
    at = mesh.vertices @ [[1, pick([0, 0, 1e-5, 1])], [0, pick([1, 1, 1e-2, 1e-5])]] + pick([0, 0, -0.5, 1e3, 5e6])
    if shape[2] == 1 and seed % 5 == 0:
        at[pick(len(at))] = at.mean(0)
    low, high = at.min(0), at.max(0)
    sizes, ghost = list(map(len, mesh.cells)), random.random(len(mesh.cells)) < pick([0, 0.3])
    try:
        topology = topology_of((*low, *high), at, np.concatenate(mesh.cells), sizes, ghost)
    except ValueError:  # Grading has bent a quadrilateral.
        continue
    for _ in range(30):
        counts, centre = pick([1, 2, 3, 9, 33, 65, 200], 2), at[pick(len(at))]
        half = (high - low) * 10.0 ** pick([-17, -12, -9, -6, -4, -2, -1, -0.5, 0, 1, 5, 12], pick([1, 2]))
        if pick(3) == 0:
            counts = side * pick([1, 2, 6], 2) + 1
            centre, half = (low + high) / 2, (high - low) / 2 * counts / (counts - 1)
        print(seed, digest(topology, *map(positions, centre - half, centre + half, counts), True))
    print(seed, digest(topology, *np.concatenate([at, random.uniform(low, high, (99, 2))]).T.copy(), False))
