"""The helpers that tests/races/test_gathering.py shares with other tests."""

from __future__ import annotations

from livesteer.budget.reading import Spent

NEAR, ROOMY, CHEAP = Spent(upkeep=0.025, commands=0.02), Spent(commands=0.02), Spent(upkeep=0.04, commands=0.005)
