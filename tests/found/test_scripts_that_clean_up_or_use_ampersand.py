"""`livesteer run -- bash job.sh`, with a trap on EXIT, with `mpiexec ... &`, or with GNU time.

docs/operating.md: "A signal goes to the outermost of your processes that handle it, past `mpiexec` and any script that
has no trap for it. A script's trap waits for its foreground command, so that command gets the signal too."
"""

from __future__ import annotations

import shutil
import signal
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress

import pytest

from tests.found.deployment_support import Deployment, deployment, until

pytestmark = pytest.mark.skipif(not shutil.which("bash"), reason="it needs bash")

SOLVER = """
import pathlib, signal, sys, time
stop, warned = [], pathlib.Path("warned")
if "TERM" in sys.argv:
    signal.signal(signal.SIGTERM, lambda *_: stop.append(True))
if "USR1" in sys.argv:
    signal.signal(signal.SIGUSR1, lambda *_: warned.touch())
pathlib.Path("ready").touch()
while not stop and not pathlib.Path("STOP").exists():
    time.sleep(0.01)
time.sleep(0.3)
pathlib.Path("scratch/saved").touch()
"""
FORTRAN = """
program solver
  logical :: found = .false.
  open(1, file='ready'); close(1)
  do while (.not. found)
    call sleep(1)
    inquire(file='STOP', exist=found)
  end do
  open(1, file='scratch/saved'); close(1)
end program
"""


@pytest.fixture
def site(tmp_path) -> Iterator[Deployment]:
    with deployment(tmp_path) as site:
        (site.home / "solver.py").write_text(SOLVER)
        (site.home / "scratch").mkdir()
        yield site


def start(site: Deployment, script: str):
    (site.home / "job.sh").write_text(script)
    words = ("run", "--dir", site.folder, "--shm-dir", site.shm, "--", "bash", "job.sh")
    job = site.start("run", "livesteer", *words, env={"PYTHON": sys.executable})
    until((site.home / "ready").exists, "the solver")
    return job


def happens(condition: Callable[[], bool]) -> bool:
    with suppress(TimeoutError):
        return until(condition, "it", 15)
    return False


@pytest.mark.parametrize("cleanup", ["trap 'rm -r scratch' EXIT", ""])
def test_a_trap_on_term_runs_beside_one_on_exit(site, cleanup):
    script = f"""
        {cleanup}
        trap 'cp scratch/saved copied; exit' TERM
        $PYTHON solver.py TERM
        touch finished
    """
    job = start(site, script)
    job.send_signal(signal.SIGINT)
    job.wait(90)
    assert [(site.home / name).exists() for name in ("copied", "finished")] == [True, False]


@pytest.mark.parametrize("cleanup", ["trap 'touch cleaned' EXIT", ""])
def test_a_warning_passes_a_script_whose_only_trap_is_on_exit(site, cleanup):
    job = start(site, f"{cleanup}\n$PYTHON solver.py TERM USR1 &\nwait\n")
    job.send_signal(signal.SIGUSR1)
    assert (happens((site.home / "warned").exists), job.poll()) == (True, None)


@pytest.mark.parametrize("ampersand", ["& wait", ""])
def test_a_solver_saves_before_a_trap_on_exit_copies_its_results(site, ampersand):
    job = start(site, f"trap 'cp scratch/saved copied; rm -r scratch' EXIT\n$PYTHON solver.py TERM {ampersand}\n")
    job.send_signal(signal.SIGINT)
    job.wait(90)
    assert (site.home / "copied").exists()


@pytest.mark.parametrize(
    "solver",
    [
        "mpiexec -n 2 $PYTHON solver.py",
        "$PYTHON solver.py",
        "./fortran",
    ],
)
def test_a_script_may_stop_its_background_solver_with_a_file(site, solver):
    """The solver sets no handler. Hydra and gfortran's library both catch SIGQUIT, which `&` had made them ignore."""
    if not shutil.which(needed := {"m": "mpiexec", ".": "gfortran"}.get(solver[0], "bash")):
        pytest.skip(f"it needs {needed}")
    if needed == "gfortran":
        (site.home / "solver.f90").write_text(FORTRAN)
        site.must("gfortran", "-o", "fortran", "solver.f90")
    job = start(site, f"trap 'touch STOP' TERM\n{solver} &\nwait; wait\n")
    job.send_signal(signal.SIGINT)
    job.wait(90)
    assert (site.home / "scratch/saved").exists()


@pytest.mark.skipif(not shutil.which("time"), reason="it needs GNU time")
@pytest.mark.parametrize("timer", ["command time -v", ""])
def test_ctrl_c_reaches_a_timed_solver_behind_a_trap(site, timer):
    """GNU time ignores SIGQUIT while it waits, as does any program inside `system()`."""
    job = start(site, f"trap 'touch cleaned' EXIT INT TERM\n{timer} $PYTHON solver.py TERM\n")
    job.send_signal(signal.SIGINT)
    assert happens((site.home / "scratch/saved").exists)


@pytest.mark.parametrize("first", ["", "trap 'echo done; touch cleaned' EXIT; exec > >(tee log)"])
@pytest.mark.parametrize("solver", ["$PYTHON solver.py TERM", "sh -c '$PYTHON solver.py TERM; touch next'"])
def test_ctrl_c_starts_no_next_stage(site, first, solver):
    job = start(site, f"{first}\n{solver}\ntouch next\n")
    job.send_signal(signal.SIGINT)
    assert job.wait(90) == 0
    assert [(site.home / name).exists() for name in ("scratch/saved", "next", "cleaned")] == [True, False, bool(first)]


@pytest.mark.parametrize("solver", ["$PYTHON solver.py TERM", "$PYTHON solver.py TERM & wait $!"])
def test_a_solver_that_fails_to_save_behind_a_script_is_no_success(site, solver):
    job = start(site, f"trap 'touch cleaned' EXIT\nrmdir scratch\n{solver}\nexit $?\n")
    job.send_signal(signal.SIGINT)
    assert job.wait(90) == 1


def test_a_script_that_reads_its_solvers_output_goes_on_reading(site):
    (site.home / "solver.py").write_text(SOLVER + "print('.' * 1_000_000)")
    job = start(site, "result=$($PYTHON solver.py TERM)\nexit $?\n")
    job.send_signal(signal.SIGINT)
    assert job.wait(90) == 0


def test_a_script_may_sleep_while_it_watches_its_solver(site):
    script = """
        set -e; trap 'touch STOP' TERM
        $PYTHON solver.py &
        while kill -0 $!; do sleep 1; done
        cp scratch/saved copied
    """
    job = start(site, script)
    job.send_signal(signal.SIGINT)
    assert (job.wait(90), (site.home / "copied").exists()) == (0, True)


@pytest.mark.parametrize(
    ("trap", "told"),
    [
        ("trap 'touch trapped' SIGUSR1", "trapped"),
        ("trap -- '\n  touch trapped # it is late\n' hup usr1", "trapped"),
        (f'save() {{ touch trapped; }}; trap "save $$" 1 {signal.SIGUSR1:d}', "trapped"),
        ("#SBATCH --signal=B:USR1@60\n# trap 'touch trapped' USR1\ntrap - USR1; trap 'kill -USR1 $!' HUP", "warned"),
    ],
)
def test_a_warning_goes_to_a_trap_of_its_own_beside_one_on_exit(site, trap, told):
    job = start(site, f"trap 'touch cleaned' EXIT\n{trap}\n$PYTHON solver.py TERM USR1 &\nwait; wait\n")
    job.send_signal(signal.SIGUSR1)
    assert (happens((site.home / told).exists), job.poll()) == (True, None)


def test_a_program_that_waits_for_a_script_sees_no_failure(site):
    driver = "import subprocess; subprocess.run('$PYTHON solver.py TERM; exit $?', shell=True, check=True)"
    (site.home / "driver.py").write_text(driver)
    job = start(site, "exec $PYTHON driver.py\n")
    job.send_signal(signal.SIGINT)
    assert job.wait(90) == 0
