"""The way from an ack to a saved step should lose no step, and wake agents seldom."""

from __future__ import annotations

from collections import Counter
from unittest.mock import Mock

import numpy as np
import pytest

from livesteer.model import bits
from livesteer.model.entries import Command, Entry, chain, genesis
from livesteer.rank.boundary.ballot import Ballot
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.ledger import Ledger
from livesteer.station.feed import BATCH_MAX, Feed
from livesteer.tree import outcomes
from livesteer.wire import codec, tree
from livesteer.wire.link import Link
from livesteer.wire.receipts import Receipt, Receipts
from tests.races.support import outcome
from tests.simulator.seams import watch
from tests.simulator.toy import REJECTED_EVERY, Toy


def chained(count, forked_at=0):
    digest, entries = genesis("run"), []
    for index in range(1, count + 1):
        body = codec.encode(Command("row#0", "other" if index == forked_at else "stir", {}))
        entries.append(Entry(index, body, digest := chain(digest, body)))
    return entries


def frontiers(holdings, forked_at=0):
    """After each ballot of two ranks, given how far each holds when it votes."""
    logs = chained(400), chained(400, forked_at)
    ledgers = [Ledger(0, genesis("run"), lambda index, blobs: True) for _ in logs]
    ballots, found = [Ballot(ledger, Alone()) for ledger in ledgers], []
    for haves in holdings:
        for ledger, log, have in zip(ledgers, logs, haves, strict=True):
            ledger.take(log[:have])
        for ballot in ballots:
            ballot.cast()
        votes = np.minimum(*[ballot.words for ballot in ballots])
        for ballot in ballots:
            ballot.words = votes.copy().data
            ballot.count()
        assert ballots[0].frontier == ballots[1].frontier
        found.append(ballots[0].frontier)
    return found


def test_what_any_rank_held_a_ballot_ago_applies_once_all_hold_it():
    assert frontiers([(0, 21), (26, 100), (100, 311), (200, 320), (250, 320)]) == [0, 26, 100, 100, 200]


@pytest.mark.parametrize("forked_at", range(1, 31))
def test_the_frontier_never_reaches_a_fork(forked_at):
    assert max(frontiers([(3, 10), (7, 12), (17, 14), (24, 30), (30, 30)], forked_at)) < forked_at


def test_a_trickle_of_commands_takes_no_word_from_an_agent_but_its_reports(boot):
    world, said = boot(step_s=0.08, unevenness=0), Counter()
    user = world.user("ann").ready()
    outcome(world, user.send())
    links = [world.roles[f"agent{number}"]._uplink.link for number in range(3)]
    with watch(Link, "send", before=lambda link, message, *_: said.update([type(message)] * (link in links))):
        found = [outcome(world, user.send(first=2, end=end)) for end in range(3, 9)]
    assert [(it.status, it.pieces) for it in found] == [("applied", count) for count in range(1, 7)]
    assert set(said) - {tree.Beat} == {tree.Report}


def test_a_check_that_raised_is_reported_with_its_text(boot):
    world = boot()
    user = world.user("ann").ready()
    found = [outcome(world, user.send("stir_checked")) for _ in range(REJECTED_EVERY)]
    assert [it.error for it in found if it.status != "applied"] == ["ValueError: patch 0 refuses"]


def test_receipts_that_overlap_are_not_added():
    def take(ranks, pieces):
        sums.take(Receipts(1, bits.pack(ranks), [Receipt(0, 7, 7, 99, 4, 0.4, "applied", True, pieces)]))
        added, total = sums.held[0, 7]
        return added, total.pieces

    sums = outcomes.ReceiptSums(Mock(attempt=1))
    given = [(0b001, 5), (0b010, 3), (0b010, 3), (0b110, 4), (0b111, 9)]
    assert [take(*it) for it in given] == [(0b001, 5), (0b011, 8), (0b011, 8), (0b011, 8), (0b111, 9)]


def test_a_frozen_agent_is_sent_only_a_batchs_worth_of_entries():
    feed, sent = Feed(), []
    agent, gateway = (Mock(send=send) for send in (sent.append, Mock()))
    feed.add_source(gateway)
    feed.want(agent, 0)
    for entry in chained(BATCH_MAX + 50):
        feed.take(gateway, tree.Entries(entry.index - 1, [entry]))
    assert [it.more for it in sent] == [True] * (BATCH_MAX - 1) + [False]
    feed.want(agent, BATCH_MAX)
    assert [entry.index for it in sent for entry in it.entries] == list(range(1, BATCH_MAX + 51))


@pytest.mark.parametrize(("cost_s", "batches"), [(0, [5]), (0.03, [2, 2, 1]), (0.1, [1] * 5)])
def test_a_reaction_follows_each_command_and_only_its_time_ends_a_batch(boot, cost_s, batches):
    class Reacting(Toy):
        def declare(self):
            super().declare()
            self.regrids = Counter()
            self.steering.react("regrid", self.regrid)

        def regrid(self):
            self.regrids[self.step] += 1
            self.process.sleep(cost_s)

    world = boot(toy=Reacting, step_s=0.5, unevenness=0)
    user = world.user("ann").ready()
    steps = Counter(outcome(world, sent).step for sent in [user.send("stir_last") for _ in range(5)])
    assert list(steps.values()) == batches and all(it.regrids == steps for it in world.job.ranks)
