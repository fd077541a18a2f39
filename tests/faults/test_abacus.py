"""Short trials of the second simulation, and proof that its checks can fail."""

import copy
import math
from functools import partial

import msgspec
import pytest

from faults import checks, scenarios
from faults.abacus.checks import check, check_by_contract
from faults.abacus.stage import AbacusStage
from faults.clients import Crowd
from faults.stage import Setting, perform
from tests.support import unmet


def play(folder, scenario, seed, budget=1.0, **ways):
    """The default budget would refuse most of the commands, so it is lifted but for one trial."""
    setting = Setting(Crowd(seed, 120.0, 6, processes=1), 1, budget=budget, **ways)
    trial = perform(folder, setting, scenario, AbacusStage)
    assert not check_by_contract(trial, folder).violations, f"in {folder}"
    assert {sent.front for sent in trial.sent if sent.status == "applied"} == {"native", "http", "websocket"}
    return trial


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    folder = tmp_path_factory.mktemp("abacus")
    return folder, play(folder, partial(scenarios.storm, faults=15), 1, lane="both", memory="in-place")


def test_overlapping_faults_break_no_promise_in_either_lane_by_any_front(sound):
    assert len(sound[1].faults) >= 15


def test_old_disks_and_overlapping_faults_break_no_promise_at_the_default_budget(tmp_path):
    def scenario(stage):
        scenarios.singly(stage, roles=("gateway",), only=("wipe", "rollback"))
        scenarios.storm(stage, faults=15)

    assert len(play(tmp_path, scenario, 4, budget=Setting.budget, lane="both").faults) >= 17


def test_a_solver_with_no_reduction_is_paused_and_resumed(tmp_path):
    def scenario(stage):
        scenarios.pauses(stage, rounds=2)
        scenarios.resumes(stage, rounds=2)  # The roles outlive only the second.

    assert len(play(tmp_path, scenario, 2, lane="boundary", memory="own", agree=False).attempts) == 3


def test_a_solver_that_ends_its_steps_in_one_call_meets_faults_pauses_and_a_resume(tmp_path):
    def scenario(stage):
        scenarios.storm(stage, faults=10)
        scenarios.pauses(stage, rounds=1)
        scenarios.resumes(stage, rounds=2)

    assert len(play(tmp_path, scenario, 5, lane="both", one_call=True, step_s=0.06).attempts) == 3


def test_a_solver_whose_steps_skip_resumes_from_before_and_after_closing(tmp_path):
    trial = play(tmp_path, partial(scenarios.closings, rounds=3), 3, stride=2)
    assert len(trial.attempts) == 4


@pytest.fixture(scope="module")
def unnamed(tmp_path_factory):
    folder = tmp_path_factory.mktemp("unnamed")
    return folder, play(folder, partial(scenarios.closings, rounds=3), 3, names_last=False)


def test_a_solver_that_never_passes_last_resumes_from_after_closing(unnamed):
    assert len(unnamed[1].attempts) == 4


@pytest.mark.parametrize("harm", [(" at step ", " at step 1"), ("last=True", "")])
def test_a_refusal_after_its_last_step_must_name_that_step_and_the_cure(unnamed, harm):
    folder, trial = copy.deepcopy(unnamed)
    read = next(it for it in trial.reads if it.status == "ended")
    read.error = read.error.replace(*harm)
    assert len(check_by_contract(trial, folder).violations) == 1


def test_a_solver_that_passes_last_needs_no_excuse_after_its_last_step(tmp_path):
    trial = play(tmp_path, partial(scenarios.closings, rounds=3), 3)
    assert trial.names_last and {it.finished for it in trial.attempts} == {math.inf}
    assert any(it.status == "ok" and it.step == trial.attempts[it.attempt - 1].steps for it in trial.reads)


@unmet('bug 1523: the solver breaks the contract "last step", so no frame has the commands of close()')
def test_its_replies_need_no_excuse_after_its_last_step(unnamed):
    _, trial = unnamed
    assert not [*checks.honest_gaps(trial), *checks.never_backwards(trial)]


def first_read(trial, kind):
    return next(it for it in trial.reads if it.status == "ok" and it.question.kind == kind and it.step > 30)


def first_sent(trial, kind):
    return next(it for it in trial.sent if it.status == "applied" and it.order.kind == kind)


def spoil_a_sum(trial):
    read = first_read(trial, "nest.sum")
    result, missing = msgspec.msgpack.decode(read.results[0])
    read.results[0] = msgspec.msgpack.encode((result | {"count": result["count"] + 1}, missing))


def mask_a_sample(trial):
    read = first_read(trial, "plate.probe")
    read.results[0] = msgspec.msgpack.encode(({"value": float("nan"), "mask": True}, []))


def deny_an_object(trial):
    read = first_read(trial, "lone.max")
    read.status, read.step, read.error = "bad_request", -1, "there is no object 'lone'"


def deny_an_object_that_is_there(trial):
    """Before it is first absent."""
    read = first_read(trial, "dial.values")
    read.status, read.step, read.error, read.last_kept = "bad_request", -1, "there is no object 'brief'", True
    trial.reads, trial.faults, read.done = [read], [], trial.attempts[0].began + 1e-3


def call_a_clipped_add_applied(trial):
    next(it for it in trial.sent if it.status == "partial").status = "applied"


def last_fenced(trial):
    return next(it for it in reversed(trial.sent) if it.status == "applied" and it.front == "websocket")


def shift(record, field):
    setattr(record, field, getattr(record, field) + 1)


PLANTS = {
    "it is": spoil_a_sum,
    "masks samples": mask_a_sample,
    "there is no object": deny_an_object,
    "was told: there is no object 'brief'": deny_an_object_that_is_there,
    "is not listed": lambda trial: setattr(first_sent(trial, "schedule"), "listing", "is not listed"),
    "did not have at that step": lambda trial: shift(first_read(trial, "dial.values"), "index"),
    "the ranks had": lambda trial: shift(first_sent(trial, "all"), "step"),
    "was missed": lambda trial: setattr(first_sent(trial, "add"), "status", "missed"),
    "the ranks had {('partial'": call_a_clipped_add_applied,
    "after its client saw": lambda trial: setattr(last_fenced(trial), "step", 1),
    "after it had seen the last attempt": lambda trial: setattr(last_fenced(trial), "code", "resumed"),
    "the action of entry": lambda trial: trial.actions.update({first_sent(trial, "schedule").index: ("applied", 0)}),
    "and logged as": lambda trial: trial.commands[first_sent(trial, "fold").index - 1].update(name="add"),
    "while all were alive": lambda trial: first_sent(trial, "add").told_of_deaths.append(trial.well_at[-1]),
}


@pytest.mark.parametrize("symptom", PLANTS)
def test_the_checks_catch_a_planted_violation(sound, symptom):
    folder, trial = sound[0], copy.deepcopy(sound[1])
    PLANTS[symptom](trial)
    assert symptom in "\n".join(check(trial, folder).violations)
