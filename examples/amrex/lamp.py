"""pyAMReX, unmodified: a lamp circles over a cooling plate, and three nested levels follow its trail.

pyAMReX is on conda-forge, without MPI:

    micromamba create -p ./amrex -c conda-forge python=3.12 pyamrex pip
    micromamba run -p ./amrex pip install .
    micromamba run -p ./amrex livesteer run --ranks 1 -- python examples/amrex/lamp.py [STEPS]

    livesteer query plate max heat
    livesteer command plate refine region=0.1,0.1,0.3,0.3
"""

import sys

import amrex.space2d as amr
import numpy as np

import livesteer

SIZE, CELLS, LEVELS, GHOSTS = (2.0, 1.0), (64, 32), 3, 2
DT, REGRID_EVERY, HOT = 0.002, 10, 0.5
OPTIONS = "amrex.verbose=0 amrex.signal_handling=0 tiny_profiler.enabled=0 amr.max_grid_size=16 amr.blocking_factor=4"


def patches(level):
    """Each box of a MultiFab: its low corner, its exclusive high corner, and its array with ghosts, as [x, y]."""
    found = []
    for at in level:
        box = at.validbox()
        lo, hi = np.array(list(box.small_end)), np.array(list(box.big_end)) + 1
        found.append((lo, hi, level.array(at).to_numpy()[:, :, 0, 0]))
    return found


def inside(array):
    return array[GHOSTS:-GHOSTS, GHOSTS:-GHOSTS]


def centres(lev, lo, hi):
    return np.ix_(*[(np.arange(lo[k], hi[k]) + 0.5) * SIZE[k] / (CELLS[k] << lev) for k in range(2)])


class Plate(amr.AmrCore):
    """An ordinary AMReX application, which knows nothing of steering."""

    def __init__(self):
        ratios = amr.Vector_IntVect([amr.IntVect(2)] * (LEVELS - 1))
        super().__init__(amr.RealBox((0, 0), SIZE), LEVELS - 1, amr.Vector_int(CELLS), 0, ratios, [0, 0])
        self.heat, self.kept_fine, self.time = {}, [], 0.0
        self.init_from_scratch(0.0)

    def advance(self, power):
        self.time += DT
        lamp_x, lamp_y = 1 + 0.6 * np.cos(self.time), 0.5 + 0.3 * np.sin(self.time)
        for lev, level in self.heat.items():
            for lo, hi, array in patches(level):
                (x, y), cells = centres(lev, lo, hi), inside(array)
                cells += DT * (power * np.exp(-((x - lamp_x) ** 2 + (y - lamp_y) ** 2) / 0.05**2) - 3 * cells)

    def error_est(self, lev, tags, time, ngrow):
        for lo, hi, array in patches(self.heat[lev]):
            wanted = inside(array) > HOT * (lev + 1)
            for region in self.kept_fine:
                wanted |= region.contains(*centres(lev, lo, hi))
            for cell in (np.argwhere(wanted) + lo).tolist():
                tags.set_val(amr.TagBox.SET, amr.Box(amr.IntVect(*cell), amr.IntVect(*cell)), 0)

    def make_new_level_from_scratch(self, lev, time, boxes, owners):
        self.heat[lev] = amr.MultiFab(boxes, owners, 1, GHOSTS)
        self.heat[lev].set_val(0.0)

    def make_new_level_from_coarse(self, lev, time, boxes, owners):
        self.make_new_level_from_scratch(lev, time, boxes, owners)
        self._fill(lev, self.heat[lev - 1], 2)

    def remake_level(self, lev, time, boxes, owners):
        old = self.heat[lev]
        self.make_new_level_from_coarse(lev, time, boxes, owners)
        self._fill(lev, old, 1)

    def clear_level(self, lev):
        del self.heat[lev]

    def _fill(self, lev, source, ratio):
        sources = [(lo * ratio, hi * ratio, inside(array)) for lo, hi, array in patches(source)]
        for lo, hi, array in patches(self.heat[lev]):
            for their_lo, their_hi, theirs in sources:
                both = np.ix_(*map(np.arange, np.maximum(lo, their_lo), np.minimum(hi, their_hi)))
                mine = inside(array)
                mine[both[0] - lo[0], both[1] - lo[1]] = theirs[
                    (both[0] - their_lo[0]) // ratio, (both[1] - their_lo[1]) // ratio
                ]


def steer(plate, steps):
    """Runs the plate, and yields each step after its boundary."""
    steering = livesteer.attach()
    mesh = steering.mesh(
        "plate",
        domain=(0, 0, *SIZE),
        cells=CELLS,
        levels=LEVELS,
        ghosts=GHOSTS,
        nested=True,
        fields={"heat": livesteer.Field("K", writable=True)},
    )
    lamp = steering.parameters("lamp", power=livesteer.Param(40.0, "K/s", low=0, high=1000))

    def regrid():
        plate.regrid(0, plate.time)
        # A regrid frees the old arrays, so bind the new ones at once. The transpose puts x last, and copies nothing.
        rows = [(lev, lo, hi, array.T) for lev, level in plate.heat.items() for lo, hi, array in patches(level)]
        levels, los, his, arrays = zip(*rows, strict=True)
        mesh.set_layout(levels, los, his)
        mesh["heat"] = lambda: arrays

    @mesh.command(effects=("regrid",))
    def refine(target, region: livesteer.Region):
        """Keep a region fine from now on. It gains a level at each regrid."""
        plate.kept_fine.append(region)
        return sum(region.contains(*centres(0, lo, hi)).any() for lo, hi, _ in patches(plate.heat[0]))

    steering.react("regrid", regrid)
    regrid()
    try:
        for step in range(1, steps + 1):
            plate.advance(lamp["power"])
            if step % REGRID_EVERY == 0:
                regrid()
            steering.end_step(step, plate.time, last=step == steps)
            yield step
    finally:
        steering.close()


def main(steps=10**9):
    plate = Plate()
    for step in steer(plate, steps):
        if step % 1000 == 0:
            print(f"step {step}: {[level.size for level in plate.heat.values()]} boxes", flush=True)
    plate.heat.clear()


if __name__ == "__main__":
    amr.initialize(OPTIONS.split())
    main(*map(int, sys.argv[1:]))
    amr.finalize()
