"""Whatever can fail, or differ between ranks, is decided on all of them before any acts."""

from __future__ import annotations

import math
import sys

import numpy as np
import pytest

import livesteer
from livesteer import Param
from tests.races.support import answered, outcome, steer
from tests.simulator.toy import Toy
from tests.support.races.agreement import BOX, group
from tests.support.races.objects import Gauged, at_next_step
from tests.support.races.schedules import Timed, actions, done, run_to, widen_at


class Dusty(Gauged):
    """Each rank has two points, and rank 1's array of charges is soon spoilt."""

    def declare(self):
        super().declare()
        self.dust = self.steering.points(
            "dust",
            domain=BOX,
            fields={"mass": livesteer.Field("kg", writable=True), "charge": livesteer.Field("C", writable=True)},
        )
        self.dust.set_rows([2 * self.rank, 2 * self.rank + 1], [(self.rank, 0.5)] * 2)
        self.mass = np.zeros(2)
        self.dust["mass"] = lambda: self.mass
        self.charge = np.zeros(2)
        self.dust["charge"] = lambda: self.charge
        self.dust.command(lambda target: self.lengthen(), name="lengthen")

    def lengthen(self):
        if self.rank == 1:
            self.charge = np.zeros(3)

    def lock(self):
        self.charge.flags.writeable = self.rank != 1

    def copy(self):
        if self.rank == 1:
            self.dust["charge"] = lambda: self.charge.copy()

    def widen(self):
        if self.rank != 1:
            self.charge = np.zeros((2, 3))


def spoilt(boot, spoil):
    world = boot(toy=Dusty)
    user = world.user("ann").ready()
    assert steer(user, "dust", "set", field="charge", value=0).status == "applied"
    at_next_step(world, spoil)
    world.run(0.5)
    return world, user


@pytest.mark.parametrize("spoil", [Dusty.lengthen, Dusty.lock, Dusty.copy])
def test_a_write_that_one_rank_cannot_take_is_rejected_on_all(boot, spoil):
    world, user = spoilt(boot, spoil)
    alone = steer(user, "dust", "set", field="charge", value=1)
    both = group(user, *[("dust", "set", {"field": field, "value": 1}) for field in ("mass", "charge")])
    assert (alone.status, both.status) == ("rejected", "rejected") and "dust['charge'] on rank 1" in alone.error
    assert not any(rank.charge.any() or rank.mass.any() for rank in world.job.ranks)
    assert steer(user, "dust", "set", field="mass", value=1).status == "applied"


def test_a_scatter_whose_rows_suit_only_some_ranks_is_rejected_on_all(boot):
    world, user = spoilt(boot, Dusty.widen)
    assert steer(user, "dust", "scatter", field="charge", values=np.ones((2, 3)), ids=[0, 2]).status == "rejected"
    assert not any(rank.charge.any() for rank in world.job.ranks)


def test_a_write_is_checked_again_after_a_handler_in_its_group(boot):
    world = boot(toy=Dusty)
    write = ("dust", "set", {"field": "charge", "value": 1})
    ended = group(world.user("ann").ready(), ("dust", "lengthen", {}), write)
    assert (ended.status, ended.ranks) == ("failed", (1,)) and "command 2 of 2" in ended.error
    assert not any(rank.charge.any() for rank in world.job.ranks)


def haunted(count, ids=True):
    """Rank 0 owns points, of which the first has drifted out of the domain. Rank 1 has their ghosts."""

    class Haunted(Toy):
        def declare(self):
            super().declare()
            if self.rank < 2:
                dots, xs = (
                    self.steering.points(
                        "dots", domain=BOX, fields={"u": livesteer.Field("m", writable=True)}, ids=ids
                    ),
                    np.full(count, 5.0),
                )
                xs[0] = 9.9 if self.rank and ids else -0.1
                dots.set_rows(np.arange(count) if ids else None, np.c_[xs, xs * 0 + 0.5], np.full(count, self.rank))
                self.u = np.zeros(count)
                dots["u"] = lambda: self.u

    return Haunted


@pytest.mark.parametrize(("count", "ids"), [(5000, True), (3, False)])
def test_ghosts_are_written_with_their_owners_however_many_and_without_ids(boot, count, ids):
    world = boot(toy=haunted(count, ids))
    user = world.user("ann").ready()
    for value, box in ((1, (-1, 0, 1, 1)), (10, (4, 0, 10, 1)), (100, (-1, 0, 6, 1))):
        assert steer(user, "dots", "add", field="u", value=value, region=box).status == "applied"
    assert [rank.u.tolist() for rank in world.job.ranks[:2]] == [[101] + [110] * (count - 1)] * 2


class Leaving(Toy):
    """A handler leaves by `sys.exit`, and the solver goes on to close, as a `with` block would."""

    def declare(self):
        super().declare()
        self.steering.parameters("job").command(lambda target: sys.exit(0), name="quit")

    def _advance(self):
        try:
            super()._advance()
        except SystemExit:
            self.job.last_step = self.step
            self._show()


def test_a_command_whose_handler_exits_has_an_outcome(boot):
    world = boot(toy=Leaving)
    ended = steer(world.user("ann").ready(), "job", "quit")
    assert (ended.status, ended.error) == ("failed", "SystemExit: 0")
    world.until(lambda: world.job.ended, "the run has not ended")


class Latecomer(Gauged):
    """Only rank 1 has the breach at first."""

    def declare(self):
        super().declare()
        self.breach = None
        if self.rank == 1:
            self.declare_breach()

    def declare_breach(self):
        if not self.breach:
            declared = {"inflow": Param(120.0), "width": Param(1), "site": Param(type="region")}
            self.breach = self.steering.parameters("breach", **declared)
            self.breach.command(self._double, name="double")
            self.first_values = dict(self.breach.values)

    def _double(self, target):
        target["width"] *= 2

    def _checkpoint(self, kept):
        pass


def test_a_rank_that_declares_parameters_late_starts_from_what_commands_have_set(boot):
    world = boot(toy=Latecomer)
    user = world.user("ann").ready()
    steer(user, "breach", "double")
    steer(user, "breach", "set", inflow=400, site=(0, 0, 1, 2))
    at_next_step(world, Latecomer.declare_breach)
    world.run(0.5)
    late = [rank.first_values for rank in world.job.ranks if rank.rank != 1]
    assert [(it["inflow"], it["width"], it["site"] and it["site"].bounds) for it in late] == [
        (400, 2, (0, 0, 1, 2))
    ] * 3
    steer(user, "breach", "double")
    assert [rank.breach["width"] for rank in world.job.ranks] == [4] * 4


class Namesake(Toy):
    """Its parameters have the names of a built-in write's arguments."""

    def declare(self):
        super().declare()
        others = {"field": Param(""), "value": Param(0.0), "ids": Param(0)}
        self.rain = self.steering.parameters("rain", region=Param(np.zeros(4)), **others)
        self.snow = self.steering.parameters("snow", region=Param(type="point"), **others)


def test_parameters_may_have_any_names(boot):
    world = boot(toy=Namesake)
    user = world.user("ann").ready()
    for name, region in (("rain", [2, 2, 5, 5]), ("snow", [2, 2])):
        assert steer(user, name, "set", region=region).status == "applied"
        assert steer(user, name, "set", region=region, field="u", value=1, ids=3).status == "applied"
    assert all(rank.rain["region"].tolist() == [2, 2, 5, 5] for rank in world.job.ranks)


@pytest.mark.parametrize("lag", [1e-7, 0.25])
@pytest.mark.parametrize("shape", [{}, {"like_mpi": True}, {"like_mpi": True, "reduces": False}])
def test_an_action_waits_until_the_clocks_of_all_ranks_have_reached_its_time(boot, lag, shape):
    class Apart(Timed):
        def declare(self):
            super().declare()
            publish = self.steering.publish
            self.steering.publish = lambda step, time: publish(step, time - lag * (self.rank == 2))

        def time_of(self, step):
            return (step / 10 - lag * (self.rank == 2),)

        def _checkpoint(self, kept):
            pass

    world = boot(toy=Apart, **shape)
    user = world.user("ann").ready()
    plan, step = widen_at(user, at_time=6.0), 60 + math.ceil(10 * lag)
    run_to(world, step)
    assert actions(user) == [(plan.index, "applied", step)]
    assert all((rank.seen[step - 1], rank.seen[step]) == (0, 1) for rank in world.job.ranks)


class Agreeing(Toy):
    def declare(self):
        super().declare()
        self.agreed = []
        self.steering.react("regrid", self.reduce)

    def reduce(self):
        self.process.sleep(0.004 * self.rank)
        self.agreed.append(self.steering.agree(7.0 + self.rank))


def test_a_reaction_may_call_agree(boot):
    world = boot(toy=Agreeing)
    user, sent = world.user("ann").ready(), []
    user.call(lambda run: run.set_budget(1.0))  # the reactions take a fifth of each step
    for _ in range(60):
        sent.append(user.send("stir_last"))
        world.run(0.03 * world.random.random())
    assert {outcome(world, it).status for it in sent} == {"applied"}
    assert [rank.agreed for rank in world.job.ranks] == [[7.0] * 60] * 4


@pytest.mark.parametrize(("given", "least"), [((1, -math.inf), "-inf"), ((-math.inf, math.nan), "nan")])
def test_agree_tells_minus_infinity_from_nan(boot, given, least):
    world = boot(toy=Gauged)
    at_next_step(world, lambda rank: rank.pokes.append(rank.steering.agree(given[rank.rank % 2])))
    world.run(0.5)
    assert [repr(rank.pokes) for rank in world.job.ranks] == [f"[{least}]"] * 4


def cramped(failing):
    class Cramped(Toy):
        """Its first regrid fails, and it goes on."""

        def declare(self):
            super().declare()
            self.regrids, self.errors, self.heard, apply = 0, [], [], self.steering.apply
            self.steering.parameters("job", effects=("deepen",), depth=Param(0))
            self.steering.react("deepen", self.regrid)

            def applying(step):
                try:
                    self.heard += [step] * ("deepen" in apply(step))
                except (MemoryError, livesteer.UsageError) as error:
                    self.errors.append((step, str(error)))

            self.steering.apply = applying

        def regrid(self):
            self.regrids += 1
            if self.regrids == 1 and self.rank in failing:
                raise MemoryError("no room")

    return Cramped


@pytest.mark.parametrize("failing", [(2,), (0, 1, 2, 3)])
def test_a_failed_reaction_is_raised_on_all_ranks_and_commands_go_on(boot, failing):
    world = boot(toy=cramped(failing), checkpoint_every=1)  # a checkpoint follows the error at once
    user = world.user("ann").ready()
    first = steer(user, "job", "set", depth=1)
    assert (first.status, first.ranks) == ("failed", failing) and "no room" in first.error
    world.run(0.3)
    second = steer(user, "job", "set", depth=2)
    assert second.status == "applied"
    for rank in world.job.ranks:
        assert [(step, "no room" in text) for step, text in rank.errors] == [(first.step, True)]
        assert rank.heard == [first.step + 1, second.step]


class Nested(Gauged):
    def declare(self):
        super().declare()
        self.heard, self.reactions, apply = set(), 0, self.steering.apply
        self.steering.parameters("nest", effects=("spawn",), depth=Param(0))
        self.steering.react("spawn", lambda: setattr(self, "reactions", self.reactions + 1))
        self.steering.apply = lambda step, **last: self.heard.update(apply(step, **last))


@pytest.mark.parametrize("used", [False, True])
def test_a_command_whose_object_is_deleted_has_no_effects(boot, used):
    world = boot(toy=Nested)
    user = world.user("ann").ready()
    if used:
        steer(user, "nest", "set", depth=1)
    step = world.job.step + 30
    plan = done(user, lambda run: run.schedule("nest", "set", {"depth": 2}, at_step=step))
    at_next_step(world, lambda rank: (rank.steering.delete("nest"), rank.heard.clear()))
    run_to(world, step)
    assert actions(user) == [(plan.index, "deleted", step)]
    assert [(rank.heard, rank.reactions) for rank in world.job.ranks] == [(set(), used)] * 4


class Stoneless(Toy):
    def declare(self):
        super().declare()
        self.dike, self.height = self.steering.parameters("dike", inflow=Param(0.0)), 0

        @self.dike.command
        def heighten(target):
            if self.rank == 1:
                raise ValueError("no stone here")
            self.height += 1


def test_a_group_ends_on_all_ranks_at_a_handler_that_raises_on_one(boot):
    world = boot(toy=Stoneless)
    ended = group(world.user("ann").ready(), ("dike", "heighten", {}), ("dike", "set", {"inflow": 9}))
    assert (ended.status, ended.ranks) == ("failed", (1,)) and "after command 1 did not run" in ended.error
    assert [rank.dike["inflow"] for rank in world.job.ranks] == [0] * 4


class Unready(Toy):
    def declare(self):
        super().declare()
        self.dike = self.steering.parameters("dike", inflow=Param(0.0))
        dust = self.steering.points("dust", domain=BOX, fields={"mass": livesteer.Field("kg", writable=True)})
        dust.set_rows([self.rank], [(self.rank, 0.5)])
        dust["mass"] = lambda array=np.zeros(1): array
        if self.rank == 1:
            dust.on_edit = lambda field, rows: 1 / 0


def test_a_group_of_builtin_writes_ends_on_all_ranks_at_an_on_edit_that_raises_on_one(boot):
    world = boot(toy=Unready)
    write = ("dust", "set", {"field": "mass", "value": 1})
    ended = group(world.user("ann").ready(), write, ("dike", "set", {"inflow": 9}))
    assert [rank.dike["inflow"] for rank in world.job.ranks] == [0] * 4
    assert (ended.status, ended.ranks) == ("failed", (1,)) and "after command 1 did not run" in ended.error


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 71: a solver's own variables can't be put back")
def test_a_handler_that_raises_on_one_rank_leaves_all_as_they_were(boot):
    world = boot(toy=Stoneless)
    assert steer(world.user("ann").ready(), "dike", "heighten").status == "failed"
    assert [rank.height for rank in world.job.ranks] == [0] * 4


class Typed(Toy):
    def declare(self):
        super().declare()
        declared = {"rough": Param(np.zeros(2, np.float32)), "cells": Param(np.arange(2)), "map": Param(type="array")}
        self.bed = self.steering.parameters("bed", **declared)
        self.bed["map"] = np.zeros(2, np.float32)


def test_a_set_keeps_the_type_of_an_array_or_is_rejected(boot):
    world = boot(toy=Typed)
    user, bed = world.user("ann").ready(), world.job.ranks[0].bed
    assert steer(user, "bed", "set", rough=[0.5, 0.1], cells=[3.0, 4.0], map=[0.1]).status == "applied"
    assert [it.dtype.name for it in bed.values.values()] == ["float32", "int64", "float32"]
    for wrong in ({"cells": [0.5], "rough": [7]}, {"rough": [1e300]}):
        assert steer(user, "bed", "set", **wrong).status == "rejected"
    assert (bed["rough"][0], bed["cells"].tolist()) == (0.5, [3, 4])


def test_a_number_that_the_solver_assigns_takes_its_parameters_type():
    job = livesteer.attach().parameters("job", dt=Param(1.5), every=Param(3), on=Param(False))
    job["dt"], job["every"], job["on"] = np.int32(3), 2.0, 1
    assert repr(job.values) == "{'dt': 3.0, 'every': 2, 'on': True}"
    for name, value in (("every", 2.5), ("every", math.inf), ("on", 2), ("dt", "3")):
        with pytest.raises(livesteer.UsageError, match=name):
            job[name] = value


@pytest.mark.parametrize("asking", [{0, 1, 2, 3}, {2}])
def test_no_command_applies_at_a_boundary_that_some_rank_was_told_is_not_looking(boot, asking):
    """A solver that calls `agree` again after it has been told that nothing is looking."""
    excused = set()

    class Twice(Toy):
        def between_steps(self):
            if self.rank in asking and not self.steering.looking:
                excused.add(self.steering.step)
            self.process.sleep(self.shape.step_s)
            self.steering.agree(1.0)

    world = boot(toy=Twice, step_s=0.004)
    user, steps = world.user("ann").ready(), set()
    for number in range(20):
        steps.add(outcome(world, user.send()).step)
        assert answered(world, user.ask()).reply.complete
        world.run(0.1 + 0.001 * number)
    assert len(excused) > 20 and not {it - 1 for it in steps} & excused
