"""A run that release 61162b4 began, carried on with this one."""

from __future__ import annotations

import json
import shutil
import socket
import sys
import time
import urllib.error
import urllib.request
from contextlib import suppress
from typing import Any

import pytest

import livesteer
from tests.support import SOLVERS, wait_until
from tests.support.deployment import Deployment, deployment, earlier_release, until


def post_note(site: Deployment) -> dict[str, Any]:
    """Command 1 of a client that names itself. It is sent again for as long as its number is open."""
    connection = json.loads((site.folder / "connection.json").read_text())
    request = urllib.request.Request(
        f"{connection['gateways'][0]}/api/objects/tally/commands/note?client=script&seq=1",
        b'{"number": 7}',
        {"Authorization": f"Bearer {connection['token']}", "Content-Type": "application/json"},
    )

    def settled() -> dict[str, Any] | None:
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as answer:
                return json.load(answer)
        except urllib.error.HTTPError as error:
            with error:
                return failure if (failure := json.load(error)).get("final") else None
        except OSError:
            return None

    return until(settled, "an answer", 400)  # the earlier release first compiles its kernels


@pytest.mark.parametrize("first", ["earlier", "this"])
def test_a_repeat_after_the_upgrade_gets_the_first_answer(site, first):
    program = earlier_release(site.home) if first == "earlier" else "livesteer"
    site.init(program=program)
    roles = [site.role(kind, program=program) for kind in ("gateway", "station", "agent")]
    modules = {"PYTHONPATH": str(site.home / "earlier" / "src")} if first == "earlier" else {}
    solver = site.solver("--save", "state", **modules)
    index = post_note(site)["index"]
    site.end(solver, *roles)

    site.must("livesteer", "token", "adopt", "--dir", site.folder)
    site.roles()
    solver = site.solver("--resume", "state")
    site.connect(attempt=2).close()
    again = post_note(site)
    site.end(solver)
    assert [number for number, _ in site.summary()["notes"]] == [7]
    assert again.get("index") == index, f"a command that has applied is refused for good: {again}"


def can_connect(target: Any) -> str:
    """Why not, once a gateway listens."""

    def outcome() -> list[str] | None:
        try:
            with livesteer.connect(target, timeout=2) as run:
                run.status()
        except livesteer.Unauthorized as error:
            return [str(error)]
        except livesteer.Unavailable:
            return None
        return [""]

    return until(outcome, "the gateway")[0]


@pytest.mark.parametrize("host", ["name", "loopback"])
def test_an_old_token_works_on_the_gateways_machine(site, host):
    name = socket.gethostname() if host == "name" else "127.0.0.1"
    try:
        socket.create_server((name, 0)).close()
    except OSError:
        pytest.skip("this machine's name doesn't lead to it")
    site.init("--gateway-hosts", name, program=earlier_release(site.home))
    site.must("livesteer", "token", "adopt", "--dir", site.folder)
    site.role("gateway")
    assert not can_connect(site.folder)


@pytest.mark.parametrize("copied", ["while running", "before the start"])
def test_a_new_token_works_once_it_is_copied_to_a_gateway_with_its_own_folder(site, copied):
    site.init(program=earlier_release(site.home))
    own = shutil.copytree(site.folder, site.home / "own")
    if copied == "while running":
        site.start("gateway", "livesteer", "gateway", "--dir", own)
        assert "token adopt" in can_connect(site.folder)
    site.must("livesteer", "token", "add", "ada", "--dir", site.folder, "--out", "ada.json")
    site.must("cp", "-a", site.folder / "tokens", own)
    if copied == "before the start":
        site.start("gateway", "livesteer", "gateway", "--dir", own)
    with suppress(AssertionError):
        wait_until(lambda: not can_connect(site.home / "ada.json"), 10)
    assert not can_connect(site.home / "ada.json")


@pytest.mark.parametrize("image_x", [1.05, 0.05])
def test_an_earlier_log_replays_to_the_state_that_its_run_ended_in(site, image_x):
    """The ghost is a periodic image, or in the other case a plain copy."""
    program = earlier_release(site.home)
    site.init(program=program)
    roles = [site.role(kind, program=program) for kind in ("gateway", "station", "agent")]
    env = {"PYTHONPATH": str(site.home / "earlier" / "src"), "LIVESTEER_DIR": str(site.folder)}
    solver = site.start("solver", sys.executable, SOLVERS / "pushed_by_a_ghost.py", image_x, env=env)
    until(lambda: "running" in site.call(program, "status", "--dir", site.folder)[1], "its kernels to compile", 400)
    write = ("dust", "set", "charge", 1, "region=0,0,0.5,1")
    site.must(program, "command", "--dir", site.folder, "--timeout", 100, *write)
    time.sleep(1)
    (site.home / "stop").touch()
    solver.wait(90)
    site.end(*roles)

    ran = site.summary()
    site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
    replay = site.start(
        "replay", sys.executable, SOLVERS / "pushed_by_a_ghost.py", image_x, "commands.sqlite", ran["step"]
    )
    assert replay.wait(120) or site.summary("replay") == ran


def charge_under_the_first_release(site: Deployment, region: str) -> dict[str, str]:
    """A whole run with one write. Returns the environment in which a solver joins that run."""
    program, folder = earlier_release(site.home), {"LIVESTEER_DIR": str(site.folder)}
    site.init(program=program)
    roles = [site.role(kind, program=program) for kind in ("gateway", "station", "agent")]
    env = folder | {"PYTHONPATH": str(site.home / "earlier" / "src")}
    solver = site.start("solver", sys.executable, SOLVERS / "periodic_image.py", 0, env=env)
    until(lambda: "running" in site.call(program, "status", "--dir", site.folder)[1], "its kernels", 400)
    write = ("dust", "set", "charge", 1, f"region={region}")
    site.must(program, "command", "--dir", site.folder, "--timeout", 100, *write)
    (site.home / "stop").touch()
    solver.wait(90)
    site.end(*roles)
    return folder


def test_a_resume_keeps_the_outcome_of_a_format_1_write_that_touched_nothing(tmp_path):
    """That release had no `missed`, so its client was told `applied`."""
    with deployment(tmp_path) as site:
        env = charge_under_the_first_release(site, "0.3,0,0.6,1")

        site.must("livesteer", "token", "adopt", "--dir", site.folder)
        site.roles()
        site.start("again", sys.executable, SOLVERS / "periodic_image.py", site.summary()["step"], env=env).wait(120)
        assert site.summary("again") == site.summary()
        history = site.must("livesteer", "history", "--dir", site.folder, "--timeout", 60)
        assert "applied" in history, history
        assert "missed" not in history + site.output("again")


def test_a_log_of_format_1_replays_and_resumes_to_the_state_that_its_run_ended_in(tmp_path):
    with deployment(tmp_path) as site:
        env = charge_under_the_first_release(site, "0,0,0.5,1")
        ran = site.summary()
        assert ran["charge"] == [1, 0, 0]

        site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
        site.start("replay", sys.executable, SOLVERS / "periodic_image.py", ran["step"], "commands.sqlite").wait(120)
        assert site.summary("replay") == ran
        site.roles()
        site.start("again", sys.executable, SOLVERS / "periodic_image.py", ran["step"], env=env).wait(120)
        assert site.summary("again") == ran
