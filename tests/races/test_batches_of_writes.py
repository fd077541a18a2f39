"""A batch's writes share their reductions, and none leaves a fate open or ends the job."""

from __future__ import annotations

import asyncio
from contextlib import contextmanager
from functools import partial
from unittest.mock import patch

import numpy as np
import pytest

from livesteer import Param, Region
from livesteer.model.entries import Progress
from livesteer.rank.boundary import boundary
from livesteer.rank.commands import tentative
from livesteer.rank.commands.commands import Commands
from livesteer.wire import codec
from tests.races.support import steer
from tests.simulator.seams import watch
from tests.support import unmet
from tests.support.races.builtin_writes import Flats, add

WHOLE, LEFT, RIGHT = (0, 0, 8, 2), (0, 0, 2, 2), (4, 0, 8, 2)
# Only the last rank holds any of these.
WRITES = {"applied": (1, (6, 0, 7, 2)), "partial": (50, (7, 0, 8, 2)), "missed": (1, (7, 0, 7.1, 0.1))}


class Digging(Flats):
    may_stop = True

    def declare(self):
        super().declare()
        self.knobs = self.steering.parameters("knobs", effects=("turned",), gain=Param(1.0))
        self.steering.react("turned", lambda: 1 / self.knobs["gain"])
        self.steering._commands.targets["mud#0"].command(self._dig, name="dig")

    def _dig(self, target, region: Region, spade: int = 1) -> int:
        return (self.rank == region.bounds[0]) and 1 // spade


class Unhooked(Flats):
    def declare(self):
        super().declare()
        self.steering._commands.targets["mud#0"].on_edit = None


@pytest.fixture
def written(boot):
    def start(**shape):
        world = boot(**{"toy": Digging} | shape)
        user = world.user("ann").ready()
        add(user, 1, WHOLE)
        return world, user

    return start


@contextmanager
def collectives(world):
    """Gives a list of how many each batch has taken."""
    rank, counts = world.job.ranks[0], []

    def before(commands, *_):
        if commands is rank.steering._commands:
            counts.append(-rank.comm.calls)

    def after(commands, *_):
        if commands is rank.steering._commands:
            counts[-1] += rank.comm.calls

    with watch(Commands, "_run_batch", before=before, after=after):
        yield counts


def hold_and_send(world, user, statuses):
    """Returns the tickets, and the function that lets the ranks apply them together."""
    thaw = world.freeze("rank0")

    async def send(run):
        return await asyncio.gather(*[run["mud"].add("depth", WRITES[it][0], region=WRITES[it][1]) for it in statuses])

    tickets = user.call(send)
    world.run(0.1)
    return tickets, thaw


def statuses_of(user, tickets):
    return [user.call(lambda run, it=it: it.wait()).status for it in tickets]


@pytest.mark.parametrize("reduces", [True, False])
def test_a_write_or_a_reaction_takes_one_collective(written, reduces):
    world, user = written(reduces=reduces, like_mpi=True)
    steer(user, "knobs", "set", gain=2.0)
    with collectives(world) as counts:
        assert [add(user, *it).status for it in WRITES.values()] == list(WRITES)
        assert steer(user, "knobs", "set", gain=3.0).status == "applied"
    assert counts == [1] * 4
    assert world.job.ranks[-1].host["depth"].tolist() == [[2, 50]] * 2


@pytest.mark.parametrize("silent", [False, True])
def test_a_handler_takes_one_collective_and_has_the_fate_of_all_ranks(written, silent):
    world, user = written()
    if silent:
        world.kill("agent2")
    with collectives(world) as counts:
        statuses = [steer(user, "mud", "dig", region=(left, 0, 8, 2)).status for left in (2, 7.5)]
    assert statuses == ["applied", "missed"] and counts == [1, 1]


def test_the_job_outlives_a_handler_that_raises(written):
    _, user = written()
    statuses = [steer(user, "mud", "dig", region=(2, 0, 8, 2), spade=it).status for it in (1, 0, 1)]
    assert statuses == ["applied", "failed", "applied"]


def test_a_batch_takes_one_reduction_however_long_it_is(written):
    world, user = written(toy=Unhooked)
    tickets, thaw = hold_and_send(world, user, [*WRITES] * 4)
    with collectives(world) as counts:
        thaw()
        assert statuses_of(user, tickets) == [*WRITES] * 4
    assert len(counts) <= 3 and max(counts) == 1


def together(world, user, *adds):
    """Has the ranks apply these in one batch. Returns their statuses, and how many collectives that took."""
    first = world.job.ranks[0].steering.index
    decide = boundary.decide

    def hold(situation, rhythm, ledger, frontier, *rest):
        return decide(situation, rhythm, ledger, ledger.applied if frontier < first + len(adds) else frontier, *rest)

    def send(run, it):
        return run["mud"].dig(region=WHOLE) if it == "dig" else run["mud"].add("depth", it[0], region=it[1])

    with patch.object(boundary, "decide", hold), collectives(world) as counts:
        return statuses_of(user, [user.call(partial(send, it=it)) for it in adds]), counts


def depths(world):
    return [it.host["depth"].mean() for it in world.job.ranks]


@pytest.mark.parametrize("reduces", [True, False])
def test_writes_in_a_row_share_one_vote_though_the_mesh_has_an_on_edit(written, reduces):
    world, user = written(reduces=reduces)
    assert together(world, user, *[*WRITES.values()] * 3) == ([*WRITES] * 3, [1])
    assert world.job.ranks[-1].host["depth"].tolist() == [[4, 50]] * 2


@unmet("bug 1230: a rank learns only in apply that it can't write")
def test_a_batch_of_writes_takes_no_reduction(written):
    world, user = written(toy=Unhooked)
    assert together(world, user, *WRITES.values())[1] == [0]


def test_the_ranks_compare_no_clocks_after_a_batchs_last_handler(written):
    world, user = written()
    steer(user, "mud", "dig", region=WHOLE)
    assert together(world, user, "dig", (1, WHOLE), (1, WHOLE)) == (["applied"] * 3, [2])


def test_writes_that_share_a_vote_with_a_rejected_one_apply_once(written, monkeypatch):
    world, user = written()
    monkeypatch.setattr(Flats, "refusing", 1)
    statuses, _ = together(world, user, (1, LEFT), (2, WHOLE), (4, LEFT), (8, RIGHT), (16, WHOLE))
    assert statuses == ["applied", "rejected", "applied", "applied", "rejected"]
    assert depths(world) == [6, 1, 9, 9]


def test_writes_that_share_a_vote_are_rejected_if_an_array_no_longer_fits(written):
    world, user = written()
    world.job.ranks[1].host["depth"] = np.zeros((3, 3))
    assert together(world, user, (1, WHOLE), (2, LEFT), (4, WHOLE))[0] == ["rejected", "applied", "rejected"]
    assert not world.job.refusal and depths(world) == [3, 0, 1, 1]


def test_writes_too_large_to_keep_apply_one_by_one(written, monkeypatch):
    world, user = written()
    monkeypatch.setattr(tentative, "_BYTES_MAX", 1)
    assert together(world, user, (1, LEFT), (2, WHOLE), (4, RIGHT)) == (["applied"] * 3, [3])
    assert depths(world) == [4, 3, 7, 7]


def test_on_edit_sees_each_writes_index_and_the_writes_before_it(written):
    world, user = written()
    rank, seen = world.job.ranks[0], []
    rank.steering._commands.targets["mud#0"].on_edit = lambda *_: seen.append((rank.steering.index, depths(world)[0]))
    together(world, user, (1, LEFT), (2, LEFT), (4, LEFT))
    assert seen == [(2, 1), (3, 2), (4, 4)]


def test_each_write_of_a_batch_is_rejected_whole_if_on_edit_raises(written, monkeypatch):
    world, user = written(toy=Flats)
    monkeypatch.setattr(Flats, "refusing", 1)
    tickets, thaw = hold_and_send(world, user, ["applied"] * 8)
    tickets.append(user.call(lambda run: run["mud"].add("depth", 1, region=WHOLE)))
    thaw()
    assert statuses_of(user, tickets) == ["applied"] * 8 + ["rejected"]
    assert (world.job.ranks[0].host["depth"] == 1).all()


@pytest.mark.parametrize("reduces", [True, False])
@pytest.mark.parametrize("rounds", [1, 32])
@pytest.mark.parametrize("toy", [Digging, Unhooked])
def test_fates_are_right_while_the_node_that_writes_is_silent(written, toy, reduces, rounds):
    world, user = written(toy=toy, reduces=reduces)
    tickets, thaw = hold_and_send(world, user, [*WRITES] * rounds)
    world.kill("agent2")
    thaw()
    assert statuses_of(user, tickets) == [*WRITES] * rounds
    assert user.call(lambda run: tickets[0].wait()).pieces is None


@pytest.mark.parametrize("toy", [Digging, Unhooked])
def test_a_checkpoint_before_the_next_ballot_has_the_fates(written, toy):
    world, user = written(toy=toy, checkpoint_every=1)
    _, thaw = hold_and_send(world, user, WRITES)
    world.kill("gateway0")
    thaw()
    world.run(1)
    saved = [codec.decoder(Progress).decode(it.steering) for it in world.job.checkpoints]
    assert saved[-1].index == 4
    for progress in saved:
        assert [it.status for it in progress.outcomes] == ["applied", *WRITES][: progress.index]


def test_a_field_that_has_never_taken_a_write_still_rejects_it(boot, monkeypatch):
    monkeypatch.setattr(Flats, "refusing", 1)
    world = boot(toy=Digging)
    user = world.user("ann").ready()
    assert add(user, *WRITES["missed"]).status == "missed"
    assert [add(user, 1, WHOLE).status for _ in range(2)] == ["rejected"] * 2


def test_a_write_to_an_array_that_no_longer_fits_is_rejected_on_all_ranks(written):
    world, user = written()
    world.job.ranks[1].host["depth"] = np.zeros((3, 3))
    assert add(user, 1, WHOLE).status == "rejected"
    assert not world.job.refusal and (world.job.ranks[0].host["depth"] == 1).all()


@pytest.mark.parametrize("shape", [{}, {"step_s": 0.001}, {"reduces": False}], ids=str)
def test_a_checkpoint_that_only_one_rank_takes_together_is_refused_on_all(boot, shape):
    class SavingAlone(Digging):
        def _advance(self):
            super()._advance()
            if self.rank == 0 and self.step >= self.job.last_step - 50:
                self.steering.checkpoint(together=True)

    world = boot(toy=SavingAlone, **shape)
    world.job.last_step = world.job.step + 300
    world.until(lambda: all(it.phase == "ended" for it in world.job.ranks), "some rank has not been refused", 30)
    assert "call checkpoint(together=True) on all ranks" in world.job.refusal


def test_last_on_one_rank_is_refused_at_a_step_that_has_a_write(written):
    class EndingAlone(Digging):
        def _is_last(self):
            return self.rank == 0 and self.step >= self.job.last_step - 50

    world, user = written(toy=EndingAlone)
    step = world.job.step + 100
    world.job.last_step = step + 50
    user.call(lambda run: run.schedule("mud", "add", {"field": "depth", "value": 1}, at_step=step))
    world.until(lambda: all(it.phase == "ended" for it in world.job.ranks), "some rank has not been refused", 30)
    assert f"some ranks have passed last=True at step {step}" in world.job.refusal
