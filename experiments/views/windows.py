"""Ways to carry a 320 x 200 window from four nodes: `python -m experiments.views.windows`.

Two simpler encodings are made from the true picture, and set beside the stock view's layers: a list of sample
indices, and a table of each patch's rectangle of samples. Shows kB on the wire, and microseconds to put together.
"""

from __future__ import annotations

import numpy as np

from experiments.views import node
from experiments.views.stages import timed
from livesteer import views
from livesteer.model.pieces import make_pieces
from livesteer.model.table import HI, LO
from livesteer.views.window import Window
from livesteer.wire import codec

ROWS, COLUMNS = 200, 320


def rectangles(pieces, region):
    """Rows of (top, left, height, width)."""
    spans = []
    for axis, count in ((1, ROWS), (0, COLUMNS)):
        cells = pieces.grid.indices(
            axis, region[axis] + np.arange(0.5, count) * (region[axis + 2] - region[axis]) / count
        )
        first, end = (cells.searchsorted(pieces.table.patches[side + axis]) for side in (LO, HI))
        spans.append((first, end - first))
    table = np.column_stack([spans[0][0], spans[1][0], spans[0][1], spans[1][1]])
    return table[table[:, 2:].all(1)].astype(np.int32)


def indices(table):
    heights, widths = table[:, 2], table[:, 3]
    rows = np.arange(heights.sum()) + np.repeat(table[:, 0] - (heights.cumsum() - heights), heights)
    starts, lengths = rows * COLUMNS + np.repeat(table[:, 1], heights), np.repeat(widths, heights)
    return np.arange(lengths.sum()) + np.repeat(starts - (lengths.cumsum() - lengths), lengths)


def assemble(wire, expand):
    picture = np.full(ROWS * COLUMNS, np.nan)
    for where, values in map(codec.decode, wire):
        picture[expand(where)] = values
    return picture.reshape(ROWS, COLUMNS)


def compare(spec, nodes, region):
    view = Window()
    args = view.plan(spec, {"field": "level", "region": region, "shape": [ROWS, COLUMNS]}, 4).args
    wire = [codec.encode(partial) for partial, _ in (view.answer(pieces, args) for pieces in nodes) if partial]
    result, cost = timed(lambda: view.finish(spec, list(map(codec.decode, wire)), args, True))
    figures, flat = [sum(map(len, wire)) / 1000, cost], result["value"].ravel()
    tables = [rectangles(pieces, region) for pieces in nodes]
    listed = [codec.encode([indices(table).astype(np.int32), flat[indices(table)]]) for table in tables]
    tabled = [codec.encode([table, flat[indices(table)]]) for table in tables]
    for encoded, expand in ((listed, np.asarray), (tabled, indices)):
        picture, cost = timed(assemble, encoded, expand)
        assert np.array_equal(picture, result["value"])
        figures += [sum(map(len, encoded)) / 1000, cost]
    return figures


def main():
    views.warm()
    print(f"{'':15}", *(f"{head:>15}" for head in ("layers", "indices", "rectangles")))
    for scattered in (False, True):
        (spec, parts), rng = node.desk(scattered), np.random.default_rng(0)
        nodes = [make_pieces(spec, parts[4 * number : 4 * number + 4], 0, 0.0) for number in range(4)]
        for share in (0.01, 0.05, 0.2, 1.0):
            figures = np.median([compare(spec, nodes, node.box(rng, share)) for _ in range(60)], 0)
            print(f"{'scattered' if scattered else 'curve':9} {share:5}", *(f"{figure:7.0f}" for figure in figures))


if __name__ == "__main__":
    main()
