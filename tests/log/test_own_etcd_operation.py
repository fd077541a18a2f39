"""A run with three gateways, and an etcd of its own."""

from __future__ import annotations

import shutil
import signal
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import pytest

import livesteer
from livesteer.log import read_script
from tests.support import wait_until
from tests.support.deployment import Deployment, deployment, until

pytestmark = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on the PATH")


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
