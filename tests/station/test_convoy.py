"""A station wakes its agents once for the gateways' batches, and waits only for gateways that are sending any."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from livesteer.station.convoy import Convoy
from livesteer.wire import tree
from livesteer.wire.link import frame


def batch(gateway, number, attempt=1):
    return tree.Batch(gateway=gateway, number=number, attempt=attempt, serial=tree.BOUNDARY, questions=b"?", covers={})


@pytest.fixture
async def station(monkeypatch):
    loop = Mock(time=Mock(return_value=0.0))
    child = SimpleNamespace(vitals=tree.Vitals(step_s=0.1), link=Mock())
    with monkeypatch.context() as patch:
        patch.setattr(asyncio, "get_running_loop", lambda: loop)
        convoy = Convoy(SimpleNamespace(current=[child], attempt=1, asked=0))

    def writes():
        written = [call.args[0] for call in child.link.send_framed.call_args_list]
        child.link.reset_mock()
        return written

    return convoy, loop, writes


def test_a_lone_gateways_batches_never_wait(station):
    convoy, _, writes = station
    for number in (1, 2):
        convoy.add(batch(0, number))
        assert writes() == [frame(batch(0, number))]


def test_batches_go_together_once_all_have_come_or_the_wait_is_over(station):
    convoy, loop, writes = station
    convoy.add(batch(0, 1))
    convoy.add(batch(1, 1))
    convoy.add(batch(0, 2))
    assert writes() == [frame(batch(0, 1)), frame(batch(1, 1)) + frame(batch(0, 2))]
    convoy.add(batch(0, 3))
    assert not writes()
    wait_s, give_up = loop.call_later.call_args.args
    give_up()
    assert (writes(), wait_s) == ([frame(batch(0, 3))], pytest.approx(0.01))
    loop.time.return_value = 1.0
    convoy.add(batch(0, 4))
    assert writes() == [frame(batch(0, 4))]


def test_a_batch_for_another_attempt_is_dropped(station):
    convoy, _, writes = station
    convoy.add(batch(0, 1, attempt=2))
    assert not writes()
