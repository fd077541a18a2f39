"""The helpers that tests/races/test_plans_and_pauses.py shares with other tests."""

from __future__ import annotations

import livesteer
from tests.support.races.schedules import Timed


class Tidal(Timed):
    def declare(self):
        super().declare()
        self.sea = self.steering.parameters("sea", tide=livesteer.Param(0.0))


class Forced(Timed):
    def declare(self):
        super().declare()
        self.turns = []
        self.heard = []
        self.sea = self.steering.parameters(
            "sea", effects=("dt",), tide=livesteer.Param(0.0), inflow=livesteer.Param(0.0)
        )
        self.sea.command(lambda target: self.heard.append("note"), name="note")
        self.steering.react("dt", self.react)

    def react(self):
        self.turns.append(self.steering.step)
        self.heard.append((self.steering.step, self.steering.agree(self.sea["tide"]), self.sea["inflow"]))
