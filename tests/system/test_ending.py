"""The solver ends first and steering last, whatever stands between them, and the exit status is true."""

import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack, contextmanager, suppress

import psutil
import pytest

import livesteer
from livesteer.launch.process_list import live_pid
from livesteer.log import read_script
from livesteer.model.cluster import load_cluster
from tests.support import SOLVERS, wait_until
from tests.system.support import LIVESTEER, TIMEOUT_S, ps, running

PYTHON = shlex.quote(sys.executable)


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    shutil.copy(SOLVERS / "ways_to_end.py", tmp_path / "solver.py")
    monkeypatch.chdir(tmp_path)


def wait_for_steps(folder):
    wait_until((folder / "connection.json").exists)
    with livesteer.connect(folder, timeout=TIMEOUT_S) as run:
        first = wait_until(lambda: run.status().step)
        wait_until(lambda: (run.status().step or 0) > first + 3)


@contextmanager
def steered(home, *words, **options):
    with running([*LIVESTEER, "run", *words], home / "out", **options) as process:
        wait_for_steps(home / "run")
        yield process


@pytest.mark.parametrize("ranks", [1, 2])
def test_signals_reach_a_solver_with_workers_and_it_is_waited_for(tmp_path, ranks):
    (tmp_path / "busy").touch()
    script = f"exec {PYTHON} solver.py workers < /dev/null"
    with steered(tmp_path, "--ranks", ranks, "--", "bash", "-c", script) as process:
        process.send_signal(signal.SIGUSR1)
        wait_until(lambda: len(list(tmp_path.glob("warned?"))) == ranks)
        process.terminate()
        wait_until(lambda: "Waiting for the simulation" in (tmp_path / "out").read_text() or process.poll() is not None)
        assert process.poll() is None
        (tmp_path / "busy").unlink()
        assert process.wait(TIMEOUT_S) == 0 and len(list(tmp_path.glob("state?"))) == ranks


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_solver_that_handles_no_signal_ends_as_asked(tmp_path, ranks):
    with steered(tmp_path, "--ranks", ranks, "--", sys.executable, "solver.py", "deaf") as process:
        family = psutil.Process(process.pid).children(recursive=True)
        process.terminate()
        assert process.wait(TIMEOUT_S) == 128 + signal.SIGTERM
        assert not psutil.wait_procs(family, TIMEOUT_S)[1]


def test_a_closed_output_does_not_cut_the_last_checkpoint_short(tmp_path):
    (tmp_path / "busy").touch()
    argv = [*LIVESTEER, "run", "--", sys.executable, "solver.py"]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        try:
            assert any(line.startswith(b"step") for line in process.stdout)
            process.stdout.close()
            process.terminate()
            wait_until((tmp_path / "saving").exists)
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(7)
        finally:
            (tmp_path / "busy").unlink()
        assert process.wait(TIMEOUT_S) == 0 and (tmp_path / "state0").exists()


def test_a_full_disk_under_the_runs_folder_does_not_end_the_solver(tmp_path):
    brief = [*LIVESTEER, "run", "--", sys.executable, "solver.py", "brief"]
    subprocess.run(brief, check=True, capture_output=True)
    (output,) = tmp_path.glob("run/runs/*/output/simulation.log")
    output.unlink()
    output.symlink_to("/dev/full")
    (tmp_path / "run" / "connection.json").unlink()
    with steered(tmp_path, "--resume", "--", sys.executable, "solver.py") as process:
        wait_until(lambda: "step 30 " in (tmp_path / "out").read_text())
        process.terminate()
        assert process.wait(TIMEOUT_S) == 0


@pytest.mark.parametrize("role", ["gateway0", "agent0"])
def test_a_killed_supervisor_is_replaced_and_the_solver_runs_on(tmp_path, role):
    with steered(tmp_path, "--", sys.executable, "solver.py") as process:
        before = ps(tmp_path / "run")
        psutil.Process(before[role]["pid"]).parent().kill()
        wait_until(lambda: process.poll() is not None or ps(tmp_path / "run").get(role, before[role]) != before[role])
        assert process.poll() is None and ps(tmp_path / "run")["rank0"] == before["rank0"]
        with livesteer.connect(tmp_path / "run", timeout=TIMEOUT_S) as run:
            run["knobs"].set(gain=2.0).wait()
        process.terminate()
        assert process.wait(TIMEOUT_S) == 0 and (tmp_path / "state0").read_text() == "2.0"


@pytest.mark.parametrize(("words", "status"), [(["143"], 143), (["143", "fail"], 1)])
def test_one_ranks_status_does_not_hide_anothers_failure(tmp_path, words, status):
    with steered(tmp_path, "--ranks", 2, "--", sys.executable, "solver.py", *words) as process:
        process.terminate()
        assert process.wait(TIMEOUT_S) == status


def test_a_program_whose_path_looks_like_a_variable_is_run(tmp_path):
    (program := tmp_path / "dt=0.1").write_text("#!/bin/sh\necho ran >> count\n")
    program.chmod(0o700)
    subprocess.run([*LIVESTEER, "run", "--ranks", "2", "--", program], check=True, capture_output=True)
    assert (tmp_path / "count").read_text() == "ran\nran\n"


def test_the_solver_keeps_the_users_thread_counts(tmp_path):
    env = {name: value for name, value in os.environ.items() if "THREADS" not in name} | {"OMP_NUM_THREADS": "3"}
    subprocess.run([*LIVESTEER, "run", "--", sys.executable, "solver.py", "brief"], env=env, check=True)
    assert (tmp_path / "env0").read_text() == "3 -"


def test_in_a_schedulers_job_the_ranks_are_started_here(tmp_path):
    """The scheduler would start them out of reach of its own warnings, and perhaps on another machine."""
    (srun := tmp_path / "srun").write_text("#!/bin/sh\ntouch used-srun; kill $PPID\n")
    srun.chmod(0o700)
    job = {"SLURM_JOBID": "1", "SLURM_NODELIST": "localhost", "SLURM_NNODES": "1", "SLURM_TASKS_PER_NODE": "2"}
    env = os.environ | job | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    argv = [*LIVESTEER, "run", "--ranks", "2", "--", sys.executable, "solver.py", "brief"]
    subprocess.run(argv, env=env, timeout=TIMEOUT_S)
    assert not (tmp_path / "used-srun").exists() and len(list(tmp_path.glob("state?"))) == 2


def test_reading_an_earlier_runs_history_does_not_make_it_the_one_to_resume(tmp_path):
    def start(*words):
        subprocess.run([*LIVESTEER, "run", *words], check=True, capture_output=True)
        return load_cluster(tmp_path / "run").run_id

    first, last = (start("--", sys.executable, "solver.py", "brief") for _ in range(2))
    start("--run", first, "--", "true")
    assert start("--resume", "--", sys.executable, "solver.py", "brief") == last


@contextmanager
def supervised(home, hosts, *roles):
    (home / "shm").mkdir()
    init = [
        "init",
        "--gateway-hosts",
        hosts[1][0],
        "--station-hosts",
        hosts[1][0],
        "--port",
        str(hosts[0]),
        "--shm-dir",
        home / "shm",
    ]
    subprocess.run([*LIVESTEER, *init], check=True, capture_output=True)
    with ExitStack() as stack:
        yield [stack.enter_context(running([*LIVESTEER, role, "--supervise"], home / role)) for role in roles]


def signal_family(process, number):
    for member in [psutil.Process(process.pid), *psutil.Process(process.pid).children(recursive=True)]:
        with suppress(psutil.NoSuchProcess):
            member.send_signal(number)


@pytest.mark.parametrize("gateway_killed", ["never", "just before", "just after"])
def test_when_a_whole_job_is_signalled_the_roles_outlast_the_solver(tmp_path, hosts, gateway_killed):
    env = os.environ | {"LIVESTEER_DIR": str(tmp_path / "run")}
    with (
        supervised(tmp_path, hosts, "gateway", "station", "agent") as roles,
        running([sys.executable, "solver.py"], tmp_path / "out", env=env) as solver,
    ):
        wait_for_steps(tmp_path / "run")
        (tmp_path / "long-step").touch()
        wait_until((tmp_path / "held").exists)
        with livesteer.connect(tmp_path / "run", timeout=TIMEOUT_S) as run:
            run["knobs"].set(gain=3.0)
        gateway = live_pid(tmp_path / "run", "gateway0")
        if gateway_killed == "just before":
            os.kill(gateway, signal.SIGKILL)
        for process in (*roles, solver):
            signal_family(process, signal.SIGTERM)
        if gateway_killed == "just after":
            wait_until(lambda: "until the sim" in (tmp_path / "gateway").read_text())
            os.kill(gateway, signal.SIGKILL)
        for name in ("gateway", "station", "agent"):
            wait_until(lambda name=name: any(it in (tmp_path / name).read_text() for it in ("until the sim", "ended")))
        (tmp_path / "long-step").unlink()
        assert [process.wait(TIMEOUT_S) for process in (solver, *roles)] == [0] * 4
    (log,) = tmp_path.glob("run/runs/*/gateway0/*.sqlite")
    assert (tmp_path / "state0").read_text() == "3.0" and len(read_script(log).entries) == 1


def test_a_supervisor_outlasts_a_folder_that_is_away_for_a_moment(tmp_path, hosts):
    with supervised(tmp_path, hosts, "agent") as (supervisor,):
        wait_until(lambda: "serving node" in (tmp_path / "agent").read_text())
        settings = json.loads((file := tmp_path / "run" / "cluster.json").read_text())
        file.unlink()
        os.kill(live_pid(tmp_path / "run", "agent0"), signal.SIGKILL)
        wait_until(lambda: "cannot read" in (tmp_path / "agent").read_text())
        (draft := tmp_path / "draft").write_text(json.dumps(settings))
        draft.rename(file)
        wait_until(lambda: (tmp_path / "agent").read_text().count("serving node") == 2 or supervisor.poll())
        assert supervisor.poll() is None


def test_a_budget_given_at_a_resume_replaces_a_clients_until_the_next(tmp_path):
    def budget(*options, then=None):
        (tmp_path / "run" / "connection.json").unlink(missing_ok=True)
        with steered(tmp_path, *options, "--", sys.executable, "solver.py"), livesteer.connect(tmp_path / "run") as run:
            found = run.status().budget
            if then:
                run.set_budget(then)
            return found

    assert [budget(then=0.5), budget("--resume"), budget("--resume", "--budget", 0.05)] == [0.05, 0.5, 0.05]
    assert [budget("--resume", then=0.2), budget("--resume")] == [0.05, 0.2]
