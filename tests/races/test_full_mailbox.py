"""An agent that has no shared memory for its mailbox."""

from __future__ import annotations

from unittest.mock import patch

from livesteer.frames.mailbox import Mailbox
from tests.races.support import acked, outcome

FULL_S = 10


def test_a_full_mailbox_is_tried_at_the_ranks_pace_and_leaves_commands_no_debt(boot):
    world = boot(nodes=1, stations=1, shared_cores=True, cpu_s=1e-4)
    user = world.user("ann").ready()
    with patch.object(Mailbox, "append", return_value=False) as append:
        first = acked(world, user.send())
        world.run(FULL_S)
    freed_at = world.now
    assert {outcome(world, sent, 200).status for sent in (first, user.send())} == {"applied"}
    assert world.now - freed_at < 1
    assert 0 < append.call_count < 4 * FULL_S / world.shape.step_s
