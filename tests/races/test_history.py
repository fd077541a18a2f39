"""The log states each fact, and an attempt that disagrees with it stops before anything is saved."""

from __future__ import annotations

import dataclasses

import pytest

from livesteer import Param, UsageError
from livesteer.model.entries import Cause
from tests.races.support import restart_ranks, steer
from tests.support.races.history import Plant, at_time, outcomes, resume
from tests.support.races.schedules import Timed, done, run_to


@pytest.mark.parametrize(
    ("send", "change", "words"),
    [
        (lambda user: steer(user, "pond", "load"), {"survey": None}, "FileNotFoundError"),
        (lambda user: steer(user, "pond", "load"), {"has_load": False}, "pond has no own command 'load'"),
        (lambda user: steer(user, "inlet", "set", flow=5), {"flow_unit": "l/s"}, "was m3/s, and is declared as l/s"),
        (lambda user: steer(user, "pond", "add", field="silt", value=1), {"silt_unit": "kg"}, "declared as kg"),
        (at_time, {"flow_unit": "l/s"}, "declared as l/s"),
        (at_time, {"clock": 8}, "is due at step 32"),
        (at_time, {"clock": 12}, "is not due there"),
        (at_time, {"clock": 0}, "since apply is given no time"),
    ],
)
def test_a_confirmed_command_that_would_end_otherwise_stops_a_resume_and_a_replay(
    boot, monkeypatch, send, change, words
):
    world = boot(toy=Plant)
    user = world.user("ann").ready()
    assert send(user).status == "applied"
    run_to(world, 55)
    before = outcomes(user)
    for name, value in change.items():
        monkeypatch.setattr(Plant, name, value)
    for job, cure in ((resume(world), "--take-over`, to which `--skip 1`"), (world.replay(55), "revise=[1]")):
        assert job.ended and words in job.refusal and cure in job.refusal and job.step <= before[-1].step + 1
        for rank in job.ranks:
            with pytest.raises(UsageError, match="No new outcome has been saved"):
                rank.steering._commands.checkpoint({}, {}, dict, {})
    assert outcomes(user) == before
    assert not resume(world, revise=[1]).refusal and outcomes(user) != before
    assert not world.replay(70).refusal


def test_a_waiting_command_in_another_unit_is_rejected(boot, monkeypatch):
    world = boot(toy=Plant)
    user = world.user("ann").ready()
    world.job.kill()
    ticket = user.call(lambda run: run["inlet"].set(flow=5))
    monkeypatch.setattr(Plant, "flow_unit", "l/s")
    job = resume(world)
    ended = user.call(lambda run: ticket.wait())
    assert (ended.status, ended.cause) == ("rejected", Cause.DECLARATION) and job.ranks[0].inlet["flow"] == 0


def test_a_checkpoints_values_are_not_taken_in_another_unit(boot, monkeypatch):
    world = boot(toy=Plant)
    run_to(world, 15)
    monkeypatch.setattr(Plant, "flow_unit", "l/s")
    assert "the unit of flow was m3/s" in resume(world, world.job.checkpoints[-1]).refusal


def test_an_action_has_its_schedules_index_whatever_is_skipped(boot):
    world = boot(toy=Plant)
    user = world.user("ann").ready()
    done(user, lambda run: run.schedule("inlet", "number", {}, at_step=35))
    steer(user, "inlet", "set", flow=1)
    run_to(world, 45)
    checkpoint = world.job.checkpoints[-1]
    late = steer(user, "inlet", "set", flow=2)
    job = resume(world, checkpoint, skip=(late.index,))
    assert {rank.inlet["id"] for it in (world.jobs[0], job, world.replay(job.step)) for rank in it.ranks} == {1}


@pytest.mark.parametrize("first", [True, False])
@pytest.mark.parametrize("shape", [{}, {"like_mpi": True}])
def test_a_handler_that_raises_on_one_rank_ends_no_run_and_its_outcome_says_what_changed(boot, first, shape):
    world = boot(toy=Plant, **shape)
    user = world.user("ann").ready()
    ended = steer(user, "pond", "dredge", failing=2, first=first)
    assert (ended.status, ended.cause, ended.ranks, ended.changed) == ("failed", Cause.HANDLER, (2,), ())
    assert "the dredger has sunk; what it had written was put back" in ended.error
    assert steer(user, "pond", "dredge", failing=-1, first=False).status == "applied"
    assert {rank.least for rank in world.job.ranks} == {0} and not resume(world).refusal


def test_a_write_that_is_clipped_is_partial_and_is_repeated_so(boot):
    world = boot(toy=Plant)
    user = world.user("ann").ready()
    ended = steer(user, "pond", "add", field="silt", value=15, region=(0, 0, 2.5, 1))
    assert (ended.status, ended.shortfall.clipped, ended.shortfall.changed) == ("partial", 3, 36)
    assert not resume(world).refusal and outcomes(user) == [ended]


def test_a_skip_revises_the_shortfall_of_a_write_that_stays_partial(boot):
    world = boot(toy=Plant)
    user = world.user("ann").ready()
    steer(user, "pond", "set", field="silt", value=20)
    assert steer(user, "pond", "add", field="silt", value=15).shortfall.changed == 0
    assert not resume(world, skip=(1,), revise=[2]).refusal and outcomes(user)[-1].shortfall.changed == 48


class Cycling(Timed):
    """It begins each cycle of 20 steps with a new object, and `cure` is how its resumed start-up is written."""

    may_stop = True
    cure = ""

    def declare(self):
        super().declare()
        if self.step >= 0 and self.cure:
            self._make()
        if self.step < 0 or self.cure != "keep it":
            self._renew()

    def between_steps(self):
        if self.step % 20 == 1 and self.step > 1 and not (self.job.resume and self.step == self.job.resume.step + 1):
            self._renew()

    def _renew(self):
        self.steering.delete("dye")
        self._make()

    def _make(self):
        self.dye = self.steering.parameters("dye", mass=Param(0), hue=Param(0))


@pytest.mark.parametrize(
    ("cure", "hue", "fate"), [("", None, None), ("keep it", 2, "applied"), ("declare it first", 0, "deleted")]
)
def test_a_resume_says_whether_its_first_delete_means_the_checkpoints_object(boot, monkeypatch, cure, hue, fate):
    """Neither the saved value nor the waiting action goes to the other object, and neither is lost by a guess."""
    world = boot(toy=Cycling)
    user = world.user("ann").ready()
    steer(user, "dye", "set", hue=2)
    done(user, lambda run: run.schedule("dye", "set", {"mass": 4}, at_step=30))
    world.until(lambda: world.job.checkpoints and world.job.checkpoints[-1].step == 20, "there is no checkpoint")
    monkeypatch.setattr(Cycling, "cure", cure)
    restart_ranks(world, world.job.checkpoints[-1])
    world.until(lambda: world.job.ended or world.job.step > 38, "the attempt has not got on")
    if not cure:
        assert "deletes 'dye' before declaring it" in world.job.refusal
        return
    assert {(it.dye["hue"], it.dye["mass"]) for it in world.job.ranks} == {(hue, 4 * (fate == "applied"))}
    assert outcomes(user)[-1].status == fate


def test_a_resume_that_leaves_out_a_delete_stops_at_a_schedule_for_the_next_object(boot, monkeypatch):
    world = boot(toy=Cycling)
    run_to(world, 22)
    user = world.user("ann").ready()
    checkpoint = next(it for it in world.job.checkpoints if it.step == 20)
    assert done(user, lambda run: run.schedule("dye", "set", {"mass": 4}, at_step=1000)).step < 40
    monkeypatch.setattr(Cycling, "cure", "keep it")
    assert "has left out a delete" in resume(world, checkpoint).refusal


@pytest.mark.parametrize(("options", "fate"), [({}, None), ({"skip": (1,)}, "skipped"), ({"revise": [1]}, "applied")])
def test_it_stops_too_if_no_command_names_the_next_object(boot, monkeypatch, options, fate):
    world = boot(toy=Cycling)
    done(world.user("ann").ready(), lambda run: run.schedule("dye", "set", {"mass": 4}, at_step=38))
    run_to(world, 22)
    monkeypatch.setattr(Cycling, "cure", "keep it")
    job = resume(world, next(it for it in world.job.checkpoints if it.step == 20), **options)
    assert ("has left out a delete of 'dye'" in job.refusal) == (fate is None)
    assert fate is None or outcomes(world.user("bob").ready())[-1].status == fate


def test_it_stops_again_from_a_checkpoint_that_the_stopped_attempt_took_first(boot, monkeypatch):
    class Saving(Cycling):
        def declare(self):
            super().declare()
            if self.step >= 0:
                self.job.checkpoints.append(dataclasses.replace(self.job.resume, steering=self.steering.checkpoint()))

    world = boot(toy=Saving)
    done(world.user("ann").ready(), lambda run: run.schedule("dye", "set", {"mass": 4}, at_step=38))
    run_to(world, 22)
    monkeypatch.setattr(Cycling, "cure", "keep it")
    for _ in range(2):
        job = resume(world, next(it for it in world.job.checkpoints if it.step == 20))
        assert "has left out a delete of 'dye'" in job.refusal


@pytest.mark.parametrize("renews", [False, True])
def test_a_delete_at_the_jobs_end_stops_a_resume_only_if_another_object_took_the_name(boot, renews):
    class Tidy(Timed):
        may_stop = True

        def declare(self):
            super().declare()
            self.dye, close = self.steering.parameters("dye", mass=Param(0)), self.steering.close
            self.steering.close = lambda: self.tidy() or close()

        def tidy(self):
            self.steering.delete("dye")
            if renews:
                self.steering.parameters("dye", mass=Param(0))

    world = boot(toy=Tidy)
    done(world.user("ann").ready(), lambda run: run.schedule("dye", "set", {"mass": 4}, at_step=38))
    world.job.last_step = 20
    world.until(lambda: world.job.ended, "the job has not ended")
    job = resume(world, world.job.checkpoints[-1])
    assert job.resume.step == 20 and bool(job.refusal) == renews and job.ranks[0].dye["mass"] == 4 * (not renews)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 717: no attempt has come to the deletion")
def test_it_stops_too_if_the_job_died_before_the_delete(boot, monkeypatch):
    world = boot(toy=Cycling)
    done(world.user("ann").ready(), lambda run: run.schedule("dye", "set", {"mass": 4}, at_step=38))
    world.until(lambda: world.job.checkpoints and world.job.checkpoints[-1].step == 20, "there is no checkpoint")
    monkeypatch.setattr(Cycling, "cure", "keep it")
    job = resume(world, world.job.checkpoints[-1])
    assert job.refusal or outcomes(world.user("bob").ready())[-1].status == "deleted"


def test_a_write_for_a_later_object_does_not_reach_the_one_that_a_skip_has_kept(boot):
    class Replacing(Timed):
        def declare(self):
            super().declare()
            self.dye = self.steering.parameters("dye", mass=Param(0))
            self.steering.parameters("vat").command(self.replace)

        def replace(self, target):
            self.steering.delete("dye")
            self.dye = self.steering.parameters("dye", mass=Param(0))

    world = boot(toy=Replacing)
    user = world.user("ann").ready()
    replaced = steer(user, "vat", "replace")
    world.run(1)
    user.call(lambda run: run.objects())
    world.job.kill()
    ticket = user.call(lambda run: run["dye"].set(mass=4))
    job = resume(world, skip=(replaced.index,))
    assert user.call(lambda run: ticket.wait()).status == "deleted" and job.ranks[0].dye["mass"] == 0
