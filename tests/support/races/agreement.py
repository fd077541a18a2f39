"""The helpers that tests/races/test_agreement.py shares with other tests."""

from __future__ import annotations

from tests.support.races.schedules import done

BOX = (0, 0, 10, 1)


def group(user, *calls):
    return done(user, lambda run: run.command_all(list(calls)))
