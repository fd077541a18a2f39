"""Under `livesteer run`, a script neither harms a told solver nor goes on, and the solver lacks nothing."""

from __future__ import annotations

import signal
import sys
import time
from collections.abc import Iterator

import psutil
import pytest

from tests.found.deployment_support import Deployment, deployment, until
from tests.found.test_scripts_under_the_launcher import COPY, NEXT, SAVED, SOLVER, bug, end, events
from tests.found.test_signals_that_others_pass_on import signal_the_job

NOTE = """
import os, signal, sys, time
def note(event):
    with open("events", "a") as file:
        file.write(event + "\\n")
"""
FED = f"""{NOTE}
stop = []
signal.signal(signal.SIGTERM, lambda *_: stop.append(note("TERM")))
note("ready")
while len(stop) < 20:
    print(input() * 20_000, flush=True)
    stop += stop[:1]
note("saved")
"""
WATCHES_A_FILE = f"""{NOTE}
signal.signal(signal.SIGTERM, lambda *_: None)
note("ready")
while not os.path.exists("STOP"):
    time.sleep(0.01)
note("saved")
"""
CLOSES_AND_SAVES = f"""{NOTE}
import livesteer
signal.signal(signal.SIGTERM, lambda *_: (note("TERM"), sys.exit(0)))
try:
    with livesteer.attach() as steering:
        for step in range(1, 10**6):
            time.sleep(0.05)
            steering.apply(step)
            steering.publish(step, step)
            if step == 60:
                note("ready")
finally:
    time.sleep(4)
    note("saved")
"""
DRIVER = f"{NOTE}\nfrom subprocess import *\nfrom concurrent.futures import *\nSOLVER = os.environ['SOLVER'].split()\n"
DIALOGUE = """
solver = Popen(SOLVER, stdin=PIPE, stdout=PIPE, text=True)
while solver.poll() is None:
    print("step", file=solver.stdin, flush=True)
    solver.stdout.readline()
"""


@pytest.fixture
def site(tmp_path) -> Iterator[Deployment]:
    with deployment(tmp_path) as site:
        (site.home / "solver.py").write_text(SOLVER)
        (site.home / "events").touch()
        yield site


def start(site: Deployment, *command: str):
    words = ("run", "--shm-dir", site.shm, "--", *command)
    job = site.start("run", "livesteer", *words, env={"SOLVER": f"{sys.executable} solver.py"})
    until(lambda: "ready" in events(site), "the solver")
    return job


THEN = ["", bug(424, "a driver that serves its solver is not paused", "note('next')", strict=False)]


@pytest.mark.parametrize("then", THEN)
def test_a_driver_still_feeds_and_reads_its_solver(site, then):
    (site.home / "solver.py").write_text(FED)
    assert end(site, f"{DRIVER}{DIALOGUE}{then}", sys.executable) == SAVED


@pytest.mark.parametrize("then", THEN)
def test_a_driver_still_ends_its_pool(site, then):
    """The worker outlives the case, and waits for its parent."""
    pool = "with ProcessPoolExecutor(1) as pool:\n    pool.submit(runpy.run_path, 'solver.py').exception()"
    assert end(site, f"{DRIVER}import runpy\n{pool}\n{then}", sys.executable) == SAVED


@pytest.mark.parametrize("first", ["[]", bug(424, "a driver with threads is not paused", "['quick.py']")])
def test_a_driver_starts_no_next_case(site, first):
    (site.home / "quick.py").write_text(SOLVER.replace('"events"', '"other"').replace("sleep(3)", "sleep(0)"))
    script = f"""
def case(program):
    run([sys.executable, program])
    note("next")
pool = ThreadPoolExecutor(2)
for program in {first}:
    pool.submit(case, program)
    while not os.path.exists("other"):
        time.sleep(0.01)
case("solver.py")
"""
    assert end(site, DRIVER + script, sys.executable) == SAVED


@pytest.mark.parametrize(
    "options",
    [
        "",
        "capture_output=True, check=True",
        bug(424, "a driver that reads its solver runs on, and exits with 0", "capture_output=True", strict=False),
    ],
)
def test_a_drivers_failed_save_is_no_success(site, options):
    (site.home / "solver.py").write_text(SOLVER.replace('note("saved")', "sys.exit(3)"))
    job = start(site, sys.executable, "-c", f"{DRIVER}run(SOLVER, {options})")
    job.terminate()
    assert job.wait(90) == 1


@pytest.mark.parametrize(
    "start",
    [
        bug(412, "it is taken for a foreground command", "$SOLVER | tee log"),
        bug(390, "it is taken for a foreground command", "set -m\n$SOLVER"),
        "timeout 1h $SOLVER apart | tee log",
    ],
)
def test_a_slow_trap_does_not_cut_the_save_short(site, start):
    script = f"trap 'sleep 2; kill $(jobs -p); wait; {COPY}' TERM\n{start} &\nwait"
    assert end(site, script) == [*SAVED, "copied"]


@pytest.mark.parametrize("then", ["wait", bug(412, "a signal after the hold can't be seen", "exit")])
def test_a_slow_trap_tells_its_background_solver_once(site, then):
    (site.home / "solver.py").write_text(SOLVER.replace("sleep(3)", "sleep(10)"))
    assert end(site, f"trap 'sleep 5; kill $!; {then}' TERM\n$SOLVER &\nwait") == SAVED


def test_a_trap_may_stop_a_solver_that_seems_to_be_in_the_foreground(site):
    (site.home / "solver.py").write_text(WATCHES_A_FILE)
    assert end(site, "trap 'touch STOP' TERM\n$SOLVER | tee log &\nwait; wait") == ["ready", "saved"]


def test_a_script_with_a_trap_gets_its_solvers_output(site):
    script = 'trap : TERM\nresult=$($SOLVER print)\necho "$result" | wc -l >> events'
    assert end(site, script) == [*SAVED, "2000"]


def test_a_trap_decides_what_is_a_failure(site):
    (site.home / "solver.py").write_text(SOLVER + "    sys.exit(99)")
    job = start(site, "bash", "-c", "trap 'exit 0' TERM; $SOLVER; exit 1")
    job.terminate()
    assert (job.wait(90), events(site)) == (0, SAVED)


def test_an_inner_scripts_trap_tells_its_solver_once(site):
    (site.home / "inner.sh").write_text("trap 'sleep 0.3; kill $!' TERM\n$SOLVER &\nwait $!\n")
    assert end(site, "trap : TERM\nbash inner.sh") == SAVED


def test_a_solver_goes_on_as_soon_as_a_trap_has_told_it(site, monkeypatch):
    """Or the hold would come out of the time that the trap allows. This one is longer than the test waits."""
    (site.home / "hooks").mkdir()
    slow = "import livesteer.launch.simulation as it; it.STRAGGLE_S = 600\n"
    (site.home / "hooks" / "sitecustomize.py").write_text(f"import sys\nif 'run' in sys.orig_argv:\n    {slow}")
    monkeypatch.setenv("PYTHONPATH", str(site.home / "hooks"), prepend=":")
    assert end(site, f"trap 'kill $!; wait; {COPY}' TERM\n$SOLVER &\nwait") == [*SAVED, "copied"]


@pytest.mark.parametrize("solver", ["$SOLVER", "$SOLVER & wait", "mpiexec -n 1 $SOLVER"])
def test_a_rank_that_has_closed_saves_after_an_inner_time_limit(site, solver):
    (site.home / "solver.py").write_text(CLOSES_AND_SAVES)
    job = start(site, "bash", "-c", f"timeout 1h sh -c '{solver}; date'; date")
    [timer] = [it for it in psutil.Process(job.pid).children(recursive=True) if it.name() == "timeout"]
    timer.send_signal(signal.SIGALRM)
    assert (job.wait(90), events(site)[-1]) == (0, "saved")


def test_a_helper_that_a_timed_script_leaves_behind_is_told(site):
    wrapper = "$SOLVER & until [ -s events ]; do sleep 0.1; done"
    assert (start(site, "bash", "-c", f"timeout 1h sh -c '{wrapper}'; date").wait(90), events(site)) == (0, SAVED)


@pytest.mark.parametrize("whole_job", [False, True])
def test_a_rank_that_a_timed_script_leaves_behind_runs_until_it_is_asked_to_end(site, whole_job):
    (site.home / "solver.py").write_text(CLOSES_AND_SAVES)
    wrapper = "$SOLVER & until [ -s events ]; do sleep 0.1; done; echo $! > pid"
    job = start(site, "bash", "-c", f"timeout 1h sh -c '{wrapper}'; touch ended")
    until((site.home / "ended").exists, "the script to end")
    time.sleep(5)
    assert events(site) == ["ready"]
    if whole_job:
        psutil.Process(int((site.home / "pid").read_text())).terminate()
    signal_the_job(job, signal.SIGTERM) if whole_job else job.terminate()
    assert (job.wait(90), events(site)) == (0, SAVED)


def test_a_solver_that_is_signalled_by_name_is_told_once(site):
    """As by `pkill -f solver.py`."""
    launcher = psutil.Process((job := start(site, sys.executable, "solver.py")).pid)
    for process in [it for it in (launcher, *launcher.children(recursive=True)) if "solver.py" in it.cmdline()]:
        process.terminate()
    assert (job.wait(90), events(site)) == (0, SAVED)


@pytest.mark.parametrize("shell", ["bash", bug(394, "dash runs no trap on EXIT when a signal kills it", "dash")])
def test_a_trap_on_exit_runs_in_place_of_the_next_line(site, shell):
    assert end(site, f"trap '{COPY}' EXIT\n$SOLVER\n{NEXT}", shell) == [*SAVED, "copied"]
