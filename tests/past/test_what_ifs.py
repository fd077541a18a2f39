"""Alarms and commands in a branch that is still repeating its parent's commands."""

from __future__ import annotations

from dataclasses import replace

import pytest
from msgspec import structs

import livesteer
from livesteer.log.script import WholeLog
from livesteer.model.entries import Progress
from livesteer.rank.log import ledger
from livesteer.wire import codec
from tests.past.ponds import DEPTH, POND, SHUT, branch, end, pour, reach, restore, resume, water
from tests.simulator.world import World
from tests.support.past.records import alarms, do, read, start
from tests.support.simulator import tracks


def outcome(user, index):
    return user.call(lambda run: run.outcome(index, timeout=1))


def parent_that_shuts_by_hand(world, forgets=False):
    user = start(world)
    do(user, "alarm", "high", *DEPTH, above=30, then=SHUT)
    opened, shut = pour(user, inflow=1), pour(user, inflow=0)
    reach(world, shut.step + 120)
    for gate in range(5):
        later = pour(user, gate=gate)
    if forgets:
        later = do(user, "forget", "high")
    branch(world, [shut.index])
    return opened, later


@pytest.mark.parametrize(
    ("shape", "forgets"), [(POND, False), (replace(POND, gateways=3), True), (replace(POND, reduces=False), True)]
)
def test_an_alarm_acts_at_once_and_every_resume_and_replay_repeats_that(shape, forgets, monkeypatch):
    with World(shape) as world:
        opened, later = parent_that_shuts_by_hand(world, forgets)
        monkeypatch.setattr(ledger, "BACKLOG_MAX", 3)  # More than that are left to repeat.
        user = resume(world, None)
        reach(world, opened.step + 60)
        [alarm], depth = alarms(user), water(world.job)
        acted = outcome(user, alarm.index)
        assert alarm.step == opened.step + 31 < acted.step <= alarm.step + 8 and depth == acted.step - opened.step
        before, after = ([it for it in world.job.checkpoints if it.step < alarm.step][-1], world.job.checkpoints[-1])
        world.job.kill()
        assert water(world.replay(later.step + 5)) == depth
        for checkpoint, until in ((before, acted.step + 5), (after, later.step + 20), (before, later.step + 20)):
            user = resume(world, checkpoint, 3)
            reach(world, until)
            assert water(world.job) == depth
            [listed] = [it.outcome for it in user.call(lambda run: run.history()) if it.index >= alarm.index]
            assert {(it.status, it.step) for it in (listed, outcome(user, alarm.index))} == {("applied", acted.step)}
            world.job.kill()
            world.run(1.5)
        assert water(world.replay(later.step + 30)) == water(world.replay(later.step + 30, after)) == depth


@pytest.mark.parametrize(("first", "then"), [(1, 0.25), (0.5, 1), (0, 1)])
@pytest.mark.parametrize("names_the_firing", [False, True])
def test_an_alarm_is_tested_anew_once_its_cause_is_skipped(first, then, names_the_firing):
    with World(POND) as world:
        user = start(world)
        do(user, "alarm", "high", *DEPTH, above=30, then=SHUT)
        opened, change = pour(user, inflow=first), pour(user, inflow=then)
        reach(world, change.step + 140)
        branch(world, [change.index, *[(old := alarms(user)[0]).index] * names_the_firing])
        user = resume(world, None)
        reach(world, change.step + 140)
        [alarm] = alarms(user)
        assert outcome(user, old.index).status == "skipped"
        assert alarm.step == (opened.step + 30 / first + 1 if first else None)
        assert 30 < water(world.job) < 36 if first else not alarm.fired


def test_a_firing_that_is_skipped_alone_stays_skipped_and_one_before_the_skip_is_repeated():
    with World(POND) as world:
        user = start(world)
        do(user, "alarm", "first", *DEPTH, above=5, then=[("pond", "set", {"inflow": 2.0})])
        do(user, "alarm", "high", *DEPTH, above=50, then=SHUT)
        reach(world, (last := pour(user, inflow=1).step + 60))
        branch(world, [(before := alarms(user))[1].index])
        user = resume(world, None)
        reach(world, last)
        assert alarms(user) == before and water(world.job) > 100


def test_a_persons_command_applies_soon_or_is_refused():
    with World(POND) as world:
        _, later = parent_that_shuts_by_hand(world)
        user = resume(world, None)
        with pytest.raises(livesteer.Resumed, match=f"until step {later.step}"):
            pour(user, gate=7)
        with pytest.raises(livesteer.Resumed):
            user.call(lambda run: run.schedule("pond", "set", {"gate": 9.0}, at_time=9.0))
        user.call(lambda run: run.schedule("pond", "set", {"gate": 9.0}, at_step=later.step + 30))
        reach(world, later.step - 10)
        assert pour(user, gate=8).step <= later.step + 2
        reach(world, later.step + 32)
        assert world.job.ranks[0].pond["gate"] == 9


def test_a_branch_that_has_taken_no_step_shows_only_the_past_before_its_skip():
    with World(POND) as world:
        user = tracks.begin(world, ["peak"])
        first, cause = do(user, "record", "quay", *DEPTH).step, pour(user, inflow=1)
        world.run(1)
        end(world)
        branch(world, [cause.index])
        world.run(3)
        assert (series := read(user)).steps.tolist() == list(range(first, cause.step)) and not series.gaps
        with pytest.raises(livesteer.Unavailable):
            tracks.read(user, "peak", last_kept=True)


def test_a_resume_that_skips_a_cause_does_not_repeat_the_action():
    with World(POND) as world:
        user = start(world)
        do(user, "alarm", "high", *DEPTH, above=5, then=SHUT)
        reach(world, (cause := pour(user, inflow=1)).step + 20)
        assert alarms(user)[0].fired
        world.job.kill()
        world.launch(skip=(cause.index,))
        reach(world, cause.step + 20)
        assert not alarms(user)[0].fired


def test_a_firing_is_skipped_with_its_cause_though_the_attempt_dies_between_them():
    with World(POND) as world:
        user = start(world)
        do(user, "alarm", "high", *DEPTH, above=80, then=[("pond", "set", {"gate": 9.0})])
        cause = pour(user, inflow=1)
        reach(world, cause.step + 70)
        pour(user, gate=1)
        reach(world, last := cause.step + 100)
        [fired] = alarms(user)
        world.job.kill()
        assert fired.fired and world.replay(last, skip=(cause.index,)).ranks[0].pond["gate"] == 1
        world.launch(skip=(cause.index,))
        reach(world, cause.step + 30)
        world.job.kill()
        user = resume(world, None)
        reach(world, last)
        assert world.job.ranks[0].pond["gate"] == 1 and not alarms(user)[0].fired


def test_an_alarm_that_is_tested_anew_acts_though_no_gateway_is_up_until_after_its_logged_forget():
    with World(POND) as world:
        user = start(world)
        unrelated = pour(user, gate=1)
        do(user, "alarm", "high", *DEPTH, above=50, then=SHUT)
        reach(world, (opened := pour(user, inflow=1)).step + 60)
        forgotten = do(user, "forget", "high")
        do(user, "alarm", "high", *DEPTH, above=999)
        world.job.kill()
        user = resume(world, None, skip=(unrelated.index,))
        reach(world, opened.step + 30)
        world.kill("gateway0")
        world.until(lambda: world.job.step > forgotten.step + 10, "the run has stopped")
        world.start("gateway0")
        reach(world, last := forgotten.step + 120)
        assert (depth := water(world.job)) < 130 and not alarms(user)[0].fired
        world.job.kill()
        assert water(world.replay(last)) == depth


@pytest.mark.parametrize("look", [alarms, read, lambda user: user.call(lambda run: run.recorded("quay"))])
def test_reading_the_past_after_a_resume_does_not_make_a_client_forget_the_step_that_it_saw(look):
    with World(POND) as world:
        user = start(world)
        first = do(user, "record", "quay", *DEPTH).step
        reach(world, first + 150)
        seen = user.call(lambda run: run["pond"].query("depth")).step
        world.job.kill()
        resume(world, None)
        reach(world, first + 10)
        look(user)
        assert user.run.session.seen.step == seen


def branch_that_has_acted_ahead(world):
    opened, later = parent_that_shuts_by_hand(world)
    user = resume(world, None)
    reach(world, opened.step + 60)
    return user, alarms(user)[0], later


def test_a_client_that_has_heard_of_an_action_which_ran_ahead_is_still_answered():
    with World(POND) as world:
        user, alarm, later = branch_that_has_acted_ahead(world)
        acted = outcome(user, alarm.index)
        assert acted.step <= user.call(lambda run: run["pond"].query("depth")).step < later.step


@pytest.mark.parametrize("has_it", [False, True])
def test_a_checkpoint_must_agree_with_the_log_about_an_action_that_ran_ahead(has_it):
    with World(POND) as world:
        _, alarm, _ = branch_that_has_acted_ahead(world)
        log = WholeLog(world.cluster.run_id, world.disk.records)
        progress = codec.decoder(Progress).decode(world.job.checkpoints[-1].steering)
        with pytest.raises(livesteer.UsageError, match=f"{'has applied' if has_it else 'lacks'} command {alarm.index}"):
            log.replay(progress, [alarm.index]) if has_it else log.replay(structs.replace(progress, orders=b""), [])


def test_an_action_that_ran_ahead_is_not_called_applied_once_its_alarm_is_skipped():
    with World(POND) as world:
        user, alarm, later = branch_that_has_acted_ahead(world)
        world.job.kill()
        world.launch(skip=(1,), revise=[alarm.index])
        reach(world, later.step + 20)
        assert water(world.job) > 100 and outcome(user, alarm.index).status == "skipped"


def test_a_firing_acts_though_a_restored_log_gives_it_the_index_of_one_that_ran_ahead():
    with World(POND) as world:
        user = start(world)
        do(user, "alarm", "high", *DEPTH, above=30, then=[("pond", "set", {"inflow": 0.5})])
        do(user, "alarm", "higher", *DEPTH, above=100, then=SHUT)
        opened, shut = pour(user, inflow=1), pour(user, inflow=0)
        reach(world, shut.step + 120)
        pour(user, gate=1)
        branch(world, [shut.index])
        resume(world, None)
        position = len(world.disk.records)
        reach(world, opened.step + 60)
        restore(world, position)
        resume(world, world.job.checkpoints[-1])
        reach(world, opened.step + 220)
        assert 100 < water(world.job) < 105


def test_an_alarm_that_first_fires_in_a_what_if_acts_though_no_gateway_is_up_until_after_its_logged_forget():
    with World(POND) as world:
        opened, forgotten = parent_that_shuts_by_hand(world, forgets=True)
        resume(world, None)
        reach(world, opened.step + 15)
        world.kill("gateway0")
        world.until(lambda: world.job.step > forgotten.step + 10, "the run has stopped")
        world.start("gateway0")
        reach(world, forgotten.step + 120)
        assert world.job.ranks[0].pond["inflow"] == 0


@pytest.mark.parametrize("is_from_newest", [False, True])
def test_the_skip_of_an_action_that_ran_ahead_stands_though_its_attempt_dies_before_the_entry(is_from_newest):
    with World(POND) as world:
        _, alarm, later = branch_that_has_acted_ahead(world)
        world.job.kill()
        resume(world, None, skip=(alarm.index,))
        reach(world, alarm.step + 40)
        world.job.kill()
        user = resume(world, world.job.checkpoints[-1] if is_from_newest else None)
        reach(world, later.step + 10)
        assert water(world.job) > 100 and outcome(user, alarm.index).status == "skipped"


def test_an_alarm_of_a_what_if_acts_though_an_outage_lasts_until_a_resume_from_after_its_forget():
    with World(POND) as world:
        opened, forgotten = parent_that_shuts_by_hand(world, forgets=True)
        resume(world, None)
        reach(world, opened.step + 15)
        for name in (stations := [it for it in world.names if it.startswith("station")]):
            world.kill(name)
        world.until(lambda: world.job.step > forgotten.step + 30, "the run has stopped")
        world.job.kill()
        world.run(5)
        world.launch(world.job.checkpoints[-1])
        world.run(5)
        for name in stations:
            world.start(name)
        reach(world, forgotten.step + 250)
        assert world.job.ranks[0].pond["inflow"] == 0


def test_a_restored_log_admits_that_it_lacks_an_action_which_ran_ahead():
    with World(POND) as world:
        opened, later = parent_that_shuts_by_hand(world)
        resume(world, None)
        position = len(world.disk.records)
        reach(world, opened.step + 60)
        restore(world, position)
        user = resume(world, world.job.checkpoints[-1])
        reach(world, later.step + 20)
        assert alarms(user)[0].index in [it.index for it in user.call(lambda run: run.history())]


@pytest.mark.parametrize("backup_is_after", ["the branch", "the shutting", "the alarm", "the start"])
def test_a_restored_log_takes_an_action_that_ran_ahead_from_the_checkpoint(backup_is_after):
    with World(POND) as world:
        user = start(world)
        pour(user, gate=9)
        positions = {"the start": len(world.disk.records)}
        do(user, "alarm", "high", *DEPTH, above=30, then=SHUT)
        positions["the alarm"] = len(world.disk.records)
        opened, shut = pour(user, inflow=1), pour(user, inflow=0)
        positions["the shutting"] = len(world.disk.records)
        reach(world, shut.step + 120)
        later = [pour(user, gate=it) for it in range(3)][-1]
        world.job.kill()
        user = resume(world, None, skip=(shut.index,))
        positions["the branch"] = len(world.disk.records)
        reach(world, opened.step + 60)
        [fired], depth, saved = alarms(user), water(world.job), world.job.checkpoints[-1]
        acted = outcome(user, fired.index)
        restore(world, positions[backup_is_after])
        for _ in range(2):
            user = resume(world, saved)
            reach(world, later.step + 10)
            assert alarms(user) == [fired] and (last := pour(user, gate=7)).index > fired.index
            history = {it.index: it.outcome for it in user.call(lambda run: run.history()) if not it.outcome.action}
            assert (history[fired.index].status, history[fired.index].step) == ("applied", acted.step)
            assert history[later.index].status == ("applied" if backup_is_after == "the branch" else "skipped")
            assert water(world.job) == depth
            world.job.kill()
            world.run(1.5)
        assert water(world.replay(last.step + 5, saved)) == depth
        if backup_is_after in ("the branch", "the shutting"):  # Before those, the log has lost what had applied.
            assert water(world.replay(last.step + 5)) == depth
