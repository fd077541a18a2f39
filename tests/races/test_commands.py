"""Races between a command, its copies, the log and the ranks."""

from __future__ import annotations

import numpy as np
import pytest

from livesteer.frames.mailbox import STAGE_BYTES
from livesteer.model.entries import ENTRY_BYTES_MAX, Outcome
from livesteer.model.errors import BadRequest
from tests.races.support import acked, outcome, steer
from tests.simulator.checks import history, logged
from tests.support.races.commands import Heavy


def test_the_step_of_entry_2_is_not_saved_before_that_of_entry_1(boot):
    # A resumed run replays a prefix. With a hole in it, entry 1 would have to apply before a step already fixed.
    world = boot()
    user, log = world.user("ann").ready(), world.roles["gateway0"].log
    thaw = world.freeze("rank0")
    first, second = acked(world, user.send()), acked(world, user.send())
    early = world.processes["gateway0"].create_task(log.save_outcomes(1, [Outcome(second.index, 9999)]))
    world.until(early.done, "the save has not ended")
    assert early.result() == 0
    thaw()
    assert [outcome(world, it).step for it in (first, second)] == [it.step for it in history(world.job)]


def test_a_refused_number_is_not_reused_while_a_copy_sits_in_a_frozen_gateway(boot):
    # If the next command took the refused one's number, it would get the ack of the copy that thaws.
    world = boot(gateways=2)
    mend = world.cut("ann", "gateway1")
    user = world.user("ann").ready()
    thaw = world.freeze("gateway0")
    withdrawn, pipelined = user.send(timeout_s=0.5), user.send(timeout_s=30)
    world.until(lambda: withdrawn.ticket, "the command is not in doubt")
    user.withdraw(withdrawn)
    mend()
    world.until(lambda: withdrawn.refused, "the withdrawal is not confirmed")
    later = user.send()
    thaw()
    outcome(world, later)
    world.run(1)
    assert "resend of a logged command" in world.marks
    assert [it.number for it in history(world.job)] == [pipelined.number, later.number]
    assert later.ticket.seq > pipelined.ticket.seq > withdrawn.ticket.seq


def test_a_repeat_gets_its_ack_although_it_would_now_be_refused(boot):
    # The ack is lost and the run ends. Validating the repeat first would call an applied command refused.
    world = boot()
    user = world.user("ann").ready()
    mend = world.cut("gateway0", "ann", one_way=True)
    sent = user.send(timeout_s=30)
    world.until(lambda: history(world.job), "the command has not applied")
    world.job.end()
    world.until(lambda: world.job.ended, "the run has not ended")
    world.network.reset("ann")
    mend()
    assert outcome(world, sent).step == history(world.job)[0].step
    assert "resend of a logged command" in world.marks


def test_an_entry_costlier_than_a_steps_budget_applies_and_only_the_next_expensive_one_waits_for_its_debt(boot):
    # Waiting for enough credit would hold it, and all behind it, for ever.
    world = boot(toy=Heavy)
    user = world.user("ann").ready()
    expensive = [steer(user, "row", "toil", cpu_s=0.2) for _ in range(2)]
    world.run(0.2)
    step, cheap = world.job.step, user.send()
    assert outcome(world, cheap).step <= step + 2 and {it.status for it in expensive} == {"applied"}
    assert steer(user, "row", "toil", cpu_s=0.2, timeout=20).status == "applied"
    assert (world.job.step - step) * world.shape.step_s > 0.1 / world.cluster.budget


def test_an_oversized_entry_is_refused_before_the_ack(boot, monkeypatch):
    # Once logged, an entry that can't be staged would block the log. Here the client fails to set the arrays apart.
    monkeypatch.setattr("livesteer.client.arguments.INLINE_BYTES_MAX", 1 << 30)
    world = boot(toy=Heavy)
    user = world.user("ann").ready()
    with pytest.raises(BadRequest, match=str(ENTRY_BYTES_MAX)):
        steer(user, "row", "load", values=np.zeros(ENTRY_BYTES_MAX // 8))
    assert not logged(world)
    assert outcome(world, user.send()).status == "applied"


def test_a_backlog_larger_than_the_staging_area_reaches_a_node_with_no_agent(boot, monkeypatch):
    # Each entry is also larger than one relay may be.
    monkeypatch.setattr("livesteer.client.arguments.INLINE_BYTES_MAX", 1 << 30)
    world = boot(toy=Heavy)
    user, size = world.user("ann").ready(), ENTRY_BYTES_MAX * 3 // 4
    count = STAGE_BYTES // size + 5
    world.kill("agent1")
    thaw = world.freeze("rank0")

    async def send_all(run):
        return [await run["row"].load(values=np.full(size // 8, float(number))) for number in range(count)]

    tickets = user.call(send_all)
    thaw()
    assert user.call(lambda run: tickets[-1].wait(50)).status == "applied"
    loads = [rank.loads for rank in world.job.ranks]
    assert [value for _, value in loads[0]] == list(range(count))
    assert all(it == loads[0] for it in loads)
    assert "relay" in world.marks
