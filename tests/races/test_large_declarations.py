"""The list of objects travels in one message."""

import numpy as np
import pytest

from livesteer import Param
from tests.races.test_objects import Gauged, at_next_step
from tests.simulator.loop import Violation


class Tabled(Gauged):
    def create_tables(self):
        """No rank's are too large by themselves."""
        table = Param(np.arange(16384) / 7, type="array")
        self.steering.parameters(f"tables{self.rank}", **{f"t{it}": table for it in range(60)})


def test_declarations_that_no_link_could_carry_are_refused(boot):
    world = boot(toy=Tabled, checkpoint_every=10**6)  # a checkpoint has a limit of its own
    user = world.user("ann").ready()
    at_next_step(world, Tabled.create_tables)
    with pytest.raises(Violation, match="declarations may take 60 MiB in all"):
        world.run(3)
        user.call(lambda run: run["tables0"].values())  # which can't be answered, if the run was let go on
