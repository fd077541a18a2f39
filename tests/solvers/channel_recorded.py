"""The Veros example, which saves Veros's own values after each step, and stops when it is told to."""

import sys

import channel
import numpy as np

import livesteer

model = channel.ACCBasicSetup()
model.setup()
vs, steering, steps = model.state.variables, channel.steer(model.state), []
control = steering.parameters("control", stop=livesteer.Param(False))
while not control["stop"]:
    model.step(model.state)
    before = vs.temp
    steering.apply(len(steps), float(vs.time))
    steering.publish(len(steps), float(vs.time))
    steps.append([np.asarray(it)[2:-2, 2:-2, :, vs.tau].copy() for it in (before, vs.temp, vs.u)])
steering.close()
inner = {name: getattr(vs, name)[2:-2] for name in ("xt", "xu", "yt")}
volume = (vs.area_t[:, :, None] * vs.dzt * vs.maskT)[2:-2, 2:-2]
np.savez(f"{sys.argv[1]}/own.npz", steps=steps, volume=volume, zt=vs.zt, zw=vs.zw, **inner)
