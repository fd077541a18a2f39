"""Waiting for the budget must not itself use the budget up."""

from types import SimpleNamespace

import pytest

from livesteer.agent.bulk import pacing


@pytest.mark.parametrize(("debt_s", "naps_s"), [(0.0, []), (1e-5, [0.004]), (0.5, [0.5]), (30.0, [1.0])])
def test_a_debt_is_slept_off_at_once_but_never_for_longer_than_a_reader_waits(monkeypatch, debt_s, naps_s):
    naps = []
    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: sum(naps), sleep=naps.append))
    meter = SimpleNamespace(shared=False, charge_bulk=lambda: None, bulk_pause_s=lambda: max(debt_s - sum(naps), 0.0))
    pacing.Pacer(meter).wait()
    assert naps == naps_s
