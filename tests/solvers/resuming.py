"""A small solver that follows the manual on checkpoints, closing and replays. Its argument is its options, as JSON."""

from __future__ import annotations

import json
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np

import livesteer


class Solver:
    def __init__(self, options: dict[str, Any]) -> None:
        self.options, self.time, self.dt, self.level = options, 0.0, 1.0, np.zeros((4, 4))
        resume = None
        if name := options.get("resume"):
            saved = json.loads(Path(f"{name}.json").read_text())
            resume, self.level[:] = bytes.fromhex(saved["steering"]), saved["level"]
            self.time, self.dt = saved["clock"]
        self.steering = livesteer.attach(resume=resume, replay=options.get("replay"), skip=options.get("skip", ()))
        water = self.steering.mesh(
            "water", domain=(0, 0, 4, 4), cells=(4, 4), fields={"level": livesteer.Field("m", writable=True)}
        )
        water.set_layout(0, (0, 0), (4, 4))
        takes_functions = hasattr(water, "bound")  # The first release did not.
        water["level"] = (lambda: self.level) if takes_functions else self.level
        job = self.steering.parameters("job")
        job.command(lambda target: None, name="drain", effects=("drain",))
        job.command(lambda target: None, name="open_pump", effects=("pump",))

        def is_shallow(target: Any) -> None:
            if self.level.max() > 500:
                raise ValueError("the water is too deep")

        @water.command(check=is_shallow)
        def dredge(target: Any) -> None:
            target.edit("level")[...] -= 5.0

        self.tide = self.steering.parameters("tide", effects=("dt",), dt=livesteer.Param(1.0))
        self.pump = self.declare_pump() if options.get("pump") else None

    def declare_pump(self) -> Any:
        return self.steering.parameters("pump", rate=livesteer.Param(0.0))

    def act_on(self, effects: frozenset[str]) -> None:
        if "dt" in effects:
            self.dt = self.tide["dt"]
        if "drain" in effects:
            self.level *= 0.5
        if "pump" in effects and not self.pump:
            self.pump = self.declare_pump()

    def loop(self) -> None:
        steering = self.steering
        self.pause("start")
        for step in range(max(steering.step, 0) + 1, self.options["last"] + 1):
            time.sleep(0.02)
            self.level += self.dt
            self.time += self.dt
            steering.agree(self.dt)
            if self.options.get("names_last") and step == self.options["last"]:
                self.pause(step)  # before the log is sealed
                self.act_on(steering.apply(step, self.time, last=True))
            else:
                self.act_on(steering.apply(step) if self.options.get("untimed") else steering.apply(step, self.time))
            steering.publish(step, self.time)
            if step in self.options.get("checkpoints", ()):
                self.checkpoint(f"step{step}")
            self.pause(step)

    def pause(self, where: int | str) -> None:
        """As if writing output took a while."""
        if where in self.options.get("pauses", ()):
            Path(f"{self.options['name']}-{where}").touch()
            while not Path(f"{self.options['name']}-{where}.go").exists():
                time.sleep(0.01)

    def checkpoint(self, name: str) -> None:
        saved = {"steering": self.steering.checkpoint().hex(), "level": self.level.tolist()}
        saved["clock"] = self.time, self.dt
        Path(f"{name}.json").write_text(json.dumps(saved))

    def run(self) -> None:
        if self.options.get("with_block"):
            with self.steering:
                self.loop()
        else:
            self.loop()
            self.act_on(self.steering.close() or frozenset())
        self.checkpoint(self.options["name"])
        print(json.dumps({"level": self.level.max(), "rate": self.pump and self.pump["rate"]}))


if __name__ == "__main__":
    Solver(json.loads(sys.argv[1])).run()
