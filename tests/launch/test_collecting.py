"""A node's roles hold the only copy of a run's last steps, so they wait for a gateway that may come back."""

from __future__ import annotations

import asyncio

import pytest

from livesteer.launch import collecting
from livesteer.model.cluster import Cluster, GatewayPlace
from livesteer.wire import tree


@pytest.mark.parametrize(("trouble", "waits"), [(TimeoutError, True), (ConnectionRefusedError, False)])
async def test_a_gateway_that_is_silent_is_waited_for_and_one_that_has_ended_is_not(monkeypatch, trouble, waits):
    answers = iter([trouble] * 20)

    async def ask(*_):
        asked.append(answer := next(answers, None))
        if answer:
            raise answer
        return tree.Unsaved()

    asked = []
    monkeypatch.setattr(collecting.Neighbour, "ask", ask)
    monkeypatch.setattr(collecting, "_POLL_S", 0.01)
    monkeypatch.setattr(collecting, "_ROLES_PATIENCE_S", 0.05)
    cluster = Cluster("run", "", [GatewayPlace("127.0.0.1:1", "127.0.0.1:2")], [], ["node"])
    await asyncio.wait_for(collecting.serve_until_saved(cluster, True, lambda: None), 60)
    assert (asked[-1] is None) == waits
