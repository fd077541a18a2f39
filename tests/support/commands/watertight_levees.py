"""The helpers that tests/commands/test_watertight_levees.py shares with other tests."""

import numpy as np
import shapely
import shapely.ops


def links_of(land):
    """The pairs of shown cells that share an edge, and the line from centre to centre."""
    shown = np.flatnonzero(land.is_shown)
    a, b = shown[shapely.STRtree(land.cells[shown]).query(land.cells[shown], "touches")]
    edges = shapely.intersection(land.cells[a], land.cells[b])
    is_kept = (a < b) & (shapely.length(edges) > 1e-6)
    a, b = a[is_kept], b[is_kept]
    return a, b, shapely.linestrings(np.stack([land.centres[a], land.centres[b]], 1))
