"""The helpers that tests/races/test_commands.py shares with other tests."""

from __future__ import annotations

import numpy as np

from tests.simulator.toy import Toy


class Heavy(Toy):
    def declare(self):
        super().declare()
        self.loads = []

        @self.mesh.command
        def toil(target, cpu_s: float) -> int:
            self.process.cpu_s += cpu_s
            return 1

        @self.mesh.command
        def load(target, values: np.ndarray) -> int:
            self.loads.append((self.steering.step, values[0]))
            return 1
