"""Where the ranks answer seconds apart, the system's own defences must add no work."""

from __future__ import annotations

import asyncio
from collections import Counter
from types import SimpleNamespace
from unittest.mock import patch

from msgspec.structs import replace

from livesteer.gateway.absences import Absences
from livesteer.gateway.caller import Caller
from livesteer.gateway.flights import Flights
from livesteer.gateway.gathers import Gathers
from livesteer.gateway.queries import Queries
from livesteer.gateway.run_state import RunState
from livesteer.model import cover
from livesteer.wire import bulk
from tests.simulator.cores import CoreWorld, Costly, Costs
from tests.simulator.seams import watch
from tests.simulator.toy import PATCHES
from tests.simulator.traffic import Stream, Team, measure, probe
from tests.simulator.world import Shape, World
from tests.support.simulator.slow_parts import running


def answers(world):
    return sum(world.roles[f"gateway{it}"].counters["queries_answered"] for it in range(world.shape.gateways))


def test_clients_do_not_ask_twice_for_a_wait_that_is_usual():
    with running(rate=40, lane="boundary", step_s=2.3, unevenness=0.0) as site:
        world = site.world
        world.run(10)
        site.queries.stop()
        world.run(5)
        before, queries = answers(world), Stream(site.queries._team, probe, 40)
        world.run(25)
        queries.stop()
        world.run(5)
        assert queries.served == 1 and answers(world) - before <= 1.05 * len(queries.waits)


def test_a_new_client_knows_the_gap_between_answers_before_it_has_had_any():
    with running(rate=5, lane="boundary", step_s=4.0, unevenness=0.0) as site:
        world = site.world
        world.run(20)
        site.queries.stop()
        world.run(6)
        before, user = answers(world), world.user("ann").ready()
        step = world.job.step
        world.until(lambda: world.job.step > step, "the step has not ended")
        world.run(0.1)
        asked = user.ask("sum", timeout_s=6)
        world.run(10)
        assert asked.reply.complete and answers(world) == before + 1
        assert user.run.session.gateways.moves == 1


def test_a_query_that_a_gateway_has_given_up_is_not_asked_again_with_no_boundary_left():
    with running(rate=5, lane="boundary", step_s=8.0, unevenness=0.0) as site:
        world = site.world
        world.run(26)
        site.queries.stop()
        world.run(8)
        step, user = world.job.step, world.user("ann").ready()
        world.until(lambda: world.job.step > step, "the step has not ended")
        world.run(0.1)
        asked, submitted = user.ask("sum", timeout_s=5), []
        with watch(Queries, "submit", before=lambda *given: submitted.append(given)):
            world.run(10)
        assert asked.error and len(submitted) == 1


def test_agents_keep_their_station_for_a_lag_that_is_small_beside_the_wait_for_a_boundary():
    with running(rate=20, lane="boundary", step_s=1.0) as site:
        site.world.run(3)
        site.world.network.slow["station1"] = 0.025  # Its agents then see a lag of about 0.1 s.
        site.world.run(20)
        assert not [it for it in site.moves if it.startswith("agent")] and site.queries.served == 1


def test_agents_that_answer_from_frames_leave_such_a_station_however_long_steps_are():
    with running(rate=20, step_s=1.0) as site:
        site.world.run(3)
        site.world.network.slow["station1"] = 0.025  # Its agents then see a lag of about 0.1 s.
        site.world.run(20)
        assert not site.cells()["station1"]


async def ask_many(run, count=40):
    """The regions differ, so that no query shares another's answer."""
    regions = [(it / 1000, 0, PATCHES, 1) for it in range(count)]
    return await asyncio.gather(*[run["row"].sum("level", region=it, allow_partial=True) for it in regions])


def ask_without_a_node(world, count):
    user = world.user("ann").ready()
    world.freeze("agent1")
    replies = user.call(lambda run: ask_many(run, count))
    assert all([gap.node for gap in it.missing] == ["node1"] for it in replies)


def test_a_missing_node_is_described_once_for_many_partial_replies():
    with World(Shape()) as world:
        world.boot()
        with patch.object(cover, "bounds", wraps=cover.bounds) as bounds:
            ask_without_a_node(world, 40)
        assert 1 <= bounds.call_count <= 4


def test_replies_that_lack_the_same_nodes_share_one_look_at_the_members():
    with World(Shape()) as world:
        world.boot()
        looks = []
        with watch(Absences, "_list", before=lambda *_: looks.append(1)):
            ask_without_a_node(world, 40)
        assert 1 <= len(looks) <= 4


def test_a_gateway_turns_to_other_work_while_it_ends_many_overdue_queries():
    ended = [0]  # in each sweep

    def take_10_ms(*_):
        world.scheduler.running.cpu_s += 0.01
        ended[-1] += 1

    with World(Shape()) as world:
        world.boot()
        with (
            watch(Flights, "sweep", before=lambda *_: ended.append(0)),
            watch(Flights, "_finish_in_part", before=take_10_ms),
        ):
            ask_without_a_node(world, 40)
    assert sum(ended) == 40 and max(ended) <= 3


def test_a_gateway_turns_to_other_work_while_it_finishes_a_boundarys_queries():
    finished = Counter()  # in each turn of the loop

    def take_10_ms(*_):
        world.scheduler.running.cpu_s += 0.01
        finished[world.scheduler.events] += 1

    with World(Shape(lane="boundary", step_s=0.5)) as world:
        world.boot()
        with watch(Flights, "_finish", before=take_10_ms):
            assert all(it.complete for it in world.user("ann").ready().call(ask_many))
    assert finished.total() == 40 and max(finished.values()) <= 3


def test_edits_of_arrays_that_only_lasting_frames_name_do_not_end_the_cadence():
    def edit(toy):
        publisher = toy.steering._publisher
        publisher.lending_s += 1e-6
        publisher._editor.spent_s += 1e-6

    with (
        watch(Costly, "_advance", before=edit),
        CoreWorld(Costs(step_s=0.5, answering_s=0.06), ranks_per_core=1) as world,
    ):
        world.boot()
        queries = Stream(Team(world, "team", 10), probe, 40)
        world.run(30)
        assert measure(world, 30).added < 0.05 and queries.served == 1


def test_a_gather_that_asks_again_takes_the_frame_that_was_kept_for_its_first_try():
    """The node lacks memory for it at first, as when its reserves are still being allocated."""
    tries = []  # After each, so many frames had been asked for.

    async def ask_once(gathers, caller, *args):
        await real(gathers, caller, *args)
        return None, [SimpleNamespace(lacking_bytes=int(len(tries) < 4), portion=None)]

    def submit(queries, caller, query, respond, path, *args):
        def note(reply):
            tries.append(wants.call_count)
            world.scheduler.running.call_later(1.0, respond, replace(reply, result={"value": []}))

        return real_submit(queries, caller, replace(query, view="census", args={}), note, None, *args)

    real, real_submit = Gathers._ask_once, Queries.submit
    with World(Shape(lane="boundary", step_s=0.2)) as world:
        world.boot()
        gathers, caller = world.roles["gateway0"].gathers, Caller("ann", False)
        with (
            patch.object(Gathers, "_ask_once", ask_once),
            patch.object(Queries, "submit", submit),
            patch.object(RunState, "want_frame", autospec=True, side_effect=RunState.want_frame) as wants,
        ):
            asking = gathers._ask_until_ready(caller, bulk.Pin("row", ["level"]), "gather")
            task = world.processes["gateway0"].create_task(asking)
            world.until(task.done, "the gather has no step")
    task.result()
    assert len(tries) == 4 and len(set(tries)) == 1
