"""Under MPI, a track that is defined before the solver's first checkpoint."""

from __future__ import annotations

import shutil
import signal
import subprocess
from contextlib import suppress

import psutil
import pytest

import livesteer
from livesteer.launch import branching
from livesteer.launch.collecting import wait_until_saved
from livesteer.log.branch import Wish
from livesteer.model.cluster import load_cluster
from tests.support import wait_until
from tests.support.basin import basin, cluster_of, shell
from tests.system.support import LIVESTEER


@pytest.mark.parametrize(("savers", "first_together"), [([0], False), ([1], False), ([0, 1], False), ([0], True)])
def test_it_never_ends_the_run_and_is_saved_if_all_ranks_save(tmp_path, savers, first_together):
    with (
        cluster_of(tmp_path, savers=savers, first_together=first_together) as cluster,
        cluster.connect(timeout=60) as run,
    ):
        run.set_budget(1.0)
        wait_until(lambda: (run.status().step or 0) > 300)
        first = run["water"].track("low", "level", how="min", shape=(4, 4)).wait().step
        run.schedule("sea", "set", {"gates": 2}, at_time=1e9).wait()  # For this, ranks send other messages.
        (tmp_path / "save").touch()
        wait_until(lambda: len(list(tmp_path.glob("saved*"))) > 3)
        assert run["water"].tracked("low").steps_missed == 0
        ended = cluster.end_simulation()["steps"]
        saved = min([int(it.name.removeprefix("saved")) for it in tmp_path.glob("saved*")])
        cluster.start_command(basin(tmp_path, resume=f"saved{saved}", savers=savers), ranks=2)
        wait_until(lambda: (run.status().step or 0) > ended)
        reply = run["water"].tracked("low")  # If only one rank has saved, the gateway's copy makes that good.
        assert (set(reply.value.flat), reply.steps_missed) == ({first}, 0)


@pytest.mark.parametrize("way", ["branch", "backup"])
def test_it_outlives_the_folder_that_held_its_shares(tmp_path, way):
    with cluster_of(tmp_path, savers=[0, 1]) as cluster, cluster.connect(timeout=60) as run:
        run.set_budget(1.0)
        wait_until(lambda: (run.status().step or 0) > 300)
        first = run["water"].track("low", "level", how="min", shape=(4, 4)).wait().step
        (tmp_path / "save").touch()
        saved = wait_until(lambda: next(tmp_path.glob("saved*"), None))
        cluster.end_simulation()
    new = tmp_path / "new"
    if way == "branch":
        subprocess.run([*LIVESTEER, "branch", new, "--dir", cluster.folder, "--checkpoint", saved], check=True)
    else:
        assert shell(cluster, "backup", tmp_path / "backup").returncode == 0
        (cluster.folder / "cluster.json").unlink()  # or the restore would take from there what the backup lacks
        hosts = ["--nodes", "localhost", "--gateway-hosts", "localhost"]
        subprocess.run(
            [*LIVESTEER, "init", "--dir", new, *hosts, "--resume", "--from", tmp_path / "backup"], check=True
        )
    old, copied = (
        {(it.parent.name, it.name): it.read_bytes() for it in folder.glob("runs/*/shares/*/*")}
        for folder in (cluster.folder, new)
    )
    assert len(old) >= 2 and copied == old
    if way == "branch":
        shutil.rmtree(cluster.folder)
        with subprocess.Popen([*LIVESTEER, "run", "--dir", new, "--", *basin(tmp_path, resume=saved.name)]) as job:
            try:
                wait_until(lambda: (new / "connection.json").exists())
                with livesteer.connect(new, timeout=60) as run:
                    reply = run["water"].tracked("low")
            finally:
                job.terminate()
        assert (set(reply.value.flat), reply.steps_missed) == ({first}, 0)


@pytest.mark.parametrize("way", ["wait", "close", signal.SIGTERM, signal.SIGINT])
def test_it_can_be_read_when_the_run_has_ended_and_its_ranks_are_gone(tmp_path, way):
    """The station is frozen while the solver ends, so the map is still on the nodes when the roles are told to end."""
    with cluster_of(tmp_path) as cluster, cluster.connect(timeout=60) as run:
        run.set_budget(1.0)
        wait_until(lambda: (run.status().step or 0) > 300)
        run["water"].track("peak", "level", shape=(4, 4)).wait()
        pids = [cluster.pid(it) for it in ("agent0", "agent1", "station0", "gateway0")]
        if way != "wait":
            cluster.stop("station0")
        ended = cluster.end_simulation()["steps"]
        if isinstance(way, int):
            for name in ("agent0", "agent1", "station0", "gateway0"):
                cluster._supervisor(name).end(name, way)
        cluster.signal_all(signal.SIGCONT, "station")
        if isinstance(way, int):
            wait_until(lambda: not any(map(psutil.pid_exists, pids)))
        if way == "wait":
            assert wait_until_saved(cluster.connect) == []  # `livesteer run` does this, to report any loss.
    assert not [it for it in ("agent0", "station0", "gateway0") if "may not be saved" in cluster.output(it)]
    argv = [*LIVESTEER, "run", "--dir", str(cluster.folder), "--resume", "--stay", "--", "true"]
    with subprocess.Popen(argv) as roles:
        try:
            wait_until(lambda: shell(cluster, "status").returncode == 0)
            with livesteer.connect(cluster.folder, timeout=60) as run:
                reply = run.tracked("water", "peak")
        finally:
            roles.terminate()
    assert (reply.step, set(reply.value.flat)) == (ended, {ended})
    assert reply.to_xarray().x.values.tolist() == [0.25, 0.75, 1.25, 1.75]


def test_one_whose_guess_is_too_expensive_is_timed(tmp_path):
    """The guess is 25 ms a step, as if each sample had a cell of its own. They all share one."""
    with cluster_of(tmp_path) as cluster, cluster.connect(timeout=60) as run:
        run.set_budget(1.0)
        wait_until(lambda: (run.status().step or 0) > 300)
        expensive = "+".join([f"level ** 0.0{it}1" for it in range(20)])

        def define():
            with suppress(livesteer.Overloaded):  # A busy machine can spoil a timing, which is kept for 30 s.
                return run["water"].track("expensive", expensive, region=(0, 0, 1 / 64, 1 / 64), shape=(250, 250))

        assert wait_until(define, 200).wait().status == "applied"


def test_a_branchs_log_is_no_older_than_a_checkpoint_that_the_solver_saves_meanwhile(tmp_path, monkeypatch):
    def newest():
        return max(tmp_path.glob("saved*"), key=lambda it: int(it.name.removeprefix("saved")), default=None)

    def save_again(checkpoint, target, copy=branching._copy):
        step = run["sea"].set(gates=2).wait().step
        wait_until(lambda: int(newest().name.removeprefix("saved")) > step)
        cluster.end_simulation()
        shutil.copy(newest(), checkpoint)
        return copy(checkpoint, target)

    with cluster_of(tmp_path, savers=[0, 1]) as cluster, cluster.connect(timeout=60) as run:
        (tmp_path / "save").touch()
        wait_until(lambda: len(list(tmp_path.glob("saved*"))) > 1)
        shutil.copy(min(set(tmp_path.glob("saved*")) - {newest()}), state := tmp_path / "state")
        monkeypatch.setattr(branching, "_copy", save_again)
        branching.from_folder(cluster.folder, tmp_path / "new", Wish(), {}, state)
        assert load_cluster(tmp_path / "new").restore.head == 1
