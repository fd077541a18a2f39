"""A checkpoint between `apply` and `publish` gives the same tracks and records as one after `publish`."""

from __future__ import annotations

import shutil
from dataclasses import replace
from random import Random

import pytest

from livesteer.tracks import shares
from tests.past.ponds import DEPTH, POND, Pond, reach, resume
from tests.past.test_records import alarms, do, read, start
from tests.simulator import test_tracks as tracks
from tests.simulator.world import Shape, World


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
