"""A simulation with values and names that are easy to show wrongly."""

import itertools
import time
from typing import ClassVar

import numpy as np

import livesteer
from livesteer import Field, Param

FINE = (1801, 1200)  # cells, which are far smaller than the map's samples
LARGE = 2**60
DEPTHS = {"domain": (0, 0, 0, 32, 16, 8), "unit": "m"}


class Series(livesteer.View):
    """In lists. The value tells which gauge gave it, by its x."""

    params: ClassVar = {"id": Param(type="int", required=True)}

    def evaluate(self, pieces, args):
        rows = pieces.select(ids=[args["id"]])
        position, since = pieces.positions[rows[0]].tolist(), int(pieces.take("since", rows)[0])
        steps = list(range(max(since, pieces.step - 50), pieces.step + 1))
        return {"value": [position[0]] * len(steps), "steps": steps, "position": position, "unit": "m"}

    def merge(self, partials, args):
        return partials[0]

    def finish(self, spec, partials, args, whole):
        return partials[0]


class Fixed(Series):
    params: ClassVar = {"kind": Param("bins", choices=("bins", "low"))}

    def evaluate(self, pieces, args):
        bins = {"value": np.arange(5.0), "start": 1.0, "end": 6.0, "length": 5}
        return {"bins": bins, "low": {"value": -np.inf}}[args["kind"]]


def mesh(steering, name, cells, arrays, **options):
    made = steering.mesh(name, cells=cells, fields=dict.fromkeys(arrays, Field("K", writable=True)), **options)
    made.set_layout(0, (0,) * len(cells), cells)
    for field, array in arrays.items():
        made[field] = lambda array=array: array
    return made


def main():
    steering = livesteer.attach(None)
    y, x = np.indices(FINE[::-1])
    mesh(steering, "fine", FINE, {"code": (x + 2000 * y).astype(float)}, domain=(0, 0, 18.01, 12))
    y, x = np.indices((2, 4), float)
    small = {"pressure": 114_805_003 + 1e6 * x, "tracer": 10 ** (-27 * x)}
    mesh(steering, "small", (4, 2), small, domain=(0, 0, 32, 16))
    mesh(steering, "cloud", (4, 2), {"heat": x}, domain=(0, 0, 4e19, 2e19))
    mesh(steering, "coast", (4, 2), {"heat": x.copy()}, domain=(-3, 51, -2.6, 51.2), crs="+proj=longlat +ellps=airy")
    mesh(steering, "globe", (4, 2), {"heat": x.copy()}, domain=(0, -90, 360, 90), crs="EPSG:4326")
    heat, regions = {"heat": np.zeros((8, 16, 32))}, {"bay": (4, 2, 12, 10)}
    mesh(steering, "ocean", (32, 16, 8), heat, levels=3, regions=regions, **DEPTHS)
    base = mesh(steering, "base", (32, 16, 8), {"heat": np.zeros((8, 16, 32))}, **DEPTHS)
    base.view("fixed", "tests.console.ocean:Fixed")

    @base.command
    def weigh(target, weights: np.ndarray = np.array([1.0, 2.0]), cap: float = np.inf):
        print("weigh", weights.dtype, weights.tolist(), cap, flush=True)

    fields = {
        "mass": Field("kg", writable=True),
        "length": Field("mm", writable=True),
        "area": Field("ha", writable=True),
        "velocity": Field("m/s", writable=True),
        "tag": Field(dtype="int64", writable=True),
    }
    floats, ids = steering.points("floats", fields=fields, ids=True, **DEPTHS), np.arange(1, 4)
    floats.set_rows(ids, [(20, 4, 8), (24, 16, 3), (2, 14, 1)])
    floats["mass"] = lambda array=ids * 10.0: array
    floats["length"] = lambda array=ids * 100.0: array
    floats["area"] = lambda array=ids * 2.0: array
    floats["velocity"] = lambda array=np.outer(ids, [-3.0, -4.0, 0.0]): array
    floats["tag"] = lambda array=ids + LARGE: array
    gauges = steering.points("gauges", domain=(0, 0, 32, 16), fields={"since": Field("steps", writable=True)}, ids=True)
    gauges.view("series", "tests.console.ocean:Series")
    plasma = steering.parameters(
        "plasma",
        density=Param(1e19, "1/m3"),
        length=Param(3.0, "km"),
        gauge=Param(5.0),
        label=Param(""),
        drift=Param(0.0),
    )
    gauge, drift, held = None, 0.0, {field: floats[field] for field in fields}
    for step in itertools.count():
        if gauge != plasma["gauge"]:
            gauges.set_rows([1], [(gauge := plasma["gauge"], 1)])
            gauges["since"] = lambda array=np.array([float(step)]): array
        if drift != plasma["drift"]:
            floats.set_rows(ids, [(20, 4, 8), (24, 16, 3), (2 + (drift := plasma["drift"]), 14, 1)])
            for field, array in held.items():
                floats[field] = lambda array=array: array
        steering.agree(0.5)
        steering.apply(step)
        steering.publish(step, 0.5 * step)
        time.sleep(0.05)


if __name__ == "__main__":
    main()
