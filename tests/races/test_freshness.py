"""Replies should be whole and of a recent step, even around a node that has fallen silent."""

from __future__ import annotations

import asyncio

import numpy as np
import pytest

from livesteer.budget.scheduler import Job
from livesteer.gateway import Gateway
from tests.races.support import answered, losing, outcome
from tests.simulator.network import Network
from tests.simulator.seams import watch
from tests.simulator.toy import PATCHES


@pytest.mark.parametrize("hurt", ["freeze", "kill"])
def test_queries_wait_for_a_lost_agent_however_the_gateways_sweeps_fall(boot, hurt):
    world = boot(stations=1)
    user = world.user("ann").ready()
    world.run(3)
    thaw = world.freeze("agent1")
    asked = user.ask()
    with watch(Gateway, "received", after=lambda gateway, _: gateway.queries._flights.sweep(world.now)):
        world.run(0.3)
        if hurt == "kill":
            world.kill("agent1")
        world.run(1)
    assert not asked.finished
    thaw()
    world.start("agent1")
    assert answered(world, asked).reply.complete


def held_up(world, user):
    """A query whose view has been timed, and which has waited over two steps for one node."""
    for _ in range(3):
        answered(world, user.ask())
        world.run(0.3)
    heal = world.cut("node1", one_way=True)
    asked = user.ask()
    world.run(0.4)
    return heal, asked


def test_an_answer_that_the_network_held_up_is_asked_for_again_at_the_newest_step(boot):
    world = boot(step_s=0.15)
    user = world.user("ann").ready()
    heal, asked = held_up(world, user)
    heal()
    assert answered(world, asked).reply.complete
    assert asked.reply.step >= world.job.step - 1


def test_with_an_agent_dead_replies_are_not_a_frame_behind(boot):
    world = boot(step_s=0.005)
    user, behind = world.user("ann").ready(), []
    world.kill("agent1")
    world.run(3)
    gateway, voter = world.roles["gateway0"], world.job.ranks[0].steering._boundary._voter
    for _ in range(300):
        user.ask()
        world.run(0.003)
        behind.append(voter.published - gateway.run_state.mark.serial)
    assert sum(behind) < len(behind) / 2


def test_an_answer_that_was_held_up_stands_while_queries_are_in_debt(boot):
    world = boot(step_s=0.15)
    user, gateway = world.user("ann").ready(), world.roles["gateway0"]
    heal, asked = held_up(world, user)
    gateway.queries.admission.scheduler.admit(Job("bo", None, "a long burst", 0.0, cost_s=1.5))
    world.until(lambda: gateway.queries.admission.is_short, "the gateway has not noticed the debt")
    heal()
    assert answered(world, asked).reply.complete
    assert asked.finished - asked.began < 1 and not gateway.counters["queries_retried"]


def hold_up(world, name, at_s, for_s):
    """As a busy machine does."""
    world.scheduler.later(at_s, lambda: world.scheduler.later(for_s, world.freeze(name)))


def test_a_gateway_that_is_held_up_again_and_again_still_notices_a_cut_station(boot):
    world = boot()
    user = world.user("ann").ready()
    for turn in range(8):
        hold_up(world, "gateway0", 0.3 + 0.6 * turn, 0.21)
    mend = world.cut("station0")
    asked, sent = user.ask(), user.send()
    world.run(1.3)
    assert asked.reply.complete and sent.outcome
    mend()


def test_a_deaf_station_that_keeps_its_link_is_not_waited_for_once_it_hears_no_node(boot):
    world = boot()
    user = world.user("ann").ready()
    world.roles["station0"]._uplinks[0]._watch.cancel()  # as if it had been held up, or had grown patient
    mend = world.cut("*", "station0", one_way=True)
    asked = user.ask()
    world.run(1.0)
    assert asked.reply.complete
    mend()


def test_an_agent_that_is_briefly_held_up_leaves_a_frozen_station_hardly_later(boot):
    world = boot()
    user, uplink = world.user("ann").ready(), world.roles["agent0"]._uplink
    thaw = world.freeze("station0")
    asked = user.ask()
    world.run(0.01)
    due_s = uplink.link.heard_at + world.cluster.silence_s - world.now
    hold_up(world, "agent0", due_s - 0.01, 0.12)
    world.run(due_s + 0.3)
    assert asked.reply.complete
    thaw()


def test_a_quick_query_that_keeps_losing_its_frame_on_a_busy_node_is_tried_until_it_is_whole(boot):
    world = boot(step_s=0.02, delay_s=0.015)
    user = world.user("ann").ready()
    for _ in range(3):
        answered(world, user.ask())
        world.run(1)
    with losing(world, lambda batch: True):
        asked = user.ask()
        world.run(1.5)
    assert answered(world, asked).reply.complete


def test_a_gap_holds_what_its_node_had_at_the_step_before_its_last(boot):
    """A gateway that starts after the node was dropped has no proof of the last step, so it takes the one before."""
    world = boot(nodes=4, stations=1, unevenness=0)
    user = world.user("ann").ready()
    answered(world, user.ask("sum"))
    world.run(1)

    def has_shrunk() -> bool:
        step = world.roles["gateway0"].run_state.mark.step
        before, now = (np.flatnonzero(np.equal(world.job.owners(at), 1)) for at in (step - 1, step))
        return len(before) and len(now) and before[-1] > now[-1]

    world.until(has_shrunk, "node1 keeps its right end")
    last = world.roles["gateway0"].run_state.mark.step
    thaws = [world.freeze(name) for name in ("rank1", "agent1")]
    world.run(5)
    world.kill("gateway0")
    world.start("gateway0")
    reply = answered(world, world.user("bob").ready().ask("sum")).reply
    [gap] = reply.missing
    held = np.flatnonzero(np.equal(world.job.owners(reply.step), 1))
    assert reply.step == last - 1 and gap.region[0] <= held[0] and held[-1] + 1 <= gap.region[2]
    for thaw in thaws:
        thaw()


def test_a_gap_holds_what_its_node_had_at_the_replys_step_though_a_later_one_is_known(boot):
    world = boot(nodes=4, stations=1, unevenness=0)
    user, run_state = world.user("ann").ready(), world.roles["gateway0"].run_state
    answered(world, user.ask("sum"))
    world.run(1)

    def held(step: int) -> np.ndarray:
        return np.flatnonzero(np.equal(world.job.owners(step), 1))

    def will_shrink() -> bool:
        now, after = held(run_state.mark.step), held(run_state.mark.step + 1)
        return len(now) and len(after) and now[-1] > after[-1]

    world.until(lambda: not will_shrink(), "node1 always shrinks")
    world.until(will_shrink, "node1 keeps its right end")
    step, heal = run_state.mark.step, world.cut("station0", "node1", one_way=True)
    asked = user.ask("sum")
    world.until(lambda: run_state.mark.step > step, "no later step came")
    thaws = [world.freeze(name) for name in ("rank1", "agent1")]
    reply = answered(world, asked).reply
    [gap] = reply.missing
    assert reply.step == step and gap.region[0] <= held(step)[0] and held(step)[-1] + 1 <= gap.region[2]
    for undo in (heal, *thaws):
        undo()


@pytest.mark.parametrize("step_s", [0.1, 0.4])
def test_no_reply_is_two_steps_behind(boot, step_s):
    world = boot(step_s=step_s, unevenness=0, delay_s=0.003)
    user = world.user("ann").ready()
    world.run(20 * step_s)
    behind = []
    for _ in range(80):
        world.run(0.07 * step_s)
        reply = answered(world, user.ask()).reply
        behind.append(world.job.step - 1 - reply.step)  # the job's step is the one under way
    assert max(behind) == 1, "".join(map(str, behind))


@pytest.mark.parametrize(("step_s", "after_a_slow_hop_s"), [(0.004, 0.1), (0.02, 0.1), (0.04, 0.12)])
def test_no_reply_is_stale_where_only_some_steps_are_kept(boot, step_s, after_a_slow_hop_s):
    """They are at very short steps, and while requests wait for lasting frames.

    The network's delays have no bound. At the longest steps, a hop of over four times the mean may cost one more.
    """
    world = boot(step_s=step_s, unevenness=0, delay_s=0.003)
    user, steps, delays_s = world.user("ann").ready(), [], []
    world.run(2)
    world.enter_context(watch(Network, "delay", after=lambda _, delay_s: delays_s.append(delay_s)))
    for _ in range(200):
        delays_s.clear()
        world.processes["gateway0"].call_soon(world.roles["gateway0"].run_state.want_frame)
        steps.append(answered(world, user.ask()).reply.step)
        assert (world.job.step - 1 - steps[-1]) * step_s <= (0.1 if max(delays_s) < 4 * 0.003 else after_a_slow_hop_s)
    assert max(np.diff(steps)) > 1


@pytest.mark.parametrize("lends", [True, False])
def test_at_long_steps_a_confirmed_command_is_shown_by_the_frame_of_its_own_step(boot, lends):
    world = boot(step_s=0.9, lends=lends)
    user = world.user("ann").ready()
    answered(world, user.ask())
    world.run(5)
    for turn in range(12):
        world.run(0.075 * turn)
        step = outcome(world, user.send()).step
        assert answered(world, user.ask()).reply.step == step


def test_an_agent_leaves_a_frozen_station_for_one_that_answers_before_it_counts_as_silent(boot):
    world = boot()
    uplink = world.roles["agent0"]._uplink
    world.freeze("station0")
    world.run(0.01)
    frozen = uplink.link
    world.run(frozen.heard_at + world.cluster.silence_s - 0.1 - world.now)
    assert uplink.link not in (None, frozen)


def test_an_agent_stays_with_a_station_that_speaks_before_another_answers(boot):
    world = boot()
    uplink = world.roles["agent0"]._uplink
    thaws = [world.freeze(name) for name in ("station0", "station1")]
    world.run(0.01)
    first, dials = uplink.link, uplink.dials
    world.run(first.heard_at + world.cluster.silence_s - 0.1 - world.now)
    for thaw in thaws:
        thaw()
        world.run(0.05)
    world.run(1)
    assert uplink.link is first and uplink.dials == dials + 1


@pytest.mark.parametrize("earlier", [3, 7, 11, 15])
def test_a_query_that_has_waited_over_half_its_time_for_a_frozen_agent_is_answered_at_a_new_step(boot, earlier):
    world = boot(step_s=0.15, lane="boundary", stations=1)
    user = world.user("ann").ready()
    for _ in range(earlier):
        answered(world, user.ask("sum"))
    board = world.roles["agent1"]._ranks.board
    asked, staged = user.ask("sum", timeout_s=4), board.staged()
    world.until(lambda: board.staged() != staged, "the batch has not reached the node")
    hold_up(world, "agent1", 0, 2.5)
    assert answered(world, asked).reply.complete
    assert asked.finished - asked.began > 2.5 and asked.reply.step >= world.job.step - 2


def test_an_agent_that_started_before_its_station_goes_to_it_within_two_seconds(boot):
    world = boot()
    for name in ("agent0", "station0"):
        world.kill(name)
    world.start("agent0")
    world.run(1)
    uplink = world.roles["agent0"]._uplink
    assert uplink.link.transport.peer.host == "station1"
    world.start("station0")
    world.run(2)
    assert uplink.link.transport.peer.host == "station0"


@pytest.mark.parametrize("hurt", ["freeze", "kill"])
def test_replies_that_need_no_lost_node_are_of_the_newest_frame_at_long_steps(boot, hurt):
    world = boot(nodes=4, ranks=4, stations=2, step_s=0.55)
    user = world.user("ann").ready()

    def lags() -> set[int]:
        """Of a probe in each patch that can be reached, in the middle of a step."""
        step = world.job.step
        world.until(lambda: world.job.step > step, "no step finishes")
        world.run(0.2)

        async def ask(run):
            asked = [run["row"].probe("level", at=(it + 0.5, 0.5), timeout=0.2) for it in range(PATCHES)]
            return await asyncio.gather(*asked, return_exceptions=True)

        step = world.job.step
        return {step - it.step for it in user.call(ask) if not isinstance(it, Exception)}

    usual = [lags() for _ in range(6)][-1]
    getattr(world, hurt)("agent1")
    world.run(2)
    assert len(usual) == 1 and [lags() for _ in range(4)] == [usual] * 4
