"""What a reaction writes through `edit` must reach the solver."""

import numpy as np
import pytest

from tests.races.support import steer
from tests.simulator.toy import Toy
from tests.support import unmet


class Copying(Toy):
    def declare(self):
        super().declare()
        dust = self.steering.points("dust", domain=(0, 0, 8, 1), fields={"mass": "kg"})
        dust.set_rows([self.rank], [(self.rank, 0.5)])
        self.mass = np.zeros(1)
        dust["mass"] = self.mass.copy, lambda values: np.copyto(self.mass, values)

        def fill():
            dust.edit("mass")[...] = 3

        dust.command(lambda target: fill(), name="handle")
        dust.command(lambda target: None, name="react", effects=("fill",))
        self.steering.react("fill", fill)


@pytest.mark.parametrize("command", ["handle", pytest.param("react", marks=unmet("bug 1268: no setter is called"))])
def test_an_edit_reaches_the_setter(boot, command):
    world = boot(toy=Copying)
    assert steer(world.user("ann").ready(), "dust", command).status == "applied"
    assert {it.mass.item() for it in world.job.ranks} == {3}
