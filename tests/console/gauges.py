"""Gauges that clients add and delete, whose level is 100 times their id plus the step, and a gate that can jam."""

import itertools
import sys
import time

import numpy as np

import livesteer
from livesteer import Field, Param


def main(more=0):
    steering = livesteer.attach(None)
    gauges = steering.points("gauges", domain=(0, 0, 16, 8), fields={"level": Field("m"), "flow": Field("m/s")})
    ids, step = [10, 3, 8, *range(100, 100 + more)], 0

    def place():
        gauges.set_rows(np.array(ids, np.int64), np.array([(it % 16, 4.0) for it in ids]).reshape(-1, 2))

    place()
    gauges["level"] = lambda: 100.0 * np.array(ids) + step
    gauges["flow"] = lambda: np.outer(ids, [1.0, -1.0])

    @gauges.command
    def toggle(target, number: int):
        ids.remove(number) if number in ids else ids.append(number)
        place()

    def refuse(target, **_):
        raise ValueError("the gate is <b>jammed</b>")

    @gauges.command(check=refuse)
    def close_gate(target, by: str = ""): ...

    steering.parameters("river", inflow=Param(1.0), wind=Param(0.0))
    for step in itertools.count():
        steering.agree(0.1)
        steering.apply(step, 0.1 * step)
        steering.publish(step, 0.1 * step)
        time.sleep(0.02)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
