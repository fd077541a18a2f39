"""Frames that leave out the fields which nobody has read lately."""

from __future__ import annotations

import pytest

from livesteer.frames import wanted
from livesteer.gateway.flights import Flights
from livesteer.model.budget import Budget
from tests.races.support import answered, restart_ranks
from tests.simulator.seams import watch
from tests.simulator.toy import Census


@pytest.fixture
def misses(monkeypatch):
    """Every frame is thrifty, and a field is wanted for a second. The frames that were found to lack it are listed."""
    monkeypatch.setattr(Budget, "thrifty", property(lambda _: True, lambda *_: None), raising=False)
    monkeypatch.setattr("livesteer.rank.publisher._SMALL_BYTES", 0)
    monkeypatch.setattr(wanted, "WANTED_S", 1.0)
    found = []
    with watch(Flights, "_news", lambda _, flight, tally: found.append(flight.mark.serial) if tally.left_out else 0):
        yield found


@pytest.mark.parametrize("view", ["census", "sum"])
@pytest.mark.parametrize("step_s", [0.01, 0.8])
def test_the_first_query_waits_for_one_frame_and_asks_nothing_meanwhile(boot, misses, view, step_s):
    world = boot(lends=False, step_s=step_s, move_every=1000)
    user = world.user("ann").ready()
    asked = answered(world, user.ask(view))
    assert asked.reply.complete and asked.finished - asked.began < max(4 * step_s, 0.2)
    assert misses and len(set(misses)) == len(misses) <= 2
    misses.clear()
    assert answered(world, user.ask(view)).reply.complete and not misses


def test_a_view_that_catches_its_own_errors_still_waits_for_the_field(boot, misses, monkeypatch):
    def careful(view, pieces, args, answer=Census.answer):
        try:
            return answer(view, pieces, args)
        except Exception:
            return [], 0

    monkeypatch.setattr(Census, "answer", careful)
    world = boot(lends=False, move_every=1000)
    assert answered(world, world.user("ann").ready().ask("census")).reply.value and misses


def test_lent_fields_that_alternate_are_never_left_out(boot, misses):
    world = boot()
    assert answered(world, world.user("ann").ready().ask()).reply.complete and not misses


def test_with_an_agent_lost_the_others_still_answer(boot, misses):
    world = boot(lends=False, move_every=1000)
    user = world.user("ann").ready()
    world.kill("agent2")
    world.run(5)
    reply = answered(world, user.ask()).reply
    assert misses and reply.value and [gap.ranks for gap in reply.missing] == [[2]]
    world.start("agent2")


def test_one_that_waits_is_answered_by_the_next_attempt(boot, misses):
    world = boot(lends=False)
    user = world.user("ann").ready()
    world.run(1)
    world.freeze("rank0")
    world.run(0.2)
    asked = user.ask(timeout_s=20)
    world.until(lambda: misses, "the field is in the frame")
    restart_ranks(world, world.job.checkpoints[-1])
    assert answered(world, asked).reply.attempt == 2
