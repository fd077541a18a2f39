"""Under `livesteer run`, a solver gets a signal once, whoever sends it, and the status says whether it saved."""

from __future__ import annotations

import shutil
import signal
import sys
import time
from collections.abc import Iterator
from contextlib import suppress

import psutil
import pytest

from tests.found.deployment_support import Deployment, deployment, until

SOLVER = """
import signal, sys, time
def note(event):
    with open("events", "a") as file:
        file.write(event + "\\n")
def end(*_):
    note("TERM")
    signal.signal(signal.SIGTERM, {"ignore": signal.SIG_IGN, "reset": signal.SIG_DFL}.get(sys.argv[-1], end))
    sys.exit(0)
if "attach" in sys.argv:
    import livesteer
    sim = livesteer.attach()
signal.signal(signal.SIGTERM, end)
signal.signal(signal.SIGUSR2, lambda *_: note("USR2"))
try:
    note("ready")
    while True:
        time.sleep(0.01)
finally:
    time.sleep(4)
    assert "fail" not in sys.argv
    note("saved")
"""


@pytest.fixture
def site(tmp_path) -> Iterator[Deployment]:
    with deployment(tmp_path) as site:
        (site.home / "solver.py").write_text(SOLVER)
        (site.home / "events").touch()
        yield site


def count(site: Deployment, event: str) -> int:
    return (site.home / "events").read_text().split().count(event)


def start(site: Deployment, script: str, ranks: int = 1):
    (site.home / "job.sh").write_text(script)
    words = ("run", "--shm-dir", site.shm, "--", "bash", "job.sh")
    job = site.start("run", "livesteer", *words, env={"SOLVER": f"{sys.executable} solver.py"})
    until(lambda: count(site, "ready") == ranks, "the solver")
    return job


def signal_the_job(job, number: int) -> None:
    """As a scheduler does."""
    for process in [*psutil.Process(job.pid).children(recursive=True), psutil.Process(job.pid)]:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


@pytest.mark.parametrize("trap", ["kill $!", "trap - TERM; kill 0", "exit"])
@pytest.mark.parametrize("solver", ["$SOLVER", "$SOLVER attach", "mpiexec -n 2 $SOLVER"])
def test_a_solver_is_told_once_whether_or_not_its_scripts_trap_tells_it(site, trap, solver):
    ranks = 2 if "mpiexec" in solver else 1
    if ranks > 1 and not shutil.which("mpiexec"):
        pytest.skip("it needs mpiexec")
    job = start(site, f"trap '{trap}' TERM\n{solver} &\nwait $!\n", ranks)
    job.send_signal(signal.SIGINT)
    assert (job.wait(90), count(site, "TERM"), count(site, "saved")) == (0, ranks, ranks)


def test_a_failed_save_is_reported_though_the_script_did_not_wait_for_it(site):
    job = start(site, "trap 'kill $!' TERM\n$SOLVER fail &\nwait $!\n")
    job.send_signal(signal.SIGINT)
    assert job.wait(90) == 1


@pytest.mark.parametrize("guard", ["ignore", "reset"])
def test_a_solver_that_drops_its_handler_still_saves_as_its_job_ends(site, guard):
    job = start(site, f"$SOLVER {guard}\ndate\n")
    signal_the_job(job, signal.SIGTERM)
    job.wait(90)
    assert count(site, "saved") == 1


def test_a_solver_that_drops_its_handler_still_saves_after_its_time_limit(site):
    job = start(site, "exec timeout 1h sh -c '$SOLVER ignore; date'")
    [timer] = [it for it in psutil.Process(job.pid).children() if it.name() == "timeout"]
    timer.send_signal(signal.SIGALRM)
    assert (job.wait(90), count(site, "saved")) == (1, 1)


@pytest.mark.parametrize(
    ("script", "status"), [("$SOLVER fail; date", 1), ("exec $SOLVER fail", 1), ("exec $SOLVER", 0)]
)
def test_the_status_is_no_false_success_when_a_whole_job_ends(site, script, status):
    job = start(site, script)
    signal_the_job(job, signal.SIGTERM)
    assert job.wait(90) == status


def test_each_warning_comes_once_whoever_it_was_sent_to(site):
    job = start(site, "exec $SOLVER")
    for sent, whole in enumerate([True, False, True], 1):
        signal_the_job(job, signal.SIGUSR2) if whole else job.send_signal(signal.SIGUSR2)
        until(lambda sent=sent: count(site, "USR2") >= sent, "the warning")
        time.sleep(3)
        assert count(site, "USR2") == sent
    job.terminate()
    assert (job.wait(90), count(site, "TERM")) == (0, 1)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="bug 361: it is not, or not yet, known for a rank")
@pytest.mark.parametrize("words", ["", "attach"])
def test_a_solver_saves_though_its_script_ends_after_an_inner_time_limit(site, words):
    job = start(site, f"timeout 1h sh -c '$SOLVER {words}; date'\ndate\n")
    [timer] = [it for it in psutil.Process(job.pid).children(recursive=True) if it.name() == "timeout"]
    timer.send_signal(signal.SIGALRM)
    job.wait(90)
    assert count(site, "saved") == 1
