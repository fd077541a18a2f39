"""Where an agent with no core of its own runs, on a made-up machine."""

from __future__ import annotations

import os

import pytest

from livesteer.agent import slack
from livesteer.agent.slack import Slack

STEP_S = 0.1


class Machine:
    def __init__(self, monkeypatch, waits, is_crowded=False):
        self.now, self.core = 0.0, 0
        self.waits = dict(sorted(waits, reverse=True))
        monkeypatch.setattr(slack, "monotonic", lambda: self.now)
        monkeypatch.setattr(os, "sched_setaffinity", lambda _, cores: setattr(self, "core", min(cores)))
        self.slack = Slack(frozenset(range(4)))
        self.slack.hear(waits, STEP_S, is_crowded)

    def step(self, spells, spell_s):
        """The core of each spell of work, and how much longer the step has become."""
        self.now += STEP_S
        used = []
        for _ in range(spells):
            used.append(self.core)
            self.slack.use(self.core, spell_s)
        return used, max(0.0, *[used.count(core) * spell_s - self.waits.get(core, 0.0) for core in used])


def test_it_goes_to_the_core_that_waits_and_then_costs_the_step_nothing(monkeypatch):
    machine = Machine(monkeypatch, [(0, 0.0), (1, 0.001), (2, 0.008), (3, 0.0)])
    assert machine.step(4, 0.001) == ([0, 2, 2, 2], pytest.approx(0.001))
    assert machine.step(4, 0.001) == ([2, 2, 2, 2], 0.0)


def test_with_no_slack_it_takes_turns_and_the_step_loses_one_cores_share(monkeypatch):
    machine = Machine(monkeypatch, [(core, 0.0) for core in range(4)])
    cores, longer_s = machine.step(12, 0.002)
    assert (sorted(cores), longer_s) == (sorted([0, 1, 2, 3] * 3), pytest.approx(0.006))


def test_it_moves_only_once_it_has_taken_enough_to_be_worth_a_move(monkeypatch):
    machine = Machine(monkeypatch, [])
    assert machine.step(12, 1.3e-4)[0] == [0] * 4 + [1] * 4 + [2] * 4


@pytest.mark.parametrize(("least_s", "cores"), [(0.001, {0, 2}), (0.007, {0, 1, 2, 3})])
def test_on_shared_cores_it_follows_only_waits_that_are_far_longer_than_the_least(monkeypatch, least_s, cores):
    machine = Machine(monkeypatch, [(0, least_s), (1, least_s), (2, 0.012), (3, least_s)], is_crowded=True)
    assert set(machine.step(4, 0.001)[0]) == cores


def test_work_beyond_all_slack_is_spread_evenly(monkeypatch):
    machine = Machine(monkeypatch, [(0, 0.004), (1, 0.004), (2, 0.0), (3, 0.0)])
    assert 0.005 <= machine.step(56, 0.0005)[1] <= 0.0065


def test_a_core_has_the_slack_of_its_last_rank_and_an_unseen_one_that_of_the_slowest(monkeypatch):
    machine = Machine(monkeypatch, [(0, 0.05), (0, 0.0), (2, 0.06), (2, 0.01)])
    assert machine.step(3, 0.001)[0] == [0, 2, 2]
