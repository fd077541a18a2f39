"""`livesteer demo` and `livesteer ps`, as a user runs them."""

import json
import os
import shutil
import signal
import stat
import subprocess
from collections import Counter
from pathlib import Path

import psutil
import pytest

from livesteer.launch.process_list import started_at
from livesteer.model.cluster import load_cluster
from tests.support import wait_until
from tests.support.cli.demo import demo, printed
from tests.system.support import CHURN, LIVESTEER, TIMEOUT_S, ps, saltmarsh, wait_for_step


def assert_all_ends(process, folder, number):
    descendants = [child.pid for child in psutil.Process(process.pid).children(recursive=True)]
    shm = Path(load_cluster(folder).shm_dir)
    assert list(shm.iterdir())
    os.killpg(process.pid, number)
    code = process.wait(TIMEOUT_S)
    if number == signal.SIGKILL:
        wait_until(lambda: not any(map(started_at, descendants)))
    else:
        assert code == 0 and "checksum" in json.loads(printed(folder).splitlines()[-1])
    assert not any(map(started_at, descendants)) and not shm.exists() and ps(folder) == {}


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL], ids=lambda number: number.name)
def test_the_demo_ends_all_that_it_started(tmp_path, number):
    folder = tmp_path / "a run"
    with demo(folder, "--ranks", 2, "--", *CHURN) as (process, run):
        wait_for_step(run)
        for name in ("agent0", "rank1"):
            os.kill(ps(folder)[name]["pid"], signal.SIGSTOP)
        assert_all_ends(process, folder, number)


def test_the_demo_restarts_the_dead_and_the_frozen(tmp_path):
    folder = tmp_path / "run"
    with demo(folder, "--nodes", 3, "--ranks", 4, "--cell-size", 2, "--", *CHURN) as (_, run):
        first = ps(folder)
        assert Counter(p["role"] for p in first.values()) == {"gateway": 1, "station": 2, "agent": 3, "rank": 4}
        assert first["rank3"]["node"] == first["agent2"]["node"] == "node2"
        assert stat.S_IMODE((folder / "connection.json").stat().st_mode) == 0o600
        connection = json.loads((folder / "connection.json").read_text())
        wait_until(lambda: f"livesteer console --dir {folder}" in printed(folder))
        assert connection["token"] not in printed(folder) and "#ticket=" not in printed(folder)
        wait_for_step(run)
        for name, process in first.items():
            loaded_numba = "llvmlite" in Path(f"/proc/{process['pid']}/maps").read_text()
            assert loaded_numba == (process["role"] == "rank"), name  # Saltmarsh's own solver

        os.kill(first["station1"]["pid"], signal.SIGSTOP)
        for name in ("gateway0", "station0", "agent1"):
            os.kill(first[name]["pid"], signal.SIGKILL)
            wait_until(lambda name=name: ps(folder).get(name, first[name]) != first[name])
        wait_for_step(run, run["water"].add("inflow", 1.0).wait().step)
        wait_until(lambda: ps(folder).get("station1", first["station1"]) != first["station1"])


@pytest.mark.parametrize("gateways", [1, 3])
def test_a_run_resumes_after_a_rank_is_killed_and_otherwise_starts_anew(tmp_path, gateways):
    folder = tmp_path / "run"
    with demo(folder, "--gateways", gateways, "--ranks", 2, "--", *CHURN, "--checkpoint-every", 20) as (process, run):
        assert Counter(p["role"] for p in ps(folder).values())["log"] == (3 if gateways > 1 else 0)
        first_id = run.run_id
        run["water"].add("inflow", 1.0).wait()
        wait_for_step(run, 45)
        run["water"].add("inflow", 2.0).wait()
        water = run["water"]
        os.kill(ps(folder)["rank1"]["pid"], signal.SIGKILL)
        wait_until(lambda: "--resume" in printed(folder))
        ticket = water.add("inflow", 4.0)
        process.terminate()
        assert process.wait(TIMEOUT_S) == 1

    with demo(folder, "--resume", "--ranks", 3) as (process, run):
        assert run.run_id == first_id and run.status().attempt == 2
        wait_for_step(run, run.outcome(ticket.index).step)
        assert run["water"].min("inflow").value == run["water"].max("inflow").value == 7
    *_, log, last = printed(folder).splitlines()
    summary, log = json.loads(last), Path(log.removeprefix("The command log is "))
    assert saltmarsh("--steps", summary["steps"], "--replay", log)["checksum"] == summary["checksum"]

    with demo(folder, "--ranks", 1, "--", *CHURN) as (_, run):
        assert run.run_id != first_id and run.history() == [] and log.exists()


def test_the_demo_ends_by_itself_after_its_duration(tmp_path):
    argv = [*LIVESTEER, "demo", "--ranks", "2", "--nodes", "3", "--duration", "0.5", "--", *CHURN]
    done = subprocess.run(argv, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, done.stderr
    assert json.loads(done.stdout.splitlines()[-1])["ranks"] == 2
    assert (tmp_path / "run" / "connection.json").exists()


@pytest.mark.parametrize(
    ("words", "cause"), [(["--", "--patches", "1"], "--patches must be between"), (["--gateways", "3"], "etcd-server")]
)
def test_a_demo_that_cannot_start_says_why(tmp_path, words, cause):
    argv, env = [*LIVESTEER, "demo", *words], os.environ | {"PATH": ""}
    done = subprocess.run(argv, cwd=tmp_path, env=env, capture_output=True, text=True, timeout=300)
    assert done.returncode != 0 and cause in done.stderr and "Traceback" not in done.stderr
    assert not (tmp_path / "run" / "connection.json").exists()


def test_a_run_can_be_resumed_after_mistakes_and_later_runs(tmp_path):
    def command(*words, status=0):
        done = subprocess.run([*LIVESTEER, *words], cwd=tmp_path, capture_output=True, text=True, timeout=300)
        assert done.returncode == status, done.stderr
        return load_cluster(tmp_path / "run").run_id

    brief = ["demo", "--ranks", "1", "--nodes", "1", "--duration", "0"]
    (tmp_path / "run" / "hosts").mkdir(parents=True)  # the user's own
    first = command(*brief, "--", *CHURN)
    command(*brief, "--resume", "--", "--misspelt", status=1)
    command(*brief, "--", "--misspelt", status=1)
    assert command("run", "--resume", "true") == command(*brief, "--resume") == first
    assert command("run", "true") == first
    assert command(*brief, "--", *CHURN) != first
    shutil.copy(tmp_path / "run" / "runs" / first / "local.json", tmp_path / "run")
    assert command(*brief, "--resume") == first
