"""`livesteer run` with a user's own code: signals, crashes, mistakes, and where its ranks say that they are."""

import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import contextmanager

import psutil
import pytest

import livesteer
from livesteer.model.cluster import load_cluster
from tests.log.members import free_ports
from tests.support import SOLVERS, wait_until
from tests.system.support import LIVESTEER, TIMEOUT_S, ps, running


def command(folder, *options):
    shutil.copy(SOLVERS / "signalled.py", folder / "solver.py")
    return [*LIVESTEER, "run", *options, "--", sys.executable, "solver.py"]


@contextmanager
def steered(folder, *options):
    with running(command(folder, *options), folder / "out", cwd=folder) as process:
        wait_until(lambda: (folder / "run" / "connection.json").exists() or process.poll() is not None)
        with livesteer.connect(folder / "run", timeout=TIMEOUT_S) as run:
            assert run["m"].sum("f").value == 16
            yield process, run


def test_warnings_reach_every_rank_and_a_slow_last_checkpoint_is_waited_for(tmp_path):
    (tmp_path / "busy").touch()
    with steered(tmp_path, "--ranks", "2", "--nodes", "2") as (process, run):
        before = ps(tmp_path / "run")
        assert [before[f"rank{rank}"]["node"] for rank in range(2)] == ["node0", "node1"]
        steering = [it for it in psutil.Process(process.pid).children() if "supervisor" in " ".join(it.cmdline())]
        steering += [psutil.Process(it["pid"]) for it in before.values() if it["role"] != "rank"]
        for number in (signal.SIGUSR1, signal.SIGUSR2):
            for it in (process, *steering):  # as a scheduler signals a whole job
                it.send_signal(number)
            wait_until(lambda number=number: len(list(tmp_path.glob(f"got-*-{number.value}"))) == 2)
        assert run["m"].add("f", 1.0).wait().status == "applied" and ps(tmp_path / "run") == before

        for it in (process, *steering[:2]):
            it.terminate()
        wait_until(lambda: "Waiting for the simulation" in (tmp_path / "out").read_text())
        (tmp_path / "busy").unlink()
        assert process.wait(TIMEOUT_S) == 0 and (tmp_path / "state").exists()


def test_a_second_ctrl_c_kills_the_solver_and_is_no_success(tmp_path):
    (tmp_path / "busy").touch()
    with steered(tmp_path) as (process, _):
        process.send_signal(signal.SIGINT)
        time.sleep(1.5)
        process.send_signal(signal.SIGINT)
        assert process.wait(TIMEOUT_S) == 128 + signal.SIGKILL and not (tmp_path / "state").exists()


def test_a_crashed_run_stays_to_be_inspected(tmp_path):
    with steered(tmp_path, "--stay") as (process, run):
        os.kill(ps(tmp_path / "run")["rank0"]["pid"], signal.SIGKILL)
        wait_until(lambda: "has failed" in (tmp_path / "out").read_text())
        with livesteer.connect(tmp_path / "run", timeout=TIMEOUT_S) as late:
            reply = late["m"].sum("f")
        assert reply.value == 16 and 0 < reply.step <= run.status().step
        assert "rank0" not in ps(tmp_path / "run")
        process.terminate()
        assert process.wait(TIMEOUT_S) == 128 + signal.SIGKILL


def test_forgetting_to_resume_does_not_lose_the_run(tmp_path):
    def start(*options):
        done = subprocess.run([*command(tmp_path, *options), "brief"], cwd=tmp_path, capture_output=True, text=True)
        return done.returncode, load_cluster(tmp_path / "run").run_id

    _, first = start()
    assert [start(), start("--resume")] == [(1, first), (0, first)]
    (tmp_path / "state").rename(tmp_path / "aside")
    assert start()[1] != first
    (tmp_path / "aside").rename(tmp_path / "state")
    assert start("--run", first) == (0, first)


def test_one_process_attaches_again_only_once_it_has_given_the_run_up(start_cluster):
    cluster = start_cluster(nodes=2, ranks=1, saltmarsh=None)
    place = {"folder": cluster.folder, "node": "node0"}
    with cluster.connect() as run:
        wait_until(cluster.cluster.node_dir("node1").exists)
        wait_until(cluster.cluster.node_dir("node0").exists)
        with pytest.raises(livesteer.UsageError, match="'a1b2c3', which is not among"):
            livesteer.attach(**place | {"node": "a1b2c3"})
        with pytest.raises(ZeroDivisionError), livesteer.attach(**place) as first:
            first.apply(1)
            first.publish(1, 0.0)
            wait_until(lambda: run.status().step)
            with pytest.raises(livesteer.UsageError, match="still running"):
                livesteer.attach(**place)
            raise ZeroDivisionError
    with livesteer.attach(**place) as second:
        assert (first.attempt, second.attempt) == (1, 2)


def test_of_agents_that_start_at_once_one_serves_the_node(tmp_path):
    (shm := tmp_path / "shm").mkdir()
    subprocess.run([*LIVESTEER, "init", "--shm-dir", shm], cwd=tmp_path, check=True, capture_output=True)
    (tmp_path / "run" / "processes").touch()  # so that none can see the others listed
    agents = [subprocess.Popen([*LIVESTEER, "agent"], cwd=tmp_path, stderr=subprocess.DEVNULL) for _ in range(3)]
    try:
        wait_until(lambda: [agent.poll() for agent in agents].count(2) == 2)
    finally:
        for agent in agents:
            agent.terminate()
    assert sorted(agent.wait(TIMEOUT_S) for agent in agents)[1:] == [2, 2]


def test_a_run_moves_to_other_hosts_only_once_its_gateway_is_gone(tmp_path):
    def init(*options):
        ports = ["--port", str(free_ports(1)[0])]
        return subprocess.run([*LIVESTEER, "init", *ports, *options], cwd=tmp_path, capture_output=True, text=True)

    init()
    first = load_cluster(tmp_path / "run")
    with running([*LIVESTEER, "gateway"], tmp_path / "out", cwd=tmp_path) as gateway:
        wait_until(lambda: "serving clients" in (tmp_path / "out").read_text())
        assert "still running" in init("--resume").stderr and load_cluster(tmp_path / "run") == first
        gateway.kill()
    assert init("--resume").returncode == 0 and load_cluster(tmp_path / "run").gateways != first.gateways
