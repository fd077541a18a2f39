"""Whether a core is spare, on a made-up machine."""

from __future__ import annotations

import math
import os
from itertools import count
from types import SimpleNamespace

import pytest

from livesteer.agent import cores
from livesteer.agent.cores import Cores, cpu_quota


@pytest.fixture
def machine(monkeypatch):
    """Gives an agent that has surveyed ranks on these cores."""

    def make(own, ranks, threads=(1.0,), smt=1, quota=math.inf, others_on=None, nodes=1):
        allowed = {0: set(own)} | {pid: set(it) for pid, it in enumerate(ranks, 1)}
        for pid, it in enumerate(ranks, 1):
            allowed |= {(pid, at): set((at and others_on) or it) for at in range(len(threads))}
        surveys = count(len(ranks))

        def process(pid):
            turn = next(surveys) // len(ranks)
            used = [SimpleNamespace(id=(pid, at), user_time=turn * it, system_time=0) for at, it in enumerate(threads)]
            return SimpleNamespace(threads=lambda: used)

        monkeypatch.setattr(os, "sched_getaffinity", allowed.__getitem__)
        monkeypatch.setattr(cores.psutil, "Process", process)
        monkeypatch.setattr(cores, "_siblings", lambda core: str(core // smt))
        monkeypatch.setattr(cores, "cpu_quota", lambda: quota)
        agent = Cores()
        own_ranks, *neighbours = [range(1 + node, len(ranks) + 1, nodes) for node in range(nodes)]
        agent.survey(own_ranks, neighbours)
        return agent

    return make


FOUR = [[0], [1], [2], [3]]


CASES = {
    "a core that no rank may use": (True, range(5), FOUR, {}),
    "every core in use": (False, range(4), FOUR, {}),
    "unpinned ranks, fewer than the cores": (True, range(4), [range(4)] * 3, {}),
    "unpinned ranks, as many as the cores": (False, range(4), [range(4)] * 4, {}),
    "only the ranks' SMT siblings are idle": (False, range(8), [[0], [2], [4], [6]], {"smt": 2}),
    "unpinned ranks on all physical cores": (False, range(8), [range(8)] * 4, {"smt": 2}),
    "a whole core of two threads is idle": (True, range(8), [[0], [2], [4]], {"smt": 2}),
    "two busy threads on two cores": (False, range(2), [range(2)], {"threads": (1.0, 0.9)}),
    "one busy thread and one that sleeps": (True, range(2), [range(2)], {"threads": (1.0, 0.01)}),
    "pinned ranks with a sleeping thread that isn't": (
        False,
        range(4),
        FOUR,
        {"threads": (1, 0), "others_on": range(16)},
    ),
    "the same, with a core over": (True, range(5), FOUR, {"threads": (1, 0), "others_on": range(16)}),
    "only a rank's first busy thread is pinned": (False, range(2), [[0]], {"threads": (1, 1), "others_on": range(2)}),
    "idle cores that the agent may not use": (False, range(2), [[0], [1], range(2, 8)], {}),
    "two nodes whose ranks fill the cores": (False, range(2), [range(2)] * 2, {"nodes": 2}),
    "two nodes with one core over": (False, range(3), [range(3)] * 2, {"nodes": 2}),
    "two nodes with a core over for each": (True, range(4), [range(4)] * 2, {"nodes": 2}),
    "two nodes with a core that no rank may use": (True, range(5), FOUR, {"nodes": 2}),
    "a quota that the ranks use up": (False, range(64), FOUR, {"quota": 4.0}),
    "a quota with half a core over": (False, range(64), FOUR, {"quota": 4.5}),
    "a quota with a core over": (True, range(64), FOUR, {"quota": 5.0}),
    "a quota that the ranks' threads use up": (False, range(64), [range(64)] * 2, {"threads": (1, 1), "quota": 4.0}),
}


@pytest.mark.parametrize("case", CASES)
def test_a_core_is_spare_only_on_evidence(machine, case):
    spare, own, ranks, options = CASES[case]
    assert machine(own, ranks, **options).spare == spare


@pytest.mark.parametrize(
    ("group", "files", "quota"),
    [
        ("0::/job/step", {"job/cpu.max": "250000 100000", "job/step/cpu.max": "max 100000"}, 2.5),
        ("0::/job", {"cpu.max": "100000 100000", "job/cpu.max": "400000 100000"}, 1.0),
        ("0::/job", {"job/cpu.max": "max 100000"}, math.inf),
        ("3:cpu,cpuacct:/a", {"cpu,cpuacct/a/cpu.cfs_quota_us": "300", "cpu,cpuacct/a/cpu.cfs_period_us": "100"}, 3.0),
        ("3:cpu:/a", {"cpu/a/cpu.cfs_quota_us": "-1", "cpu/a/cpu.cfs_period_us": "100000"}, math.inf),
    ],
)
def test_the_quota_is_the_tightest_of_any_group_above(tmp_path, monkeypatch, group, files, quota):
    for name, text in {"self": group, **files}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    path = cores.Path
    monkeypatch.setattr(cores, "_CGROUPS", tmp_path)
    monkeypatch.setattr(cores, "Path", lambda it: tmp_path / "self" if it == "/proc/self/cgroup" else path(it))
    assert cpu_quota() == quota


def test_only_the_folders_that_this_machine_has_are_searched_for_other_nodes_ranks(tmp_path, monkeypatch):
    searched, glob = [], cores.Path.glob
    for name in ("node7", "another run's"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "rank-1-0").touch()
    monkeypatch.setattr(cores, "_holder", lambda path: 42)
    monkeypatch.setattr(cores.Path, "glob", lambda it, pattern: searched.append(it.name) or glob(it, pattern))
    assert cores.ranks_in(tmp_path, frozenset([f"node{it}" for it in range(1000)])) == [[42]]
    assert searched == ["node7"]
