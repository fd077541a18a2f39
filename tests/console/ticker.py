"""A simulation whose gauge gathers samples quickly on any machine, since its steps' numbers jump."""

import itertools
import time
from typing import ClassVar

import numpy as np

import livesteer

STRIDE = 500


class Series(livesteer.View):
    params: ClassVar = {"id": livesteer.Param(type="int", required=True)}

    def evaluate(self, pieces, args):
        steps = np.arange(pieces.step - STRIDE, pieces.step) + 1
        return {"value": np.sin(steps / 300), "steps": steps, "position": [1.0, 1.0], "unit": "m"}

    def merge(self, partials, args):
        return partials[0]

    def finish(self, spec, partials, args, whole):
        return partials[0]


def main() -> None:
    steering = livesteer.attach(None)
    gauges = steering.points("gauges", domain=(0, 0, 32, 16), fields={"level": livesteer.Field("m", writable=True)})
    gauges.view("series", "tests.console.ticker:Series")
    gauges.set_rows([1], [(1, 1)])
    gauges["level"] = lambda level=np.zeros(1): level
    for step in itertools.count(STRIDE, STRIDE):
        steering.agree(1.0)
        steering.apply(step, step)
        steering.publish(step, step)
        time.sleep(0.02)


if __name__ == "__main__":
    main()
