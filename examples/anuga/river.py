"""ANUGA, unmodified, flooding a closed valley. One operator makes it steerable.

pip install anuga
livesteer run --ranks 2 -- python examples/anuga/river.py [MODEL SECONDS]

livesteer query triangles max speed
livesteer query triangles sum depth
livesteer query triangles probe stage 30,100
livesteer command triangles add stage 0.5 --region 100,80,140,120
livesteer command inlet set flow=80
"""

import sys

import anuga
import numpy as np
from mpi4py import MPI

import livesteer
from livesteer import Field, Param

LENGTH_M, WIDTH_M, FLOW_M3_S = 400.0, 200.0, 20.0
STAGE, MOMENTUM = Field("m", writable=True), Field("m2/s", writable=True)
STORED = {"stage": STAGE, "elevation": "m", "xmomentum": MOMENTUM, "ymomentum": MOMENTUM}
SPEED = "where(depth > 0.001, hypot(xmomentum, ymomentum) / depth, 0)"
FIELDS = STORED | {"depth": Field("m", derive="stage - elevation"), "speed": Field("m/s", derive=SPEED)}


class Steered(anuga.Operator):
    """ANUGA calls its operators in order, once a step, so make this one last.

    ANUGA keeps its reduction for dt to itself, so there is nothing to propose, and the library runs its own ballot.
    """

    def __init__(self, domain, inlet):
        super().__init__(domain)
        self.steering, self.step, self.time = livesteer.attach(MPI.COMM_WORLD), 0, domain.get_time()
        triangles = self.steering.unstructured("triangles", domain=(0, 0, LENGTH_M, WIDTH_M), fields=FIELDS, unit="m")
        triangles.set_topology(domain.get_nodes(absolute=True), domain.triangles, ghost=domain.tri_full_flag == 0)
        for name in STORED:
            triangles[name] = lambda name=name: domain.quantities[name].centroid_values
        settings = self.steering.parameters("inlet", flow=Param(FLOW_M3_S, "m3/s", low=0, high=500))
        if inlet is not None:  # It is None on ranks away from the inlet.
            inlet.set_Q(lambda time: settings["flow"])

    def __call__(self):
        """ANUGA shortens its last step so that it ends at the final time, which `evolve` must be given."""
        self.step, self.time = self.step + 1, self.time + self.get_timestep()
        self.steering.end_step(self.step, self.time, last=self.time >= self.domain.finaltime - anuga.config.epsilon)

    def parallel_safe(self):
        return True


def make_valley(columns=100):
    """An ordinary ANUGA model, with 2 * columns**2 triangles. Returns the domain and its inlet."""
    domain = None
    if anuga.myid == 0:
        domain = anuga.rectangular_cross_domain(columns, columns // 2, len1=LENGTH_M, len2=WIDTH_M)
        domain.set_quantity("elevation", lambda x, y: 2 - x / 100 + ((y - WIDTH_M / 2) / 50) ** 2)
        domain.set_quantity("friction", 0.03)
        domain.set_quantity(
            "stage", np.maximum(domain.quantities["elevation"].centroid_values, 0), location="centroids"
        )
        domain.set_store(False)
    domain = anuga.distribute(domain)
    domain.set_boundary(dict.fromkeys(["left", "right", "top", "bottom"], anuga.Reflective_boundary(domain)))
    domain.set_evolve_max_timestep(0.5)
    return domain, anuga.Inlet_operator(domain, [[10, 70], [50, 70], [50, 130], [10, 130]], Q=FLOW_M3_S)


def main(duration_s=36_000.0):
    domain, inlet = make_valley()
    steered = Steered(domain, inlet)
    for time in domain.evolve(yieldstep=60, finaltime=duration_s):
        volume = domain.get_water_volume()
        if anuga.myid == 0:
            print(f"{time:6.0f} s  {volume:10.1f} m3", flush=True)
    steered.steering.close()


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
