"""What is taken back of a group that fails, in the run and in its replay."""

from __future__ import annotations

import subprocess
import sys

import pytest

from tests.support import SOLVERS
from tests.support.still_solver import start_file


@pytest.mark.parametrize("reaction", ["idle", "levels"])
def test_builtin_commands_are_taken_back_whole_or_not_at_all(start_cluster, tmp_path, reaction):
    """A group whose own command fails after its built-in commands have run."""
    pour = ("water", "add", {"field": "level", "value": 2, "region": (0, 0, 4, 8)})
    with start_file(start_cluster, "levelling.py", reaction).connect(timeout=60) as run:
        outcome = run.command_all([pour, ("water", "divide", {})]).wait()
        assert outcome.status == "failed"
        assert run["water"].sum("level").value == (0 if "taken back" in outcome.error else 64)


@pytest.mark.parametrize("function", ["copy", "own", "refilled"])
@pytest.mark.parametrize("second", [("pump", "set", {"rate": 1}), ("pump", "start", {})], ids=["builtin", "own"])
@pytest.mark.parametrize("order", [1, -1], ids=["write first", "write last"])
def test_a_group_with_a_failing_write_applies_whole_or_not_at_all(start_cluster, tmp_path, function, second, order):
    """A group whose built-in write fails, since its field's function refills one buffer at each call."""
    with start_file(start_cluster, "refilled_buffer.py", function).connect(timeout=60) as run:
        outcome = run.command_all([("water", "add", {"field": "level", "value": 1}), second][::order]).wait()
        found = run["water"].sum("level").value, run["pump"].values().value["rate"]
        ran_first = outcome.status == "failed" and order < 0
        stays = ran_first and second[1] == "start"  # a solver's own command is never taken back
        assert found == ((64, 1) if outcome.status == "applied" else (0, int(stays)))
        assert ("taken back" in outcome.error) == (ran_first and not stays)


def steep_slopes(home, check):
    return [sys.executable, "-m", "mpi4py", SOLVERS / "steep_slopes.py", home, check]


def poured_in_the_run(cluster, home):
    (home / "end").touch()
    cluster.wait_simulation(60)
    return float((home / "poured").read_text())


def poured_in_a_replay(cluster, command, home, ranks):
    subprocess.run(["mpiexec", "-n", str(ranks), *command, str(cluster.export_log())], check=True, timeout=120)
    return float((home / "poured").read_text())


@pytest.mark.parametrize("check", ["together", "together_after_an_exchange"])
@pytest.mark.parametrize("ranks, replaying_ranks", [(1, 2), (2, 1)])
def test_a_replay_on_other_ranks_ends_as_the_run_did(start_cluster, tmp_path, check, ranks, replaying_ranks):
    """Whether a failed group's built-in write is taken back must not depend on how the ranks share the mesh."""
    command = steep_slopes(tmp_path, check)
    cluster = start_cluster(command=command, nodes=1, ranks=ranks, mpi=True, budget=0.5)
    with cluster.connect(timeout=60) as run:
        pour = ("water", "add", {"field": "level", "value": 5, "region": (0, 0, 2, 2)})
        outcome = run.command_all([pour, ("water", "check_slopes", {})]).wait()
    assert outcome.status == "failed"
    poured = poured_in_the_run(cluster, tmp_path)
    assert poured == (0 if "taken back" in outcome.error else 20)

    assert poured_in_a_replay(cluster, command, tmp_path, replaying_ranks) == poured, outcome.error


@pytest.mark.parametrize("agent_down", [True, False])
def test_a_replay_keeps_the_write_that_the_run_kept(start_cluster, tmp_path, agent_down):
    """Whether a failed group's built-in write stands must survive the loss of the text that says so."""
    command = steep_slopes(tmp_path, "alone")
    cluster = start_cluster(command=command, nodes=2, ranks=2, mpi=True, budget=0.5)
    with cluster.connect(timeout=60) as run:
        pour = ("water", "add", {"field": "level", "value": 5, "region": (6, 0, 8, 2)})
        run.objects()
        if agent_down:
            cluster.hold("agent1")
        outcome = run.command_all([pour, ("water", "check_slopes", {})]).wait()
    if agent_down:
        cluster.release("agent1")
    poured = poured_in_the_run(cluster, tmp_path)

    assert poured_in_a_replay(cluster, command, tmp_path, 1) == poured, outcome


ADVICE = "; pour less water, or spread it over a wider region than this"


@pytest.mark.parametrize("advice", [ADVICE, ""])
def test_a_replay_on_one_rank_keeps_the_write_that_the_run_kept(start_cluster, tmp_path, advice):
    """A group that fails with the same words, apart from numbers, must end in a replay as it did in the run."""
    command = steep_slopes(tmp_path, "alone_with_numbers")
    cluster = start_cluster(command=command, nodes=1, ranks=2, mpi=True, budget=0.5)
    with cluster.connect(timeout=60) as run:
        pour = ("water", "add", {"field": "level", "value": 7, "region": (6, 0, 8, 2)})
        outcome = run.command_all([pour, ("water", "check_slopes", {"advice": advice})]).wait()
    poured = poured_in_the_run(cluster, tmp_path)

    assert poured_in_a_replay(cluster, command, tmp_path, 1) == poured, outcome
