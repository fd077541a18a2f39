"""The helpers that tests/rank/boundary/test_quiet.py shares with other tests."""

import pytest

import livesteer
from livesteer.agent.frames import NodeFrames
from livesteer.budget import clock
from livesteer.frames import board, control
from livesteer.frames.board import Board
from livesteer.frames.mailbox import Mailbox
from livesteer.model.cluster import Cluster, GatewayPlace
from livesteer.model.entries import Command, Entry, Script, chain, genesis
from livesteer.rank.collectives.comm import Alone
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.wire import codec

SHAPE = (1, 4, 4)
CLOCK_S = 2e-5  # between two readings of a clock, so that a ballot is too expensive for each short step


class Run(Alone):
    """It is its own communicator, so that it sees the width of each reduction."""

    def __init__(self, folder):
        self.now, self.step, self.widths, self.index, self.digest = 0.0, 0, [], 0, genesis("run")
        self.cpu_s = 0.0
        self.cluster = Cluster("run", "", [GatewayPlace("", "")], [], [], shm_dir=str(folder))

    def start(self):
        self.steering = livesteer.Steering(
            self, AttemptStart(Script("run"), None, 1, self.cluster), LogSource(None, None), "n"
        )
        self.water = self.steering.mesh(
            "water", domain=(0, 0, 1, 1), cells=(4, 4), fields={"level": livesteer.Field("m", writable=True)}
        )
        self.water.set_layout(0, (0, 0), (4, 4))
        self.knobs = self.steering.parameters("knobs", gain=livesteer.Param(0.0))
        self.box, self.frames = Mailbox(self.cluster.node_dir("n")), NodeFrames(self.cluster.node_dir("n"))
        Board(self.cluster.node_dir("n"), 1, 1).floats[board.WATCHED_UNTIL] = float("inf")
        self.frames.scan()
        self.level = self.steering.empty(SHAPE)
        self.water["level"] = lambda: self.level

    def cpu_time(self):
        self.cpu_s += CLOCK_S
        return self.cpu_s

    def wall_time(self):
        return self.now + self.cpu_time()

    def minimum(self, values):
        self.widths.append(len(values))

    def advance(self, step_s=0.004, trials=1, agrees_after=0, publishes=True):
        steering, self.step = self.steering, self.step + 1
        old, self.level = self.level, steering.empty(SHAPE)
        self.level[...] = self.step
        steering.release(old)
        self.now += step_s * (not trials)
        for _ in range(trials):
            self.now += step_s / trials
            assert steering.agree(0.5) == 0.5
        steering.apply(self.step)
        for _ in range(agrees_after):
            self.now += step_s
            steering.agree(0.5)
        if publishes:
            steering.publish(self.step, 0.0)

    def stage(self, gain):
        body = codec.encode(Command("knobs#0", "set", {"gain": gain}, builtin=True, effects=("dt",)))
        self.index, self.digest = self.index + 1, chain(self.digest, body)
        assert self.box.append([Entry(self.index, body, self.digest)])

    def newest(self):
        return self.frames.frame(1, self.frames.least(control.NEWEST))


@pytest.fixture
def run(tmp_path, monkeypatch):
    made = Run(tmp_path)
    monkeypatch.setattr(clock, "now_s", made.wall_time)
    monkeypatch.setattr(clock, "held_s", made.wall_time)
    monkeypatch.setattr(clock, "cpu_s", made.cpu_time)
    monkeypatch.setattr(clock, "queued_s", float)
    made.start()
    for _ in range(1000):
        made.advance()
    return made
