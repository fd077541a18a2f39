"""Heat spreading through a plate from a burner: an ordinary mpi4py stencil, made steerable.

Without the lines marked `steering` it is the original code, and gives the same numbers. Two of them are optional: with
--in-place they let agents read the plate while the next step is being worked out, so that replies needn't wait for it.

    livesteer run --ranks 2 -- python -m mpi4py examples/stencil.py [STEPS] [--size N] [--in-place]
"""

import argparse

import numpy as np
from mpi4py import MPI

import livesteer  # steering

parser = argparse.ArgumentParser()
parser.add_argument("steps", type=int, nargs="?", default=10**9)
parser.add_argument("--size", type=float, default=1, help="makes the plate this many times as long and as wide")
parser.add_argument("--in-place", action="store_true")
options, comm = parser.parse_args(), MPI.COMM_WORLD
steps, nx, ny = options.steps, round(800 * options.size), round(400 * options.size)
dx, dt, diffusivity, power = 0.0025, 0.01, 1e-4, 5.0

# Each rank owns a band of rows, with one ghost cell all round. The plate's edge stays at 20 degrees.
first, end = ny * comm.rank // comm.size, ny * (comm.rank + 1) // comm.size
below = comm.rank - 1 if comm.rank > 0 else MPI.PROC_NULL
above = comm.rank + 1 if comm.rank < comm.size - 1 else MPI.PROC_NULL
x, y = np.meshgrid((np.arange(nx) + 0.5) * dx, (np.arange(first, end) + 0.5) * dx)
flame = np.exp(-((x - 0.5) ** 2 + (y - 0.5) ** 2) / 0.1**2)
u = np.full((end - first + 2, nx + 2), 20.0)

steering = livesteer.attach(comm)  # steering
u = steering.share(u) if options.in_place else u  # steering, in place
fields = {"temperature": livesteer.Field("degC", low=-273.15, high=3000)}  # steering
plate = steering.mesh("plate", domain=(0, 0, nx * dx, ny * dx), cells=(nx, ny), ghosts=1, fields=fields)  # steering
plate.set_layout(level=0, lo=(0, first), hi=(nx, end))  # steering
plate["temperature"] = lambda: u  # steering
burner = steering.parameters("burner", power=livesteer.Param(power, "K/s", low=0, high=100))  # steering


@burner.command  # steering
def move(target, to: livesteer.Point):  # steering
    flame[...] = np.exp(-((x - to.x) ** 2 + (y - to.y) ** 2) / 0.1**2)  # steering


for step in range(1, steps + 1):
    power = burner["power"]  # steering
    comm.Sendrecv(u[1], below, recvbuf=u[-1], source=above)
    comm.Sendrecv(u[-2], above, recvbuf=u[0], source=below)
    around = u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:]
    change = dt * (diffusivity * (around - 4 * u[1:-1, 1:-1]) / dx**2 + power * flame)
    steering.writing(u)  # steering, in place
    u[1:-1, 1:-1] += change
    steering.end_step(step, time=step * dt, last=step == steps)  # steering

steering.close()  # steering
total = comm.reduce(u[1:-1, 1:-1].sum())
if comm.rank == 0:
    print(f"mean temperature {total / (nx * ny):.12f}")
