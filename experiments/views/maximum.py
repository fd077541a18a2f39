"""Ways to find the greatest speed on one node: `python -m experiments.views.maximum`. Microseconds a query.

The stock view is run three ways: with the solver's bounds, with only its own summaries, and with neither, which is
a plain scan. `fused` is a plain scan with the derived field compiled into the loop, over whole stacked patches.
"""

from __future__ import annotations

import numpy as np
from msgspec.structs import replace
from numba import njit

from experiments.views import node
from experiments.views.stages import timed
from livesteer import views
from livesteer.model.pieces import make_pieces
from livesteer.model.table import PART, ROW
from livesteer.views.common import edges_of, select
from livesteer.views.reductions import Max

speed = njit(node.speed)


@njit(fastmath={"reassoc", "nnan"})
def scan(u, v, rows, jobs):
    best = -np.inf
    for row, job in zip(rows, jobs):  # noqa: B905
        for j in range(job[2], job[5]):
            us, vs = u[row, j, job[1] : job[4]], v[row, j, job[1] : job[4]]
            for i in range(len(us)):
                value = speed(us[i], vs[i])
                best = value if value > best else best
    return best


def fused(pieces, args):
    jobs = select(pieces, args, edges_of(args))[0]
    owners, rows = pieces.table.patches[[PART, ROW]][:, jobs[:, 0]]
    mine = [(part.fields, owners == number) for number, part in enumerate(pieces.parts)]
    return max(scan(fields["u"], fields["v"], rows[here], jobs[here]) for fields, here in mine)


def main():
    views.warm()
    spec, parts = node.desk(scattered=True, ranks=8)
    bounded, view = parts[:4], Max()
    unbounded = [replace(part, bounds={}) for part in bounded]
    loose = [replace(part, bounds={"speed": (None, part.bounds["speed"][1] * 1.2)}) for part in bounded]
    first = make_pieces(spec, bounded, 0, 0.0)
    first.cover()
    _, compiling = timed(fused, first, view.plan(spec, {"field": "speed"}, 2).args)
    print(f"{first.count} patches; compiling the fused scan: {compiling:.0f}")
    print(f"{'':28}", *(f"{head:>8}" for head in ("mean", "median", "p99")))
    for per_frame in (2, 20):
        for name, given, keep in [
            ("plain scan", unbounded, False),
            ("fused", unbounded, False),
            ("summaries", unbounded, True),
            ("bounds 20% high", loose, True),
            ("bounds", bounded, True),
        ]:
            rng, costs = np.random.default_rng(0), []
            for query in range(600):
                if query % per_frame == 0:
                    pieces = make_pieces(spec, given, query, 0.0, first)
                region = node.box(rng, 1.0 if rng.random() < 0.1 else rng.uniform(0.02, 0.3))
                args = view.plan(spec, {"field": "speed", "region": region}, 2).args
                costs.append(timed(fused if name == "fused" else view.answer, pieces, args)[1])
                if not keep:
                    pieces.memo.clear()
            figures = np.mean(costs), *np.percentile(costs, (50, 99))
            print(f"{per_frame:2} a frame, {name:16}", *(f"{figure:8.0f}" for figure in figures))


if __name__ == "__main__":
    main()
