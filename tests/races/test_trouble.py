"""What clients are told, in either lane, when the run or its network is in trouble."""

from __future__ import annotations

import errno
import os

import numpy as np
import pytest

import livesteer
from livesteer.rank.boundary.boundary import Frame
from tests.races.support import answered, outcome, restart_ranks, steer
from tests.simulator.toy import PATCHES, InPlace, Lazy, Toy
from tests.support.races.objects import Gauged


@pytest.fixture(params=["", "boundary"], ids=["frames", "boundary"])
def start(boot, request):
    def start(**shape):
        world = boot(lane=request.param, **shape)
        user = world.user("ann").ready()
        answered(world, user.ask("sum"))
        world.run(1)
        return world, user

    return start


def status(user):
    return user.call(lambda run: run.status())


def halt(world, user, how):
    """Stop the run at node1, just after the user has seen a step that no lasting frame holds."""
    run_state = world.roles["gateway0"].run_state
    while answered(world, user.ask("sum")).reply.step < run_state.lasting.step + 2 and not run_state.regular:
        pass
    undo = world.kill("rank1") if how == "dead" else world.freeze("rank1")
    world.run(3)
    return undo or (lambda: None)


@pytest.mark.parametrize("how", ["stalled", "dead"])
def test_a_hung_or_dead_run_shows_every_field_of_a_recent_step_though_nobody_had_asked_for_them(start, how):
    class Wide(Toy):
        def declare(self):
            super().declare()
            fields = {name: "m" for name in "abcdef"}
            self.wide = self.steering.mesh("wide", domain=(0, 0, 4, 1), cells=(256, 64), fields=fields)
            self.wide.set_layout(0, (64 * self.rank, 0), (64 * self.rank + 64, 64))
            self.values = np.zeros((6, 64, 64))
            for name, array in zip(fields, self.values, strict=True):
                self.wide[name] = lambda array=array: array

        def between_steps(self):
            self.values.T[...] = 10 * self.step + np.arange(6)

    world, user = start(toy=Wide)
    undo = halt(world, user, how)
    found = status(user)
    assert (found.state, found.holding_up) == (how, ["node1"])
    questions = [("wide", "mean", {"field": name}) for name in "abcdef"]
    for replies in (
        user.call(lambda run: run.query_all(questions, last_kept=True)),
        world.user("newcomer").call(lambda run: run.query_all(questions)),
    ):
        step = replies[0].step
        assert [it.value for it in replies] == [10 * step + at for at in range(6)]
        assert world.job.step - 30 < step <= world.job.step
    undo()


@pytest.mark.parametrize("toy", [Toy, Lazy, InPlace])
@pytest.mark.parametrize("how", ["stalled", "dead"])
def test_a_client_is_taken_back_only_if_it_asks_and_otherwise_hears_of_the_node_and_the_step(start, how, toy):
    world, user = start(toy=toy)
    undo, seen = halt(world, user, how), user.asked[-1].reply.step
    asked = answered(world, user.ask("sum", timeout_s=1))
    kept = user.call(lambda run: run["row"].sum("level", last_kept=True))
    if asked.reply:
        assert asked.reply.complete and kept.step == asked.reply.step >= seen
    else:
        assert (
            kept.step < seen
            and "node1" in str(asked.error)
            and f"last_kept to see step {kept.step}," in str(asked.error)
        )
        assert how == "stalled" or asked.finished - asked.began < 0.05
    undo()
    assert how == "dead" or answered(world, user.ask("sum")).reply.step >= seen


def test_a_paused_node_is_named_and_the_other_nodes_can_still_be_read(start):
    world, user = start(move_every=10**6)
    thaws = [world.freeze(name) for name in ("rank1", "agent1")]
    world.run(4)
    found = status(user)
    assert (found.state, found.holding_up) == ("stalled", ["node1"])
    reply = user.call(lambda run: run["row"].sum("level", last_kept=True, allow_partial=True))
    assert [(gap.node, gap.ranks) for gap in reply.missing] == [("node1", [1])]
    for thaw in thaws:
        thaw()


def test_a_node_that_is_lost_while_the_others_copy_their_state_leaves_the_last_copy_readable(start):
    class Halting(InPlace):
        halts = halted = False

        def _show(self):
            if self.halts and self.steering._boundary.presenter.keeping is Frame.LASTING:
                self.halted = True
                self.process.sleep(1000)
            super()._show()

    world, _ = start(toy=Halting, move_every=10**6)
    world.job.ranks[1].halts = True
    world.until(lambda: world.job.ranks[1].halted, "no lasting frame is kept")
    world.kill("agent1")
    world.run(4)
    reply = world.user("newcomer").call(lambda run: run["row"].sum("level", allow_partial=True))
    assert [(gap.node, gap.ranks) for gap in reply.missing] == [("node1", [1])]


@pytest.mark.parametrize("stations", [1, 2])
def test_a_frozen_station_makes_no_run_look_stalled_and_gets_no_node_blamed(start, stations):
    world, user = start(stations=stations)
    thaw, states = world.freeze("station0"), set()
    for _ in range(40):
        found = status(user)
        states.add(found.state)
        assert not found.holding_up
        world.run(0.15)
    assert states == {"running", "unreachable"} if stations == 1 else states <= {"running"}
    thaw()


def test_status_counts_pieces_only_at_a_step_for_which_it_knows_them_all(start):
    world, user = start()
    for hurt in (lambda: None, lambda: world.kill("agent1")):
        hurt()
        for _ in range(10):
            world.run(0.17)
            found = status(user)
            assert found.pieces == {} or (found.pieces == {"row": PATCHES} and found.pieces_step <= world.job.step)
            assert found.pieces or "agent1" not in world.roles
    world.start("agent1")


@pytest.mark.parametrize("first_s", [0.3, 5.0])
def test_one_clients_timeout_does_not_end_a_query_that_another_shares(start, first_s):
    world, ann = start(stations=1)
    bo, run_state = world.user("bo").ready(), world.roles["gateway0"].run_state
    step = run_state.step
    # Queries rightly share nothing if a new frame comes between them, so these are sent just after one.
    while run_state.regular and run_state.step == step:
        world.run(0.001)
    thaw = world.freeze("agent1")
    both = [ann.ask("sum", timeout_s=first_s), bo.ask("sum", timeout_s=5.3 - first_s)]
    world.scheduler.later(0.6, thaw)
    hasty, patient = sorted([answered(world, asked) for asked in both], key=lambda it: it.timeout_s)
    assert world.roles["gateway0"].counters["queries_shared"]
    assert [gap.node for gap in hasty.reply.missing] == ["node1"] and patient.reply.complete


def test_an_object_that_is_deleted_and_declared_again_within_a_step_never_reads_as_empty(start):
    class Remaking(Gauged):
        def between_steps(self):
            if not self.step % 5:
                self.delete()
                self.create()

        def _show(self):
            self.process.sleep(0.015 * (self.rank == 2))
            super()._show()

    world, user = start(toy=Remaking)
    for _ in range(60):
        assert user.call(lambda run: run["gauges"].sum("level")).value == 30
        world.run(0.011)


@pytest.mark.parametrize("hurt", ["freeze", "kill"])
def test_an_object_whose_only_node_is_lost_is_listed_named_as_missing_and_steered(start, hurt):
    class Lonely(Gauged):
        owners = (1,)

    world, user = start(toy=Lonely)
    thaw = getattr(world, hurt)("agent1")
    world.run(1.5)
    reply = user.call(lambda run: run["gauges"].max("level", allow_partial=True))
    assert reply.value is None and [gap.node for gap in reply.missing] == ["node1"]
    assert "gauges" in user.call(lambda run: run.objects())
    assert steer(user, "gauges", "set", field="level", value=2.0).status == "applied"
    thaw() if thaw else world.start("agent1")
    assert user.call(lambda run: run["gauges"].max("level")).value == 2


def test_a_mesh_that_outgrows_shared_memory_is_still_answered_fresh_and_status_says_what_is_wrong(start, monkeypatch):
    class Growing(Toy):
        def declare(self):
            super().declare()
            self.grown = self.steering.mesh(
                "grown", domain=(0, 0, 1, 1), cells=(8, 8), levels=6, fields={"f": livesteer.Field("m", writable=True)}
            )

        def between_steps(self):
            if self.rank == 0:
                level = 5 * (self.step > 60)
                self.grown.set_layout(level, (0, 0), (8 << level, 8 << level))
                self.values = np.full((8 << level, 8 << level), float(self.step))
                self.grown["f"] = lambda: self.values

    def allocate(fd, offset, size, allocate=os.posix_fallocate):
        if size > 400_000 and offset:
            raise OSError(errno.ENOSPC, "No space left on device")
        allocate(fd, offset, size)

    monkeypatch.setattr("os.posix_fallocate", allocate)
    world, user = start(toy=Growing, lends=False)
    while world.job.step < 110:
        reply = user.call(lambda run: run["grown"].mean("f"))
        assert reply.value == reply.step >= world.job.step - 12
        world.run(0.05)
    assert reply.step >= world.job.step - 3 and "shared memory has no room" in status(user).problems[0]


def test_a_resumed_run_counts_no_command_as_applied_before_it_has_caught_up(start):
    world, user = start()
    checkpoint = world.job.checkpoints[0]
    world.run(2)
    outcome(world, user.send())
    restart_ranks(world, checkpoint)
    world.until(world.is_whole, "the run has not resumed")
    found = status(user)
    assert (found.logged, found.applied) == (1, 0) and "catching up" in found.problems[0]
    world.run(4)
    found = status(user)
    assert (found.applied, found.problems) == (1, [])


def test_queries_that_fill_a_connection_crowd_out_neither_its_commands_nor_the_waits_for_them(start):
    world, user = start()
    thaw, refusals = world.freeze("agent1"), []

    async def ask(number):
        try:
            await user.run["row"].window("level", shape=(200, 200 + number))
        except livesteer.Overloaded as error:
            refusals.append(str(error))

    for number in range(1100):
        user.process.create_task(ask(number % 300))
    world.until(lambda: refusals, "no query is refused")
    assert "already has" in refusals[0] or "as many requests" in refusals[0]
    assert steer(user, "row", "stir", number=7).status == "applied"
    thaw()


@pytest.mark.parametrize("restarts", [False, True])
def test_a_node_is_still_named_when_its_station_has_no_other(start, restarts):
    world, user = start(nodes=2, ranks=2)
    thaws = [world.freeze("rank1"), world.freeze("agent1")]
    world.run(6)  # by when the station has dropped it
    if restarts:
        world.kill("gateway0")
        world.start("gateway0")
        world.run(3)
    reply = user.call(lambda run: run["row"].sum("level", last_kept=True, allow_partial=True))
    assert [(gap.node, gap.ranks) for gap in reply.missing] == [("node1", [1])]
    assert status(user).holding_up == ["node1"]
    for thaw in thaws:
        thaw()


def test_a_client_leaves_a_gateway_that_has_lost_a_station(boot):
    """A gateway that has lost one station lacks nodes that the other gateways reach."""
    world = boot(gateways=3, nodes=2)
    users = [world.user(f"user{number}").ready() for number in range(6)]
    world.run(3)
    mend = world.cut(users[0].call(lambda run: run.status()).gateway, "station1")
    world.run(5)
    for _ in range(8):
        for user in (*users, world.user(f"user{len(world.users)}").ready()):
            assert answered(world, user.ask()).reply.complete
        world.run(1)
    mend()


@pytest.mark.parametrize("steps", [3, 7, 11])
def test_the_status_of_a_stalled_run_has_its_last_step_with_that_steps_time(start, steps):
    world, user = start()
    step = world.job.step + steps
    world.until(lambda: world.job.step >= step, "the run is stuck")
    thaw = world.freeze("rank1")
    world.run(4)
    found = status(user)
    assert (found.state, found.time) == ("stalled", found.step / 10)
    assert found.step == min([it.step for it in world.job.ranks]) - 1
    thaw()
