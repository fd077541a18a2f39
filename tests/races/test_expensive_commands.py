"""Commands whose costs only the ranks can find out, on virtual time."""

from __future__ import annotations

import asyncio
from collections import Counter
from contextlib import suppress
from random import Random

import pytest

import livesteer
from livesteer.gateway.caller import Caller
from livesteer.gateway.command_bills import EXPENSIVE_DEPTH_S
from livesteer.model.errors import Overloaded
from livesteer.wire import api
from tests.simulator.toy import Toy
from tests.support import unmet
from tests.support.races.expensive_commands import SMALL, Toiling, applied, other_user, schedule


class Responsive(Toiling):
    def _show(self):
        if self.effects:
            self._spend(computing=True)
        super()._show()


class Writing(Toiling):
    """Its first rank writes output between `apply` and `publish`."""

    every, output_s = 160, 4

    def _show(self):
        self.process.sleep(self.output_s * (self.step > 0 and not self.step % self.every and not self.rank))
        super()._show()


def keep_sending(user, name, **args):
    """One at a time. Returns the list of outcomes, which grows."""
    outcomes = []

    async def send():
        while True:
            with suppress(Overloaded):
                outcomes.append(await (await user.run["knobs"].command(name, **args)).wait(60))

    user.ready().process.create_task(send())
    return outcomes


@pytest.mark.parametrize("name", ["compute", "wait", "react", "respond", "respond_on_one", "set"])
def test_whatever_a_command_costs_the_step_is_held_to_the_budget_and_shown(boot, name):
    world = boot(toy=Responsive if name == "set" else Toiling, **SMALL)
    user = world.user("ann").ready()
    world.run(1)
    keep_sending(user, name, **({"gain": 2} if name == "set" else {}))
    world.run(20)
    share = world.job.ranks[1].spent.total() / 20
    assert 0.025 < share < 0.05
    assert user.call(lambda run: run.status()).shares["commands"] == pytest.approx(share, abs=0.01)
    world.job.ranks[1].spent.clear()  # The status must also be right once the first burst is left out.
    world.run(10)
    share = world.job.ranks[1].spent.total() / 10
    assert user.call(lambda run: run.status()).shares["commands"] == pytest.approx(share, abs=0.01)


def spent_on_a_first_burst(boot, cost_s, frozen):
    world = boot(toy=type("Expensive", (Toiling,), {"cost_s": cost_s}), **SMALL)
    world.run(2)
    user, thaw = world.user("ann").ready(), world.freeze("rank0") if frozen else lambda: None
    world.run(3)

    async def send():
        await asyncio.gather(*[user.run["knobs"].compute() for _ in range(100)], return_exceptions=True)

    user.process.create_task(send())
    world.run(1)
    thaw()
    world.run(10)
    return world.job.ranks[0].spent


@pytest.mark.parametrize("cost_s", [0.2, pytest.param(0.015, marks=unmet("bug 1522: one call passes 50 ms"))])
@pytest.mark.parametrize("frozen", [False, True])
def test_a_first_burst_is_spread_over_boundaries(boot, cost_s, frozen):
    spent = spent_on_a_first_burst(boot, cost_s, frozen)
    assert max(spent.values()) < max(0.05, 1.5 * cost_s)
    assert 0.05 < spent.total() < 0.05 * 11 + 5 * cost_s + 4 * cost_s * frozen


@pytest.mark.parametrize("frozen", [False, True])
def test_a_first_burst_of_quicker_calls_takes_no_more_than_its_user_may_owe(boot, frozen):
    spent = spent_on_a_first_burst(boot, cost_s := 0.015, frozen)
    assert max(spent.values()) < 0.05 + cost_s + 1e-9  # a second's budget, and the call that passes it
    assert 0.05 < spent.total() < 0.05 * (11 + EXPENSIVE_DEPTH_S) + 3 * cost_s + 6 * cost_s * frozen


def test_a_burst_is_not_acked_for_the_hold_up_that_its_own_first_handler_causes(boot):
    world = boot(toy=type("Expensive", (Toiling,), {"cost_s": 3.0}), **SMALL)
    user = world.user("ann").ready()
    world.run(2)

    async def send():
        await asyncio.gather(*[user.run["knobs"].wait() for _ in range(100)], return_exceptions=True)

    user.process.create_task(send())
    world.run(2.5)
    assert world.roles["gateway0"].log.head == 6


def test_a_few_untimed_commands_are_acked_at_once_though_the_ranks_have_just_stopped(boot):
    world = boot(**SMALL)
    user = world.user("ann").ready()
    world.run(1)
    thaw, sent = world.freeze("rank0"), [user.send() for _ in range(5)]
    world.run(0.05)
    assert all(it.index for it in sent)
    thaw()


def test_a_burst_is_acked_during_a_long_step_of_the_solvers_own_and_by_a_dead_run(boot):
    world = boot(toy=Writing, **SMALL)
    user = world.user("ann").ready()
    world.until(lambda: world.job.step == 161, "the long step has not come")
    sent = [user.send() for _ in range(50)]
    world.run(3.5)
    assert world.job.step <= 161 and all(it.index for it in sent)
    world.job.kill()
    world.run(3)
    sent = [user.send() for _ in range(300)]
    world.run(2)
    assert all(it.index for it in sent)


@pytest.mark.parametrize("one_token", [False, pytest.param(True, marks=unmet("bug 1030: they share one part"))])
def test_a_loop_that_fills_a_dead_runs_allowance_leaves_others_a_command_each(boot, one_token):
    def acked(user, count):
        async def send():
            for number in range(count):
                try:
                    await user.run["knobs"].compute(timeout=1)
                except Overloaded:
                    return number
            return count

        return user.call(lambda _: send())

    world = boot(toy=Toiling, **SMALL)
    names = [f"user{number}" for number in range(25)]
    loop, *others = [world.user(it).ready() if one_token else other_user(world, it) for it in names]
    world.run(1)
    assert applied(loop, "compute") and applied(loop, "compute")
    world.job.kill()
    world.run(3)
    assert 10 < acked(loop, 100) < 20
    counts = [acked(it, 2) for it in others]
    assert all(counts[:10]) and not counts[-1], counts


def test_commands_that_have_applied_do_not_use_up_a_dead_runs_allowance(boot):
    async def loop(user):
        while True:
            with suppress(livesteer.SteeringError):
                await user.run["knobs"].compute(timeout=1)

    world = boot(toy=Toiling, **SMALL)
    idle, *busy = [world.user(f"user{number}").ready() for number in range(12)]
    world.run(1)
    assert applied(busy[0], "compute") and applied(busy[0], "compute")
    loops = [it.process.create_task(loop(it)) for it in busy]
    world.run(3)
    for it in loops:
        it.cancel()
    world.run(0.5)
    gateway = world.roles["gateway0"]
    world.until(lambda: gateway.run_state.applied == gateway.log.head, "the last command has not applied", 1)
    logged = gateway.log.head  # A client may still have one to send again, which the dead run will take.
    world.job.kill()
    world.run(3)
    status = idle.call(lambda run: run.status())
    assert (status.state, status.applied) == ("dead", logged)
    assert idle.call(lambda run: run["knobs"].set(gain=2)).index


def test_the_solvers_own_output_is_not_charged_to_commands_that_fall_on_it(boot):
    world = boot(toy=type("Often", (Writing,), {"every": 40, "output_s": 1}), **SMALL)
    user = world.user("ann").ready()
    schedule(user, "set", range(120, 400, 40), gain=2)
    world.until(lambda: world.job.step > 400, "the actions have not run", 60)
    assert applied(user, "set", timeout_s=1, gain=3)


def test_an_acked_cancellation_does_not_wait_behind_commands_in_debt(boot):
    world = boot(toy=type("Expensive", (Toiling,), {"cost_s": 0.5}), **SMALL)
    user = world.user("ann").ready()
    world.run(2)
    (plan,) = schedule(user, "set", [10**6], gain=2)

    thaw = world.freeze("rank0")
    user.call(lambda run: asyncio.gather(*[run["knobs"].compute() for _ in range(20)]))
    thaw()
    world.run(10)
    assert len(world.job.ranks[0].spent) < 20
    ticket = user.call(lambda run: run.cancel(plan.index))
    assert user.call(lambda run: ticket.wait(15)).status == "applied"


def behind_a_backlog(boot):
    """Ann has had 3 s of handlers acked while a rank was frozen, before any had been timed. It still is frozen."""
    world = boot(toy=type("Expensive", (Toiling,), {"cost_s": 0.15}), **SMALL)
    ann, bob = world.user("ann").ready(), other_user(world, "bob")
    world.run(2)
    thaw = world.freeze("rank0")
    ann.call(lambda run: asyncio.gather(*[run["knobs"].compute() for _ in range(20)]))
    return world, bob, thaw


def test_a_slowed_backlog_keeps_moving_and_nothing_more_is_acked_to_wait_behind_it(boot):
    world, bob, thaw = behind_a_backlog(boot)
    thaw()
    world.run(4)
    with pytest.raises(Overloaded, match="earlier commands have proved slow"):
        applied(bob, "set", timeout_s=3, gain=2)
    spent = world.job.ranks[0].spent
    while (done := len(spent)) < 20:
        world.until(lambda done=done: len(spent) > done, "the backlog has stopped", 5)
    assert applied(bob, "set", timeout_s=2, gain=3)


@unmet("bug 167: the log has one order, and nothing said at the ack that the commands before it were slow")
def test_a_command_that_is_acked_behind_untimed_slow_ones_applies_within_ten_seconds(boot):
    world, bob, thaw = behind_a_backlog(boot)
    ticket = bob.call(lambda run: run["knobs"].set(gain=2))
    thaw()
    world.run(10)
    assert world.roles["gateway0"].run_state.applied >= ticket.index


def test_a_slow_first_call_does_not_price_later_schedules(boot):
    world = boot(toy=Toiling, **SMALL)
    user = world.user("ann").ready()
    for cost_s in (0.5, 1e-5):
        for rank in world.job.ranks:
            rank.cost_s = cost_s
        assert applied(user, "compute")
    assert {it.status for it in schedule(user, "compute", range(1000, 5000, 200))} == {"applied"}


def test_a_cheap_call_does_not_price_a_burst_with_far_larger_arguments(boot):
    world = boot(toy=Toiling, **SMALL)
    user = world.user("ann").ready()
    world.run(2)
    assert applied(user, "sweep", times=0)
    user.call(lambda run: asyncio.gather(*[run["knobs"].sweep(times=7) for _ in range(50)], return_exceptions=True))
    assert max(world.job.ranks[0].spent.values()) < 0.11 and world.job.ranks[0].spent.total() < 1.5


def test_pauses_in_a_commands_effect_shut_nobody_out(boot):
    world = boot(toy=Toiling, **SMALL)
    user = world.user("ann").ready()
    for pause_s in (2, 5):
        for rank in world.job.ranks:
            rank.pauses.append(pause_s)
        assert applied(user, "redo")
        world.run(3)
    assert applied(other_user(world, "bob"), "redo", timeout_s=1)


def test_a_handler_that_always_waits_long_is_not_taken_for_pauses(boot):
    world = boot(toy=type("Slow", (Toiling,), {"cost_s": 0.5}), **SMALL)
    keep_sending(world.user("ann"), "wait")
    world.run(100)
    assert world.job.ranks[0].spent.total() < 0.05 * 100 + 4 * 0.5


def test_an_effect_that_always_waits_long_gets_only_its_first_few_for_nothing(boot):
    world = boot(toy=Toiling, **SMALL)
    for rank in world.job.ranks:
        rank.pauses += [1.0] * 100
    keep_sending(world.user("ann"), "redo")
    world.run(200)
    assert 5 < 100 - len(world.job.ranks[0].pauses) <= 0.05 * 200 + 3


def test_a_flood_of_an_untimed_command_is_only_delayed_by_a_stuck_step(boot):
    world = boot(**SMALL)
    user, thaw = world.user("ann").ready(), world.freeze("rank0")
    flood = [user.send() for _ in range(107)]
    world.run(2)
    thaw()
    world.run(1.5)
    assert all(it.index for it in flood)


@pytest.mark.parametrize("timed", [False, True])
def test_schedules_that_the_budget_cannot_pay_for_are_rejected_and_the_rest_run(boot, timed):
    world = boot(toy=Toiling, **SMALL)
    user = world.user("ann").ready()
    world.run(1)
    assert not timed or applied(user, "compute")
    first = world.job.step + 600
    outcomes = schedule(user, "compute", range(first, first + 600))
    kept = [at for at, it in enumerate(outcomes, first) if it.status == "applied"]
    assert all("budget" in it.error for it in outcomes if it.status != "applied")
    world.until(lambda: world.job.step > first + 600, "the actions have not run", 60)
    assert [step for step in world.job.ranks[0].spent if step >= first] == kept
    assert 20 < len(kept) < 0.06 * 600 * 0.025 / 0.015
    assert applied(user, "set", gain=2)


@pytest.mark.parametrize("moment", ["at_step", "at_time"])
def test_schedules_that_apply_as_a_run_resumes_are_held_to_the_budget_too(boot, moment):
    world = boot(toy=Toiling, **SMALL | {"checkpoint_every": 1})
    user = world.user("ann").ready()
    world.run(1)
    step, time = (status := user.call(lambda run: run.status())).step, status.time
    world.job.kill()
    world.run(3)

    async def send(run):
        moments = [{moment: it if moment == "at_step" else it * time / step} for it in range(1000, 1300)]
        return await asyncio.gather(*[run.schedule("knobs", "compute", {}, **it) for it in moments])

    tickets = user.call(send)
    world.launch(world.job.checkpoints[-1])
    world.run(5)
    outcomes = user.call(lambda run: asyncio.gather(*[it.wait(30) for it in tickets]))
    assert 20 < sum(it.status == "applied" for it in outcomes) < 60


def test_light_or_sparse_schedules_are_all_kept(boot):
    world = boot(toy=Toiling, **SMALL)
    user = world.user("ann").ready()
    world.run(1)
    outcomes = schedule(user, "set", range(5000, 5600), gain=2) + schedule(user, "compute", range(9000, 17000, 40))
    assert {it.status for it in outcomes} == {"applied"}


def test_a_cancellation_gets_through_a_debt_even_after_a_command_that_timed_out(boot):
    world = boot(toy=type("Expensive", (Toiling,), {"cost_s": 2.0}), **SMALL)
    user = world.user("ann").ready()
    (plan,) = schedule(user, "set", [10**6], gain=2)
    with pytest.raises(Overloaded):
        for _ in range(3):
            applied(user, "compute", timeout_s=2)
            world.run(1)

    async def cancel(run):
        return await (await run.cancel(plan.index, timeout=1)).wait()

    assert user.call(cancel).status == "applied"
    assert "commands" in user.call(lambda run: run.status()).advice


@pytest.mark.parametrize("in_order", [True, False])
def test_a_client_that_pipelines_gets_its_turn_while_others_spend_all_the_credit(boot, in_order):
    world = boot(toy=type("Cheap", (Toiling,), {"cost_s": 0.005}), **SMALL)
    others = [keep_sending(other_user(world, f"user{number}"), "compute") for number in range(8)]
    gateway, caller, acked = world.roles["gateway0"], Caller("ninth", True), set()
    world.run(5)
    before, born = sum(map(len, others)), gateway.log.position

    def note(response):
        if isinstance(response, api.Ack):
            acked.add(response.id)

    for _ in range(100):  # as a script on a WebSocket might; the Python client falls back to one at a time
        with world.processes["gateway0"].current():
            for seq in range(len(acked) + 1, len(acked) + 6)[:: 1 if in_order else -1]:
                request = api.Submit(id=seq, client="ninth", born=born, seq=seq, object="knobs", command="compute")
                gateway.commands.submit(caller, request, note)
        world.run(0.35)
    assert 0.5 < len(acked) / ((sum(map(len, others)) - before) / 8) < 1.6


def test_senders_that_never_give_up_share_the_budget_and_every_command_is_settled_soon(boot):
    world = boot(toy=type("Cheap", (Toiling,), {"cost_s": 0.015}), **SMALL)
    world.user("ann").ready()
    gateway, process, random = world.roles["gateway0"], world.processes["gateway0"], Random(1)
    acked, unsettled, began = Counter(), {}, world.now

    def send(caller, client, seq):
        def answered(response):
            if not (is_acked := isinstance(response, api.Ack)) and not response.final:
                return process.call_later(random.uniform(0.05, 0.5), send, caller, client, seq)
            acked[client[0]] += is_acked and world.now > began + 10
            del unsettled[client, seq]
            if client[0] == "o":  # one at a time
                process.call_later(0.01, send, caller, client, seq + 1)

        unsettled.setdefault((client, seq), world.now)
        gateway.commands.submit(caller, api.Submit(seq, client, 0, seq, "knobs", "compute"), answered)

    for number in range(6):
        process.call_soon(send, Caller("ann", True), f"o{number}", 1)
        caller = Caller("ann", True)
        for seq in range(1, 70):
            process.call_later(seq, send, caller, f"p{number}", seq)
    world.run(60)
    assert min(unsettled.values()) > world.now - 25
    assert 0.7 < acked["p"] / acked["o"] < 1.4


def test_an_untimed_scheduled_write_is_priced_by_all_its_cells(boot):
    class Wide(Toy):
        def declare(self):
            super().declare()
            self.steering.mesh(
                "sea", domain=(0, 0, 1, 1), cells=(8000, 8000), fields={"level": livesteer.Field("m", writable=True)}
            )["level"] = list

    world = boot(toy=Wide, **SMALL)
    user = world.user("ann").ready()
    world.run(1)

    async def send(run):
        plans = [await run.schedule("sea", "add", {"field": "level", "value": 1}, at_step=it) for it in (9000, 9050)]
        return [(await it.wait()).status for it in plans]

    assert user.call(send) == ["applied", "rejected"]
