"""Frames are kept at each step. With no time to spare, the ranks answer at each only while somebody subscribes."""

import numpy as np
import pytest

from livesteer.budget import lane_choice
from livesteer.budget.sensor import Sensor
from livesteer.wire.tree import FOLLOWED_S
from tests.races.test_accounts import Binding


@pytest.mark.parametrize("stations", [0, 2])
def test_each_step_is_kept_and_reaches_a_subscriber(boot, monkeypatch, stations):
    def kept_in(seconds):
        voter = world.job.ranks[0].steering._boundary._voter
        frames, first = voter.published, world.job.step
        world.run(seconds)
        return (voter.published - frames) / (world.job.step - first)

    async def follow():
        async for reply in user.run["row"].subscribe("sum", "level"):
            steps.append(reply.step)

    monkeypatch.setattr(Sensor, "note_frame", lambda it, *_, **__: setattr(it, "frame_s", frame_s))
    frame_s = 0.95 * lane_choice.FRAMES_SHARE * 0.05 * 0.025
    world, steps = boot(step_s=0.025, unevenness=0, stations=stations), []
    user = world.user("ann").ready()
    user.call(lambda run: run["row"].sum("level"))
    world.run(1)
    assert kept_in(2) == pytest.approx(1, abs=0.02)
    following = user.process.create_task(follow())
    world.run(1)
    steps.clear()
    world.run(2 * FOLLOWED_S)
    assert steps == list(range(steps[0], steps[-1] + 1)) and len(steps) > 350
    following.cancel()
    world.run(FOLLOWED_S + 1)
    assert kept_in(2) == pytest.approx(1, abs=0.02)


@pytest.mark.parametrize("subscribed", [False, True])
def test_queries_that_take_much_of_the_budget_are_all_served_at_fewer_boundaries(boot, subscribed):
    """Binding for a boundary's answers takes 3.2% of its step, which the income could pay for at each."""

    class Dear(Binding):
        def __array__(self, *_, **__):
            self.process.cpu_s += 8e-4
            return np.array([(0.5, 0.5)])

    async def ask():
        replies.append(await user.run["knobs"].query("values"))

    async def follow():
        async for reply in user.run["knobs"].subscribe("values"):
            steps.append(reply.step)

    def tick():
        asked.append(user.process.create_task(ask()))
        user.process.call_later(0.01, tick)

    world = boot(toy=Dear, step_s=0.025, unevenness=0, lane="boundary", nodes=1, ranks=1, stations=1)
    user, asked, replies, steps = world.user("ann").ready(), [], [], []
    user.process.call_soon(tick)
    if subscribed:
        user.process.create_task(follow())
    world.run(15)
    assert len(replies) > len(asked) - 20
    last = {it.step for it in replies if it.step > world.job.step - 200}
    overhead = user.call(lambda run: run.status()).overhead
    assert (len(last) > 190 and overhead < 0.0425) if subscribed else (len(last) < 180 and overhead < 0.03)
