"""Jobs around the solver in programs/saver.py."""

from __future__ import annotations

import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from tests.support.deployment import Deployment, deployment, until

PROGRAMS = Path(__file__).with_name("programs")
SAVER = (sys.executable, str(PROGRAMS / "saver.py"))
SAVED = ["ready", "TERM", "saved"]
STRAY_S = 1.5  # Longer than the launcher waits before it tells stragglers, so that a stray signal would show.


class Job:
    def __init__(self, site: Deployment) -> None:
        self.site = site
        self.home = site.home
        self.seen: list[psutil.Process] = []
        (self.home / "events").touch()

    def run(self, *words: object, **env: str) -> subprocess.Popen[bytes]:
        return self.site.start("run", "livesteer", "run", "--shm-dir", self.site.shm, *words, env=env)

    def events(self) -> list[str]:
        return (self.home / "events").read_text().split()

    def wait_for(self, event: str, count: int = 1) -> None:
        until(lambda: self.events().count(event) >= count, f"{count} of {event}")
        for started in self.site.jobs:
            with suppress(psutil.Error):
                self.seen += psutil.Process(started.pid).children(recursive=True)

    def release(self) -> None:
        time.sleep(STRAY_S)
        (self.home / "release").touch()


@contextmanager
def job_in(home: Path) -> Iterator[Job]:
    with deployment(home) as site:
        job = Job(site)
        try:
            yield job
        finally:
            for process in job.seen:  # A script may have died before them.
                with suppress(psutil.Error):
                    process.kill()


def signal_all(launcher: subprocess.Popen[bytes], number: int) -> None:
    """As a scheduler signals a job."""
    for process in [*psutil.Process(launcher.pid).children(recursive=True), psutil.Process(launcher.pid)]:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)
