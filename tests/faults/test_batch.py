"""A short seeded batch of the fault harness under a light load, and proof that its checks can fail.

`python -m faults` is the long campaign.
"""

import copy
import os
from collections import Counter
from dataclasses import replace
from functools import partial

import msgspec
import pytest

from faults import checks, scenarios
from faults.campaign import SETTINGS
from faults.clients import Crowd
from faults.stage import Setting, Stuck, perform


def light(seed, gateways):
    return Setting(Crowd(seed, rate=20.0, clients=4, writers=2, writer_rate=4.0, processes=1), gateways, work=1.0)


def play(folder, setting, scenario):
    trial = perform(folder, setting, scenario)
    verdict = checks.check(trial, setting)
    assert not verdict.violations, f"seed {setting.crowd.seed}, in {folder}"
    assert verdict.replayed and any(sent.status == "applied" for sent in trial.sent)
    return trial


@pytest.mark.parametrize(("seed", "gateways"), [(1, 3), (2, 1)])
def test_overlapping_faults_break_no_promise(tmp_path, seed, gateways):
    faults = 25
    assert len(play(tmp_path, light(seed, gateways), partial(scenarios.storm, faults=faults)).faults) >= faults


@pytest.mark.parametrize("budget", [Setting.budget, 1.0])
def test_agents_on_their_ranks_cores_and_with_no_station_hear_the_timers_after_each_fault(tmp_path, budget):
    if len(cores := sorted(os.sched_getaffinity(0))[-2:]) < 2:
        pytest.skip("on a single core the doorbell is used")
    ways = {"nodes": 2, "ranks_per_node": 2, "cores": cores, "shared_cores": True, "stations": False}
    setting = replace(light(11, 1), **ways, budget=budget, step_s=0.02)
    # Whether 5% pays for short gaps depends on the host (bug 1330). The campaign demands them at any budget.
    scenario = partial(scenarios.timers, kinds=("kill", "freeze"), times_gaps=budget == 1)
    assert len(play(tmp_path, setting, scenario).faults) == 2


@pytest.mark.parametrize("budget", [Setting.budget, 1.0])
def test_answers_that_go_in_portions_are_right_under_faults(tmp_path, budget):
    crowd = msgspec.structs.replace(light(12, 1).crowd, viewers=4)
    setting = Setting(crowd, 1, work=1.0, **SETTINGS["portions"] | {"budget": budget})
    play(tmp_path, setting, partial(scenarios.storm, faults=8))


def test_a_storm_of_writes_under_faults_applies_only_what_was_acked_and_in_order(tmp_path):
    crowd = msgspec.structs.replace(light(9, 1).crowd, stormers=2)
    trial = play(tmp_path, Setting(crowd, 1, work=1.0), partial(scenarios.storm, faults=10))
    stormed = [sent for sent in trial.sent if sent.client in (6, 7)]
    assert {"applied", "refused"} <= {sent.status for sent in stormed}
    assert max(Counter(sent.step for sent in stormed if sent.status == "applied").values()) > 1


def test_the_ranks_go_on_while_all_of_steering_is_frozen(tmp_path):
    assert play(tmp_path, light(10, 1), partial(scenarios.standstill, steps=50)).faults


def test_a_lone_gateway_with_an_old_empty_or_full_disk_never_forks(tmp_path):
    scenario = partial(scenarios.singly, roles=("gateway",), only=("wipe", "rollback", "full"))
    assert len(play(tmp_path, light(3, 1), scenario).faults) == 3


@pytest.mark.parametrize(("seed", "gateways"), [(13, 1), (14, 5)])
def test_a_damaged_disk_loses_no_command(tmp_path, seed, gateways):
    trial = play(tmp_path, light(seed, gateways), partial(scenarios.damaged_disks, damages=("bits in journal",)))
    assert "bits in journal" in {fault.kind for fault in trial.faults}


@pytest.mark.xfail(strict=True, raises=Stuck, reason="bug 401: one core is too few for five members under load")
def test_the_trial_of_five_members_needs_only_one_core(tmp_path):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    try:
        perform(tmp_path, light(14, 5), partial(scenarios.damaged_disks, damages=("bits in journal",)))
    finally:
        os.sched_setaffinity(0, cores)


def test_a_paused_node_is_named_and_spoils_only_the_queries_that_touch_it(tmp_path):
    assert (
        "query that avoids a paused node"
        in play(tmp_path, light(4, 1), partial(scenarios.paused_node, rounds=1)).timings
    )


def test_a_run_resumes_on_other_ranks_with_every_command_once_but_the_skipped(tmp_path):
    trial = play(tmp_path, light(5, 1), partial(scenarios.resumes, rounds=2))
    assert [entry.index for entry in trial.history if entry.status == "skipped"] == trial.skipped != []


def test_a_run_does_not_resume_on_a_log_that_has_gone_back(tmp_path):
    setting = Setting(light(8, 1).crowd, 1, work=10.0)  # slow enough that commands apply between two checkpoints
    assert len(play(tmp_path, setting, scenarios.resume_on_old_log).attempts) == 2


def test_a_run_that_ends_with_no_gateway_reports_what_was_not_applied(tmp_path):
    play(tmp_path, light(6, 1), partial(scenarios.ending, kind="down", role="gateway"))


def test_the_checks_catch_planted_violations(tmp_path):
    setting = light(7, 1)
    sound = play(tmp_path, setting, partial(scenarios.singly, roles=("agent",), only=("kill",), rounds=2))

    def caught(check, plant):
        trial = copy.deepcopy(sound)
        writes = [sent for sent in trial.sent if sent.client == 4 and sent.status == "applied"]
        reads = [read for read in trial.reads if read.client == 4 and read.status == "ok"]
        reads = [read for read in reads if read.step < trial.attempts[0].steps]  # closing shows the last step twice
        plant(trial, writes, reads)
        return "\n".join(check(trial))

    def repeat(trial, writes, reads):
        trial.history[writes[1].index - 1].args = trial.history[writes[0].index - 1].args

    def swap(trial, writes, reads):
        writes[0].number, writes[1].number = writes[1].number, writes[0].number

    def swap_gathers(trial, writes, reads):
        first, second = [read for read in trial.reads if read.gathered][:2]
        first.answer = second.answer

    def everything(trial):
        return checks.check(trial, setting).violations

    assert "the log has it at []" in caught(checks.logged_once, lambda trial, w, r: trial.history.pop(w[0].index - 1))
    assert "no client sent" in caught(checks.logged_once, lambda trial, w, r: trial.sent.remove(w[0]))
    assert "was refused" in caught(checks.logged_once, lambda trial, w, r: setattr(w[0], "status", "refused"))
    assert len(caught(checks.logged_once, repeat).splitlines()) == 2
    assert "the log says" in caught(checks.applied_once, lambda trial, w, r: setattr(w[0], "step", w[0].step + 1))
    assert "the one before it" in caught(checks.in_order, swap)
    assert "was confirmed" in caught(checks.never_backwards, lambda trial, w, r: setattr(r[-1], "index", 0))
    assert "went backwards" in caught(checks.never_backwards, lambda trial, w, r: setattr(r[-1], "attempt", 0))
    assert "samples differ" in caught(everything, lambda trial, w, r: setattr(r[-1], "answer", r[0].answer))
    assert "samples differ" in caught(everything, swap_gathers)
    assert "its replay" in caught(everything, lambda trial, w, r: setattr(trial.attempts[0], "steps", r[0].step))
