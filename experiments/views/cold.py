"""An agent that shares a core finds its caches emptied by the solver: `python -m experiments.views.cold`.

Times a node's work with a pass over 100 MB before each call, and without. Medians, in microseconds.
"""

from __future__ import annotations

import numpy as np

from experiments.views import node
from experiments.views.stages import arguments, timed
from livesteer import views
from livesteer.model.pieces import make_pieces
from livesteer.model.view import load_view

BALLAST = np.zeros(100 << 17)


def median(function, cold):
    costs = []
    for _ in range(40):
        if cold:
            np.add(BALLAST, 1, out=BALLAST)
        costs.append(timed(function)[1])
    return np.median(costs)


def main():
    views.warm()
    spec, parts = node.desk(scattered=True, ranks=8)
    old = make_pieces(spec, parts[:4], 0, 0.0)
    work = {"table and cover": lambda: make_pieces(spec, parts[:4], 0, 0.0).cover()}
    old.cover()
    for name in ("probe", "line", "window", "max", "layout"):
        view, region = load_view(views.stock_views("mesh")[name].path), node.box(np.random.default_rng(1), 0.05)
        args = view.plan(spec, arguments(name, region), 2).args
        work[f"{name}, new frame"] = lambda v=view, a=args: v.answer(make_pieces(spec, parts[:4], 1, 0.0, old), a)
        work[f"{name}, same frame"] = lambda v=view, a=args: v.answer(old, a)
    print(f"{old.count} patches{'':8}     cold     warm")
    for name, function in work.items():
        print(f"{name:20} {median(function, True):8.0f} {median(function, False):8.0f}")


if __name__ == "__main__":
    main()
