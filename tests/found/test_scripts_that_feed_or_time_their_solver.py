"""Under `livesteer run`, a solver saves though a decompressor feeds it, or `timeout` stands before it."""

from __future__ import annotations

from collections.abc import Iterator

import pytest

from tests.found.deployment_support import Deployment, deployment
from tests.found.test_scripts_under_the_launcher import COPY, SAVED, bug, end

SOLVER = """
import signal, sys, time
def note(event):
    with open("events", "a") as file:
        file.write(event + "\\n")
def end(*_):
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # for a moment, since timeout itself sends two
    note("TERM")
    sys.exit(0)
signal.signal(signal.SIGTERM, end)
try:
    if "read" in sys.argv:
        sys.stdin.buffer.read(1)
    note("ready")
    while True:
        time.sleep(0.01)
        if "read" in sys.argv and len(sys.stdin.buffer.read(8192)) < 8192:
            raise EOFError
except SystemExit:
    time.sleep(0.2)
    signal.signal(signal.SIGTERM, end)
    for line in range(30):
        time.sleep(0.1)
        print(line, flush=True)
    note("saved")
"""


@pytest.fixture
def site(tmp_path) -> Iterator[Deployment]:
    with deployment(tmp_path) as site:
        (site.home / "solver.py").write_text(SOLVER)
        (site.home / "events").touch()
        (site.home / "input").touch()
        yield site


@pytest.mark.parametrize("feeder", ["cat /dev/zero", "zcat forcing.gz"])
def test_a_solver_that_reads_a_pipe_saves(site, feeder):
    assert end(site, f"head -c 50M /dev/zero | gzip -1 > forcing.gz\n{feeder} | $SOLVER read\ndate") == SAVED


@pytest.mark.parametrize(
    ("delay_s", "start"),
    [
        ("0.6", "timeout 1h $SOLVER"),
        ("2", "$SOLVER"),
        ("0.6", "timeout 1h $SOLVER < input"),
        ("0.6", "timeout 1h $SOLVER | tee log"),
        bug(412, "it is taken for a foreground command", "2", "$SOLVER | tee log"),
    ],
)
def test_a_background_solver_is_told_only_by_its_trap(site, delay_s, start):
    trap = f"trap 'sleep {delay_s}; kill $(jobs -p); wait; {COPY}' TERM"
    assert end(site, f"{trap}\n{start} &\nwait") == [*SAVED, "copied"]


@pytest.mark.parametrize("rest", ["", "| tee log", "| tee -i log", bug(412, "it may be in the background", "< input")])
def test_a_time_limit_that_has_not_run_out_kills_no_solver(site, rest):
    assert end(site, f"trap '{COPY}' TERM\ntimeout -k 0.5 1h $SOLVER {rest}") == [*SAVED, "copied"]


@pytest.mark.parametrize(
    "start",
    [
        "timeout -k 60 1h $SOLVER | tee log & wait",
        "timeout 1h $SOLVER 2>&1 > results | tee log & wait",
        "echo a > cases; while read case; do timeout 1h $SOLVER & wait; done < cases",
        bug(
            514,
            "it shows no sign of &",
            "while read case; do timeout 1h $SOLVER & wait; done < <(echo a)",
            strict=False,
        ),
    ],
)
def test_a_timed_background_solver_that_keeps_the_scripts_input_is_told_once(site, start):
    assert end(site, f"trap 'sleep 0.6; kill $(jobs -p); wait; {COPY}' TERM\n{start}") == [*SAVED, "copied"]


@pytest.mark.parametrize("solver", ["$SOLVER", "timeout 1h $SOLVER"])
def test_a_solver_saves_though_a_trap_ends_its_subshell(site, solver):
    assert end(site, f"trap 'kill $!' TERM\n(cd .; {solver}; date) &\nwait") == SAVED


@pytest.mark.parametrize("option", ["", "-s TERM"])
def test_a_time_limit_that_names_sigterm_is_not_repeated(site, option):
    assert end(site, "$SOLVER\ndate", f"timeout {option} 1h bash", by_timer=True) == SAVED


@pytest.mark.parametrize("consumer", ["cat", "gzip"])
def test_a_solver_saves_though_a_copy_of_its_output_is_compressed(site, consumer):
    assert end(site, f"$SOLVER | tee >({consumer} > log)\ndate") == SAVED
