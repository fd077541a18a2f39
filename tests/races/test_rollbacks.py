"""A checkpoint as proof that the log has gone back."""

import pytest

from tests.races.support import outcome


@pytest.mark.parametrize("gateways", [1, 3])
def test_a_checkpoint_that_is_ahead_of_the_log_stops_resumes_without_it(boot, gateways):
    world = boot(gateways=gateways)
    outcome(world, world.user("ann").ready().send())
    job = world.job
    world.until(lambda: job.checkpoints and job.checkpoints[-1].applied, "no checkpoint has the command")
    job.kill()
    for name in world.names:
        world.kill(name)
    world.roll_back(0)
    names = world.names[:gateways]
    for name in (*names, "station0", "station1"):
        world.start(name)
    world.run(1)
    for checkpoint in (job.checkpoints[-1], None):
        resumed = world.launch(checkpoint)
        world.run(10)
        assert not resumed.attempt
        assert all("a checkpoint holds command 1" in world.roles[name].recorder.broken for name in names)
        resumed.kill()
    assert not world.disk.records
