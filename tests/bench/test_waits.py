"""The schedule follows the standard load, and no failure can hide from the percentiles."""

import math
from collections import Counter

import numpy as np
import pytest

from bench.answers import MODULUS, digest, patch_boxes, patch_keys
from bench.overhead import interval
from bench.record import Asked, Header, Planned, Record, Writer, read_record
from bench.waits import Steps, Waits
from bench.workload import Action, Grid, Load, Question, Schedule

GRID = Grid((0.0, 0.0, 12000.0, 8000.0), (384, 256))
PROBE = Question("probe", "level", (1.0, 1.0, 2.0, 2.0))


def test_the_standard_load_has_its_rate_its_mix_and_its_bursts():
    load = Load(seed=1, duration_s=20, warm_up_s=0)
    by_client = [Schedule(load, GRID, client).requests() for client in range(load.clients)]
    requests = [what for timed in by_client for _, what in timed]
    questions = [what for what in requests if isinstance(what, Question)]
    assert len(questions) == 8000
    assert sum(isinstance(what, Action) for what in requests) == 80
    assert Counter(question.kind for question in questions).keys() == {"window", "line", "max", "layout", "probe"}
    assert sum(question.whole for question in questions) == pytest.approx(800, rel=0.15)
    assert len({question.box for question in questions}) == 8000
    gaps = np.concatenate([np.diff([at for at, _ in timed]) for timed in by_client])
    assert np.median(gaps) < 0.1 * gaps.mean()
    assert by_client[0] == Schedule(load, GRID, 0).requests() != Schedule(Load(seed=2), GRID, 0).requests()


def test_shares_of_a_digest_add_up_and_every_change_shows():
    values = np.random.default_rng(0).normal(size=1000)
    odd, even = np.arange(1, 1000, 2), np.arange(0, 1000, 2)
    assert (digest(values[odd], odd) + digest(values[even], even)) % MODULUS == digest(values)
    changed = [-values, values[::-1], np.nextafter(values, 9), np.append(values, 0.0)]
    assert len({digest(one) for one in [values, *changed]}) == 5


def test_patch_keys_hold_the_largest_mesh():
    level, lo = np.array([0, 4]), np.array([[0, 36], [4_000_000, 2_000_000]])
    for found, given in zip(patch_boxes(patch_keys(level, lo, lo + 36)), (level, lo, lo + 36), strict=True):
        assert (found == given).all()


def quick_record(count):
    asked = [Asked(0, PROBE, 10.0, 10.5, 10.502, step=100) for _ in range(count)]
    return Record(Header(Load(seed=0, warm_up_s=0), GRID, 0.0), [Planned(100, 0)], asked)


def test_a_wait_starts_when_the_request_was_due():
    assert Waits().add(quick_record(100)).p99_ms == pytest.approx(502)


@pytest.mark.parametrize("failure", ["overloaded", "incomplete", "stale", "lost"])
def test_two_failures_in_a_hundred_make_the_p99_infinite(failure):
    record = quick_record(98 if failure == "lost" else 100)
    for asked in record.asked[98:]:
        asked.status, asked.step = ("ok", 90) if failure == "stale" else (failure, -1)
    steps = Steps(np.arange(101), np.arange(101) * 0.1, np.zeros(101))
    assert Waits().add(record, steps).p99_ms == math.inf


def test_stale_needs_both_more_than_a_step_and_more_than_100_ms():
    slow, fast = (Steps(np.arange(100), np.arange(100) * step_s, np.zeros(100)) for step_s in (1.0, 0.01))
    assert not slow.stale(5, 6.9)
    assert slow.stale(5, 7.01)
    assert not fast.stale(5, 0.15)
    assert fast.stale(5, 0.17)


def test_a_record_that_was_cut_short_is_read_up_to_the_cut(tmp_path):
    record, path = quick_record(3), tmp_path / "load.record"
    writer = Writer(path)
    for item in (record.header, *record.planned, *record.asked):
        writer.add(item)
    writer.close()
    path.write_bytes(path.read_bytes()[:-5])
    assert read_record(tmp_path).asked == record.asked[:2]


def test_the_interval_is_students():
    assert interval([1.0, 2.0, 3.0, 4.0, 5.0, 6.0]) == {"mean": 3.5, "within": pytest.approx(1.96, abs=0.01)}
    assert interval([1.0]) == {"mean": 1.0, "within": None}


def test_the_large_mix_asks_for_a_few_windows_of_several_megabytes():
    def windows(mix: str) -> list[Question]:
        requests = Schedule(Load(1, 1000, mix=mix), Grid((0, 0, 1, 1), (64, 64)), 0).requests()
        return [what for _, what in requests if what.kind == "window"]

    large = [window for window in windows("large") if window.large]
    assert 30 < len(large) < 100 and min(rows * columns for rows, columns in (it.shape for it in large)) > 750_000
    assert not any(window.large for window in windows("standard"))
