"""Shared memory is emptied under a running job, as systemd's RemoveIPC does at the user's last logout."""

from __future__ import annotations

import json
import os
import shutil
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import livesteer
from livesteer.frames.folder import NodeFolder
from livesteer.launch.claims import Claims
from tests.support import SOLVERS, wait_until
from tests.support.deployment import SOLVER, deployment, until


def test_objects_are_listed_though_shared_memory_was_emptied_just_before_the_first_step(tmp_path):
    """The agent is stopped, so that it can't make the folder again in time."""
    with deployment(tmp_path) as site:
        site.init()
        *_, agent = site.roles()
        site.start("solver", sys.executable, SOLVERS / "one_step.py", env={"LIVESTEER_DIR": str(site.folder)})
        until(lambda: "/board-" in Path(f"/proc/{agent.pid}/maps").read_text(), "the agent to find the rank")
        agent.send_signal(signal.SIGSTOP)
        for folder in site.shm.iterdir():
            shutil.rmtree(folder, ignore_errors=True)
        (site.home / "go").touch()
        until((site.home / "stepped").exists, "the step")
        agent.send_signal(signal.SIGCONT)
        with site.connect() as run:
            assert list(run.objects()) == ["gate"]


@pytest.mark.parametrize("emptied", ["during the scatter", "before the scatter"])
def test_a_scatter_applies_though_shared_memory_is_emptied(tmp_path, emptied):
    """The stopped solver stands for a long step."""

    def empty() -> None:
        (folder,) = [it for it in site.shm.iterdir() if (it / "mailbox").exists()]
        shutil.rmtree(folder, ignore_errors=True)
        until((folder / "timers").exists, "the agent to make its folder again")

    with deployment(tmp_path) as site:
        site.init()
        site.roles()
        solver = site.solver()
        with site.connect() as run:
            solver.send_signal(signal.SIGSTOP)
            if emptied == "before the scatter":
                empty()
            run["plate"].scatter("heat", np.arange(256.0 * 256).reshape(256, 256))
            until(lambda: list(site.shm.glob("*/blob-" + "[0-9a-f]" * 64)), "the agent to fetch the array")
            if emptied == "during the scatter":
                empty()
            solver.send_signal(signal.SIGCONT)

            later, status = run["tally"].command("note", number=1), None
            with suppress(livesteer.Unavailable):
                status = later.wait(30).status
            assert status == "applied", f"commands have stopped, with these problems: {run.status().problems}"
            assert run["plate"].max("heat").value == 256 * 256 - 1


@pytest.mark.parametrize("then", ["a scatter", "the agent dies"])
@pytest.mark.parametrize("removed", ["everything", "only the node's folder"])
def test_a_local_run_outlasts_a_logout(tmp_path, removed, then):
    """As after `nohup livesteer run ... &`. systemd removes folders too."""
    with deployment(tmp_path) as site:
        job = site.start("run", "livesteer", "run", "--dir", site.folder, "--", *SOLVER)
        until((site.folder / "connection.json").exists, "the run to start")
        with site.connect() as run:
            own = Path(json.loads((site.folder / "cluster.json").read_text())["shm_dir"])
            (node,) = [it for it in own.iterdir() if (it / "mailbox").exists()]
            shutil.rmtree(own if removed == "everything" else node, ignore_errors=True)
            time.sleep(2)
            if then == "a scatter":
                run["plate"].scatter("heat", np.arange(256.0 * 256).reshape(256, 256))
            else:
                processes = json.loads(site.must("livesteer", "ps", "--dir", site.folder, "--json"))
                os.kill(next(it["pid"] for it in processes if it["role"] == "agent"), signal.SIGKILL)

            try:
                status = run["tally"].command("note", number=1).wait(20).status
            except livesteer.Unavailable as error:
                status = str(error)
        site.end(job)
        assert status == "applied"


def test_another_local_run_leaves_a_folder_that_was_made_again(tmp_path):
    with Claims() as first, Claims() as second:
        own = first.shared_memory(tmp_path)
        own.rmdir()
        node = NodeFolder(own / "node")
        os.utime(own, (0, 0))
        second.shared_memory(tmp_path)
        assert node.path.exists()
        node.leave()


@pytest.mark.parametrize("nodes", [1, 2])
def test_the_last_step_can_be_read_and_the_run_goes_on(start_cluster, nodes):
    """Shared memory is emptied, as at a logout, while the ranks hang. Then their agent and gateway restart."""
    cluster = start_cluster(nodes=nodes, ranks=2, mpi=True, command=[sys.executable, SOLVERS / "hanging_ranks.py"])
    with cluster.connect(timeout=60) as run:
        water = run["water"]

        def whole(**options):
            try:
                return water.min("step", timeout=2, **options)
            except livesteer.SteeringError:
                return None

        wait_until(lambda: run.status().step > 20)
        (cluster.folder / "hang").touch()
        wait_until(lambda: run.status().state == "stalled")
        cluster.hold("agent0")
        shutil.rmtree(cluster.cluster.node_dir("node0"))
        cluster.kill("gateway0")
        cluster.release("agent0")
        kept = wait_until(lambda: whole(last_kept=True), 30)
        assert kept.value == kept.step
        (cluster.folder / "hang").unlink()
        assert water.add("step", 0).wait().step > kept.step
        wait_until(whole)
    assert "Traceback" not in cluster.output("agent0")
