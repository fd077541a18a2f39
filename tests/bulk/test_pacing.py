"""Waiting for the budget must not itself use the budget up."""

from __future__ import annotations

from types import SimpleNamespace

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
