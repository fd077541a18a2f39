"""The slowness that one of four ranks on a core finds, from clocks whose every part is given."""

import math
import os
import time

import pytest

from livesteer.budget import clock, cores
from livesteer.budget.slowness import Slowness

# Parts of each second: the four ranks' CPU time, for how long this one wants the core, and its idle and stolen time.
CASES = {
    "a quiet core": (0.9, 0.7, 0.1, 0.0, 1.0),
    "a neighbour takes three fifths at all times": (0.38, 0.75, 0.02, 0.0, 2.5),
    "the host keeps the core back": (0.3, 0.55, 0.25, 0.45, 2.5),
    "the host's time is also in the ranks'": (0.75, 0.6, 0.25, 0.3, 1.0),
    "the kernel doesn't say": (0.4, 0.8, math.nan, math.nan, 2.0),
}


@pytest.mark.parametrize("case", CASES)
def test_the_seconds_that_a_core_needs_for_one_of_the_jobs(monkeypatch, case):
    job, wanted, idle, stolen, expected = CASES[case]
    now_s, table = 0.0, memoryview(bytearray(cores.BYTES)).cast("d")
    monkeypatch.setattr(clock, "now_s", lambda: now_s)
    monkeypatch.setattr(clock, "cpu_s", lambda: now_s * job / 4)
    monkeypatch.setattr(clock, "held_s", lambda: now_s * (1 - wanted + job / 4))
    monkeypatch.setattr(clock, "own_cores", lambda: [5])
    monkeypatch.setattr(clock, "unused_s", lambda _: (now_s * idle, now_s * stolen))
    ranks = [Slowness() for _ in range(4)]
    for now_s in range(1, 10):  # noqa: B007
        for it in ranks:
            it.cast(table, 5, 4)
        found = [it.count(table, 5) for it in ranks]
    assert found == pytest.approx([expected] * 4)


def test_the_kernels_totals_never_go_back_and_a_core_that_it_lacks_has_none():
    before = clock.unused_s(os.sched_getaffinity(0))
    time.sleep(0.02)
    idle_s, stolen_s = clock.unused_s(os.sched_getaffinity(0))
    assert idle_s > 0 and stolen_s >= before[1] >= 0
    assert all(map(math.isnan, clock.unused_s([10**6])))
