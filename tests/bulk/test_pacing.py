"""Waiting for the budget must not itself use the budget up."""

from __future__ import annotations

from types import SimpleNamespace

import pytest

from livesteer.bulk import pacing


def naps_s(monkeypatch, debt_s: float, rest_s: float) -> list[float]:
    naps: list[float] = []
    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: sum(naps), sleep=naps.append))
    meter = SimpleNamespace(
        shared=False,
        charge=lambda total: None,
        debt_s=lambda *_: max(debt_s - sum(naps), 0.0),
        pause_s=lambda *_: max(debt_s, rest_s) - sum(naps),
    )
    pacing.Pacer(SimpleNamespace(meter=meter, frames=SimpleNamespace(readers=[]))).wait()
    return naps


def test_a_debt_is_slept_off_at_once_but_never_for_longer_than_a_reader_waits(monkeypatch):
    assert naps_s(monkeypatch, 0.5, 0.0) == [0.5]
    assert naps_s(monkeypatch, 30.0, 0.0) == [1.0]


def test_a_rest_is_looked_at_often_since_it_can_end_early(monkeypatch):
    naps = naps_s(monkeypatch, 0.0, 0.1)
    assert sum(naps) >= 0.1 and max(naps) < 0.01


def sent_s(monkeypatch, seconds: float, resting=lambda now: False) -> float:
    """The work that an eager sender does after a long pause, at a rate of 0.3 and with steps of 2 s."""
    clock, pace, work_s = SimpleNamespace(monotonic=lambda: now), pacing.EvenPace(), 0.0
    monkeypatch.setattr(pacing, "time", clock)
    now = -100.0
    pace.spend(0.002, 0.3, 2.0)
    now = 0.0
    while now < seconds:
        pace.spend(0.002, 0.3, 2.0)
        work_s += 0.002
        now += 1.0 if resting(now) else max(pace.debt_s, 0.0005)
    return work_s


def test_a_pause_earns_a_gather_only_a_small_head_start(monkeypatch):
    assert 0.3 * 10 < sent_s(monkeypatch, 10) < 0.3 * 11


def test_a_gather_makes_up_for_a_trials_rest(monkeypatch):
    assert sent_s(monkeypatch, 10, lambda now: 2 < now < 4) == pytest.approx(sent_s(monkeypatch, 10), rel=0.01)
