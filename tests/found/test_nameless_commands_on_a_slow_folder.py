"""A gateway notes nameless HTTP commands in its data folder, where a busy NFS or Lustre may take 0.2 s for a file."""

from __future__ import annotations

import http.client
import json
import shutil
import signal
import subprocess
import time
from typing import Any
from urllib.parse import urlparse

import psutil
import pytest

from tests.found.deployment_support import Deployment, deployment, until

slow_and_quick = pytest.mark.parametrize("delay_ms", [200, 0])


def _start(site: Deployment, delay_ms: int) -> tuple[Any, Any, Any]:
    """strace stands for the slow folder. It holds up only the touching of files, and so not the log."""
    if not shutil.which("strace") or subprocess.run(["strace", "true"], capture_output=True, check=False).returncode:
        pytest.skip("it needs strace")
    site.init()
    tracing = ("strace", "-f", "--seccomp-bpf", "-o", "trace", "-e", "trace=utimensat")
    delay = ("-e", f"inject=utimensat:delay_enter={delay_ms * 1000 + 1}")
    gateway = site.start("gateway", *tracing, *delay, "livesteer", "gateway", "--dir", site.folder)
    site.role("station")
    site.role("agent")
    return gateway, site.solver(), site.connect(timeout=90)


def _send(site: Deployment, number: int) -> http.client.HTTPConnection:
    given = json.loads((site.folder / "connection.json").read_text())
    url, headers = urlparse(given["gateways"][0]), {"Authorization": f"Bearer {given['token']}"}
    connection = http.client.HTTPConnection(url.hostname, url.port, timeout=120)
    connection.request("POST", f"/api/objects/tally/commands/note?number={number}&wait=1&timeout=90", headers=headers)
    return connection


def _restart(site: Deployment, tracer: Any, ending: int) -> None:
    time.sleep(2)  # the folder has long caught up
    psutil.Process(tracer.pid).children()[0].send_signal(ending)
    tracer.wait(90)
    site.role("gateway")


@slow_and_quick
def test_commands_that_a_crash_left_unanswered_apply_once(tmp_path, delay_ms):
    with deployment(tmp_path) as site:
        gateway, solver, run = _start(site, delay_ms)
        with run:
            run["plate"].set("heat", 0.0).wait()
            solver.send_signal(signal.SIGSTOP)  # a long step
            waiting = [_send(site, number) for number in range(3)]
            until(lambda: len(run.history()) == 4, "all to be logged")
            _restart(site, gateway, signal.SIGKILL)
            solver.send_signal(signal.SIGCONT)
            run["plate"].set("heat", 0.0).wait()
            for number, connection in enumerate(waiting):
                connection.close()
                _send(site, number).getresponse().close()
        site.end(solver)
        assert sorted(number for number, _ in site.summary()["notes"]) == [0, 1, 2]


def test_no_command_is_logged_before_the_folder_has_its_note(tmp_path):
    with deployment(tmp_path) as site:
        gateway, solver, run = _start(site, 700)
        with run:
            run["plate"].set("heat", 0.0).wait()
            solver.send_signal(signal.SIGSTOP)
            waiting = [_send(site, number) for number in range(4)]
            until(lambda: len(run.history()) == 5, "all to be logged")
            psutil.Process(gateway.pid).children()[0].kill()
            gateway.wait(90)
            site.role("gateway")
            solver.send_signal(signal.SIGCONT)
            run["plate"].set("heat", 0.0).wait()
            for number, connection in enumerate(waiting):
                connection.close()
                assert _send(site, number).getresponse().status == 409
        site.end(solver)
        assert sorted(number for number, _ in site.summary()["notes"]) == [0, 1, 2, 3]


def test_a_command_that_cannot_be_noted_is_refused_until_it_can(tmp_path):
    with deployment(tmp_path) as site:
        site.init()
        site.roles()
        solver = site.solver()
        with site.connect(timeout=90) as run:
            assert _send(site, 1).getresponse().status == 200
            (notes,) = site.folder.rglob("unanswered")
            until(lambda: not any(notes.iterdir()), "the note to go")
            notes.rmdir()
            notes.touch()
            answer = _send(site, 2).getresponse()
            assert answer.status == 503 and b"was not logged" in answer.read() and len(run.history()) == 1
            notes.unlink()
            assert _send(site, 2).getresponse().status == 200
        site.end(solver)
        assert [number for number, _ in site.summary()["notes"]] == [1, 2]


@slow_and_quick
def test_a_command_that_was_answered_may_be_sent_again_after_a_restart(tmp_path, delay_ms):
    with deployment(tmp_path) as site:
        gateway, _, run = _start(site, delay_ms)
        with run:
            until(lambda: _send(site, 1).getresponse().status == 200, "an answer")
            _restart(site, gateway, signal.SIGTERM)
            run["plate"].set("heat", 0.0).wait()
        answer = _send(site, 1).getresponse()
        assert answer.status == 200, answer.read()
