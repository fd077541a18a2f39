"""A large legal request takes work in proportion to its size, and leaves a gateway turns for others."""

from __future__ import annotations

import asyncio
import sys

import numpy as np
import pytest

from livesteer import BadRequest
from livesteer.client import branches
from livesteer.front import text
from livesteer.gateway import intake
from livesteer.gateway.bodies import BodyEncoder
from livesteer.gateway.caller import Caller
from livesteer.log.footprints import Search
from livesteer.model.entries import CANCEL, GROUP, Command, Entry, chain
from livesteer.model.monitors import Monitors
from livesteer.rank.log import ledger
from livesteer.views import batch
from livesteer.wire import api, codec
from tests.simulator.seams import watch
from tests.simulator.toy import PATCHES
from tests.support.races.plain_http import Curl


def checked(user, add):
    return user.call(lambda run: branches.additions(run, add, 30))


def test_each_addition_is_looked_at_once_in_a_turn_of_its_own(boot):
    world, applied, turns = boot(), [], []
    user = world.user("ann").ready()
    world.run(3)
    record = {"view": "max", "args": {"field": "level"}}
    add = [(10, ("row", "record", record | {"name": f"gauge {it}"})) for it in range(60)]

    def note_turn(*_):
        turns.append("addition")
        world.scheduler.running.call_soon(turns.append, "other")

    with (
        watch(Monitors, "apply", before=lambda *_: applied.append(1)),
        watch(BodyEncoder, "_kept_view", before=note_turn),
    ):
        assert len(checked(user, add)[0]) == 60
    assert len(applied) == 60 and turns == ["addition", "other"] * 60
    with pytest.raises(BadRequest, match=r"addition 61 of 61.*taken"):
        checked(user, [*add, add[7]])


def test_the_arrays_of_many_additions_stay_out_of_the_message(boot):
    rain = np.random.default_rng(0).random((120, 100, 100))
    add = [(10, ("row", "write", {"field": "level", "value": it, "how": "add"})) for it in rain]
    commands, arrays = checked(boot().user("ann"), add)
    assert [arrays[it.blob.digest] for it in commands] == [it.tobytes() for it in rain]


def test_additions_that_no_message_can_hold_are_refused_at_once(boot):
    add = [(10, ("row", "write", {"field": "level", "value": 1, "where": "level > 0" + " " * 20_000}))] * 500
    with pytest.raises(BadRequest, match="additions take"):
        checked(boot().user("ann"), add)


def test_a_search_keeps_no_name_that_it_was_given():
    name = "".join(["a"] * 1000)
    count = sys.getrefcount(name)
    Search.for_history(user=name, object=name, field=name)
    assert sys.getrefcount(name) == count


def test_a_rank_finds_a_cancellation_without_going_through_its_backlog():
    held, digest = ledger.Ledger(0, b"", bool), b""
    for index in range(1, 501):
        body = codec.encode(Command("", CANCEL, {"index": 1}) if index == 300 else Command("row#0", "stir", {}))
        digest = chain(digest, body)
        assert held.take([Entry(index, body, digest)])
    held.pending.clear()
    assert held.holds_cancellation(300) and not held.holds_cancellation(299)


def polygons(count, corners):
    turns = np.linspace(0, 2 * np.pi, corners, endpoint=False)
    rings = [np.column_stack([2 + it / 100 + 0.4 * np.cos(turns), 0.5 + 0.4 * np.sin(turns)]) for it in range(count)]
    regions = [{"type": "Polygon", "coordinates": [[*it.tolist(), it[0].tolist()]]} for it in rings]
    return [("row", "add", {"field": "level", "value": 0, "region": it}) for it in regions]


@pytest.mark.parametrize("is_scheduled", [False, True])
def test_each_command_of_a_long_group_is_checked_once_in_a_turn_of_its_own(boot, is_scheduled):
    world, turns, group = boot(), [], polygons(40, 30)

    def note_turn(*_):
        turns.append("command")
        world.scheduler.running.call_soon(turns.append, "other")

    async def send(run):
        first = run.schedule(group, at_step=10**6) if is_scheduled else run.command_all(group)
        return [it.index for it in await asyncio.gather(first, run.pause())]

    with watch(BodyEncoder, "_for_object", before=note_turn):
        assert world.user("ann").call(send) == [1, 2]
    assert turns == ["command", "other"] * 40


@pytest.mark.parametrize("is_defined_anew", [False, True])
def test_a_long_group_goes_by_the_definitions_that_its_client_made_before_it(boot, is_defined_anew):
    group = [(name, "set", args | {"value": 7, "where": "zone"}) for name, _, args in polygons(40, 30)]

    async def send(run):
        row = run["row"]
        calls = [
            row.define("zone", "level < 9"),
            run.command_all(group[:1]),
            run.command_all(group),
            run.forget("zone"),
        ]
        tickets = await asyncio.gather(*calls, *([row.define("zone", "level > 8")] if is_defined_anew else []))
        await tickets[-1].wait()
        return [it.command for it in (await run.history())[1:3]]

    short, long = boot().user("ann").ready().call(send)
    assert {it.args["program"] for it in long.parts} == {short.parts[0].args["program"]}


def test_a_long_group_is_checked_again_if_its_object_changes_meanwhile(boot):
    world, looks = boot(), []
    run_state = world.roles["gateway0"].run_state

    def forget_the_mesh(*_):
        looks.append(1)
        if len(looks) == 40:
            world.scheduler.running.call_soon(setattr, run_state, "specs", {})

    with watch(BodyEncoder, "_for_object", before=forget_the_mesh), pytest.raises(BadRequest, match="command 1 of 40"):
        world.user("ann").call(lambda run: run.command_all(polygons(40, 30)))


def test_a_group_is_refused_as_soon_as_it_is_too_large_for_an_entry(boot):
    world, looks = boot(), []
    with (
        watch(BodyEncoder, "_for_object", before=lambda *_: looks.append(1)),
        pytest.raises(BadRequest, match="limit is 262144"),
    ):
        world.user("ann").call(lambda run: run.command_all(polygons(200, 400)))
    assert len(looks) < 50


def test_a_long_history_is_made_into_json_over_many_turns(boot):
    world, turns = boot(), []
    user = world.user("ann").ready()
    for _ in range(3):
        user.call(lambda run: run.command_all(polygons(10, 100)))

    def note_turn(value, *_):
        if type(value) is api.Record:
            turns.append("record")
            world.scheduler.running.call_soon(turns.append, "other")

    with watch(text, "plain", before=note_turn):
        answer = Curl(world).get(0, "/api/history")
    assert [it["index"] for it in answer["records"]] == [1, 2, 3] and turns == ["record", "other"] * 3


def test_a_query_that_others_crowd_out_of_a_nodes_message_is_asked_again(boot, monkeypatch):
    async def ask(run):
        regions = [(it / 100, 0, PATCHES, 1) for it in range(8)]
        return await asyncio.gather(*[run["row"].window("level", region=it, shape=(1, 64)) for it in regions])

    monkeypatch.setattr(batch, "BATCH_BYTES_MAX", 1500)
    world = boot(lane="boundary", nodes=1, ranks=1, stations=1)
    assert all(it.complete for it in world.user("ann").call(ask))
    assert world.roles["gateway0"].counters["queries_retried"]


def test_a_clients_long_groups_keep_their_order_and_are_checked_once(boot):
    world, looks, sizes = boot(), [], [40, 30, 20, 1]

    async def send(run):
        return [it.index for it in await asyncio.gather(*[run.command_all(polygons(it, 30)) for it in sizes])]

    with watch(BodyEncoder, "_for_object", before=lambda *_: looks.append(1)):
        assert world.user("ann").ready().call(send) == [1, 2, 3, 4]
    assert len(looks) == sum(sizes) and not world.roles["gateway0"].counters["commands_refused"]


def test_only_so_many_commands_wait_behind_a_long_group_and_no_other_clients_do(boot, monkeypatch):
    world, submitted, answers = boot(), [], []
    world.user("ann").ready()
    gateway, caller = world.roles["gateway0"], Caller("ann", True)
    gateway.commands.submit = lambda _, request, respond: submitted.append((request.client, request.seq))
    monkeypatch.setattr(intake, "HELD_MAX", 3)
    group = {"commands": [{"object": name, "command": how, "args": args} for name, how, args in polygons(40, 30)]}
    requests = [api.Submit(1, "a", 0, 1, "", GROUP, group)]
    requests += [api.Submit(seq, client, 0, seq, "", "pause") for client, seq in zip("aaab", (2, 3, 4, 1), strict=True)]

    world.processes["gateway0"].call_soon(lambda: [gateway.handle(caller, it, answers.append) for it in requests])
    world.run(1)
    assert submitted == [("b", 1), ("a", 1), ("a", 2), ("a", 3)]
    assert [(it.id, it.code, it.final) for it in answers] == [(4, "overloaded", False)]
