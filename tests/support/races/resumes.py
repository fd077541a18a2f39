"""The helpers that tests/races/test_resumes.py shares with other tests."""

from __future__ import annotations

import livesteer
from tests.support.races.schedules import Timed


class Lingering(Timed):
    """It waits before `close()` until it is let go, so that only closing can apply what is sent meanwhile."""

    names_last = False

    def before_closing(self):
        while getattr(self.job, "lingers", False):
            self.process.sleep(0.01)


class Shed(Timed):
    """A check that depends on the state, a handler that can be mended, and the manual's command to stop."""

    broken = False

    def declare(self):
        super().declare()
        shed = self.shed = self.steering.parameters("shed", owner=livesteer.Param(0))

        def vacant(target, who: int):
            if target["owner"]:
                raise ValueError("it is taken")

        @shed.command(check=vacant)
        def take(target, who: int):
            target["owner"] = who

        @shed.command
        def sweep(target):
            if self.broken and self.rank == 1:
                raise RuntimeError("there is no broom")

        shed.command(lambda target: None, name="stop", effects=("stop", "dt"))


def close_with(world, send):
    """Returns what `send` did, and the checkpoints from before and after `close()`."""
    job = world.job
    job.lingers = True
    job.end()
    world.until(lambda: job.around_closing, "the last step has not come")
    sent = send()
    job.lingers = False
    world.until(lambda: job.ended, "the run has not ended")
    world.run(0.3)
    return sent, *job.around_closing


def resume_to(world, checkpoint, step, **options):
    """Returns the job, closed at that step."""
    job = world.launch(checkpoint, **options)
    job.last_step = step
    world.until(lambda: job.ended, "the resumed run has not ended", 60)
    world.run(0.5)
    return job


def saved(user):
    records = user.call(lambda run: run.history())
    return [it.outcome for it in records if not (it.outcome and it.outcome.action)]


def last_seen(job):
    (seen,) = {rank.steering._objects.own["gate"]["opening"] for rank in job.ranks}
    return seen
