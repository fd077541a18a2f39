"""Made skips5.json.gz in a checkout of f1502234, and skips6.json.gz in one from before resumes lost `skip` and `keep`.

Those files stand for users' stored runs: never make them again. Each has the log and the checkpoints of two ponds.
"""

import gzip
import json
import sys

from tests.past.ponds import DEPTH, POND, SHUT, branch, in_doubt, pour, reach, resume, water
from tests.simulator.world import World
from tests.support.past.records import alarms, do, start


def stored(world, user):
    history = user.call(lambda run: run.history())
    world.job.kill()
    return {
        "records": [it.hex() for it in world.disk.records],
        "checkpoints": [[it.step, it.steering.hex(), it.states] for it in world.job.checkpoints[3::4]],
        "history": [[it.index, it.outcome.status, it.outcome.step] for it in history],
        "water": water(world.job),
    }


def a_branch_whose_firing_has_run_ahead():
    with World(POND) as world:
        user = start(world)
        do(user, "alarm", "high", *DEPTH, above=30, then=SHUT)
        opened, shut = pour(user, inflow=1), pour(user, inflow=0)
        reach(world, shut.step + 120)
        pour(user, gate=1)
        branch(world, [shut.index])
        user = resume(world, None)
        reach(world, opened.step + 80)
        assert alarms(user)[0].index
        return stored(world, user)


def a_resume_that_has_skipped_and_kept():
    with World(POND) as world:
        user = start(world)
        unrelated = pour(user, gate=1)
        do(user, "alarm", "high", *DEPTH, above=30, then=SHUT)
        reach(world, last := pour(user, inflow=1).step + 80)
        world.job.kill()
        user = resume(world, None, skip=(unrelated.index,), keep=in_doubt(world, [unrelated.index]))
        reach(world, last)
        return stored(world, user)


if __name__ == "__main__":
    with gzip.open(sys.argv[1], "wt") as file:
        json.dump(
            {"branch": a_branch_whose_firing_has_run_ahead(), "resume": a_resume_that_has_skipped_and_kept()}, file
        )
