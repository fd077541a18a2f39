"""A rank holds exactly the entries that continue its chain, however the mailbox delivers them."""

import os
from itertools import product

import pytest
from msgspec.structs import replace

from livesteer.frames.mailbox import END, Mailbox
from livesteer.model.entries import ENTRY_BYTES_MAX, Blob, Command, genesis, short_hash
from livesteer.rank.log.ledger import Ledger
from tests.support.rank.log.ledger import chained

COUNT = 9


def write(value, **others):
    return Command(
        "water#0", "add", {"field": "a", "value": value, "region": [0.0, 0.0, 1.0, 1.0]}, builtin=True, **others
    )


def log(odd_one=None):
    commands = [write(-1.0 if index == odd_one else 1.0) for index in range(1, COUNT + 1)]
    commands[4] = Command("water#0", "scale", {"by": odd_one == 5})
    return chained(commands)


@pytest.fixture
def box(tmp_path):
    box = Mailbox(tmp_path)
    yield box
    box.close()


def ledger_with(relayed=(), hold_blob=lambda index, blobs: True):
    ledger = Ledger(0, genesis("run"), hold_blob)
    assert ledger.take(list(relayed))
    return ledger


def through(box, *appended):
    box.restart()
    for entries in filter(None, appended):
        assert box.append(entries)
    return box.read(2 * ENTRY_BYTES_MAX)


def held(ledger):
    return ledger.after(ledger.applied, 1 << 30)


def test_entries_are_held_once_wherever_messages_and_relays_end(box):
    for cut, relayed in product(range(COUNT), range(COUNT + 1)):
        ledger = ledger_with(log()[:relayed])
        assert ledger.take(through(box, log()[:cut], log()[cut:])) and held(ledger) == log()
        assert [ledger.short_hash_at(it.index) for it in log()] == [short_hash(it.hash) for it in log()]


@pytest.mark.parametrize("part", ["body", "hash", "index"])
def test_holding_stops_at_a_corrupt_entry(box, part):
    for bad, cut in product(range(COUNT), range(COUNT)):
        entries, ledger = log(), ledger_with()
        wrong = {"body": log(bad + 1)[bad].body, "hash": bytes(16), "index": bad + 2}
        entries[bad] = replace(entries[bad], **{part: wrong[part]})
        assert not ledger.take(through(box, entries[:cut], entries[cut:]))
        assert held(ledger) == log()[:bad]


def test_sound_entries_from_another_history_do_not_continue_this_one(box):
    for fork in range(1, COUNT):
        for relayed in range(fork, COUNT):
            ledger = ledger_with(log()[:relayed])
            assert not ledger.take(through(box, log(fork)))
            assert held(ledger) == log()[:relayed]


def test_entries_can_be_applied_and_forgotten_in_parts():
    for applied, kept in product(range(1, 4), range(3, COUNT + 1)):
        ledger = ledger_with(log())
        for _ in range(applied):
            ledger.advance()
        assert held(ledger) == log()[applied:]
        ledger.forget_after(kept)
        assert held(ledger) == log()[applied:kept] and ledger.applied_hash == log()[applied - 1].hash
        assert ledger.take(log(kept + 1)) and held(ledger) == log(kept + 1)[applied:]


def test_no_changed_byte_of_the_mailbox_is_believed(box, tmp_path):
    sound = through(box, log())
    with open(tmp_path / "mailbox", "r+b", buffering=0) as file:
        for at in range(4096, 4096 + box.ints[END]):
            before = os.pread(file.fileno(), 1, at)
            os.pwrite(file.fileno(), bytes([before[0] ^ 1]), at)
            box.rewind()
            assert sound and box.read(2 * ENTRY_BYTES_MAX) == []
            os.pwrite(file.fileno(), before, at)


def test_a_read_that_the_agent_overtakes_is_discarded(box, monkeypatch):
    pread = os.pread
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", lambda *where: box.restart() or pread(*where))
        assert through(box, log()) == []
    assert through(box, log())


def test_large_entries_still_fit_a_read(box):
    entries = chained([write(1.0, user="u" * (ENTRY_BYTES_MAX - 200) * (index % 2)) for index in range(COUNT)])
    ledger = ledger_with()
    assert ledger.take(through(box, entries))
    for _ in entries:
        assert ledger.take(box.read(2 * ENTRY_BYTES_MAX))
    assert held(ledger) == entries


@pytest.mark.parametrize("command", [write(1.0), Command("water#0", "scatter", {})])
def test_an_entry_with_an_upload_waits_for_it(box, command):
    blob = Blob("ids", "0" * 64, "i8", (1 << 20,))
    entries = chained([command, replace(command, blob=blob), command])
    ledger = ledger_with(hold_blob=lambda index, blobs: False)
    assert not ledger.take(through(box, entries)) and held(ledger) == entries[:1]
