"""A job in which only some ranks pass `last`, or take a checkpoint that all must, ends, and says why."""

import os
import subprocess
import sys

import pytest

from livesteer.launch import LaunchError
from tests.examples.support import simulation
from tests.support import wait_until


def run(tmp_path, *program, **environment):
    command = [sys.executable, "-m", "livesteer", "run", "--ranks", "2", "--dir", tmp_path / "run", "--"]
    environment = os.environ | environment
    return subprocess.run(command + simulation(*program), capture_output=True, text=True, timeout=120, env=environment)


@pytest.mark.parametrize(
    ("others_last_step", "patience_s", "told"),
    [(20, 1000, "others have called close() with no last step"), (30, 0.3, "only some ranks passed last=True")],
)
def test_the_job_ends_with_the_cure(tmp_path, others_last_step, patience_s, told):
    ended = run(tmp_path, "parting", others_last_step, patience_s)
    assert ended.returncode and told in ended.stderr and "pass last=True on all ranks" in ended.stderr


@pytest.mark.parametrize("solver", ["agrees", "drifts"])
def test_a_lone_checkpoint_that_is_said_to_be_taken_together_ends_the_job_with_the_cure(tmp_path, solver):
    ended = run(tmp_path, "saving_alone", solver, 20, "together")
    assert ended.returncode and "or leave out together" in ended.stderr and "saved" not in ended.stdout


def test_a_checked_run_ends_with_the_cure_even_if_its_other_ranks_wait_in_an_exchange(tmp_path):
    ended = run(tmp_path, "saving_alone", "exchanges", 20, "together", LIVESTEER_CHECK="1")
    assert ended.returncode and "or leave out together" in ended.stderr and "saved" not in ended.stdout


@pytest.mark.xfail(
    strict=True,
    raises=LaunchError,
    reason='bug 532: the solver breaks the contract "same calls", and the others never come to a call of ours',
)
def test_it_also_ends_a_job_whose_other_ranks_wait_in_an_exchange(start_cluster):
    cluster = start_cluster(nodes=1, ranks=2, saltmarsh=None)
    cluster.start_command(simulation("saving_alone", "exchanges", 20, "together"), ranks=2)
    wait_until(lambda: "or leave out together" in cluster.output("simulation"))
    try:
        cluster.wait_simulation(3)
    except LaunchError:
        if cluster.simulation_running():
            raise


def test_one_rank_may_take_the_checkpoint_of_the_last_step(tmp_path):
    ended = run(tmp_path, "saving_alone", "agrees", 40, "together")
    assert ended.returncode == 0 and "saved" in ended.stdout


@pytest.mark.parametrize("solver", ["agrees", "drifts", "exchanges"])
def test_a_lone_checkpoint_waits_for_no_other_rank(tmp_path, solver):
    ended = run(tmp_path, "saving_alone", solver, 20)
    assert ended.returncode == 0 and "saved" in ended.stdout
