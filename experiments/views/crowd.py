"""What the tree carries for whole-domain queries of 1,024 nodes: `python -m experiments.views.crowd`.

Each of 32 stations merges 32 nodes. With scattered ownership, patches are dealt at random within a station's nodes.
"""

from __future__ import annotations

import numpy as np

from experiments.views.stages import timed
from livesteer import views
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.pieces import make_pieces
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.view import Again, load_view
from livesteer.wire import codec

SIDE, CELL = 1024, 32  # patches across the domain; nodes to a station


def deal(spec, scattered):
    rng, curve = np.random.default_rng(0), np.arange(SIDE * SIDE)
    if scattered:
        curve = rng.permuted(curve.reshape(CELL, -1), axis=1).ravel()
    lo = 2 * np.column_stack([sum((curve >> (2 * bit + axis) & 1) << bit for bit in range(10)) for axis in (0, 1)])
    for rank, mine in enumerate(np.split(lo, CELL * CELL)):
        layout = Layout(np.zeros(len(mine), np.int64), mine, mine + 2, np.arange(len(mine)))
        yield make_pieces(spec, [MeshPart(rank, layout, {"level": rng.random((len(mine), 2, 2))})], 0, 0.0)


def one_round(spec, nodes, view, args):
    answers = [timed(view.answer, pieces, args) for pieces in nodes]
    wire = [None if partial is None else codec.encode(partial) for (partial, _), _ in answers]
    cells = [list(filter(None, wire[first : first + CELL])) for first in range(0, len(wire), CELL)]
    merged = [timed(lambda c: codec.encode(view.merge(list(map(codec.decode, c)), args)), c) for c in cells if c]
    result, finish_us = timed(lambda: view.finish(spec, [codec.decode(data) for data, _ in merged], args, True))
    node_us, station_us = (np.median([cost for _, cost in runs]) for runs in (answers, merged))
    from_nodes, from_stations = sum(map(len, filter(None, wire))), sum(len(data) for data, _ in merged)
    print(f"  node {node_us:.0f} us, station {station_us:.0f} us, gateway {finish_us:.0f} us;", end=" ")
    print(f"{from_nodes // 1000} kB from nodes, {from_stations // 1000} kB from stations")
    return result


def main():
    views.warm()
    spec = ObjectSpec("water", "mesh", 0, (0, 0, 1, 1), (2 * SIDE, 2 * SIDE), fields={"level": Field()})
    for scattered in (False, True):
        nodes = list(deal(spec, scattered))
        for pieces in nodes:
            pieces.addresses("level")
        for name, args in [("window", {"field": "level"}), ("max", {"field": "level"}), ("layout", {})]:
            print(name, "scattered" if scattered else "curve")
            view = load_view(views.stock_views("mesh")[name].path)
            result = Again(view.plan(spec, args, len(nodes)))
            while isinstance(result, Again):
                result = one_round(spec, nodes, view, result.plan.args)


if __name__ == "__main__":
    main()
