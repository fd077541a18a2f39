"""The registry of monitors, with a stand-in for the kinds that use it."""

from __future__ import annotations

import asyncio

import pytest

from livesteer import BadRequest, Overloaded
from livesteer.gateway.bodies import BodyEncoder
from livesteer.model.entries import Cause, Command
from livesteer.rank.monitors import monitors as rank_monitors
from livesteer.rank.monitors.duties import Duty
from livesteer.wire import api
from tests.simulator.toy import Lazy
from tests.simulator.world import Shape, World
from tests.support.simulator.monitors import done

KIND = "note"


class Noting(Duty):
    """It looks at every third step from each monitor's first."""

    name = KIND

    def __init__(self, orders, objects, comm, laps, pace):
        super().__init__(orders, objects, comm, laps)

    def restore(self, saved):
        self.notes = saved.decode().split()

    def follow(self):
        return bool(self.orders.of(KIND))

    def _due(self):
        return [it for it in self.orders.of(KIND) if (self.orders.published - it.born) % 3 == 0]

    def looks(self):
        return bool(self._due())

    def serve(self, mark, pieces_of, node):
        for order in self._due():
            assert pieces_of(self.objects.query_key(order.object))
            self.notes.append(f"{order.name}@{mark[0]}")
        return False

    def save(self, step, together):
        return " ".join(self.notes).encode()


class Watched(Lazy):
    def declare(self):
        super().declare()
        self.looked = set()

    def between_steps(self):
        super().between_steps()
        self.looked |= {self.step} if self.looking else set()


@pytest.fixture(autouse=True)
def _kind(monkeypatch):
    from livesteer.gateway import bodies
    from livesteer.gateway import commands as gateway_commands
    from livesteer.log import acting
    from livesteer.model import entries, monitors
    from livesteer.rank.commands import commands

    make = BodyEncoder._command

    def with_notes(self, call, uploads):
        if call.command != KIND:
            return make(self, call, uploads)
        return Command("", KIND, {"name": call.args["name"], "object": "row"}, cost_us=call.args["cost_us"])

    monkeypatch.setattr(BodyEncoder, "_command", with_notes)
    monkeypatch.setattr(rank_monitors, "Recording", Noting)
    monkeypatch.setitem(monitors.LIVE_MAX, KIND, 3)
    monkeypatch.setitem(monitors.NOUNS, KIND, KIND)
    for module in (entries, bodies, gateway_commands, commands, acting):
        for name in {"KINDS", "MONITOR_KINDS"} & vars(module).keys():
            monkeypatch.setattr(module, name, getattr(module, name) | {KIND})


def send(run, name, cost_us=0):
    return run._send(api.Call("", KIND, {"name": name, "cost_us": cost_us}), {}, None, {})


def notes(job):
    (kept,) = {tuple(rank.steering._boundary._duties._all[0].notes) for rank in job.ranks}
    return list(kept)


def names(user):
    return [it.name for it in user.call(lambda run: run.orders())]


@pytest.mark.parametrize(("lane", "reduces"), [("", True), ("boundary", True), ("boundary", False)])
def test_an_order_is_served_at_its_steps_through_an_outage_a_resume_and_a_replay(lane, reduces):
    with World(Shape(toy=Watched, lane=lane, reduces=reduces)) as world:
        world.boot()
        user = world.user("ada")
        first = user.call(lambda run: done(send(run, "a"))).step
        for name in world.names:
            world.kill(name)
        world.run(2.0)
        assert {int(it[2:]) for it in notes(world.job)} <= world.job.ranks[1].looked
        for name in world.names:
            world.start(name)
        world.until(world.is_whole, "the roles have not come back")
        world.job.kill()
        world.run(1.5)
        world.launch(world.job.checkpoints[-2], ranks=3)
        world.until(lambda: world.job.step > world.jobs[0].step, "the resumed run has not caught up")
        assert names(user) == ["a"]
        end = user.call(lambda run: done(run.forget("a"))).step
        world.run(0.5)
        assert names(user) == []
        assert notes(world.job) == [f"a@{step}" for step in range(first, end, 3)] == notes(world.replay(end + 5))
        assert notes(world.replay(end + 5, skip=(1,))) == []


def test_what_can_be_refused_is_refused_before_it_is_logged():
    with World(Shape()) as world:
        world.boot()
        world.run(1.0)
        user = world.user("ada")
        user.call(lambda run: done(send(run, "a", 700)))
        for name, words in (("a", "taken by the note of"), ("level", "a field of row"), ("", "1 to"), ("a\n", "1 to")):
            with pytest.raises(BadRequest, match=words):
                user.call(lambda run, name=name: send(run, name))
        with pytest.raises(BadRequest, match="there is no definition"):
            user.call(lambda run: run.forget("b"))
        with pytest.raises(Overloaded, match=r"about 0\.73 ms of each step"):
            user.call(lambda run: send(run, "b", 700))
        assert user.call(lambda run: run.status()).logged == 1
        user.call(lambda run: asyncio.gather(send(run, "b"), send(run, "c")))
        with pytest.raises(BadRequest, match="3 notes at a time"):
            user.call(lambda run: send(run, "d"))


def test_a_client_need_not_wait_between_orders_of_one_name():
    with World(Shape()) as world:
        world.boot()
        user = world.user("ada")

        def in_a_row(run):
            return asyncio.gather(*map(done, [send(run, "a"), run.forget("a"), send(run, "a")]))

        assert [it.status for it in user.call(in_a_row)] == ["applied"] * 3
        assert [it.index for it in user.call(lambda run: run.orders())] == [3]


@pytest.mark.parametrize(("other", "cost_us"), [("a", 0), ("b", 1000)])
def test_the_ranks_settle_a_race_between_gateways(other, cost_us):
    with World(Shape(gateways=3)) as world:
        world.boot()
        world.run(1.0)
        users = [world.user(f"user{number}", (number,)).ready() for number in range(2)]

        async def order(run, name):
            return await done(send(run, name, cost_us))

        tasks = [it.process.create_task(order(it.run, name)) for it, name in zip(users, ("a", other), strict=True)]
        world.until(lambda: all(it.done() for it in tasks), "a monitor has no outcome")
        assert {(it.result().status, it.result().cause) for it in tasks} == {
            ("applied", None),
            ("rejected", Cause.ORDER),
        }
