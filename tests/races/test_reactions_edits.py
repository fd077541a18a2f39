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


class Buffering(Toy):
    """One getter fills a buffer that it reuses, and the other gives the solver's own array."""

    def declare(self):
        super().declare()
        dust = self.steering.points("dust", domain=(0, 0, 8, 1), fields={"mass": "kg", "heat": "J"})
        dust.set_rows([self.rank], [(self.rank, 0.5)])
        self.mass, self.heat, buffer = np.zeros((3, 1))

        def get_mass():
            buffer[...] = self.mass
            return buffer

        dust["mass"] = get_mass, partial(np.copyto, self.mass)
        dust["heat"] = lambda: self.heat, partial(np.copyto, self.heat)

        def store():
            (mass := dust.edit("mass"))[...] = 3
            self.mass[...] = np.minimum(mass, 2)

        def swap():
            dust.edit("heat")[...] = 3
            self.heat = self.heat + 1

        for name, write in {
            "lost": lambda: dust.edit("mass").fill(3),
            "idle": lambda: dust.edit("mass").fill(0),
            "own": lambda: dust.edit("heat").fill(3),
            "stored": store,
            "swapped": swap,
        }.items():
            dust.command(lambda target: None, name=name, effects=(name,))
            self.steering.react(name, write)


def test_a_reaction_that_edits_a_reused_buffer_fails_its_command(boot):
    outcome = steer(boot(toy=Buffering).user("ann").ready(), "dust", "lost")
    assert (outcome.status, outcome.cause) == ("failed", "reaction") and "editing" in outcome.error


@pytest.mark.parametrize(
    ("command", "mass", "heat"), [("idle", 0, 0), ("own", 0, 3), ("stored", 2, 0), ("swapped", 0, 4)]
)
def test_a_reaction_whose_edit_is_not_lost_fails_nothing(boot, command, mass, heat):
    world = boot(toy=Buffering)
    assert steer(world.user("ann").ready(), "dust", command).status == "applied"
    assert {(it.mass.item(), it.heat.item()) for it in world.job.ranks} == {(mass, heat)}
