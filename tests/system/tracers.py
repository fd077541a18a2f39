"""A one-process simulation with more fields than it can afford to copy. Each holds its number, plus 100 a step."""

import signal
import time

import numpy as np

import livesteer

TRACERS, SIDE = 24, 256
NAMES = [f"tracer{number}" for number in range(TRACERS)]


def value(name, step):
    return NAMES.index(name) + 100 * step


def difference(later, earlier):
    return later - earlier


def main():
    fields = dict.fromkeys(NAMES, "kg") | {
        "gap": livesteer.Field("kg", derive="tests.system.tracers:difference", inputs=("tracer9", "tracer2"))
    }
    stops = []
    signal.signal(signal.SIGTERM, lambda *_: stops.append(True))
    with livesteer.attach(None) as steering:
        air = steering.mesh("air", domain=(0, 0, 1, 1), cells=(SIDE, SIDE), fields=fields)
        air.set_layout(0, (0, 0), (SIDE, SIDE))
        motes = steering.points("motes", domain=(0, 0, 1, 1), fields={"mass": "kg"})
        motes.set_rows(np.arange(SIDE**2), np.random.default_rng(0).random((SIDE**2, 2)))
        motes["mass"] = np.zeros(SIDE**2)
        for name in NAMES:
            air[name] = np.empty((SIDE, SIDE))
        for step in range(10**9):
            motes["mass"][...] = step
            for name in NAMES:
                air[name][...] = value(name, step)
            steering.agree(1.0)
            steering.apply(step)
            steering.publish(step, step / 2)
            if stops:
                break
            time.sleep(0.01)


if __name__ == "__main__":
    main()
