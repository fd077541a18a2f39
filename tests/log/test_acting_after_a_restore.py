"""A log that is restored from before its checkpoint learns from that what is still acting, and whose it is."""

import numpy as np
import pytest
from msgspec.structs import replace

from livesteer.log import CommandLog, Refused, Submission
from livesteer.log.conflicts import Guard
from livesteer.log.memory import MemoryDisk, MemoryStore
from livesteer.model.deferred import InForce
from livesteer.model.entries import Command, Outcome, Plan, Progress
from livesteer.model.monitors import Monitor, Monitors
from livesteer.wire import codec


def setting(name, user=""):
    return Command("gate#0", "set", {name: 1.0}, user, builtin=True)


def follow(name, user):
    return Command("", "follow", {"times": [0.0, 99.0], "values": [1.0, 2.0]}, user, parts=(setting(name),))


def alarm(name):
    return Command("", "alarm", {"name": name, "object": "gate"}, "bob", parts=(setting(name),), holds=True)


@pytest.mark.parametrize("has_outcomes", [True, False])
async def test_the_checkpoint_says_what_the_lost_commands_have_begun_and_ended(has_outcomes):
    log, sent = await CommandLog.open(MemoryStore(disk := MemoryDisk()), "run"), []

    async def refusal(command):
        sent.append(command)
        try:
            await log.submit(Submission(f"{len(sent)}", log.birth, 1, b"", codec.encode(command), guard=Guard(time=5)))
        except Refused as error:
            return error.code, error.entries

    for it in (follow("kept", "bob"), follow("ended", "bob"), alarm("armed"), alarm("forgotten")):
        await refusal(it)
    outcomes = [Outcome(it, it) for it in range(1, 10)]
    await log.save_outcomes(1, outcomes[:4] if has_outcomes else [])
    await log.begin_epoch(1)
    points = np.array([0.0, 99.0]).tobytes()
    plans = {1: Plan(setting("kept"), points, points), 6: Plan(setting("begun"), points, points, "cy")}
    schedules = {7: Command("", "schedule", {"at_step": 99}, "cy", parts=(setting("held"),), holds=True)}
    live = codec.encode(Monitors({"armed": Monitor(3, alarm("armed")), "new": Monitor(8, alarm("new"))}))
    progress = Progress("run", 20, 9, b"hash", outcomes=outcomes[4:], schedules=schedules, plans=plans, orders=live)
    await log.begin_attempt("second", replace(progress, in_force=codec.encode(InForce.of(progress))))
    await log.close()

    log = await CommandLog.open(MemoryStore(disk), "run")
    assert sorted([(it.index, it.user) for it in log.acting(5)]) == [(1, "bob"), (6, "cy"), (7, "cy")]
    for name, index in {"kept": 1, "armed": 3, "begun": 6, "held": 7, "new": 8}.items():
        assert await refusal(setting(name, "ann")) == ("conflict", (index,))
    assert [await refusal(setting(it, "ann")) for it in ("ended", "forgotten")] == [None, None]
    for index in (6, 7):
        assert await refusal(Command("", "cancel", {"index": index}, "ann")) == ("unauthorized", ())
        assert await refusal(Command("", "cancel", {"index": index}, "cy")) is None
    assert [it.index for it in log.acting(5)] == [1]
    await log.close()
