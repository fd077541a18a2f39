"""The ANUGA example on a small mesh. After each step it notes what ANUGA itself holds, and saves that at the end."""

import sys
import time

import anuga
import numpy as np
import river

import livesteer


class Recorder(anuga.Operator):
    def __init__(self, domain):
        super().__init__(domain)
        self.full, self.rows = domain.tri_full_flag == 1, []

    def __call__(self):
        state = [self.stage_c, self.elev_c, self.xmom_c, self.ymom_c]
        self.rows.append((np.array(state)[:, self.full], self.domain.get_water_volume()))
        time.sleep(0.01)

    def parallel_safe(self):
        return True


domain, inlet = river.make_valley(columns=20)
steering = river.Steered(domain, inlet).steering
control = steering.parameters("control", stop=livesteer.Param(False))
recorder, initial = Recorder(domain), domain.get_water_volume()
for _ in domain.evolve(yieldstep=2, finaltime=1e6):
    if control["stop"]:
        break
for _ in domain.evolve(yieldstep=2, duration=2):  # which has a last step
    pass
steering.close()
states, volumes = zip(*recorder.rows, strict=True)
pixels = np.stack(np.meshgrid(np.arange(0.5, 31) * 400 / 31, np.arange(0.5, 23) * 200 / 23), -1).reshape(-1, 2)
samples, touching = np.array([(33, 101), *pixels]), np.zeros((len(pixels) + 1, recorder.full.sum()), bool)
for column, corners in enumerate(domain.get_vertex_coordinates(absolute=True).reshape(-1, 3, 2)[recorder.full]):
    touching[anuga.inside_polygon(samples, corners, closed=True), column] = True
np.savez(
    f"{sys.argv[1]}/rank{anuga.myid}.npz",
    states=states,
    touching=touching,
    volumes=[initial, *volumes],
    centroids=domain.centroid_coordinates[recorder.full],
    ghosts=(~recorder.full).sum(),
    time=domain.get_time(),
)
