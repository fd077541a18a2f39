"""`livesteer run --restarts`."""

from __future__ import annotations

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import livesteer
from tests.launch.support import PROGRAMS
from tests.support import wait_until
from tests.system.support import LIVESTEER, PROBLEM, TIMEOUT_S, ps, running, saltmarsh, wait_for_step


@pytest.mark.parametrize(
    ("fates", "status"),
    [
        ([0], 0),
        ([-signal.SIGKILL, 7, 0], 0),
        ([7, -signal.SIGKILL, 7], 1),
        ([7, -signal.SIGTERM], 128 + signal.SIGTERM),
        ([-signal.SIGUSR1], 128 + signal.SIGUSR1),
    ],
)
def test_only_deaths_are_restarted_and_each_start_has_the_whole_input(tmp_path, fates, status):
    (tmp_path / "deck").write_text("cards")
    solver = [sys.executable, PROGRAMS / "mortal.py", *(str(int(it)) for it in fates), "0"]
    with (tmp_path / "deck").open() as deck:
        argv = [*LIVESTEER, "run", "--restarts", "2", "--", *solver]
        assert subprocess.run(argv, cwd=tmp_path, stdin=deck, timeout=4 * TIMEOUT_S).returncode == status
    assert (tmp_path / "starts").read_text().splitlines() == [f"{start} cards" for start in range(len(fates))]


@pytest.mark.parametrize("moment", ["start", "attached"])
def test_a_death_before_the_first_step_is_noticed_while_the_other_ranks_hang(tmp_path, moment):
    argv = [*LIVESTEER, "run", "--restarts", 1, "--ranks", 2, "--", sys.executable, PROGRAMS / "stillborn.py", moment]
    with running(argv, tmp_path / "out", cwd=tmp_path) as launcher:
        assert launcher.wait(4 * TIMEOUT_S) == 0


def _step_of_attempt(run, attempt: int) -> int:
    wait_until(lambda: (status := run.status()).attempt == attempt and status.state == "running", 180.0)
    return wait_for_step(run)


@pytest.mark.parametrize(("mpi", "checkpoint_every"), [(True, 20), (False, 10**9)])
def test_a_client_stays_through_two_deaths_and_each_command_applies_once(tmp_path: Path, mpi, checkpoint_every):
    """With no MPI, Saltmarsh's own launcher is frozen as a rank dies, so nothing else would end the survivor."""
    folder = tmp_path / "run"
    solver = ["saltmarsh", "--ranks", 2, "--steps", 0, "--pace-ms", 10, *PROBLEM, "--resume"]
    solver += ["--checkpoint-dir", "saved", "--checkpoint-every", checkpoint_every]
    argv = [*LIVESTEER, "run", "--restarts", 2, "--budget", 1, "--ranks", 2 if mpi else 1, "--", *solver]
    with running(argv, tmp_path / "out", cwd=tmp_path) as launcher:
        wait_until((folder / "connection.json").exists, 180.0)
        with livesteer.connect(folder, timeout=TIMEOUT_S) as run:
            tickets, gateways = [], set()
            for attempt in (1, 2):
                wait_for_step(run, _step_of_attempt(run, attempt) + 30)
                tickets += [run["water"].add("inflow", 1.0), run["water"].add("inflow", 10.0)]
                tickets[-2].wait()
                processes = ps(folder)
                gateways.add(processes["gateway0"]["pid"])
                if not mpi:
                    parent = Path(f"/proc/{processes['rank1']['pid']}/stat").read_text().rpartition(")")[2].split()[1]
                    os.kill(int(parent), signal.SIGSTOP)
                    os.kill(processes["rank0"]["pid"], signal.SIGSTOP)
                os.kill(processes["rank1"]["pid"], signal.SIGKILL)
            _step_of_attempt(run, 3)
            wait_for_step(run, max(ticket.wait().step for ticket in tickets))
            assert run["water"].min("inflow").value == run["water"].max("inflow").value == 22
        assert gateways == {ps(folder)["gateway0"]["pid"]}
        launcher.terminate()
        assert launcher.wait(TIMEOUT_S) == 0
    (summary,) = [json.loads(line) for line in (tmp_path / "out").read_text().splitlines() if line.startswith("{")]
    (log,) = folder.glob("runs/*/gateway0/*.sqlite")
    assert saltmarsh("--replay", log, "--steps", summary["steps"])["checksum"] == summary["checksum"]
