"""A large run in small: ragged steps, a regrid between every fourth ballot and its boundary, and links half full.

Its lengths of steps, its bytes and its links' rates are those of 4,096 ranks on 128 machines.
"""

from __future__ import annotations

import math
from random import Random
from typing import Any, NamedTuple

from livesteer.model.errors import SteeringError
from livesteer.model.view import Plan, View
from tests.simulator.toy import PATCHES, SIDE, Toy
from tests.simulator.traffic import Stream, Team

STENCIL_S, REDUCTION_S, REGRID_S = 0.16, 0.03, 0.2
PATCH_BYTES, GATEWAY_BYTES_PER_S, NODE_BYTES_PER_S = 160_000, 70e6, 60e6
GATEWAYS, STATIONS, CLIENTS = 3, 4, 39


class Stretch(View):
    """So many `bytes` for each patch from `first` to `end`. Their count proves the reply whole."""

    in_ranks = True

    def plan(self, spec: Any, args: dict[str, Any], nodes: int) -> Plan:
        count = args["end"] - args["first"]
        return Plan(args, needed=count, reply_bytes=count * args["bytes"])

    def answer(self, pieces: Any, args: dict[str, Any]) -> tuple[Any, int]:
        patches = [lo // SIDE for part in pieces.parts for lo in part.layout.lo[:, 0].tolist()]
        count = sum(args["first"] <= it < args["end"] for it in patches)
        return (bytes(count * args["bytes"]) if count else None), count

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        return len(partials)


class Asked(NamedTuple):
    at: float
    wait_s: float
    fate: str


class Ragged:
    def __init__(self, boot: Any, rate: float = 400, seed: int = 0, roaming: bool = False, **changes: Any) -> None:
        """Clients that are `roaming` know every gateway, and so are spread less evenly."""
        self.asked: list[Asked] = []
        self.published_at: dict[int, float] = {}
        site = self

        class Regridding(Toy):
            def declare(self) -> None:
                super().declare()
                self.mesh.view("stretch", f"{__name__}:Stretch")

            def _mine(self, step: int) -> list[int]:
                return [self.rank]

            def _advance(self) -> None:
                self._draw = Random(f"{seed} {self.step}")
                straggler, late_s = self._draw.randrange(PATCHES), self._draw.expovariate(1 / 0.035)
                self.process.sleep(late_s * (self.rank == straggler))
                super()._advance()
                site.published_at.setdefault(self.step, self.process.scheduler.now)

            def _show(self) -> None:
                self.process.sleep(REGRID_S * self._draw.uniform(0.5, 1.4) * (self.step % 4 == 0))
                super()._show()

        shape = {"step_s": STENCIL_S, "unevenness": 0.5, "collective_s": REDUCTION_S, "delay_s": 1e-3, "splitting": 0}
        self.world = world = boot(
            gateways=GATEWAYS, stations=STATIONS, nodes=PATCHES, ranks=PATCHES, lane="boundary", toy=Regridding,
            checkpoint_every=10**6, **shape | changes
        )  # fmt: skip
        for station in (f"station{number}" for number in range(STATIONS)):
            world.network.rates |= {(node, station): NODE_BYTES_PER_S for node in world.cluster.nodes}
            world.network.rates |= {(station, f"gateway{it}"): GATEWAY_BYTES_PER_S / STATIONS for it in range(GATEWAYS)}
        team = Team(world, "all", 0 if roaming else CLIENTS)
        team.clients = team.clients or [world.user(f"client{it}").ready() for it in range(CLIENTS)]
        Stream(team, self._ask, rate, burst=4)

    def between(self, begin: float, end: float) -> list[Asked]:
        return [it for it in self.asked if begin <= it.at < end]

    async def _ask(self, run: Any, random: Random) -> None:
        began, kind = self.world.now, random.random()
        count, size = (PATCHES, 100) if kind < 0.1 else (4, PATCH_BYTES) if kind < 0.4 else (1, 100)
        first = random.randint(0, PATCHES - count)
        try:
            reply = await run["row"].query("stretch", first=first, end=first + count, bytes=size, nonce=kind, timeout=5)
            is_old = reply.step + 2 in self.published_at and self.world.now > self.published_at[reply.step + 1] + 0.1
            fate = "incomplete" if not reply.complete else "stale" if is_old else "served"
        except SteeringError as error:
            fate = error.code
        self.asked.append(Asked(began, self.world.now - began, fate))


def percentile(asked: list[Asked], share: float) -> float:
    return sorted(it.wait_s if it.fate == "served" else math.inf for it in asked)[math.ceil(share * len(asked)) - 1]
