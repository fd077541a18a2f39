"""A gather's stream gives way to the nodes' answers."""

from __future__ import annotations

import asyncio
from unittest.mock import Mock

from livesteer.front import relay
from livesteer.wire import bulk


async def test_a_stream_trickles_while_the_links_are_crowded_and_loses_nothing():
    client, agent, is_crowded = Mock(), Mock(**{"is_closing.return_value": False}), Mock(return_value=True)
    stream = relay.Relay(Mock(bulk.Read), 1, Mock(), Mock(), Mock(), is_crowded)
    stream._client, resumed = client, asyncio.Event()
    agent.resume_reading.side_effect = resumed.set
    stream._adopt(agent)
    stream._take(data := bytes(range(256)) * 1024)
    await asyncio.sleep(0)
    assert [len(it.args[0]) for it in client.write.mock_calls] == [relay._TRICKLE_BYTES] and not resumed.is_set()
    is_crowded.return_value = False
    await resumed.wait()
    assert b"".join([it.args[0] for it in client.write.mock_calls]) == data


async def test_a_read_that_gives_no_bytes_does_not_stop_a_stream():
    """TLS gives none for a part of a record."""
    agent = Mock(**{"is_closing.return_value": False})
    stream = relay.Relay(Mock(bulk.Read), 1, Mock(), Mock(), Mock(), lambda: False)
    stream._client = Mock()
    stream._adopt(agent)
    stream._take(b"")
    await asyncio.sleep(0)
    agent.resume_reading.assert_called_once()
