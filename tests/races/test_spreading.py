"""Clients stay spread over the gateways, whatever faults have moved them."""

from __future__ import annotations

from collections import Counter

from livesteer.model.errors import Unavailable
from tests.races.support import acked, answered, outcome
from tests.support.races.spreading import keep_asking, places


def test_clients_are_where_they_began_after_each_gateway_has_failed(boot):
    world = boot(gateways=3)
    users = [world.user(f"user{number}").ready() for number in range(12)]
    homes = places(users)
    assert len(Counter(homes)) == 3
    for number in range(3):
        world.kill(f"gateway{number}")
        keep_asking(world, users, 1)
        assert len(Counter(places(users))) == 2
        world.start(f"gateway{number}")
        keep_asking(world, users, 2)
        assert places(users) == homes


def test_nobody_goes_back_to_a_gateway_that_cannot_reach_a_station(boot):
    world = boot(gateways=3)
    users = [world.user(f"user{number}").ready() for number in range(12)]
    homes, address = places(users), world.cluster.gateways[0].public
    world.kill("gateway0")
    mend = world.cut("gateway0", "station0")
    world.start("gateway0")
    keep_asking(world, users, 3)
    assert address in homes and address not in places(users)
    mend()
    keep_asking(world, users, 8)
    assert places(users) == homes


def test_a_gateway_that_says_it_is_fit_and_then_fails_its_client_is_tried_ever_less_often(boot):
    world = boot(gateways=3)
    user = world.user("ann").ready()
    [home] = places([user])
    number = [it.public for it in world.cluster.gateways].index(home)
    world.roles[f"gateway{number}"].commands.submit = lambda caller, request, respond: None
    began, waits = world.now, []
    while world.now < began + 60:
        sent = acked(world, user.send())
        waits.append(sent.acked_at - sent.began)
        world.run(0.2)
    assert 1 < sum(wait > 0.5 for wait in waits) < 8
    del world.roles[f"gateway{number}"].commands.submit
    keep_asking(world, [user], 45)
    assert places([user]) == [home]


def test_commands_and_queries_on_their_way_when_a_client_goes_back_keep_their_order(boot):
    world = boot(gateways=3, log_s=0.02)
    user = world.user("ann").ready()
    [home] = places([user])
    name = f"gateway{[it.public for it in world.cluster.gateways].index(home)}"
    for _ in range(3):
        world.kill(name)
        keep_asking(world, [user], 0.5)
        world.start(name)
        deadline = world.now + 10
        while places([user]) != [home] and world.now < deadline:
            user.send(), user.ask("probe")
            world.run(0.005)
        assert places([user]) == [home] and sum(not sent.index for sent in user.sent) > 1
        user.send()
        assert [outcome(world, sent).index for sent in user.sent] == list(range(1, len(user.sent) + 1))
        assert answered(world, user.ask()).reply.index == len(user.sent)
    assert all(asked.reply.complete for asked in user.asked)


def test_a_gateway_that_turns_one_command_away_keeps_its_client(boot):
    """One whose copy of the log is a moment behind the client's acks does that, which is likely just after a move."""
    world = boot(gateways=3)
    user = world.user("ann").ready()
    [home] = places([user])
    commands = world.roles[f"gateway{[it.public for it in world.cluster.gateways].index(home)}"].commands

    def behind(caller, request, respond):
        del commands.submit
        raise Unavailable("this gateway's log is behind")

    commands.submit = behind
    sent = acked(world, user.send())
    assert places([user]) == [home] and sent.acked_at - sent.began < 0.1
