"""A solver whose commands meet each rule that format 4 has changed. It keeps to the interface of commit 8e48277."""

from __future__ import annotations

import json
import sys
import time
from pathlib import Path

import numpy as np

import livesteer
from livesteer import Field, Param

SIDE, CHECKPOINT_STEP = 8, 150
STATE = ("level", "gauged", "river", "drained")


class Solver:
    """`saved` is what `save` returned. It gives `apply` no time, so timed actions run in `publish`."""

    def __init__(self, saved: dict | None = None, **options) -> None:
        self.steering = steering = livesteer.attach(resume=saved and bytes.fromhex(saved["steering"]), **options)
        self.level = np.array(saved["level"]) if saved else np.zeros((1, SIDE, SIDE))
        self.gauged = np.array(saved["gauged"]) if saved else np.zeros(3)
        self.drained = saved["drained"] if saved else 0.0
        water = steering.mesh("water", domain=(0, 0, 80, 80), cells=(SIDE, SIDE), fields={"level": Field("m", high=64)})
        water.set_layout(0, (0, 0), (SIDE, SIDE))
        water["level"] = lambda: self.level
        water.command(self.stumble)
        gauges = steering.points("gauges", domain=(0, 0, 80, 80), fields={"level": "m"})
        gauges.set_rows(ids=[7, 9, 11], positions=[(10, 10), (50, 40), (70, 70)])
        gauges["level"] = lambda: self.gauged
        self.river = steering.parameters("river", inflow=Param(1.0, "m3/s"), owner=Param(0), number=Param(0))
        self.river.command(self.take, check=self.check_vacant)
        self.river.command(self.count)

    def stumble(self, water, after_writing: bool) -> None:
        if after_writing:
            water.edit("level")[0, 0, 0] += 0.5
        raise RuntimeError("it stumbled")

    def check_vacant(self, river, who: int) -> None:
        if river["owner"]:
            raise ValueError("it is taken")

    def take(self, river, who: int) -> None:
        river["owner"] = who

    def count(self, river) -> None:
        river["number"] = self.steering.index

    def advance(self) -> int:
        """The state depends on where in its step each command applied. Sums alone are exact on any machine."""
        step = max(self.steering.step, 0) + 1
        self.gauged += self.level[0, 0, :3]
        self.level += self.river["inflow"] / 1024
        self.steering.agree(1.0)
        self.steering.apply(step)
        self.drained += self.river["inflow"]
        self.steering.publish(step, step / 4)
        return step

    def state(self) -> dict:
        values = (self.level.tolist(), self.gauged.tolist(), dict(self.river.values), self.drained)
        return dict(zip(STATE, values, strict=True))

    def save(self, path: Path) -> None:
        saved = self.state() | {"step": self.steering.step, "steering": self.steering.checkpoint().hex()}
        path.with_suffix(".part").write_text(json.dumps(saved))
        path.with_suffix(".part").rename(path)


def main(folder: Path, checkpoint: str, *skip: str) -> None:
    """Runs until a file named `stop` appears in the folder, and closes once that has gone."""
    solver = Solver(json.loads((folder / checkpoint).read_text()) if checkpoint else None, skip=map(int, skip))
    attempt = solver.steering.attempt
    while not (folder / "stop").exists():
        time.sleep(0.02)
        if solver.advance() == CHECKPOINT_STEP:
            solver.save(folder / f"middle{attempt}.json")
    solver.save(folder / f"published{attempt}.json")
    while (folder / "stop").exists():
        time.sleep(0.02)
    solver.steering.close()
    solver.save(folder / f"closed{attempt}.json")


if __name__ == "__main__":
    main(Path(sys.argv[1]), *sys.argv[2:])
