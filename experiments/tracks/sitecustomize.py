"""Has each rank note the CPU time of its tracks, by stage. `python experiments/tracks/sitecustomize.py` sums that up.

STAGES=/tmp/stages PYTHONPATH=experiments/tracks python -m bench.tracks --nodes 2 --ranks-per-node 12 --patches 11712

Steps take the VARIANTS by turns, so that a busy machine slows all alike. `columns` does without the one pass, and a
number is for variants.patch. At a `floor` step a bare loop first reads the lines that the step needs. FLOOR names
floor.c, compiled as a shared library.
"""

import ctypes
import os
from collections import defaultdict
from time import thread_time

VARIANTS = os.environ.get("VARIANTS", "0").split()
REGRID_EVERY = 4
COLUMNS = ("slots", "all", "sample", "route", "fold", "sweep", "fields", "tiles", "lines", "tile lines")


def lines_of_fields(mesh, side):
    import numpy as np

    layout, places = mesh.layout, []
    _, down, _ = strides = mesh.array("level").strides
    ghosts, centres = (mesh.array("level").shape[1] - 32) // 2, (np.arange(side) + 0.5) / side
    cells = [[(centres * (it << level)).astype(int) for it in mesh.spec.cells] for level in range(mesh.spec.levels)]
    for level, lo, row in zip(layout.level, layout.lo, layout.row, strict=True):
        x, y = (it[slice(*it.searchsorted((at, at + 32)))] - at for it, at in zip(cells[level], lo, strict=True))
        places.append((row * strides[0] + (y[:, None] + ghosts) * down + (x + ghosts) * 8).ravel())
    places = np.concatenate(places)
    starts = [mesh.array(it).ctypes.data for it in ("level", "bed", "u", "v")]
    return np.concatenate([np.unique((it + places) & -64) for it in starts])


def lines_of_tiles(sampler):
    """Without the times of extremes, which a step needs only where there is a new one."""
    import numpy as np

    places, lines = 8 * np.unique(np.frombuffer(sampler._routes, np.uint32)[::4]).astype(int), []
    for track in sampler._tracks:
        for plane in {"first": (1,), "duration": (0, 1)}.get(track.tiles.how, (0,)):
            lines.append(track.tiles._pages.ctypes.data + places + 2048 * plane)
    return np.sort(np.concatenate(lines))


def instrument():
    from livesteer import _native
    from livesteer.rank.boundary.boundary import Boundary
    from livesteer.rank.monitors.tracks import Tracks

    spent, serve = defaultdict(float), Boundary._serve

    def timed(name, function):
        def call(*args):
            began = thread_time()
            result = function(*args)
            spent[name] += 1e6 * (thread_time() - began)
            if name == "sample":
                spent["slots"] += result[1]
            return result

        return call

    def noting(self, step, time):
        variant = VARIANTS[step // REGRID_EVERY % len(VARIANTS)]
        samplers = self._duties["track"]._samplers
        for it in samplers:
            it.kept = it._one_pass or getattr(it, "kept", None)
            it._one_pass = None if variant == "columns" else it.kept
        if variant == "floor" and samplers and samplers[0]._routes:
            lists = lines_of_fields(self._objects.own["water"], samplers[0]._shape[0]), lines_of_tiles(samplers[0])
            for name, count, lines in zip(("fields", "tiles"), ("lines", "tile lines"), lists, strict=True):
                timed(name, ctypes.CDLL(os.environ["FLOOR"]).touch)(
                    ctypes.c_void_p(lines.ctypes.data), ctypes.c_long(len(lines))
                )
                spent[count] = len(lines)
        elif variant.isdecimal() and hasattr(library := ctypes.CDLL(_native.__file__), "variant"):
            ctypes.c_int.in_dll(library, "variant").value = int(variant)
        news = timed("all", serve)(self, step, time)
        with open(os.environ["STAGES"], "a") as file:
            print(step, self._comm.rank, *[spent.pop(it, 0) for it in COLUMNS], file=file)
        return news

    Boundary._serve, Tracks._sweep = noting, timed("sweep", Tracks._sweep)
    for name in ("sample", "route", "route_cells", "fold", "fold_stacks"):
        setattr(_native, name, timed(name.partition("_")[0], getattr(_native, name)))


def sum_up(ranks_per_node=12, cores_per_node=3):
    import numpy as np

    rows = np.loadtxt(os.environ["STAGES"])
    steps, ranks = np.unique(rows[:, 0])[4:-1], int(rows[:, 1].max()) + 1
    rows = rows[np.isin(rows[:, 0], steps)]
    table = rows[np.lexsort((rows[:, 1], rows[:, 0])), 2:].reshape(len(steps), ranks, -1)
    cores = table.reshape(len(steps), -1, ranks_per_node // cores_per_node, cores_per_node, len(COLUMNS)).sum(2)
    cores = cores.reshape(len(steps), -1, len(COLUMNS))
    print(f"{len(steps)} steps, in µs".ljust(26), *[f"{it:>8}" for it in COLUMNS])
    for turn, variant in enumerate(VARIANTS):
        own = cores[steps // REGRID_EVERY % len(VARIANTS) == turn]
        for name, row in (("mean core", own.mean((0, 1))), ("heaviest core", own.mean(0).max(0))):
            print(f"{variant:8}{name:18}", *[f"{it:8.0f}" for it in row])


if __name__ == "__main__":
    sum_up()
elif "STAGES" in os.environ:
    instrument()
