"""A handler has raised on one rank, and the others have not heard yet."""

from __future__ import annotations

from functools import partial

import pytest

from livesteer.model.entries import Progress
from livesteer.model.errors import BadRequest, Unavailable
from livesteer.wire import codec
from tests.races.support import outcome, restart_ranks, steer
from tests.simulator.ranks import Comm, Request
from tests.simulator.toy import Knobbed
from tests.support.races.objects import Gauged


async def poke(run, fails_on=2):
    return await run["gauges"].command("poke", fails_on=fails_on)


@pytest.mark.parametrize("overlaps", [True, False])
@pytest.mark.parametrize("reduces", [True, False])
def test_a_silent_nodes_handlers_are_heard_of_before_any_client_is_told(boot, reduces, overlaps):
    world = boot(toy=Gauged, reduces=reduces, overlaps=overlaps, step_s=0.3, unevenness=0.0, checkpoint_every=1000)
    user = world.user("ann").ready()
    world.kill("agent2")
    world.run(3)
    for rank, status in ((2, "failed"), (-1, "applied"), (1, "failed")):
        ticket = user.call(partial(poke, fails_on=rank))
        assert user.call(lambda run, ticket=ticket: ticket.wait(15)).status == status


def test_a_checkpoint_of_the_same_step_knows_that_it_failed(boot):
    world = boot(toy=Gauged, checkpoint_every=1, collective_s=0.02)
    user, job = world.user("ann").ready(), world.job
    world.run(2)
    thaw = world.freeze("rank0")
    user.call(poke)
    world.run(0.1)
    world.kill("gateway0")
    thaw()
    world.until(lambda: job.ranks[1].pokes and job.checkpoints[-1].step == job.ranks[1].pokes[0], "no checkpoint")
    job.kill()
    for name in world.names:
        world.kill(name)
    for name in ("gateway0", "station0", "station1"):
        world.start(name)
    restart_ranks(world, job.checkpoints[-1])
    assert outcome(world, user.send()).index == 2
    assert [it.outcome.status for it in user.call(lambda run: run.history())] == ["failed", "applied"]


class CheckpointsAlone(Gauged):
    def _checkpoint(self, kept):
        if self.rank == 0:
            self.failed = {*getattr(self, "failed", ()), (self.step, *self._failed())}

    def _failed(self):
        outcomes = codec.decoder(Progress).decode(self.steering.checkpoint()).outcomes
        return [it.index for it in outcomes if it.status == "failed"]


def test_one_rank_may_take_a_checkpoint_without_the_others(boot):
    world = boot(toy=CheckpointsAlone, checkpoint_every=1, collective_s=0.02)
    done = steer(world.user("ann").ready(), "gauges", "poke", fails_on=2)
    world.run(0.2)
    assert (done.step, done.index) in world.job.ranks[0].failed


def test_a_communicator_whose_wait_is_the_reduction_allows_that_too(boot, monkeypatch):
    class Deferring(Comm):
        def start_minimum(self, values):
            return Request(partial(self.minimum, values))

    monkeypatch.setattr("tests.simulator.toy.OverlappingComm", Deferring)
    test_one_rank_may_take_a_checkpoint_without_the_others(boot)


def test_closing_tells_of_a_handler_that_raised_behind_a_silent_agent(boot):
    world = boot(toy=Gauged, checkpoint_every=1000)
    user = world.user("ann").ready()
    world.kill("agent2")
    thaw = world.freeze("rank0")
    ticket = user.call(poke)
    world.job.end()
    thaw()
    assert user.call(lambda run: ticket.wait()).status == "failed"


@pytest.mark.parametrize(("command", "reductions"), [("builtin", 0), ("own", 1)])
def test_a_parameter_adds_no_wait_for_a_slow_reduction_and_a_handler_adds_one(boot, command, reductions):
    world = boot(toy=Knobbed, step_s=0.05, collective_s=0.05, unevenness=0.0, checkpoint_every=1000)
    user = world.user("ann").ready()
    if reductions:  # One at each step adds 50%, so under the usual budget these commands must share them.
        user.call(lambda run: run.set_budget(1.0))

    async def turn():
        await user.run["knobs"].set(gain=2.0)

    def send():
        user.send() if command == "own" else user.process.create_task(turn())

    send()
    world.run(1)
    began, first = world.now, world.job.step
    for _ in range(30):
        send()
        world.run(0.1 + 0.05 * reductions)
    applied = world.job.ranks[0].steering.index - 1
    assert applied >= 27
    assert world.job.step - first >= (world.now - began - 0.05 * reductions * applied) / 0.1 - 1


@pytest.mark.parametrize("overlaps", [True, False])
def test_a_builtin_commands_fate_is_right_while_the_nodes_that_have_its_target_are_silent(boot, overlaps):
    world = boot(toy=Gauged, overlaps=overlaps)
    user, thaw = world.user("ann").ready(), world.freeze("rank0")
    hit, miss = (
        user.call(lambda run, it=it: run["gauges"].add("level", 1.0, **it))
        for it in ({"ids": [1]}, {"region": (8.7, 0.9, 9, 1)})
    )
    world.kill("agent1")
    world.kill("agent2")
    thaw()
    found = [user.call(lambda run, ticket=ticket: ticket.wait()) for ticket in (hit, miss)]
    assert [(it.status, it.pieces) for it in found] == [("applied", None), ("missed", None)]


def test_a_checkpoint_knows_that_a_builtin_commands_target_was_deleted(boot):
    world = boot(toy=Gauged, checkpoint_every=1)
    user, job = world.user("ann").ready(), world.job
    world.run(2)
    thaw = world.freeze("rank0")
    user.call(lambda run: run["gauges"].set("level", 2.0))
    world.run(0.1)
    world.kill("gateway0")
    for rank in job.ranks:
        rank.plans[min(it.step for it in job.ranks)] = (Gauged.delete,)
    thaw()
    world.run(1)
    job.kill()
    for name in world.names:
        world.kill(name)
    for name in ("gateway0", "station0", "station1"):
        world.start(name)
    restart_ranks(world, job.checkpoints[-1])
    assert user.call(lambda run: run.outcome(1)).status == "deleted"


def test_a_ticket_does_not_wait_out_its_timeout_once_a_rank_has_died(boot):
    world = boot(toy=Gauged)
    user = world.user("ann").ready()
    world.freeze("rank0")
    ticket, began = user.call(poke), world.now
    world.job.ranks[1].process.kill()
    with pytest.raises(Unavailable, match="a rank has died"):
        user.call(lambda run: ticket.wait(15))
    assert world.now - began < 4


def test_a_skipped_command_does_not_hold_new_ones_back_until_its_step(boot):
    world = boot(toy=Gauged, checkpoint_every=1000)
    user = world.user("ann").ready()
    world.run(10)
    bad = steer(user, "gauges", "poke")
    restart_ranks(world, None, skip=(bad.index,))
    world.run(1)
    assert steer(user, "gauges", "poke").step < bad.step / 2


def test_a_region_outside_the_domain_is_refused_before_the_ack(boot):
    user = boot(toy=Gauged).user("ann").ready()
    for name, region in (("row", (12, 0, 13, 1)), ("row", (0, -5, 3, 0)), ("gauges", (5e5, 6e6, 6e5, 7e6))):
        with pytest.raises(BadRequest, match="wholly outside"):
            steer(user, name, "set", field="level", value=1, region=region)
    assert steer(user, "gauges", "set", field="level", value=1, region=(9, 0, 10, 9)).status == "missed"
    assert steer(user, "row", "set", field="level", value=1, region=(0, 0, 0.1, 0.1)).status == "missed"
