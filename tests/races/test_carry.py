"""Small entries ride in the ballot, so a rank that voted early doesn't cost a command a step."""

from __future__ import annotations

from math import inf

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from livesteer.model.entries import Entry, chain, genesis, may_be_urgent
from livesteer.rank.boundary.ballot import CARRIED_WORDS_MAX, Ballot
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.ledger import Ledger, may_have_blobs
from livesteer.wire import codec
from tests.races.support import acked, outcome
from tests.simulator.toy import Toy

START = genesis("run")
# A body that seems to name an array, or to be urgent, is decoded, so it must be a real command. Those have own tests.
BYTES = st.binary(min_size=1, max_size=200).filter(lambda body: not (may_have_blobs(body) or may_be_urgent(body)))
BODIES = st.lists(BYTES | st.sampled_from([b"\xff" * 15, bytes(14)]), max_size=6)


def chained(bodies):
    digest = START
    return [Entry(index, body, digest := chain(digest, body)) for index, body in enumerate(bodies, 1)]


def vote(logs, room):
    """One ballot of ranks that hold these entries. Returns what each would then apply."""
    ledgers = [Ledger(0, START, lambda index, blobs: True) for _ in logs]
    ballots = [Ballot(ledger, Alone()) for ledger in ledgers]
    for ledger, ballot, log in zip(ledgers, ballots, logs, strict=True):
        assert ledger.take(log)
        ballot.carried = np.full(room, inf).data
        ballot.cast()
    votes = np.minimum.reduce([ballot.words for ballot in ballots])
    carried = np.minimum.reduce([ballot.carried for ballot in ballots])
    assert not np.isnan(carried).any()
    for ballot in ballots:
        ballot.words, ballot.carried = votes.data, carried.copy().data
        ballot.count()
        assert ballot.carried.tolist() == [inf] * room and ballot.frontier == ballots[0].frontier
    return [list(ledger.pending)[: ballots[0].frontier] for ledger in ledgers]


@given(BODIES, st.integers(0, 6))
def test_what_one_rank_holds_all_apply_whatever_its_bytes(bodies, held):
    log = chained(bodies)
    assert vote([[], log[:held], log], CARRIED_WORDS_MAX) == [log] * 3


@given(BODIES, BODIES, BODIES, st.integers(0, 70), st.booleans())
def test_ranks_with_different_entries_never_apply_them(common, one, other, room, some_rank_has_none):
    logs = [chained(common + one), chained(common + other), *[[]] * some_rank_has_none]
    first, *others = vote(logs, room)
    assert all(it == first for it in others)
    assert all(log[: len(first)] == first[: len(log)] for log in logs)


@pytest.mark.parametrize(
    "misfit",
    [
        bytes(3000),
        codec.encode({"key": "k", "name": "n", "args": {}, "blob": None}),
        codec.encode({"key": "k", "name": "n", "args": {"field": "blob"}}),
    ],
    ids=["large", "arrays", "a name like that of arrays"],
)
def test_a_large_entry_or_one_with_arrays_ends_what_is_carried(misfit):
    log = chained([b"small", misfit, b"small"])
    assert vote([[], log], CARRIED_WORDS_MAX) == [log[:1]] * 2
    assert vote([log, log], CARRIED_WORDS_MAX) == [log] * 2


@pytest.mark.parametrize("step_s", [0.025, 0.4])
def test_a_command_that_only_the_last_rank_has_applies_at_the_next_boundary(boot, step_s):
    class Uneven(Toy):
        def _advance(self):
            self.process.sleep(9 * self.shape.step_s * (self.rank == 1))
            super()._advance()

    world = boot(toy=Uneven, step_s=step_s / 10)
    user = world.user("ann").ready()
    world.run(10 * step_s)
    for _ in range(3):
        step = world.job.step
        world.until(lambda step=step: world.job.step > step, "no step has begun")
        world.run(step_s / 4)
        assert outcome(world, acked(world, user.send())).step == step + 1
