"""A run has one successor, which loses nothing unasked, and which no note about an earlier log closes."""

from __future__ import annotations

import os
import shutil

import pytest

from livesteer.launch import succession
from livesteer.log import endings
from livesteer.model.cluster import load_cluster
from tests.support.launch.moving import Log, ack, site, tool  # noqa: F401

# ruff: noqa: F811


@pytest.fixture
def gone_back(site, monkeypatch):
    """The folder has one of the three commands that were acked in it, and only the user's state folder shows that."""
    monkeypatch.setenv("XDG_STATE_HOME", str(site.home / "state"))
    tool(site, "init")
    ack(site.folder, 1)
    older = shutil.copytree(site.folder, site.home / "older")
    ack(site.folder, 2)
    shutil.rmtree(site.folder)
    shutil.copytree(older, site.folder)


def restore_into(site, name, *options):
    words = "init", "--resume", "--from", site.home / "backup", "--dir", site.home / name, *options
    return site.call("livesteer", *words)


@pytest.mark.parametrize("way", ["take-over", "restore"])
def test_a_folder_that_has_gone_back_is_succeeded_only_once_the_loss_is_accepted(site, gone_back, way):
    tool(site, "backup", site.home / "backup")
    words = ("branch", site.home / "new", "--take-over")
    words = words if way == "take-over" else ("init", "--resume", "--from", site.home / "backup")
    assert "lacks commands 2 to 3" in tool(site, *words, code=2)
    assert "lacks commands 2 to 3" in tool(site, *words, "--accept-loss")
    assert ack(site.home / "new" if way == "take-over" else site.folder, 1) == [2]


def test_a_mark_that_adopt_cannot_remove_stops_no_gateway(site, gone_back, monkeypatch):
    """File modes don't bind root, so the read-only file system is mocked."""
    state, access, unlink = str(site.home / "state"), os.access, os.unlink

    def may(path, mode, **more):
        return access(path, mode, **more) and not (str(path).startswith(state) and mode & os.W_OK)

    def remove(path, **more):
        if str(path).startswith(state):
            raise OSError("Read-only file system")
        unlink(path, **more)

    monkeypatch.setattr(os, "access", may)
    monkeypatch.setattr(os, "unlink", remove)
    tool(site, "adopt")
    assert ack(site.folder, 1) == [2]


@pytest.mark.parametrize("rival", ["is under way", "has just finished"])
def test_only_one_of_two_restores_at_once_succeeds(site, monkeypatch, rival):
    tool(site, "init")
    ack(site.folder, 1)
    tool(site, "backup", site.home / "backup")
    module, name = (endings, "note_beginning") if rival == "is under way" else (succession, "succeeding")
    real, codes = getattr(module, name), []

    def after_the_rival(*args):
        codes.append(restore_into(site, "other", "--accept-loss")[0])
        return real(*args)

    monkeypatch.setattr(module, name, after_the_rival)
    site.folder, own_code = site.home / "one", 0 if rival == "is under way" else 2
    tool(site, "init", "--resume", "--from", site.home / "backup", "--accept-loss", code=own_code)
    assert sorted([own_code, *codes]) == [0, 2]


def test_the_note_of_a_released_take_over_does_not_close_a_branch_whose_data_are_in_its_parent(site):
    tool(site, "init")
    parent, new, data = site.folder, site.home / "new", site.folder / "data"
    ack(parent, 1)
    tool(site, "branch", new, "--take-over")
    with Log(new, data) as log:
        assert log.ack() == 2
    endings.format_6_note_in(parent, load_cluster(parent)).write_text(str(new))
    with Log(new, data) as log:
        assert log.ack() == 3
