"""A command that fails in two attempts: alike, and it ends as it did, or otherwise, and the history says so."""

from __future__ import annotations

import pytest

from tests.races.support import restart_ranks, steer
from tests.races.test_agreement import group
from tests.races.test_failed_groups import STOCK, Site, states
from tests.races.test_schedules import done, run_to

REPAIR = [*STOCK, ("dike", "repair", {})]
TAKEN_BACK, KEPT = [1] * 4, [2, 2, 2, 1]


class Repaired(Site):
    """Its handler can be changed between attempts."""

    first, why, failing = "", "no stone at 0x7f3a, depth 1.5", (1, 2)

    def declare(self):
        super().declare()

        @self.dike.command
        def repair(target):
            if self.rank == 3 and self.first == "edit":
                self.steering._objects.own["dust"].edit("mass")
            elif self.rank == 3 and self.first == "write":
                self.depth *= 2
            if self.rank in self.failing:
                raise ValueError(self.why)


def masses(job):
    return [it.mass.sum() for it in job.ranks]


def failure(user):
    (found,) = [it.outcome for it in user.call(lambda run: run.history()) if it.outcome.status == "failed"]
    return found


def first_attempt(boot, how):
    world = boot(toy=Repaired)
    user = world.user("ann").ready()
    if how == "scheduled":
        done(user, lambda run: run.schedule(REPAIR, at_step=world.job.step + 20))
    else:
        group(user, *REPAIR) if how == "group" else steer(user, "dike", "repair")
    run_to(world, world.job.step + 30)
    return world, user


def again(world, monkeypatch, checkpoint=None, **changes):
    last = world.job.step
    for name, value in changes.items():
        monkeypatch.setattr(Repaired, name, value)
    restart_ranks(world, checkpoint)
    run_to(world, last + 10)


@pytest.mark.parametrize("how", ["alone", "group", "scheduled"])
@pytest.mark.parametrize("change", [{}, {"why": "no stone at 0x11, depth -2e-3"}, {"first": "write"}])
def test_one_that_fails_alike_ends_as_it_did(boot, monkeypatch, how, change):
    world, user = first_attempt(boot, how)
    before = failure(user)
    again(world, monkeypatch, **change)
    assert failure(user) == before and masses(world.job) == TAKEN_BACK


@pytest.mark.parametrize("how", ["alone", "group", "scheduled"])
@pytest.mark.parametrize("change", [{"why": "no sand"}, {"failing": (1,)}, {"failing": (0, 1, 2)}])
def test_other_words_or_ranks_are_in_the_history(boot, monkeypatch, how, change):
    world, user = first_attempt(boot, how)
    again(world, monkeypatch, **change)
    now = failure(user)
    assert now.revised and now.ranks == Repaired.failing and Repaired.why in now.error


@pytest.mark.parametrize("how", ["group", "scheduled"])
@pytest.mark.parametrize("change", [{"first": "edit"}, {"first": "write", "why": "no sand"}])
def test_a_changed_handler_that_builds_on_the_writes_keeps_them(boot, monkeypatch, how, change):
    world, user = first_attempt(boot, how)
    again(world, monkeypatch, **change)
    assert masses(world.job) == KEPT and "taken back" not in failure(user).error
    assert masses(world.replay(world.job.step)) == KEPT[:2]  # on two ranks, where the handler touches nothing


@pytest.mark.parametrize("how", ["group", "scheduled"])
def test_the_history_follows_the_checkpoint_that_the_run_goes_on_from(boot, monkeypatch, how):
    world, user = first_attempt(boot, how)
    taken_back = world.job.checkpoints[-1]
    again(world, monkeypatch, first="edit")
    assert "taken back" not in failure(user).error
    again(world, monkeypatch, taken_back)
    assert "taken back" in failure(user).error and masses(world.replay(world.job.step)) == TAKEN_BACK[:2]


def test_no_rank_takes_a_group_back_if_on_edit_raises_on_one_for_that(boot):
    class Tiring(Site):
        def declare(self):
            super().declare()
            edits = iter([None])
            if self.rank == 1:
                self.steering._objects.own["dust"].on_edit = lambda field, rows: next(edits)

    world = boot(toy=Tiring)
    ended = group(world.user("ann").ready(), *STOCK, ("dike", "heighten", {"failing": 0}))
    assert ended.status == "failed" and "taken back" not in ended.error
    assert [(it[0], it[2], it[3]) for it in states(world)] == [(11, 2, 6), (11, 2, 18), (11, 2, 18), (11, 1, 6)]
