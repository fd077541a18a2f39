"""Which ghost points a region holds. Earlier releases chose otherwise, and their logs must replay as they ran."""

from __future__ import annotations

import sys

import numpy as np
import pytest

import livesteer
from livesteer.model.entries import Command, Entry, Script, chain, genesis
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.wire import codec
from tests.rank.objects.test_values import steered  # noqa: F401
from tests.support import SOLVERS
from tests.support.deployment import deployment, earlier_release, until


def test_a_log_of_format_1_replays_and_resumes_to_the_state_that_its_run_ended_in(tmp_path):
    with deployment(tmp_path) as site:
        program, folder = earlier_release(site.home), {"LIVESTEER_DIR": str(site.folder)}
        site.init(program=program)
        roles = [site.role(kind, program=program) for kind in ("gateway", "station", "agent")]
        env = folder | {"PYTHONPATH": str(site.home / "earlier" / "src")}
        solver = site.start("solver", sys.executable, SOLVERS / "periodic_image.py", 0, env=env)
        until(lambda: "running" in site.call(program, "status", "--dir", site.folder)[1], "its kernels", 400)
        write = ("dust", "set", "charge", 1, "region=0,0,0.5,1")
        site.must(program, "command", "--dir", site.folder, "--timeout", 100, *write)
        (site.home / "stop").touch()
        solver.wait(90)
        site.end(*roles)
        ran = site.summary()
        assert ran["charge"] == [1, 0, 0]

        site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
        site.start("replay", sys.executable, SOLVERS / "periodic_image.py", ran["step"], "commands.sqlite").wait(120)
        assert site.summary("replay") == ran
        site.roles()
        site.start("again", sys.executable, SOLVERS / "periodic_image.py", ran["step"], env=folder).wait(120)
        assert site.summary("again") == ran


@pytest.mark.parametrize(("after_step", "ghost"), [(None, 0), (0, 1)])
@pytest.mark.parametrize(("count", "ids"), [(5000, True), (1, False)])
def test_an_entry_of_format_2_misses_the_ghosts_that_it_missed(count, ids, after_step, ghost):
    args = {"field": "u", "value": 1.0, "region": [0.0, 0.0, 0.5, 1.0], "ids": None}
    body = codec.encode(Command("dots#0", "set", args, stock=True, after_step=after_step))
    script = Script("run", [Entry(1, body, chain(genesis("run"), body))], [0])
    steering = livesteer.Steering(Alone(), AttemptStart(script), LogSource(None, None), "node")
    dots, ghosts = steering.points("dots", domain=(0, 0, 1, 1), fields={"u": "m"}, ids=ids), np.arange(2 * count) % 2
    dots.set_rows(np.arange(2 * count) // 2 if ids else None, np.c_[0.1 + 0.8 * ghosts * ids, ghosts * 0 + 0.5], ghosts)
    u = np.zeros(2 * count)
    dots["u"] = lambda: u
    steering.apply(0)
    assert u.tolist() == [1, ghost] * count


def test_a_periodic_image_is_written_when_the_ids_are_so_many_that_they_are_uploaded(steered):  # noqa: F811
    steering, step_during = steered
    dots = steering.points("dots", domain=(0, 0, 1, 1), fields={"u": "m"})
    ids = np.append(np.arange(20000), 7)
    dots.set_rows(ids, [(0.1, 0.5)] * 20000 + [(1.1, 0.5)], np.arange(20001) == 20000)
    u = np.zeros(20001)
    dots["u"] = lambda: u
    step_during(lambda run: run["dots"].set("u", 1, region=(0, 0, 0.5, 1), ids=np.arange(20000)).wait())
    assert (u == 1).all()
