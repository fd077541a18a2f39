"""The heat equation in DOLFINx on a graded mesh: dolfinx_heat.py triangle|quadrilateral.

It logs DOLFINx's own values at each step, for dolfinx_check.py.
"""

import json
import sys
import time

import numpy as np
import ufl
from dolfinx import fem, geometry, mesh
from dolfinx.fem.petsc import LinearProblem
from mpi4py import MPI

import livesteer

comm = MPI.COMM_WORLD
square = mesh.create_unit_square(comm, 96, 96, getattr(mesh.CellType, sys.argv[1]))
square.geometry.x[:, :2] **= 2
square.geometry.x[:, 0] += (
    0.3 * (sys.argv[1] != "triangle") * np.prod(1 - square.geometry.x, 1) * square.geometry.x[:, 0]
)
space = fem.functionspace(square, ("Lagrange", 1))
new, old = fem.Function(space), fem.Function(space)
old.interpolate(lambda x: 100 * np.exp(-(x[0] ** 2 + x[1] ** 2) / 0.05))
u, v = ufl.TrialFunction(space), ufl.TestFunction(space)
problem = LinearProblem(
    (u * v + 1e-6 * ufl.dot(ufl.grad(u), ufl.grad(v))) * ufl.dx,
    old * v * ufl.dx,
    u=new,
    petsc_options_prefix="heat_",
    petsc_options={"ksp_type": "cg", "ksp_rtol": 1e-12},
)

steering = livesteer.attach(comm)
plate = steering.unstructured(
    "plate", domain=(0, 0, 1, 1), fields={"T": livesteer.Field("K", association="vertex", writable=True)}
)
at, cells = space.tabulate_dof_coordinates(), space.dofmap.list
plate.set_topology(
    at,
    cells if cells.shape[1] == 3 else cells[:, [0, 1, 3, 2]],
    ghost=np.arange(len(cells)) >= square.topology.index_map(2).size_local,
    vertex_ghost=np.arange(len(at)) >= space.dofmap.index_map.size_local,
)
plate["T"] = lambda: old.x.array

samples = np.array([(x, y, 0) for y in np.arange(0.5, 20) / 20 for x in np.arange(0.5, 30) / 30])
near = geometry.compute_collisions_points(geometry.bb_tree(square, 2), samples)
holding = geometry.compute_colliding_cells(square, near, samples)
here = [it for it in range(len(samples)) if len(holding.links(it))]
heat, own = fem.form(old * ufl.dx), space.dofmap.index_map.size_local
with open(f"own{comm.rank}.jsonl", "w", buffering=1) as log:
    for step in range(1, 10**6):
        problem.solve()
        old.x.array[:] = new.x.array
        steering.apply(step, step * 1e-3)
        steering.publish(step, step * 1e-3)
        before, window = old.x.array.copy(), np.full(len(samples), -np.inf)
        old.x.scatter_forward()
        window[here] = old.eval(samples[here], np.array([holding.links(it)[0] for it in here])).ravel()
        row = {
            "step": step,
            "max": comm.allreduce(old.x.array[:own].max(), MPI.MAX),
            "integral": comm.allreduce(fem.assemble_scalar(heat)),
            "vertices": space.dofmap.index_map.size_global,
            "ghosts_agree": comm.allreduce(bool((before == old.x.array).all()), MPI.LAND),
            "right": comm.allreduce(int((at[:own, 0] >= 0.5).sum())),
            "window": np.max(comm.allgather(window), 0).tolist(),
        }
        print(json.dumps(row), file=log)
        time.sleep(0.05)
