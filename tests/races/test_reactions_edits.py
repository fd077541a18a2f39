"""What a reaction writes to a field with a setter must reach the solver, or its command must fail."""

from functools import partial

import numpy as np
import pytest

from tests.races.support import steer
from tests.simulator.toy import Toy


class Copying(Toy):
    def declare(self):
        super().declare()
        dust = self.steering.points("dust", domain=(0, 0, 8, 1), fields={"mass": "kg"})
        dust.set_rows([self.rank], [(self.rank, 0.5)])
        self.mass = np.zeros(1)
        dust["mass"] = self.mass.copy, lambda values: np.copyto(self.mass, values)

        def fill():
            dust.edit("mass")[...] = 3

        def fill_in_a_block():
            with dust.editing("mass") as mass:
                mass[...] = 3

        for name, write in (("bare", fill), ("block", fill_in_a_block)):
            dust.command(partial(lambda write, target: write(), write), name=f"handle_{name}")
            dust.command(lambda target: None, name=f"react_{name}", effects=(name,))
            self.steering.react(name, write)


@pytest.mark.parametrize("command", ["handle_bare", "handle_block", "react_block"])
def test_an_edit_reaches_the_setter(boot, command):
    world = boot(toy=Copying)
    assert steer(world.user("ann").ready(), "dust", command).status == "applied"
    assert {it.mass.item() for it in world.job.ranks} == {3}


def test_a_reaction_that_edits_a_copy_fails_its_command_and_the_job_goes_on(boot):
    world = boot(toy=Copying)
    ann = world.user("ann").ready()
    outcome = steer(ann, "dust", "react_bare")
    assert (outcome.status, outcome.cause) == ("failed", "reaction") and "editing" in outcome.error
    assert steer(ann, "dust", "react_block").status == "applied"
    assert {it.mass.item() for it in world.job.ranks} == {3}
