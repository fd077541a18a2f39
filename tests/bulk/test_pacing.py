"""Bulk data keeps to its share of the budget, and waiting for that must not itself use it up."""

from types import SimpleNamespace

import pytest

from livesteer.agent import slack
from livesteer.agent.bulk import pacing
from livesteer.agent.meter import SPARE_SHARE, Meter
from livesteer.budget import clock, cores
from livesteer.budget.allowance import Allowance
from livesteer.frames import board
from livesteer.frames.board import Board, LastBoundary


@pytest.mark.parametrize(("debt_s", "naps_s"), [(0.0, []), (1e-5, [0.004]), (0.5, [0.5]), (30.0, [1.0])])
def test_a_debt_is_slept_off_at_once_but_never_for_longer_than_a_reader_waits(monkeypatch, debt_s, naps_s):
    naps = []
    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: sum(naps), sleep=naps.append))
    meter = SimpleNamespace(
        shared=False, charge_bulk=lambda _: None, bulk_pause_s=lambda _: max(debt_s - sum(naps), 0.0)
    )
    pacing.Pacer(meter).wait()
    assert naps == naps_s


class Sender:
    """An agent's thread, on a clock that the test moves. The ranks allow a pace of 0.04."""

    def __init__(self, folder, monkeypatch, shared):
        self.now, self.cpu_s = 100.0, 0.0
        monkeypatch.setattr(clock, "now_s", lambda: self.now)
        monkeypatch.setattr(clock, "cpu_s", lambda: self.cpu_s)
        self.board = Board(folder, 1, 1)
        self.pace = 0.04
        self.meter = Meter(SimpleNamespace(state=self.state, board=self.board, outboxes={}), shared)
        self.meter.charge()

    def state(self):
        return LastBoundary(1, 0.0, 60.0, 1, Allowance(1, 0.05, pace=self.pace))

    def send(self, seconds, upload=False):
        """As eagerly as it may. Returns its CPU time."""
        until, before_s = self.now + seconds, self.cpu_s
        while self.now < until:
            self.cpu_s += 0.001
            self.meter.charge_bulk(upload)
            self.now += max(self.meter.bulk_pause_s(upload), 0.001)
        return self.cpu_s - before_s


def test_a_long_pause_buys_a_gather_no_burst_and_the_ranks_hear_that_it_waits(tmp_path, monkeypatch):
    sender = Sender(tmp_path, monkeypatch, shared=True)
    spent_s = sender.send(2)
    assert 0.04 * 2 < spent_s < 0.04 * 2.6
    assert sender.board.cores[cores.TRANSFERS] == pytest.approx(spent_s)
    assert sender.board.floats[board.PRESSED_UNTIL] > sender.now
    assert sender.board.ints[board.CALLS] == 1  # That ends a calm period.


def test_on_a_core_of_its_own_only_a_small_part_of_its_time_counts(tmp_path, monkeypatch):
    sender = Sender(tmp_path, monkeypatch, shared=False)
    assert sender.send(2) == pytest.approx(2, rel=0.01)
    assert sender.board.cores[cores.TRANSFERS] == pytest.approx(2 * SPARE_SHARE, rel=0.01)


def test_a_commands_array_does_not_wait_for_a_gather(tmp_path, monkeypatch):
    sender = Sender(tmp_path, monkeypatch, shared=True)
    sender.cpu_s += 1.0
    sender.meter.charge_bulk(upload=False)
    assert sender.meter.bulk_pause_s(upload=False) > 20
    assert 0.04 * 10 < sender.send(10, upload=True) < 0.04 * 11


def test_what_was_owed_at_a_low_pace_is_paid_off_at_a_higher_one(tmp_path, monkeypatch):
    sender = Sender(tmp_path, monkeypatch, shared=True)
    sender.pace = 1e-4
    sender.cpu_s += 0.01
    sender.meter.charge_bulk(upload=False)
    assert sender.meter.bulk_pause_s(upload=False) > 90
    sender.pace = 0.04
    assert sender.meter.bulk_pause_s(upload=False) < 0.25


@pytest.mark.parametrize("step_s", [0.05, 2.0])
def test_a_gather_takes_its_pace_from_each_of_the_ranks_cores_from_the_start(tmp_path, monkeypatch, step_s):
    here = [0]
    monkeypatch.setattr(clock, "core", lambda: here[-1])
    monkeypatch.setattr(slack, "move", here.extend)
    monkeypatch.setattr(Meter, "_hear_ranks", lambda _: None)
    monkeypatch.setattr(
        Sender, "state", lambda _: SimpleNamespace(step_s=step_s, allowance=Allowance(1, 0.05, pace=0.04))
    )
    sender = Sender(tmp_path, monkeypatch, shared=True)
    sender.meter._slack, sender.meter._ranks_cores = slack.Slack(frozenset(range(5))), frozenset(range(4))
    sender.send(2)
    for core in range(4):
        assert 0.04 * 1.5 < sender.board.cores[cores.row_of(core) + cores.AGENT] < 0.04 * (2.1 + step_s / 2)


@pytest.mark.parametrize(("allowed_s", "size"), [(1e-5, 256 << 10), (2e-3, 10**6), (0.1, pacing.SLICE_BYTES)])
def test_a_slice_fits_in_what_one_step_allows(allowed_s, size):
    assert pacing.Pacer(SimpleNamespace(shared=True, bulk_step_s=allowed_s)).slice_bytes == size
