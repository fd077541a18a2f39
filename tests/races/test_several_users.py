"""Several users steer one run: nobody overwrites what they have not seen, or ends what is another's."""

from __future__ import annotations

import asyncio
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from msgspec.structs import replace

import livesteer
from livesteer import BadRequest, Conflict, SteeringError, Unauthorized
from livesteer.front import tokens
from livesteer.model.entries import Command
from livesteer.model.monitors import Monitor, Monitors
from tests.races.support import restart_ranks
from tests.simulator.toy import PATCHES
from tests.support.races.resumes import resume_to
from tests.support.races.schedules import Timed, actions, done, run_to

PROBE = ("row", "probe", {"field": "level", "at": (0.5, 0.5)})
FOREVER = [0, 1e6], [5, 6]


def person(world, name, gateways=()):
    return world.user(name, gateways, tokens.issue(world.folder, name, can_steer=True)).ready()


def values(user, name="gate"):
    return user.call(lambda run: run[name].values())


def active(user):
    return [(it.kind, it.name, it.user) for it in user.call(lambda run: run.active())]


def history(user, /, *paging, **filters):
    return [it.index for it in user.call(lambda run: run.history(*paging, **filters))]


def conflict(user, send) -> list[int]:
    with pytest.raises(Conflict) as raised:
        user.call(send)
    return [it.index for it in raised.value.entries]


def opening(value, **options):
    return lambda run: run["gate"].set(opening=value, **options)


def level(first, end, **options):
    return lambda run: run["row"].add("level", 0, region=(first, 0, end, 1), **options)


async def with_patience(attempt):
    """A command in doubt is settled, as the manual tells a script to do."""
    try:
        return await attempt
    except SteeringError as error:
        while error.ticket:
            try:
                await error.ticket.settle(5)
                return error.ticket
            except SteeringError as again:
                error = again
        raise error from None


@pytest.mark.parametrize("seed", range(3))
def test_forty_clients_that_read_change_and_retry_lose_no_update(boot, seed):
    world = boot(seed, gateways=3, toy=Timed)
    users, conflicts = [person(world, f"user{number}") for number in range(40)], []

    async def add_twice(run):
        added = 0
        while added < 2:
            with suppress(livesteer.Unavailable, livesteer.Overloaded):
                seen = await run["gate"].values()
                try:
                    await with_patience(run["gate"].set(opening=seen.value["opening"] + 1, based_on=seen, timeout=1))
                    added += 1
                except Conflict as error:
                    assert error.entries and all(it.index > seen.index for it in error.entries)
                    conflicts.append(error)

    tasks = [user.process.create_task(add_twice(user.run)) for user in users]
    for number in range(3):
        world.run(world.random.uniform(0.3, 0.9))
        assert not all(it.done() for it in tasks)
        world.kill(f"gateway{number}", quietly=number == 1)
        world.run(world.random.uniform(0.3, 0.9))
        world.start(f"gateway{number}")
    world.until(lambda: all(it.done() for it in tasks), "some have not added their share", 120)
    assert [it.result() for it in tasks] == [None] * 40 and len(conflicts) > 100
    world.run(1)
    logged = users[0].call(lambda run: run.history(0, 1000))
    assert [it.command.args["opening"] for it in logged] == list(range(1, 81))
    assert values(users[0]).value["opening"] == 80


def test_writes_to_separate_places_never_conflict(boot):
    world = boot(gateways=3)
    users = [person(world, f"user{number}") for number in range(36)]

    async def write(run, place):
        """All are based on the empty log. The strips touch, at edges that are not round."""
        first, end = place * PATCHES / 36, (place + 1) * PATCHES / 36
        for low, high in ((0, 0.3), (0.3, 1)):
            await with_patience(run["row"].add("level", 0, region=(first, low, end, high), based_on=0, timeout=30))

    tasks = [user.process.create_task(write(user.run, place)) for place, user in enumerate(users)]
    world.run(0.01)
    world.kill("gateway1")
    world.until(lambda: all(it.done() for it in tasks), "some are not acked", 60)
    assert [it.result() for it in tasks] == [None] * 36
    assert len(conflict(users[0], level(0, PATCHES, based_on=0))) == 16


def test_a_conflict_is_final_and_the_next_query_shows_its_cause(boot):
    world = boot(gateways=3, toy=Timed, step_s=0.5)
    ann, bob = person(world, "ann", (0,)), person(world, "bob", (1,))
    seen = values(ann)
    bob.call(opening(7, note="=for the barge"))

    async def three(run):
        sent = opening(1, based_on=seen)(run), run["pump"].set(rate=2, based_on=seen), run["gate"].values()
        refused, acked = await asyncio.gather(*sent[:2], return_exceptions=True)
        return refused, acked.index, await sent[2]

    refused, index, shown = ann.call(three)
    (cause,) = refused.entries
    assert (cause.index, cause.command.user, cause.command.note) == (1, "bob", "=for the barge")
    assert (index, shown.value["opening"], history(ann)) == (2, 7, [1, 2])
    assert ann.call(opening(8, based_on=shown)).index == 3
    assert conflict(ann, opening(9, based_on=shown)) == [3]  # One's own write counts.


def test_what_counts_as_a_write(boot):
    world = boot(toy=Timed)
    ann, bob = person(world, "ann"), person(world, "bob")
    assert done(bob, lambda run: run["gate"].widen(-1)).status == "rejected"
    assert conflict(ann, opening(1, based_on=0)) == [1]
    done(bob, lambda run: run.schedule("pump", "set", {"rate": 3}, at_step=world.job.step + 10))
    assert conflict(
        ann, lambda run: run.command_all([("gate", "set", {"opening": 1}), ("pump", "set", {"rate": 1})], based_on=1)
    ) == [2]
    seen = values(bob, "pump")
    done(bob, lambda run: run.record("gauge", *PROBE))
    world.run(1)
    assert values(bob, "pump").value["rate"] == 3
    assert done(bob, lambda run: run["pump"].set(rate=4, based_on=seen)).index == 4  # One's own doesn't count again.
    then = [("gate", "set", {"opening": 2})]
    done(bob, lambda run: run.alarm("high", *PROBE, above=-1, then=then, based_on=1, note="shut it"))
    world.run(1)
    assert conflict(ann, opening(1, based_on=4)) == [6]
    assert [it.command.note for it in ann.call(lambda run: run.history(4))] == ["shut it"] * 2


def schedule_opening(value, moment, **options):
    return lambda run: run.schedule("gate", "set", {"opening": value}, **moment, **options)


def ahead(world, steps, kind="at_step"):
    step = world.job.step + steps
    return {kind: step if kind == "at_step" else step / 10}


@pytest.mark.parametrize("kind", ["at_step", "at_time"])
def test_a_schedule_that_has_acted_since_the_basis_is_not_overwritten(boot, monkeypatch, kind):
    monkeypatch.setattr("livesteer.log.state.SNAPSHOT_EVERY_BYTES", 1)
    world = boot(gateways=3, toy=Timed)
    ann, bob = person(world, "ann", (0,)), person(world, "bob", (1,))
    done(bob, schedule_opening(7, ahead(world, 30, kind)))
    assert done(ann, opening(1, based_on=values(ann))).status == "applied"  # While it waits, it is in nobody's way.
    seen = values(ann)
    run_to(world, world.job.step + 30)
    assert conflict(ann, opening(2, based_on=seen.index)) == [1]  # She has seen no later step.
    world.kill("gateway0")
    world.start("gateway0")
    world.run(1)
    shown = values(ann)
    assert (shown.index, shown.value["opening"]) == (seen.index, 7)
    assert conflict(ann, opening(2, based_on=seen)) == conflict(ann, opening(2, based_on=seen, override=True)) == [1]
    assert done(ann, lambda run: run["pump"].set(rate=1, based_on=seen)).status == "applied"
    assert done(ann, opening(2, based_on=shown)).status == "applied"


@pytest.mark.parametrize("kind", ["at_step", "at_time"])
def test_a_write_that_races_with_a_schedule_never_lands_on_top_of_it(boot, kind):
    world = boot(gateways=3, toy=Timed, step_s=0.01)
    ann, bob, fates = person(world, "ann", (0,)), person(world, "bob", (1,)), set()

    async def add_one(run, delay_s):
        seen = await run["gate"].values()
        await asyncio.sleep(delay_s)
        try:
            ticket = await run["gate"].set(opening=seen.value["opening"] + 1, based_on=seen)
        except Conflict:
            return "conflict"
        return (await ticket.wait()).status

    for turn in range(1, 41):
        moment, due = ahead(world, 60, kind), world.job.step + 60
        done(bob, schedule_opening(100 * turn, moment))
        world.until(lambda: world.job.step >= due - 20, "it is not nearly due")  # noqa: B023
        fates.add(ann.call(lambda run: add_one(run, turn * 0.008)))  # noqa: B023
        run_to(world, due)
        assert values(bob).value["opening"] == 100 * turn
    assert fates == {"applied", "rejected", "conflict"}
    before = [it.outcome for it in bob.call(lambda run: run.history(0, 1000))]
    restart_ranks(world, world.job.checkpoints[0])
    world.until(lambda: world.is_whole() and world.job.step > due + 5, "the run has not caught up", 120)
    assert [it.outcome for it in bob.call(lambda run: run.history(0, 1000))] == before


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_forcing_that_has_ended_since_the_basis_is_not_overwritten(boot, is_cancelled):
    world = boot(toy=Timed)
    ann, bob = person(world, "ann"), person(world, "bob")
    end = 1e6 if is_cancelled else world.job.step / 10 + 3
    done(bob, lambda run: run.follow("gate", "opening", [0, end], [1, 9]))
    seen = values(ann)
    if is_cancelled:
        done(bob, lambda run: run.cancel(1))
    run_to(world, world.job.step + 35)
    assert active(ann) == [] and values(ann).value != seen.value
    for send in (opening(2, based_on=seen), lambda run: run["gate"].widen(1, based_on=seen)):
        assert conflict(ann, send) == [1]
    assert done(ann, opening(2, based_on=values(ann))).status == "applied"


def timeless(reply):
    """A basis as the shell and HTTP give it."""
    return SimpleNamespace(run_id=reply.run_id, attempt=0, index=reply.index, step=reply.step)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_basis_with_no_model_time_does_not_overwrite_a_forcing_that_has_run_out_since(boot, restarts):
    world = boot(toy=Timed)
    ann, bob = person(world, "ann"), person(world, "bob")
    done(bob, lambda run: run.follow("gate", "opening", [0, world.job.step / 10 + 3], [1, 9]))
    seen = values(ann)
    run_to(world, world.job.step + 35)
    if restarts:  # It then knows the time of no earlier step.
        world.kill("gateway0")
        world.start("gateway0")
        world.run(1)
    assert conflict(ann, opening(2, based_on=timeless(seen))) == [1]
    shown = values(ann)
    assert shown.value["opening"] == 9 != seen.value["opening"]
    run_to(world, world.job.step + 100)
    assert done(ann, opening(2, based_on=timeless(shown))).status == "applied"


@pytest.mark.parametrize("holds", [False, True])
@pytest.mark.parametrize("unknown", ["the time of the basis", "the outcome of a cancel"])
def test_a_write_never_lands_on_a_schedule_while_something_is_unknown(boot, unknown, holds):
    world = boot(gateways=3, toy=Timed, step_s=0.01)
    ann, bob, fates = person(world, "ann", (0,)), person(world, "bob", (1,)), set()
    cancels = "cancel" in unknown

    def write(seen):
        return lambda run: run["gate"].set(
            opening=seen.value["opening"] + 1, based_on=seen if cancels else timeless(seen)
        )

    for turn in range(1, 41):
        moment, due = ahead(world, 60, "at_time"), world.job.step + 60
        index = done(bob, schedule_opening(100 * turn, moment, based_on=values(bob) if holds else None)).index
        world.until(lambda: world.job.step >= due - 20, "it is not nearly due")  # noqa: B023
        seen = values(ann)
        world.run(turn * 0.008)
        if cancels:
            bob.call(lambda run: run.cancel(index))  # noqa: B023
        try:
            fate = done(ann, write(seen)).status
        except Conflict as error:
            fate = "held" if "override" in str(error) else "conflict"
            if cancels:
                assert done(ann, write(values(ann))).status == "applied"  # One more look is enough.
        run_to(world, due)
        has_acted = actions(bob)[-1][1] == "applied"
        assert not (has_acted and fate == "applied" and values(bob).value["opening"] != 100 * turn)
        fates.add((fate, has_acted))
    assert ("conflict", True) in fates and len(fates) > 1


def later(kind, due=False, **options):
    """A write to the first two patches, which is to come."""
    write = [("row", "add", {"field": "level", "value": 0, "region": (0, 0, 2, 1)})]
    if kind == "alarm":
        return lambda run: run.alarm(
            options.pop("name", "high"), *PROBE, above=-1 if due else 1e99, then=write, **options
        )
    return lambda run: run.schedule(write, at_step=due or 10**6, **options)


@pytest.mark.parametrize("kind", ["schedule", "alarm"])
def test_what_acts_later_and_has_a_basis_holds_its_place_until_then(boot, monkeypatch, kind):
    monkeypatch.setattr("livesteer.log.state.SNAPSHOT_EVERY_BYTES", 1)
    world = boot(gateways=3, toy=Timed)
    ann, bob = person(world, "ann", (0,)), person(world, "bob", (1,))
    done(ann, level(1, 2))
    assert conflict(bob, later(kind, based_on=0)) == [1]
    held = done(bob, later(kind, based_on=1)).index
    world.kill("gateway0")
    world.start("gateway0")
    world.run(1)
    for send in (level(1, 3), level(1, 3, based_on=values(ann)), later("schedule"), later("alarm", name="hers")):
        assert conflict(ann, send) == [held]
    for user, send in ((ann, level(2, 3)), (ann, level(1, 3, override=True)), (bob, level(1, 3))):
        assert done(user, send).status == "applied"
    bob.call(lambda run: run.forget("high") if kind == "alarm" else run.cancel(held))
    last = done(ann, level(1, 3)).index
    done(bob, later(kind, world.job.step + 10, based_on=last))
    run_to(world, world.job.step + 20)
    assert done(ann, level(1, 3)).status == "applied"  # It has acted.


@pytest.mark.parametrize("theirs", ["schedule", "alarm"])
@pytest.mark.parametrize("ours", ["schedule", "alarm"])
def test_a_place_is_not_held_against_what_is_to_come_already(boot, ours, theirs):
    world = boot(toy=Timed)
    ann, bob = person(world, "ann"), person(world, "bob")
    done(bob, later(theirs, **{"name": "his"} if theirs == "alarm" else {}))
    assert done(ann, level(1, 3)).status == "applied"  # That has no basis, so it holds nothing.
    assert conflict(ann, later(ours, based_on=values(ann))) == [1]
    assert done(ann, later(ours, based_on=values(ann), override=True)).status == "applied"


def test_the_history_is_filtered_and_paged(boot, monkeypatch):
    monkeypatch.setattr("livesteer.client.aio._PAGE_ENTRIES", 2)
    world = boot(toy=Timed)
    ann, bob = person(world, "ann"), person(world, "bob")
    for place in range(6):
        done((ann, bob)[place % 2], level(place, place + 1))
    done(ann, opening(1))
    done(bob, lambda run: run["gate"].widen(1))
    done(bob, lambda run: run["row"].stir(1))
    done(ann, lambda run: run.record("gauge", *PROBE))
    done(ann, lambda run: run.schedule("gate", "set", {"opening": 3}, at_step=10**6))
    assert history(ann, user="bob") == [2, 4, 6, 8, 9]
    assert (history(ann, 2, 3, user="bob"), history(ann, None, 3, user="bob")) == ([4, 6, 8], [6, 8, 9])
    assert history(ann, region=(1, 0, 3, 1)) == history(ann, region=(1, 0, 3, 1), object="row") == [2, 3, 9]
    assert history(ann, field="level", user="ann") == [1, 3, 5]
    assert history(ann, field="opening") == [7, 8, 11, 11]
    assert history(ann, object="row", user="ann") == [1, 3, 5, 10]
    assert history(ann, field="opening", region=(0, 0, 9, 9)) == history(ann, user="nobody") == []
    assert history(ann, None, 5) == [7, 8, 9, 10, 11, 11]


@pytest.mark.parametrize(
    ("send", "words"),
    [
        (opening(1, based_on=5), "the log has only 0"),
        (opening(1, based_on=-1), "a reply, a gather or its index"),
        (opening(1, based_on=True), "a reply, a gather or its index"),
        (opening(1, based_on="0"), "a reply, a gather or its index"),
        (opening(1, note="é" * 4097), "4096 characters"),
        (opening(1, note=5), "a note is text"),
        (opening(1, note="\ud800"), "not valid text"),
        (opening(1, override="yes"), "True or False"),
        (lambda run: run.history(region="town"), "give the object"),
        (lambda run: run.history(region="town", object="row"), "no region 'town'"),
        (lambda run: run.history(region=(1, 2, 3)), "box"),
        (lambda run: run.history(user=5), "must be a name"),
    ],
)
def test_bad_input_gets_a_clear_error_and_logs_nothing(boot, send, words):
    ann = person(boot(toy=Timed), "ann")
    with pytest.raises(BadRequest, match=words):
        ann.call(send)
    assert ann.call(opening(1, note="é" * 4096)).index == 1


def test_a_reply_of_another_run_is_refused(boot):
    ann = person(boot(toy=Timed), "ann")
    seen = values(ann)
    assert seen.run_id == "sim"
    seen.run_id = "other"
    with pytest.raises(BadRequest, match="is of run other"):
        ann.call(opening(1, based_on=seen))


def test_only_its_user_or_the_owner_may_end_an_item(boot):
    world = boot(gateways=3, toy=Timed)
    ann, bob, owner = person(world, "ann", (0,)), person(world, "bob", (1,)), person(world, "owner", (2,))
    for ender in (ann, owner):
        done(ann, lambda run: run["row"].define("twice", "2 * level"))
        done(ann, lambda run: run.record("gauge", *PROBE))
        done(ann, lambda run: run.alarm("high", *PROBE, above=-1))
        follow = done(ann, lambda run: run.follow("gate", "opening", *FOREVER)).index
        schedule = ann.call(lambda run: run.schedule("pump", "set", {"rate": 1}, at_step=10**6)).index
        kinds = [("define", "twice"), ("record", "gauge"), ("alarm", "high"), ("follow", "opening"), ("schedule", "")]
        assert active(bob) == [(*it, "ann") for it in kinds]
        ends = [lambda run, it=it: run.cancel(it) for it in (schedule, follow)]
        for end in ends + [lambda run, it=it: run.forget(it) for it in ("twice", "gauge", "high")]:
            with pytest.raises(Unauthorized, match="belongs to ann"):
                bob.call(end)
            assert done(ender, end).status == "applied"
        assert active(bob) == []
    assert history(bob, user="bob") == []


def test_the_ranks_reject_a_forget_whose_name_has_changed_hands(boot):
    world = boot(toy=Timed)
    ann, bob = person(world, "ann"), person(world, "bob")
    done(ann, lambda run: run.record("gauge", *PROBE))
    stale = Monitors({"gauge": Monitor(0, Command("", "record", {"name": "gauge"}, "bob"))})
    with patch.object(world.roles["gateway0"].run_state, "expected_monitors", lambda: stale):
        outcome = done(bob, lambda run: run.forget("gauge"))
    assert outcome.status == "rejected" and "belongs to ann" in outcome.error
    assert active(bob) == [("record", "gauge", "ann")]


def test_a_forcing_is_ended_only_by_its_user_or_on_purpose(boot):
    world = boot(gateways=3, toy=Timed)
    ann, owner = person(world, "ann", (0,)), person(world, "owner", (1,))
    index, sets = ann.call(lambda run: run.follow("gate", "opening", *FOREVER)).index, [("gate", "set", {"opening": 1})]
    for send in (
        opening(1),
        lambda run: run.follow("gate", "opening", *FOREVER),
        lambda run: run.command_all(sets),
        lambda run: run.schedule(sets, at_step=10**6),
        lambda run: run.alarm("high", *PROBE, above=1e99, then=sets),
    ):
        assert conflict(owner, send) == [index]
    assert done(owner, lambda run: run["pump"].set(rate=1)).status == "applied"
    group = [*sets, ("gate", "widen", {"by": -1})]
    assert done(owner, lambda run: run.command_all(group, override=True)).status == "rejected"
    assert (active(owner), conflict(owner, opening(1))) == ([("follow", "opening", "ann")], [index])
    done(owner, opening(1, override=True))
    world.run(0.3)
    assert (active(ann), values(ann).value["opening"]) == ([], 1)
    done(ann, lambda run: run.follow("gate", "opening", *FOREVER))
    done(ann, opening(2))
    assert done(owner, opening(3)).status == "applied"


def test_a_forcing_ends_with_its_series_or_by_an_action_that_was_accepted(boot):
    world = boot(toy=Timed)
    ann, bob = person(world, "ann"), person(world, "bob")
    done(bob, lambda run: run.schedule("gate", "set", {"opening": 9}, at_step=world.job.step + 30))
    done(ann, lambda run: run.follow("gate", "opening", *FOREVER))
    done(ann, lambda run: run.follow("pump", "rate", [0, world.job.step / 10 + 2], [1, 2]))
    assert active(bob) == [("schedule", "", "bob"), ("follow", "opening", "ann"), ("follow", "rate", "ann")]
    world.run(2.5)
    assert (active(bob), values(bob).value["opening"]) == ([], 9)
    assert done(bob, lambda run: run.command_all([("gate", "set", {"opening": 1}), ("pump", "set", {"rate": 1})]))


def test_owners_conflicts_and_notes_outlive_a_resume_and_all_gateways(boot, monkeypatch):
    monkeypatch.setattr("livesteer.log.state.SNAPSHOT_EVERY_BYTES", 1)
    world = boot(toy=Timed)
    ann, bob = person(world, "ann"), person(world, "bob")
    world.until(lambda: world.job.checkpoints, "there is no checkpoint")
    checkpoint = world.job.checkpoints[-1]
    world.run(0.2)  # The toy has no patches until it has taken a step.
    done(ann, level(0, 2, note="a wall"))
    done(ann, lambda run: run.follow("gate", "opening", *FOREVER))
    done(ann, lambda run: run.record("gauge", *PROBE))
    ended = done(ann, opening(1))
    assert active(bob) == [("record", "gauge", "ann")]
    world.kill("gateway0")
    world.start("gateway0")
    restart_ranks(world, checkpoint)
    world.until(lambda: world.is_whole() and world.job.step > ended.step + 5, "the run has not caught up")
    bob.call(lambda run: run.status())
    assert conflict(bob, level(1, 3, based_on=0)) == [1]
    assert [it.command.note for it in bob.call(lambda run: run.history(field="level"))] == ["a wall"]
    assert active(bob) == [("record", "gauge", "ann")]
    with pytest.raises(Unauthorized):
        bob.call(lambda run: run.forget("gauge"))


def test_a_conflict_with_a_command_that_has_yet_to_apply_holds_back_no_command_and_no_list(boot):
    world = boot(toy=Timed)
    ann, bob = person(world, "ann"), person(world, "bob")
    done(bob, lambda run: run.record("gauge", *PROBE))
    seen = values(bob)
    world.job.kill()
    waiting = ann.call(opening(3)).index
    assert conflict(bob, opening(4, based_on=seen)) == [waiting]
    assert [it.name for it in bob.call(lambda run: run.orders())] == ["gauge"]
    assert bob.call(lambda run: run.forget("gauge")).index == waiting + 1


def test_a_conflict_with_a_command_that_never_applies_leaves_the_ended_run_readable(boot):
    world = boot(toy=Timed)
    ann, bob = person(world, "ann"), person(world, "bob")
    run_to(world, 60)
    late = done(ann, opening(3)).index
    world.job.kill()
    assert conflict(bob, opening(4, based_on=0)) == [late]
    resume_to(world, None, 20)
    assert bob.call(lambda run: run.outcome(late)).status == "not_applied"
    assert values(bob).index == values(person(world, "cy")).index == 0


@pytest.mark.parametrize("seed", range(3))
def test_after_a_conflict_a_subscription_shows_its_cause(boot, seed):
    world = boot(seed, gateways=3, toy=Timed, step_s=0.01)
    users, stale, conflicts = [person(world, f"user{number}") for number in range(4)], [], []

    async def add_five_times(run):
        added = cause = 0
        async for seen in run["gate"].subscribe("values"):
            if seen.index < cause:
                stale.append((seen.index, cause))
            try:
                await run["gate"].set(opening=seen.value["opening"] + 1, based_on=seen)
                added += 1
            except Conflict as error:
                conflicts.append(cause := error.entries[-1].index)
            if added == 5:
                return

    tasks = [user.process.create_task(add_five_times(user.run)) for user in users]
    world.until(lambda: all(it.done() for it in tasks), "some have not added their share", 60)
    assert [it.result() for it in tasks] == [None] * 4 and len(conflicts) > 10
    assert stale == []


def test_a_subscription_ends_with_the_run_though_the_cause_of_a_conflict_never_applied(boot):
    world = boot(toy=Timed)
    ann, bob = person(world, "ann"), person(world, "bob")
    run_to(world, 60)
    late = done(ann, opening(3)).index
    world.job.kill()
    assert conflict(bob, opening(4, based_on=0)) == [late]
    resume_to(world, None, 20)

    async def indices(run):
        return [it.index async for it in run["gate"].subscribe("values")]

    assert bob.call(indices) == [0]


@pytest.mark.parametrize("kind", ["schedule", "forcing"])
@pytest.mark.parametrize("connection", ["has looked again", "is new"])
def test_a_bare_index_counts_at_the_step_of_its_command(boot, kind, connection):
    world = boot(toy=Timed)
    ann, bob = person(world, "ann"), person(world, "bob")
    if kind == "schedule":
        done(bob, schedule_opening(9, ahead(world, 30)))
    else:
        done(bob, lambda run: run.follow("gate", "opening", [0, world.job.step / 10 + 3], [1, 9]))
    seen = values(ann)
    run_to(world, world.job.step + 35)
    assert values(ann).value["opening"] == 9 != seen.value["opening"]
    ann = person(world, "ann") if connection == "is new" else ann
    assert conflict(ann, opening(2, based_on=seen.index)) == [1]
    with pytest.raises(BadRequest, match="INDEX@STEP@ATTEMPT"):  # A loop that looks again must end.
        ann.call(opening(2, based_on=values(ann).index))
    done(bob, lambda run: run["pump"].set(rate=1))
    assert done(ann, opening(2, based_on=values(ann).index)).status == "applied"


@pytest.mark.parametrize("kind", ["schedule", "forcing"])
def test_a_basis_is_tested_against_what_the_log_no_longer_lists(boot, monkeypatch, kind):
    monkeypatch.setattr("livesteer.log.acting._AWAITED_MAX", 2)
    monkeypatch.setattr("livesteer.log.acting._WRITES_KEPT", 4)
    world = boot(toy=Timed)
    ann, bob = person(world, "ann"), person(world, "bob")
    if kind == "schedule":
        done(bob, schedule_opening(9, ahead(world, 30)))
    else:
        done(bob, lambda run: run.follow("gate", "opening", [0, world.job.step / 10 + 3], [1, 9]))
    seen = values(ann)
    run_to(world, world.job.step + 35)
    for _ in range(4):
        done(ann, later("schedule") if kind == "schedule" else opening(3))
    send = world.roles["gateway0"].commands._guard  # A gather that is put back overlooks its user's own writes.
    with patch.object(world.roles["gateway0"].commands, "_guard", lambda it: replace(send(it), overlooks_own=True)):
        assert conflict(ann, opening(2, based_on=seen)) == [1]
    assert done(ann, lambda run: run["pump"].set(rate=1, based_on=seen)).status == "applied"
    assert done(ann, opening(2, based_on=values(ann))).status == "applied"


def test_a_large_scheduled_group_holds_only_what_it_writes(boot):
    world = boot(toy=Timed)
    ann, bob = person(world, "ann"), person(world, "bob")
    boxes = [(it / 100, 0, it / 100 + 0.01, 1) for it in (*range(30), 399)]
    writes = [("row", "add", {"field": "level", "value": 0, "region": it}) for it in boxes]
    done(bob, lambda run: run.schedule(writes, at_step=10**6, based_on=0))
    assert done(ann, level(1, 3)).status == "applied"
    assert conflict(ann, level(3, 4)) == [1]


def test_a_solvers_command_with_a_basis_does_not_pass_a_running_forcing(boot):
    world = boot(toy=Timed)
    ann, bob = person(world, "ann"), person(world, "bob")
    done(bob, lambda run: run.follow("gate", "opening", *FOREVER))
    seen = values(ann)
    assert conflict(ann, lambda run: run["gate"].widen(1, based_on=seen)) == [1]
    assert done(ann, lambda run: run["gate"].widen(1, based_on=seen, override=True)).status == "applied"
    assert done(ann, lambda run: run["gate"].widen(1)).status == "applied"


class Jamming(Timed):
    def declare(self):
        super().declare()

        @self.steering.parameters("sluice", width=livesteer.Param(1.0)).command(cost_s=0.01)
        def divide(target, by: float):
            target["width"] /= by


@pytest.mark.parametrize("place_of_set", [1, 2])
def test_a_failed_group_ends_a_forcing_only_if_it_came_to_its_set(boot, place_of_set):
    world = boot(toy=Jamming)
    ann, bob = person(world, "ann"), person(world, "bob")
    done(bob, lambda run: run.follow("gate", "opening", *FOREVER))
    group = [("sluice", "divide", {"by": 1}), ("sluice", "divide", {"by": 0})]
    group.insert(place_of_set, ("gate", "set", {"opening": 0}))
    assert done(bob, lambda run: run.command_all(group)).status == "failed"
    if place_of_set == 1:
        assert (values(ann).value["opening"], active(ann)) == (0, [])
    else:
        assert values(ann).value["opening"] > 5
        assert (active(ann), conflict(ann, opening(1))) == ([("follow", "opening", "bob")], [1])


@pytest.mark.parametrize(
    "send",
    [
        opening(1),
        lambda run: run.follow("gate", "opening", [0, 1e6], [1, 2]),
        lambda run: run.command_all([("pump", "set", {"rate": 1}), ("gate", "set", {"opening": 1})]),
        lambda run: run.schedule("gate", "set", {"opening": 1}, at_step=10**6),
        lambda run: run["gate"].widen(1, based_on=2),
    ],
    ids=["set", "follow", "group", "schedule", "handler"],
)
def test_the_ranks_spare_a_forcing_that_a_rejected_command_was_to_end(boot, send):
    world = boot(toy=Timed)
    ann, bob = person(world, "ann"), person(world, "bob")
    done(bob, lambda run: run.follow("gate", "opening", *FOREVER))
    world.job.kill()  # So both are logged before either has an outcome.
    bob.call(lambda run: run.command_all([("gate", "set", {"opening": 0}), ("gate", "widen", {"by": -1})]))
    index = ann.call(send).index
    for _ in range(2):  # The second attempt repeats it.
        restart_ranks(world, world.job.checkpoints[0] if world.job.checkpoints else None)
        world.until(world.is_whole, "the run has not come back")
        outcome = ann.call(lambda run: run.outcome(index))
        assert outcome.status == "rejected" and "bob is forcing opening of gate by command 1" in outcome.error
        run_to(world, outcome.step + 5)
        assert values(ann).value["opening"] > 5 and active(ann) == [("follow", "opening", "bob")]


def test_a_forget_that_will_be_rejected_frees_no_place(boot):
    world = boot(toy=Timed)
    ann, bob = person(world, "ann"), person(world, "bob")
    done(bob, later("alarm", based_on=0))
    world.job.kill()
    stale = Monitors({"high": Monitor(0, Command("", "record", {"name": "high"}, "ann"))})
    with patch.object(world.roles["gateway0"].run_state, "expected_monitors", lambda: stale):
        ann.call(lambda run: run.forget("high"))
    assert conflict(ann, level(1, 3)) == [1]
    bob.call(lambda run: run.forget("high"))
    assert ann.call(level(1, 3)).index == 4
