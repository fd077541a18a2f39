"""The helpers that tests/races/test_builtin_writes.py shares with other tests."""

from __future__ import annotations

import numpy as np

from livesteer import Field
from tests.races.support import steer
from tests.simulator.toy import Toy


class Flats(Toy):
    """Each rank has one patch, and a point. `true` is the state, which `on_edit` fetches as from an accelerator."""

    refusing = -1

    def declare(self):
        super().declare()
        mud = self.steering.mesh("mud", domain=(0, 0, 8, 2), cells=(8, 2), fields={"depth": Field(high=50)})
        mud.set_layout(0, (2 * self.rank, 0), (2 * self.rank + 2, 2))
        posts = self.steering.points("posts", domain=(0, 0, 8, 2), fields={"height": Field(high=50)})
        posts.set_rows([self.rank], [(2 * self.rank + 0.5, 0.5)])
        self.host = {"depth": np.zeros((2, 2)), "height": np.zeros(1)}
        self.true, self.edits, self.asked = None, 0, 0
        mud["depth"], posts["height"] = self.depth, lambda: self.host["height"]
        mud.on_edit = posts.on_edit = self.fetch

    def depth(self):
        self.asked += self.steering._commands.applying
        return self.host["depth"]

    def fetch(self, field, rows):
        self.edits += 1
        if self.rank == self.refusing:
            raise RuntimeError("the device is busy")
        if self.true is not None:
            self.host[field] = np.full_like(self.host[field], self.true)


def add(user, value, box, name="mud"):
    return steer(user, name, "add", field="depth" if name == "mud" else "height", value=value, region=box)
