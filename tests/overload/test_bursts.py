"""The boundary lane's answers come all at once, over links that take much of a step to carry them."""

from __future__ import annotations

import pytest

from tests.overload.load import Load
from tests.races.conftest import boot  # noqa: F401
from tests.simulator.toy import Toy
from tests.simulator.traffic import Stream, Team, probe
from tests.support.overload.bursts import LINK_BYTES_PER_S, NODES, PART_BYTES, STEP_S, Bulky


class WithBulky(Toy):
    def declare(self) -> None:
        super().declare()
        self.mesh.view("bulky", f"{Bulky.__module__}:Bulky")


def load_link(boot, load: float) -> tuple[Stream, Stream, list[int]]:  # noqa: F811
    """One user asks for `load` times what the link carries. Returns its stream, another's, and its replies' ages."""
    ages = []

    async def bulky(run, random):
        reply = await run["row"].query("bulky", nonce=random.random(), timeout=5)
        ages.append(world.job.step - 1 - reply.step)  # That step has not finished.
        return reply

    shape = {"step_s": STEP_S, "unevenness": 0.05, "splitting": 0, "lane": "boundary", "toy": WithBulky}
    world = boot(stations=1, nodes=NODES, ranks=NODES, **shape)
    world.network.rates["station0", "gateway0"] = LINK_BYTES_PER_S
    modest = Stream(Team(world, "modest", 1), probe, 30)
    greedy = Stream(Team(world, "greedy", 20), bulky, load * LINK_BYTES_PER_S / (NODES * PART_BYTES))
    world.run(3)
    modest.forget()
    ages.clear()
    world.run(5)
    return greedy, modest, ages


def test_a_load_that_takes_much_of_the_link_is_all_served_within_two_steps(boot):  # noqa: F811
    greedy, modest, ages = load_link(boot, 0.4)
    assert greedy.percentile(0.99) < 2 * STEP_S and max(ages) <= 1
    assert modest.percentile(0.99) < 1.5 * STEP_S


def test_an_overload_is_served_fresh_or_refused_and_others_hardly_wait_for_it(boot):  # noqa: F811
    _, modest, ages = load_link(boot, 3)
    assert len(ages) * NODES * PART_BYTES > 0.6 * 5 * LINK_BYTES_PER_S and max(ages) <= 1
    assert modest.percentile(0.99) < 2 * STEP_S


@pytest.mark.parametrize("step_s", [0.025, 0.1])
@pytest.mark.parametrize("hurt", ["kill", "freeze"])
@pytest.mark.parametrize("role", ["station0", "gateway0", "gateway1"])
def test_service_is_back_within_a_second_of_a_loss(boot, role, hurt, step_s):  # noqa: F811
    world = boot(gateways=3, nodes=4, lane="boundary", step_s=step_s, move_every=10**6)
    load = Load(world, 1000, users=12)
    load.run(1)
    getattr(world, hurt)(role)
    load.run(1.5)
    world.run(0.3)
    assert len(load.waits) == 2500 and max(load.waits) < 1.0
