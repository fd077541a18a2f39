"""Times each stage of the stock views: `python -m experiments.views.stages`. Medians, in microseconds."""

from __future__ import annotations

import time

import numpy as np

from experiments.views.node import box, desk
from livesteer import views
from livesteer.model.pieces import make_pieces
from livesteer.model.view import load_view
from livesteer.wire import codec


def timed(function, *args):
    start = time.perf_counter()
    result = function(*args)
    return result, (time.perf_counter() - start) * 1e6


def run(spec, nodes, name, args):
    view = load_view(views.stock_views("mesh")[name].path)
    plan, plan_us = timed(view.plan, spec, args, len(nodes))
    sent = codec.decode(codec.encode(plan.args))
    answers = [timed(view.answer, pieces, sent) for pieces in nodes]
    wire = [codec.encode(partial) for (partial, _), _ in answers if partial is not None]
    merged, merge_us = timed(view.merge, [codec.decode(data) for data in wire], sent)
    _, finish_us = timed(view.finish, spec, [codec.decode(codec.encode(merged))], plan.args, True)
    costs = [cost for _, cost in answers]
    return plan_us, min(costs), max(costs), merge_us, finish_us, sum(map(len, wire)) / 1000, plan.cost_s * 1e6


def arguments(name, region):
    return {
        "probe": {"field": "level", "at": region[:2]},
        "line": {"field": "level", "start": region[:2], "end": region[2:], "samples": 800},
        "window": {"field": "level", "region": region, "shape": [200, 320]},
        "layout": {"region": region},
    }.get(name, {"field": "speed", "region": region})


def main():
    views.warm()
    rng = np.random.default_rng(1)
    for scattered in (False, True):
        spec, parts = desk(scattered)
        nodes = [make_pieces(spec, parts[4 * node : 4 * node + 4], 0, 0.0) for node in range(4)]
        print(f"\n{'scattered' if scattered else 'curve'}, {sum(pieces.count for pieces in nodes)} patches")
        fresh = [timed(lambda: make_pieces(spec, parts[:4], 0, 0.0).cover())[1] for _ in range(50)]  # noqa: B023
        print(f"table and cover after a regrid: {np.median(fresh):.0f}")
        print(
            "view    width", *(f"{head:>8}" for head in ("plan", "idlest", "busiest", "merge", "finish", "kB", "guess"))
        )
        for name in ("probe", "line", "window", "max", "sum", "layout"):
            for share in (0.2,) if name == "probe" else (0.01, 0.05, 0.2, 1.0):
                rows = []
                for query in range(100):
                    if query % 4 == 0:
                        nodes = [make_pieces(spec, old.parts, query, 0.0, old) for old in nodes]
                    rows.append(run(spec, nodes, name, arguments(name, box(rng, share))))
                print(f"{name:7} {share:5}", *(f"{value:8.1f}" for value in np.median(rows, 0)))


if __name__ == "__main__":
    main()
