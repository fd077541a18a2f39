"""The helpers that tests/races/test_failed_groups.py shares with other tests."""

from __future__ import annotations

import numpy as np

from livesteer import Field, Param
from tests.simulator.toy import Toy
from tests.support.races.agreement import BOX

BUILTIN = [
    ("dike", "set", {"inflow": 9, "gaps": [1.0, 2.0], "at": (3, 3), "area": (0, 0, 2, 2)}),
    ("dust", "add", {"field": "mass", "value": 1, "region": (0, 0, 2.5, 1)}),
    ("mud", "add", {"field": "depth", "value": 2, "region": (1, 0, 7, 1)}),
    ("mud", "set", {"field": "depth", "value": 7, "region": (3, 0, 5, 2)}),
    ("dike", "set", {"inflow": 11}),
]


class Site(Toy):
    def declare(self):
        super().declare()
        steering = self.steering
        others = {"gaps": Param(type="array"), "at": Param((1, 1), type="point"), "area": Param(BOX, type="region")}
        self.dike = steering.parameters("dike", effects=("flow",), inflow=Param(5.0), **others)
        dust = steering.points("dust", domain=BOX, fields={"mass": Field("kg", writable=True)})
        dust.set_rows([self.rank], [(self.rank, 0.5)])
        self.mass = np.ones(1)
        dust["mass"] = lambda: self.mass
        mud = steering.mesh(
            "mud", domain=(0, 0, 8, 2), cells=(8, 2), fields={"depth": Field(static=True, writable=True)}
        )
        mud.set_layout(0, (2 * self.rank, 0), (2 * self.rank + 2, 2))
        self.depth = np.ones((2, 2))
        mud["depth"] = lambda array=([self.depth] if self.rank % 2 else self.depth): array

        @self.dike.command
        def heighten(target, failing: int, first: str = "", why: str = "no stone here"):
            if self.rank == 1 and first == "edit":
                dust.edit("mass")[0] *= 3
            elif self.rank == 1 and first == "write":
                self.depth *= 2
            elif self.rank == 1 and first == "rows":
                dust.set_rows([1], [(3, 0.5)])
            elif first == "assign":
                target["inflow"] += 1
                target["at"] = target["inflow"], 0
            elif first.startswith("all"):
                target["inflow"] += self.rank
                dust.edit("mass")[0] += 1
                mud.edit("depth", [0])[0][0] += 1
                if self.rank == 1 and first == "all, and rows":
                    dust.set_rows([1], [(3, 0.5)])
            if failing in (self.rank, -1):
                raise ValueError(why)


def states(world):
    return [(it.dike["inflow"], it.dike["gaps"], it.mass.sum(), it.depth.sum()) for it in world.job.ranks]
