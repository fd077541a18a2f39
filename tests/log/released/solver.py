"""A small solver that uses each kind of object and command. It keeps to the interface of commit 61162b4."""

from __future__ import annotations

import json
import sys
import time
from pathlib import Path

import numpy as np

import livesteer
from livesteer import Field, Param

SIDE, CHECKPOINT_STEP = 8, 150


class Solver:
    """`saved` is what `save` returned."""

    def __init__(self, saved: dict | None = None, **options) -> None:
        self.steering = steering = livesteer.attach(resume=saved and bytes.fromhex(saved["steering"]), **options)
        self.level = np.array(saved["level"]) if saved else np.zeros((2, SIDE, SIDE))
        self.gauged = np.array(saved["gauged"]) if saved else np.zeros(3)
        water = steering.mesh("water", domain=(0, 0, 160, 80), cells=(2 * SIDE, SIDE), fields={"level": Field("m")})
        water.set_layout([0, 0], [(0, 0), (SIDE, 0)], [(SIDE, SIDE), (2 * SIDE, SIDE)])
        takes_functions = hasattr(water, "bound")  # The first release did not.
        water["level"] = (lambda: self.level) if takes_functions else self.level
        water.command(self.scale, check=self.check_scale)
        water.command(self.stumble)
        gauges = steering.points("gauges", domain=(0, 0, 160, 80), fields={"level": "m"})
        gauges.set_rows(ids=[7, 9, 11], positions=[(10, 10), (90, 40), (150, 70)])
        gauges["level"] = (lambda: self.gauged) if takes_functions else self.gauged
        self.river = steering.parameters("river", inflow=Param(1.0, "m3/s"), name=Param("Ouse"))

    def scale(self, water, factor: float) -> int:
        self.level *= factor
        return 2

    def check_scale(self, water, factor: float) -> None:
        if factor < 0:
            raise ValueError("the factor must not be negative")

    def stumble(self, water) -> None:
        raise RuntimeError("it stumbled")

    def advance(self) -> int:
        """The state depends on the step at which each command applied. Sums alone are exact on any machine."""
        step = max(self.steering.step, 0) + 1
        self.gauged += self.level[0, 0, :3]
        self.level += self.river["inflow"] / 64
        self.steering.agree(1.0)
        self.steering.apply(step)
        self.steering.publish(step, step / 4)
        return step

    def state(self) -> dict:
        return {"level": self.level.tolist(), "gauged": self.gauged.tolist(), "river": dict(self.river.values)}

    def save(self) -> dict:
        return self.state() | {"step": self.steering.step, "steering": self.steering.checkpoint().hex()}


def main(folder: Path, *skip: str) -> None:
    """Runs from the checkpoint in `folder`, if there is one, until a file named `stop` appears there."""
    middle = folder / "middle.json"
    solver = Solver(json.loads(middle.read_text()) if middle.exists() else None, skip=map(int, skip))
    while not (folder / "stop").exists():
        time.sleep(0.02)
        if solver.advance() == CHECKPOINT_STEP:
            middle.write_text(json.dumps(solver.save()))
    solver.steering.close()
    (folder / "last.json").write_text(json.dumps(solver.save()))


if __name__ == "__main__":
    main(Path(sys.argv[1]), *sys.argv[2:])
