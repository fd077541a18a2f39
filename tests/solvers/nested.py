"""Three nested levels in 2-D or 3-D, regridded and dealt out anew at every step.

`wave` is a known function of cell and step, and is huge in ghosts and covered cells. `paint` is changed only by
commands. Patches differ in size, and their arrays are in Fortran order.
"""

import itertools
import sys
import time

import numpy as np

import livesteer

LEVELS, GHOSTS, HUGE = 3, 2, 1e30
CELLS, LOW, SIDE = np.array([12, 8, 6]), np.array([-3.0, 10.0, 0.5]), np.array([0.5, 1.0, 0.25])


def boxes(dim, step):
    """(level, lo, hi) of every patch. Each level is one box inside the one before, cut in two along every axis."""
    random, found = np.random.default_rng(step), []
    lo, hi = np.zeros(dim, int), CELLS[:dim]
    for level in range(LEVELS):
        cuts = np.array([lo, lo + 2 * random.integers(1, (hi - lo) // 2), hi])
        for side in map(np.array, itertools.product((0, 1), repeat=dim)):
            found.append((level, cuts[side, range(dim)], cuts[side + 1, range(dim)]))
        size = random.integers(2, hi - lo)
        start = random.integers(lo, hi - size + 1)
        lo, hi = 2 * start, 2 * (start + size)
    return found


def owners(dim, step, ranks):
    return np.random.default_rng([step, 1]).integers(ranks, size=LEVELS << dim)


def span(lo, hi):
    return tuple(map(slice, lo, hi))


def levels_of(dim, fill):
    """A whole array for each level, indexed x first."""
    return [np.full(CELLS[:dim] << level, fill) for level in range(LEVELS)]


def wave(dim, step, level):
    return np.random.default_rng([step, 2, level]).normal(size=CELLS[:dim] << level)


def with_ghosts(cells):
    """Indexed x first in Fortran order, as in AMReX; so its transpose has x last."""
    return np.asfortranarray(np.pad(cells, GHOSTS, constant_values=HUGE)).T


def main(dim):
    from mpi4py.MPI import COMM_WORLD as comm

    steering = livesteer.attach(comm)
    domain = (*LOW[:dim], *(LOW + CELLS * SIDE)[:dim])
    fields = {"wave": livesteer.Field("m", writable=True), "paint": livesteer.Field("kg", writable=True)}
    mesh = steering.mesh("mesh", domain=domain, cells=CELLS[:dim], levels=3, ghosts=GHOSTS, nested=True, fields=fields)
    control = steering.parameters("control", stop=livesteer.Param(False))
    paint, step = levels_of(dim, 0.0), 0
    while not control["stop"]:
        step += 1
        patches, waves = boxes(dim, step), [wave(dim, step, level) for level in range(LEVELS)]
        for level, lo, hi in patches:
            if level:
                waves[level - 1][span(lo // 2, hi // 2)] = HUGE * (-1) ** step
        mine = list(itertools.compress(patches, owners(dim, step, comm.size) == comm.rank))
        mesh.set_layout(*([patch[k] for patch in mine] for k in range(3)))
        for name, whole in (("wave", waves), ("paint", paint)):
            mesh[name] = lambda array=[with_ghosts(whole[level][span(lo, hi)]) for level, lo, hi in mine]: array
        steering.agree(1.0)
        if steering.apply(step):
            painted = [array.T[(slice(GHOSTS, -GHOSTS),) * dim] for array in mesh["paint"]]
            for (level, lo, hi), cells in itertools.chain(*comm.allgather(list(zip(mine, painted, strict=True)))):
                paint[level][span(lo, hi)] = cells
        steering.publish(step, step / 8)
        time.sleep(0.01)
    steering.close()


if __name__ == "__main__":
    main(int(sys.argv[1]))
