"""A rank that steps as Saltmarsh does, on a clock that each of the library's Python calls moves."""

import gc
import sys
from pathlib import Path

import numpy as np
import pytest

import livesteer
import livesteer.rank.steering  # It is loaded on first use, which would be after the clocks have been replaced.
from livesteer.budget import clock, cores
from livesteer.budget.controller import RECENT_S, TARGET, UNSEEN_S
from livesteer.frames import board
from livesteer.frames.arena import Arena
from livesteer.frames.board import Board
from livesteer.frames.control import SLOTS
from tests.support.rank.boundary.quiet import Run

LIBRARY = str(Path(livesteer.__file__).parent)
CALL_S, STEP_S, PATCHES = 6e-6, 0.025, 8
FIELDS = ("level", "u", "v")


def is_librarys(frame):
    return frame.f_code.co_filename.startswith(LIBRARY)


class Marsh(Run):
    def __init__(self, folder, monkeypatch):
        super().__init__(folder)
        for name, module in list(sys.modules.items()):
            for clock_name in ("monotonic", "perf_counter", "thread_time"):
                if name.startswith(("livesteer.rank", "livesteer.frames")) and hasattr(module, clock_name):
                    monkeypatch.setattr(module, clock_name, lambda: self.now + self.cpu_s)
        monkeypatch.setattr(clock, "now_s", lambda: self.now + self.cpu_s)
        monkeypatch.setattr(clock, "held_s", lambda: self.now + self.cpu_s)
        monkeypatch.setattr(clock, "cpu_s", lambda: self.cpu_s)
        monkeypatch.setattr(clock, "queued_s", float)
        self.start()
        self.steering.delete("water")
        fields = dict.fromkeys(FIELDS, "m") | {"bed": livesteer.Field("m", static=True)}
        self.water = self.steering.mesh("sea", domain=(0, 0, 1, 1), cells=(4 * PATCHES, 4), fields=fields)
        self.lo = np.stack([4 * np.arange(PATCHES), np.zeros(PATCHES, int)], 1)
        self.water.set_layout(np.zeros(PATCHES), self.lo, self.lo + 4)
        self.state = {name: self.steering.empty((PATCHES, 4, 4)) for name in FIELDS}
        for name in FIELDS:
            self.water[name] = lambda name=name: self.state[name]
        self.water["bed"] = np.add(0, np.zeros((PATCHES, 4, 4)), out=self.steering.empty((PATCHES, 4, 4)))
        self.board, self.regridded = Board(self.cluster.node_dir("n"), 1, 1), False
        self.agent_s = 0.0  # for each step
        self.has_one_call = False

    def advance(self):
        steering, self.step, self.now = self.steering, self.step + 1, self.now + STEP_S
        for name, old in self.state.items():
            self.state[name] = steering.empty(old.shape)
            self.state[name][...] = self.step
            steering.release(old)
        if self.step % 4 == 0:
            self.water.edit("bed", [0])[0], self.regridded = self.step, True
        self.board.cores[cores.ELSEWHERE] += self.agent_s
        self.board.cores[cores.QUERIES] += self.agent_s
        if self.has_one_call:
            steering.end_step(self.step, 0.0, lambda: [0.5, 0.25])
            return
        steering.agree(0.5)
        if steering.looking and self.regridded:
            self.water.set_layout(np.zeros(PATCHES), self.lo, self.lo + 4)
            self.regridded = False
        steering.apply(self.step, 0.0)
        steering.publish(self.step, 0.0)

    def measure(self, steps=800):
        """The shares of the time that the library has taken and been charged, and of steps that have a frame."""

        def count(frame, event, _):
            """It leaves out the solver's call and the one that this passes on to, which come before any clock."""
            inner = event == "call" and all(is_librarys(it) for it in (frame, frame.f_back, frame.f_back.f_back))
            self.cpu_s += CALL_S * inner

        boundary = self.steering._boundary
        for _ in range(2):
            began_s, frames = self.cpu_s, boundary._voter.published
            for step in range(steps):
                if step % 10 == 0:
                    self.stage(float(step))
                sys.setprofile(count)
                try:
                    self.advance()
                finally:
                    sys.setprofile(None)
        spent_s = self.cpu_s - began_s
        kept = (boundary._voter.published - frames) / steps
        return spent_s / (steps * STEP_S), boundary.accounts.controller.allowance.share, kept


@pytest.fixture
def marsh(tmp_path, monkeypatch):
    gc.disable()  # Python 3.11.2 can crash if it collects while a profiler walks the stack
    yield Marsh(tmp_path, monkeypatch)
    gc.enable()


@pytest.mark.parametrize("watched_until", [0.0, np.inf])
def test_nearly_all_of_the_librarys_calls_are_charged(marsh, watched_until):
    marsh.board.floats[board.WATCHED_UNTIL] = watched_until
    taken, charged, _ = marsh.measure()
    assert 0.85 * taken < charged < 1.05 * taken


def test_they_are_charged_in_an_end_step_that_has_nothing_to_do(marsh):
    marsh.has_one_call, marsh.stage = True, id
    marsh.steering._boundary.accounts._lane = "boundary"
    taken, charged, _ = marsh.measure()
    assert 0.85 * taken < charged < 1.05 * taken


def test_what_agree_found_of_looking_ends_with_the_step_that_end_step_ends(marsh):
    marsh.steering._boundary.accounts._lane = "boundary"
    for _ in range(200):
        marsh.advance()
    for _ in range(8):
        marsh.step += 1
        marsh.steering.agree(0.5)  # It is for a step that the solver rejects.
        marsh.steering.end_step(marsh.step, 0.0, float)
        assert marsh.steering._boundary.looking.is_due


def test_every_step_is_kept_while_steering_is_under_its_target(marsh):
    taken, _, kept = marsh.measure()
    assert taken < 0.04 and kept == 1


def test_the_charge_stays_within_the_budget_once_steering_is_at_its_target(marsh):
    _, alone, _ = marsh.measure()
    target = TARGET * 0.05 - UNSEEN_S / STEP_S
    marsh.agent_s = (target - alone + 0.003) * STEP_S
    _, charged, kept = marsh.measure()
    assert charged < 0.05 and kept < 0.1  # The ranks answer instead.


@pytest.mark.parametrize("call", ["empty", "edit"])
def test_getting_pages_is_charged_in_full(marsh, monkeypatch, call):
    def commit(*given, plain=Arena.commit):
        marsh.cpu_s += 0.02
        return plain(*given)

    marsh.board.floats[board.WATCHED_UNTIL] = np.inf
    _, usual, _ = marsh.measure(steps=400)
    marsh.steering._boundary.presenter._writer.pool._pins[:] = np.full(SLOTS, np.inf).data
    with monkeypatch.context() as slow:
        slow.setattr(Arena, "commit", commit)
        slow.setattr("livesteer.frames.pool.PINNED_MAX", SLOTS)
        if call == "empty":
            marsh.steering.empty((PATCHES, 4, 4))
        else:
            marsh.water.edit("bed", [0])
    _, charged, _ = marsh.measure(steps=15)
    assert RECENT_S * (charged - usual) == pytest.approx(0.02, rel=0.3)
