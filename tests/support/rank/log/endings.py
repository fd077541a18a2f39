"""The helpers that tests/rank/log/test_endings.py shares with other tests."""

from tests.support.rank.misuse import keep_stepping


def step(steering):
    keep_stepping(steering, lambda: None, steps=0)
