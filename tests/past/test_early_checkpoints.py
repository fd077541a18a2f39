"""A checkpoint between `apply` and `publish` gives the same tracks and records as one after `publish`."""

from __future__ import annotations

import shutil
from dataclasses import replace
from random import Random

import pytest
from msgspec import structs

from livesteer.model.entries import Progress
from livesteer.model.monitors import Monitors
from livesteer.rank.monitors import early_checkpoints
from livesteer.tracks import shares
from livesteer.wire import codec
from tests.past.ponds import DEPTH, POND, Pond, end, leave_only_gateways, reach, resume
from tests.simulator.world import Shape, World
from tests.support.past.records import alarms, do, read, start
from tests.support.simulator import tracks


def saving_early(toy, publishes=lambda step: True, together=False, savers=range(99)):
    """The toy takes its checkpoints just before `publish`, which it calls at only some steps."""

    class Early(toy):
        def declare(self):
            super().declare()
            publish, checkpoint = self.steering.publish, self.steering.checkpoint
            self.steering.checkpoint = lambda: checkpoint(together=together) if self.rank in savers else b""

            def publishing(step, time):
                if not step % self.shape.checkpoint_every:
                    super(Early, self)._checkpoint(self.job.checkpoints)
                if publishes(step):
                    publish(step, time)

            self.steering.publish = publishing

        def _checkpoint(self, kept):
            pass

    return Early


def unevenly(step):
    return step % 7 in (0, 3)


def due_among(published, first, every):
    """The first of these steps in each stretch of `every` steps."""
    return sorted({(step - first) // every: step for step in reversed(published)}.values())


@pytest.mark.parametrize("seed", range(4))
def test_tracks_are_whole_after_resumes_on_any_number_of_ranks(seed):
    random = Random(seed)
    toy = saving_early(random.choice([tracks.Sea, tracks.NestedSea]), together=seed % 2)
    with World(Shape(toy=toy), seed) as world:
        user = tracks.begin(world, names := ["peak", "wet", "arrival"])
        for _ in range(2):
            world.run(1.5)
            world.job.kill()
            world.run(1.5)
            world.launch(random.choice(world.job.checkpoints[1:-1]), random.randint(1, 5))
            world.run(2.0)
            for name in names:
                tracks.check(tracks.read(user, name))


@pytest.mark.parametrize("lost", ["*", "*/7"])
def test_a_track_names_the_checkpoints_step_if_the_files_of_its_publish_are_lacking(lost):
    with World(Shape(toy=saving_early(tracks.Sea, together=True), ranks=5)) as world:
        user = tracks.begin(world, ["peak"])
        world.run(1.5)
        world.job.kill()
        world.run(1.5)
        paths = list(shares.home_in(world.folder, "sim").glob(lost))
        assert paths
        for path in paths:
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        world.launch(saved := world.job.checkpoints[-2])
        world.run(2.0)
        tracks.check(reply := tracks.read(user, "peak", allow_partial=True), [saved.step])
        assert "a checkpoint came before publish" in reply.problem


@pytest.mark.parametrize("savers", [range(99), [0]])
@pytest.mark.parametrize("saved_step", [70, 80, 90])  # The last is not published.
def test_records_keep_their_steps_if_the_solver_publishes_unevenly(saved_step, savers):
    with World(replace(POND, toy=saving_early(Pond, unevenly, savers=savers))) as world:
        user = start(world)
        spacings = {"each": {}, "third": {"every": 3}, "timed": {"every_time": 0.95}}
        for name, spacing in spacings.items():
            do(user, "record", name, *DEPTH, **spacing)
        do(user, "alarm", "high", *DEPTH, above=1e9)
        reach(world, 180)
        before = {name: read(user, name, until_step=150).steps.tolist() for name in spacings}
        assert all(it[0] < 70 for it in before.values())
        world.job.kill()
        user = resume(world, next(it for it in world.job.checkpoints if it.step == saved_step))
        reach(world, 200)
        for name, steps in before.items():
            series = read(user, name, until_step=150)
            assert series.steps.tolist() == steps and not series.gaps
        assert not alarms(user)[0].steps_missed


@pytest.mark.parametrize("together", [False, True])
@pytest.mark.parametrize("dies", [False, True])
def test_an_uneven_solver_names_its_checkpoints_step_only_if_it_died_before_its_next_call(dies, together):
    """It would publish step 80, and leaves out step 90."""
    hangs_at = [80] * dies

    def publishes(step):
        if step in hangs_at:
            world.job.ranks[0].process.sleep(1000)
        return unevenly(step)

    with World(replace(POND, toy=saving_early(Pond, publishes, together))) as world:
        user = tracks.begin(world, ["peak"])
        firsts = {every: do(user, "record", f"every{every}", *DEPTH, every=every).step for every in (1, 2, 3)}
        do(user, "alarm", "high", *DEPTH, above=1e9)
        saved_step = 80 if dies else 90
        world.until(lambda: saved_step in [it.step for it in world.job.checkpoints], "no checkpoint", 60)
        world.run(0.1)
        world.job.kill()
        hangs_at.clear()
        user = resume(world, next(it for it in world.job.checkpoints if it.step == saved_step))
        reach(world, 200)
        reply = tracks.read(user, "peak", allow_partial=True)
        assert (reply.steps_missed, reply.complete, alarms(user)[0].steps_missed) == (dies, not dies, dies)
        for every, first in firsts.items():
            series = read(user, f"every{every}", until_step=150)
            due = due_among([it for it in range(first, 151) if unevenly(it)], first, every)
            lost = [80] * (dies and 80 in due)
            assert series.steps.tolist() == [it for it in due if it not in lost]
            assert series.gaps == [(it, it) for it in lost]


@pytest.mark.parametrize("is_after_close", [False, True])
def test_an_uneven_solver_that_closes_at_an_unpublished_step_has_missed_nothing(is_after_close):
    class Closing(Pond):
        names_last = False

        def declare(self):
            super().declare()
            publish = self.steering.publish
            self.steering.publish = lambda step, time: unevenly(step) and publish(step, time)

    with World(replace(POND, toy=Closing)) as world:
        user = tracks.begin(world, ["peak"])
        world.job.last_step = 90
        world.until(lambda: world.job.ended, "no end", 60)
        user = resume(world, world.job.around_closing[is_after_close])
        reach(world, 120)
        assert tracks.read(user, "peak", allow_partial=True).complete


def without_files(world, checkpoint):
    shutil.rmtree(shares.home_in(world.folder, "sim"))
    return checkpoint


def as_format_5(world, checkpoint):
    """That format doesn't say whether its step is published, and its beats go by the count of published steps."""
    progress = codec.decoder(Progress).decode(checkpoint.steering)
    beats, old = codec.decode(progress.duties["records"]), {}
    for it in codec.decoder(Monitors).decode(progress.orders).of("record"):
        every = it.args["every"]
        old[f"{every}+{it.born % every}"] = [every, it.born % every, *beats[f"{every}%{it.step % every}"][2:8]]
    progress.duties["records"] = codec.encode(old)
    progress.duties.pop(early_checkpoints.NAME, None)
    return replace(checkpoint, steering=codec.encode(structs.replace(progress, format=5)))


def records_around_a_resume(toy, saved_step, edit):
    """The steps and gaps of some records, first from an unbroken run and then after a resume from that checkpoint."""

    def read_all(user):
        return [(it.steps.tolist(), it.gaps) for it in [read(user, name, until_step=150) for name in names]]

    with World(replace(POND, toy=toy)) as world:
        user = start(world)
        for name, every in (names := {"third": 3, "seventh": 7, "rare": 100}).items():
            do(user, "record", name, *DEPTH, every=every)
        reach(world, 180)
        before = read_all(user)
        world.job.kill()
        user = resume(world, edit(world, next(it for it in world.job.checkpoints if it.step == saved_step)))
        reach(world, 200)
        return before, read_all(user)


@pytest.mark.parametrize("saved_step", [70, 80, 90])
@pytest.mark.parametrize("toy", [saving_early(Pond), Pond], ids=["early", "late"])
def test_records_keep_their_steps_after_a_checkpoint_of_format_5(toy, saved_step):
    before, after = records_around_a_resume(toy, saved_step, as_format_5)
    assert after == before and all(steps and not gaps for steps, gaps in after)


@pytest.mark.parametrize("saved_step", [70, 80, 90])
def test_a_step_that_the_solver_left_out_is_not_counted_after_a_checkpoint_of_format_5(saved_step):
    before, after = records_around_a_resume(saving_early(Pond, lambda step: step % 7 == 1), saved_step, as_format_5)
    assert after == before


@pytest.mark.parametrize("saved_step", [70, 80, 90])
def test_a_rare_record_of_an_uneven_solver_has_no_false_gap_after_a_resume(saved_step):
    toy = saving_early(Pond, lambda step: step % 7 == 1)
    before, after = records_around_a_resume(toy, saved_step, lambda world, it: it)
    assert after == before


@pytest.mark.parametrize("edit", [as_format_5, without_files])
def test_records_keep_their_steps_if_nothing_says_that_an_uneven_solver_published_its_checkpoints_step(edit):
    before, after = records_around_a_resume(saving_early(Pond, unevenly), 80, edit)
    assert after == before


@pytest.mark.parametrize("stride", [5, 7])
def test_every_counts_step_numbers_and_a_forget_between_two_published_steps_leaves_no_gap(stride):
    with World(replace(POND, stride=stride)) as world:
        user = start(world)
        firsts = {every: do(user, "record", f"every{every}", *DEPTH, every=every).step for every in range(2, 17)}
        world.run(1)
        ends = {every: do(user, "forget", f"every{every}").step for every in firsts}
        end(world)
        world.run(2)
        leave_only_gateways(world)
        for every, first in firsts.items():
            series = read(user, f"every{every}")
            assert series.steps.tolist() == due_among(range(first, ends[every], stride), first, every)
            assert not series.gaps


def test_a_gap_wider_than_ever_puts_one_row_off_by_a_publish_and_loses_none():
    left_out = []
    with World(replace(POND, toy=saving_early(Pond, lambda step: step not in left_out))) as world:
        user = start(world)
        first = do(user, "record", "rare", *DEPTH, every=30).step
        left_out += range(first + 55, first + 65)
        reach(world, first + 140)
        series = read(user, "rare", until_step=first + 120)
        assert (series.steps - first).tolist() == [0, 30, 66, 90, 120] and not series.gaps
