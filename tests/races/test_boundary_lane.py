"""The ways in which answers from the ranks' live arrays could be late, wrong or harmful."""

from __future__ import annotations

import errno
from collections import Counter, defaultdict
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

import livesteer
from livesteer.agent import Agent
from livesteer.agent.wariness import Wariness
from livesteer.frames import outbox
from livesteer.frames.board import Board
from livesteer.frames.outbox import Outbox
from livesteer.model import outlines
from livesteer.rank.boundary import lane as rank_lane
from livesteer.views import batch as batches
from tests.races.support import answered, outcome
from tests.simulator.seams import watch, watch_questions
from tests.simulator.toy import PATCHES, InPlace, Lazy, Toy


@pytest.fixture
def start(boot):
    """A world in the boundary lane, and a user that has had an answer."""

    def start(lane="boundary", **shape):
        world = boot(lane=lane, **shape)
        user = world.user("ann").ready()
        answered(world, user.ask("sum"))
        world.run(1)
        return world, user

    return start


def steps_waited(world, asked):
    assert answered(world, asked).reply.complete, asked
    return (asked.finished - asked.began) / world.shape.step_s


def patch_of(world, node):
    """One that is on this node, in a world where none moves."""
    return next(patch for patch, rank in enumerate(world.job.owners(0)) if world.job.nodes[rank] == node)


def counted(world, name):
    return sum(role.counters[name] for key, role in world.roles.items() if key.startswith("gateway"))


@pytest.mark.parametrize("step_s", [0.15, 1.0])
@pytest.mark.parametrize("hurt", ["freeze", "kill"])
def test_a_lost_agent_delays_the_other_nodes_queries_by_one_step_and_only_once(start, hurt, step_s):
    world, user = start(step_s=step_s, unevenness=0, move_every=10**6, stations=1)
    patch, thaw = patch_of(world, "node0"), getattr(world, hurt)("agent1")
    assert steps_waited(world, user.ask("probe", patch)) < 2.2
    assert max(steps_waited(world, user.ask("probe", patch)) for _ in range(8)) < 1.2
    thaw() if thaw else world.start("agent1")
    assert answered(world, user.ask("sum")).reply.complete


def test_a_batch_that_reaches_a_node_late_is_never_answered_there_and_its_query_is_asked_again_whole(start):
    world, user = start()
    steps = defaultdict(set)  # at which each question was answered

    def note(board, found):
        for number in batches.numbers(found[2]):
            steps[number].add(next(it.step for it in world.job.ranks if it.process is world.scheduler.running))

    with watch_questions(note):
        thaw, asked = world.freeze("agent1"), user.ask("sum")
        world.run(0.4)
        assert not asked.finished and len(steps) == 1
        thaw()
        assert answered(world, asked).reply.complete
        world.run(0.3)
    assert "batch missed" in world.marks and [len(it) for it in steps.values()] == [1, 1]


@pytest.mark.parametrize("lasting", [False, True])
def test_a_rank_with_no_room_for_its_answers_says_so(start, monkeypatch, lasting):
    world, user = start(move_every=10**6)
    box = world.job.ranks[1].steering._boundary.presenter.node.outbox
    monkeypatch.setattr(box, "memory", box.memory[: outbox._HEAD_BYTES])
    monkeypatch.setattr(box, "grow", lambda size: None)
    asked = user.ask("sum", timeout_s=2)
    world.run(0.12)
    if not lasting:
        monkeypatch.undo()
    reply = answered(world, asked).reply
    assert counted(world, "queries_retried") and asked.finished - asked.began < 1.5
    assert [gap.ranks for gap in reply.missing] in ([], [[1]] * lasting)


def test_ranks_stop_answering_into_an_outbox_that_nobody_empties_and_go_on_when_somebody_does(start):
    world, user = start(step_s=0.02, move_every=10**6)
    world.kill("agent1")
    for _ in range(100):
        assert steps_waited(world, user.ask("probe", patch_of(world, "node0"))) < 10
    world.start("agent1")
    assert answered(world, user.ask("sum")).reply.complete


def test_a_node_that_is_always_late_for_the_boundary_still_gives_whole_answers(start):
    world, user = start(stations=1)
    world.network.slow["node1"] = 0.12
    assert all(answered(world, user.ask("sum")).reply.complete for _ in range(8))


@pytest.mark.parametrize("put_back_s", [0, 3600])
def test_a_gateway_that_restarts_takes_no_answer_to_its_earlier_life_and_is_served_at_once(start, put_back_s):
    world, user = start(step_s=0.3, unevenness=0)
    before = user.ask("sum", 0, 3)
    world.until(lambda: world.roles["gateway0"].tallies._at_boundary, "nothing is sent")
    world.run(0.005)
    world.kill("gateway0")
    world.epoch_s -= put_back_s
    world.start("gateway0")
    after = world.user("bo").ready().ask("sum", 5, 9)
    assert steps_waited(world, after) < 2.5 and steps_waited(world, before) < 5


def test_a_gateway_whose_numbers_repeat_exactly_takes_no_answer_to_its_earlier_life(start, monkeypatch):
    monkeypatch.setattr("livesteer.gateway.tallies.Tallies.follow", lambda *_: None)
    world, _ = start(step_s=1.0, unevenness=0)

    def restart_and_ask(name, first, end):
        world.kill("gateway0")
        world.start("gateway0")
        user, tallies = world.user(name).ready(), world.roles["gateway0"].tallies
        tallies._boundary_number, asked = 1 << 52, user.ask("sum", first, end)
        world.until(lambda: tallies._at_boundary, "nothing is sent")
        world.run(0.005)
        return asked

    step = world.job.step
    world.until(lambda: world.job.step > step, "no step ends")
    world.run(0.01)
    both = restart_and_ask("bo", 0, 6), restart_and_ask("cy", 6, 12)
    assert all(answered(world, asked).reply.complete for asked in both)


def test_a_batch_that_no_node_has_staged_is_sent_again(start, monkeypatch):
    world, user = start()
    monkeypatch.setattr(Board, "stage", lambda *_: None)
    asked = user.ask("sum", timeout_s=10)
    world.run(0.2)
    monkeypatch.undo()
    assert answered(world, asked).reply.complete and asked.finished - asked.began < 4


def test_each_of_several_gateways_is_answered_within_a_step_though_one_reaches_only_some_nodes(start):
    world, _ = start(gateways=3, unevenness=0, step_s=0.2)
    users = [world.user(f"user{number}", (number,)).ready() for number in range(3)]
    mend, held = world.cut("gateway2", "station0"), users[2].ask("sum")
    for turn in range(6):
        both = [user.ask("sum", turn, 7 + number) for number, user in enumerate(users[:2])]
        assert max(steps_waited(world, asked) for asked in both) < 1.2
        assert both[0].reply.step == both[1].reply.step
    mend()
    assert answered(world, held).reply


@pytest.mark.parametrize(("overlaps", "like_mpi"), [(False, False), (True, False), (True, True)])
def test_ranks_with_no_reduction_drift_and_skip_step_numbers_and_still_answer_at_one_step(start, overlaps, like_mpi):
    class Skipping(Toy):
        def _advance(self):
            self.step += self.step % 3 * (self.job.last_step > 1 << 50)
            super()._advance()

    world, user = start(toy=Skipping, reduces=False, overlaps=overlaps, like_mpi=like_mpi, unevenness=0.9)
    for turn in range(12):
        user.send()
        assert steps_waited(world, user.ask("sum", turn % 4)) < (2 * 65 if like_mpi else 40)  # two ballots
    assert counted(world, "batches_for_ranks") >= 12 and not counted(world, "queries_retried")


@pytest.mark.parametrize("step_s", [0.001, 0.05])
def test_a_solver_that_binds_only_when_the_library_is_looking_is_asked_to_on_all_ranks(start, step_s):
    looks = defaultdict(set)

    class Watched(Lazy):
        def between_steps(self):
            super().between_steps()
            looks[self.step].add(self.looking)

    world, user = start(toy=Watched, step_s=step_s, cpu_s=2e-5, checkpoint_every=10**6)
    for _ in range(5):
        assert looks[answered(world, user.ask("sum")).reply.step] == {True}
        world.run(6 * step_s)
    kinds = Counter(map(frozenset, looks.values()))
    assert kinds.keys() == {frozenset([True]), frozenset([False])} and kinds[frozenset([False])] > len(looks) / 2


class Nested(Toy):
    """Rank 0 has the coarse level, with poison under a fine patch that rank 1 moves about."""

    def declare(self):
        super().declare()
        shape = {"domain": (0, 0, 4, 4), "cells": (4, 4), "levels": 2, "nested": True}
        self.nest = self.steering.mesh("nest", fields={"heat": "K"}, **shape)

    def between_steps(self):
        x = self.step // self.shape.move_every % 4
        if self.rank == 0:
            self.nest.set_layout(0, (0, 0), (4, 4))
            self.heat = np.ones((4, 4))
            self.nest["heat"] = lambda: self.heat
            self.heat[0, x] = 1e30
        elif self.rank == 1:
            self.nest.set_layout(1, (2 * x, 0), (2 * x + 2, 2))
            self.heat = np.full((2, 2), 2.0 + self.step)
            self.nest["heat"] = lambda: self.heat


@pytest.mark.parametrize("move_every", [1, 3, 1000])
def test_a_second_round_on_a_nested_mesh_is_right_though_the_levels_move_between_rounds(start, move_every):
    world, user = start(toy=Nested, move_every=move_every)
    replies = []

    async def ask():
        hottest, total = await user.run.query_all([("nest", view, {"field": "heat"}) for view in ("max", "sum")])
        replies.append((hottest.value - hottest.step, total.value - hottest.step))

    for _ in range(60):  # equal queries, so that some share a first round and some meet a second
        user.process.create_task(ask())
        world.run(0.013)
    world.until(lambda: len(replies) == 60, "a query has been forgotten", 2)
    assert set(replies) == {(2.0, 17.0)}
    assert bool(counted(world, "batches_for_agents")) == (move_every == 1) or move_every == 3


def test_a_builtin_view_is_not_blamed_when_nodes_that_come_and_go_use_up_its_rounds(start, monkeypatch):
    _, user = start("", toy=Nested)
    revise, spoilt = outlines.revise, iter([None] * 6)  # each change of who is silent spoils a guess
    monkeypatch.setattr(outlines, "revise", lambda spec, guess, *rest: revise(spec, next(spoilt, guess), *rest))
    reply = user.call(lambda run: run["nest"].max("heat"))
    assert reply.value == reply.step + 2


def refuse(level):
    raise ZeroDivisionError("dry")


def leave(level):
    raise SystemExit(3)


def scribble(level):
    level[...] = -1
    return level


def overflow(level):
    return np.exp(level + 1e4) * 0


class Deriving(Toy):
    def declare(self):
        super().declare()
        derived = partial(livesteer.Field, inputs=("level",))
        fields = {
            it.__name__: derived(derive=f"{__name__}:{it.__name__}") for it in (refuse, leave, scribble, overflow)
        }
        self.cell = self.steering.mesh("cell", domain=(0, 0, 1, 1), cells=(2, 2), fields={"level": "m", **fields})
        self.level = np.full((2, 2), 5.0)
        if self.rank == 0:
            self.cell.set_layout(0, (0, 0), (2, 2))
            self.cell["level"] = lambda: self.level


@pytest.mark.parametrize("view", ["max", "sum", "window"])
def test_a_derived_field_that_raises_exits_writes_or_overflows_harms_no_rank_and_no_other_query(start, view):
    world, user = start(toy=Deriving)
    with np.errstate(all="raise"):
        for field, text in (("refuse", "ZeroDivisionError: dry"), ("leave", "SystemExit")):
            beside = user.ask("sum")
            with pytest.raises(livesteer.BadRequest, match=text):
                user.call(lambda run, field=field: run["cell"].query(view, field))
            assert answered(world, beside).reply.complete
        for field in ("scribble", "overflow"):
            assert user.call(lambda run, field=field: run["cell"].query(view, field)).complete
    assert (world.job.ranks[0].level == 5).all() and not counted(world, "batches_for_agents")


@pytest.mark.parametrize("wary", [True, False])
def test_a_query_costlier_than_a_steps_grant_is_answered_at_one_boundary_and_paid_off(start, monkeypatch, wary):
    """It may be asked again only if a boundary fell between its arrivals at two nodes, which wary nodes rule out."""
    late = set()

    def toil(board, found):
        world.scheduler.running.cpu_s += 0.03 * bool(found[2])

    def note_late(board, _, asked, *rest):
        late.update([last for gateway, _, last in asked if last > board.staged()[gateway]])

    if wary:
        monkeypatch.setattr(Wariness, "hear", lambda *_: True)
    world, user = start(unevenness=0)
    world.answer_s, began = 0.03, world.now
    with watch_questions(toil), watch(rank_lane, "answer_staged", before=note_late):
        waits = [steps_waited(world, user.ask("sum", turn % 5, timeout_s=20)) for turn in range(10)]
    assert waits[0] < 1.2 and counted(world, "queries_retried") == len(late) <= (0 if wary else 1)
    assert 8 * 0.03 / (world.now - began) < 0.05


@pytest.mark.parametrize("toy", [Toy, Lazy, InPlace])
def test_no_client_goes_back_or_waits_long_when_the_lane_changes(start, toy):
    world, user = start("both", toy=toy)
    for turn in range(80):
        if not turn % 5:
            outcome(world, user.send())
        assert steps_waited(world, user.ask_all(("sum", "probe"), turn % 6, PATCHES)) < 4
        assert user.asked[-1].reply.step >= world.job.step - 2
        world.run(0.02)
    assert min(counted(world, f"batches_for_{it}") for it in ("agents", "ranks")) > 15


@pytest.mark.parametrize("lane", ["boundary", "both"])
@pytest.mark.parametrize("every", [1, 4])
def test_a_subscription_gets_each_step_that_it_wants_up_to_the_last(start, lane, every):
    world, user = start(lane, unevenness=0.1)
    world.scheduler.later(3, world.job.end)

    async def follow(run):
        return [(it.step, it.skipped) async for it in run["row"].subscribe("sum", "level", every=every)]

    steps, skipped = zip(*user.call(follow), strict=True)
    gaps = np.diff(steps)[:-1]
    assert steps[-1] == world.job.last_step and min(gaps) == every
    assert sum(gaps == every) >= 0.85 * len(gaps) and sum(skipped) <= 3


def test_ranks_that_have_had_no_shared_memory_join_in_once_there_is_room(boot, monkeypatch):
    def full(*_, **__):
        raise OSError(errno.ENOSPC, "No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr(Outbox, "_map", full)
        world = boot(lane="boundary")
        world.run(0.3)
    assert answered(world, world.user("ann").ready().ask("sum")).reply.complete


def test_more_questions_than_the_board_holds_are_spread_over_several_boundaries(start):
    world, user = start()
    turns, replies = np.linspace(0, 2 * np.pi, 1500, endpoint=False), []

    async def ask(number):
        outline = np.column_stack([6 + (5 + number / 100) * np.cos(turns), 0.5 + 0.45 * np.sin(turns)])
        region = {"type": "Polygon", "coordinates": [[*outline.tolist(), outline[0].tolist()]]}
        replies.append(await user.run["row"].max("level", region=region))

    for number in range(30):
        user.process.create_task(ask(number))
    world.until(lambda: len(replies) == 30, "some queries have no answer", 1)
    assert not counted(world, "queries_retried") and not counted(world, "batches_for_agents")


def test_a_steady_trickle_through_a_very_long_step_is_all_answered_at_its_end(boot):
    world = boot(lane="boundary", step_s=5.0, unevenness=0, nodes=1, ranks=1, stations=1)
    world.job.ranks[0].shape = replace(world.shape, step_s=80.0)
    user = world.user("ann").ready()
    world.run(85 * 6)
    step = world.job.step
    world.until(lambda: world.job.step > step, "no step ends", 81)
    replies = []

    async def ask(user, x):
        replies.append(await user.run["row"].probe("level", at=(x, 0.5), timeout=200))

    world.run(40)
    users = [user, world.user("bo").ready()]
    for number in range(1200):
        user = users[number % 2]
        user.process.create_task(ask(user, number / 100))
        world.run(0.032)
    world.run(2)
    assert len(replies) == 1200 and not counted(world, "queries_retried")


def test_replies_that_are_waited_for_leave_room_for_requests_on_every_connection(start):
    world, _ = start()
    users, thaw = [world.user(f"user{number}").ready() for number in range(12)], world.freeze("rank1")
    for number in range(600):
        user = users[number % len(users)]
        user.process.create_task(user.run["row"].layout(limit=4000 - number))
        world.run(0.0005)
    world.run(0.05)
    assert world.roles["gateway0"].queries.any_waiting
    assert world.user("newcomer").call(lambda run: run.history()) == []
    assert all(user.call(lambda run: run.status()) for user in users)
    thaw()


def test_most_steps_need_none_of_an_agents_python(start):
    world, user = start(step_s=0.025, unevenness=0, splitting=0)
    calls, first = [], world.job.ranks[0].step
    with (
        watch(Agent, "_look", before=lambda *_, **__: calls.append(1)),
        watch(Agent, "_take_batch", before=lambda *_, **__: calls.append(1)),
    ):
        asked = []
        for _ in range(300):
            asked.append(user.ask("sum"))
            world.run(0.01)
    assert all(answered(world, it).reply.complete for it in asked)
    assert len(calls) < 0.3 * (world.job.ranks[0].step - first) * world.shape.nodes
