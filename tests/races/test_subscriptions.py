"""Subscriptions through the real roles: sharing, exact steps, and what becomes of them when a role dies."""

import asyncio
import itertools
import math

import numpy as np
import pytest

from livesteer import BadRequest
from livesteer.budget import lane_choice
from livesteer.front.outlet import Outlet
from livesteer.rank.publishing.publisher import Publisher
from livesteer.wire import api, tree
from livesteer.wire.tree import FOLLOWED_S
from tests.races.support import outcome
from tests.simulator.seams import watch
from tests.support.races.accounts import Binding
from tests.support.races.subscriptions import LANES, gaps, watching


@pytest.mark.parametrize("lane", LANES)
@pytest.mark.parametrize("every", [1, 4])
def test_a_view_is_evaluated_once_at_each_due_step_for_all_who_want_it(boot, lane, every):
    world, seen = boot(lane=lane), []
    for number in range(6):
        seen.append(watching(world.user(f"user{number}").ready(), every=every))
        world.run(0.07)
    world.run(3)
    counters, first = world.roles["gateway0"].counters, world.job.step
    before = counters["topics_evaluated"]
    world.run(4)
    later = [[it for it in replies if first < it.step < first + 70] for replies in seen]
    assert all([[(it.step, it.value) for it in some] == [(it.step, it.value) for it in later[0]] for some in later])
    assert set(gaps(later[0])) == {every} and len(later[0]) >= 68 // every
    assert counters["topics_evaluated"] - before <= (world.job.step - first) / every + 1
    assert all([min(gaps(replies)) >= every for replies in seen])


@pytest.mark.parametrize("lane", LANES)
@pytest.mark.parametrize("harm", ["kill", "freeze"])
@pytest.mark.parametrize("role", ["gateway", "station0", "agent1"])
def test_a_subscription_outlasts_a_role_and_counts_exactly_what_it_missed(boot, lane, harm, role):
    world = boot(lane=lane, gateways=3)
    user = world.user("ann").ready()
    replies = watching(user, allow_partial=True)
    world.run(3)
    if role == "gateway":
        role = next(name for name, it in world.roles.items() if name.startswith(role) and it.subscriptions.topics)
    mend = world.freeze(role) if harm == "freeze" else world.kill(role)
    world.run(6)
    assert replies[-1].step > world.job.step - 10 and replies[-1].complete == (role != "agent1")
    mend() if mend else world.start(role)
    world.run(8)
    assert replies[-1].step > world.job.step - 3 and set(gaps(replies[-40:])) == {1} and replies[-1].complete
    assert [it.skipped for it in replies[1:]] == [max(gap - 1, 0) for gap in gaps(replies)]
    assert sum([len(it.subscriptions.topics) for name, it in world.roles.items() if name.startswith("gateway")]) == 1


@pytest.mark.parametrize("lane", LANES)
def test_the_next_update_shows_a_command_that_the_client_has_seen_applied(boot, lane):
    world = boot(lane=lane)
    user = world.user("ann").ready()

    async def subscribe(run):
        await anext(updates := run["row"].subscribe("sum", field="level", every=20))
        return updates

    updates = user.call(subscribe)
    world.run(1.1)
    applied = outcome(world, user.send())
    assert user.call(lambda run: anext(updates)).index >= applied.index


@pytest.mark.parametrize("claim", [{"seen": api.Seen(1, 10**6)}, {"after": api.Shown(1, 10**6, 10**6)}])
def test_a_subscribers_false_claim_holds_up_nobody_who_shares_its_view(boot, claim):
    world = boot()
    liar, other = world.user("ann").ready(), world.user("bob").ready()
    request = api.Subscribe(99, "row", "sum", {"field": "level"}, interval_s=0.0, **claim)
    liar.process.call_soon(liar.run.session.gateways.link.send, request)
    world.run(0.5)
    replies = watching(other)
    world.run(2)
    assert len(replies) > 35 and len(world.roles["gateway0"].subscriptions.topics) == 1


def test_a_subscriber_that_stays_away_costs_nothing_and_then_gets_the_newest_step(boot):
    world = boot()
    replies, counters = watching(world.user("ann").ready(), pause_s=10), world.roles["gateway0"].counters
    world.run(2)
    before = counters["topics_evaluated"]
    world.run(7)
    assert counters["topics_evaluated"] == before
    world.until(lambda: replies[1:], "there is no second update")
    assert replies[1].step >= world.job.step - 2 and replies[1].skipped == gaps(replies)[0] - 1


def test_a_mistaken_subscription_is_refused_and_leaves_nothing(boot):
    world = boot()
    with pytest.raises(BadRequest, match="depth"):
        world.user("ann").ready().call(lambda run: anext(run["row"].subscribe("sum", field="depth")))
    assert not world.roles["gateway0"].subscriptions.topics


def persistent_on(world):
    return [bool(it.steering._boundary.presenter.node.persistent) for it in world.job.ranks]


@pytest.mark.parametrize(
    "shape", [{}, {"stations": 0}, {"stride": 10}, {"reduces": False}, {"lends": False}, {"delay_s": 0.06}]
)
def test_views_stand_on_the_nodes_and_every_due_step_comes_with_nothing_asked(boot, shape):
    world, stride = boot(lane="boundary", **shape), shape.get("stride", 1)
    user = world.user("ann").ready()
    seen = {every: watching(world.user(f"user{every}").ready(), every=every * stride) for every in (1, 3, 7)}
    probes = watching(user, "probe", at=(2.5, 0.5), every=2 * stride)
    world.run(6)
    counters = world.roles["gateway0"].counters
    before = counters["batches_for_ranks"], counters["batches_for_agents"]
    outcome(world, user.send())
    world.run(15)
    assert (counters["batches_for_ranks"], counters["batches_for_agents"]) == before
    values = {it.step: it.value for it in seen[1]}
    for every, replies in seen.items():
        recent = replies[-250 // every : -1]
        assert set(gaps(recent)) == {every * stride} and all([it.value == values[it.step] for it in recent])
    assert set(gaps(probes[-100:])) == {2 * stride}
    asked = user.call(lambda run: run["row"].sum("level"))
    world.run(1)
    assert [(it.value, it.index) for it in seen[1] if it.step == asked.step] == [(asked.value, asked.index)]


@pytest.mark.parametrize("lost", [["ann"], ["gateway0"], ["agent0", "agent1", "agent2"]])
def test_the_ranks_stop_answering_once_nobody_renews_the_questions(boot, lost):
    world = boot(lane="boundary")
    watching(user := world.user("ann").ready())
    world.until(lambda: all(persistent_on(world)), "nothing stands")
    for name in lost:
        user.call(lambda run: run.close()) if name == "ann" else world.kill(name)
    world.until(lambda: not any(persistent_on(world)), "questions still stand", tree.STANDS_S + 1)


def test_gateways_keep_their_own_questions_persistent(boot):
    world = boot(lane="boundary", gateways=3)
    seen = [watching(world.user(f"user{it}", (it,)).ready(), every=it + 1) for it in range(3)]
    world.run(5)
    world.kill("gateway0")
    world.run(2 * tree.STANDS_S)
    assert [set(gaps(it[-70:])) for it in seen[1:]] == [{2}, {3}]
    assert all([set(it.steering._boundary.presenter.node.persistent._sets) == {1, 2} for it in world.job.ranks])


@pytest.mark.parametrize("delay_s", [5e-4, 0.03])
def test_with_frames_a_view_stands_only_if_asking_loses_steps(boot, delay_s):
    world = boot(delay_s=delay_s)
    replies = watching(world.user("ann").ready(), timeout=10)
    world.run(15)
    assert set(gaps(replies[-100:])) == {1} and any(persistent_on(world)) == (delay_s > 0.01)


@pytest.mark.parametrize("lane", ["", "boundary"])
@pytest.mark.parametrize(("stride", "every"), [(1, 1), (1, 3), (10, 1), (10, 15), (7, 21)])
def test_steps_that_never_were_are_not_counted_as_skipped(boot, lane, stride, every):
    """`skipped` counts updates that could have been had, whatever the steps' numbers."""
    user = boot(lane=lane, stride=stride).user("ann").ready()

    async def follow(run):
        updates, seen = run["row"].subscribe("sum", "level", every=every), []
        for pause_s in (0, 0, 0, 1, 0, 0.5, 0):
            seen.append(await anext(updates))
            await asyncio.sleep(pause_s)
        return seen

    seen, apart = user.call(follow), math.ceil(every / stride) * stride
    missed = [(new.step - old.step) // apart - 1 for old, new in itertools.pairwise(seen)]
    assert [it.skipped for it in seen[1:]] == missed and any(missed)


# Frames are kept at each step. With no time to spare, the ranks answer at each only while somebody subscribes.


@pytest.mark.parametrize("stations", [0, 2])
def test_each_step_is_kept_and_reaches_a_subscriber(boot, monkeypatch, stations):
    def kept_in(seconds):
        voter = world.job.ranks[0].steering._boundary._voter
        frames, first = voter.published, world.job.step
        world.run(seconds)
        return (voter.published - frames) / (world.job.step - first)

    async def follow():
        async for reply in user.run["row"].subscribe("sum", "level"):
            steps.append(reply.step)

    monkeypatch.setattr(Publisher, "plan_frames", lambda *_: frame_s)
    frame_s = 0.95 * lane_choice.FRAMES_SHARE * 0.05 * 0.025
    world, steps = boot(step_s=0.025, unevenness=0, stations=stations), []
    user = world.user("ann").ready()
    user.call(lambda run: run["row"].sum("level"))
    world.run(1)
    assert kept_in(2) == pytest.approx(1, abs=0.02)
    following = user.process.create_task(follow())
    world.run(1)
    steps.clear()
    world.run(2 * FOLLOWED_S)
    assert steps == list(range(steps[0], steps[-1] + 1)) and len(steps) > 350
    following.cancel()
    world.run(FOLLOWED_S + 1)
    assert kept_in(2) == pytest.approx(1, abs=0.02)


@pytest.mark.parametrize("subscribed", [False, True])
def test_queries_that_take_much_of_the_budget_are_all_served_at_fewer_boundaries(boot, subscribed):
    """Binding for a boundary's answers takes 3.2% of its step, which the income could pay for at each."""

    class Expensive(Binding):
        def __array__(self, *_, **__):
            self.process.cpu_s += 8e-4
            return np.array([(0.5, 0.5)])

    async def ask():
        replies.append(await user.run["knobs"].query("values"))

    async def follow():
        async for reply in user.run["knobs"].subscribe("values"):
            steps.append(reply.step)

    def tick():
        asked.append(user.process.create_task(ask()))
        user.process.call_later(0.01, tick)

    world = boot(toy=Expensive, step_s=0.025, unevenness=0, lane="boundary", nodes=1, ranks=1, stations=1)
    user, asked, replies, steps = world.user("ann").ready(), [], [], []
    user.process.call_soon(tick)
    if subscribed:
        user.process.create_task(follow())
    world.run(15)
    assert len(replies) > len(asked) - 20
    last = {it.step for it in replies if it.step > world.job.step - 200}
    overhead = user.call(lambda run: run.status()).overhead
    assert (len(last) > 190 and overhead < 0.0425) if subscribed else (len(last) < 180 and overhead < 0.03)


def test_a_subscriber_who_joins_others_waits_its_own_interval(boot):
    world = boot()
    first, late = world.user("ann").ready(), world.user("bob").ready()
    request, pushed_at = api.Subscribe(99, "row", "sum", {"field": "level"}, interval_s=4.0), {}

    def note(outlet, *_):
        pushed_at.setdefault(outlet, []).append(world.now)

    with watch(Outlet, "push", before=note):
        for user in (first, late):
            user.process.call_soon(user.run.session.gateways.link.send, request)
            world.run(3.5)
        world.run(10)
    assert [len(it) >= 3 and min(np.diff(it)) > 3.9 for it in pushed_at.values()] == [True, True]
