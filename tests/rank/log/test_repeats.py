"""A resume repeats every confirmed command, in its place."""

from __future__ import annotations

import shutil
import sys
import time
from contextlib import suppress

import numpy as np
import pytest

import livesteer
from livesteer.launch.folder import LaunchError
from tests.support import SOLVERS, wait_until
from tests.support.deployment import deployment, until
from tests.support.jobs import Job, applied, connect, patiently


@pytest.mark.parametrize("delay_s", [0, 3])
def test_an_acked_command_for_a_new_object_applies_after_a_crash(tmp_path, delay_s):
    """A command for a newly declared object must find it in a resume, however late the gateway's step is."""
    with deployment(tmp_path) as site:
        site.init()
        site.roles()
        env = {"LIVESTEER_DIR": str(site.folder)}
        first = site.start("first", sys.executable, SOLVERS / "late_pump.py", "start", env=env)
        until((tmp_path / "checkpoint").exists, "the checkpoint")
        with patiently(lambda: livesteer.connect(site.folder, timeout=60)) as run:
            (tmp_path / "go").touch()
            until(lambda: "pump" in run.objects(), "the pump")
            time.sleep(delay_s)
            ticket = run["pump"].set(rate=5.0)
            site.kill(first)
            if site.start("second", sys.executable, SOLVERS / "late_pump.py", "resume", env=env).wait(120):
                raise RuntimeError(site.output("second"))
            assert (ticket.wait().status, site.summary("second")) == ("applied", {"rate": 5.0})


@pytest.mark.parametrize("style", ["loaded", "mapped"])
def test_a_start_with_an_unfit_array_loses_no_confirmed_write(start_cluster, tmp_path, style):
    """One start whose array can't take a repeated write, and then a right one."""
    np.save(tmp_path / "bed.npy", np.zeros((8, 8)))
    program = shutil.copy(SOLVERS / "mapped_bed.py", tmp_path)
    cluster = start_cluster(command=[sys.executable, program, "loaded", 0], nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=60) as run:
        assert run["water"].set("bed", 3).wait().status == "applied"
    ran = cluster.wait_simulation()
    cluster.start_command([sys.executable, program, style, ran["step"]])
    with suppress(LaunchError):
        cluster.wait_simulation()
    cluster.start_command([sys.executable, program, "loaded", ran["step"]])
    assert cluster.wait_simulation() == ran


@pytest.mark.parametrize("with_table", [True, False])
def test_a_confirmed_set_of_another_parameter_survives(start_cluster, tmp_path, with_table):
    """A resumed solver may have dropped a parameter that no command has named."""
    program = SOLVERS / "optional_table.py"
    command = [sys.executable, program, saved := tmp_path / "checkpoint"]
    options = {"folder": tmp_path / "run", "nodes": 1, "ranks": 1, "budget": 0.5}
    first = start_cluster(command=[*command, "True"], **options)
    wait_until(saved.exists)
    with first.connect(timeout=60) as run:
        outcome = run["breach"].set(inflow=900).wait()
    assert outcome.status == "applied"
    first.close()

    with start_cluster(command=[*command, str(with_table)], resume=True, **options).connect(timeout=60) as run:
        wait_until(lambda: run["breach"].values().step > outcome.step + 5)
        assert run["breach"].values().value["inflow"] == 900
        assert run["breach"].set(inflow=1).wait().status == "applied"


# A command that was sent after another had been confirmed must not share that one's step in a resume.


@pytest.mark.parametrize("side", [2048, 16])
def test_a_write_after_a_confirmed_drain_is_not_drained(tmp_path, side):
    with deployment(tmp_path) as site:
        site.init("--budget", 0.05 if side > 16 else 1)
        site.roles()
        env = {"LIVESTEER_DIR": str(site.folder)}
        first = site.start("first", sys.executable, SOLVERS / "draining.py", "start", side, env=env)
        until((tmp_path / "running").exists, "the run")
        with patiently(lambda: livesteer.connect(site.folder, timeout=60)) as run:
            applied(drain := run["water"].command("drain"))
            time.sleep(2)
            fill = run["water"].set("level", 5.0, region=(0, 0, 4 / side, 4 / side))
            site.kill(first)
            if site.start("second", sys.executable, SOLVERS / "draining.py", "resume", side, env=env).wait(120):
                raise RuntimeError(site.output("second"))
            assert (site.summary("second"), applied(fill).step > drain.wait().step) == ({"level": 5.0}, True)


@pytest.mark.parametrize("sent_at", [20, 70])
def test_a_write_that_is_sent_while_a_resume_catches_up_is_not_drained(tmp_path, sent_at):
    with deployment(tmp_path) as site:
        site.init()
        site.roles()
        first = Job(site, "first", last=100, pauses=[30, 60], checkpoints=[10])
        first.reach(30)
        with connect(site) as run:
            drain = run["job"].command("drain")  # the solver halves the level when it gets this effect
            first.leave(30)
            applied(drain)
            site.kill(first.process)
            second = Job(site, "second", last=100, resume="step10", pauses=[sent_at])
            second.reach(sent_at)
            # Quiet steps are reported only now and then, so status may stay at any step after the checkpoint's.
            until(lambda: (it := run.status()).attempt == 2 and (it.step or 0) > 10, "the gateway to follow")
            fill = run["water"].add("level", 1000.0)
            second.leave(sent_at)
            assert second.state()["level"] > 1000, (applied(drain), applied(fill))
