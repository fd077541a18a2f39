"""Among thousands of ranks one always stalls, so one slow reading must cost nobody anything after its step."""

from __future__ import annotations

import time
from random import Random
from types import SimpleNamespace

import pytest

from livesteer.agent.answers import Answerer
from livesteer.budget.scheduler import Job, Scheduler
from livesteer.views import batch
from livesteer.wire import codec, tree
from tests.frames.scene import Scene

RATE, EXPENSIVE_RATE, QUERY_S, STALL_S = 0.04, 0.0006, 7e-5, 0.03


def ask(scheduler, cost_s, opaque=False):
    job = Job("ann", 0, "probe", QUERY_S, opaque, is_foreseen=not opaque)
    scheduler.weigh(job, RATE, EXPENSIVE_RATE)
    if has_room := scheduler.has_room(job):
        scheduler.admit(job)
        scheduler.done(job, cost_s, whole=True)
    return has_room


@pytest.mark.parametrize("seed", range(5))
def test_stalls_in_cheap_queries_run_up_no_debt(seed):
    random, scheduler = Random(seed), Scheduler(3.0, 5.0)
    for _ in range(100):
        scheduler.earn(1.0, 0.002)
        for _ in range(100):
            assert ask(scheduler, QUERY_S * random.uniform(0.5, 2))
        assert ask(scheduler, STALL_S * random.uniform(0.8, 3))
        assert not scheduler.held_back()


@pytest.mark.parametrize(("opaque", "free_calls"), [(False, 5), (True, 0)])
def test_a_kind_that_keeps_being_expensive_is_soon_charged_for_it(opaque, free_calls):
    scheduler = Scheduler(3.0, 5.0)
    assert ask(scheduler, QUERY_S, opaque)
    for _ in range(free_calls + 1):
        ask(scheduler, STALL_S, opaque)
    assert scheduler.held_back()


def test_a_service_is_not_charged_for_time_in_which_its_agent_did_not_run():
    frames = SimpleNamespace(attempt=1, ranks=b"\x01")
    answerer = Answerer("node", frames)
    answerer.services["pin"] = lambda *_: (time.sleep(0.2), frames.ranks)
    [answers] = answerer.answer(tree.Batch(1, 0, b"", ask=tree.Ask(1, 0, 7, "", "pin", codec.encode({}), 1.0)))
    assert batch.split(answers.records)[7].cost_s < 0.1


def test_a_stall_in_one_of_the_first_frames_is_not_their_price(tmp_path):
    publisher = Scene(tmp_path).publisher
    for spent_s in (5e-3, 6e-4, 0.04):
        publisher.note_frame(spent_s, afresh=True)
    assert publisher.expected_s() == pytest.approx(6e-4)


def price_after_a_rest(publisher, slow_frames):
    for spent_s in [6e-4] * 20 + [0.03] * slow_frames:
        publisher.note_frame(spent_s, afresh=False)
    assert publisher.plan_frames(True, 0.0) > 0.01
    return [publisher.plan_frames(True, 0.0) for _ in range(30)][-1]


def test_the_price_of_frames_recovers_from_a_spell_of_stalls_though_none_is_kept(tmp_path):
    assert price_after_a_rest(Scene(tmp_path).publisher, 12) < 1e-3


def test_frames_that_have_long_been_expensive_keep_their_price(tmp_path):
    assert price_after_a_rest(Scene(tmp_path).publisher, 60) > 0.025


def test_a_frame_that_was_spared_the_fetching_of_its_arrays_does_not_set_their_price(tmp_path):
    publisher = Scene(tmp_path).publisher
    for number, spent_s in enumerate((1e-4, 0.6, 0.6, 1e-4, 0.6)):
        publisher.note_frame(spent_s, afresh=number < 3)
    assert min(publisher.plan_frames(True, 0.0) for _ in range(30)) > 0.5


@pytest.mark.parametrize("seed", range(5))
def test_a_weight_stays_low_though_a_quarter_of_its_readings_have_a_stall(seed):
    random, scheduler, weights_s, served = Random(seed), Scheduler(3.0, 5.0), [], 0
    for _ in range(1000):
        scheduler.earn(0.1, 0.002)
        served += ask(scheduler, QUERY_S + (random.uniform(0.005, 0.04) if random.random() < 0.25 else 0.0))
        weights_s.append(scheduler.weights.get("probe", QUERY_S))
    assert sum(weights_s) / 1000 < 0.001 and served >= 995 and not scheduler.held_back()


def test_a_stall_in_a_kinds_first_query_makes_no_debt():
    scheduler = Scheduler(3.0, 5.0)
    assert ask(scheduler, STALL_S)
    assert not scheduler.held_back() and ask(scheduler, QUERY_S)
