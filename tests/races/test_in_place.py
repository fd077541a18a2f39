"""The simulator's random trials, with a solver whose one array is read in place."""

from livesteer.frames.pool import Pool
from livesteer.frames.reader import RankReader
from tests.simulator.toy import InPlace
from tests.simulator.trial import run_trial

SEEDS = range(12)


def test_readers_that_race_writes_commands_and_regrids_keep_every_promise():
    marks, replies = set(), 0
    for seed in SEEDS:
        result = run_trial(seed, InPlace)
        assert not result.kind, f"seed {seed}: {result.detail}"
        assert not any("no call of" in line for line in result.story)
        marks, replies = marks | result.marks, replies + result.counts["replies"]
    assert {"frame lost", "query retried"} <= marks and replies > 20 * len(SEEDS)


def test_those_trials_notice_if_nothing_guards_the_array(monkeypatch):
    monkeypatch.setattr(Pool, "withdraw", lambda *_: None)
    monkeypatch.setattr(RankReader, "holds", lambda *_: True)
    monkeypatch.setattr("livesteer.rank.publishing.showing.Showing.verify", lambda *_: None)
    assert any(run_trial(seed, InPlace).kind == "wrong answer" for seed in SEEDS)
