"""The buffers that stand in for pinned ones, with one rank and an agent's side in one process."""

import errno
import os
import time
from types import SimpleNamespace

import numpy as np

import livesteer
from livesteer.bulk.reserves import Reserves
from livesteer.frames import arena, pool
from livesteer.frames.control import RESERVED_SPANS
from livesteer.frames.reader import RankReader
from livesteer.frames.writer import FrameWriter
from tests.bulk.helpers import CHURN, TIMEOUT_S, assert_whole, readers
from tests.system.support import wait_for_step

SHAPE = (5 << 20,)


class Node:
    """Its rank writes each step's number to a new buffer, and keeps two."""

    def __init__(self, folder):
        self.writer = FrameWriter(folder, 1, 0, 1)
        self.writer.appear(0, 0)
        self._path = folder / "rank-1-0"
        self.reader = RankReader(self._path, 0)
        frames, meter = SimpleNamespace(attempt=1, readers=[self.reader]), SimpleNamespace(shared=True)
        agent = SimpleNamespace(frames=frames, meter=meter, folder=self.writer.folder)
        self.reserves = Reserves(agent, SimpleNamespace(allocated=lambda size: None))
        self.step = 0
        self.advance(4)

    def advance(self, steps):
        for _ in range(steps):
            self.step += 1
            array = self.writer.pool.lend(SHAPE, np.dtype("u1"))
            array[...] = self.step
            buffer = self.writer.pool.find(array)
            self.newest = self.writer.pool.refer(buffer, array)
            self.writer.publish(self.step, None, [buffer])

    def prepare(self, *refs):
        deadline = time.monotonic() + 60
        while self.reserves.prepare([(self.reader, ref) for ref in refs]) or self.reserves.filling:
            assert time.monotonic() < deadline
            time.sleep(0.005)

    def pin(self, *others):
        self.prepare(self.newest, *others)
        self.reader.control.pins[self.newest.slot] = time.monotonic() + 1000
        return self.newest, self.step

    def holds(self, ref, step):
        return self.reader.intact([ref]) and (self.reader.array(ref) == step).all()

    @property
    def buffers(self):
        """That have pages."""
        return os.stat(self._path).st_blocks * 512 // self.reader.control.pages[self.newest.slot]


def test_a_rank_allocates_nothing_for_pins_that_were_prepared(tmp_path):
    node, pins = Node(tmp_path), []
    for count in (4, 5):
        pins.append(node.pin(*(ref for ref, _ in pins)))
        assert node.buffers == count
        node.advance(6)
        assert node.buffers == count
    assert all(node.holds(*pin) for pin in pins)


def test_a_buffer_that_was_pinned_is_the_next_reserve(tmp_path):
    node = Node(tmp_path)
    for _ in range(10):
        ref, step = node.pin()
        node.advance(5)
        assert node.holds(ref, step) and node.buffers == 4
        node.reader.control.pins[ref.slot] = 0.0


def test_a_reserve_that_was_never_used_loses_its_pages(tmp_path, monkeypatch):
    node = Node(tmp_path)
    node.prepare(node.newest)
    assert node.buffers == 4
    monkeypatch.setattr(pool, "monotonic", lambda: time.monotonic() + 2000)
    node.advance(70)
    assert node.buffers == 3


def test_a_pin_goes_ahead_if_the_agent_cannot_allocate(tmp_path, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "full")

    node = Node(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(arena.Arena, "commit", full)
        pin = node.pin()
    assert node.buffers == 3
    node.advance(6)
    assert node.holds(*pin) and node.buffers == 4


def test_a_gather_begins_only_once_every_rank_has_a_reserve(start_cluster):
    cluster = start_cluster(ranks=2, saltmarsh=["--patches", "200", "--patch-size", "64", *CHURN])

    def filled():
        controls = [reader.control for reader in readers(cluster)]
        return [any(it.pages[slot] for span in RESERVED_SPANS for slot in it.reserves(span)) for it in controls]

    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        wait_for_step(run, 50)  # until then a rank may take a reserve as one of its usual buffers
        assert filled() == [False, False]
        stream = run["water"].stream("age")
        chunks = [next(stream)]
        assert filled() == [True, True]
        assert_whole(run["water"].spec, [*chunks, *stream])
