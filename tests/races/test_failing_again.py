"""A command that fails in two attempts: alike, and it ends as it did, or otherwise, and the attempt stops."""

from __future__ import annotations

import pytest

from livesteer.model.entries import Cause
from tests.races.support import restart_ranks, steer
from tests.support.races.agreement import group
from tests.support.races.failed_groups import BUILTIN, Site, states
from tests.support.races.schedules import done, run_to

REPAIR = [*BUILTIN, ("dike", "repair", {})]
TAKEN_BACK, KEPT = [1] * 4, [2, 2, 2, 1]
CHANGES = [{"failing": (1,)}, {"failing": (0, 1, 2)}, {"failing": (0, 1, 2, 3)}, {"failing": ()}, {"first": "edit"}]


class Repaired(Site):
    """Its handler can be changed between attempts."""

    first, why, failing = "", "no stone", (1, 2)
    may_stop, shift = True, 0

    def declare(self):
        super().declare()
        if self.shift:
            x = 2 * ((self.rank - self.shift) % 4)
            self.steering._objects.own["mud"].set_layout(0, (x, 0), (x + 2, 2))

        @self.dike.command
        def repair(target):
            if self.rank == 3 and self.first == "edit":
                self.steering._objects.own["dust"].edit("mass")
                self.steering._objects.own["dust"].set_rows([3], [(3, 0.5)])  # so that the edit can't be put back
            elif self.rank == 3 and self.first == "edit alone":
                self.steering._objects.own["dust"].edit("mass")[0] *= 3
            elif self.rank == 3 and self.first == "write":
                self.depth *= 2
            if self.rank in self.failing:
                raise ValueError(self.why)
            if self.first == "regrid":
                self.steering._objects.own["dust"].set_rows([self.rank + 4], [(self.rank, 0.5)])


def masses(job):
    return [it.mass.sum() for it in job.ranks]


def newest(user):
    return user.call(lambda run: run.history())[-1].outcome


def first_attempt(boot, how):
    world = boot(toy=Repaired)
    user = world.user("ann").ready()
    if how == "scheduled":
        done(user, lambda run: run.schedule(REPAIR, at_step=world.job.step + 20))
    else:
        group(user, *REPAIR) if how == "group" else steer(user, "dike", "repair")
    run_to(world, world.job.step + 30)
    return world, user


def again(world, monkeypatch, checkpoint=None, revise=(), ranks=0, **changes):
    last = world.jobs[0].step
    for name, value in changes.items():
        monkeypatch.setattr(Repaired, name, value)
    restart_ranks(world, checkpoint, ranks, revise=revise)
    world.until(lambda: world.job.ended or world.job.step > last + 10, "the attempt has not caught up")
    world.run(1)


@pytest.mark.parametrize("how", ["alone", "group", "scheduled"])
@pytest.mark.parametrize("change", [{}, {"why": "quite other words"}, {"first": "write"}, {"first": "edit alone"}])
def test_one_that_fails_alike_ends_as_it_did(boot, monkeypatch, how, change):
    world, user = first_attempt(boot, how)
    before = newest(user)
    assert (before.cause, before.ranks, before.ranks_in_all, before.changed) == (Cause.HANDLER, (1, 2), 4, ())
    assert (before.part, before.undone) == ((0, False) if how == "alone" else (6, True))
    again(world, monkeypatch, **change)
    assert not world.job.refusal and newest(user) == before and masses(world.job) == TAKEN_BACK


@pytest.mark.parametrize("how", ["alone", "group"])
def test_on_another_number_of_ranks_it_may_fail_on_others(boot, monkeypatch, how):
    world, user = first_attempt(boot, how)
    again(world, monkeypatch, ranks=3, failing=(0,))
    assert newest(user).ranks == (1, 2) and not world.job.refusal and not world.replay(world.job.step).refusal


@pytest.mark.parametrize("how", ["alone", "group", "scheduled"])
@pytest.mark.parametrize("failing", [(2, 3), (1, 3)])
def test_it_may_fail_on_other_ranks_if_the_patches_have_been_dealt_otherwise(boot, monkeypatch, how, failing):
    world, user = first_attempt(boot, how)
    before = newest(user)
    again(world, monkeypatch, shift=1, failing=failing)
    assert not world.job.refusal and newest(user) == before and masses(world.job) == TAKEN_BACK
    assert not world.replay(world.job.step, ranks=4).refusal
    again(world, monkeypatch, world.job.checkpoints[-1])
    assert not world.job.refusal and newest(user) == before


class Soft(Repaired):
    """Its handler fails on whichever rank has the second patch."""

    @property
    def failing(self):
        return (self.rank,) if self.steering._objects.own["mud"].layout.lo[0, 0] == 2 else ()


@pytest.mark.parametrize("shift", [1, 2, 3])
def test_a_replay_goes_on_if_the_patch_that_a_handler_fails_on_is_now_another_ranks(boot, monkeypatch, shift):
    world = boot(toy=Soft)
    outcome = steer(world.user("ann").ready(), "dike", "repair")
    assert (outcome.status, outcome.ranks) == ("failed", (1,))
    monkeypatch.setattr(Soft, "shift", shift)
    replay = world.replay(outcome.step + 10, ranks=4)
    assert [it.rank for it in replay.ranks if it.failing] == [(1 + shift) % 4]
    assert not replay.refusal and replay.step == outcome.step + 10


def test_pieces_that_its_own_failure_has_left_otherwise_are_no_excuse(boot, monkeypatch):
    monkeypatch.setattr(Repaired, "first", "regrid")
    world, _ = first_attempt(boot, "alone")
    again(world, monkeypatch, failing=(2, 3))
    assert world.job.ended and "--take-over`, to which `--skip 1`" in world.job.refusal


@pytest.mark.parametrize("how", ["alone", "group", "scheduled"])
@pytest.mark.parametrize("change", CHANGES)
def test_one_that_ends_otherwise_stops_the_attempt_unless_it_is_revised(boot, monkeypatch, how, change):
    world, user = first_attempt(boot, how)
    before = newest(user)
    again(world, monkeypatch, **change)
    assert world.job.ended and "--take-over`, to which `--skip 1`" in world.job.refusal and newest(user) == before
    again(world, monkeypatch, revise=[1])
    now = newest(user)
    assert not world.job.refusal and now.revised and now.ranks == Repaired.failing
    again(world, monkeypatch)
    assert not world.job.refusal and newest(user) == now


@pytest.mark.parametrize("how", ["group", "scheduled"])
@pytest.mark.parametrize("first", ["edit", "write"])
def test_a_revised_handler_that_builds_on_the_writes_keeps_them(boot, monkeypatch, how, first):
    world, user = first_attempt(boot, how)
    again(world, monkeypatch, revise=[1], first=first)
    now = newest(user)
    assert masses(world.job) == KEPT and not now.undone and {"dust.mass", "mud.depth"} <= set(now.changed)
    assert masses(world.replay(world.job.step, ranks=4)) == KEPT


@pytest.mark.parametrize("how", ["group", "scheduled"])
def test_a_checkpoint_from_before_a_revision_must_itself_be_revised_into_the_log(boot, monkeypatch, how):
    world, user = first_attempt(boot, how)
    taken_back = world.job.checkpoints[-1]
    again(world, monkeypatch, revise=[1], first="edit")
    again(world, monkeypatch, taken_back)
    assert "contradicts" in world.job.refusal and not newest(user).undone
    again(world, monkeypatch, taken_back, revise=[1])
    assert not world.job.refusal and newest(user).undone
    monkeypatch.setattr(Repaired, "first", "")
    assert masses(world.replay(world.job.step, ranks=4)) == TAKEN_BACK


def test_no_rank_takes_a_group_back_if_on_edit_raises_on_one_for_that(boot):
    class Tiring(Site):
        def declare(self):
            super().declare()
            edits = iter([None])
            if self.rank == 1:
                self.steering._objects.own["dust"].on_edit = lambda field, rows: next(edits)

    world = boot(toy=Tiring)
    ended = group(world.user("ann").ready(), *BUILTIN, ("dike", "heighten", {"failing": 0}))
    assert ended.status == "failed" and not ended.undone
    assert [(it[0], it[2], it[3]) for it in states(world)] == [(11, 2, 6), (11, 2, 18), (11, 2, 18), (11, 1, 6)]
