"""One object of each kind that a viewer can show. Nothing changes but the step."""

import itertools
import time

import numpy as np

import livesteer
from livesteer import Field

random, steering = np.random.default_rng(1), livesteer.attach()


def mesh(name, boxes, **geometry):
    made = steering.mesh(name, fields={"f": Field(static=True)}, **geometry)
    made.set_layout(*zip(*boxes, strict=True))
    cells = [random.uniform(1, 2, np.subtract(hi, lo)[::-1]) for _, lo, hi in boxes]
    made["f"] = lambda: cells


nest = [(0, (0, 0), (3, 2)), (1, (2, 0), (6, 3))]
mesh("stretched", nest, coordset=([0, 1, 3, 7], [5, 6, 10]), levels=2, ratio=[(2, 3)], nested=True)
skipping = [(0, (0, 0, 0), (2, 2, 2)), (2, (0, 4, 4), (4, 8, 8))]
mesh("skipping", skipping, domain=(0, 0, 0, 1, 2, 3), cells=(2, 2, 2), levels=3, nested=True)
large = [(0, (0, 0), (600, 500)), (1, (100, 100), (1100, 900))]
mesh("large", large, domain=(0, 0, 6, 5), cells=(600, 500), levels=2, nested=True)
mesh("leaves", [(0, (0, 0), (2, 2)), (1, (4, 0), (8, 4))], domain=(0, 0, 4, 2), cells=(4, 2), levels=2)


def along_x(level, lo, hi):
    return np.tile((np.arange(lo[0], hi[0]) + 0.5) / 2**level, (hi[1] - lo[1], 1))


# Its bed rises along x, and the southern row is dry.
nest, fields = [(0, (0, 0), (8, 8)), (1, (4, 4), (12, 12))], {"f": Field(), "depth": Field(valid="wet"), "wet": Field()}
slope = steering.mesh("slope", domain=(0, 0, 8, 8), cells=(8, 8), levels=2, nested=True, fields=fields)
slope.set_layout(*zip(*nest, strict=True))
bed, wet = [along_x(*it) for it in nest], np.ones((2, 8, 8))
wet[0, 0] = 0
slope["f"], slope["depth"], slope["wet"] = lambda: bed, lambda: bed, lambda: wet

faces = steering.mesh("faces", domain=(0, 0, 1, 1), cells=(3, 2), fields={"f": Field(association="face_x")})
faces.set_layout(0, (0, 0), (3, 2))
faces["f"] = lambda flow=np.ones((2, 4)): flow

xy = np.array([(0, 0), (2, 0), (2, 2), (0, 2), (5, 0)])
bay = steering.unstructured("bay", domain=(0, 0, 5, 2), fields={"f": "", "x": Field(association="vertex")})
bay.set_topology(xy, np.array([(0, 1, 2, 3), (1, 4, 2, 2)]))
bay["f"], bay["x"] = lambda f=np.array([1.0, 10.0]): f, lambda x=xy[:, 0] * 1.0: x

floats = steering.points("floats", domain=(0, 0, 5, 2), fields={"f": Field()})
floats.set_rows(np.array([7, 9]), np.array([(1.0, 1.0), (4.0, 0.5)]))
floats["f"] = lambda f=np.array([1.0, 10.0]): f

for step in itertools.count():
    steering.agree(1.0)
    steering.apply(step)
    steering.publish(step, step)
    time.sleep(0.05)
