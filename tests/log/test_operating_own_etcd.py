"""A real run whose own etcd members are lost and restarted."""

from __future__ import annotations

import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

import livesteer
from livesteer.log import read_script
from tests.support import wait_until
from tests.support.deployment import Deployment, deployment, until

pytestmark = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on the PATH")


@pytest.mark.parametrize("gone", ["after a start that failed", "at once"])
def test_the_others_can_be_restarted_one_at_a_time(tmp_path, gone):
    """Five members of the run's own etcd, of which one stays away while the others are restarted one at a time."""

    def start(index: int, name: str) -> Any:
        return site.role("log", "--index", index, name=name)

    def votes(name: str) -> bool:
        return "is a voter" in site.output(name)

    with deployment(tmp_path) as site:
        site.init("--gateway-hosts", ",".join(["127.0.0.1"] * 5))
        members = [start(index, f"first{index}") for index in range(5)]
        until(lambda: all(votes(f"first{index}") for index in range(5)), "all five to vote")
        site.role("gateway", "--index", 0)
        site.role("station")
        site.role("agent")
        site.solver()
        with site.connect(timeout=20) as run:
            run["tally"].command("note", number=0).wait()
            site.kill(members[4])
            if gone == "after a start that failed":  # with no room for its etcd's 64 MB file, as on a full disk
                words = ("livesteer", "log", "--dir", site.folder, "--index", 4)
                failing = site.start("full", "sh", "-c", 'ulimit -f 8192; exec "$@"', "sh", *words)
                until(lambda: "starts over" in site.output("full"), "the member to fail")
                site.end(failing)

            for index in (3, 2):
                site.end(members[index])
                start(index, f"again{index}")
                with suppress(TimeoutError):
                    until(lambda index=index: votes(f"again{index}"), "the member to rejoin", 20)
            try:
                status = run["tally"].command("note", number=1).wait().status
            except livesteer.Unavailable as error:
                status = str(error)
            assert status == "applied", "four of the five members are running, with sound disks"


# A run with three gateways, and an etcd of its own.


@pytest.fixture
def site(tmp_path) -> Iterator[Deployment]:
    with deployment(tmp_path) as site:
        site.init("--gateway-hosts", "127.0.0.1,127.0.0.1,127.0.0.1")
        yield site


def start_member(site: Deployment, index: int, name: str = "") -> Any:
    return site.role("log", "--index", index, name=name or f"log{index}")


def wait_for_voters(site: Deployment, *names: str) -> None:
    until(lambda: all("is a voter" in site.output(name) for name in names), f"{names} to vote")


def start_the_rest(site: Deployment) -> list[Any]:
    gateways = [site.role("gateway", "--index", index, name=f"gateway{index}") for index in range(3)]
    return [*gateways, site.role("station"), site.role("agent"), site.solver()]


@pytest.mark.parametrize("frozen", ["early", "late"])
def test_the_log_opens_though_its_founder_was_frozen_and_started_again(site, frozen):
    founder, *_ = [start_member(site, index) for index in range(3)]
    wait_for_voters(site, "log0")
    if frozen == "early":
        founder.send_signal(signal.SIGSTOP)
    wait_for_voters(site, "log1", "log2")
    founder.send_signal(signal.SIGSTOP)
    site.kill(founder)
    start_member(site, 0, "log0-again")
    wait_for_voters(site, "log0-again")

    start_the_rest(site)
    with suppress(AssertionError):
        wait_until(lambda: "serving clients" in site.output("gateway0"), 40)
    assert "serving clients" in site.output("gateway0"), "all three members vote, and the log stays closed"
    with site.connect() as run:
        assert run["tally"].command("note", number=1).wait().status == "applied"


@pytest.mark.parametrize("lost", [1, 2])
def test_status_shows_a_lost_member(site, lost):
    """With one gone, the next restart of any other stops all commands until it is back."""
    members = [start_member(site, index) for index in range(3)]
    start_the_rest(site)
    wait_for_voters(site, "log0", "log1", "log2")
    site.connect().close()
    site.kill(*members[-lost:])

    def problems() -> list[str]:
        with suppress(livesteer.Unavailable), livesteer.connect(site.folder) as run:
            return run.status().problems
        return []

    wait_until(problems, 30, "a problem in the status")


@pytest.mark.parametrize("mended", ["one by one", "all at once"])
def test_starting_once_without_data_loses_nothing(site, mended):
    """The operator sees the mistake before anything else has started, and starts each member again with --data."""

    def start(index: int, name: str) -> Any:
        return site.role("log", "--index", index, "--data", site.home / f"disk{index}", name=name)

    members = [start(index, f"first{index}") for index in range(3)]
    *others, solver = start_the_rest(site)
    wait_for_voters(site, "first0", "first1", "first2")
    with site.connect() as run:
        for number in range(5):
            run["tally"].command("note", number=number).wait()
    site.end(solver, *others, *members)

    members = [start_member(site, index) for index in range(3)]
    with suppress(TimeoutError):  # they may refuse to start
        until(lambda: all("is a voter" in site.output(f"log{index}") for index in range(3)), "an empty log", 60)
    if mended == "one by one":
        for index in range(3):
            site.end(members[index])
            members[index] = start(index, f"second{index}")
            with suppress(TimeoutError):  # it may refuse to join
                until(lambda index=index: "is a voter" in site.output(f"second{index}"), "the member", 30)
    site.end(*members)

    for index in range(3):
        start(index, f"last{index}")
    wait_for_voters(site, "last0", "last1", "last2")
    site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
    assert len(read_script(site.home / "commands.sqlite").entries) == 5


# Three members of the run's own etcd, of which one stays away while one or both of the others are restarted.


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


@pytest.mark.parametrize("when", ["has the furthest disk", "is a voter"])
def test_both_restart_one_after_the_other(members, when):
    members.wait_for("has removed the absent member 2", 0, 1)
    members.restart(1)
    members.wait_for(when, 1 if when == "is a voter" else 0)
    members.restart(0)
    assert members.take_a_command()
