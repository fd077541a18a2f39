"""What the ranks' sensors make of steps whose every part is given, and what the real clocks count."""

from __future__ import annotations

import os
import threading
import time
from dataclasses import dataclass

import numpy as np
import pytest

from livesteer.budget import clock, cores
from livesteer.budget.reading import Signals, Spent
from livesteer.budget.sensor import ANSWERS, COMMANDS, NEIGHBOURS, Sensor

MS = 1e-3


@dataclass
class Rank:
    """One rank's part in each step, in milliseconds."""

    core: int
    solver: float = 100.0
    cpu: float = 0.0  # in the library
    blocked: float = 0.0
    collective: float = 0.0  # a wait in the library, for which it spins
    agent: float = 0.0  # that the agent uses on its core
    queued: float = 0.0  # that it waits for its core, for whatever reason
    kind: int = ANSWERS


@dataclass
class Clocks:
    core: int
    now_s: float = 0.0
    cpu_s: float = 0.0
    queued_s: float = 0.0


def measure(monkeypatch, ranks: list[Rank], size: int | None = None, in_step: bool = True) -> Spent:
    """Returns the milliseconds that each step is found to have lost, in the third period of ten steps."""
    own = [Clocks(rank.core) for rank in ranks]
    running = own[0]
    for name in vars(running):
        monkeypatch.setattr(clock, name, lambda name=name: getattr(running, name))
    monkeypatch.setattr(clock, "held_s", lambda: running.now_s - running.queued_s)
    table, sensors = memoryview(bytearray(cores.BYTES)).cast("d"), []
    for number, running in enumerate(own):  # noqa: B007
        sensors.append(Sensor(number, size or len(ranks)))
        sensors[-1].table = table
    for _ in range(3):
        for _ in range(10):
            for rank, running, sensor in zip(ranks, own, sensors, strict=True):
                sensor.left_at = running.now_s
                sensor.begin()
                running.now_s += (rank.cpu + rank.blocked + rank.collective + rank.queued) * MS
                running.cpu_s += (rank.cpu + rank.collective) * MS
                running.queued_s += rank.queued * MS
                sensor.note_wait(rank.collective * MS, rank.collective * MS)
                sensor.end(rank.kind)
                running.now_s += rank.solver * MS
                table[cores.row_of(rank.core) + cores.AGENT] += rank.agent * MS
                table[cores.QUERIES] += rank.agent * MS
            votes = []
            for running, sensor in zip(own, sensors, strict=True):
                since_s, busy_s, taken_s = sensor.cast(running.now_s)
                votes.append((since_s, busy_s, busy_s - taken_s, taken_s))
            ended = max([it.now_s for it in own])
            for running, sensor in zip(own, sensors, strict=True):
                running.now_s = ended
                sensor.count(*np.max(votes, axis=0).tolist())
        votes = []
        for running, sensor in zip(own, sensors, strict=True):  # noqa: B007
            votes.append(sensor.cast_period(Signals(), 1.0))
        readings = {sensor.count_period(np.min(votes, axis=0).tolist(), in_step) for sensor in sensors}
    (reading,) = readings
    return Spent._make([it / 10 / MS for it in reading.spent])


CASES = {
    "calls on cores of their own": ([Rank(0, cpu=1), Rank(1, cpu=1)], Spent(answers=1)),
    "a fetch that blocks": ([Rank(0, cpu=1, blocked=10)], Spent(answers=11)),
    "four ranks on a core add up, and don't count each other's solver": (
        [Rank(0, solver=25, cpu=1, queued=78) for _ in range(4)],
        Spent(answers=4),
    ),
    "unrelated load on the core": ([Rank(0, cpu=1, queued=100)], Spent(answers=1)),
    "an agent that takes the core": ([Rank(0, agent=2, queued=2)], Spent(agents=2)),
    "an agent beside unrelated load": ([Rank(0, agent=2, queued=100)], Spent(agents=2)),
    "an agent that works while the solver sleeps": ([Rank(0, agent=20)], Spent()),
    "a wait for a slower rank": ([Rank(0, solver=50, cpu=1, collective=50), Rank(1, cpu=1)], Spent(answers=1)),
    "a meeting for commands": (
        [Rank(core, cpu=1, collective=2, kind=COMMANDS) for core in range(2)],
        Spent(commands=3),
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_the_time_that_a_step_has_lost(monkeypatch, case):
    ranks, lost = CASES[case]
    assert measure(monkeypatch, ranks) == pytest.approx(lost, abs=1e-6)


@pytest.mark.parametrize(
    ("size", "in_step", "lost"),
    [(NEIGHBOURS, True, 10), (4 * NEIGHBOURS, True, 2.5), (1 << 30, True, 0), (1 << 30, False, 10)],
)
def test_work_within_a_ranks_slack_counts_only_as_far_as_it_may_hold_up_the_slowest(monkeypatch, size, in_step, lost):
    ranks = [Rank(0, solver=80, cpu=10), Rank(1)]
    assert measure(monkeypatch, ranks, size, in_step).answers == pytest.approx(lost, abs=1e-6)


def test_work_beyond_the_slack_counts_in_any_run(monkeypatch):
    assert measure(monkeypatch, [Rank(0, solver=97, cpu=10), Rank(1)], 1 << 30).answers == pytest.approx(7, abs=1e-6)


def test_the_real_clocks_count_a_sleep_as_held_and_leave_no_descriptor_behind_a_thread():
    def read():
        before = clock.held_s(), clock.cpu_s()
        time.sleep(0.05)
        seen.append((clock.held_s() - before[0], clock.cpu_s() - before[1], clock.core()))

    def descriptors():
        return [it for it in os.listdir("/proc/self/fd") if "schedstat" in os.path.realpath(f"/proc/self/fd/{it}")]

    seen, before = [], len(descriptors())
    (thread := threading.Thread(target=read)).start()
    thread.join()
    while len(descriptors()) > before:  # the system's thread ends a little after Python's
        time.sleep(0.01)
    ((held_s, cpu_s, core),) = seen
    assert held_s > 0.04 > cpu_s and core in os.sched_getaffinity(0)
