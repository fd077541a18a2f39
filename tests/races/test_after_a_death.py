"""What clients are shown once the ranks or their nodes are gone."""

from __future__ import annotations

from unittest.mock import patch

import pytest

from livesteer import Overloaded, Unavailable, UsageError
from livesteer.rank.publishing import showing
from tests.races.support import acked
from tests.simulator.toy import Census
from tests.simulator.world import Shape, World
from tests.support.races.schedules import Timed, actions, widen_at
from tests.support.races.subscriptions import watching
from tests.support.simulator.tracks import Sea, begin, read


def test_a_kept_step_from_before_a_scheduled_action_needs_last_kept(boot):
    world = boot(toy=Timed, lane="boundary", cpu_s=2e-5)
    user = world.user("ann").ready()
    widen_at(user, at_step=(due := world.job.step + 100))
    world.until(lambda: world.job.step > due - 3, "the action is not near")
    for rank in world.job.ranks:  # No step is kept from now on.
        rank.steering._publisher.publish = lambda *_: False
    world.run(1)
    assert [step for *_, step in actions(user)] == [due]
    world.job.kill()
    world.run(3)
    newcomer = world.user("bob").ready()
    with pytest.raises(Unavailable, match="last_kept"):
        newcomer.call(lambda run: run["gate"].query("values"))
    assert newcomer.call(lambda run: run["gate"].query("values", last_kept=True)).step < due


def test_a_track_is_no_older_than_an_action_that_the_history_has_shown():
    with World(Shape(toy=Sea, lane="boundary")) as world:
        user = begin(world, ("arrival",))
        for count in range(1, 9):
            due = world.job.step + 12
            user.call(
                lambda run, due=due: run.schedule("row", "stir", {"number": 1, "first": 0, "end": 1}, at_step=due)
            )
            world.until(lambda due=due: world.job.step >= due - 3, "the action is not near")
            read(user, "arrival")
            while [status for _, status, _ in actions(user)].count("applied") < count:
                world.run(0.01)
            assert read(user, "arrival").step >= due


def test_a_resumed_run_may_be_watched_before_it_repeats_an_action(boot):
    world = boot(toy=Timed)
    user = world.user("ann").ready()
    world.run(1)
    early = world.job.checkpoints[-1]
    widen_at(user, at_step=(due := world.job.step + 200))
    world.until(lambda: world.job.step > due + 20, "the action has not run")
    world.job.kill()
    world.run(1.5)
    world.launch(early)
    world.until(world.is_whole, "the run has not resumed")
    assert world.user("bob").call(lambda run: run["gate"].query("values")).step < due


@pytest.mark.parametrize("has_ended", [True, False])
def test_stored_maps_are_read_by_a_gateway_that_has_outlived_the_nodes(has_ended):
    with World(Shape(toy=Sea)) as world:
        user = begin(world, ("arrival", "low"))
        user.call(lambda run: run.forget("low"))
        world.run(10)
        world.job.end() if has_ended else world.job.kill()
        world.run(5)
        assert read(user, "low").step > 0
        for name in [it for it in world.names if it.startswith("agent")]:
            world.kill(name)
        world.run(5)
        assert read(user, "low").step > 0
        assert read(user, "arrival", last_kept=not has_ended, allow_partial=not has_ended).ended == has_ended
        assert user.call(lambda run: run.kept("sea", "low")).step > 0


def test_a_subscription_waits_for_a_dead_run_to_be_resumed(boot):
    world = boot(lane="boundary")
    replies = watching(user := world.user("ann").ready())
    world.run(2)
    for rank in world.job.ranks:  # The kept step is then older than the last update.
        rank.steering._publisher.publish = lambda *_: False
    world.run(1)
    world.job.kill()
    world.run(15)
    world.launch(world.job.checkpoints[-1])
    world.until(lambda: replies[-1].attempt == 2, "the subscription has ended")
    acked(world, user.send())


def test_a_passing_lack_of_memory_is_no_fault_of_the_query(boot):
    def lack_room(_, __, args):
        raise UsageError(showing._NO_ROOM.format(7, "row.level"))

    world = boot()
    user = world.user("ann").ready()
    with patch.object(Census, "answer", lack_room), pytest.raises(Overloaded, match="memory limit"):
        user.call(lambda run: run["row"].census())
