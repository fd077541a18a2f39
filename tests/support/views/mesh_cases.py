"""The helpers that tests/views/test_mesh_cases.py shares with other tests."""

import numpy as np

from livesteer.model.parts import Layout, MeshPart
from livesteer.model.spec import Field, ObjectSpec


def plain(cells, size, ranks, levels=1):
    """A one-level square whose value is x + y * cells, in blocks dealt to ranks in order."""
    spec = ObjectSpec("water", "mesh", 0, (0, 0, cells, cells), (cells, cells), levels, fields={"level": Field()})
    lo = np.indices((cells // size,) * 2).reshape(2, -1).T[:, ::-1] * size
    values = lo[:, :1, None] + np.arange(size) + (lo[:, 1:, None] + np.arange(size)[:, None]) * float(cells)
    parts = []
    for rank, mine in enumerate(np.array_split(np.arange(len(lo)), ranks)):
        layout = Layout(np.zeros_like(mine), lo[mine], lo[mine] + size, np.arange(len(mine)))
        parts.append(MeshPart(rank, layout, {"level": values[mine]}, {}))
    return spec, parts
