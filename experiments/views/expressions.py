"""What expressions cost beside a stored field, in one rank's kernels: `python -m experiments.views.expressions`.

Microseconds a query, the median of 15, with no bounds and no summaries, after a sweep of the core's caches.
"""

from __future__ import annotations

import time

import numpy as np

from livesteer.model.errors import BadRequest
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.pieces import make_pieces
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.view import load_view
from livesteer.views import batch, stock_views

TEXTS = "level", "level - bed", "sqrt(u*u + v*v)", "hypot(u, v)", "(level - bed) * (sqrt(u*u + v*v) + 0.5)", "called"
CASES = [{"field": it} for it in TEXTS] + [{"field": "level", "where": it} for it in ("u > 0", "bed > 0")]
SWEEP = np.zeros(1 << 22)


def speed(u, v):
    return np.sqrt(u * u + v * v)


def rank(across, side, ghosts):
    fields = dict.fromkeys(("level", "bed", "u", "v"), Field())
    rng, count = np.random.default_rng(0), across**2
    arrays = {name: rng.normal(size=(count, side + 2 * ghosts, side + 2 * ghosts)) for name in fields}
    arrays["bed"] += np.linspace(-50, 50, count)[:, None, None]  # so that `bed > 0` cuts few patches
    fields["called"] = Field(derive="experiments.views.expressions:speed", inputs=("u", "v"))
    spec = ObjectSpec("water", "mesh", 0, (0, 0, 1, 1), (across * side,) * 2, ghosts=ghosts, fields=fields)
    lo = np.array(list(np.ndindex(across, across))) * side
    return make_pieces(spec, [MeshPart(0, Layout(np.zeros(count, int), lo, lo + side, np.arange(count)), arrays)], 0, 0)


def cost_us(pieces, view, args):
    path, times = stock_views("mesh")[view].path, []
    try:
        question = batch.pack(1, "water", path, load_view(path).plan(pieces.spec, args, 1))
    except BadRequest:
        return float("nan")
    for _ in range(15):
        pieces.memo.clear()
        np.add(SWEEP, 1, out=SWEEP)
        began = time.thread_time()
        answer = batch.answer(question, lambda _: pieces)
        times.append(time.thread_time() - began)
        assert not batch.split([answer])[1].error
    return 1e6 * float(np.median(times))


def main():
    for size in ((22, 36, 0), (22, 32, 2), (64, 32, 0)):
        pieces = rank(*size)
        print(f"{f'{size[0] ** 2} patches of {size[1]}, {size[2]} ghosts':44}     max      sum   window")
        for args in CASES:
            costs = [cost_us(pieces, view, args) for view in ("max", "sum", "window")]
            print(f"  {' where '.join(args.values()):41}", *(f"{it:8.0f}" for it in costs))


if __name__ == "__main__":
    main()
