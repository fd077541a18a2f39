"""The helpers that tests/simulator/test_slow_parts.py shares with other tests."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from livesteer.client.gateways import Gateways
from livesteer.tree.uplink import Uplink
from livesteer.wire import api
from livesteer.wire.link import Link
from tests.simulator import checks
from tests.simulator.seams import watch
from tests.simulator.traffic import Stream, Team, probe
from tests.simulator.world import Shape, World

CALM = {"gateways": 3, "stations": 3, "nodes": 6, "ranks": 6, "checkpoint_every": 10**6}


class Site:
    """Twelve clients, each of which knows every gateway. Some of their requests are recorded for the promises."""

    def __init__(self, world: World, rate: float) -> None:
        self.world = world
        team = Team(world, "team", 0)
        self.clients = team.clients = [world.user(f"client{it}").ready() for it in range(12)]
        self.queries = Stream(team, probe, rate, burst=2)
        self.moves: Counter[str] = Counter()  # of agents and stations
        self.paths: dict[Gateways, list[int]] = {}  # the places in its own order to which each client has moved

    def note_move(self, gateways: Gateways, link: Link | None) -> None:
        if link and link is not gateways.link:
            self.paths.setdefault(gateways, []).append([peer.link for peer in gateways.peers].index(link))

    def p99_s(self, seconds: float) -> float:
        self.queries.forget()
        for _ in range(round(4 * seconds)):
            client = self.world.random.choice(self.clients)
            client.ask()
            client.send()
            self.world.run(0.25)
        return self.queries.percentile(0.99)

    def status(self, gateway: int = 0) -> api.Status:
        return status(self.world, gateway)

    def named(self) -> list[set[str]]:
        return [set(self.status(it).slow) for it in range(self.world.shape.gateways)]

    def cells(self) -> Counter[str | None]:
        return Counter(node.station for node in self.status().nodes)

    def crowds(self) -> Counter[str]:
        return Counter(it.run.session.gateways.link.transport.peer.host for it in self.clients)

    def client_moves(self) -> int:
        return max(it.run.session.gateways.moves for it in self.clients) - 1


@contextmanager
def running(rate: float = 100, seed: int = 0, **shape: Any) -> Iterator[Site]:
    with World(Shape(**CALM | shape), seed) as world:
        world.boot()
        site = Site(world, rate)
        world.run(2)
        with (
            watch(Uplink, "_adopt", before=lambda *_: site.moves.update([world.scheduler.running.name])),
            watch(Gateways, "_move", before=site.note_move),
        ):
            yield site
        checks.check(world)


def status(world: World, gateway: int = 0) -> api.Status:
    async def look() -> api.Status:
        return world.roles[f"gateway{gateway}"].status()

    task = world.processes[f"gateway{gateway}"].create_task(look())
    world.until(task.done, "the gateway has given no status")
    return task.result()
