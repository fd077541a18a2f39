"""What becomes of an alarm's firing in a resume that skips something else."""

from __future__ import annotations

from tests.past.ponds import DEPTH, POND, SHUT, pour, reach, resume, water
from tests.past.test_records import alarms, do, start
from tests.simulator.world import World


def test_a_firing_that_was_skipped_alone_stays_out_when_a_later_resume_skips_an_earlier_command():
    with World(POND) as world:
        user = start(world)
        do(user, "alarm", "high", *DEPTH, above=30, then=SHUT)
        unrelated = pour(user, gate=1)
        reach(world, last := pour(user, inflow=1).step + 100)
        for index in (alarms(user)[0].index, unrelated.index):
            world.job.kill()
            resume(world, None, skip=(index,))
            reach(world, last)
            assert water(world.job) > 90
