"""The helpers that tests/views/cells/test_views.py shares with other tests."""

import numpy as np
import shapely

from tests.views.cells.meshes import make_mesh

DOMAINS = [(0, 0, 8, 8), (-0.3, 0.1, 0.9, 0.7), (512_000.5, 5_400_000.25, 512_300, 5_400_100), (0, 0, 1e-6, 3e-9)]


def drawn(seed):
    random = np.random.default_rng(seed)
    shape = [{}, {"jitter": 0.2}, {"grading": 4.0}][seed % 3]
    side, split = int(random.choice([1, 3, 8, 16])), random.choice([0, 0.5, 1])
    return make_mesh(side, random, DOMAINS[seed % 4], split=split, hole=side > 1 and seed % 5 < 3, **shape), random


def outlines(mesh):
    return np.array([shapely.Polygon(mesh.vertices[cell]) for cell in mesh.cells])
