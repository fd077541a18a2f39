"""A subscriber neither waits for another's debt, nor pays for another's pace."""

from __future__ import annotations

from collections import Counter

import pytest

from livesteer.budget.scheduler import Scheduler
from livesteer.gateway.admission import Admission
from tests.simulator.seams import watch
from tests.simulator.traffic import Team
from tests.support import unmet
from tests.support.races.subscriptions import LANES, gaps, watching


@pytest.mark.parametrize(("lane", "anns_every"), [("", 1), ("boundary", 1), *[(it, 10) for it in LANES]])
def test_a_shared_view_goes_on_at_the_pace_of_whoever_can_pay(boot, monkeypatch, lane, anns_every):
    broke, charged, has_room, admit = set(), [], Scheduler.has_room, Scheduler.admit
    monkeypatch.setattr(
        Scheduler, "has_room", lambda it, job, **more: job.user not in broke and has_room(it, job, **more)
    )
    monkeypatch.setattr(Scheduler, "admit", lambda it, job: (charged.append(job.user), admit(it, job)))
    world, billed = boot(lane=lane), []  # A query that went a step early is billed again, for the same update.
    world.enter_context(watch(Admission, "begin", before=lambda _, flight, *rest: billed.append(flight)))
    anns = watching(Team(world, "ann", 1).clients[0], every=anns_every)
    world.run(1)
    bobs = watching(Team(world, "bob", 1).clients[0], every=10)
    world.run(3)

    broke.add("ann")
    world.run(3)
    first = world.job.step
    del bobs[:], charged[:], billed[:]
    world.run(10)
    due = (world.job.step - first) / 10
    tries = Counter([it for it in billed if it.caller.user == "bob"])
    again = sum([count > 1 for count in tries.values()])
    assert len(bobs) >= due - 2 and charged.count("bob") - again <= due + 1 and "ann" not in charged
    assert again < due / 4
    bobs_charges = charged.count("bob")

    broke.clear()
    world.run(3)
    assert gaps(anns)[-1] == anns_every
    assert bobs_charges <= due + 2 or (lane, anns_every) == ("boundary", 10)  # That case meets the next test's bug.


@unmet("bug 1035: a query that went a step early is billed again")
def test_no_update_is_billed_twice_where_steps_are_uneven(boot):
    world, billed = boot(lane="boundary", step_s=0.1, unevenness=0.5), []
    world.enter_context(watch(Admission, "begin", before=lambda _, flight, *rest: billed.append(flight)))
    watching(Team(world, "bob", 1).clients[0], every=10)
    world.run(60)
    assert max(Counter(billed).values()) == 1
