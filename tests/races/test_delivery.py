"""The way from an ack to a saved step should lose no step, and wake agents seldom."""

from __future__ import annotations

from collections import Counter

import numpy as np
import pytest

from livesteer.agent.answers import Answerer
from livesteer.agent.staging import Stager
from livesteer.model.entries import Command, Entry, chain, genesis
from livesteer.rank.ballot import Ballot
from livesteer.rank.comm import Alone
from livesteer.rank.ledger import Ledger
from livesteer.tree import outcomes
from livesteer.wire import codec
from tests.races.support import outcome
from tests.simulator.seams import watch
from tests.simulator.toy import Toy


def chained(count, forked_at=0):
    digest, entries = genesis("run"), []
    for index in range(1, count + 1):
        body = codec.encode(Command("row#0", "other" if index == forked_at else "stir", {}))
        entries.append(Entry(index, body, digest := chain(digest, body)))
    return entries


def frontiers(holdings, forked_at=0):
    """After each ballot of two ranks, given how far each holds when it votes."""
    logs = chained(400), chained(400, forked_at)
    ledgers = [Ledger(0, genesis("run"), lambda blob: True) for _ in logs]
    ballots, found = [Ballot(ledger, Alone()) for ledger in ledgers], []
    for haves in holdings:
        for ledger, log, have in zip(ledgers, logs, haves, strict=True):
            ledger.take(log[:have])
        votes = np.minimum(*[ballot.cast() for ballot in ballots]).tolist()
        for ballot in ballots:
            ballot.count(votes)
        assert ballots[0].frontier == ballots[1].frontier
        found.append(ballots[0].frontier)
    return found


def test_what_any_rank_held_a_ballot_ago_applies_once_all_hold_it():
    assert frontiers([(0, 21), (26, 100), (100, 311), (200, 320), (250, 320)]) == [0, 26, 100, 100, 200]


@pytest.mark.parametrize("forked_at", range(1, 31))
def test_the_frontier_never_reaches_a_fork(forked_at):
    assert max(frontiers([(3, 10), (7, 12), (17, 14), (24, 30), (30, 30)], forked_at)) < forked_at


def test_a_burst_reaches_an_agent_on_shared_cores_as_one_message(boot):
    world, staged = boot(step_s=0.5, shared_cores=True, nodes=1, stations=1), []
    user = world.user("ann").ready()
    world.run(3)
    with watch(Stager, "stage", before=lambda _, entries: staged.append(len(entries))):
        for _ in range(3):
            sent = user.send()
            world.run(0.003)
        outcome(world, sent)
    assert staged == [3]


def test_one_gateway_asks_for_outcomes_however_many_have_clients_waiting(boot):
    world, asked = boot(gateways=3, step_s=0.5, nodes=1, stations=1), []
    users = [world.user(f"user{number}", (number,)).ready() for number in range(3)]
    with watch(Answerer, "answer", before=lambda _, ask: asked.append(ask.view)):
        steps = {outcome(world, sent).step for sent in [user.send() for user in users]}
    assert asked == [outcomes.PATH] * len(steps) and len(steps) < 3


@pytest.mark.parametrize(("per_step", "batches"), [(1, [1, 1, 1, 1, 1]), (3, [3, 2])])
def test_a_reaction_ends_the_steps_commands_once_it_has_run_often_enough(boot, per_step, batches):
    class Reacting(Toy):
        def declare(self):
            super().declare()
            self.steering.react("regrid", lambda: None, per_step=per_step)

    world = boot(toy=Reacting, step_s=0.5, unevenness=0)
    user = world.user("ann").ready()
    steps = Counter(outcome(world, sent).step for sent in [user.send("stir_last") for _ in range(5)])
    assert list(steps.values()) == batches
