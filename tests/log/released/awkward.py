"""A solver whose commands meet each rule that format 5 has changed. It keeps to the interface of commit cdf9a99a."""

from __future__ import annotations

import json
import sys
import time
from pathlib import Path

import numpy as np

import livesteer
from livesteer import Field, Param

CHECKPOINT_STEP = 100
SHAPES = {"coarse": (8, 8), "fine": (8, 16), "finest": (8, 8), "u": (4, 9), "age": (2,)}
STATE = ("arrays", "gate")


class Solver:
    """`saved` is what `save` wrote."""

    def __init__(self, saved: dict | None = None, **options) -> None:
        self.steering = steering = livesteer.attach(resume=saved and bytes.fromhex(saved["steering"]), **options)
        q = self.arrays = {it: np.array(saved["arrays"][it]) if saved else np.ones(SHAPES[it]) for it in SHAPES}
        land = steering.mesh("land", domain=(0, 0, 64, 64), cells=(8, 8), levels=3, nested=True, fields={"bed": "m"})
        land.set_layout([0, 1, 2], [(0, 0)] * 3, [(8, 8), (16, 8), (8, 8)])
        land["bed"] = lambda: [q["coarse"], q["fine"], q["finest"]]
        land.command(self.stumble)
        sound = steering.mesh(
            "sound", domain=(0, 0, 8, 4), cells=(8, 4), fields={"u": Field(association="face_x", writable=True)}
        )
        sound.set_layout([0, 0], [(0, 0), (4, 0)], [(4, 4), (8, 4)])
        sound["u"] = lambda: [q["u"][:, :5], q["u"][:, 4:]]
        floats = steering.points("floats", domain=(0, 0, 80, 80), fields={"age": "s"})
        floats.set_rows([7, 9], [(10, 10), (50, 40)])
        floats["age"] = lambda: q["age"], lambda new: q.update(age=new)
        floats.command(self.launch)
        floats.command(self.renew)
        self.gate = steering.parameters("gate", width=Param(1.0), area=Param(1.0))
        self.gate.command(self.resize)

    def stumble(self, land) -> None:
        land.edit("bed")[0][7, 7] += 0.5
        raise RuntimeError("it stumbled")

    def launch(self, floats) -> None:
        floats.edit("age")[0] = -64
        floats.set_rows([7, 9], [(10, 10), (50, 40)])

    def renew(self, floats) -> None:
        floats.edit("age")[0] = 2
        self.arrays["age"] = self.arrays["age"] + 16

    def resize(self, gate) -> None:
        gate["area"] = gate["width"] ** 2
        raise ValueError("the table has no such width")

    def advance(self) -> int:
        """Sums alone are exact on any machine."""
        step = max(self.steering.step, 0) + 1
        self.arrays["u"][0] += self.gate["width"] / 1024
        self.arrays["age"] = self.arrays["age"] + self.arrays["coarse"][7, 7] / 1024
        self.steering.agree(1.0)
        self.steering.apply(step, step / 4)
        self.steering.publish(step, step / 4)
        return step

    def state(self) -> dict:
        return {"arrays": {name: it.tolist() for name, it in self.arrays.items()}, "gate": dict(self.gate.values)}

    def save(self, path: Path) -> None:
        saved = self.state() | {"step": self.steering.step, "steering": self.steering.checkpoint().hex()}
        path.with_suffix(".part").write_text(json.dumps(saved))
        path.with_suffix(".part").rename(path)


def main(folder: Path, checkpoint: str) -> None:
    """Runs until a file named `stop` appears in the folder."""
    solver = Solver(json.loads((folder / checkpoint).read_text()) if checkpoint else None)
    attempt = solver.steering.attempt
    while not (folder / "stop").exists():
        time.sleep(0.02)
        if solver.advance() == CHECKPOINT_STEP:
            solver.save(folder / f"middle{attempt}.json")
    solver.steering.close()
    solver.save(folder / f"closed{attempt}.json")


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
