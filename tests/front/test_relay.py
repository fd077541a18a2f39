"""A gather's stream gives way to the nodes' answers."""

from __future__ import annotations

import asyncio
from unittest.mock import Mock

from livesteer.front import relay
from livesteer.front.pace import Pace
from livesteer.wire import bulk


async def test_a_stream_trickles_while_it_is_held_back_and_loses_nothing():
    client, agent, pace = Mock(), Mock(**{"is_closing.return_value": False}), Mock(**{"allows.return_value": False})
    stream = relay.Relay(Mock(bulk.Read), 1, Mock(), Mock(), Mock(), pace)
    stream._client, resumed = client, asyncio.Event()
    agent.resume_reading.side_effect = resumed.set
    stream._adopt(agent)
    stream._take(data := bytes(range(256)) * 1024)
    await asyncio.sleep(0)
    assert [len(it.args[0]) for it in client.write.mock_calls] == [relay._TRICKLE_BYTES] and not resumed.is_set()
    pace.allows.return_value = True
    await resumed.wait()
    assert b"".join([it.args[0] for it in client.write.mock_calls]) == data


async def test_a_read_that_gives_no_bytes_does_not_stop_a_stream():
    """TLS gives none for a part of a record."""
    agent = Mock(**{"is_closing.return_value": False})
    stream = relay.Relay(Mock(bulk.Read), 1, Mock(), Mock(), Mock(), Pace(lambda: False))
    stream._client = Mock()
    stream._adopt(agent)
    stream._take(b"")
    await asyncio.sleep(0)
    agent.resume_reading.assert_called_once()


async def test_streams_have_no_limit_until_answers_queue_and_then_one_that_falls_and_comes_back():
    pace = Pace(is_crowded := Mock(return_value=False))
    clock = pace._clock = Mock(return_value=pace._clock())

    def megabytes_in(seconds):
        """Of the 10 a second that are offered."""
        passed = 0
        for _ in range(round(100 * seconds)):
            clock.return_value += 0.01
            passed += pace.allows(100_000)
        return passed / 10

    assert megabytes_in(5) == 50
    is_crowded.return_value = True
    megabytes_in(1)
    is_crowded.return_value = False
    assert 2 < megabytes_in(1) < 4
    megabytes_in(6)
    assert megabytes_in(1) == 10
    is_crowded.return_value = True
    megabytes_in(10)
    assert 0.2 < megabytes_in(2) / 2 < 0.35
    is_crowded.return_value = False
    clock.return_value += 1e5
    megabytes_in(0.01)
    assert megabytes_in(1) == 10
