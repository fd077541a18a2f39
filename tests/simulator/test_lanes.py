"""The choice of lane at four ranks a core, and frames that hold only the fields that are read, on virtual time."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from itertools import pairwise
from random import Random
from typing import Any
from unittest.mock import patch

import pytest

from livesteer.agent import Agent
from livesteer.agent.ranks import NodeRanks
from livesteer.budget.lane_choice import LaneChoice
from livesteer.budget.rhythm import Rhythm
from livesteer.gateway.lanes import Lanes
from tests.simulator import cores
from tests.simulator.cores import CoreWorld, Costly, Costs
from tests.simulator.network import End
from tests.simulator.seams import watch
from tests.simulator.toy import MODULUS, PATCHES
from tests.simulator.traffic import Stream, Team, churn, measure, probe
from tests.support.simulator.budget import BUDGET

OTHERS = [f"other{it}" for it in range(19)]
# Each field takes a core 1.2% of a step of 600 ms.
LONG = Costs(step_s=0.15, jitter=0.02, binding_s=1.8e-3, query_s=8e-6, wake_s=3e-4)


class Wide(Costly):
    """It has 19 more fields, each of which is the level plus its own number."""

    asked: Counter[str]

    def declare(self) -> None:
        mesh = self.steering.mesh
        with patch.object(
            self.steering,
            "mesh",
            lambda name, fields, **rest: mesh(name, fields=fields | dict.fromkeys(OTHERS, "m"), **rest),
        ):
            super().declare()
        self.asked = vars(self.job).setdefault("asked", Counter())  # by any rank
        for number, name in enumerate(OTHERS, 1):
            self.mesh[name] = partial(self._fetch_other, name, number)

    def _fetch_other(self, name: str, number: int) -> Any:
        self.asked[name] += 1
        return self._fetch() + number


@contextmanager
def started(costs: Costs, toy: type[Costly] = Costly, seed: int = 0) -> Iterator[tuple[CoreWorld, list[bool]]]:
    """With whether frames were kept, in each period. No field is so small that frames always have it."""
    lanes: list[bool] = []

    def note_lane(rhythm: Rhythm, _: None) -> None:
        if rhythm is world.job.ranks[0].steering._boundary.accounts.rhythm:
            lanes.append(rhythm.regular)

    with (
        patch.object(cores, "Costly", toy),
        patch("livesteer.rank.publishing.showing.INLINE_BYTES", 0),
        CoreWorld(costs, lane="", gateways=3, nodes=2, seed=seed) as world,
    ):
        world.shape = replace(world.shape, lends=False)
        world.boot()
        world.run(5)
        with watch(Rhythm, "settle", after=note_lane):
            yield world, lanes


def changes(lanes: list[bool]) -> int:
    return sum([before != after for before, after in pairwise(lanes)])


def set_step(world: CoreWorld, step_s: float) -> None:
    world.costs = replace(world.costs, step_s=step_s / 4)
    for rank in world.job.ranks:
        rank.costs = world.costs


@pytest.mark.parametrize("toy", [Costly, Wide])
@pytest.mark.parametrize("seed", range(2))
def test_long_steps_are_answered_within_a_third_of_one_whatever_else_is_declared(toy, seed):
    wakes = set()
    with started(LONG, toy, seed) as (world, lanes):
        team = Team(world, "team", 12)
        queries, _ = Stream(team, probe, 200, burst=4), Stream(team, churn, 2)
        world.run(3)
        queries.forget()
        with watch(Agent, "_take_batch", before=lambda it, *_: wakes.add((it.node, round(world.now / 0.005)))):
            stretch = measure(world, 20)
    assert queries.served == 1 and queries.percentile(0.99) < 0.6 / 3 and stretch.added < BUDGET
    assert changes(lanes) <= 1 and lanes[-1]
    assert len(wakes) < 2 * 20 / 0.6 * 22  # The three gateways send together, about ten times a step.


@pytest.mark.parametrize("seed", range(3))
def test_the_lane_follows_steps_that_change_tenfold_with_one_change_each_time(seed):
    with started(replace(LONG, step_s=0.025), seed=seed) as (world, lanes):
        queries = Stream(Team(world, "team", 12), probe, 60, burst=4)
        world.run(5)
        for step_s in (1.0, 0.1, 1.0, 0.1):
            del lanes[:-1]
            set_step(world, step_s)
            onset = measure(world, 8)
            assert queries.served == 1 and 8 * (onset.added - BUDGET) < 0.1
            queries.forget()
            assert measure(world, 10).added < BUDGET
            assert queries.served == 1 and queries.percentile(0.99) < (step_s / 3 if step_s == 1 else 4 * step_s)
            assert changes(lanes) == 1 and lanes[-1] == (step_s == 1)


@pytest.mark.parametrize("phase", range(10))
def test_frames_begin_within_eight_long_steps_wherever_in_a_period_the_steps_grow(phase):
    with started(replace(LONG, step_s=0.025)) as (world, lanes):
        Stream(Team(world, "team", 12), probe, 60, burst=4)
        world.run(8 + phase / 10)
        assert not lanes[-1]
        set_step(world, 1.0)
        world.until(lambda: lanes[-1], "frames have not begun", 8)


@pytest.mark.parametrize("binding_s", [3e-3, 3.6e-3, 4.2e-3, 4.8e-3, 5.4e-3])
def test_frames_that_only_just_fit_or_only_just_do_not_make_no_lane_flap(binding_s):
    with started(replace(LONG, binding_s=binding_s, jitter=0.1)) as (world, lanes):
        queries = Stream(Team(world, "team", 12), probe, 100, burst=4)
        stretch = measure(world, 120)
    assert changes(lanes) <= 4 and queries.served == 1 and stretch.added < BUDGET


def served_in_a_slow_spell(seed: int, may_keep_frames: bool) -> float:
    """Frames would take 2.8%, and answers take about 2% until the host turns slow."""

    def hold_back(lane: LaneChoice, _: None) -> None:
        lane.keeps_frames &= may_keep_frames

    costs = replace(LONG, step_s=0.25, binding_s=7e-3, query_s=8e-5, fast_path=True)
    with started(costs, seed=seed) as (world, _), watch(LaneChoice, "settle", after=hold_back):
        team = Team(world, "team", 6)
        world.run(5)
        queries = Stream(team, probe, 60, burst=4)
        for slowness, seconds in ((1, 14), (3.4, 14), (1, 6)):
            world.slowness = slowness
            world.run(seconds)
    return queries.served


@pytest.mark.parametrize("seed", range(4))
def test_frames_that_do_not_fit_beside_a_new_load_cost_it_no_query(seed):
    assert served_in_a_slow_spell(seed, True) >= served_in_a_slow_spell(seed, False)


def test_one_long_step_now_and_then_changes_no_lane():
    with started(replace(LONG, step_s=0.025)) as (world, lanes):
        Stream(Team(world, "team", 12), probe, 60, burst=4)
        for _ in range(8):
            world.run(5)
            set_step(world, 1.0)
            world.run(0.5)
            set_step(world, 0.1)
    assert not any(lanes[8:])


def read(world: CoreWorld, user: Any, number: int) -> tuple[float, Any]:
    """The wait for a line through all patches of one of the other fields, whose values must all be of its step."""
    began = world.now
    reply = user.call(lambda run: run["row"].line(OTHERS[number - 1], (0.5, 0.5), (PATCHES - 0.5, 0.5), PATCHES))
    states = {patch: state for rank in world.job.ranks for patch, state in rank.states.items()}
    assert reply.value.tolist() == [reply.step * MODULUS + states[patch] + number for patch in range(PATCHES)]
    return world.now - began, reply


def test_a_field_is_copied_from_its_first_question_until_a_minute_after_its_last():
    with started(LONG, Wide) as (world, _):
        Stream(Team(world, "team", 2), probe, 10)
        user, asked = world.user("user", (0,)).ready(), world.job.ranks[0].asked
        world.run(5)
        asked.clear()
        world.run(5)
        assert not asked
        assert read(world, user, 3)[0] < 2 * 0.6
        world.run(1.3)
        assert max([read(world, user, 3)[0] for _ in range(20)]) < 0.1
        assert asked.keys() == {"other2"}
        world.run(62)
        asked.clear()
        world.run(5)
        assert not asked


@pytest.mark.parametrize("gateway_knows", [True, False])
def test_a_reply_is_of_one_step_while_a_node_has_not_heard_which_fields_are_read(gateway_knows):
    """That node's frames lack the field. If the gateway asks about one all the same, its agent refuses."""
    deaf: list[NodeRanks] = []

    def note_read(ranks: NodeRanks, fields: list[str], readers: Any, hear: Any = NodeRanks.note_read) -> None:
        deaf.append(deaf[0] if deaf else ranks)
        hear(ranks, ["row.level"] if ranks is deaf[0] else fields, readers)

    has_fields = Lanes._has_fields if gateway_knows else lambda *_: True
    with (
        patch.object(NodeRanks, "note_read", note_read),
        patch.object(Lanes, "_has_fields", has_fields),
        started(LONG, Wide) as (world, lanes),
    ):
        Stream(Team(world, "team", 2), probe, 10)
        user, random = world.user("user", (0,)).ready(), Random(0)
        for _ in range(10):
            world.run(random.uniform(0, 1))
            wait_s, reply = read(world, user, 5)
            assert reply.complete and wait_s < (2 if gateway_knows else 4) * 0.6
        assert lanes[-1] and bool(world.roles["gateway0"].counters["queries_retried"]) != gateway_knows


def test_a_dead_run_shows_the_fields_that_were_read_at_its_last_step_and_the_rest_from_its_whole_copy():
    with started(LONG, Wide) as (world, _):
        user = world.user("user", (0,)).ready()
        for _ in range(5):
            user.call(lambda run: run["row"].max("level"))
            world.run(1)
        last = world.job.step
        world.job.ranks[1].process.kill()
        world.run(5)
        level = user.call(lambda run: run["row"].min("level", last_kept=True))
        both = user.call(lambda run: run["row"].max("other6 - level", last_kept=True))
    assert level.step >= last - 1 and level.value // MODULUS == level.step
    assert both.step < level.step and both.value == 7 and both.complete


@pytest.mark.parametrize(("binding_s", "departures"), [(1.8e-3, 10), (3.3e-3, 6)])
def test_an_agent_has_one_message_each_way_for_all_gateways_batches_about_a_frame(binding_s, departures):
    """There are fewer departures once most of the budget is used, and commands ride with them."""
    writes: Counter[tuple[str, str]] = Counter()
    with started(replace(LONG, binding_s=binding_s)) as (world, lanes):
        team = Team(world, "team", 12)
        queries, _ = Stream(team, probe, 300, burst=2), Stream(team, churn, 2)
        world.run(15)  # The share that is reported is a mean over several seconds.
        queries.forget()
        with watch(End, "write", before=lambda end, _: writes.update([("to", end.peer.host), ("from", end.host)])):
            world.run(20 * 0.6)
    assert lanes[-1] and queries.served == 1 and queries.percentile(0.99) < 0.6 / 3
    for node in world.cluster.nodes:
        assert writes["to", node] / 20 < departures + 1 and writes["from", node] / 20 < departures + 2.5


@pytest.mark.parametrize("seed", range(3))
def test_frames_outlast_a_short_slow_spell_that_the_credit_covers(seed):
    costs = replace(LONG, step_s=0.2, binding_s=4e-3, query_s=2.5e-5, fast_path=True)
    with started(costs, seed=seed) as (world, lanes):
        queries = Stream(Team(world, "team", 6), probe, 100, burst=4)
        world.run(20)
        del lanes[:-1]
        queries.forget()
        for slowness, seconds in ((2.2, 4), (1, 20)):
            world.slowness = slowness
            stretch = measure(world, seconds)
    assert all(lanes) and queries.served == 1 and stretch.added < BUDGET
