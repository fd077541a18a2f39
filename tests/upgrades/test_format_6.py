"""A run, a what-if and a take-over that a398f9ad stored must open whole and resume, and the parent must stay closed."""

from __future__ import annotations

import shutil
from pathlib import Path

import pytest

import livesteer
from livesteer.front import tokens
from livesteer.log import endings, home
from livesteer.model.cluster import load_cluster
from livesteer.model.errors import Unavailable
from tests.log.released.readings import read_past
from tests.support import wait_until
from tests.support.launch.moving import Log, ack, site, tool  # noqa: F401
from tests.support.log.released import adopted, go_on, known_to, read, replayed, state_in, unpack

# ruff: noqa: F811


@pytest.fixture(params=["run", "what-if", "take-over"])
def saved(request, tmp_path: Path) -> Path:
    return unpack("format6.tar.gz", tmp_path) / request.param


@pytest.fixture
def parent(site) -> Path:
    """It is its log's home, and its note names the take-over's folder, as they did where they were made."""
    site.folder = unpack("format6.tar.gz", site.home) / "parent"
    adopted(site.folder)
    note_in(site.folder).write_text(str(site.home / "take-over" / "run"))
    return site.folder


def note_in(folder: Path) -> Path:
    return folder / f"replaced-{load_cluster(folder).run_id}"


def check_past(saved: Path, run) -> None:
    past, found = read(saved / "past.json"), read_past(run, read(saved / "last.json")["step"])
    assert found.keys() == past.keys()
    for name, old in past.items():
        assert known_to(old, found[name]) == old, name


@pytest.mark.parametrize("checkpoint", [None, "plain1.json"])
def test_a_replay_ends_in_the_state_that_it_ended_in(saved, checkpoint):
    log, last = home.log_of(saved / "run", load_cluster(saved / "run")), state_in(saved / "last.json")
    assert replayed(log, last["step"], checkpoint and read(saved / checkpoint)) == last


def test_its_past_reads_as_the_release_read_it(saved, start_cluster):
    cluster = start_cluster(adopted(saved / "run"), nodes=1, ranks=2, saltmarsh=None, resume=True, wait=False)
    with cluster.connect(timeout=60) as run:
        check_past(saved, run)
        assert run.kept("water", "peak", at_step=120).step == 100


def test_a_resume_from_before_the_skips_repeats_its_past(saved, start_cluster):
    last = state_in(saved / "last.json")
    (saved / "stop").write_text(str(last["step"]))
    cluster = go_on(start_cluster, saved, "plain1.json", ranks=3)
    cluster.wait_simulation()
    with cluster.connect(timeout=60) as run:
        assert state_in(saved / f"closed{run.status().attempt}.json") == last
        check_past(saved, run)


def test_it_goes_on_from_its_end_and_takes_new_commands(saved, start_cluster):
    history, before = read(saved / "past.json")["history"], read(saved / "last.json")["step"]
    cluster = go_on(start_cluster, saved, "last.json")
    with cluster.connect(timeout=60) as run:
        wait_until(lambda: (run.status().step or 0) > before)
        assert run["land"].add("bed", 1.0).wait().index == max(it["index"] for it in history) + 1
        (saved / "stop").touch()
        cluster.wait_simulation()
        last = state_in(saved / f"closed{run.status().attempt}.json")
    assert replayed(cluster.log_path, last["step"]) == last


def test_the_releases_backup_restores_its_past(site):
    saved = unpack("format6.tar.gz", site.home / "saved") / "run"
    site.init("--resume", "--from", saved / "backup")
    site.roles()
    with livesteer.connect(site.folder, timeout=60) as run:
        check_past(saved, run)


def test_the_note_of_a_take_over_still_closes_its_parent(site, parent, start_cluster):
    assert any(site.home.glob(f"take-over/run/restored-{load_cluster(parent).run_id}-*"))
    gone_on = f"has gone on in {site.home / 'take-over' / 'run'}"
    tokens.issue(parent, "ben", True)
    for folder in (shutil.copytree(parent, site.home / "copy"), parent):
        with Log(folder) as log, pytest.raises(Unavailable, match=gone_on):
            log.ack()
    for words in (["backup", site.home / "b"], ["token", "revoke", "ben"], ["adopt"], ["branch", "b", "--take-over"]):
        assert gone_on in tool(site, *words, code=2)
    with start_cluster(parent, nodes=1, ranks=2, saltmarsh=None, resume=True, wait=False).connect(timeout=60) as run:
        check_past(site.home / "run", run)


def test_a_take_over_that_the_release_left_unfinished_can_be_run_again(site, parent):
    note_in(parent).write_text("")
    with Log(parent) as log, pytest.raises(Unavailable, match=endings.UNFINISHED):
        log.ack()
    tool(site, "branch", mended := site.home / "mended", "--take-over")
    assert ack(mended, 1) and f"has gone on in {mended}" in tool(site, "adopt", code=2)
