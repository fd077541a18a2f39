"""Solvers that get a new array because of a command: by fetching the field afterwards, or through `on_edit`."""

from __future__ import annotations

import json
import sys
from collections.abc import Iterator
from typing import Any

import pytest

from tests.found.deployment_support import Deployment, deployment

SOLVER = """
import json, pathlib, sys, time
import numpy as np
import livesteer

options = json.loads(sys.argv[1])
h, resume = np.zeros((1, 4, 4)), None
if "resume" in options:
    saved = np.load(options["resume"] + ".npz")
    h, resume = saved["h"], saved["steering"].tobytes()
steering = livesteer.attach(resume=resume, replay=options.get("replay"))
water = steering.mesh("water", domain=(0, 0, 4, 4), cells=(4, 4), fields={"h": "m"})
water.set_layout(0, (0, 0), (4, 4))
water["h"] = (lambda: h) if options.get("function") else h


@water.command(effects=options.get("effects", ["reload"]))
def lift(target):
    target["h"] = target["h"] + 1000


def copy_on_write(field, rows):
    global h
    h = h.copy()  # an output thread may still be reading the old one
    if not options.get("function"):
        water["h"] = h


if "function" in options:
    water.on_edit = copy_on_write
step = max(steering.step, 0)
while step != options.get("last") and not pathlib.Path(options["name"] + ".stop").exists():
    step += 1
    time.sleep(0.01)
    h += 1
    steering.agree(1.0)
    if steering.apply(step, float(step)) & {"reload", options.get("also")} or options.get("always"):
        h = water["h"]
    steering.publish(step, float(step))
steering.close()
np.savez(options["name"], steering=np.frombuffer(steering.checkpoint(), np.uint8), h=h)
print(json.dumps({"last": step, "added": h.max() - step}))
"""


@pytest.fixture
def site(tmp_path) -> Iterator[Deployment]:
    with deployment(tmp_path) as made:
        (made.home / "solver.py").write_text(SOLVER)
        made.init("--budget", 0.5)
        made.roles()
        yield made


def start(site: Deployment, name: str, **options: Any) -> Any:
    env = {"LIVESTEER_DIR": "" if "replay" in options else str(site.folder)}
    return site.start(name, sys.executable, "solver.py", json.dumps({"name": name, **options}), env=env)


def result(site: Deployment, name: str, job: Any) -> dict[str, float]:
    if job.wait(120):
        raise RuntimeError(site.output(name))
    return site.summary(name)


def attempt(site: Deployment, number: int, command: str, **options: Any) -> tuple[str, dict[str, float]]:
    """The status of its one command, and how it ended."""
    job = start(site, name := f"attempt{number}", **options)
    with site.connect(attempt=number) as run:
        while run["water"].max("h").step < 20 + options.get("after", 0):
            pass
        outcome = (run["water"].command("lift") if command == "lift" else run["water"].add("h", 1000.0)).wait()
    (site.home / f"{name}.stop").touch()
    return outcome.status, result(site, name, job)


@pytest.mark.parametrize("always", [False, True])
def test_a_solver_may_fetch_a_handlers_array_when_it_hears_of_it(site, always):
    """docs/instrumenting.md: "the solver must be given that array too, or fetch the field"."""
    status, state = attempt(site, 1, "lift", always=always)
    assert (status, state["added"]) == ("applied", 1000)


@pytest.mark.parametrize("always", [False, True])
def test_a_replay_of_such_a_solver_ends_as_its_resumed_run_did(site, always):
    _, state = attempt(site, 1, "lift", always=always)
    _, state = attempt(site, 2, "lift", always=always, resume="attempt1", after=state["last"])
    site.must("livesteer", "history", "--dir", site.folder, "--export", log := site.home / "export.sqlite")
    assert result(site, "replay", start(site, "replay", replay=str(log), last=state["last"], always=always)) == state


@pytest.mark.parametrize("function", [True, False])
def test_a_write_reaches_the_copy_that_on_edit_made(site, function):
    status, state = attempt(site, 1, "add", function=function)
    assert state["added"] == 1000 * (status == "applied")


def test_a_command_whose_array_was_not_taken_fails_in_a_replay_too(site):
    """It declares no effect. The replay has seen the solver fetch the field by then, and the second attempt had not."""
    options = {"effects": [], "also": "applied"}
    _, state = attempt(site, 1, "lift", **options)
    _, state = attempt(site, 2, "lift", resume="attempt1", after=state["last"], **options)
    site.must("livesteer", "history", "--dir", site.folder, "--export", log := site.home / "export.sqlite")
    assert result(site, "replay", start(site, "replay", replay=str(log), last=state["last"], **options)) == state


def test_a_solver_may_fetch_a_handlers_array_after_any_command(site):
    assert attempt(site, 1, "lift", effects=[], also="applied")[0] == "applied"
