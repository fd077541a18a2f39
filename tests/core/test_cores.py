"""Where an agent runs, on a made-up machine."""

from __future__ import annotations

import os
from collections import Counter
from itertools import count
from types import SimpleNamespace

import pytest

from livesteer.agent import cores, meter
from livesteer.frames import control, mailbox


@pytest.fixture
def visits(monkeypatch):
    """Gives the cores that an agent is on for twelve spells of work, beside four ranks on cores 0 to 3."""

    def run(own, busy=(True,) * 12):
        allowed = {0: set(own)} | {pid: {pid - 1} for pid in range(1, 5)}
        monkeypatch.setattr(os, "sched_getaffinity", allowed.__getitem__)
        monkeypatch.setattr(os, "sched_setaffinity", allowed.__setitem__)
        monkeypatch.setattr(cores, "_current_core", lambda: min(allowed[0]))
        agent, visited = cores.Cores(), []
        agent.survey([SimpleNamespace(ints={control.PID: pid}) for pid in range(1, 5)])
        for spell in busy:
            visited.append(min(allowed[0]))
            agent.used(0.002, spell)
        return agent.spare, visited

    return run


def test_with_no_core_of_its_own_it_takes_turns_on_the_ranks(visits):
    assert visits(range(4)) == (False, [0, 1, 2, 3] * 3)


def test_upkeep_alone_never_moves_it(visits):
    assert visits(range(4), [False, False, True, False, False]) == (False, [0, 0, 0, 1, 1])


def test_a_move_that_takes_as_long_as_a_visit_brings_no_further_move(monkeypatch):
    moves, totals = [], Counter()
    monkeypatch.setattr(meter, "thread_time", count(0.002, 0.002).__next__)
    monkeypatch.setattr(cores.Cores, "_move", staticmethod(moves.append))
    charged = meter.Meter(SimpleNamespace(floats=totals), shared=True)
    charged.shared, charged._cores.roved = True, 4
    assert charged.charge(mailbox.QUERIES_S) == 0.002
    assert len(moves) == 1 and totals[mailbox.QUERIES_S] == 0.004


def test_it_stays_put_with_a_spare_core_or_only_one(visits):
    assert visits(range(5)) == (True, [0] * 12)
    assert visits([2]) == (False, [2] * 12)
