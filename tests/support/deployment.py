"""A run set up by hand, as docs/how-to/operating.md describes: `livesteer init`, then each role as its own process."""

from __future__ import annotations

import base64
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import urllib.request
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

import psutil
import pytest

import livesteer
from tests.ports import free_ports
from tests.support import ROOT, SOLVERS, wait_until

T = TypeVar("T")
PORTS = 32  # for a run: each gateway takes four with its log member, and each station one
SOLVER = (sys.executable, str(SOLVERS / "noting.py"))


def until(condition: Callable[[], T], what: str, timeout_s: float = 120.0) -> T:
    """For setting up. Its failure is not an AssertionError, and so never passes for the bug that a test expects."""
    try:
        return wait_until(condition, timeout_s, what)
    except AssertionError as error:
        raise TimeoutError(str(error)) from None


class Deployment:
    def __init__(self, home: Path, shm: Path) -> None:
        self.home, self.folder, self.shm = home, home / "run", shm
        self.jobs: list[subprocess.Popen[bytes]] = []

    def start(self, name: str, *argv: object, env: Mapping[str, str] | None = None) -> subprocess.Popen[bytes]:
        with (self.home / f"{name}.out").open("ab") as out:
            job = subprocess.Popen(
                list(map(str, argv)),
                cwd=self.home,
                env={**os.environ, **(env or {})},
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=subprocess.STDOUT,
                start_new_session=True,
            )
        self.jobs.append(job)
        return job

    def output(self, name: str) -> str:
        return (self.home / f"{name}.out").read_text(errors="replace")

    def summary(self, name: str = "solver") -> dict[str, Any]:
        """What the solver printed as it ended."""
        return json.loads([line for line in self.output(name).splitlines() if line.startswith("{")][-1])

    def call(self, *argv: object, env: Mapping[str, str] | None = None, timeout_s: float = 120) -> tuple[int, str]:
        name = f"call{len(self.jobs)}"
        return self.start(name, *argv, env=env).wait(timeout_s), self.output(name)

    def must(self, *argv: object, env: Mapping[str, str] | None = None) -> str:
        code, said = self.call(*argv, env=env)
        if code:
            raise RuntimeError(f"{argv} exited with {code}: {said}")
        return said

    def init(self, *options: object, program: object = "livesteer") -> dict[str, Any]:
        self.must(program, "init", "--dir", self.folder, "--port", free_ports(PORTS), "--shm-dir", self.shm, *options)
        return json.loads((self.folder / "cluster.json").read_text())

    def role(self, kind: str, *options: object, name: str = "", program: object = "livesteer") -> Any:
        return self.start(name or kind, program, kind, "--dir", self.folder, *options)

    def running(self, *kinds: str) -> list[subprocess.Popen[bytes]]:
        return [it for it in self.jobs if it.poll() is None and it.args[1] in kinds]

    def roles(self) -> list[subprocess.Popen[bytes]]:
        return [self.role(kind) for kind in ("gateway", "station", "agent")]

    def solver(self, *options: object, name: str = "solver", **env: str) -> subprocess.Popen[bytes]:
        return self.start(name, *SOLVER, *options, env={"LIVESTEER_DIR": str(self.folder), **env})

    def connect(self, target: Any = None, timeout: float = 30.0, attempt: int = 1) -> Any:
        """A client, once that attempt is running."""

        def running() -> bool:
            with suppress(livesteer.SteeringError), livesteer.connect(target or self.folder, timeout=2) as run:
                status = run.status()
                return status.state == "running" and status.attempt == attempt
            return False

        until(running, "the run to answer")
        return livesteer.connect(target or self.folder, timeout=timeout)

    def etcd(self, *options: object, name: str = "etcd", port: int = 0, scheme: str = "http") -> tuple[Any, str]:
        """A site's etcd of one member, and its URL."""
        if not shutil.which("etcd"):
            pytest.skip("etcd is not on the PATH")
        port = port or free_ports(2)
        url, peer = f"{scheme}://127.0.0.1:{port}", f"http://127.0.0.1:{port + 1}"
        job = self.start(
            name,
            *("etcd", "--data-dir", self.home / name, "--listen-client-urls", url, "--advertise-client-urls", url),
            *("--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer),
            *("--initial-cluster", f"default={peer}", *options),
        )

        def listens() -> bool:
            with suppress(OSError), socket.create_connection(("127.0.0.1", port), 1):
                return "ready to serve" in self.output(name)
            return False

        until(listens, "etcd")
        return job, url

    def end(self, *jobs: subprocess.Popen[bytes]) -> None:
        for job in jobs:
            job.terminate()
            job.wait(90)

    def kill(self, *jobs: subprocess.Popen[bytes]) -> None:
        """With all their descendants."""
        family = []
        for job in jobs:
            if job.poll() is None:
                with suppress(psutil.Error):
                    family += [psutil.Process(job.pid), *psutil.Process(job.pid).children(recursive=True)]
        for process in family:
            with suppress(psutil.Error):
                process.kill()
        for job in jobs:
            job.wait()


def ask_etcd(url: str, method: str, context: Any = None, **request: Any) -> dict[str, Any]:
    """What an administrator would do with etcdctl."""
    body = {key: base64.b64encode(it).decode() if isinstance(it, bytes) else it for key, it in request.items()}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    with opener.open(f"{url}/v3/{method}", json.dumps(body).encode(), 60) as answer:
        return json.load(answer)


@contextmanager
def deployment(home: Path) -> Iterator[Deployment]:
    """What its processes printed is shown if the test fails."""
    with tempfile.TemporaryDirectory(prefix="livesteer-test-", dir="/dev/shm") as shm:
        site = Deployment(home, Path(shm))
        try:
            yield site
        finally:
            site.kill(*site.jobs)
            for path in sorted(home.glob("*.out")):
                print(f"--- {path.name}\n{path.read_text(errors='replace')[-800:]}")


@contextmanager
def under_run(home: Path, solver: str) -> Iterator[Deployment]:
    """A program of tests/solvers under `livesteer run`, once it is ready."""
    with deployment(home) as site:
        job = site.start("run", "livesteer", "run", "--shm-dir", site.shm, "--", sys.executable, SOLVERS / solver)
        until(lambda: "is ready" in site.output("run"), "the run")
        yield site
        site.end(job)


def earlier_release(home: Path) -> Path:
    """A program that is the `livesteer` of release 61162b4, which is taken from the repository."""
    source, program = home / "earlier", home / "earlier-livesteer"
    archive = subprocess.run(["git", "archive", "61162b4", "src"], cwd=ROOT, capture_output=True, check=False)
    if archive.returncode:
        pytest.skip("the repository lacks release 61162b4")
    source.mkdir()
    subprocess.run(["tar", "-x", "-C", source], input=archive.stdout, check=True)
    program.write_text(f'#!/bin/sh\nPYTHONPATH="{source / "src"}" exec "{sys.executable}" -m livesteer "$@"\n')
    program.chmod(0o700)
    return program
