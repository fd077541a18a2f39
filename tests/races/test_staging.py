"""What an agent spends on entries must not starve commands."""

from __future__ import annotations

from unittest.mock import patch

import pytest

from livesteer.agent import Agent
from livesteer.agent.staging import Stager
from livesteer.frames.mailbox import Mailbox
from tests.races.support import acked, outcome
from tests.simulator.seams import watch

FULL_S = 10


@pytest.mark.parametrize("waiting", [1, 20])
def test_a_full_mailbox_is_tried_at_the_ranks_pace_and_leaves_commands_no_debt(boot, waiting):
    world = boot(nodes=1, stations=1, shared_cores=True, cpu_s=1e-4)
    user = world.user("ann").ready()
    with patch.object(Mailbox, "append", return_value=False) as append:
        first = acked(world, [user.send() for _ in range(waiting)][-1])
        world.run(FULL_S)
    freed_at = world.now
    assert {outcome(world, sent, 200).status for sent in (first, user.send())} == {"applied"}
    assert world.now - freed_at < 1
    assert 0 < append.call_count < 4 * FULL_S / world.shape.step_s


def test_the_wakes_of_a_trickle_do_not_hold_its_commands_up(boot):
    world, sent = boot(nodes=1, stations=1, shared_cores=True), []
    user = world.user("ann").ready()

    def wake(*_):
        world.scheduler.running.cpu_s += 2e-3

    with watch(Stager, "stage", before=wake):
        for _ in range(100):
            sent.append((world.job.step, user.send()))
            world.run(0.05)
        assert max(outcome(world, it).step - step for step, it in sent) <= 5


def test_staging_a_storms_entries_is_charged(boot):
    def burn(process):
        process.cpu_s += 0.005

    world = boot(nodes=1, stations=1, shared_cores=True)
    user = world.user("ann").ready()
    world.run(1)
    with watch(Agent, "_take_entries", before=lambda *_: burn(world.processes["agent0"])):
        outcome(world, [user.send() for _ in range(50)][-1])
    world.run(1)
    assert user.call(lambda run: run.status()).shares["agents"] > 0.002
