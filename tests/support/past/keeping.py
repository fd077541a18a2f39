"""The helpers that tests/past/test_keeping.py shares with other tests."""

from __future__ import annotations

from tests.past.ponds import (
    leave_only_gateways,
)


def collect(world, user):
    """As `livesteer run` does."""
    while user.call(lambda run: run.status()).unsaved:
        assert world.now < 200
        world.run(0.05)
    leave_only_gateways(world)
