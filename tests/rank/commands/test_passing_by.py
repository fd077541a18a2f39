"""A write passes a rank by only if it misses the present layout, and stands only if all ranks hold its entry."""

import numpy as np

from livesteer import Field, Param, Steering
from livesteer.model.entries import Script
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.opening import AttemptStart, LogSource
from tests.support.rank.log.ledger import chained
from tests.support.rank.replays import set_knobs, write

LEFT, RIGHT = (0, 0, 4, 4), (4, 0, 8, 4)


def start(commands, steps):
    """The rank has one patch, which the parameter `gain` moves from the left to the right."""
    steering = Steering(Alone(), AttemptStart(Script("run", chained(commands), steps)), LogSource(None, None), "n")
    water = steering.mesh("water", domain=(0, 0, 8, 4), cells=(8, 4), fields={"bed": Field(writable=True)})
    knobs, bed = steering.parameters("knobs", gain=Param(0.0)), np.zeros((1, 4, 4))
    water["bed"] = lambda: bed
    steering.on_access(lambda: water.set_layout(0, (int(knobs["gain"]), 0), (int(knobs["gain"]) + 4, 4)))
    for step in range(1, 6):
        steering.end_step(step, float(step), float)
    return steering, bed


def test_a_box_is_tested_against_the_layout_that_a_set_in_the_same_vote_has_brought():
    earlier = [write("add", "bed", 1.0, LEFT), set_knobs(gain=0.0)]
    _, bed = start([*earlier, set_knobs(gain=4.0), write("add", "bed", 2.0, RIGHT)], [2, 2, 4, 4])
    assert (bed == 3).all()


def test_writes_that_have_run_ahead_stand_only_up_to_the_frontier_even_if_every_vote_is_for_them():
    """Ranks that hold different entries at one index all vote for their own."""
    steering, bed = start([write("add", "bed", 1.0, LEFT)], [2])
    commands = steering._commands
    ahead = [write("add", "bed", 2.0, LEFT), write("add", "bed", 4.0, RIGHT), write("add", "bed", 8.0, LEFT)]
    votes = commands.run_tentatively(ahead, lambda: True)
    assert (bed == 11).all()
    assert commands.tentative.count(votes, commands.ledger.applied + 1) == (True, False)
    assert (bed == 3).all() and len(commands.tentative.passed) == 1
