"""A command's doubt is settled within 30 s, whatever the budget does to the commands before it."""

from __future__ import annotations

from unittest.mock import patch

import pytest

from livesteer.gateway.command_bills import CommandBills
from livesteer.model.errors import Overloaded
from tests.races.support import outcome
from tests.simulator.checks import logged
from tests.support.races.spreading import places

SETTLED_S = 30


def send_into_a_dying_gateway(world, user, timeouts_s):
    """No copy that it was sent is ever answered, so the client can't know that they were not logged."""
    [address] = places([user])
    name = f"gateway{[it.public for it in world.cluster.gateways].index(address)}"
    world.freeze(name)
    sent = [user.send(timeout_s=it) for it in timeouts_s]
    world.run(0.05)
    world.kill(name)
    return sent


@pytest.mark.parametrize("log_s", [1e-3, 0.2])
@pytest.mark.parametrize(("patient", "hasty"), [(1, 1), (100, 1), (0, 120)])
def test_a_doubt_does_not_wait_for_commands_that_the_budget_holds_back(boot, patient, hasty, log_s):
    world = boot(gateways=3, log_s=log_s)
    user = world.user("ann").ready()
    with patch.object(CommandBills, "has_room", return_value=False):
        sent = send_into_a_dying_gateway(world, user, [300] * patient + [0.5] * hasty)
        world.run(1)
        assert sent[-1].ticket and not sent[-1].refused
        world.until(lambda: all(it.refused for it in sent[patient:]), "a command is still in doubt", SETTLED_S - 1)
    assert all(isinstance(it.error, Overloaded) and it.refused for it in sent[:patient])
    assert outcome(world, user.send()).status == "applied" and len(logged(world)) == 1


def test_a_patient_command_with_no_doubt_behind_it_waits_for_the_budget(boot):
    world = boot(gateways=3)
    user = world.user("ann").ready()
    with patch.object(CommandBills, "has_room", return_value=False):
        sent = send_into_a_dying_gateway(world, user, [300] * 3)
        world.run(2 * SETTLED_S)
    assert [outcome(world, it).status for it in sent] == ["applied"] * 3
