"""What whole-domain questions cost in a wide tree: `python -m experiments.views.wide [NODES]`.

4,096 ranks hold 2 million patches along a Z curve, or dealt at random, with 32 nodes to a station. Figures are warm.
"""

from __future__ import annotations

import sys
from time import perf_counter

import numpy as np

from livesteer.launch import system
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.pieces import make_pieces
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.view import Again, load_view
from livesteer.views import batch, stock_views

SIDE, RANKS, NODES = 32, 4096, int(sys.argv[1]) if sys.argv[1:] else 128
SPEC = ObjectSpec("water", "mesh", 0, (0, 0, 2, 1), (2048 * SIDE, 1024 * SIDE), fields={"level": Field()})
QUESTIONS = [
    ("layout", {}),
    ("layout", {}),  # now the gateway knows where it ends
    ("layout", {"region": [0.9, 0.4, 1.1, 0.5]}),
    ("window", {"field": "level", "packed": True}),
    ("window", {"field": "level", "packed": True, "region": [0.9, 0.4, 1.1, 0.5]}),
]


def deal(scattered):
    order = np.random.default_rng(0).permutation(1 << 21) if scattered else np.arange(1 << 21)
    lo = SIDE * np.column_stack([sum((order >> (2 * bit + axis) & 1) << bit for bit in range(11)) for axis in (0, 1)])
    level, fields = np.zeros(len(lo) // RANKS, np.int64), {"level": np.ones((len(lo) // RANKS, SIDE, SIDE))}
    layouts = [Layout(level, own, own + SIDE, np.arange(len(own))) for own in np.split(lo, RANKS)]
    return [make_pieces(SPEC, [MeshPart(rank, layout, fields)], 0, 0.0) for rank, layout in enumerate(layouts)]


def tier(work, inputs):
    """Each one's output, and the slowest's microseconds."""
    outputs, spent = [], []
    for given in inputs:
        began = perf_counter()
        outputs.append(work(given))
        spent.append(perf_counter() - began)
    return outputs, f"{np.percentile(spent, 99, method='lower') * 1e6:.0f} us"


def one_round(ranks, path, plan):
    question = batch.pack(1, SPEC.key, path, plan)
    answers = [batch.answer(question, lambda key, it=it: it) for it in ranks]
    nodes, joining = tier(batch.join, [answers[n * RANKS // NODES : (n + 1) * RANKS // NODES] for n in range(NODES)])
    stations, merging = tier(lambda some: batch.merge(some, question), [nodes[n : n + 32] for n in range(0, NODES, 32)])
    [result], finishing = tier(lambda them: batch.finish(SPEC, path, plan, batch.split(them)[1], True), [stations])
    sizes = [f"{sum(map(len, it)) / 1e3:.0f} kB" for it in (nodes, stations)]
    print(f"  nodes send {sizes[0]}, stations {sizes[1]}; agent {joining}, station {merging}, gateway {finishing}")
    return result


def main():
    for scattered in (False, True):
        ranks = deal(scattered)
        load_view.cache_clear()
        for view, args in QUESTIONS:
            print(view, args.get("region", "whole"), "scattered" * scattered)
            path = stock_views("mesh")[view].path
            result = Again(load_view(path).plan(SPEC, args, NODES))
            while isinstance(result, Again):
                result = one_round(ranks, path, result.plan)


if __name__ == "__main__":
    system.prepare()
    main()
