"""A command that came just before the end must do the same in a replay, and in a resume from an earlier checkpoint."""

from __future__ import annotations

import json
import sys
from typing import Any

import pytest

from tests.support import SOLVERS
from tests.support.deployment import Deployment, until

pytestmark = pytest.mark.usefixtures("roles")


def start(site: Deployment, name: str, **options: Any) -> Any:
    env = {"LIVESTEER_DIR": "" if "replay" in options else str(site.folder)}
    return site.start(name, sys.executable, SOLVERS / "peak_levels.py", json.dumps({"name": name, **options}), env=env)


def result(site: Deployment, name: str, job: Any) -> dict[str, float]:
    if job.wait(120):
        raise RuntimeError(site.output(name))
    return site.summary(name)


def first_attempt(site: Deployment, command: str, checkpoint_step: int, **options: Any) -> dict[str, float]:
    """It ends at step 80, with one command that comes at that step."""
    job = start(site, "first", last=80, pauses=[20, 80], **options)
    until((site.home / "at20").exists, "step 20")
    with site.connect() as run:
        plan = run.schedule("breach", "checkpoint", {}, at_step=checkpoint_step)
        (site.home / "go20").touch()
        until((site.home / "at80").exists, "step 80")
        ticket = run["water"].add("level", 1000.0) if command == "add" else run["breach"].set(inflow=1000.0)
        (site.home / "go80").touch()
        if (outcomes := [plan.wait().status, ticket.wait().status]) != ["applied"] * 2:
            raise RuntimeError(outcomes)
    return result(site, "first", job)


def replayed(site: Deployment, **options: Any) -> dict[str, float]:
    site.must("livesteer", "history", "--dir", site.folder, "--export", log := site.home / "export.sqlite")
    return result(site, "replay", start(site, "replay", replay=str(log), **options))


@pytest.mark.parametrize("checkpoint_step", [80, 79])
def test_a_parameter_that_was_set_last_is_there_after_apply_in_a_replay(site, checkpoint_step):
    first_attempt(site, "set", checkpoint_step)
    state = result(site, "second", start(site, "second", last=90, resume="first"))
    assert replayed(site, last=90) == state


@pytest.mark.parametrize("checkpoint_step", [80, 79])
def test_a_resume_from_an_earlier_checkpoint_has_what_the_last_command_wrote(site, checkpoint_step):
    state = first_attempt(site, "add", checkpoint_step, device=True)
    longer = result(site, "second", start(site, "second", last=90, resume="step20", device=True))
    assert longer["level"] == state["level"] + 10


@pytest.mark.parametrize("closes", [True, False])
def test_a_replay_gives_the_peak_level_that_the_run_gave(site, closes):
    """The solver only reads its field after `publish`, for a map of the highest water."""
    state = first_attempt(site, "add", 50, peak=True, closes=closes)
    assert replayed(site, last=80, peak=True, closes=closes) == state


@pytest.mark.parametrize(("checkpoint_step", "checkpoint"), [(80, "first"), (80, "step80"), (79, "first")])
def test_a_replay_past_the_end_of_its_log_gives_what_a_resume_then_does(site, checkpoint_step, checkpoint):
    """The checkpoint "first" is from after `close()`, and the other from before it."""
    first_attempt(site, "set", checkpoint_step)
    state = replayed(site, last=90)
    assert result(site, "second", start(site, "second", last=90, resume=checkpoint)) == state


def test_a_replay_passes_a_closing_only_by_closing_and_going_on_as_the_run_does(site):
    first_attempt(site, "set", 80, closes=True)
    with pytest.raises(RuntimeError, match=r"close\(\) applied the commands \[2\] after step 80"):
        replayed(site, last=90)
    result(site, "part", start(site, "part", last=80, replay="export.sqlite"))
    state = result(site, "more", start(site, "more", last=90, resume="part", replay="export.sqlite"))
    assert result(site, "second", start(site, "second", last=90, resume="first")) == state
