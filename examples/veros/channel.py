"""Veros's own circumpolar channel, unmodified, on JAX: an ocean on a C-grid that is stretched in z and has land.

It ends each step with `apply` and `publish`, between which a solver may do work of its own.

pip install veros jax
livesteer run -- python examples/veros/channel.py [STEPS]

livesteer query ocean mean temp
livesteer query ocean probe temp 29,-1,-200
livesteer query ocean max u --where "temp > 10"
livesteer command ocean add temp 0.5 --region 10,-10,-300,30,10,0
"""

import os
import sys
from functools import partial

import numpy as np

import livesteer
from livesteer import Field

os.environ.update(VEROS_BACKEND="jax", VEROS_DISKLESS_MODE="1", VEROS_LOGLEVEL="error")  # before it is imported

from veros.core.utilities import enforce_boundaries
from veros.setups.acc_basic import ACCBasicSetup

FIELDS = {
    "temp": Field("degC", valid="maskT", low=-2, high=40),
    "salt": Field("g/kg", valid="maskT", low=0, high=42),
    "u": Field("m/s", association="face_x", valid="maskU", writable=False),
}
MASKS = {it.valid: Field("", "bool", writable=False, association=it.association) for it in FIELDS.values()}


def steer(state):
    """Veros has two ghosts in x and y. It keeps each cell's east face, so a ghost has the first face."""
    vs, steering, fields = state.variables, livesteer.attach(), FIELDS | MASKS
    edges = np.append(2 * vs.xt[2] - vs.xu[2], vs.xu[2:-2]), vs.yu[1:-2], np.append(-vs.dzt.sum(), vs.zw)
    ocean = steering.mesh("ocean", coordset=edges, centres={"z": vs.zt}, fields=fields, crs="+proj=longlat +R=6370000")
    ocean.set_layout(0, (0, 0, 0), ocean.spec.cells)

    def now(name):
        first = 1 if fields[name].association == "face_x" else 2
        return np.s_[first:-2, 2:-2, :, int(vs.tau)][: getattr(vs, name).ndim]

    def put(name, values):
        with vs.unlock():
            setattr(vs, name, enforce_boundaries(getattr(vs, name).at[now(name)].set(values.T), enable_cyclic_x=True))

    for name in fields:
        ocean[name] = (lambda name=name: getattr(vs, name)[now(name)].T), partial(put, name)
    return steering


def main(steps=10_000):
    model = ACCBasicSetup()
    model.setup()
    steering = steer(model.state)
    for step in range(1, steps + 1):
        model.step(model.state)
        steering.apply(step, float(model.state.variables.time), last=step == steps)
        steering.publish(step, float(model.state.variables.time))
    steering.close()


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
