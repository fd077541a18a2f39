"""Queries that cost far more than their plans guess, on virtual time."""

from __future__ import annotations

import asyncio
import contextlib
import math
from unittest.mock import patch

import numpy as np
import pytest

from livesteer.agent.answers import Answerer
from livesteer.agent.slow_views import Worker
from livesteer.front import tokens
from livesteer.gateway.run_state import RunState
from livesteer.gateway.tallies import Tallies
from livesteer.model.errors import Overloaded, SteeringError
from livesteer.rank.boundary import lane
from livesteer.views import batch
from tests.races.support import answered
from tests.simulator.toy import Toy


class Dotted(Toy):
    def declare(self):
        super().declare()
        for name in ("gauges", "particles"):
            points = self.steering.points(name, domain=(0, 0, 1, 1), fields={"depth": "m"})
            points.set_rows([self.rank], [(0.5, 0.5)])
            self.__dict__[name] = np.ones(1)
            points["depth"] = lambda array=self.__dict__[name]: array


@pytest.fixture
def expensive(boot):
    """Boots a run whose ranks take so long to answer a query of the particles. `ran` has each boundary's count."""

    def start(cost_s, **shape):
        world = boot(toy=Dotted, lane="boundary", nodes=1, ranks=1, stations=1, step_s=0.025, **shape)
        world.ran, slow, split, pack = [], set(), batch.split, batch.pack

        def noted(number, key, *args):
            slow.update([number] * ("particles" in key))
            return pack(number, key, *args)

        def answer(board, outbox, asked, *args):
            for batches in asked:
                if numbers := slow.intersection(batch.numbers(board.questions(*batches)[2])):
                    world.ran.append(len(numbers))
                    world.scheduler.running.cpu_s += cost_s * len(numbers)
                    world.scheduler.running.sleep(cost_s * len(numbers))
                batch.answer_staged(board, outbox, [batches], *args)
            return math.inf  # All of that is marginal.

        def priced(answers):
            found = split(answers)
            for number in found.keys() & slow:
                found[number].cost_s = cost_s
            return found

        world.enter_context(patch.object(lane, "answer_staged", answer))
        world.enter_context(patch.multiple(batch, split=priced, pack=noted))
        counts = {"gauges": 10, "particles": 10**7}
        world.enter_context(patch.object(RunState, "counts", lambda _: (counts, 0)))
        world.run(2)
        return world

    return start


def keep_asking(user, name, limit=0.0, timeout_s=10.0):
    """Returns the list of replies, which grows."""
    replies = []

    async def ask():
        while True:
            with contextlib.suppress(SteeringError):
                replies.append(await user.run[name].sum("depth", where=f"depth > {limit}", timeout=timeout_s))
                continue
            await asyncio.sleep(0.05)  # A refusal comes at once, and on virtual time a loop of those would never end.

    user.ready().process.create_task(ask())
    return replies


def test_a_query_that_stalls_the_ranks_is_run_once_and_paid_off_before_the_next(expensive):
    world = expensive(3.5)
    replies = keep_asking(world.user("ann"), "particles")
    world.run(60)
    assert world.ran == [1] and len(replies) == 1
    world.run(60)
    assert world.ran == [1, 1] and len(replies) == 2


def test_one_that_outlasts_its_timeout_is_not_tried_again_until_it_is_paid_off(expensive):
    world = expensive(3.5)
    keep_asking(world.user("ann"), "particles", timeout_s=2)
    world.run(20)
    bob = world.user("bob", token=tokens.issue(world.folder, "bob", can_steer=False))
    assert bob.call(lambda run: run["gauges"].sum("depth")).value == 1
    world.run(40)
    assert world.ran == [1]


@pytest.mark.parametrize("restarts", [0, 3])
def test_a_first_burst_is_spread_over_boundaries_also_after_a_gateway_restarts(expensive, restarts):
    world, began = expensive(0.03), 2.0
    replies = [keep_asking(world.user(f"user{number}"), "particles", number / 100) for number in range(20)]
    for _ in range(restarts):
        world.run(5)
        world.kill("gateway0")
        world.start("gateway0")
    world.run(10)
    assert max(world.ran) == 1 and sum(map(len, replies)) > 5
    assert 0.03 * sum(world.ran) < 0.05 * (world.now - began) + 0.1


def test_a_few_points_can_be_read_by_the_user_whose_query_is_being_paid_off(expensive):
    user = expensive(1.0).user("ann")
    user.call(lambda run: run["particles"].sum("depth"))
    assert user.call(lambda run: run["gauges"].sum("depth", timeout=1)).value == 1


def test_a_small_object_does_not_set_the_price_of_a_large_one(expensive):
    world = expensive(0.5)
    gauges = keep_asking(world.user("ann"), "gauges")
    world.run(1)
    particles = keep_asking(world.user("bob"), "particles")
    world.run(60)
    assert 1 <= len(particles) == sum(world.ran) <= 0.05 * 60 / 0.5 and len(gauges) > 600


def test_a_long_step_does_not_lift_the_budget_nor_shut_its_inspection_out(boot):
    class Lingering(Toy):
        def between_steps(self):
            self.process.sleep(20 * (self.step == 60))

    world = boot(toy=Lingering, nodes=1, ranks=1, stations=1, shared_cores=True)
    user, world.answer_s = world.user("ann").ready(), 0.005
    world.until(lambda: world.roles["gateway0"].run_state.stuck, "the long step has not been noticed")
    began, served = world.now, 0
    while world.now < began + 10:
        with contextlib.suppress(Overloaded):
            served += user.call(lambda run: run["row"].sum("level", last_kept=True)).complete
    assert not world.roles["agent0"].meter.free
    assert 0.01 * 10 < served * 0.005 < 0.05 * 10


@pytest.mark.parametrize("killed", [False, True])
def test_a_query_for_a_boundary_that_never_comes_is_answered_from_the_kept_step(boot, killed):
    world = boot(lane="boundary")
    world.run(2)
    thaw = world.job.kill() if killed else world.freeze("rank0")
    asked = answered(world, world.user("ann").ready().ask("sum"))
    assert asked.reply.complete and "answered while stuck" in world.marks
    if thaw:
        thaw()


@pytest.mark.parametrize("has_seen_more", [False, True])
def test_a_query_that_only_some_ranks_answer_before_a_hang_goes_to_the_kept_step_if_that_will_do(boot, has_seen_more):
    world = boot(lane="boundary")
    world.run(2)
    user = world.user("ann").ready()
    step = answered(world, (user if has_seen_more else world.user("bob").ready()).ask("sum")).reply.step
    answer, thaws = lane.Lane.answer, []

    def hang_another(*args, **named):
        if not thaws:
            thaws.append(world.freeze("rank1"))
        return answer(*args, **named)

    with patch.object(lane.Lane, "answer", hang_another):
        asked = answered(world, user.ask("sum", timeout_s=8.0))
    if has_seen_more:
        assert not asked.reply.complete and asked.reply.step > step
    else:
        assert asked.reply.complete and asked.reply.step <= step and asked.finished < asked.began + 3
    thaws[0]()


def test_a_view_that_has_run_for_long_keeps_its_frame_for_as_long_as_its_agent_may_be_silent(boot):
    world, jobs = boot(nodes=1, ranks=1, stations=1), []
    user = world.user("ann").ready()
    with patch.object(Worker, "run", lambda _, job: jobs.append(job)):
        asked = user.ask("census")
        world.run(1)
        assert max(world.roles["agent0"].frames.readers[0].control.pins) > world.now + world.cluster.silence_s
        world.processes["agent0"].call_soon(jobs[0])
        assert answered(world, asked).reply.complete and len(jobs) == 1


@pytest.mark.parametrize(
    ("users", "timeout_s", "mute"), [(3, 10, False), (8, 10, False), (8, 0.25, False), (8, 10, True)]
)
def test_views_that_turn_slow_stop_no_small_query_and_are_held_to_the_budget(boot, users, timeout_s, mute):
    """Each user's view has been timed as cheap. With the short timeout, no answer ever says that it is not.

    A view that holds the interpreter's lock keeps its agent `mute`, so its query seems stranded.
    """
    world, read, ran = boot(nodes=1, ranks=1, stations=1, shared_cores=True, step_s=0.025), Answerer.read, []
    viewers = [world.user(f"u{it}", token=tokens.issue(world.folder, f"u{it}", False)).ready() for it in range(users)]
    prober = world.user("ann").ready()
    for user in viewers:
        user.call(lambda run: run["row"].census())

    slow, split = set(), batch.split

    def priced(answers):
        found = split(answers)
        for number in found.keys() & slow:
            found[number].cost_s = 0.3
        return found

    def slowly(asked, frame, pause, *args):
        if asked.ask:
            slow.update(batch.numbers(asked.questions))
            ran.append(world.now)
            world.scheduler.running.cpu_s += 0.3
            pause()
        return read(asked, frame, pause, *args)

    async def view(user, nonce):
        await asyncio.sleep(2 * nonce)
        while True:
            with contextlib.suppress(SteeringError):
                await user.run["row"].census(nonce=nonce, timeout=timeout_s)
            await asyncio.sleep(16 if mute else 0.01)

    world.enter_context(patch.object(Answerer, "read", staticmethod(slowly)))
    world.enter_context(patch.object(Worker, "run", lambda _, job: asyncio.get_running_loop().call_later(0.3, job)))
    world.enter_context(patch.object(batch, "split", priced))
    if mute:
        world.enter_context(patch.object(Tallies, "is_stranded", lambda *_: True))
    for nonce, user in enumerate(viewers):
        user.process.create_task(view(user, nonce))
    began = world.now
    while world.now < began + 200:
        assert prober.call(lambda run: run["row"].sum("level", timeout=1)).complete
        world.run(0.5)
    assert 5 < len(ran) < 0.05 * 200 / 0.3 + 4 and sum([it < began + 30 for it in ran]) < 12


def test_a_view_that_has_turned_slow_is_still_answered_by_its_first_run(boot):
    world = boot(nodes=1, ranks=1, stations=1, shared_cores=True, step_s=0.025)
    user, gateway = world.user("ann").ready(), world.roles["gateway0"]
    for _ in range(2):
        answered(world, user.ask())
    world.answer_s, thaw = 0.5, world.cut("node0", one_way=True)
    asked = user.ask()
    world.run(0.5)
    thaw()
    assert answered(world, asked).reply.complete and not gateway.counters["queries_retried"]
