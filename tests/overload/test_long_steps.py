"""Every fourth step is long, and three gateways share the busiest node's link."""

from __future__ import annotations

from typing import Any

import pytest

from livesteer.model.view import Plan
from tests.races.conftest import boot  # noqa: F401
from tests.simulator.toy import Toy
from tests.simulator.traffic import Stream, Team
from tests.support import unmet
from tests.support.overload.bursts import Bulky

NODES, PART_BYTES, STEP_S, LINK_BYTES_PER_S = 2, 62_000, 0.082, 45e6
FITTING_RATE = 400  # takes 55% of a node's link


class Modest(Bulky):
    def plan(self, spec: Any, args: dict[str, Any], nodes: int) -> Plan:
        return Plan(args, reply_bytes=NODES * PART_BYTES)

    def answer(self, pieces: Any, args: dict[str, Any]) -> tuple[Any, int]:
        return bytes(PART_BYTES), 0


class Site:
    def __init__(self, boot, long_s: float, rate: float) -> None:  # noqa: F811
        self.stale = 0
        self.pause_s = 0.0  # is added to one step
        self._finished_at: dict[int, float] = {}
        site = self

        class Uneven(Toy):
            def declare(self) -> None:
                super().declare()
                self.mesh.view("modest", f"{__name__}:Modest")

            def _advance(self) -> None:
                if self.rank == 0:
                    pause_s, site.pause_s = site.pause_s, 0.0
                    self.process.sleep(pause_s + (long_s - STEP_S) * (self.step % 4 == 0))
                super()._advance()
                site._finished_at[self.step] = self.process.scheduler.now

        shape = {"step_s": STEP_S, "unevenness": 0.1, "splitting": 0, "lane": "boundary", "toy": Uneven}
        self.world = boot(gateways=3, stations=1, nodes=NODES, ranks=NODES, **shape)
        for node in self.world.cluster.nodes:
            self.world.network.rates[node, "station0"] = LINK_BYTES_PER_S
        for number in range(3):
            self.world.network.rates["station0", f"gateway{number}"] = LINK_BYTES_PER_S
        self.stream = Stream(Team(self.world, "all", 39), self._ask, rate, burst=4)

    async def _ask(self, run, random):
        reply = await run["row"].query("modest", nonce=random.random(), timeout=10)
        if reply.step + 2 in self._finished_at:
            self.stale += self.world.now > self._finished_at[reply.step + 1] + 0.1
        return reply


@pytest.mark.parametrize(("long_s", "pause_s"), [(0.3, 0.0), (0.14, 1.0), (0.14, 3.0)])
def test_a_load_that_fits_is_delayed_by_long_steps_and_pauses_and_then_catches_up(boot, long_s, pause_s):  # noqa: F811
    site = Site(boot, long_s, FITTING_RATE)
    site.world.run(2)
    site.pause_s = pause_s
    site.world.run(6 + 2 * pause_s)
    assert site.stream.served == 1 and max(site.stream.waits[-200:]) < 1


@pytest.mark.parametrize(("long_s", "rate", "within_s"), [(0.3, 2000, 1.5), (0.14, 1100, 3.0)])
def test_an_overload_is_soon_refused_and_its_waits_are_then_short(boot, long_s, rate, within_s):  # noqa: F811
    site = Site(boot, long_s, rate)
    site.world.run(within_s)
    assert site.stream.refusals
    site.stream.forget()
    site.world.run(2)
    served = [it for it in site.stream.waits if it < 10]
    assert len(served) > 2 * FITTING_RATE and max(served) < 1 and max(site.stream.refusals)[0] < 1


def test_answers_that_a_slow_spell_has_made_stale_are_asked_for_again(boot):  # noqa: F811
    site = Site(boot, 0.14, FITTING_RATE)
    world, (busy, other) = site.world, site.world.cluster.nodes
    world.network.rates[other, "station0"] = 300e6
    world.run(3)
    site.stream.forget()
    site.stale = 0
    for _ in range(6):
        site.pause_s = 0.25
        for part, seconds in ((0.6, 0.6), (1.0, 1.4)):
            world.network.rates[busy, "station0"] = part * LINK_BYTES_PER_S
            world.run(seconds)
    assert site.stream.served == 1 and site.stale < 0.025 * len(site.stream.waits)  # 5% with no second try


@unmet("journal/bursts-after-long-steps.md: a link that is nearly full has no room for a second trip")
def test_no_reply_is_two_steps_old_after_a_slow_spell(boot):  # noqa: F811
    site = Site(boot, 0.14, FITTING_RATE)
    world = site.world
    world.run(2)
    site.stale, site.pause_s = 0, 0.25
    for part, seconds in ((0.35, 0.6), (1.0, 1.4)):
        world.network.rates[world.cluster.nodes[0], "station0"] = part * LINK_BYTES_PER_S
        world.run(seconds)
    assert site.stale == 0
