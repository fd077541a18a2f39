"""Objects that come and go, live on some ranks only, or misbehave."""

from __future__ import annotations

import math

import numpy as np
import pytest

import livesteer
from livesteer import Param
from livesteer.model.errors import BadRequest, UsageError
from tests.races.support import objects, outcome, steer
from tests.simulator.checks import history
from tests.simulator.loop import Violation
from tests.simulator.toy import REJECTED_EVERY, Toy
from tests.support.races.objects import Gauged, at_next_step


def total(user):
    return user.call(lambda run: run["gauges"].sum("level")).value


def test_an_object_on_some_ranks_is_whole_and_takes_commands(boot):
    world = boot(toy=Gauged)
    user = world.user("ann").ready()
    assert total(user) == 30
    done = steer(user, "gauges", "add", field="level", value=1)
    assert (done.status, done.pieces) == ("applied", 2)
    assert total(user) == 32


def test_an_object_on_some_ranks_is_not_called_deleted_when_they_are_out_of_reach(boot):
    world = boot(toy=Gauged)
    user, thaw = world.user("ann").ready(), world.freeze("rank0")
    ticket = user.call(lambda run: run["gauges"].poke())
    world.kill("agent1")
    world.kill("agent2")
    thaw()
    done = user.call(lambda run: ticket.wait())
    assert done.status == "applied"
    assert [rank.pokes for rank in world.job.ranks] == [[], [done.step], [done.step], []]


def test_an_object_can_be_deleted_and_created_in_mid_run(boot):
    world = boot(toy=Gauged)
    user = world.user("ann").ready()
    gauges = user.run["gauges"]
    at_next_step(world, Gauged.delete)
    world.run(0.5)
    with pytest.raises(BadRequest, match="no object 'gauges'"):
        user.call(lambda run: gauges.sum("level"))
    assert objects(user) == {"row"}
    at_next_step(world, Gauged.create)
    world.run(0.5)
    assert objects(user) == {"row", "gauges"}
    assert total(user) == 30
    assert steer(user, "gauges", "poke").pieces == 2


def test_a_command_for_a_deleted_object_does_not_reach_the_one_that_took_its_name(boot):
    # The command is acked for the first incarnation, and its turn comes when there is a second.
    world = boot(toy=Gauged)
    user = world.user("ann").ready()
    old, thaw = user.run["gauges"], world.freeze("rank0")
    world.run(0.2)
    for rank in world.job.ranks:
        rank.plans[world.job.step] = (Gauged.delete, Gauged.create)
    ticket = user.call(lambda run: old.poke())
    thaw()
    assert user.call(lambda run: ticket.wait()).status == "deleted"
    world.run(0.5)
    with pytest.raises(BadRequest, match="deleted and made again"):
        user.call(lambda run: old.poke())
    assert not any(rank.pokes for rank in world.job.ranks)
    objects(user)
    assert steer(user, "gauges", "poke").pieces == 2


class Disputed(Gauged):
    owners = ()

    def unit(self):
        return "m" if self.rank == 1 else "ft"

    def create_late(self):
        self.owners = (1, 2)
        self.create()


def usage_error(world):
    with pytest.raises(Violation) as caught:
        world.run(3)
    assert isinstance(caught.value.__cause__, UsageError), caught.value
    return str(caught.value.__cause__)


def test_declarations_that_differ_are_refused(boot):
    # Summing metres and feet would be a wrong answer.
    world = boot(toy=Disputed)
    at_next_step(world, Disputed.create_late)
    assert "declare 'gauges' differently" in usage_error(world)


def test_a_check_that_fails_on_one_rank_keeps_the_command_from_all(boot):
    world = boot()
    user = world.user("ann").ready()
    sent = [user.send("stir_checked") for _ in range(REJECTED_EVERY + 1)]
    outcomes = [outcome(world, it) for it in sent]
    rejected = outcomes.pop(REJECTED_EVERY - 1)
    assert (rejected.status, rejected.ranks) == ("rejected", (world.job.owners(rejected.step)[0],))
    assert "patch 0 refuses" in rejected.error
    assert [it.index for it in history(world.job)] == [it.index for it in outcomes]


@pytest.mark.parametrize("reachable", [True, False])
def test_a_handler_that_raises_is_reported_and_later_commands_apply(boot, reachable):
    world = boot(toy=Gauged)
    user = world.user("ann").ready()
    if not reachable:
        world.kill("agent2")
    done = steer(user, "gauges", "poke", fails_on=2)
    assert done.status == "failed"
    if reachable:
        assert (done.ranks, done.error) == ((2,), "RuntimeError: the gauge is stuck")
    assert outcome(world, user.send()).status == "applied"


class ReactsAlone(Toy):
    def between_steps(self):
        if self.step == 20 and self.rank == 1:
            self.steering.react("rebuild", lambda: None)


def test_a_reaction_on_some_ranks_only_is_refused(boot):
    # A reaction ends the step's batch. If it did so only where it is known, the next command would apply at two steps.
    assert "react" in usage_error(boot(toy=ReactsAlone))


class Periodic(Toy):
    """Rank 0 owns two points. Rank 1 has periodic images of both, one on the high edge, and a plain ghost of one."""

    def declare(self):
        super().declare()
        if self.rank < 2:
            self.dots = self.steering.points(
                "dots", domain=(0, 0, 1, 1), fields={"u": livesteer.Field("m", writable=True)}
            )
            xs = [0.0, 0.3] if self.rank == 0 else [1.0, 1.3, 0.3]
            self.dots.set_rows([-(2**62), 5, 5][: len(xs)], [(x, 0.5) for x in xs], ghost=[self.rank == 1] * len(xs))
            self.dots["u"] = lambda array=np.zeros(len(xs)): array


@pytest.mark.parametrize("portion", [1, 4096])
def test_a_ghost_is_written_exactly_when_its_owner_on_another_rank_is(boot, monkeypatch, portion):
    monkeypatch.setattr("livesteer.rank.objects.ghosts._PORTION_IDS", portion)
    world = boot(toy=Periodic)
    user = world.user("ann").ready()
    writes = [(1, (0, 0, 0.3, 1)), (10, (0.3, 0, 0.4, 1)), (100, (0.9, 0, 2, 1))]
    found = [steer(user, "dots", "add", field="u", value=value, region=box) for value, box in writes]
    assert [(it.status, it.pieces) for it in found] == [("applied", 1), ("applied", 1), ("missed", 0)]
    assert [rank.dots["u"].tolist() for rank in world.job.ranks[:2]] == [[1, 10], [1, 10, 10]]


class Tabled(Gauged):
    def create_tables(self):
        """No rank's are too large by themselves."""
        table = Param(np.arange(16384) / 7, type="array")
        self.steering.parameters(f"tables{self.rank}", **{f"t{it}": table for it in range(60)})


def test_declarations_that_no_link_could_carry_are_refused(boot):
    """The list of objects travels in one message."""
    world = boot(toy=Tabled, checkpoint_every=10**6)  # a checkpoint has a limit of its own
    user = world.user("ann").ready()
    at_next_step(world, Tabled.create_tables)
    with pytest.raises(Violation, match="declarations may take 60 MiB in all"):
        world.run(3)
        user.call(lambda run: run["tables0"].values())  # which can't be answered, if the run was let go on


# A number that doesn't fit a parameter's type, which the solver assigns once the run is under way.


def declared(steering):
    return steering.parameters("job", dt=Param(60), every=Param(3), on=Param(False), most=Param(type="int"))


def test_a_widened_parameter_ends_no_run_and_a_resume_computes_alike():
    job = declared(steering := livesteer.attach())
    steering.apply(0)
    job["dt"], job["every"], job["on"], job["most"] = np.array([7.5]), 2.0, 2, math.inf
    assert repr(job.values) == "{'dt': 7.5, 'every': 2, 'on': True, 'most': inf}"
    assert [it.type for it in job.spec.params.values()] == ["float", "int", "bool", "float"]
    job["dt"] = 8
    resumed = declared(livesteer.attach(resume=steering.checkpoint()))
    assert (repr(resumed.values), resumed.spec) == (repr(job.values), job.spec) and type(job["dt"]) is float


class Halving(Gauged):
    def declare(self):
        super().declare()
        self.dials = declared(self.steering)


@pytest.mark.parametrize("name", ["dt", "most"])
@pytest.mark.parametrize("first", [(0,), (2,), (0, 1, 2, 3)])
def test_clients_may_then_set_fractions_though_not_every_rank_has_assigned_one(boot, first, name):
    world = boot(toy=Halving, checkpoint_every=10**6)
    user = world.user("ann").ready()
    assert steer(user, "job", "set", every=4).status == "applied"
    at_next_step(world, lambda rank: rank.rank in first and rank.dials.__setitem__(name, 7.5))
    world.run(1)
    assert steer(user, "job", "set", **{name: 2.5}).status == "applied"
    world.run(1)
    assert [rank.dials[name] for rank in world.job.ranks] == [2.5] * 4
