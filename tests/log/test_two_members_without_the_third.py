"""Three members of the run's own etcd, of which one stays away while one or both of the others are restarted."""

from __future__ import annotations

import shutil
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

import livesteer
from tests.support.deployment import Deployment, deployment, until, with_and_without

pytestmark = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on the PATH")

GONE_S = 8.0  # the manual asks for 3
RESTART_S = 25.0


class Members:
    def __init__(self, site: Deployment) -> None:
        self.site, self.jobs = site, {}
        self._names: dict[int, str] = {}

    def start(self, *indices: int, shell: str = ":") -> None:
        for index in indices:
            name = self._names[index] = f"member{index}-{len(self.site.jobs)}"
            words = ("livesteer", "log", "--dir", self.site.folder, "--index", index)
            self.jobs[index] = self.site.start(name, "sh", "-c", f'{shell}; exec "$@"', "sh", *words)

    def restart(self, *indices: int) -> None:
        self.site.end(*(self.jobs[index] for index in indices))
        self.start(*indices)

    def wait_for(self, words: str, *indices: int) -> None:
        until(lambda: any(words in self.site.output(self._names[index]) for index in indices), repr(words))

    def take_a_command(self) -> bool:
        def applies() -> bool:
            with suppress(livesteer.SteeringError), livesteer.connect(self.site.folder, timeout=3) as run:
                return run["tally"].command("note", number=0).wait().status == "applied"
            return False

        with suppress(TimeoutError):
            return until(applies, "a command to apply", RESTART_S)
        return False


@pytest.fixture
def members(tmp_path: Path) -> Iterator[Any]:
    """With member 2 just killed."""
    with deployment(tmp_path) as site:
        site.init("--gateway-hosts", ",".join(["127.0.0.1"] * 3))
        members = Members(site)
        members.start(0, 1, 2)
        site.role("gateway", "--index", 0)
        site.role("station")
        site.role("agent")
        for index in range(3):
            members.wait_for("is a voter", index)
        site.solver()
        site.connect().close()
        until(members.take_a_command, "the first command")
        site.kill(members.jobs[2])
        yield members


@pytest.mark.parametrize("gone", ["as a learner", "as a voter"])
def test_one_restarts_soon_after_the_third_has_gone(members, gone):
    if gone == "as a learner":
        members.start(2, shell="ulimit -f 8192")  # no room for its etcd's 64 MB file, as on a full disk
        members.wait_for("starts over", 2)
        members.wait_for("joins with an empty disk", 2)
        members.site.kill(members.jobs[2])
    time.sleep(GONE_S)
    until(members.take_a_command, "a command without the third member")
    members.restart(1)
    assert members.take_a_command()


@pytest.mark.parametrize(
    "when",
    with_and_without(
        "has the furthest disk", "is a voter", "bug 466: an ending member waits only 8 s for its partner to join", False
    ),
)
def test_both_restart_one_after_the_other(members, when):
    members.wait_for("has removed the absent member 2", 0, 1)
    members.restart(1)
    members.wait_for(when, 1 if when == "is a voter" else 0)
    members.restart(0)
    assert members.take_a_command()
