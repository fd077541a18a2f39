"""Open-loop loads for a `CoreWorld`, and what they and the solver make of a stretch of time."""

from __future__ import annotations

import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from random import Random
from typing import Any

from livesteer.front import tokens
from livesteer.model.errors import Overloaded
from tests.simulator.cores import CoreWorld
from tests.simulator.toy import PATCHES

Request = Callable[[Any, Random], Awaitable[Any]]
_BURST_MAX, _IN_BURST_S = 16, 0.002


def probe(run: Any, random: Random) -> Awaitable[Any]:
    return run["row"].probe("level", at=(random.uniform(0, PATCHES), 0.5), timeout=5)


def slow_view(run: Any, random: Random) -> Awaitable[Any]:
    return run["row"].census(nonce=random.randrange(10**6), timeout=10)


def churn(run: Any, _: Random) -> Awaitable[Any]:
    return run["row"].churn(timeout=2)


async def confirmed_churn(run: Any, random: Random) -> Any:
    return await (await churn(run, random)).wait(60)


def refine(run: Any, _: Random) -> Awaitable[Any]:
    return run["row"].refine(timeout=2)


def any_command(run: Any, random: Random) -> Awaitable[Any]:
    return (refine if random.random() < 0.1 else churn)(run, random)


class Team:
    """One user's connections, spread over the gateways."""

    def __init__(self, world: CoreWorld, user: str, connections: int) -> None:
        token, gateways = tokens.issue(world.folder, user, can_steer=True), world.shape.gateways
        self.world = world
        self.clients = [world.user(f"{user}{it}", (it % gateways,), token).ready() for it in range(connections)]


class Stream:
    """Requests of a team, in bursts of a mean length at random times. A refusal counts as an infinite wait."""

    def __init__(self, team: Team, request: Request, rate: float, burst: int = 1) -> None:
        self.waits: list[float] = []
        self.refusals: list[tuple[float, float]] = []  # how long each took, and its time to retry
        self._team, self._request, self._rate, self._burst = team, request, rate, burst
        self._random = Random(team.world.random.random())
        self._stopped = False
        self._wait_for_burst()

    @property
    def served(self) -> float:
        return sum(map(math.isfinite, self.waits)) / len(self.waits)

    def percentile(self, share: float) -> float:
        return sorted(self.waits)[math.ceil(share * len(self.waits)) - 1]

    def forget(self) -> None:
        self.waits.clear()
        self.refusals.clear()

    def stop(self) -> None:
        self._stopped = True

    def _wait_for_burst(self) -> None:
        self._team.world.scheduler.later(self._random.expovariate(self._rate / self._burst), self._send_burst)

    def _send_burst(self) -> None:
        if self._stopped:
            return
        client, delay_s = self._random.choice(self._team.clients), 0.0
        for _ in range(_BURST_MAX):
            client.process.call_later(delay_s, lambda: client.process.create_task(self._send(client.run)))
            delay_s += self._random.expovariate(1 / _IN_BURST_S)
            if self._random.random() < 1 / self._burst:
                break
        self._wait_for_burst()

    async def _send(self, run: Any) -> None:
        world = self._team.world
        began = world.now
        try:
            reply = await self._request(run, self._random)
            self.waits.append(world.now - began if getattr(reply, "complete", True) else math.inf)
        except Overloaded as refusal:
            self.waits.append(math.inf)
            self.refusals.append((world.now - began, refusal.retry_after))


@dataclass(frozen=True)
class Stretch:
    added: float  # to the mean step time
    shown: float  # the mean of what the status has said of that


def measure(world: CoreWorld, seconds: float) -> Stretch:
    """Run for about so long, from one step's end to another's."""

    def last_step() -> int:
        return min([it.step for it in world.job.ranks])

    def finish_step() -> tuple[float, int]:
        step = last_step()
        world.until(lambda: last_step() > step, "the step has not ended")
        return world.now, last_step()

    began, first = finish_step()
    shown = []
    for _ in range(round(4 * seconds)):
        world.run(0.25)
        shown.append(world.roles["gateway0"].run_state.allowance.share)
    ended, last = finish_step()
    return Stretch((ended - began) / world.bare_s(first, last) - 1, sum(shown) / len(shown))
