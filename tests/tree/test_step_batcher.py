"""A station wakes its agents once for the gateways' batches, and waits only for gateways that are sending any."""

import asyncio
import operator
from functools import partial
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from livesteer.budget.allowance import Allowance
from livesteer.gateway.boarding import RANKS, Boarding
from livesteer.tree.step_batcher import StepBatcher
from livesteer.wire import tree
from livesteer.wire.link import frame


def batch(gateway, number, attempt=1):
    return tree.Batch(gateway=gateway, number=number, attempt=attempt, serial=tree.BOUNDARY, questions=b"?", covers={})


@pytest.fixture
async def station(monkeypatch):
    loop = Mock(time=Mock(return_value=0.0))
    posted, written = [], []

    def flush():
        written.append(b"".join(posted))
        posted.clear()

    child = SimpleNamespace(vitals=tree.Vitals(step_s=0.1), link=Mock(post_framed=posted.append, flush=flush))
    with monkeypatch.context() as patch:
        patch.setattr(asyncio, "get_running_loop", lambda: loop)
        step_batcher = StepBatcher(
            SimpleNamespace(current=[child], by_name={"node": child}, attempt=1, asked=0), Mock()
        )

    def writes():
        """Those that the step batcher makes if its timer is due."""
        written.clear()
        if (timer := loop.call_at.call_args) and timer.args[0] <= loop.time():
            loop.call_at.reset_mock()
            timer.args[1]()
        return written

    return step_batcher, loop, writes


def test_a_lone_gateways_batches_never_wait(station):
    step_batcher, loop, writes = station
    for number, now in enumerate((0.0, 0.0, 0.1), 1):
        loop.time.return_value = now
        step_batcher.add(batch(0, number))
        assert writes() == [frame(batch(0, number))]


def test_batches_go_together_once_all_have_come_or_the_wait_is_over(station):
    step_batcher, loop, writes = station
    step_batcher.add(batch(0, 1))
    assert writes() == [frame(batch(0, 1))]
    loop.time.return_value = 0.1
    step_batcher.add(batch(1, 1))
    assert not writes()
    step_batcher.add(batch(0, 2))
    assert writes() == [frame(batch(1, 1)) + frame(batch(0, 2))]
    loop.time.return_value = 0.2
    step_batcher.add(batch(0, 3))
    assert not writes()
    loop.time.return_value = loop.call_at.call_args.args[0]
    assert (writes(), loop.time()) == ([frame(batch(0, 3))], pytest.approx(0.205))
    loop.time.return_value = 1.0
    step_batcher.add(batch(0, 4))
    assert writes() == [frame(batch(0, 4))]


def test_a_batch_for_another_attempt_is_dropped(station):
    step_batcher, _, writes = station
    step_batcher.add(batch(0, 1, attempt=2))
    assert not writes()


def test_where_steps_are_long_an_entry_waits_for_the_next_departure_but_not_for_idle_gateways(station):
    step_batcher, loop, writes = station
    now, link = 0.0, Mock(posted_bytes=0)
    for ordinal, step_s in enumerate((0.5, 0.4, 0.5, 1.1, 0.5), 1):
        loop.time.return_value = now = now + step_s
        mark = tree.Mark(tree.BOUNDARY, ordinal, 0.0, 0, ordinal=ordinal)
        step_batcher.hear(tree.Answers(0, 1, tree.BOUNDARY, (ordinal, ordinal), (ordinal, ordinal), b"", [], mark))
    loop.time.return_value = now + 0.6
    step_batcher.add(batch(0, 6))
    assert writes()
    loop.time.return_value = now + 0.65
    step_batcher.take_along(link, tree.Entries(0, [], True))
    assert (link.post.call_count, link.send.call_count) == (1, 0)
    assert loop.call_at.call_args.args[0] < now + 0.8
    loop.time.return_value = now + 0.9
    step_batcher.take_along(link, tree.Entries(0, [], True))
    assert (link.post.call_count, link.send.call_count) == (1, 1)


@pytest.mark.parametrize("step_s", [0.15, 0.2, 0.29, 0.5, 2.0])
async def test_gateways_whose_queries_come_in_bursts_wake_a_node_once_a_departure(station, monkeypatch, step_s):
    step_batcher, loop, writes = station
    step_batcher._children.current[0].vitals = tree.Vitals(step_s=step_s)
    for ordinal, share in enumerate((1, 0.85, 0.9, 2, 1), 1):
        loop.time.return_value += share * step_s
        mark = tree.Mark(tree.BOUNDARY, ordinal, 0.0, 0, ordinal=ordinal)
        step_batcher.hear(tree.Answers(0, 1, tree.BOUNDARY, (ordinal, ordinal), (ordinal, ordinal), b"", [], mark))
    departures, began, timers, sent = step_batcher._tell.call_args.args[0], loop.time(), [], []

    def call_at(at, *call):
        timers.append((at, call))
        return Mock()

    def send(gateway, _, flights):
        sent.extend(flights)
        step_batcher.add(batch(gateway, 1))

    with monkeypatch.context() as patch:
        own = Mock(time=loop.time, call_at=call_at, call_soon=partial(call_at, 0))
        patch.setattr(asyncio, "get_running_loop", lambda: own)
        run_state = SimpleNamespace(vitals=tree.Vitals(step_s=step_s), allowance=Allowance(), gap_s=step_s)
        gateways = [Boarding(run_state, 1, Mock(), partial(send, it)) for it in range(3)]
    for gateway in gateways:
        gateway.follow(departures)
    random, asked, woken, last_ms = Random(1), 0, 0, round(1e3 * departures.waits_s[-1])
    for ms in range(last_ms + 30):
        loop.time.return_value = began + ms / 1e3
        if ms < last_ms - 2 and random.random() < 0.08:
            asked += 1
            random.choice(gateways).add(RANKS, Mock(bill=Mock(likely_bytes=1), deadline=began + 60))
        for timer in [it for it in timers if it[0] <= loop.time()][:1]:  # So the batches come a millisecond apart.
            timers.remove(timer)
            operator.call(*timer[1])
        woken += len(writes())
    assert len(sent) == asked
    assert woken <= len(departures.waits_s) + 2  # Nobody awaits a gateway's first batch.


def hear_boundaries(step_batcher, loop, steps_s, first=1, stride=1):
    for number, step_s in enumerate(steps_s, first):
        loop.time.return_value += step_s
        mark = tree.Mark(tree.BOUNDARY, number * stride, 0.0, 0, ordinal=number * stride)
        allowance = Allowance(answer_steps=stride)
        step_batcher.hear(tree.Answers(0, 1, tree.BOUNDARY, (number,) * 2, (number,) * 2, b"", [], mark, allowance))


def test_an_entry_that_has_missed_a_boundary_waits_for_the_next_departure(station):
    step_batcher, loop, writes = station
    step_batcher._children.current[0].vitals = tree.Vitals(step_s=1.0)
    hear_boundaries(step_batcher, loop, [1.0] * 5)
    loop.time.return_value += 0.9
    step_batcher.add(batch(0, 6))
    assert writes()
    step_batcher.take_along(Mock(posted_bytes=0), tree.Entries(0, [], True))
    hear_boundaries(step_batcher, loop, [0.1], first=6)
    assert loop.call_at.call_args.args[0] > loop.time() + 0.8


def test_in_a_rest_an_entry_waits_for_no_more_than_a_step(station):
    step_batcher, loop, _ = station
    hear_boundaries(step_batcher, loop, [1.0] * 5, stride=10)
    step_batcher.take_along(Mock(posted_bytes=0), tree.Entries(0, [], True))
    assert loop.time() < loop.call_at.call_args.args[0] < loop.time() + 0.12
