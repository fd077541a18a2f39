"""A role of another protocol is kept out of the run, and the status names it with both versions."""

from __future__ import annotations

from typing import Any

import pytest

from livesteer.model.release import PROTOCOL, VERSION, Release
from livesteer.wire import tree
from livesteer.wire.link import Link
from tests.simulator.seams import watch
from tests.support.simulator.slow_parts import Site, running


def restart(site: Site, role: str) -> None:
    site.world.kill(role)
    site.world.start(role)
    site.world.run(5)


def greeting_as(name: str, release: Release) -> Any:
    def change(_: Link, message: Any, *__: Any) -> None:
        if isinstance(message, tree.Hello) and message.name == name:
            message.protocol, message.version = release.protocol, release.version

    return watch(Link, "send", before=change)


def test_the_status_has_the_version_of_every_part():
    with running(1e-9) as site:
        roles = [f"{kind}{at}" for kind, count in (("gateway", 3), ("station", 3), ("node", 6)) for at in range(count)]
        assert site.status().versions == dict.fromkeys(roles, VERSION)


@pytest.mark.parametrize(("role", "name"), [("station1", "station1"), ("agent1", "node1")])
@pytest.mark.parametrize("release", [Release(), Release(PROTOCOL + 1, "9.0")])
def test_a_child_of_another_protocol_is_refused_until_it_is_upgraded(role, name, release):
    with running(1e-9) as site:
        with greeting_as(name, release):
            restart(site, role)
            status = site.status()
        assert status.versions[name] == release.version
        assert any(
            f"{name} has Livesteer {release.version} and this gateway has {VERSION}" in it for it in status.needs_person
        )
        assert (status.stations | {it.name: it.state for it in status.nodes})[name] == "lost"
        site.world.run(12)
        assert not site.status().needs_person and site.status().versions[name] == VERSION


@pytest.mark.parametrize(("role", "name"), [("station1", "station1"), ("agent1", "node1")])
def test_another_version_of_the_same_protocol_serves_and_is_shown(role, name):
    with running(1e-9) as site, greeting_as(name, Release(PROTOCOL, "0.3.9")):
        restart(site, role)
        status = site.status()
        assert status.versions[name] == "0.3.9" and not status.needs_person and status.ranks_reachable == 6


def test_a_child_leaves_a_parent_that_names_no_release():
    def change(_: Link, message: Any, *__: Any) -> None:
        if isinstance(message, tree.Beat):
            message.release = None

    with running(1e-9) as site, watch(Link, "send", before=change):
        restart(site, "agent1")
        assert site.status().ranks_reachable == 5
