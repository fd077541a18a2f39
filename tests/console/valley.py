"""A flat simulation with known values, in metres and seconds, whose patches and gauge move at every step."""

import itertools
import time

import numpy as np

import livesteer
from livesteer import Field, Param

FORMULA = '=HYPERLINK("x", "y")'


def main():
    """bed = x + 100 y, of each 10 m cell's index. `age` is the step, and the step sets where the patches meet."""
    steering = livesteer.attach(None)
    units = {"domain": (0, 0, 160, 80), "unit": "m", "time_unit": "s"}
    fields = {
        "bed": Field("m", writable=True),
        "age": Field("steps", writable=True),
        "pressure": Field("Pa", writable=True),
        "cell": Field(dtype="int64", writable=True),
    }
    valley = steering.mesh("valley", cells=(16, 8), levels=3, ratio=(2, 4), fields=fields, **units)
    gauges = steering.points("gauges", fields={"level": Field("m", writable=True)}, **units)
    steering.points("foam", fields={}, ids=False, **units).set_rows(positions=[(105, 45)])
    gate = steering.parameters("gate", opening=Param(0.0, "m"), label=Param(FORMULA))
    sluice = steering.parameters("sluice", opening=Param(0.0, "m"))
    for effect in ("extend", "remove"):
        gate.command(lambda target: None, name=effect, effects=(effect,))
    steering.react("extend", lambda: sluice.command(lambda target: None, name="flush"))
    steering.react("remove", lambda: steering.delete("sluice"))
    y, x = np.indices((8, 16), float)
    arrays = {"bed": x + 100 * y, "age": 0 * x, "pressure": 1e9 + x, "cell": (x + 2**40).astype(np.int64)}
    gauges["level"] = lambda array=np.array([1.5, 2.5]): array
    for step in itertools.count():
        arrays["age"][...], split = step, 1 + step % 15
        valley.set_layout([0, 0], [(0, 0), (split, 0)], [(split, 8), (16, 8)])
        for name, array in arrays.items():
            valley[name] = lambda array=[array[:, :split], array[:, split:]]: array
        gauges.set_rows([1, 2], [(10 * split, 5), (150, 70)])
        steering.agree(0.5)
        steering.apply(step, 0.5 * step)
        steering.publish(step, 0.5 * step)
        time.sleep(0.01)


if __name__ == "__main__":
    main()
