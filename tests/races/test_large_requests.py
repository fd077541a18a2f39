"""A large legal request takes work in proportion to its size, and leaves a gateway turns for others."""

from __future__ import annotations

import sys

import numpy as np
import pytest

from livesteer import BadRequest
from livesteer.client import branches
from livesteer.gateway.bodies import BodyEncoder
from livesteer.log.footprints import Search
from livesteer.model.entries import CANCEL, Command, Entry, chain
from livesteer.model.monitors import Monitors
from livesteer.rank.log import ledger
from livesteer.wire import codec
from tests.simulator.seams import watch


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


def test_a_rank_finds_a_cancellation_without_going_through_its_backlog(monkeypatch):
    held, digest, looks = ledger.Ledger(0, b"", bool), b"", []
    for index in range(1, 501):
        body = codec.encode(Command("", CANCEL, {"index": 1}) if index == 300 else Command("row#0", "stir", {}))
        digest = chain(digest, body)
        assert held.take([Entry(index, body, digest)])
    monkeypatch.setattr(ledger, "may_be_urgent", looks.append)
    assert held.holds_cancellation(300) and not held.holds_cancellation(299) and not looks
