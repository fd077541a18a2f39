"""The status's sentences name their subject."""

from __future__ import annotations

from types import SimpleNamespace as Fake

from livesteer.gateway import Gateway


async def test_the_gateways_own_requests_have_a_name_when_they_are_held_back():
    owing = Fake(scheduler=Fake(held_back=lambda: {"": 4.3, "ann": 1.0}), earn=lambda now: None)
    gateway = Fake(queries=Fake(admission=owing), commands=Fake(bills=owing))
    assert Gateway.held_back(gateway) == {"ann": 1.0, "the gateway": 4.3}
