"""Heat on scikit-fem's triangles round an island. They are refined, move and change ranks. Each step is saved whole.

fem.py OUT numpy|jax|torch [resume CHECKPOINT | replay LOG]
"""

import pickle
import sys
import time
from pathlib import Path

import as_device  # noqa: F401
import numpy as np
import skfem
from mpi4py import MPI
from skfem.models import laplace, mass

import livesteer
from livesteer import Field

comm, out, library, (mode, path) = MPI.COMM_WORLD, Path(sys.argv[1]), sys.argv[2], sys.argv[3:] or ("", "")
out.mkdir(exist_ok=True)
wrap = np.array
if library == "jax":
    import jax

    jax.config.update("jax_enable_x64", True)
    wrap = jax.numpy.array
elif library == "torch":
    from torch import tensor as wrap

mesh = skfem.MeshTri.init_sqsymmetric().refined(3)
mesh = mesh.remove_elements(mesh.elements_satisfying(lambda x: (abs(x - 0.5) < 0.125).all(0)))
first, heat, source, saved = 1, np.sin(7 * mesh.p[0]) * mesh.p[1], np.zeros(mesh.nelements), None
if mode == "resume":
    first, points, triangles, heat, source, saved = pickle.loads(Path(path).read_bytes())
    mesh = skfem.MeshTri(points, triangles)
steering = livesteer.attach(comm, resume=saved, replay=path if mode == "replay" else None)
fields = {"heat": Field("K", association="vertex", writable=True), "source": Field("K/s", writable=True)}
plate, local = steering.unstructured("plate", domain=(0, 0, 1, 1), fields=fields, unit="m", crs="EPSG:27700"), {}
for name in fields:
    get, put = lambda name=name: local[name], lambda new, name=name: local.update({name: new})
    plate[name] = (get, put) if library == "jax" else get
steering.parameters("job").command(lambda target: None, name="end", effects=("end",))

ending = False
for step in range(first, 10**6):
    if step % 25 == 0 and mesh.nelements < 1500:
        finer = mesh.refined(np.argsort(np.ptp(heat[mesh.t], axis=0))[-12:])
        inside = finer.p[:, finer.t].mean(1)
        parents = mesh.element_finder()(*inside)
        corners = np.concatenate([mesh.p[:, mesh.t[:, parents]], np.ones((1, *finer.t.shape))]).T
        planes = np.linalg.solve(corners, heat[mesh.t[:, parents]].T[..., None])[..., 0].T
        heat, source, mesh = np.empty(finer.nvertices), source[parents], finer
        heat[mesh.t] = (planes[:2, None] * mesh.p[:, mesh.t]).sum(0) + planes[2]
    if step % 10 == 0:
        mesh = skfem.MeshTri(mesh.p + 2e-4 * np.cos(step) * np.sin(8 * np.pi * mesh.p).round(9).prod(0), mesh.t)
    basis = skfem.Basis(mesh, skfem.ElementTriP1())
    m, load = mass.assemble(basis), np.bincount(mesh.t.ravel(), np.tile(source * basis.dx.sum(1) / 3, 3))
    heat = skfem.solve(m + 1e-5 * laplace.assemble(basis), m @ heat + 1e-3 * load)

    turn = step // 7
    owners = ([np.cos(turn), np.sin(turn)] @ mesh.p[:, mesh.t].mean(1) // 0.3).astype(int) % comm.size
    vertex_owners = np.empty(mesh.nvertices, int)
    vertex_owners[mesh.t] = owners
    cells = np.flatnonzero(np.isin(mesh.t, mesh.t[:, owners == comm.rank]).any(0))
    vertices, corners = np.unique(mesh.t[:, cells], return_inverse=True)
    ghosts = {"source": owners[cells] != comm.rank, "heat": vertex_owners[vertices] != comm.rank}
    plate.set_topology(mesh.p.T[vertices], corners.T, ghost=ghosts["source"], vertex_ghost=ghosts["heat"])
    local.update(heat=wrap(heat[vertices]), source=wrap(source[cells]))

    steering.agree(1.0)
    effects = steering.apply(step, step / 2, last=ending)
    steering.publish(step, step / 2)
    for name, whole, rows in (("heat", heat, vertices), ("source", source, cells)):
        own = np.asarray(local[name])
        for theirs, values in comm.allgather((rows[~ghosts[name]], own[~ghosts[name]])):
            whole[theirs] = values
        assert (whole[rows] == own).all(), "a ghost differs from its owner"
    state = step + 1, mesh.p, mesh.t, heat, source, steering.checkpoint() if step % 20 == 0 else None
    if comm.rank == 0:
        (out / "draft").write_bytes(pickle.dumps(state))
        (out / "draft").rename(out / str(step))
    if ending:
        break
    ending = "end" in effects
    time.sleep(0.03 * (mode != "replay"))
steering.close()
