"""The helpers that tests/races/test_drift.py shares with other tests."""

from __future__ import annotations

from tests.simulator.toy import Toy

APART = {"reduces": False, "like_mpi": True, "nodes": 2, "ranks": 2, "stations": 1, "checkpoint_every": 10**6}


class Lopsided(Toy):
    """One rank is slower by a quarter. That is always the same one, unless they change places every so many steps."""

    turn_steps = 10**6

    def between_steps(self):
        self.process.sleep(self.shape.step_s / 4 * (self.rank == self.step // self.turn_steps % 2))


class Swaying(Lopsided):
    turn_steps = 60
