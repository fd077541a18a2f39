"""A jitted update, with donated buffers, on two nested levels that regrid. amr.py jax|torch stack|list"""

import pickle
import sys
import time
from pathlib import Path

import as_device  # noqa: F401
import numpy as np
from mpi4py import MPI

import livesteer
from livesteer import Field

comm, (library, form), out = MPI.COMM_WORLD, sys.argv[1:], Path("own")
out.mkdir(exist_ok=True)
if library == "jax":
    import jax

    wrap, advance = jax.numpy.array, jax.jit(lambda u: u.copy(), donate_argnums=0)
else:
    import torch

    wrap, advance = lambda it: torch.tensor(it).mT.contiguous().mT, torch.clone

steering, q = livesteer.attach(comm), {}
fields = {
    "u": Field(dtype="float32", high=50),
    "k": Field(dtype="int32", writable=True),
    "wet": Field(dtype="bool", writable=True),
}
sea = steering.mesh("sea", domain=(0, 0, 64, 32), cells=(32, 16), levels=2, ghosts=1, nested=True, fields=fields)
for name in fields:
    get, put = lambda name=name: q[name], lambda new, name=name: q.update({name: new})
    sea[name] = (get, put) if library == "jax" else get

for step in range(1, 10**6):
    random = np.random.default_rng(step // 3)
    fine = [(1, it % 8 * 8, it // 8 * 4) for it in random.choice(64, random.integers(3) * 4, False)]
    patches = np.array([(0, i * 8, j * 4) for i, j in np.ndindex(4, 4)] + fine)
    own = patches[random.permutation(len(patches)) % comm.size * (step // 3 % 4 > 0) == comm.rank]
    u = np.random.default_rng([step, comm.rank]).normal(size=(len(own), 6, 10)).astype("f4")
    for name, it in (("u", np.where(u > 2.9, np.nan, u)), ("k", (u * 3e8).astype("i4")), ("wet", u > 0)):
        q[name] = advance(wrap(it)) if form == "stack" else [advance(wrap(patch)) for patch in it]
    before = {name: [np.array(patch)[1:-1, 1:-1] for patch in it] for name, it in q.items()}
    sea.set_layout(own[:, 0], own[:, 1:], own[:, 1:] + (8, 4))
    steering.agree(1.0)
    steering.apply(step, step)
    steering.publish(step, step)
    after, rasters = {name: [np.array(patch)[1:-1, 1:-1] for patch in it] for name, it in q.items()}, {}
    for name, values in [*after.items(), ("before", before["u"])]:
        rasters[name] = np.zeros((32, 64))
        for (level, x, y), it in sorted(comm.allreduce(list(zip(own.tolist(), values, strict=True)))):
            wide = 2 - level
            rasters[name][y * wide : (y + 4) * wide, x * wide : (x + 8) * wide] = np.kron(it, np.ones((wide, wide)))
    if comm.rank == 0:
        (out / "draft").write_bytes(pickle.dumps(rasters))
        (out / "draft").rename(out / str(step))
    time.sleep(0.04)
