"""The list of objects travels in one message."""

import numpy as np

from livesteer import Param
from tests.races.test_objects import Gauged, at_next_step, usage_error


class Tabled(Gauged):
    def create_tables(self):
        """No rank's are too large by themselves."""
        table = Param(np.arange(16384) / 7, type="array")
        self.steering.parameters(f"tables{self.rank}", **{f"t{it}": table for it in range(60)})


def test_declarations_that_no_link_could_carry_are_refused(boot):
    world = boot(toy=Tabled)
    at_next_step(world, Tabled.create_tables)
    assert "declarations may take 60 MiB in all" in usage_error(world)
