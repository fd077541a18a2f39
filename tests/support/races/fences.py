"""The helpers that tests/races/test_fences.py shares with other tests."""

from __future__ import annotations

from tests.races.support import answered
from tests.support.races.schedules import run_to


def seen_by(world, user):
    return answered(world, user.ask("probe")).reply.step


def running(boot, **shape):
    world = boot(lane="boundary", **shape)
    run_to(world, 150)
    return world
