"""An open-loop load on the simulator's cluster."""

from __future__ import annotations

import asyncio
from random import Random

from livesteer.model.errors import SteeringError
from tests.simulator.toy import PATCHES
from tests.simulator.world import World


class Load:
    """Distinct probes from a few clients, in an open loop."""

    def __init__(self, world: World, rate: float, timeout_s: float = 5, users: int = 4) -> None:
        self.world, self.rate, self.timeout_s = world, rate, timeout_s
        self.waits: list[float] = []
        self.errors: list[SteeringError] = []
        self._users, self._random = [world.user(f"user{number}").ready() for number in range(users)], Random(1)

    def run(self, seconds: float) -> None:
        for _ in range(round(seconds * self.rate)):
            self._send_one()

    def _send_one(self) -> None:
        user = self._random.choice(self._users)
        user.process.create_task(self._ask(user.run["row"]))
        self.world.run(1 / self.rate)

    async def _ask(self, row) -> None:
        began = asyncio.get_running_loop().time()
        try:
            await row.probe("level", at=(self._random.uniform(0, PATCHES), 0.5), timeout=self.timeout_s)
            self.waits.append(self.world.now - began)
        except SteeringError as error:
            self.errors.append(error)
