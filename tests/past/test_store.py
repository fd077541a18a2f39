"""The store and its reader, against a plain model."""

from __future__ import annotations

import sqlite3
import subprocess
import sys
from contextlib import closing, suppress
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from livesteer import BadRequest
from livesteer.past import series, spans, store
from livesteer.past.owed import Owed
from livesteer.past.store import Store, lacking, reading_store
from livesteer.wire import api, codec
from livesteer.wire.past import Due, Note, Parcel, Turn

FIRST, EVERY = -7, 3
SUBJECT = series.Subject("a", 1, FIRST, series.lineage_of([], 1))


def turn(number, result=None, attempt=1, count=None):
    count = number if count is None else count
    step = FIRST + EVERY * count
    data = result if isinstance(result, str) else codec.encode(result or {"value": step + attempt / 10})
    return Turn(attempt, number, step, step / 2, 0, [Due(count, step - EVERY, EVERY * bool(count), {1: data})])


def holding(*turns):
    made = Store(sqlite3.connect(":memory:"))
    made.take(Parcel(list(turns)))
    return made


def read(kept, subject=SUBJECT, **steps):
    return series.read_series(kept, subject, api.ReadSeries(0, "a", **steps))[0]


def members(some):
    return {number for first, end in some for number in range(first, end)}


@pytest.mark.parametrize("seed", range(40))
def test_spans_are_sets(seed):
    random = Random(seed)
    one, other = ({it for it in range(40) if random.random() < share} for share in (random.random(), random.random()))
    ours, theirs = (spans.union([(it, it + 1) for it in some]) for some in (one, other))
    assert members(spans.without(ours, theirs)) == one - other
    assert [spans.first_lacking(ours, it) for it in range(40)] == [min(set(range(it, 41)) - one) for it in range(40)]


@pytest.mark.parametrize("seed", range(60))
def test_stores_that_got_turns_in_any_order_agree_once_they_have_traded(seed, monkeypatch):
    random = Random(seed)
    monkeypatch.setattr(store, "SEGMENT_TURNS_MAX", random.choice((1, 7, 1000)))
    failed = {it for it in range(80) if random.random() < 0.1}
    got = [[it for it in range(80) if random.random() < 0.6] for _ in range(2)]
    random.shuffle(got[0])
    one, other = (holding(*[turn(it, "no" if it in failed else None) for it in some]) for some in got)
    one.copy_from(other)
    other.copy_from(one)
    assert one.holdings() == other.holdings()
    held = {*got[0], *got[1]} - failed
    gaps = spans.union([(it, it + 1) for it in set(range(80)) - held])
    gaps = [(FIRST + EVERY * first, FIRST + EVERY * (end - 1)) for first, end in gaps]
    subject = SUBJECT._replace(owed=Owed(FIRST + EVERY * 80 - 1, EVERY))
    for kept in (one, other):
        for since, until in [(-100, 1000), *[sorted(random.sample(range(-10, 250), 2)) for _ in range(5)]]:
            found = read(kept, subject, since_step=since, until_step=until)
            steps = [step for it in sorted(held) if since <= (step := FIRST + EVERY * it) <= until]
            assert (found.steps.tolist(), found.values.tolist()) == (steps, [it + 0.1 for it in steps])
            assert found.gaps == [it for it in gaps if it[1] >= since and it[0] <= until]
            if steps:
                reply = series.read_reply(kept, subject, api.ReadRecorded(0, "a", at_time=until / 2))
                assert (reply.step, reply.result) == (steps[-1], {"value": steps[-1] + 0.1})


def test_a_series_goes_by_the_checkpoints_that_lead_to_the_last_attempt():
    starts = {1: 0, 2: 6, 3: 9, 4: 8}
    kept = holding(*[turn(it, None, attempt, first + it) for attempt, first in starts.items() for it in range(10)])
    origins = [(child, parent, FIRST + EVERY * (starts[child] - 1)) for child, parent in {2: 1, 3: 2, 4: 1}.items()]
    for attempt, wanted in {3: [1] * 6 + [2] * 3 + [3] * 10, 4: [1] * 8 + [4] * 10}.items():
        found = read(kept, SUBJECT._replace(lineage=series.lineage_of(origins, attempt)))
        assert np.round(10 * (found.values - found.steps)).tolist() == wanted and not found.gaps


def test_each_kind_of_value_comes_back_as_it_was():
    picture = {"value": np.array([[1, 0]], "i2"), "mask": np.array([[False, True]]), "unit": "m"}
    results = [{"value": 2**63}, {"value": 3}, {"value": None}, picture, {"value": {"id": np.arange(2)}}]
    kept = holding(*[turn(number, it) for number, it in enumerate(results)])
    for number, result in enumerate(results):
        reply = series.read_reply(kept, SUBJECT, api.ReadRecorded(0, "a", FIRST + EVERY * number))
        np.testing.assert_equal(reply.result, result)
    numbers = read(kept, since_step=FIRST + 1, until_step=FIRST + 2 * EVERY)
    assert (numbers.values[0], numbers.mask.tolist()) == (3, [False, True])
    for count, words in ((3, "shape or unit"), (4, "not a number")):
        with pytest.raises(BadRequest, match=words):
            read(kept, until_step=FIRST + count * EVERY)


def test_a_file_stays_near_its_size_and_does_not_take_back_what_it_has_dropped(tmp_path, monkeypatch):
    monkeypatch.setattr(store, "FREE_BYTES_MIN", 0)
    turns = [turn(it, {"value": np.full(1000, it)}) for it in range(1000)]
    kept = Store.open(path := store.path_of(tmp_path, "run", 0), 1_000_000)
    for it in range(0, 1000, 5):
        kept.take(Parcel(turns[it : it + 5], notes=[Note("map", (1, it % 500), b"%d" % it)]))
    kept.close()
    assert path.stat().st_size < 1_250_000
    with reading_store(path) as again:
        found, late = read(again), holding(*turns[:10])
        assert 110 < len(found.steps) <= 125 and found.dropped_before == found.steps[0] and not found.gaps
        assert again.note("map").data == b"495"
        assert not lacking(again.holdings(), late.holdings())
        late.copy_from(again)
    assert read(late).steps.tolist() == found.steps.tolist()


@pytest.mark.parametrize("free", [200 << 20, 1 << 20])
def test_a_smaller_limit_makes_room_on_a_nearly_full_disk(tmp_path, monkeypatch, free):
    kept = Store.open(path := tmp_path / "past" / "store", 1 << 30)
    monkeypatch.setattr(store, "SEGMENT_TURNS_MAX", 2)
    kept.take(Parcel([turn(it, Random(it).randbytes(100_000).hex()) for it in range(40)]))
    kept.close()
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=free))
    kept = Store.open(path, 1 << 20)
    assert kept.dropped() and (path.stat().st_size < 2 << 20) == (free > 1 << 20)
    if free == 1 << 20:  # There is no room to copy it, so its free pages are used again.
        monkeypatch.setattr(store, "FREE_BYTES_MIN", 2 << 20)
        kept.take(Parcel([turn(40)]))
    kept.close()


TAKEN_OVER = """
from pathlib import Path
from livesteer.past import store
kept = store.Store.open(Path("past/store"), 1 << 30)
kept.begin_to_count()
store.Ownership.taken = True
kept.close()
del kept
"""


def test_a_gateway_that_has_been_taken_over_leaves_the_journal_as_it_exits(tmp_path):
    subprocess.run([sys.executable, "-c", TAKEN_OVER], cwd=tmp_path, check=True)
    assert (tmp_path / "past/store-wal").exists()


@pytest.mark.parametrize("seed", range(4))
def test_a_flipped_bit_never_gives_a_false_value_and_a_copy_takes_what_is_sound(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(store, "SEGMENT_TURNS_MAX", 50)
    with closing(Store.open(path := tmp_path / "past" / "file", 1 << 30)) as kept:
        kept.take(Parcel([turn(it) for it in range(170)], notes=[Note("peak", (1, 1), b"map" * 100)]))
    sound, random, salvaged = path.read_bytes(), Random(seed), 0

    def check(kept):
        found = read(kept)
        assert found.values.tolist() == [it + 0.1 for it in found.steps] and (found.times == found.steps / 2).all()
        assert kept.note("peak") in (None, Note("peak", (1, 1), b"map" * 100))
        return len(found.steps)

    for at in random.sample([at for at, byte in enumerate(sound) if byte and at >= 4096], 150):
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 1 << random.randrange(8)]) + sound[at + 1 :])
        with suppress(sqlite3.Error), reading_store(path) as damaged:
            with suppress(sqlite3.Error):
                check(damaged)
            (copy := holding()).copy_from(damaged)
            salvaged += check(copy) >= 120
    assert salvaged > 140
