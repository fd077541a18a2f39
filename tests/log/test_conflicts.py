"""Conflicts and the history's filters, against a plain model, with every store."""

from __future__ import annotations

import asyncio
import math
import os
import sqlite3
from dataclasses import dataclass
from random import Random

import numpy as np
import pytest

from livesteer.log import CommandLog, Refused, Submission, archive, command_log, footprints, index, state
from livesteer.log.conflicts import Basis, Guard
from livesteer.log.footprints import Search
from livesteer.log.memory import MemoryDisk, MemoryStore
from livesteer.model.entries import Command, Outcome
from livesteer.model.footprint import box_of
from livesteer.wire import codec
from tests.support.log.forwarded_writes import FastPath, SlowStore

USERS, MESHES, FIELDS, PARAMETERS = ("ann", "bob", "cy"), ("water", "air"), ("bed", "level"), ("inflow", "bed")
WHOLE = (-math.inf,) * 3 + (math.inf,) * 3


@pytest.fixture(autouse=True)
def small_tables(monkeypatch):
    """A few hundred commands then fill many tables and blocks."""
    monkeypatch.setattr(footprints, "TABLE_ROWS", 24)
    monkeypatch.setattr(footprints, "NEAR_ROWS", 8)
    monkeypatch.setattr(index, "BLOCK_ENTRIES", 2 * archive.PAGE_ENTRIES)
    monkeypatch.setattr(index, "_ENTRIES_AT_ONCE", archive.PAGE_ENTRIES)
    monkeypatch.setattr(index, "_LOOK_S", 0.01)
    monkeypatch.setattr(index, "_AFTER_TROUBLE_S", 0.01)
    monkeypatch.setattr(state, "SNAPSHOT_EVERY_BYTES", 30 * state.RECORD_WEIGHT)
    monkeypatch.setattr("livesteer.log.history.CACHED_MAX", 16)


@dataclass
class Made:
    """A command, with what its maker meant it to write: (object, name or None for all, box or None for a parameter)."""

    command: Command
    writes: list[tuple[str, str | None, tuple[float, ...] | None]]
    about: str = ""
    action: Made | None = None  # An alarm's is tested in its place.


def some_box(random: Random) -> tuple[list[float], tuple[float, ...]]:
    """Its edges are thirds, which no float32 holds, and often touch another's."""
    low = [random.randrange(30) / 3 for _ in range(3)]
    high = [round(3 * it + random.randint(1, 4)) / 3 for it in low]
    if random.random() < 0.2:
        return [*low, *high], (*low, *high)
    return [*low[:2], *high[:2]], (*low[:2], -math.inf, *high[:2], math.inf)


def some_write(random: Random) -> Made:
    mesh, field, (wire, box), kind = (
        random.choice(MESHES),
        random.choice(FIELDS),
        some_box(random),
        random.randrange(12),
    )
    key, corners = f"{mesh}#0", [[box[0], box[1]], [box[3], box[1]], [box[0], box[4]]]
    flat = (box[0], box[1], -math.inf, box[3], box[4], math.inf)

    def builtin(name: str, margin=(), **args) -> Command:
        return Command(key, name, {"field": field, "value": 1.0} | args, builtin=True, margin=margin)

    if kind == 0:
        name = random.choice(PARAMETERS)
        return Made(Command("breach#0", "set", {name: 1.0}, builtin=True), [("breach", name, None)])
    if kind == 1:
        outline = {"type": "MultiPolygon", "coordinates": [[[*corners, corners[0]]]]}
        return Made(builtin("add", region=outline), [(mesh, field, flat)])
    if kind == 2:
        wider = (box[0] - 0.5, box[1] - 0.25, -math.inf, box[3] + 0.5, box[4] + 0.25, math.inf)
        line = {"type": "LineString", "coordinates": corners}
        return Made(builtin("write", (0.5, 0.25), region=line), [(mesh, field, wider)])
    if kind == 3 and random.random() < 0.2:
        return Made(builtin("set", region=wire, ids=np.arange(3)), [(mesh, field, WHOLE)])
    if kind == 4:
        other_wire, other = some_box(random)
        both = (*map(min, box[:3], other[:3]), *map(max, box[3:], other[3:]))
        args = {"dig": wire, "dump": other_wire, "at": [1.0, 2.0], "weights": np.ones(4)}
        return Made(Command(key, "dredge", args), [(mesh, None, both)])
    if kind == 5 and random.random() < 0.2:
        return Made(Command(key, "reset", {}), [(mesh, None, WHOLE)])
    return Made(builtin(random.choice(["set", "add"]), region=wire), [(mesh, field, box)])


def some_entry(random: Random, user: str) -> Made:
    kind, parts = random.randrange(12), [some_write(random) for _ in range(random.randint(1, 3))]
    commands, writes = tuple([it.command for it in parts]), [write for it in parts for write in it.writes]
    if kind == 0:
        return Made(Command("", "all", {}, user, parts=commands), writes)
    if kind == 1:
        return Made(
            Command("", "schedule", {"at_step": 9}, user, parts=(Command("", "all", {}, parts=commands),)), writes
        )
    if kind == 2:
        return Made(
            Command("", "alarm", {"name": "wet", "object": "air"}, user, parts=commands),
            [],
            "air",
            Made(commands[0], writes),
        )
    if kind == 3:
        return Made(Command("", "pause", {}, user), [])
    first = parts[0].command
    return Made(
        Command(first.key, first.name, first.args, user, builtin=first.builtin, margin=first.margin), parts[0].writes
    )


def share_area(one, other) -> bool:
    return all(one[axis] < other[axis + 3] and other[axis] < one[axis + 3] for axis in range(3))


def overlap(one: Made, other: Made) -> bool:
    return any(
        ours[0] == theirs[0]
        and (None in (ours[1], theirs[1]) or ours[1] == theirs[1])
        and share_area(ours[2] or WHOLE, theirs[2] or WHOLE)
        for ours in (one.action or one).writes
        for theirs in other.writes
    )


def passes(made: Made, object=None, field=None, user=None, box=None) -> bool:
    if user not in (None, made.command.user):
        return False
    if not made.writes:
        return field is None and box is None and object in (None, made.about)
    return any(
        object in (None, name)
        and (field is None or its_field in (None, field))
        and (not box or (at and share_area(at, box)))
        for name, its_field, at in made.writes
    )


def submission(made: Made, client: str, seq: int, guard: Guard | None = None) -> Submission:
    return Submission(client, 0, seq, b"%d" % seq, codec.encode(made.command), kinds=made.command.kinds, guard=guard)


async def settle(log: CommandLog) -> None:
    await log.refresh()
    await log.save_outcomes(1, [Outcome(it, 10 * it) for it in range(log.saved + 1, log.head + 1)])


async def fill(log: CommandLog, random: Random, count: int, client: str = "filler") -> list[Made]:
    made = [some_entry(random, random.choice(USERS)) for _ in range(count)]
    for first in range(0, count, 5):
        batch = enumerate(made[first : first + 5], first + 1)
        await asyncio.gather(*[log.submit(submission(it, client, seq)) for seq, it in batch])
    await settle(log)
    return made


async def check_filters(log: CommandLog, logged: list[Made], random: Random, count: int = 60) -> None:
    await log.refresh()
    found_any = 0
    for _ in range(count):
        choices = {"object": (*MESHES, "breach"), "field": (*FIELDS, "inflow"), "user": USERS}
        filters = {name: random.choice(it) for name, it in choices.items() if random.random() < 0.4}
        filters |= {"box": some_box(random)[1]} if random.random() < 0.5 else {}
        after, before = sorted([random.choice([0, random.randrange(len(logged))]), random.randint(1, len(logged) + 1)])
        newest, limit = random.random() < 0.5, random.choice([1, 7, 1000])
        wanted = [at for at, it in enumerate(logged, 1) if after < at < before and passes(it, **filters)]
        found = await log.index.find(Search.for_history(**filters), after, before, limit, newest)
        assert found == wanted[:: -1 if newest else 1][:limit], filters
        fetched = await log.index.fetch(found[:9], math.inf)
        assert fetched == [(it, codec.encode(logged[it - 1].command), Outcome(it, 10 * it)) for it in found[:9]]
        found_any += bool(found)
    assert found_any > count // 3


@pytest.mark.parametrize("seed", range(3))
async def test_conflicts_and_filters_agree_with_a_plain_model(reopen, seed):
    random, logs, logged = Random(seed), [await reopen(), await reopen()], []
    seqs, conflicts, old_and_clear = dict.fromkeys(USERS, 0), 0, 0
    for round in range(90):
        if round % 30 == 29:  # It knows no footprint from before its snapshot.
            logs[0] = await reopen()
        log, user, sent = random.choice(logs), random.choice(USERS), []
        await log.refresh()
        for _ in range(random.randint(1, 8)):  # These share a round, unless one of them needs a long search.
            based_on = random.choice([None, max(len(logged) - random.randrange(6), 0), random.randint(0, len(logged))])
            guard, made = Guard(based_on, random.random() < 0.3), some_entry(random, user)
            seqs[user] += 1
            sent.append((made, guard, it := submission(made, user, seqs[user], guard), log.submit(it)))
        for made, guard, it, answer in sent:
            later = [] if guard.based_on is None else list(enumerate(logged, 1))[guard.based_on :]
            wanted = [
                at
                for at, other in later
                if overlap(made, other) and not (guard.overlooks_own and other.command.user == user)
            ]
            for copy in (answer, None):  # A copy gets the first answer, from any gateway.
                copy = copy or random.choice(logs).submit(it)
                if not wanted:
                    assert await copy == len(logged) + 1
                    continue
                with pytest.raises(Refused) as refusal:
                    await copy
                assert (refusal.value.code, refusal.value.entries) == ("conflict", tuple(wanted[:16]))
            logged += [made] * (not wanted)
            conflicts += bool(wanted)
            old_and_clear += not wanted and len(later) > 60 and bool(made.writes)
    assert conflicts > 40 and old_and_clear > 3
    await settle(logs[0])
    await check_filters(logs[1], logged, random)
    await check_filters(await reopen(), logged, random)


async def until(condition) -> None:
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.005)


async def archived(log: CommandLog, path, entries: int) -> CommandLog:
    log.keep_archive(path)
    await until(lambda: log.index._archive and log.index._archive.last == entries and not log.index.floor)
    return log


async def test_a_restarted_gateway_searches_its_archive_and_not_the_store(reopen, tmp_path, monkeypatch):
    random, path = Random(1), tmp_path / "index.sqlite"
    logged = await fill(await reopen(), random, 400)
    await archived(await reopen(), path, 384)
    log = await archived(await reopen(), path, 384)
    await check_filters(log, logged, random)
    monkeypatch.setattr(log.store, "read", None)
    assert len(await log.index.fetch(list(range(1, 300, 3)), math.inf)) == 100


async def test_an_archive_of_another_history_is_made_anew(tmp_path):
    disk, random, path = MemoryDisk(), Random(2), tmp_path / "index.sqlite"
    log = await CommandLog.open(MemoryStore(disk), "run")
    logged, position = await fill(log, random, 100), len(disk.records)
    await fill(log, random, 100, "lost")
    await (await archived(log, path, 192)).close()
    disk.records[position:], disk.snapshot = [], None
    log = await CommandLog.open(MemoryStore(disk), "run")
    logged += await fill(log, random, 160, "other")
    await log.close()
    log = await archived(await CommandLog.open(MemoryStore(disk), "run"), path, 256)
    await check_filters(log, logged, random)
    await log.close()


@pytest.mark.parametrize(
    "harm", ["UPDATE pages SET entries = x'00'", "DELETE FROM pages", "UPDATE blocks SET tables = x'00'", None]
)
async def test_a_damaged_archive_gives_no_wrong_answer(tmp_path, harm):
    disk, random, path = MemoryDisk(), Random(3), tmp_path / "index.sqlite"
    log = await CommandLog.open(MemoryStore(disk), "run")
    logged = await fill(log, random, 300)
    await (await archived(log, path, 256)).close()
    if harm:
        with sqlite3.connect(path) as database:
            database.execute(harm)
        database.close()
    else:
        path.write_bytes(os.urandom(5000))
    log = await CommandLog.open(MemoryStore(disk), "run")
    log.keep_archive(path)
    await until(lambda: not log.index.floor)
    await check_filters(log, logged, random)
    await log.close()


async def test_an_old_basis_holds_up_only_its_own_clients_commands():
    disk, gate = MemoryDisk(), asyncio.Event()
    log = await CommandLog.open(MemoryStore(disk), "run")
    await fill(log, Random(4), 300)
    await log.close()
    log = await CommandLog.open(MemoryStore(disk), "run")
    read = log.store.read

    async def read_slowly(position, *count):
        if position < log.position:
            await gate.wait()
        return await read(position, *count)

    log.store.read = read_slowly
    write = Made(Command("soil#0", "set", {"rate": 1.0}, "ann", builtin=True), [])
    old, next_one = log.submit(submission(write, "ann", 1, Guard(0))), log.submit(submission(write, "ann", 2, Guard()))
    other = Made(Command("soil#0", "set", {"depth": 1.0}, "bob", builtin=True), [])
    assert await log.submit(submission(other, "bob", 1, Guard(300))) == 301
    assert not old.done() and not next_one.done()
    gate.set()
    assert [await old, await next_one] == [302, 303]
    await log.close()


async def test_a_basis_with_no_time_is_older_than_a_schedule_that_is_due_and_has_no_outcome_yet():
    log = await CommandLog.open(MemoryStore(MemoryDisk()), "run")
    write = Command("soil#0", "set", {"rate": 1.0}, "ann", builtin=True)
    await log.submit(submission(Made(Command("", "schedule", {"at_time": 5.0}, "bob", parts=(write,)), []), "bob", 1))

    def send(seq: int, basis: Basis):
        return log.submit(submission(Made(write, []), "ann", seq, Guard(1, time=6.0, step=60, basis=basis)))

    with pytest.raises(Refused) as refusal:
        await send(1, Basis(1, 40))
    assert refusal.value.entries == (1,) and await send(2, Basis(1, 55, 5.5)) == 2
    await log.close()


@pytest.mark.parametrize("later", [0, 100], ids=["a recent basis", "an old one"])
async def test_a_write_that_was_skipped_is_in_nobodys_way(later):
    log = await CommandLog.open(MemoryStore(disk := MemoryDisk()), "run")
    write, other = [Made(Command("soil#0", "set", {it: 1.0}, "ann", builtin=True), []) for it in ("rate", "depth")]
    for seq, made in enumerate([write] * 20 + [other] * later, 1):
        await log.submit(submission(made, "ann", seq))
    await log._enqueue(lambda draft: draft.skip(set(range(1, 20)), ()))
    if later:
        await log.close()
        log = await CommandLog.open(MemoryStore(disk), "run")
    with pytest.raises(Refused) as refusal:
        await log.submit(submission(write, "bob", 1, Guard(0)))
    assert refusal.value.entries == (20,)
    await log._enqueue(lambda draft: draft.skip({20}, ()))
    assert await log.submit(submission(write, "bob", 2, Guard(0))) == 21 + later
    await log.close()


def test_only_a_region_has_a_box():
    assert [box_of(it) for it in ([1.0, 2.0], "town", np.zeros(4), None, {"type": "Point"}, ["a"] * 4)] == [None] * 6


@pytest.mark.parametrize("seed", range(3))
async def test_forwarded_writes_conflict_as_a_plain_model_says(monkeypatch, seed):
    """Gateways on slow disks forward in a circle, and their messages are lost, late or repeated."""
    monkeypatch.setattr(command_log, "FORWARDED_WRITE_S", 0.005)
    monkeypatch.setattr(command_log, "FORWARDED_WRITE_SYNCS", 0)
    random, disk = Random(seed), MemoryDisk()
    logs = [await CommandLog.open(SlowStore(disk), "run", writer) for writer in range(3)]
    for number, log in enumerate(logs):
        log.fast_path = FastPath(logs[number - 1], lambda: random.choices((0, 0, 0.002, 0.03), k=random.randrange(3)))
    logged: dict[int, tuple[Made, int]] = {}
    refused: list[tuple[Made, int, tuple[int, ...]]] = []
    sent: list[int] = []

    async def send(log: CommandLog, client: str) -> None:
        for seq in range(1, 200):  # How many conflict depends on the timers, so it goes on until enough have.
            if seq > 25 and len(refused) > 20:
                break
            sent.append(seq)
            made, basis = some_entry(random, random.choice(USERS)), max(log.head - random.choice((0, 2, 40)), 0)
            try:
                logged[await log.submit(submission(made, client, seq, Guard(basis, override=True)))] = made, basis
            except Refused as conflict:
                refused.append((made, basis, conflict.entries))

    def in_the_way(made: Made, basis: int, last: int) -> tuple[int, ...]:
        return tuple([it for it in range(basis + 1, last + 1) if overlap(made, logged[it][0])])

    await asyncio.gather(*[send(logs[number % 3], f"client{number}") for number in range(6)])
    assert sorted(logged) == list(range(1, len(sent) + 1 - len(refused))) and min(len(logged), len(refused)) > 20
    assert not any([in_the_way(made, basis, at - 1) for at, (made, basis) in logged.items()])
    assert all([found == in_the_way(made, basis, found[-1]) for made, basis, found in refused])
    for log in logs:
        await log.close()
