"""Under `livesteer run`, a told solver keeps its output, its status and its end. Pausing it in turns lost them."""

from __future__ import annotations

import gzip
import subprocess
import sys
from collections.abc import Iterator

import pytest

from tests.found.deployment_support import Deployment, deployment, until
from tests.found.test_scripts_and_solvers_take_turns import CLOSES_AND_SAVES, DRIVER, start
from tests.found.test_scripts_under_the_launcher import COPY, SAVED, SOLVER, end, events

STATE_BYTES = 20_000_000


@pytest.fixture
def site(tmp_path) -> Iterator[Deployment]:
    with deployment(tmp_path) as site:
        (site.home / "solver.py").write_text(SOLVER)
        (site.home / "events").touch()
        yield site


def saves_by(site: Deployment, line: str) -> None:
    (site.home / "solver.py").write_text(SOLVER.replace("time.sleep(3)", line))


@pytest.mark.parametrize("stream", ["open(1, 'wb')", "sys.stdout.buffer"])
def test_a_save_through_a_drivers_pipe_is_whole(site, stream):
    saves_by(site, f"with {stream} as out: out.write(os.urandom({STATE_BYTES}))")
    script = """
solver = Popen(SOLVER, stdout=PIPE)
Popen("gzip", stdin=solver.stdout, stdout=open("state.gz", "wb")).wait()
"""
    assert end(site, DRIVER + script, sys.executable) == SAVED
    assert len(gzip.decompress((site.home / "state.gz").read_bytes())) == STATE_BYTES


@pytest.mark.parametrize("order", ["'solver.py', 'bad.py'", "'bad.py', 'solver.py'"])
def test_a_failed_save_of_one_of_a_drivers_two_solvers_is_no_success(site, order):
    (site.home / "bad.py").write_text(SOLVER.replace("time.sleep(3)", "sys.exit(3)"))
    script = f"sys.exit(max(it.wait() for it in [Popen([sys.executable, name]) for name in ({order})]))"
    job = start(site, sys.executable, "-c", DRIVER + script)
    until(lambda: events(site).count("ready") == 2, "both solvers")
    job.terminate()
    assert job.wait(90) == 1


@pytest.mark.parametrize("options", ["+e", "-e"])
def test_a_trap_that_tells_its_solver_goes_on_to_copy(site, options):
    trap = f"trap 'kill $(jobs -p); wait; {COPY}; exit 0' TERM"
    assert end(site, f"set {options}\n{trap}\ntimeout 1h $SOLVER apart | tee log &\nwait") == [*SAVED, "copied"]


@pytest.mark.parametrize("then", ["time.sleep(3)", "os._exit(0)"])
def test_a_solvers_last_line_is_not_lost(site, then):
    saves_by(site, f"print('final energy', flush=True); {then}")
    end(site, f"{DRIVER}for line in Popen(SOLVER, stdout=PIPE).stdout:\n    print(line)", sys.executable)
    assert "final energy" in site.output("run")


@pytest.mark.parametrize("options", ["+m", "-m"])
def test_a_rank_that_an_untimed_script_leaves_behind_is_told(site, options):
    (site.home / "solver.py").write_text(CLOSES_AND_SAVES)
    job = start(site, "bash", "-c", f"set {options}; echo deck | $SOLVER & until [ -s events ]; do sleep 0.1; done")
    try:
        job.wait(20)
    except subprocess.TimeoutExpired:
        seen = events(site)
        site.end(job)
        raise AssertionError(f"it still ran, after {seen}") from None
    assert events(site) == SAVED


@pytest.mark.parametrize("work", ["time.sleep(0.01)", "pass"])
def test_a_driver_answers_a_solver_that_works_meanwhile(site, work):
    saves_by(site, f"print('may I save?', flush=True)\n    while not os.path.exists('answer'): {work}")
    script = "solver = Popen(SOLVER, stdout=PIPE)\nsolver.stdout.readline()\nopen('answer', 'w')\nsolver.wait()"
    assert end(site, DRIVER + script, sys.executable) == SAVED


@pytest.mark.parametrize("before", ["", "timeout 1h"])
def test_a_solver_saves_though_its_driver_ends_first(site, before):
    (site.home / "quick.py").write_text(SOLVER.replace('"events"', '"other"').replace("sleep(3)", "sleep(0)"))
    script = f"Popen({before.split()} + SOLVER)\nrun([sys.executable, 'quick.py'])"
    job = start(site, sys.executable, "-c", DRIVER + script)
    until((site.home / "other").exists, "the other solver")
    site.end(job)
    assert events(site) == SAVED
