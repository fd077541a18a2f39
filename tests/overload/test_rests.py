"""A station holds questions for an agent that has asked for a rest."""

from __future__ import annotations

from types import SimpleNamespace

import pytest
from msgspec import Raw

from livesteer.tree.children import Child
from livesteer.tree.fanout import Fanout
from livesteer.wire import tree
from tests.simulator.loop import Process, Scheduler

REST_S = 0.04


def test_a_later_round_cuts_a_rest_short_and_the_next_rests_make_up_for_it():
    scheduler, sent_at = Scheduler(), []
    process = Process(scheduler, None, "station", "station")
    child = Child(SimpleNamespace(send=lambda asks: sent_at.append(scheduler.now)), "agent", 1)
    with process.current():
        fanout = Fanout(SimpleNamespace(attempt=1, current=[child]))

    def held_s(urgent: bool) -> float:
        began, before = scheduler.now, len(sent_at)
        fanout.take(child, tree.Parts([], rest_s=REST_S))
        fanout.ask(tree.Ask(0, 1, 1, "", "", Raw(), None, None, 1.0, urgent=urgent), lambda tally: None)
        assert scheduler.run(1, lambda: len(sent_at) > before)
        return sent_at[-1] - began

    holds = [held_s(urgent) for urgent in (False, True, False, False, False, False, False)]
    assert holds == pytest.approx([REST_S * times for times in (1, 0, 1.25, 1.25, 1.25, 1.25, 1)], abs=1e-4)
