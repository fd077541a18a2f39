"""A solver whose commands meet the rules that format 6 has changed. It keeps to the interface of f1502234."""

from __future__ import annotations

import json
import sys
import time
from pathlib import Path

import numpy as np

import livesteer
from livesteer import Field, Param

STATE = ("arrays", "gate", "reactions")


def first_arrays() -> dict[str, np.ndarray]:
    fine = np.arange(64.0).reshape(8, 8)
    return {"coarse": np.ones((8, 8)), "fine": fine, "h": np.zeros((4, 8)), "age": np.ones(2)}


class Solver:
    """`saved` is what `save` wrote. The ranks share the sea, and rank 0 has all the rest."""

    def __init__(self, saved: dict | None = None, comm=None, **options) -> None:
        self.steering = steering = livesteer.attach(comm, resume=saved and bytes.fromhex(saved["steering"]), **options)
        self.rank, ranks = (comm.rank, comm.size) if comm else (0, 1)
        q = self.arrays = {name: np.array(it) for name, it in saved["arrays"].items()} if saved else first_arrays()
        self.reactions = saved["reactions"] if saved else 0
        self.gate = steering.parameters("gate", effects=("resize",), inflow=Param(1.0), width=Param(1.0))
        for name in ("plain", "together"):
            self.gate.command(lambda target: None, name=name, effects=(name,))
        steering.react("resize", self.resize)
        sea = steering.mesh("sea", domain=(0, 0, 4, 1), cells=(4, 1), fields={"wave": "m"})
        own = np.arange(self.rank, 4, ranks)
        sea.set_layout([0] * len(own), [(it, 0) for it in own], [(it + 1, 1) for it in own])
        sea["wave"] = lambda: (self.step * 37.0 % (101 + 50 * own)).reshape(-1, 1, 1)
        self.step = max(steering.step, 0)
        if self.rank:
            return
        bed = Field("m", writable=True)
        self.land = steering.mesh(
            "land", domain=(0, 0, 64, 64), cells=(8, 8), levels=2, nested=True, fields={"bed": bed}
        )
        self.land["bed"] = lambda: [q[it] for it in ("coarse", "fine") if it in q]
        self.land.command(self.coarsen)
        water = steering.mesh("water", domain=(0, 0, 8, 4), cells=(8, 4), fields={"h": "m"}, time_unit="s")
        water.set_layout([0], [(0, 0)], [(8, 4)])
        water["h"] = lambda: q["h"], lambda new: q.update(h=new)
        water.command(self.splash)
        self.floats = steering.points("floats", domain=(0, 0, 80, 80), fields={"age": "s"}, ids=True)
        self.floats["age"] = lambda: q["age"]
        self.floats.command(self.launch)
        self.lay_out()

    def lay_out(self) -> None:
        patches, count = 1 + ("fine" in self.arrays), len(self.arrays["age"])
        self.land.set_layout([0, 1][:patches], [(0, 0)] * patches, [(8, 8)] * patches)
        self.floats.set_rows([7, 9, 3][:count], [(10, 10), (50, 40), (70, 5)][:count])

    def coarsen(self, land) -> None:
        del self.arrays["fine"]
        self.lay_out()

    def launch(self, floats) -> None:
        self.arrays["age"] = np.append(self.arrays["age"], 0.0)
        self.lay_out()

    def splash(self, water) -> None:
        """Format 5 merged the two changes."""
        water.edit("h")[0, 0, 0] += 0.25
        self.arrays["h"][0, 1] += 0.125

    def resize(self) -> None:
        self.reactions += 1
        self.arrays["h"][1, 0] += self.gate["width"] / 4096

    def advance(self, last: bool = False) -> frozenset[str]:
        """Sums alone are exact on any machine."""
        step = self.step = self.step + 1
        self.arrays["h"][3] += self.gate["inflow"] * np.arange(1, 9) / 1024
        self.arrays["age"] += self.arrays["coarse"].sum() / 1024
        self.steering.agree(1.0)
        effects = self.steering.apply(step, step / 4, last=last)
        self.steering.publish(step, step / 4)
        return effects

    def state(self) -> dict:
        arrays = {name: it.tolist() for name, it in self.arrays.items()}
        return {"arrays": arrays, "gate": dict(self.gate.values), "reactions": self.reactions}

    def save(self, path: Path, together: bool = False) -> None:
        steering = self.steering.checkpoint(together=together).hex()
        if not self.rank:
            path.with_suffix(".part").write_text(json.dumps(self.state() | {"step": self.step, "steering": steering}))
            path.with_suffix(".part").rename(path)


def main(folder: Path, checkpoint: str, options: dict) -> None:
    """Runs under MPI until a file named `stop` appears in the folder, and then to any step that this file gives."""
    from mpi4py.MPI import COMM_WORLD

    solver = Solver(json.loads((folder / checkpoint).read_text()) if checkpoint else None, COMM_WORLD, **options)
    attempt, stop, last = solver.steering.attempt, folder / "stop", False
    while not last:
        time.sleep(0.02)
        last = COMM_WORLD.bcast(stop.exists() and solver.step + 1 >= int(stop.read_text() or 0))
        for kind in solver.advance(last) & {"plain", "together"}:
            solver.save(folder / f"{kind}{attempt}.json", together=kind == "together")
    solver.steering.close()
    solver.save(folder / f"closed{attempt}.json")


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2], json.loads(sys.argv[3]) if sys.argv[3:] else {})
