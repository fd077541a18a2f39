"""Races between one attempt and the next, and with a log that has gone back."""

from __future__ import annotations

import asyncio
from contextlib import suppress
from unittest.mock import patch

import pytest

from livesteer.gateway import Caller
from livesteer.gateway.run_state import RunState
from livesteer.log import CommandLog
from livesteer.model.errors import Unavailable
from livesteer.rank.log.log_client import CLOSE_S
from livesteer.wire import api
from tests.races.support import acked, answered, outcome, restart_ranks
from tests.simulator.checks import history
from tests.simulator.scripts import split_history
from tests.simulator.seams import watch


def test_an_old_attempts_outcome_arrives_after_the_new_one_has_loaded_the_log(boot):
    # The new attempt was told that the command has no step yet, so the old step must not be saved.
    world = boot(gateways=2)
    world.kill("gateway0")
    user, thaws = world.user("ann", gateways=(1,)).ready(), []
    world.run(2)
    with watch(CommandLog, "save_outcomes", before=lambda *_: thaws.append(world.freeze("gateway1"))):
        sent = user.send()
        world.until(lambda: thaws, "no step is being saved")
    old_step = history(world.job)[0].step
    world.job.kill()
    for name in ("agent0", "agent1", "agent2", "station0", "station1"):
        world.kill(name)
    world.start("gateway0")
    world.run(0.1)
    job = world.launch()
    world.until(lambda: job.attempt, "the ranks have not started")
    thaws[0]()
    world.run(0.2)
    assert world.roles["gateway1"].log.saved == 0
    for name in world.names:
        world.start(name)
    assert outcome(world, sent).step == history(job)[0].step != old_step


def apply_and_checkpoint_unreported(world):
    user = world.user("ann").ready()
    world.run(2)
    thaws = [world.freeze(f"station{number}") for number in range(2)]
    sent = acked(world, user.send())
    world.run(0.2)  # so that it applies some steps later than another attempt would apply it
    thaw = world.freeze("rank0")
    for it in thaws:
        it()
    world.run(0.1)
    world.kill("gateway0")
    thaw()
    job = world.job
    world.until(lambda: job.checkpoints[-1].applied, "no checkpoint has the command")
    job.kill()
    for name in world.names:
        world.kill(name)
    for name in ("gateway0", "station0", "station1"):
        world.start(name)
    return sent, job.checkpoints[-1]


def test_a_command_is_applied_and_checkpointed_and_the_run_dies_before_reporting_it(boot):
    # Only the checkpoint knows the step. Without it the command would apply twice, or never be confirmed.
    world = boot()
    sent, checkpoint = apply_and_checkpoint_unreported(world)
    restart_ranks(world, checkpoint)
    assert outcome(world, sent).step == checkpoint.applied[0].step
    assert answered(world, world.users[0].ask()).reply.attempt == 2
    assert history(world.job) == checkpoint.applied


def test_a_checkpoint_that_contradicts_the_log_is_refused(boot):
    # An attempt from the start has since applied the command at another step, and a client has been told so.
    world = boot()
    sent, checkpoint = apply_and_checkpoint_unreported(world)
    restart_ranks(world)
    assert outcome(world, sent).step != checkpoint.applied[0].step
    restart_ranks(world, checkpoint)
    assert "contradicts the command log" in world.job.refusal


def test_a_rolled_back_log_gets_a_different_entry_while_a_cut_off_agent_holds_the_first(boot):
    # Both halves hold one entry, so comparing indices alone would apply a different command on each.
    world = boot()
    world.user("ann").ready()
    world.run(1)
    first, second = split_history(world)
    world.run(5)
    assert "fork" in world.marks
    assert first.index == second.index == 1

    assert len({tuple(rank.applied) for rank in world.job.ranks}) == 1
    assert not first.outcome
    assert "rolled back" in str(world.users[1].call(lambda run: run.status()).problems)
    assert answered(world, world.users[1].ask()).reply.complete


def test_a_gateway_behind_the_tree_takes_no_commands_until_it_has_the_newest_log(boot):
    world = boot()
    outcome(world, world.user("ann").ready().send())
    world.kill("gateway0")
    newest = list(world.disk.records)
    world.roll_back(0)
    world.start("gateway0")
    stranger = world.user("bob").ready()
    sent = stranger.send(timeout_s=2)
    world.run(3)
    assert not sent.index and "rolled back" in str(sent.error)
    world.kill("gateway0")
    world.disk.records[:] = newest
    world.start("gateway0")
    assert outcome(world, stranger.send()).status == "applied"


def test_a_gateway_on_an_empty_disk_never_denies_a_command_while_it_finds_that_out(boot):
    world, errors = boot(), []
    outcome(world, world.user("ann").ready().send())
    world.kill("gateway0")
    world.roll_back(0)
    world.start("gateway0")

    def ask(gateway):
        request = api.Await(1, 1)  # as over HTTP, with no proof
        gateway.handle(Caller("bob", False), request, lambda failure: errors.append(failure.code))

    with watch(RunState, "take_rosters", after=lambda *_: ask(world.roles["gateway0"])):
        world.run(3)
    assert set(errors) == {"unavailable"}
    with pytest.raises(Unavailable, match="rolled back"):
        world.user("bob").ready().call(lambda run: run.history(timeout=1))


def test_a_lost_commands_ticket_does_not_get_the_outcome_of_the_one_that_took_its_index(boot):
    # The log goes back before the tree has heard of the entry, so nothing but the client knows of it.
    world = boot()
    ann, bob = world.user("ann").ready(), world.user("bob").ready()
    mends = [world.cut("gateway0", f"station{number}", one_way=True) for number in range(2)]
    lost = acked(world, ann.send())
    world.kill("gateway0", quietly=True)
    world.roll_back(0)
    mend_ann = world.cut("ann")
    for mend in mends:
        mend()
    world.start("gateway0")
    assert outcome(world, bob.send()).index == lost.index
    mend_ann()
    world.run(10)
    assert not lost.outcome and "rolled back" in str(lost.error)


def test_a_query_that_is_retried_in_a_new_attempt_still_shows_the_clients_commands(boot):
    # The new attempt's first steps come before the command, which the client knows to be applied.
    world = boot()
    user = world.user("ann").ready()
    world.run(1)
    outcome(world, user.send())
    world.run(0.2)
    world.job.kill()
    for number in range(3):
        world.freeze(f"agent{number}")
    asked = user.ask(timeout_s=15)
    world.run(0.1)
    restart_ranks(world)
    reply = answered(world, asked).reply
    assert (reply.attempt, reply.index) == (2, 1)


def test_a_dead_launchs_request_to_begin_does_not_fence_off_the_live_attempt(boot):
    # The request waits in a frozen gateway. Its sender is killed, and the run resumes through another gateway.
    world = boot(gateways=3)
    world.job.kill()
    thaw = world.freeze("gateway0")
    world.launch()
    world.run(0.5)
    world.job.kill()
    job = world.launch()
    world.until(lambda: job.attempt, "the ranks have not started", 60)
    world.run(1)
    thaw()
    world.run(1)
    assert outcome(world, world.user("ann").ready().send()).status == "applied"


def test_one_frozen_gateway_does_not_hold_up_a_resume_for_long(boot):
    world = boot(gateways=3)
    world.job.kill()
    world.freeze("gateway0")
    job = world.launch()
    assert world.scheduler.run(8, lambda: job.attempt)


def test_the_ranks_of_an_old_attempt_that_wake_up_are_not_heard(boot):
    # They were taken for dead. They must neither answer queries nor seal the new attempt's log.
    world = boot()
    user, old = world.user("ann").ready(), world.job
    thaws = [world.freeze(rank.process.name) for rank in old.ranks]
    world.launch()
    world.until(lambda: world.job.attempt and world.is_whole(), "the new attempt is not visible")
    old.end()
    for thaw in thaws:
        thaw()
    world.until(lambda: old.ended, "the old attempt has not closed")
    assert outcome(world, user.send()).step == history(world.job)[0].step
    reply = answered(world, user.ask()).reply
    assert reply.complete and reply.attempt == 2


def test_a_gateway_that_lags_does_not_say_that_a_resumed_run_has_ended(boot):
    # The tree tells it of the new attempt before the log does, and a refusal would be final.
    world = boot(gateways=2, log_s=0.1, step_s=0.01)
    user, gateway = world.user("ann", gateways=(1,)).ready(), world.roles["gateway1"]
    world.job.end()
    world.until(lambda: world.job.ended and gateway.log.sealed, "the run has not ended")
    thaw = world.freeze("gateway1")
    world.launch()
    world.until(lambda: world.job.step > 5, "the run has not resumed")
    thaw()
    world.until(lambda: gateway.run_state.attempt == 2 and gateway.run_state.mark, "the new attempt is not visible")
    assert gateway.log.sealed
    assert outcome(world, user.send()).status == "applied"


def test_a_second_job_is_refused_while_the_first_runs_and_the_first_is_not_disturbed(boot):
    world = boot()
    user, first = world.user("ann").ready(), world.job
    second = world.launch()
    world.until(lambda: second.refusal or second.attempt, "the second job has no answer")
    assert "attempt 1 of this run is still running" in second.refusal
    world.jobs.remove(second)
    assert outcome(world, user.send()).step == history(first)[0].step


def test_a_second_job_is_refused_although_its_copy_of_the_folder_has_never_been_started(boot):
    world = boot()
    next(world.folder.glob("started-*")).unlink()
    second = world.launch()
    world.until(lambda: second.refusal or second.attempt, "the second job has no answer")
    assert "still running" in second.refusal


def test_of_two_jobs_that_resume_at_once_one_is_refused(boot):
    world = boot()
    world.job.kill()
    jobs = [world.launch(), world.launch()]
    world.until(lambda: all(job.refusal or job.attempt for job in jobs), "a job has no answer")
    assert sorted(job.attempt for job in jobs) == [0, 2]


def test_a_job_that_was_taken_for_dead_and_runs_on_takes_no_commands_and_says_so(boot):
    # Its ranks share the nodes' mailboxes with those of the new attempt.
    world = boot()
    user, old = world.user("ann").ready(), world.job
    thaws = [world.freeze(rank.process.name) for rank in old.ranks]
    world.launch()
    world.until(lambda: world.job.attempt and world.is_whole(), "the new attempt is not visible")
    for thaw in thaws:
        thaw()
    step = old.step
    assert outcome(world, user.send()).step == history(world.job)[0].step
    world.run(3)
    assert old.step > step + 20 and not any(rank.applied for rank in old.ranks)
    assert any("no longer steered" in line for line in world.story)
    assert all(it.step < step + 20 for it in old.checkpoints)


@pytest.mark.parametrize("shown_by", ["ticket", "next command"])
def test_one_clients_ack_proves_a_rollback_to_all_and_the_newest_log_mends_it(boot, shown_by):
    world = boot()
    ann, bob = world.user("ann").ready(), world.user("bob").ready()
    mends = [world.cut("gateway0", f"station{number}", one_way=True) for number in range(2)]
    ticket = ann.call(lambda run: run["row"].command("stir", number=1))
    world.kill("gateway0", quietly=True)
    newest = list(world.disk.records)
    world.roll_back(0)
    for mend in mends:
        mend()
    world.start("gateway0")
    world.until(world.is_whole, "the gateway has not heard from all ranks")

    numbers = iter([2, 4])

    async def stir(run):
        with suppress(Unavailable):
            return await run["row"].command("stir", number=next(numbers), timeout=3)

    async def wait(run):
        with suppress(Unavailable):
            return await ticket.wait(timeout=3)

    assert not ann.call(wait if shown_by == "ticket" else stir)
    assert not bob.call(stir) and not world.disk.records
    assert "rolled back" in str(bob.call(lambda run: run.status()).problems)
    world.kill("gateway0")
    world.disk.records[:] = newest
    world.start("gateway0")
    world.until(world.is_whole, "the gateway has not heard from all ranks")
    assert ann.call(wait).status == "applied"


def test_a_made_up_ticket_stops_nobody(boot):
    world = boot()
    ann = world.user("ann").ready()
    ticket = ann.call(lambda run: run["row"].command("stir", number=1))
    ticket._order.index, ticket._order.proof = 9, ticket._order.proof.replace(":1:", ":9:", 1)

    async def wait(run):
        with pytest.raises(Unavailable, match="no longer holds"):
            await ticket.wait(timeout=2)

    ann.call(wait)
    assert not ann.call(lambda run: run.status()).problems


def test_closing_waits_for_a_gateway_that_is_slow_but_alive(boot):
    # The command never gets down the tree, so only closing can apply it.
    world, seal = boot(), CommandLog.seal
    user = world.user("ann").ready()

    async def slow_seal(log, *args):
        await asyncio.sleep(CLOSE_S - 2)
        return await seal(log, *args)

    for number in range(2):
        world.cut("gateway0", f"station{number}", one_way=True)
    acked(world, user.send())
    with patch.object(CommandLog, "seal", slow_seal):
        world.job.end()
        world.until(lambda: world.job.ended, "the run has not ended")
    assert [it.step for it in history(world.job)] == [world.job.step] and world.roles["gateway0"].log.saved == 1


@pytest.mark.parametrize("step_s", [0.05, 0.4, 3.0])
def test_a_second_job_is_refused_while_the_first_runs_with_an_agent_down(boot, step_s):
    world = boot(step_s=step_s)
    world.run(5 * step_s)
    world.kill("agent1")
    world.run(1)
    second = world.launch()
    world.until(lambda: second.refusal or second.attempt, "the second job has no answer")
    assert "still running" in second.refusal


@pytest.mark.parametrize("step_s", [0.05, 3.0])
def test_a_job_that_has_lost_a_node_is_taken_over_though_its_other_ranks_live(boot, step_s):
    world = boot(step_s=step_s)
    world.run(5 * step_s)
    for name in ("agent1", "rank1"):
        world.kill(name)
    second = world.launch()
    world.until(lambda: second.refusal or second.attempt, "the second job has no answer")
    assert second.attempt == 2


@pytest.mark.parametrize("gateways", [1, 3])
def test_a_checkpoint_that_is_ahead_of_the_log_stops_resumes_without_it(boot, gateways):
    """A checkpoint as proof that the log has gone back."""
    world = boot(gateways=gateways)
    outcome(world, world.user("ann").ready().send())
    job = world.job
    world.until(lambda: job.checkpoints and job.checkpoints[-1].applied, "no checkpoint has the command")
    job.kill()
    for name in world.names:
        world.kill(name)
    world.roll_back(0)
    names = world.names[:gateways]
    for name in (*names, "station0", "station1"):
        world.start(name)
    world.run(1)
    for checkpoint in (job.checkpoints[-1], None):
        resumed = world.launch(checkpoint)
        world.run(10)
        assert not resumed.attempt
        assert all("a checkpoint holds command 1" in world.roles[name].recorder.broken for name in names)
        resumed.kill()
    assert not world.disk.records
