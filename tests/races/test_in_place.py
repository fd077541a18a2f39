"""The simulator's random trials, with a solver whose one array is read in place."""

import numpy as np

from livesteer.frames.pool import Pool
from livesteer.frames.reader import RankReader
from tests.simulator.toy import PATCHES, SIDE, Toy, shown
from tests.simulator.trial import run_trial

SEEDS = range(12)


class InPlace(Toy):
    """It spoils its array late in each step, and patches take new rows whenever any of them moves."""

    def declare(self):
        super().declare()
        self._level = self.mesh["level"] = self.steering.share(np.zeros((PATCHES, SIDE, SIDE)))

    def _advance(self):
        self.process.sleep(self.shape.step_s * self._random.uniform(0, 0.3))
        self.steering.writing()
        self._level[...] = -1
        super()._advance()

    def _show(self):
        patches = list(self.states)
        if patches != self._laid_out:
            self._laid_out, self._rows = patches, self._random.sample(range(PATCHES), len(patches))
            corners = np.array([(patch * SIDE, 0) for patch in patches], int)
            self.mesh.set_layout([0] * len(patches), corners, corners + SIDE, self._rows)
        self.steering.writing()  # the last commands come after the last step's frame
        self._level.T[..., self._rows] = [shown(state, self.step) for state in self.states.values()]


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
    monkeypatch.setattr("livesteer.rank.showing.Showing.verify", lambda *_: None)
    assert any(run_trial(seed, InPlace).kind == "wrong answer" for seed in SEEDS)
