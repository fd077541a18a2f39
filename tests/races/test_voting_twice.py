"""A solver that calls `agree` again after it has been told that nothing is looking."""

from __future__ import annotations

import pytest

from tests.races.support import answered, outcome
from tests.simulator.toy import Toy


@pytest.mark.parametrize("asking", [{0, 1, 2, 3}, {2}])
def test_no_command_applies_at_a_boundary_that_some_rank_was_told_is_not_looking(boot, asking):
    excused = set()

    class Twice(Toy):
        def between_steps(self):
            if self.rank in asking and not self.steering.looking:
                excused.add(self.steering.step)
            self.process.sleep(self.shape.step_s)
            self.steering.agree(1.0)

    world = boot(toy=Twice, step_s=0.004)
    user, steps = world.user("ann").ready(), set()
    for number in range(20):
        steps.add(outcome(world, user.send()).step)
        assert answered(world, user.ask()).reply.complete
        world.run(0.1 + 0.001 * number)
    assert len(excused) > 20 and not {it - 1 for it in steps} & excused
