"""An overload of queries with large answers, where the limit is the gateway's link."""

from __future__ import annotations

from typing import Any

import pytest

import livesteer
from livesteer.model.errors import Overloaded, SteeringError
from livesteer.model.view import Plan
from tests.overload.load import Load
from tests.races.conftest import boot  # noqa: F401
from tests.simulator.toy import Toy
from tests.simulator.world import World

PART_BYTES, STEP_S = 40_000, 0.15


class Bulky(livesteer.View):
    def plan(self, spec: Any, args: dict[str, Any], nodes: int) -> Plan:
        return Plan(args)

    def answer(self, pieces: Any, args: dict[str, Any]) -> tuple[Any, int]:
        return bytes(PART_BYTES), 0

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        return b"".join(partials)


class WithBulky(Toy):
    def declare(self) -> None:
        super().declare()
        self.mesh.view("bulky", f"{__name__}:Bulky")


class Overload(Load):
    def __init__(self, world: World, rate: float) -> None:
        super().__init__(world, rate, users=8)
        self.ages: list[int] = []  # of the replies, in steps
        self.refusals: list[float] = []
        self.unsent_bytes = 0  # the most on any connection

    def _send_one(self) -> None:
        super()._send_one()
        self.unsent_bytes = max(self.unsent_bytes, *(it.get_write_buffer_size() for it in self.world.network.ends))

    async def _ask(self, row) -> None:
        world, began = self.world, self.world.now
        try:
            reply = await row.query("bulky", nonce=self._random.random(), timeout=5)
            self.ages.append(world.job.step - reply.step)
            self.waits.append(world.now - began)
        except Overloaded:
            self.refusals.append(world.now - began)
        except SteeringError as error:
            self.errors.append(error)


def overload_over(boot, stations: int, bytes_per_s: float) -> Overload:  # noqa: F811
    world = boot(stations=stations, nodes=2, step_s=STEP_S, move_every=1000, splitting=0, toy=WithBulky)
    world.network.rates = {(f"station{number}", "gateway0"): bytes_per_s / stations for number in range(stations)}
    load = Overload(world, 50)
    load.run(1.0)
    load.rate = 3000
    return load


def test_each_overload_over_a_slow_link_is_served_fresh_or_refused(boot):  # noqa: F811
    load = overload_over(boot, 1, 50e6)
    for _ in range(2):
        load.run(1.0)
        load.world.run(2.5)
    assert load.unsent_bytes < 8e6
    assert len(load.ages) > 800 and max(load.ages) <= 2
    assert max(load.refusals) < 0.5 and not load.errors


def test_a_link_that_stalls_does_not_open_the_window(boot):  # noqa: F811
    load = overload_over(boot, 2, 50e6)
    for _ in range(2):
        load.run(0.8)
        for station in ("station0", "station1"):
            load.world.scheduler.later(0.15, load.world.cut(station, "gateway0", one_way=True))
    load.run(0.8)
    load.world.run(5)
    assert len(load.waits) > 500 and max(load.waits) < 1.0
    assert not load.errors


def test_a_fast_link_serves_all_of_the_same_load(boot):  # noqa: F811
    load = overload_over(boot, 1, 2e9)
    load.run(0.5)
    load.world.run(0.1)
    assert len(load.waits) == 1550 and max(load.waits) < 0.05


def test_a_stall_as_the_overload_begins_does_not_open_it_either(boot):  # noqa: F811
    load = overload_over(boot, 1, 50e6)
    load.world.scheduler.later(0.3, load.world.cut("gateway0", "station0", one_way=True))
    load.run(1.0)
    load.world.run(5)
    assert load.unsent_bytes < 8e6
    assert len(load.waits) > 200 and max(load.waits) < 1.0


@pytest.mark.parametrize("ends", [("gateway0", "station0"), ("station0", "gateway0")])
def test_a_stall_so_long_that_no_station_is_heard_does_not_turn_the_queue_into_second_tries(boot, ends):  # noqa: F811
    load = overload_over(boot, 1, 50e6)
    load.world.scheduler.later(1.0, load.world.cut(*ends, one_way=True))
    load.run(1.5)
    load.world.run(5)
    assert load.world.roles["gateway0"].counters["queries_retried"] < 150
    assert len(load.waits) > 150 and max(load.waits) < 1.7 and not load.errors


def test_refused_clients_come_back_in_time_to_keep_the_link_busy(boot):  # noqa: F811
    load = overload_over(boot, 1, 50e6)
    load.run(1.0)
    assert len(load.waits) > 50 + 0.9 * 50e6 / (2 * PART_BYTES)


def test_a_backlog_that_a_stall_hid_is_cut_once_the_link_is_found_slow(boot):  # noqa: F811
    load = overload_over(boot, 1, 20e6)
    load.world.scheduler.later(0.2, load.world.cut("gateway0", "station0", one_way=True))
    load.run(1.0)
    load.world.run(5)
    assert len(load.waits) > 150 and max(load.waits) < 2.0


def test_a_node_whose_own_link_is_slow_is_not_taken_for_frozen_and_asked_for_ever_more(boot):  # noqa: F811
    load = overload_over(boot, 1, 2e9)
    load.world.network.rates["node1", "station0"], load.rate = 10e6, 1500
    load.run(2.5)
    load.world.run(5)
    assert load.unsent_bytes < 8e6
    assert len(load.waits) > 600 and max(load.waits) < 1.0 and not load.errors
