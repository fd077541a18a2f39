"""A take-over lets each inherited command end otherwise once. What the branch then makes of it stands."""

from __future__ import annotations

import pytest

from tests.races.support import restart_ranks, steer
from tests.support.races.failed_groups import Site
from tests.support.races.schedules import done, run_to


class Quarry(Site):
    """Its handler fails while it has no stone."""

    has_stone, may_stop = True, True

    def declare(self):
        super().declare()

        @self.dike.command
        def repair(target):
            if not self.has_stone:
                raise ValueError("no stone")


def statuses(user):
    """Of the handler, whether it ran by itself or as a schedule's action."""
    return [it.outcome.status for it in user.call(lambda run: run.history()) if it.command.name != "schedule"]


def resume(world, monkeypatch, has_stone, last, takes_over=False):
    monkeypatch.setattr(Quarry, "has_stone", has_stone)
    restart_ranks(world, None, revise=[1] * takes_over)
    world.until(lambda: world.job.ended or world.job.step >= last, "the attempt has not caught up")


@pytest.mark.parametrize("how", ["alone", "scheduled"])
@pytest.mark.parametrize("in_the_parent", ["applied", "failed", "not run"])
def test_what_a_branch_has_made_of_an_inherited_command_stands(boot, monkeypatch, how, in_the_parent):
    monkeypatch.setattr(Quarry, "has_stone", in_the_parent != "failed")
    world = boot(toy=Quarry)
    user, last = world.user("ann").ready(), world.job.step + 60
    if how == "scheduled":
        done(user, lambda run: run.schedule([("dike", "repair", {})], at_step=last - 20))
    elif in_the_parent == "not run":
        world.freeze("rank0")
        user.call(lambda run: run["dike"].command("repair"))
    else:
        steer(user, "dike", "repair")
    if in_the_parent != "not run":
        run_to(world, last)
    resume(world, monkeypatch, True, last, takes_over=True)
    world.run(1)
    assert statuses(user) == ["applied"]
    resume(world, monkeypatch, False, last)
    assert "--take-over`, to which `--skip 1`" in world.job.refusal and statuses(user) == ["applied"]


def test_a_command_that_the_branch_has_yet_to_reach_may_still_end_otherwise(boot, monkeypatch):
    world = boot(toy=Quarry)
    user = world.user("ann").ready()
    first = steer(user, "dike", "repair")
    run_to(world, first.step + 40)
    second = steer(user, "dike", "repair")
    resume(world, monkeypatch, True, first.step + 20, takes_over=True)
    checkpoint = next(it for it in world.job.checkpoints if it.step > first.step)
    monkeypatch.setattr(Quarry, "has_stone", False)
    restart_ranks(world, checkpoint)
    run_to(world, second.step + 20)
    assert statuses(user) == ["applied", "failed"]
