"""A client leaves a quiet gateway early if another is fit, and a false alarm costs little."""

from __future__ import annotations

from itertools import cycle
from random import Random
from unittest.mock import Mock, patch

import pytest

from livesteer.client.gateways import SILENCE_S
from livesteer.client.session import COPIES_MAX, COPIES_SHARE
from livesteer.gateway import Gateway
from livesteer.gateway.command_queue import CommandQueue
from livesteer.model.errors import Overloaded
from livesteer.wire import api
from tests.races.support import acked, answered
from tests.support import unmet
from tests.support.races.spreading import keep_asking, places


def in_use(world, user):
    [address] = places([user])
    return f"gateway{[it.public for it in world.cluster.gateways].index(address)}"


def served(world):
    counters = [role.counters for name, role in world.roles.items() if name.startswith("gateway")]
    return sum(it["queries_answered"] for it in counters)


def refuse(caller, query, respond):
    respond(api.Failure.of(query.id, Overloaded("busy", 0.1)))


def hold_up(world, name, seconds):
    world.scheduler.later(seconds, world.freeze(name))


def test_a_frozen_gateway_is_left_before_it_counts_as_silent(boot):
    world = boot(gateways=3)
    user = world.user("ann").ready()
    thaw = world.freeze(in_use(world, user))
    asked, sent = user.ask(), user.send()
    assert answered(world, asked).reply.complete and asked.finished - asked.began < 0.3
    assert acked(world, sent).acked_at - sent.began < 0.3
    thaw()


def test_only_a_few_queries_are_repeated_then_and_the_rest_once_it_does(boot):
    world = boot(gateways=3)
    user = world.user("ann").ready()
    thaw = world.freeze(in_use(world, user))
    waits = [answered(world, it).finished - it.began for it in [user.ask("probe") for _ in range(100)]]
    assert sum(wait < 0.3 for wait in waits) == COPIES_MAX and max(waits) < SILENCE_S + 0.15
    thaw()


@pytest.mark.parametrize("calm_s", [3, pytest.param(0, marks=unmet("bug 1522: such a gateway is left for 6 s"))])
def test_false_alarms_repeat_a_small_share_of_queries_and_the_client_goes_back(boot, calm_s):
    world = boot(gateways=3)
    user = world.user("ann").ready()
    home, moves = in_use(world, user), user.run.session.gateways.moves
    for _ in range(10):
        hold_up(world, home, 0.4)
        for _ in range(40):
            user.ask("probe")
        keep_asking(world, [user], 1)
        assert in_use(world, user) == home
        world.run(calm_s)
    assert user.run.session.gateways.moves == moves + 20
    assert 0 < served(world) - len(user.asked) <= COPIES_MAX + COPIES_SHARE * len(user.asked)


def test_a_gateway_that_is_held_up_every_second_is_left_until_that_ends(boot):
    world = boot(gateways=3)
    user = world.user("ann").ready()
    home, moves = in_use(world, user), user.run.session.gateways.moves
    for turn in range(10):
        hold_up(world, home, 0.4)
        for _ in range(40):
            user.ask("probe")
        keep_asking(world, [user], 1)
        assert turn < 3 or in_use(world, user) != home
    assert 0 < served(world) - len(user.asked) <= COPIES_MAX + COPIES_SHARE * len(user.asked)
    keep_asking(world, [user], 6)
    assert in_use(world, user) == home and user.run.session.gateways.moves <= moves + 8


def test_nobody_leaves_early_for_a_gateway_that_is_not_fit(boot, monkeypatch):
    world = boot(gateways=3)
    user = world.user("ann").ready()
    monkeypatch.setattr(Gateway, "fit", False)
    moves = user.run.session.gateways.moves
    hold_up(world, in_use(world, user), 0.5)
    assert answered(world, user.ask()).reply.complete
    world.run(1)
    assert user.run.session.gateways.moves == moves and served(world) == 1


def test_a_slow_and_uneven_link_moves_nobody_and_repeats_nothing(boot, monkeypatch):
    """The answers of other gateways often overtake those of the one in use."""
    world = boot(gateways=3)
    delays_s = cycle((0.06, 0.25, 0.22, 0.07, 0.06))
    monkeypatch.setattr(world.network, "delay", lambda *hosts: next(delays_s) if "ann" in hosts else 1e-3)
    user = world.user("ann").ready()
    keep_asking(world, [user], 3)
    world.run(1)
    gateways, before = user.run.session.gateways, served(world)
    moves, dials = gateways.moves, gateways.dials
    for _ in range(20):
        answered(world, user.ask())
    assert (gateways.moves, gateways.dials, served(world)) == (moves, dials, before + 20)


def test_a_client_that_has_just_been_refused_does_not_leave_early(boot):
    world = boot(gateways=3)
    user = world.user("ann").ready()
    home, moves = in_use(world, user), user.run.session.gateways.moves
    world.roles[home].queries.submit = refuse
    assert isinstance(answered(world, user.ask()).error, Overloaded)
    del world.roles[home].queries.submit
    hold_up(world, home, 0.5)
    assert answered(world, user.ask()).reply.complete
    assert user.run.session.gateways.moves == moves


def test_the_refusal_of_a_copy_does_not_end_a_query_that_its_first_gateway_then_answers(boot):
    world = boot(gateways=3)
    user = world.user("ann").ready()
    home, refusing = in_use(world, user), Mock(side_effect=refuse)
    for name in {"gateway0", "gateway1", "gateway2"} - {home}:
        world.roles[name].queries.submit = refusing
    hold_up(world, home, 0.45)
    assert answered(world, user.ask()).reply.complete and refusing.call_count == 1


@pytest.mark.parametrize("seed", range(3))
def test_commands_and_steps_keep_their_order_while_gateways_and_clients_hiccup(boot, seed):
    world, random = boot(gateways=3), Random(seed)
    users = [world.user(name).ready() for name in ("ann", "bo")]
    for _ in range(8):
        hold_up(world, in_use(world, random.choice(users)), seconds := random.uniform(0.2, 0.54))
        hold_up(world, random.choice(users).name, random.uniform(0, 0.4))
        for _ in range(int(seconds / 0.04) + 5):
            for user in users:
                user.send(), user.ask()
            world.run(0.04)
    world.run(5)
    assert sum(user.run.session.gateways.moves - 1 for user in users) > 6  # the first of each is its login
    for user in users:
        assert not [it.error for it in (*user.sent, *user.asked) if it.error]
        indices = [it.index for it in user.sent]
        assert indices == sorted(set(indices)) and {it.outcome.status for it in user.sent} == {"applied"}


def test_a_frozen_gateway_is_left_early_though_all_are_50_ms_away(boot, monkeypatch):
    world = boot(gateways=3)
    near = world.network.delay
    monkeypatch.setattr(world.network, "delay", lambda *ends: 0.025 if "far" in ends else near(*ends))
    user = world.user("far").ready()
    for _ in range(100):
        user.ask()
        world.run(0.05)
    world.freeze(first := in_use(world, user))
    user.ask()
    world.run(0.45)
    assert in_use(world, user) != first


def test_a_command_whose_copy_died_with_a_gateway_is_settled_though_the_others_have_no_room_for_it(boot):
    world = boot(gateways=3)
    user = world.user("ann").ready()
    acked(world, user.send())
    with patch.object(CommandQueue, "offer", lambda _, caller, request: request.refuse(Overloaded("no room", 0.1))):
        world.freeze(lost := in_use(world, user))
        doubted = user.send(timeout_s=3)
        world.run(0.05)
        world.kill(lost)
        world.start(lost)
        world.until(lambda: doubted.refused or doubted.index, "the command is still in doubt", 15)
    assert doubted.refused and isinstance(doubted.error, Overloaded)
