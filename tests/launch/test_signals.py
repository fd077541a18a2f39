"""`livesteer run` signals each rank once, waits, and exits with the ranks' status."""

from __future__ import annotations

import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator

import psutil
import pytest

from livesteer.launch import LocalCluster, family
from tests.launch.programs.saver import LINES
from tests.launch.support import SAVED, SAVER, STRAY_S, Job, job_in, signal_all
from tests.support import SOLVERS
from tests.support.deployment import until

WAITS = "import subprocess, sys; sys.exit(subprocess.call(sys.argv[1:]))"

# Each row is the words before the solver, the solver's own, and the number of ranks.
STARTS = {
    "alone": (["--"], [], 1),
    "before it has attached": (["--"], ["unattached"], 1),
    "with forked workers": (["--"], ["workers"], 1),
    "with its handler dropped": (["--"], ["ignore"], 1),
    "after exec": (["--", "bash", "-c", 'ulimit -c 0; exec "$@"', "job"], [], 1),
    "on two ranks": (["--ranks", 2, "--"], ["mpi"], 2),
    "forking its other rank, as a stated launcher": (["--"], ["forks"], 2),
    "on two ranks that haven't attached": (["--ranks", 2, "--"], ["mpi", "unattached"], 2),
}
BEHIND_OTHERS = {
    "under the user's mpiexec": (["--", "mpiexec", "-n", 2], ["mpi"], 2),
    "under flock": (["--", "flock", "lock"], [], 1),
    "under time": (["--", "time", "-p"], [], 1),
    "under a stated launcher": (["--", sys.executable, "-c", WAITS], [], 1),
}


@pytest.fixture
def job(tmp_path) -> Iterator[Job]:
    with job_in(tmp_path) as job:
        yield job


def start(job: Job, way: str, *words: object) -> tuple[subprocess.Popen[bytes], int]:
    before, own, ranks = (STARTS | BEHIND_OTHERS)[way]
    if way in BEHIND_OTHERS and not shutil.which(before[1]):
        pytest.skip(f"it needs {before[1]}")
    stated = os.path.basename(sys.executable) if "stated" in way else ""
    launcher = job.run(*before, *SAVER, *own, *words, LIVESTEER_LAUNCHERS=stated)
    job.wait_for("ready", ranks)
    return launcher, ranks


@pytest.mark.parametrize(
    ("way", "whole_job"),
    # A scheduler would end the workers and the wrappers too, with or without Livesteer.
    [*((way, False) for way in STARTS | BEHIND_OTHERS), *((way, True) for way in STARTS if "workers" not in way)],
)
def test_each_rank_is_told_once_and_gives_the_status(job, way, whole_job):
    launcher, ranks = start(job, way, 7)
    signal_all(launcher, signal.SIGTERM) if whole_job else launcher.send_signal(signal.SIGINT)
    job.wait_for("TERM", ranks)
    launcher.terminate()
    job.release()
    assert (launcher.wait(90), sorted(job.events())) == (7, sorted(SAVED * ranks))


@pytest.mark.parametrize("way", ["alone", "on two ranks"])
def test_each_warning_comes_once_whoever_it_was_sent_to(job, way):
    launcher, ranks = start(job, way)
    for sent, whole_job in enumerate([True, False, True], 1):
        signal_all(launcher, signal.SIGUSR2) if whole_job else launcher.send_signal(signal.SIGUSR2)
        job.wait_for("USR2", sent * ranks)
        time.sleep(STRAY_S)
        assert job.events().count("USR2") == sent * ranks
    launcher.terminate()
    job.release()
    assert (launcher.wait(90), job.events().count("TERM")) == (0, ranks)


@pytest.mark.parametrize(("statuses", "status"), [((1, 2), 1), ((143, 2), 2), ((0, 143), 143), ((0, 0), 0)])
def test_one_ranks_status_neither_hides_anothers_nor_cuts_its_save_short(job, statuses, status):
    launcher, _ = start(job, "on two ranks", "in-turn", *statuses)
    launcher.terminate()
    job.wait_for("TERM", 2)
    for rank in range(2):
        (job.home / f"release{rank}").touch()
        job.wait_for("saved", rank + 1)
    # MPI_Finalize makes ranks end together, so either failure may be the first.
    assert launcher.wait(90) in ({1, 2} if statuses == (1, 2) else {status})


@pytest.mark.parametrize("way", ["alone", "on two ranks", "under the user's mpiexec"])
def test_a_solver_that_dies_of_the_signal_has_not_succeeded_or_crashed(job, way):
    launcher, _ = start(job, way, "deaf")
    launcher.terminate()
    assert launcher.wait(90) == 128 + signal.SIGTERM
    assert "Error" not in job.site.output("run") and "BAD TERMINATION" not in job.site.output("run")


def test_a_rank_saves_though_a_scheduler_has_ended_its_wrapper(job):
    launcher, _ = start(job, "under flock", "ignore")
    signal_all(launcher, signal.SIGTERM)
    time.sleep(STRAY_S)
    job.release()
    assert (launcher.wait(90), job.events()) == (128 + signal.SIGTERM, SAVED)


def test_a_solver_that_is_signalled_by_name_is_told_once(job):
    launcher, _ = start(job, "alone")
    for process in [psutil.Process(launcher.pid), *job.seen]:
        if process.is_running() and SAVER[1] in process.cmdline():
            process.terminate()
    job.release()
    assert (launcher.wait(90), job.events()) == (0, SAVED)


def test_what_a_solver_leaves_behind_is_told_once_it_has_ended(job):
    script = f"{' '.join(SAVER)} unattached & until [ -s events ]; do sleep 0.1; done"
    launcher = job.run("--", "bash", "-c", script)
    job.wait_for("TERM")
    job.release()
    assert (launcher.wait(90), job.events()) == (0, SAVED)
    assert "never called `attach`" in job.site.output("run")


@pytest.mark.parametrize(
    ("words", "cure"),
    [
        (["--", "timeout", "1h"], "timeout stands between"),
        (["--ranks", 2, "--", "sh", "-c", '"$@" mpi; date', "job"], "sh stands between"),
        (["--", "sh", "-c", '("$@" &); sleep 600', "job"], "has left the solver behind"),
        (["--ranks", 2, "--"], "separate copies"),
        (["--", "mpiexec", "-n", 2], "separate copies"),
    ],
)
def test_a_wrong_start_ends_the_job_with_the_cure(job, words, cure):
    (job.home / "release").touch()
    assert job.run(*words, *SAVER, LIVESTEER_LAUNCHERS="sh,timeout").wait(90) == 2
    assert cure in job.site.output("run")


def test_the_solver_has_the_input_and_the_output_to_itself(job):
    program = "import sys; print(sys.stdin.read().upper(), end=''); print('aside', file=sys.stderr)"
    argv = ["livesteer", "run", "--shm-dir", job.site.shm, "--", sys.executable, "-c", program]
    done = subprocess.run(argv, input="deck\n", capture_output=True, text=True, cwd=job.home, check=True)
    assert done.stdout == "DECK\n" and "aside" in done.stderr


def test_a_consumer_gets_all_that_the_solver_saves(job):
    script = f"livesteer run --shm-dir {job.site.shm} -- {' '.join(SAVER)} | gzip > state.gz"
    outer = job.site.start("job", "bash", "-c", script)
    job.wait_for("ready")
    next(it for it in psutil.Process(outer.pid).children() if it.name() != "gzip").terminate()
    job.release()
    outer.wait(90)
    assert job.site.must("zcat", "state.gz") == "state\n" * LINES


@pytest.mark.parametrize("megabytes", [100, 10])
def test_a_slow_reader_gets_all_of_the_output(job, megabytes):
    """The reader starts when the solver has written everything."""
    program = f"for _ in range({megabytes}): print('@' * 999_999)\nopen('written', 'w')"
    (job.home / "writer.py").write_text(program)
    run = f'livesteer run --dir run --shm-dir "{job.site.shm}" -- "{sys.executable}" writer.py'
    reader = "until [ -e written ]; do sleep 0.1; done; sleep 3; tr -cd @ | wc -c"
    assert int(job.site.must("sh", "-c", f"{run} 2> errors | ({reader})")) == megabytes * 999_999


def test_a_killed_launchers_solver_is_told_once(job):
    launcher, _ = start(job, "alone")
    launcher.kill()
    until(lambda: not any(it.is_running() and it.status() != psutil.STATUS_ZOMBIE for it in job.seen), "the end")
    assert job.events() == ["ready", "TERM"]


def test_no_rank_is_told_so_late_that_it_is_already_exiting(tmp_path, monkeypatch):
    """Python drops its handlers before mpi4py finalizes, and mpiexec kills a job whose rank dies in between."""
    with LocalCluster(tmp_path / "run", nodes=1, ranks=2, saltmarsh=None) as cluster:
        cluster.start_command([sys.executable, SOLVERS / "stops_with_any.py", tmp_path], ranks=2)
        until(lambda: len(list(tmp_path.glob("ready*"))) == 2, "the ranks")
        ancestors = family.ancestors
        monkeypatch.setattr(family, "ancestors", lambda rank: time.sleep(1.5) or ancestors(rank))
        cluster.signal_simulation(signal.SIGTERM)
        (tmp_path / "release").touch()
        cluster.wait_simulation()
        assert cluster.exit_code() == 0
