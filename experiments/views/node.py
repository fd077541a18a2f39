"""A mesh of the Desk size, dealt to four nodes, for timing views without a cluster."""

from __future__ import annotations

import numpy as np

from livesteer.model.parts import Layout, MeshPart
from livesteer.model.spec import Field, ObjectSpec

WIDTH, HEIGHT, LEVELS = 12000.0, 8000.0, 5


def speed(u, v):
    return np.sqrt(u * u + v * v)


def leaves(roots):
    """A quadtree that is finest along a wavy front, as rows of (level, i, j) along a Z curve."""
    found, todo = [], [(0, i, j) for j in range(roots[1]) for i in range(roots[0])][::-1]
    while todo:
        level, i, j = todo.pop()
        x, y, size = (i + 0.5) / (roots[0] << level), (j + 0.5) / (roots[1] << level), 1 / (roots[0] << level)
        if level + 1 < LEVELS and abs(x - 0.5 - 0.15 * np.sin(9 * y)) < 3 * size:
            todo += [(level + 1, 2 * i + a, 2 * j + b) for b in (1, 0) for a in (1, 0)]
        else:
            found.append((level, i, j))
    return np.array(found)


def desk(scattered=False, ranks=16, roots=(24, 16), size=32):
    """The spec, and each rank's part with the solver's bounds on speed."""
    fields = {"level": Field("m"), "u": Field(), "v": Field()}
    fields["speed"] = Field(derive=f"{__name__}:speed", inputs=("u", "v"))
    cells = (roots[0] * size, roots[1] * size)
    spec = ObjectSpec("water", "mesh", 0, (0.0, 0.0, WIDTH, HEIGHT), cells, LEVELS, fields=fields)
    rng, table = np.random.default_rng(0), leaves(roots)
    owners = rng.integers(ranks, size=len(table)) if scattered else np.arange(len(table)) * ranks // len(table)
    parts = []
    for rank in range(ranks):
        mine = table[owners == rank]
        level, lo = mine[:, 0].copy(), mine[:, 1:] * size
        x, y = ((lo[:, a, None] + np.arange(size) + 0.5) / (cells[a] << level)[:, None] for a in (0, 1))
        x, y = x[:, None, :], y[:, :, None]
        u, v = np.sin(23 * x + 5 * y) * x, np.cos(17 * y - 3 * x) * y
        arrays = {"level": u + v, "u": u, "v": v}
        bounds = {"speed": (None, speed(u, v).max((1, 2)))}
        parts.append(MeshPart(rank, Layout(level, lo, lo + size, np.arange(len(mine))), arrays, bounds))
    return spec, parts


def box(rng, share):
    """A box of the domain's shape and `share` of its width, near the front."""
    y = rng.uniform(share / 2, 1 - share / 2)
    x = np.clip(0.5 + 0.15 * np.sin(9 * y) + rng.normal(0, 0.03), share / 2, 1 - share / 2).item()
    return [(x - share / 2) * WIDTH, (y - share / 2) * HEIGHT, (x + share / 2) * WIDTH, (y + share / 2) * HEIGHT]
