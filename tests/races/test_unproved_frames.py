"""While a node is out of reach, a gateway takes frames that this node may never get to."""

from __future__ import annotations

import pytest

from tests.support.races.hung_runs import Migrating, Plate, Private, assert_readable, start


@pytest.mark.parametrize("stations", [0, 2])
@pytest.mark.parametrize("hurt", ["freeze", "kill"])
@pytest.mark.parametrize("reduces", [True, False])
@pytest.mark.parametrize("toy", [Plate, Private, Migrating])
def test_a_run_that_hangs_on_such_a_node_can_be_read_once_its_agent_is_back(boot, toy, reduces, hurt, stations):
    class Late(toy):
        stops_at = -1

        def between_steps(self):
            while self.step == self.stops_at:
                self.process.sleep(0.05)

    world, user = start(boot, toy=Late, step_s=0.3, reduces=reduces, stations=stations)
    questions = [("plate", view, {"field": "step"}) for view in ("min", "max")]
    thaw = getattr(world, hurt)("agent1")
    for _ in range(4):
        world.run(0.7)
        low, high = user.call(lambda run: run.query_all(questions, allow_partial=True))
        assert low.missing and low.value == high.value and low.value in (low.step, None)
    world.job.ranks[1].stops_at = step = world.job.step + 2
    world.run(30)
    low, high = user.call(lambda run: run.query_all(questions, allow_partial=True, last_kept=True))
    assert low.missing and low.value == high.value and low.value in (low.step, None)
    assert low.step == step or toy is not Private
    thaw() if hurt == "freeze" else world.start("agent1")
    world.run(4)
    assert_readable(user)
    world.job.ranks[1].stops_at = -1
    world.run(3)
    low, high = user.call(lambda run: run.query_all(questions))
    assert low.value == high.value == low.step > step
