"""What no folder can show, the user's state folder can: that a log has gone back, or that a token was revoked."""

from __future__ import annotations

import shutil
import socket
from contextlib import suppress

import pytest

import livesteer
from livesteer.front import tokens
from livesteer.model.errors import Unavailable
from tests.support import unmet
from tests.support.launch.moving import Log, ack, gateway, out_of_reach, restore, site, tool  # noqa: F401

# ruff: noqa: F811


@pytest.fixture(autouse=True)
def state(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    return tmp_path / "state"


def refusal(folder):
    with Log(folder) as log, pytest.raises(Unavailable) as raised:
        log.ack()
    return str(raised.value)


def put_back(site, copy):
    shutil.rmtree(site.folder)
    shutil.copytree(copy, site.folder)


@pytest.mark.parametrize("cure", ["adopt", "restore"])
def test_an_older_copy_in_the_homes_place_is_refused_until_a_person_accepts_it(site, cure):
    tool(site, "init")
    ack(site.folder, 1)
    older = shutil.copytree(site.folder, site.home / "older")
    ack(site.folder, 2)
    put_back(site, older)
    assert "it held 3 commands" in refusal(site.folder)
    if cure == "adopt":
        tool(site, "adopt")
    else:
        tool(site, "backup", site.home / "backup")
        restore(site, site.home / "backup")
    assert ack(site.folder, 1) == [2]


def test_a_home_that_was_out_of_reach_during_adopt_is_refused(site):
    tool(site, "init")
    ack(first := site.folder, 1)
    site.folder = shutil.copytree(first, site.home / "copy")
    with out_of_reach(first):
        tool(site, "adopt")
        ack(site.folder, 1)
    assert "it held 2 commands" in refusal(first)


def test_only_one_of_two_copies_from_before_the_first_start_begins_the_run(site, monkeypatch):
    tool(site, "init")
    one, other = (shutil.copytree(site.folder, site.home / it) for it in ("one", "other"))
    shutil.rmtree(site.folder)
    monkeypatch.setattr(socket, "gethostname", lambda: "gateway")
    assert ack(one, 1) == [1] and "it held 1 commands" in refusal(other)


def test_a_folder_that_is_put_back_as_it_was_goes_on(site):
    tool(site, "init")
    ack(site.folder, 2)
    put_back(site, shutil.copytree(site.folder, site.home / "saved"))
    assert ack(site.folder, 1) == [3]


def test_a_state_folder_that_cannot_be_made_stops_nothing(site, state):
    state.write_text("a file")
    tool(site, "init")
    assert ack(site.folder, 1) == [1] and ack(site.folder, 1) == [2]
    tokens.issue(site.folder, "ada", True)
    gateway(site, "gateway")
    assert "Revoked" in tool(site, "token", "revoke", "ada")


def test_a_gateway_that_was_down_with_its_own_copy_refuses_a_revoked_token(site):
    tool(site, "init")
    revoked, kept = (tokens.issue(site.folder, it, True) for it in ("ada", "ben"))
    copy = shutil.copytree(site.folder, site.home / "copy")
    tool(site, "token", "revoke", "ada", code=1)
    with out_of_reach(site.folder):
        gateway(site, "gateway", "--dir", copy)
        livesteer.connect(copy, token=kept, timeout=30).close()
        with pytest.raises(livesteer.Unauthorized):
            livesteer.connect(copy, token=revoked, timeout=30)


@unmet("bug 1809: nothing on that machine knows of the later commands")
def test_an_older_copy_is_refused_on_a_machine_with_another_state_folder(site, monkeypatch):
    tool(site, "init")
    ack(site.folder, 1)
    older = shutil.copytree(site.folder, site.home / "older")
    ack(site.folder, 2)
    put_back(site, older)
    monkeypatch.setenv("XDG_STATE_HOME", str(site.home / "elsewhere"))
    with suppress(Unavailable):
        assert ack(site.folder, 1) == [4]
