"""A stretched C-grid with land, cut in x between two ranks, and a 1-D river.

`h` and `q` change with the step. Commands write to `drag`, on faces, and to the river.
"""

import time

import numpy as np

import livesteer
from livesteer import Field

X, Y = np.array([0.0, 1, 3, 6, 10]), np.array([0.0, 4, 6])
DEPTH, Q = np.array([[0.0, 0, 1, 2], [3, 4, 5, 6]]), np.arange(10.0).reshape(2, 5) + [[100], [0]] * (X == 1)
OPEN = np.array([[1, 1, 1, 1, 0], [1, 1, 1, 1, 1]], bool)
FIELDS = {
    "h": Field("m", writable=True),
    "q": Field("m2/s", association="face_x", valid="open", writable=True, ghosts=(1, 3)),
    "drag": Field(association="face_x", valid="open", writable=True, ghosts=0),
    "open": Field(dtype="bool", association="face_x", static=True, writable=True),
}


def main(comm):
    steering, first, now = livesteer.attach(comm), 2 * comm.rank, {}
    sound = steering.mesh("sound", coordset={"x": X, "y": Y}, fields=FIELDS, ghosts=(2, 0), unit="m")
    sound.set_layout(0, (first, 0), (first + 2, 2))

    def own(values, ghosts=((0, 0), (2, 2))):
        return np.pad(values[:, first : first + values.shape[1] - 2], ghosts, constant_values=999)

    now["drag"] = own(0 * Q, 0)
    for name in ("h", "drag"):
        sound[name] = lambda name=name: now[name]
    sound["q"], sound["open"] = lambda: [now["q"]], own(OPEN)

    fields = {"flow": Field("m3/s", association="face_x", writable=True), "bed": Field("m", writable=True)}
    river = steering.mesh("river", domain=(0, 80), cells=(8,), fields=fields, ghosts=1, unit="m")
    river.set_layout(0, 2 * first, 2 * first + 4)
    flow, bed = np.zeros(7), np.zeros(6)
    river["flow"], river["bed"] = lambda: flow, lambda: bed

    for step in range(1, 10**6):
        now.update(h=own(DEPTH * step), q=own(Q + step, ((3, 3), (1, 1))))
        steering.apply(step, float(step))
        steering.publish(step, float(step))
        time.sleep(0.03)


if __name__ == "__main__":
    from mpi4py import MPI

    main(MPI.COMM_WORLD)
