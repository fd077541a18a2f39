"""A reply holds the step that it names and every node's part of it, or says what it lacks."""

from __future__ import annotations

import re
from unittest.mock import patch

import numpy as np
import pytest

import livesteer
from livesteer.model.errors import UsageError
from livesteer.rank.boundary.voter import Voter
from livesteer.wire import api
from tests.races.support import answered
from tests.simulator.loop import Violation
from tests.simulator.toy import PATCHES, Toy
from tests.support.races.objects import Gauged, at_next_step


class Forgetful(Toy):
    """Rank 1 leaves out `publish` at one step."""

    skips_at = -1

    def between_steps(self):
        vars(self.steering).pop("publish", None)
        if self.rank == 1 and self.step == self.skips_at:
            self.steering.publish = lambda *_: None


def forget(world):
    world.job.ranks[1].skips_at = world.job.step + 2


@pytest.mark.parametrize("reduces", [True, False])
@pytest.mark.parametrize("lane", ["", "boundary"])
def test_all_ranks_are_told_if_one_misses_a_publish(boot, lane, reduces):
    world = boot(toy=Forgetful, lane=lane, reduces=reduces)
    answered(world, world.user("ann").ready().ask("sum"))
    forget(world)
    with pytest.raises(Violation) as raised:
        world.run(2)
    assert isinstance(raised.value.__cause__, UsageError) and "publish at different steps" in str(
        raised.value.__cause__
    )
    world.job.kill()
    world.scheduler.failure = None


@pytest.mark.parametrize(("nodes", "stations"), [(1, 0), (4, 0), (4, 1)])
def test_steps_are_not_mixed_even_if_the_ranks_fail_to_notice(boot, nodes, stations):
    with patch.object(Voter, "note_publish", create=True):
        world = boot(toy=Forgetful, nodes=nodes, stations=stations, move_every=10**6)
        user = world.user("ann").ready()
        answered(world, user.ask("sum"))
        world.run(1)
        forget(world)
        for _ in range(10):
            answered(world, user.ask("sum", timeout_s=0.5))  # the fixture checks every reply
            world.run(0.1)


@pytest.mark.parametrize("difference", ["zero", "order"])
def test_declarations_that_are_equal_name_one_object_on_every_node(boot, difference):
    class Signed(Toy):
        def declare(self):
            super().declare()
            odd = self.rank == 1
            low = -0.0 if odd and difference == "zero" else 0.0
            names = "ba" if odd and difference == "order" else "ab"
            gauges = self.steering.points("gauges", domain=(low, 0, 9, 9), fields={"level": "m"})
            gauges.set_rows([self.rank], [(1, 1)])
            self.levels = np.ones(1)
            gauges["level"] = lambda: self.levels
            self.steering.parameters("knobs", **{name: livesteer.Param(1.0) for name in names})

    world = boot(toy=Signed, nodes=4)
    assert world.user("ann").call(lambda run: run["gauges"].sum("level")).value == 4
    assert len({key for name in range(4) for key in world.roles[f"agent{name}"].frames._inventory.keys}) == 3


@pytest.mark.parametrize("lane", ["", "boundary"])
def test_an_object_that_a_silent_node_declares_again_is_never_called_absent(boot, lane):
    async def ask_by_name(run):
        if not (reply := await run.session.request(api.Query(0, "gauges", "sum", args), 1.0)).missing:
            return reply
        raise livesteer.Incomplete("a node is missing", reply)

    args = {"field": "level"}
    world, errors = boot(toy=Gauged, lane=lane, step_s=0.2), set()
    user = world.user("ann").ready()
    user.call(lambda run: run["gauges"].sum("level"))
    world.freeze("agent1"), world.freeze("agent2")
    world.run(5)
    for _ in range(3):
        at_next_step(world, Gauged.delete, Gauged.create)
        for _ in range(40):
            with pytest.raises(livesteer.SteeringError) as raised:
                user.call(ask_by_name)
            errors.add(raised.type)
            world.run(0.02)
    assert livesteer.Incomplete in errors and livesteer.BadRequest not in errors


def held_by(world, node, step):
    return [patch for patch, owner in enumerate(world.job.owners(step)) if world.job.nodes[owner] == node]


@pytest.mark.parametrize("lane", ["", "boundary"])
def test_a_gaps_region_holds_its_nodes_patches_though_they_have_moved(boot, lane):
    world = boot(nodes=4, lane=lane)
    user = world.user("ann").ready()
    answered(world, user.ask("sum"))
    world.freeze("agent1")
    world.run(3)
    for _ in range(20):
        reply = answered(world, user.ask("sum")).reply
        for gap in reply.missing:
            assert all(gap.region[0] <= at < gap.region[2] for at in held_by(world, "node1", reply.step))
        world.run(0.1)


@pytest.mark.parametrize("frozen", [["agent1"], ["agent1", "station0"], ["agent1", "station1"]])
def test_a_gaps_region_stays_small_while_no_patch_moves(boot, frozen):
    class Strips(Toy):
        def _mine(self, step):
            return list(range(3 * self.rank, 3 * self.rank + 3))

    world = boot(toy=Strips, nodes=4)
    user = world.user("ann").ready()
    user.call(lambda run: run["row"].sum("level"))
    world.run(1)
    for name in frozen:
        world.freeze(name)
    world.run(5)
    [gap] = user.call(lambda run: run["row"].sum("level", allow_partial=True)).missing
    assert gap.region[::2] == (PATCHES / 4, PATCHES if "station1" in frozen else PATCHES / 2)


class Copied(Toy):
    """Rank 0 holds all of a plate, and from `copies_at` on rank 1 holds it too."""

    copies_at = 0

    def declare(self):
        super().declare()
        self.plate = self.steering.mesh("plate", domain=(0, 0, 1, 1), cells=(2, 2), fields={"level": "m"})

    def between_steps(self):
        if self.step == {0: 0, 1: self.copies_at}.get(self.rank):
            self.plate.set_layout(0, (0, 0), (2, 2))
            self.level = np.full((2, 2), 1.0 + self.rank)
            self.plate["level"] = lambda: self.level


@pytest.mark.parametrize(
    "copies_at",
    [
        0,
        pytest.param(
            60,
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="bug 74: a copy made on a node that is silent"
            ),
        ),
    ],
)
@pytest.mark.parametrize("lane", ["", "boundary"])
def test_areas_prove_no_reply_whole_if_a_silent_node_holds_a_copy(boot, lane, copies_at):
    world = boot(toy=type("Copied", (Copied,), {"copies_at": copies_at}), lane=lane)
    user = world.user("ann").ready()
    world.run(1)
    world.freeze("agent1")
    world.run(4)
    with pytest.raises(livesteer.Incomplete):
        user.call(lambda run: run["plate"].sum("level"))


def test_the_steps_in_doubt_are_reported_when_a_node_that_made_a_copy_while_silent_returns(boot):
    world = boot(toy=type("Copied", (Copied,), {"copies_at": 60}))
    user = world.user("ann").ready()
    world.run(1)
    thaw = world.freeze("agent1")
    world.run(4)
    doubtful = user.call(lambda run: run["plate"].sum("level"))
    assert doubtful.step > 60 and not any("overlap" in it for it in user.call(lambda run: run.status()).problems)
    thaw()
    world.run(4)
    [problem] = [it for it in user.call(lambda run: run.status()).problems if "patches of plate overlap" in it]
    first, last = map(int, re.search(r"steps (\d+) to (\d+)", problem).groups())
    assert 0 < first <= 60 and doubtful.step <= last


@pytest.mark.parametrize("twice", ["node", "station"])
def test_a_node_that_is_reported_twice_is_not_taken_for_an_overlap(boot, twice):
    """A node that moves to another station can be in both stations' summaries of one frame."""
    world = boot()
    user = world.user("ann").ready()
    run_state = world.roles["gateway0"].run_state
    children = run_state._children if twice == "station" else world.roles["station0"]._children
    children.current.append(children.current[0])
    world.run(1)
    assert not [it for it in run_state.problems() if "overlap" in it]
    assert user.call(lambda run: run["row"].sum("level")).complete


class Holed(Toy):
    """Nobody holds a plate's right half. Rank 0 holds its first quarter, and rank 1 the second, or the first too."""

    second_at = 2

    def declare(self):
        super().declare()
        self.plate = self.steering.mesh("plate", domain=(0, 0, 8, 2), cells=(8, 2), fields={"level": "m"})

    def between_steps(self):
        if self.step == 0 and self.rank < 2:
            self.plate.set_layout(0, (x := self.rank * self.second_at, 0), (x + 2, 2))
            self.level = np.full((2, 2), 1.0 + self.rank)
            self.plate["level"] = lambda: self.level


@pytest.mark.parametrize(
    "second_at",
    [
        2,
        pytest.param(
            0, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 74: a copy beside a larger hole")
        ),
    ],
)
def test_a_mesh_with_holes_is_whole_without_a_node_unless_that_holds_a_copy(boot, second_at):
    world = boot(toy=type("Holed", (Holed,), {"second_at": second_at}))
    user = world.user("ann").ready()
    world.run(1)
    world.freeze("agent1")
    world.run(4)
    reply = user.call(lambda run: run["plate"].sum("level", region=(0, 0, 0.9, 2), allow_partial=True))
    assert reply.complete == (second_at == 2)
