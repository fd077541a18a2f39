"""What the ranks' sensors make of steps whose every part is given, and what the real clocks count."""

from __future__ import annotations

import mmap
import os
import resource
import threading
import time
from dataclasses import dataclass

import numpy as np
import pytest

from livesteer.budget import clock, cores
from livesteer.budget.causes import Causes, Parts
from livesteer.budget.reading import Signals, Spent
from livesteer.budget.sensor import ANSWERS, COMMANDS, Sensor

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
    node: int = 0
    blocks_in_solver: bool = True  # or else in the library's own code


@dataclass
class Clocks:
    core: int
    now_s: float = 0.0
    cpu_s: float = 0.0
    queued_s: float = 0.0


def measure(monkeypatch, ranks: list[Rank], in_step: bool = True) -> Spent:
    """Returns the milliseconds that each step is found to have lost, in the third period of ten steps."""
    own = [Clocks(rank.core) for rank in ranks]
    running, sharers = own[0], sum([(it.node, it.core) == (ranks[0].node, ranks[0].core) for it in ranks])
    for name in vars(running):
        monkeypatch.setattr(clock, name, lambda name=name: getattr(running, name))
    monkeypatch.setattr(clock, "held_s", lambda: running.now_s - running.queued_s)
    monkeypatch.setattr(clock, "unused_s", lambda _: (np.nan, np.nan))
    tables, sensors = {rank.node: memoryview(bytearray(cores.BYTES)).cast("d") for rank in ranks}, []
    for number, running in enumerate(own):  # noqa: B007
        sensors.append(Sensor(number))
        sensors[-1].table = tables[ranks[number].node]
    for _ in range(3):
        for _ in range(10):
            for rank, running, sensor in zip(ranks, own, sensors, strict=True):
                sensor.begin()
                running.now_s += (rank.cpu + rank.blocked + rank.collective + rank.queued) * MS
                sensor.solver.solver_s += rank.blocked * MS * rank.blocks_in_solver
                running.cpu_s += (rank.cpu + rank.collective) * MS
                running.queued_s += rank.queued * MS
                sensor.note_wait(rank.collective * MS, rank.collective * MS)
                sensor.end(rank.kind)
                running.now_s += rank.solver * MS
                running.cpu_s += rank.solver * MS
                sensor.table[cores.row_of(rank.core) + cores.AGENT] += rank.agent * MS
                sensor.table[cores.QUERIES] += rank.agent * MS
            votes = []
            for running, sensor in sorted(zip(own, sensors, strict=True), key=lambda it: it[0].now_s):
                votes.append(sensor.cast(running.now_s))
            ended = max([it.now_s for it in own])
            for running, sensor in zip(own, sensors, strict=True):
                running.now_s = ended
                sensor.count(*np.max(votes, axis=0).tolist())
        votes = []
        for running, sensor in zip(own, sensors, strict=True):  # noqa: B007
            votes.append(sensor.cast_period(Signals(), sharers))
        readings = set()
        for running, sensor in zip(own, sensors, strict=True):  # noqa: B007
            readings.add(sensor.count_period(np.min(votes, axis=0).tolist(), in_step))
    (reading,) = readings
    return Spent._make([it / 10 / MS for it in reading.spent])


CASES = {
    "calls on cores of their own": ([Rank(0, cpu=1), Rank(1, cpu=1)], Spent(answers=1)),
    "a fetch that blocks": ([Rank(0, cpu=1, blocked=10)], Spent(answers=11)),
    "four ranks on a core add up, and don't count each other's solver": (
        [Rank(0, solver=25, cpu=1, queued=78) for _ in range(4)],
        Spent(answers=4),
    ),
    "unrelated load that halves the core": ([Rank(0, cpu=1, queued=101)], Spent(answers=2)),
    "an agent that takes the core": ([Rank(0, agent=2, queued=2)], Spent(agents=2)),
    "an agent beside unrelated load": ([Rank(0, agent=2, queued=104)], Spent(agents=4)),
    "an agent that works while the solver sleeps": ([Rank(0, agent=20)], Spent()),
    "a wait for a slower rank": ([Rank(0, solver=50, cpu=1, collective=50), Rank(1, cpu=1)], Spent(answers=1)),
    "a meeting for commands": (
        [Rank(core, cpu=1, collective=2, kind=COMMANDS) for core in range(2)],
        Spent(commands=1, meetings=2),
    ),
    "calls within a node's slack": ([Rank(0, solver=70, cpu=10), Rank(0, node=1)], Spent()),
    "calls beside a slower rank of the node": ([Rank(0, solver=70, cpu=10), Rank(1)], Spent(answers=10)),
    "calls that another node has waited for": ([Rank(0, cpu=10), Rank(0, solver=110, node=1)], Spent(answers=10)),
    "an agent within a rank's slack": ([Rank(0, solver=70, agent=10, queued=10), Rank(1)], Spent()),
    "an agent on a rank that has waited for another's calls": (
        [Rank(0, cpu=3), Rank(0, solver=103, agent=2, queued=2, node=1)],
        Spent(answers=3, agents=2),
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_the_time_that_a_step_has_lost(monkeypatch, case):
    ranks, lost = CASES[case]
    assert measure(monkeypatch, ranks) == pytest.approx(lost, abs=1e-6)


def test_a_wait_in_the_librarys_own_code_is_charged_beside_the_solvers_threads(monkeypatch):
    monkeypatch.setattr(clock, "shares_python", lambda: True)
    assert measure(monkeypatch, [Rank(0, cpu=1, blocked=10, blocks_in_solver=False)]).answers == pytest.approx(11)


def test_a_thread_of_the_solvers_is_noticed():
    (thread := threading.Timer(60, int)).start()
    assert clock.shares_python()
    thread.cancel()


def test_with_no_reduction_nothing_is_slack(monkeypatch):
    ranks = [Rank(0, solver=80, cpu=10), Rank(0, node=1)]
    assert measure(monkeypatch, ranks, in_step=False).answers == pytest.approx(10)


@pytest.mark.parametrize("seed", range(20))
def test_delays_are_never_read_low_where_halos_pass_them_on_within_nodes(monkeypatch, seed):
    draw = np.random.default_rng(seed)
    calls, agent = draw.exponential(2, (2, 4, 8)) * (draw.random((2, 4, 8)) < 0.2)
    work = draw.normal(100, draw.choice([0, 1, 5]), (4, 8))
    solver = work + calls.max(axis=1, keepdims=True) - calls
    ranks = [
        Rank(at[1], solver[at], calls[at], agent=agent[at], queued=agent[at], node=at[0]) for at in np.ndindex(4, 8)
    ]
    lost = (solver + calls + agent).max() - work.max()
    assert lost - 1e-6 < sum(measure(monkeypatch, ranks)) < calls.max() + agent.max() + 1e-6


def read_steps(monkeypatch, calls: np.ndarray, busy: np.ndarray, agents: np.ndarray | None = None) -> float:
    """The mean loss over the second half. All three are milliseconds, by step, node and core."""
    _, nodes, each = calls.shape
    now, core, sensors = 1.0, 0, {}
    monkeypatch.setattr(clock, "now_s", lambda: now)
    monkeypatch.setattr(clock, "core", lambda: core)
    for node, core in np.ndindex(nodes, each):
        sensors[node, core] = Sensor(len(sensors))
        sensors[node, core].table = sensors[node, 0].table
    lost = []
    for step, (in_calls, took) in enumerate(zip(calls * MS, busy * MS, strict=True)):
        votes = []
        for node, core in sorted(sensors, key=took.__getitem__):
            sensors[node, core].add(ANSWERS, in_calls[node, core])
            if agents is not None:
                sensors[node, core].table[cores.row_of(core) + cores.AGENT] += agents[step, node, core] * MS
            votes.append(sensors[node, core].cast(now + took[node, core]))
        now += took.max() + MS
        most = np.max(votes, axis=0).tolist()
        for sensor in sensors.values():
            sensor.count(*most)
        lost.append(sensor._delay_s / MS)
    return np.diff(lost)[len(lost) // 2 :].mean()


@pytest.mark.parametrize("seed", range(3))
def test_stalls_of_a_few_hosts_among_a_thousand_cores_are_not_charged_to_steering(monkeypatch, seed):
    draw, shape = np.random.default_rng(seed), (200, 128, 8)

    def with_stalls(work_ms: float) -> np.ndarray:
        stalls = draw.poisson(work_ms / 50 * (np.arange(128)[:, None] < 10), shape)
        return work_ms + draw.gamma(stalls, 20)

    calls, solver = with_stalls(3), with_stalls(120)
    lost = ((solver + calls).max(axis=(1, 2)) - solver.max(axis=(1, 2)))[100:].mean()
    assert 0.9 * lost < read_steps(monkeypatch, calls, solver + calls) < 1.5 * lost


@pytest.mark.parametrize(("burst_ms", "share", "noise_ms"), [(4, 1, 0.5), (15, 0.3, 2), (15, 0.5, 5), (40, 0.1, 5)])
def test_bursts_on_random_ranks_of_noisy_nodes_are_not_taken_for_stalls(monkeypatch, burst_ms, share, noise_ms):
    draw, calls = np.random.default_rng(0), np.full((400, 16, 8), 0.3)
    calls[np.arange(400), draw.integers(16, size=400), draw.integers(8, size=400)] += burst_ms * (
        draw.random(400) < share
    )
    solver = draw.normal(100, noise_ms, calls.shape)
    busy = solver + calls.max(axis=2, keepdims=True)
    lost = (busy.max(axis=(1, 2)) - solver.max(axis=(1, 2)))[200:].mean()
    assert read_steps(monkeypatch, calls, busy) > 0.85 * lost


def test_a_pause_of_one_node_does_not_hide_the_delays_that_follow_it(monkeypatch):
    calls = np.zeros((60, 8, 4))
    calls[np.arange(60), np.arange(60) % 8, 0] = 5
    busy = 100 + calls.max(axis=2, keepdims=True) + np.arange(4) / 100
    busy[10, 0] += 60_000
    assert read_steps(monkeypatch, calls, busy) == pytest.approx(5)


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


def test_a_kernel_that_prints_zeros_keeps_no_count_of_waits(tmp_path):
    def read():
        clock.queued_s()
        own = os.path.realpath("/proc/thread-self/schedstat")
        (fd,) = [int(it) for it in os.listdir("/proc/self/fd") if os.path.realpath(f"/proc/self/fd/{it}") == own]
        for text in ("5000 0 3\n", "0 0 0\n"):
            (tmp_path / "counts").write_text(text)
            with open(tmp_path / "counts") as counts:
                os.dup2(counts.fileno(), fd)
            seen.append(clock.queued_s())

    seen = []
    (thread := threading.Thread(target=read)).start()
    thread.join()
    assert seen == [0.0, None]


@pytest.mark.parametrize("seed", range(3))
def test_nor_are_the_stalls_of_agents(monkeypatch, seed):
    draw, shape = np.random.default_rng(seed), (200, 256, 1)
    agents, solver = np.full(shape, 2.0), np.full(shape, 100.0)
    for step in range(200):
        late, *stalled = draw.choice(256, 4, replace=False)
        solver[step, late] += 45
        agents[step, stalled, 0] += draw.uniform(5, 40, 3)
    assert read_steps(monkeypatch, 0 * solver, solver + agents, agents) == pytest.approx(2, abs=0.5)


def divided(steps_lose_s: float, leaps_s: dict[str, float]) -> Parts:
    """Two ranks spend 20 ms of each second on answers. In the third second, one has these leaps too."""
    usual = Parts._make([0.0] * len(Parts._fields))._replace(answers=0.02, asked=0.02)
    ranks = Causes(), Causes()
    for added_s, last in ((0.02, usual), (0.02, usual), (steps_lose_s, usual._replace(**leaps_s))):
        votes = np.max([rank.cast(list(it), 1.0, 1.0) for rank, it in zip(ranks, (usual, last), strict=True)], axis=0)
        (parts,) = {rank.count(votes.tolist(), added_s, 1.0) for rank in ranks}
    return parts


def test_a_stall_that_no_step_has_waited_for_is_the_cause_of_nothing():
    parts = divided(0.02, {"upkeep": 0.04, "voting": 0.04, "answers": 0.05, "unasked": 0.03})
    assert Spent(*parts.divide(0.02)) == pytest.approx(Spent(answers=0.02)) and parts.marginal == pytest.approx(1)


@pytest.mark.parametrize("lost_s", [0.1, 0.05])
def test_a_leap_that_the_steps_have_waited_for_counts_at_once(lost_s):
    parts = divided(0.02 + lost_s, {"commands": 0.1})
    assert Spent(*parts.divide(0.02 + lost_s)) == pytest.approx(Spent(answers=0.02, commands=lost_s))


def test_one_stall_is_not_the_price_of_a_copy():
    sensor = Sensor(0)
    for spent_s in (0.004, 2.0):
        sensor.note_copy(spent_s, 0.001)
    assert sensor.copy_s == 0.004


@pytest.mark.parametrize("computes", [True, False])
def test_a_slow_quick_call_is_charged_for_its_work_and_not_for_its_absence(computes):
    sensor = Sensor(0)
    sensor.begin()
    sensor.end(ANSWERS)
    before_s, until_s = sensor.quick_s, clock.cpu_s() + 0.02
    while computes and clock.cpu_s() < until_s:
        pass
    time.sleep(0.05)
    cpu_s = clock.cpu_s() - until_s + 0.02
    sensor.add_quick(0.0)  # It began as the last one ended.
    assert sensor.quick_s - before_s == pytest.approx(cpu_s, abs=0.01)


def test_a_wait_for_the_pages_of_a_file_is_charged(tmp_path):
    with open(tmp_path / "field", "w+b") as file:
        file.write(os.urandom(1 << 20))
        file.flush()
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with mmap.mmap(file.fileno(), 0) as pages:
            sensor = Sensor(0)
            sensor.begin()
            faults = resource.getrusage(resource.RUSAGE_THREAD).ru_majflt
            began_s = clock.held_s()
            assert pages[0] >= 0
            time.sleep(0.05)  # A disk may be too quick to tell.
            held_s = clock.held_s() - began_s
            has_faulted = resource.getrusage(resource.RUSAGE_THREAD).ru_majflt > faults
            spent_s = sensor.end(ANSWERS)
    if not has_faulted:
        pytest.skip("this file system keeps its pages in memory")
    assert spent_s > 0.9 * held_s
