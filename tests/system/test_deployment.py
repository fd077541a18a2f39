"""A real cluster's commands, with loopback addresses for its hosts."""

import json
import os
import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack

import psutil

import livesteer
from livesteer.launch import family
from livesteer.launch.process_list import started_at
from livesteer.log import read_script
from livesteer.model.cluster import load_cluster
from tests.support import ROOT, wait_until
from tests.support.system.deployment import in_a_slurm_job
from tests.system.support import CHURN, LIVESTEER, TIMEOUT_S, ps, running, wait_for_step


def certificate(folder, host):
    argv = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "1", "-subj", "/CN=gateway"]
    argv += ["-addext", f"subjectAltName=IP:{host}", "-keyout", "key.pem", "-out", "cert.pem"]
    subprocess.run(argv, cwd=folder, check=True, capture_output=True)
    return ["--tls-cert", folder / "cert.pem", "--tls-key", folder / "key.pem"]


def test_roles_run_from_copies_of_the_folder_under_supervision_and_tls(tmp_path, hosts):
    port, (gateway, station, _) = hosts
    tls, folder, copy = certificate(tmp_path, gateway), tmp_path / "run", tmp_path / "copy"
    init = ["--nodes", "a", "--gateway-hosts", gateway, "--station-hosts", station, "--port", str(port)]
    init += ["--dir", folder, "--shm-dir", tmp_path, "--ca", tmp_path / "cert.pem", "--own-cores"]
    subprocess.run([*LIVESTEER, "init", *init], check=True)
    shutil.copytree(folder, copy)
    env = os.environ | {"LIVESTEER_DIR": str(copy), "LIVESTEER_NODE": "a"}
    commands = {
        "saltmarsh": [sys.executable, "-m", "saltmarsh", "--ranks", 2, "--steps", 0, *CHURN],
        "agent": [*LIVESTEER, "agent"],
        "station": [*LIVESTEER, "station"],
        "gateway": [*LIVESTEER, "gateway", "--dir", folder, "--supervise", "--data", tmp_path / "disk", *tls],
    }
    with ExitStack() as stack:
        started = {
            name: stack.enter_context(running(argv, tmp_path / name, env=env)) for name, argv in commands.items()
        }
        with livesteer.connect(folder / "connection.json", timeout=180) as run:
            wait_for_step(run)
            ticket = run["water"].add("inflow", 3.0)
            killed = ps(folder)["gateway0"]["pid"]
            os.kill(killed, signal.SIGKILL)
            wait_for_step(run, ticket.wait().step)
            assert run["water"].min("inflow").value == 3
        last = ps(folder)["gateway0"]["pid"]
        assert last != killed and set(ps(copy)) == {"station0", "agent0", "rank0", "rank1"}
        assert list((tmp_path / "disk").rglob("*.sqlite")) and not list(folder.rglob("*.sqlite"))

        second = subprocess.run([*LIVESTEER, "station"], env=env, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert second.returncode == 1 and "already in use" in second.stderr and "Traceback" not in second.stderr
        assert ps(copy)["station0"]["pid"] == started["station"].pid
        second = subprocess.run([*LIVESTEER, "agent"], env=env, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert second.returncode == 2 and f"already running, as process {started['agent'].pid}" in second.stderr

        for name, process in started.items():
            process.terminate()
            assert process.wait(TIMEOUT_S) == 0
            assert "Traceback" not in (tmp_path / name).read_text()
        assert started_at(last) is None


def test_the_slurm_script_starts_no_simulation_that_could_not_be_steered(tmp_path, hosts):
    env = in_a_slurm_job(tmp_path, *hosts) | {"SLURM_JOB_ID": "1", "SLURM_JOB_NODELIST": "node-[1-2]"}
    argv = ["bash", ROOT / "examples" / "steered.sbatch", "touch", "started"]
    env |= {"BROKEN_NODE": "node-2", "READY_S": "10"}
    with running(argv, tmp_path / "job.out", env=env, cwd=tmp_path) as script:
        assert script.wait(2 * TIMEOUT_S) == 1
    assert "can't be steered" in (tmp_path / "job.out").read_text() and not (tmp_path / "started").exists()


def test_the_slurm_script_runs_and_resumes_a_job_with_a_stand_in_for_srun(tmp_path, hosts):
    env = in_a_slurm_job(tmp_path, *hosts)
    names = ["node-1", "node-2", "node-3"]
    model = ["saltmarsh", *CHURN, "--steps", 0, "--checkpoint-dir", "saved", "--pid-file", "ranks.json"]

    for job, (nodes, words) in enumerate([("[1-2]", []), ("[2-3]", ["--resume"])], start=1):
        env |= {"SLURM_JOB_ID": str(job), "SLURM_JOB_NODELIST": f"node-{nodes}"}
        argv = ["bash", ROOT / "examples" / "steered.sbatch", *model, *words]
        with running(argv, tmp_path / "job.out", env=env, cwd=tmp_path) as script:
            wait_until(lambda: "From elsewhere" in (tmp_path / "job.out").read_text() or script.poll() is not None)
            assert len(load_cluster(tmp_path / "run").stations) == 2
            with livesteer.connect(tmp_path / "run" / "connection.json", timeout=180) as run:
                wait_for_step(run)
                wait_for_step(run, run["water"].add("inflow", 1.0).wait().step)
                assert run["water"].min("inflow").value == job
                assert {node.name: node.ranks for node in run.status().nodes} == {names[job - 1]: [0], names[job]: [1]}
            pids = [process["pid"] for process in ps(tmp_path / "run").values()]
            for rank in json.loads((tmp_path / "ranks.json").read_text()):
                os.kill(rank["pid"], signal.SIGKILL)
            assert script.wait(TIMEOUT_S) != 0
        assert len(pids) == 7 and not any(map(started_at, pids))
        assert list((tmp_path / "shm").iterdir()) == []
        (log,) = tmp_path.glob("run/runs/*/gateway0/*.sqlite")  # whole by itself only if the gateway ended cleanly
        assert len(read_script(shutil.copy(log, tmp_path / f"copy{job}.sqlite")).entries) == job


def test_the_slurm_script_gives_a_lost_nodes_roles_and_ranks_to_a_spare(tmp_path, hosts):
    """The node is the first, so it has the gateway too."""
    env = in_a_slurm_job(tmp_path, *hosts) | {"SLURM_JOB_ID": "1", "SLURM_JOB_NODELIST": "node-[1-3]", "SPARES": "1"}
    model = ["saltmarsh", *CHURN, "--steps", 0, "--checkpoint-dir", "saved", "--checkpoint-every", 50, "--resume"]
    argv = ["bash", ROOT / "examples" / "steered.sbatch", *model]
    with running(argv, tmp_path / "job.out", env=env, cwd=tmp_path) as script:
        wait_until(lambda: "From elsewhere" in (tmp_path / "job.out").read_text() or script.poll() is not None)
        connection = json.loads((tmp_path / "run" / "connection.json").read_text())  # which can't be read again
        with livesteer.connect(connection, timeout=180) as run:
            wait_for_step(run)
            run["water"].add("inflow", 1.0).wait()
            job = psutil.Process(script.pid).children(recursive=True)
            on_node = [it for it in job if it.environ().get("SLURMD_NODENAME") == "node-1"]
            for number in (signal.SIGSTOP, signal.SIGKILL):
                family.send(on_node, number)
            wait_until(lambda: (status := run.status()).attempt == 2 and status.state == "running", 180.0)
            wait_for_step(run)
            assert run["water"].min("inflow").value == run["water"].max("inflow").value == 1
            assert {node.name: node.ranks for node in run.status().nodes} == {"node-3": [0], "node-2": [1]}
        os.kill(ps(tmp_path / "run")["rank0"]["pid"], signal.SIGTERM)
        assert script.wait(TIMEOUT_S) == 0
    assert "closing without the log" not in (tmp_path / "job.out").read_text()
