"""Bug 426: with no time to spare, the ranks keep each short step only while somebody subscribes."""

import pytest

from livesteer.grant import constants
from livesteer.wire.tree import FOLLOWED_S


@pytest.mark.parametrize("stations", [0, 2])
def test_each_step_is_kept_while_somebody_subscribes_and_no_longer(boot, monkeypatch, stations):
    def kept_in(seconds):
        voter = world.job.ranks[0].steering._boundary._voter
        frames, first = voter.published, world.job.step
        world.run(seconds)
        return (voter.published - frames) / (world.job.step - first)

    async def follow():
        async for reply in user.run["row"].subscribe("sum", "level"):
            steps.append(reply.step)

    monkeypatch.setattr(constants, "LAVISH_SHARE", 0.0)
    world, steps = boot(step_s=0.025, unevenness=0, stations=stations), []
    user = world.user("ann").ready()
    user.call(lambda run: run["row"].sum("level"))
    world.run(1)
    assert 0.3 < kept_in(2) < 0.6
    following = user.process.create_task(follow())
    world.run(1)
    steps.clear()
    world.run(2 * FOLLOWED_S)
    assert steps == list(range(steps[0], steps[-1] + 1)) and len(steps) > 350
    following.cancel()
    world.run(FOLLOWED_S + 1)
    assert 0.3 < kept_in(2) < 0.6
