"""The records, alarms and tracks that cdf9a99a and f1502234 stored."""

from __future__ import annotations

import gzip
from pathlib import Path

import pytest

import livesteer
from tests.support.deployment import deployment


@pytest.mark.parametrize("format", [4, 5])
def test_the_past_of_a_released_format_reads_whole(tmp_path, format):
    stored = Path(__file__).with_name("released") / f"format{format}.backup.gz"
    (backup := tmp_path / "backup").write_bytes(gzip.decompress(stored.read_bytes()))
    with deployment(tmp_path) as site:
        site.init("--resume", "--from", backup)
        site.role("gateway")
        with livesteer.connect(site.folder, timeout=60) as run:
            series, (high, never) = run.series("quay"), run.alarms()
            assert [it.name for it in run.orders()] == ["peak", "quay", "high", "never"]
            assert [it.name for it in run.orders(forgotten=True)] == ["wet"]
            peak, wet = (run.tracked("water", it) for it in ("peak", "wet"))
    assert series.values.tolist() == list(range(series.steps[0], peak.step + 1)) and not series.gaps
    assert (high.step, never.fired, never.steps_missed) == (high.above + 1, False, 0)
    assert set(peak.value.flat) == {peak.step}
    assert (set(wet.value.flat), wet.unit, wet.forgotten) == ({wet.step - wet.since_step}, "hours", True)
