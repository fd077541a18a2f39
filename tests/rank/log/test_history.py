"""With real processes: no resume drops a confirmed command unless it is told that it may."""

from __future__ import annotations

import json
import os
import subprocess

import pytest

import livesteer
from livesteer import UsageError
from livesteer.launch import LaunchError
from livesteer.model.entries import SCHEDULE, Command, Progress
from livesteer.wire import codec
from tests.examples.support import simulation
from tests.support import wait_until
from tests.support.taking_over import take_over


@pytest.fixture
def surveyed(start_cluster, tmp_path):
    """Gives a function that runs a first attempt, in which a command after the checkpoint loads a 7."""

    def run_once(*words):
        (tmp_path / "survey").write_text("7")
        cluster = start_cluster(command=simulation("surveyed", tmp_path, *words), nodes=1, ranks=1, budget=0.5)
        with cluster.connect(timeout=60) as run:
            wait_until((tmp_path / "checkpoint").exists)
            step = run["water"].load().wait().step
        (tmp_path / "ending").write_text(str(step + 2))
        (tmp_path / "ending").rename(tmp_path / "end")
        assert cluster.wait_simulation() == {"level": 7}
        return cluster

    return run_once


def outcome(cluster):
    with cluster.connect(timeout=60) as run:
        return run.history()[0].outcome


@pytest.mark.parametrize(("skip", "status"), [([], "failed"), ([1], "skipped")])
def test_a_handler_whose_file_has_gone_stops_the_resume(surveyed, tmp_path, skip, status):
    cluster = surveyed()
    (tmp_path / "survey").unlink()
    cluster.start_command(cluster.command)
    with pytest.raises(LaunchError, match=r"command 1 ended as applied .* ends as failed \(FileNotFoundError"):
        cluster.wait_simulation()
    assert outcome(cluster).status == "applied"
    take_over(cluster, skip)
    cluster.start_command(cluster.command)
    assert cluster.wait_simulation() == {"level": 0} and outcome(cluster).status == status


def test_a_steered_runs_checkpoint_needs_its_log_or_an_explicit_choice(surveyed):
    command, env = surveyed().command, os.environ | {"LIVESTEER_DIR": ""}
    refused = subprocess.run(command, env=env, capture_output=True, text=True, timeout=60)
    assert refused.returncode == 1 and "LIVESTEER_UNSTEERED=1" in refused.stderr
    assert json.loads(subprocess.check_output(command, env=env | {"LIVESTEER_UNSTEERED": "1"})) == {"level": 0}


def test_a_start_up_that_clears_a_name_is_refused_and_the_cure_loses_nothing(surveyed):
    cluster = surveyed("clearing")
    cluster.start_command(cluster.command)
    with pytest.raises(LaunchError, match="deletes 'water' before declaring it"):
        cluster.wait_simulation()
    cluster.start_command([*cluster.command[:-1], "guarded"])
    assert cluster.wait_simulation() == {"level": 7}


@pytest.mark.parametrize("text", ["x", "3-", "-3", "5-3", "1-2-3", "1-99999999"])
def test_a_list_of_indices_that_cannot_be_read_is_refused(monkeypatch, text):
    monkeypatch.setenv("LIVESTEER_REVISE", text)
    with pytest.raises(UsageError, match=r"(?i)revise"):
        livesteer.attach()


@pytest.mark.parametrize(("skip", "level"), [([], 5), ([1], 0)])
def test_a_resume_with_no_steering_leaves_out_a_waiting_action_that_is_skipped(monkeypatch, skip, level):
    monkeypatch.delenv("LIVESTEER_DIR", raising=False)
    action = Command("gauge#0", "set", {"level": 5.0}, builtin=True)
    waiting = {1: Command("", SCHEDULE, {"at_step": 3}, parts=(action,), after_step=0)}
    checkpoint = codec.encode(Progress("run", 2, 1, b"", schedules=waiting))
    with livesteer.attach(resume=checkpoint, skip=skip, unsteered=True) as steering:
        gauge = steering.parameters("gauge", level=livesteer.Param(0.0))
        steering.apply(3, 3.0)
        steering.publish(3, 3.0)
    assert gauge["level"] == level


def test_a_checkpoint_with_a_kind_of_entry_from_a_later_release_is_refused():
    with pytest.raises(UsageError, match="of the kind 'weather', from a later release"):
        livesteer.attach(resume=codec.encode(Progress("", 2, 0, b"", kinds=["weather"])))
