"""Under `livesteer run`, ordinary job scripts let their solver save, copy its results home, and end."""

from __future__ import annotations

import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import suppress

import psutil
import pytest

from tests.found.deployment_support import Deployment, deployment, until

LINES = 2000
SOLVER = f"""
import os, signal, sys, time
def note(event):
    with open("events", "a") as file:
        file.write(event + "\\n")
def end(*_):
    note("TERM")
    sys.exit(0)
signal.signal(signal.SIGTERM, end)
if "apart" in sys.argv:  # `timeout` signals its child and then its group, and the two don't always merge
    os.setpgid(0, 0)
try:
    note("ready")
    while True:
        time.sleep(0.01)
finally:
    time.sleep(3)
    for line in range({LINES} if "print" in sys.argv else 0):
        print(line, flush=True)
        time.sleep(0.0002)
    note("saved")
"""
COPY, NEXT = "echo copied >> events", "echo next >> events"
SAVED = ["ready", "TERM", "saved"]


def bug(number: int, reason: str, *values: str, strict: bool = True):
    mark = pytest.mark.xfail(strict=strict, raises=AssertionError, reason=f"bug {number}: {reason}")
    return pytest.param(*values, marks=mark)


@pytest.fixture
def site(tmp_path) -> Iterator[Deployment]:
    with deployment(tmp_path) as site:
        (site.home / "solver.py").write_text(SOLVER)
        (site.home / "events").touch()
        yield site


def events(site: Deployment) -> list[str]:
    return (site.home / "events").read_text().split()


def end(site: Deployment, script: str, shell: str = "bash", by_timer: bool = False) -> list[str]:
    """What happened once it was told to end, with "hung" if it didn't."""
    if not shutil.which(shell.split()[0]):
        pytest.skip(f"it needs {shell}")
    (site.home / "job.sh").write_text(script + "\n")
    words = ("run", "--shm-dir", site.shm, "--", *shell.split(), "job.sh")
    job = site.start("run", "livesteer", *words, env={"SOLVER": f"{sys.executable} solver.py"})
    until(lambda: "ready" in events(site), "the solver")
    launcher = psutil.Process(job.pid)
    started = launcher.children(recursive=True)
    if by_timer:
        [timer] = [it for it in launcher.children() if it.name() == "timeout"]
        timer.send_signal(signal.SIGALRM)
    else:
        job.terminate()
    try:
        job.wait(25)
        return events(site)
    except subprocess.TimeoutExpired:
        return [*events(site), "hung"]
    finally:
        for process in [launcher, *started]:
            with suppress(psutil.Error):
                process.kill()


@pytest.mark.parametrize("solver", ["$SOLVER", "timeout 1h $SOLVER"])
def test_a_solver_saves_though_its_script_leaves_at_once(site, solver):
    assert end(site, f"trap exit TERM\n{solver} &\nwait $!") == SAVED


@pytest.mark.parametrize(
    "start",
    [
        "$SOLVER &",
        "$SOLVER | tee log &",
        "(cd .; exec $SOLVER) &",
        bug(390, "it is taken for a foreground command", "set -m\n$SOLVER &"),
    ],
)
def test_a_background_solver_that_a_trap_tells_is_told_once(site, start):
    trap = f"trap 'sleep 0.3; kill $(jobs -p); wait; {COPY}' TERM"  # the sleep keeps two signals from merging
    assert end(site, f"{trap}\n{start}\nwait") == [*SAVED, "copied"]


@pytest.mark.parametrize(
    "line",
    [
        "$SOLVER",
        "bash -c '$SOLVER; date'",
        "(cd .; $SOLVER; date)",
    ],
)
def test_a_trap_runs_after_an_inner_script(site, line):
    assert end(site, f"trap '{COPY}' TERM\n{line}") == [*SAVED, "copied"]


@pytest.mark.parametrize(
    ("shell", "solver"),
    [
        ("timeout 1h bash", "$SOLVER"),
        ("timeout --foreground 1h bash", "$SOLVER"),
        ("timeout 1h bash", "timeout 1h $SOLVER"),
    ],
)
def test_a_solver_that_its_time_limit_missed_is_told(site, shell, solver):
    assert end(site, f"{solver}\ndate", shell, by_timer=True) == SAVED


@pytest.mark.parametrize("line", ["$SOLVER print | cat", "cat <($SOLVER print)"])
def test_a_consumer_gets_all_that_the_solver_saves(site, line):
    assert end(site, f"{line} > state\ndate") == SAVED
    assert len((site.home / "state").read_text().split()) == LINES


@pytest.mark.parametrize(
    "shell",
    ["bash", "dash", "/usr/bin/time bash", "flock lock bash"],
)
def test_the_next_line_never_starts(site, shell):
    copied = ["copied"] * (shell != "dash")  # which never runs a trap on EXIT when a signal kills it
    assert end(site, f"trap 'sleep 3; {COPY}' EXIT\n$SOLVER\n{NEXT}", shell) == [*SAVED, *copied]


@pytest.mark.parametrize("others", ["", "$!"])
def test_a_trap_sees_its_solver_end(site, others):
    trap = f"trap 'kill {others} $(cat pid); while kill -0 $(cat pid); do sleep 0.2; done; {COPY}' TERM"
    assert end(site, f"{trap}\nsh -c '$SOLVER & echo $! > pid; wait' &\nwait $!") == [*SAVED, "copied"]


@pytest.mark.parametrize("consumer", ["cat", "gzip"])
def test_a_solver_saves_though_its_output_is_compressed(site, consumer):
    assert end(site, f"$SOLVER print | {consumer} > state\ndate") == SAVED


@pytest.mark.parametrize("option", ["", "--preserve-status"])
def test_a_solver_that_its_time_limit_told_is_not_told_again(site, option):
    assert end(site, "$SOLVER\ndate", f"timeout {option} 1h bash", by_timer=True) == SAVED
