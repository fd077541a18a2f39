"""Runs that earlier releases stored with skips, kept firings and firings that ran ahead: see released/."""

from __future__ import annotations

import gzip
import json
from pathlib import Path

import pytest

from livesteer.rank.log.takeover import note_attempt
from tests.past.ponds import POND, branch, reach, resume, water
from tests.simulator.toy import Checkpoint
from tests.simulator.world import World
from tests.support.past.records import alarms


@pytest.mark.parametrize("made_by", ["branch", "resume"])
@pytest.mark.parametrize("format", [5, 6])
def test_one_resumes_replays_and_branches_as_it_ran(format, made_by):
    stored = json.loads(gzip.decompress((Path(__file__).parent / f"released/skips{format}.json.gz").read_bytes()))[
        made_by
    ]
    last = max([step for *_, step in stored["history"]]) + 10
    saved = [
        Checkpoint(step, bytes.fromhex(steering), [], {int(patch): it for patch, it in states.items()})
        for step, steering, states in stored["checkpoints"]
    ]
    for checkpoint in (None, saved[0], saved[-1]):
        with World(POND, seed=1) as world:  # With the seed that made the file, attempts would repeat its nonces.
            world.disk.records += map(bytes.fromhex, stored["records"])
            note_attempt(world.folder, world.cluster.run_id, 2)
            assert water(world.replay(last, checkpoint)) == stored["water"]
            for name in world.names:
                world.start(name)
            user = resume(world, checkpoint)
            reach(world, last)
            history = [[it.index, it.outcome.status, it.outcome.step] for it in user.call(lambda run: run.history())]
            assert (history, water(world.job), alarms(user)[0].fired) == (stored["history"], stored["water"], True)
            branch(world, until_step=last - 10)
            resume(world, None)
            world.until(lambda: world.job.ranks[0].steering._commands.pauses.paused, "the branch does not stand", 60)
            assert water(world.job) == stored["water"]
