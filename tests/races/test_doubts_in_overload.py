"""A command's doubt is settled within 30 s, whatever the budget does to the commands before it."""

from __future__ import annotations

from unittest.mock import patch

import pytest

from livesteer.gateway.caller import Caller
from livesteer.gateway.command_bills import CommandBills
from livesteer.gateway.memory import Allowance, Memory
from livesteer.model.errors import Overloaded
from livesteer.wire import api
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


def repeat_until_certain(world, seq, pause_s=0.05):
    """As a program does over HTTP: it has no timeout of its own, and sends one command at a time."""
    gateway, answers = world.roles["gateway0"], []
    submit = api.Submit(0, "script", 0, seq, "row", "stir", {"number": seq, "first": 0, "end": 1})
    caller, began = Caller("owner", True, Allowance(Memory())), world.now
    while not answers or not (type(answers[-1]) is api.Ack or answers[-1].final):
        assert world.now < began + 3 * SETTLED_S, answers[-1]
        world.run(pause_s if answers else 0)
        count = len(answers)
        world.processes["gateway0"].call_soon(gateway.commands.submit, caller, submit, answers.append)
        world.until(lambda count=count: len(answers) > count, "the command has no answer")
    return answers[-1]


def test_a_command_that_is_repeated_in_vain_is_refused_for_good_with_its_cause(boot):
    world = boot()
    with patch.object(CommandBills, "has_room", return_value=False):
        began, answer = world.now, repeat_until_certain(world, 1)
    assert world.now < began + SETTLED_S and answer.code == Overloaded.code and "budget" in answer.message
    assert repeat_until_certain(world, 1) == answer and repeat_until_certain(world, 2).index == 1


def test_one_that_comes_back_after_long_is_logged_if_there_is_room_by_then(boot):
    world = boot()
    room_at = world.now + SETTLED_S
    with patch.object(CommandBills, "has_room", lambda *_: world.now > room_at):
        assert repeat_until_certain(world, 1, pause_s=SETTLED_S).index == 1
