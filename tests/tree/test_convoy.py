"""A station wakes its agents once for the gateways' batches, and waits only for gateways that are sending any."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from livesteer.tree.convoy import Convoy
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
        convoy = Convoy(SimpleNamespace(current=[child], by_name={"node": child}, attempt=1, asked=0), Mock())

    def writes():
        """Those that the convoy makes if its timer is due."""
        written.clear()
        if (timer := loop.call_at.call_args) and timer.args[0] <= loop.time():
            loop.call_at.reset_mock()
            timer.args[1]()
        return written

    return convoy, loop, writes


def test_a_lone_gateways_batches_never_wait(station):
    convoy, loop, writes = station
    for number, now in enumerate((0.0, 0.0, 0.1), 1):
        loop.time.return_value = now
        convoy.add(batch(0, number))
        assert writes() == [frame(batch(0, number))]


def test_batches_go_together_once_all_have_come_or_the_wait_is_over(station):
    convoy, loop, writes = station
    convoy.add(batch(0, 1))
    assert writes() == [frame(batch(0, 1))]
    loop.time.return_value = 0.1
    convoy.add(batch(1, 1))
    assert not writes()
    convoy.add(batch(0, 2))
    assert writes() == [frame(batch(1, 1)) + frame(batch(0, 2))]
    loop.time.return_value = 0.2
    convoy.add(batch(0, 3))
    assert not writes()
    loop.time.return_value = loop.call_at.call_args.args[0]
    assert (writes(), loop.time()) == ([frame(batch(0, 3))], pytest.approx(0.205))
    loop.time.return_value = 1.0
    convoy.add(batch(0, 4))
    assert writes() == [frame(batch(0, 4))]


def test_a_batch_for_another_attempt_is_dropped(station):
    convoy, _, writes = station
    convoy.add(batch(0, 1, attempt=2))
    assert not writes()


def test_where_steps_are_long_an_entry_waits_for_the_next_departure_but_not_for_idle_gateways(station):
    convoy, loop, writes = station
    now, link = 0.0, Mock(posted_bytes=0)
    for ordinal, step_s in enumerate((0.5, 0.4, 0.5, 1.1, 0.5), 1):
        loop.time.return_value = now = now + step_s
        mark = tree.Mark(tree.BOUNDARY, ordinal, 0.0, 0, ordinal=ordinal)
        convoy.hear(tree.Answers(0, 1, tree.BOUNDARY, (ordinal, ordinal), (ordinal, ordinal), b"", [], mark))
    loop.time.return_value = now + 0.6
    convoy.add(batch(0, 6))
    assert writes()
    loop.time.return_value = now + 0.65
    convoy.take_along(link, tree.Entries(0, [], True))
    assert (link.post.call_count, link.send.call_count) == (1, 0)
    assert loop.call_at.call_args.args[0] < now + 0.8
    loop.time.return_value = now + 0.9
    convoy.take_along(link, tree.Entries(0, [], True))
    assert (link.post.call_count, link.send.call_count) == (1, 1)
