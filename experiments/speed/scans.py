"""What a maximum with no bounds takes of one rank, with cold caches, beside a plain read of the same arrays.

python -m experiments.speed.scans
"""

from statistics import median
from time import thread_time

import numpy as np
from msgspec.structs import replace

from livesteer import Field, views
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.pieces import make_pieces
from livesteer.model.view import load_view
from livesteer.rank.objects.declare import spatial_spec
from livesteer.views import batch

FIELDS = {"u": "m/s", "v": "m/s", "speed": Field("m/s", derive="sqrt(u * u + v * v)")}
SWEEP = np.ones(8 << 20)


def cold_us(work):
    times = []
    for _ in range(31):
        SWEEP.max()
        began = thread_time()
        work()
        times.append(thread_time() - began)
    return round(1e6 * median(times))


def scan(name, field, count, width, height, ghosts):
    cells = (count * width, height)
    spec = spatial_spec("it", "mesh", (0, 0, 1, 1), FIELDS, None, None, cells, levels=1, ratio=2, ghosts=ghosts)
    spec = replace(spec, views=views.stock_views("mesh"))
    lo = np.array([(at * width, 0) for at in range(count)])
    rows = np.random.default_rng(1).permutation(count)
    arrays = {it: np.random.default_rng(2).random((count, height + 2 * ghosts, width + 2 * ghosts)) for it in "uv"}
    part = MeshPart(0, Layout(np.zeros(count, int), lo, np.add(lo, (width, height)), rows), arrays, {})
    pieces, path = make_pieces(spec, [part], 0, 0.0), spec.views["max"].path
    question = batch.pack(0, "it", path, load_view(path).plan(spec, {"field": field}, 1))
    kernel_us = cold_us(lambda: (pieces.memo.clear(), batch.answer(question, lambda _: pieces)))
    read_us = cold_us(lambda: [arrays[it].max() for it in spec.fields[field].inputs or field])
    print(f"{name:10}{field:8}{kernel_us:6} us; a plain read {read_us}")


if __name__ == "__main__":
    for field in ("u", "speed"):
        scan("band", field, 1, 4800, 150, 1)
        scan("patches", field, 488, 32, 32, 0)
        scan("ghosted", field, 488, 32, 32, 2)
