"""A refusal names its true cause, and nothing is refused for the sake of a gateway that is gone."""

from __future__ import annotations

import asyncio
from unittest.mock import patch

import pytest

from livesteer.budget.rhythm import Rhythm
from livesteer.gateway.memory import Allowance, Memory
from livesteer.model.errors import Overloaded, SteeringError
from tests.overload.model import Model, callers
from tests.simulator.cores import CoreWorld, Costs
from tests.simulator.seams import watch
from tests.simulator.toy import PATCHES
from tests.simulator.traffic import Stream, Team, slow_view
from tests.simulator.world import Shape, World
from tests.support.simulator.budget import started


@pytest.fixture
def paired():
    """A world with steps of 1 s, whose ranks answer at every other one."""

    def pair_steps(rhythm, *_):
        rhythm.cadence = 2

    with watch(Rhythm, "settle", after=pair_steps), CoreWorld(Costs(step_s=1.0), ranks_per_core=1) as world:
        world.boot()
        world.run(20)
        yield world


def errors_of_probes(world, timeout_s, meanwhile=lambda: None):
    async def ask(run, number):
        await asyncio.sleep(number / 10)
        try:
            await run["row"].probe("level", at=(number * PATCHES / 100, 0.5), timeout=timeout_s)
        except SteeringError as error:
            errors.append(error)

    errors, user = [], world.user("ann").ready()
    for number in range(100):
        user.process.create_task(ask(user.run, number))
    meanwhile()
    world.run(20)
    return errors


@pytest.mark.parametrize("after_s", [5, 8])
def test_a_query_that_a_frozen_rank_has_kept_waiting_does_not_blame_the_cadence(paired, after_s):
    def freeze():
        paired.run(3)
        paired.scheduler.later(after_s, paired.freeze("rank1"))

    errors = errors_of_probes(paired, 5, freeze)
    assert errors and not [it for it in errors if "budget" in str(it)]


def test_one_that_had_less_time_than_the_ranks_rest_is_told_their_true_pace(paired):
    errors = errors_of_probes(paired, 1.5)
    assert errors and all(isinstance(it, Overloaded) and "every 2 steps, or once in 2 s" in str(it) for it in errors)


def test_one_whose_batch_leaves_after_its_deadline_is_told_so_by_then():
    with World(Shape(step_s=3.0, unevenness=0.0, lane="boundary")) as world:
        world.boot()
        world.run(20)
        errors = errors_of_probes(world, 1.0)
    assert errors and all("a later one did not come in time" in str(it) for it in errors), set(map(str, errors))


def causes_of_refusals(model, *loads):
    admission, causes = model.queries.admission, set()

    def note(flight, refusal=admission.refusal):
        causes.add(str(error := refusal(flight)))
        return error

    model.run(2, *loads)
    with patch.object(admission, "refusal", note):
        model.run(1, *loads)
    return causes


def test_agents_that_are_too_busy_are_not_taken_for_a_slow_reader():
    [cause] = causes_of_refusals(Model(), (callers(40), 5000, 2e-3))
    assert "faster than the nodes and their links can answer" in cause


def test_a_slow_reader_is_told_so():
    [caller] = callers(1)
    caller.memory = Allowance(memory := Memory())
    caller.memory.hold(memory.bytes_max)
    [cause] = causes_of_refusals(Model(), ([caller], 200, 1e-4))
    assert "faster than they are read" in cause


def slow_views_served(world: CoreWorld) -> int:
    stream = Stream(Team(world, "ann", 1), slow_view, 1)
    world.run(30)
    stream.forget()
    world.run(90)
    return round(stream.served * len(stream.waits))


def test_the_last_gateway_has_all_of_the_rate_for_expensive_queries():
    served = []
    for lost in ((), ("gateway1", "gateway2")):
        with started("frames on shared cores, three gateways", Costs(view_s=0.06)) as world:
            for name in lost:
                world.kill(name)
            served.append(slow_views_served(world))
    assert served[1] > 2 * served[0] > 0, served
