"""The buffers that stand in for pinned ones, with one rank and an agent's side in one process."""

import asyncio
import errno
import os
import threading
import time
from collections import Counter
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

import livesteer
from livesteer.agent.bulk import single_frame
from livesteer.agent.bulk.holds import Holds
from livesteer.agent.bulk.reserves import Reserves
from livesteer.agent.bulk.single_frame import SingleFrame
from livesteer.agent.frames import NodeFrames
from livesteer.frames import arena, pool
from livesteer.frames.control import NEWEST, PROVED, RESERVED_SPANS, SINGLE_FRAME_UNTIL, STEP_S
from livesteer.frames.reader import FrameLost, RankReader
from livesteer.frames.writer import FrameWriter
from livesteer.gateway.gathers import Gathers
from livesteer.model.view import load_view
from livesteer.rank.objects.declare import spatial_spec
from livesteer.rank.objects.objects import Mesh, Points
from livesteer.rank.publishing.publisher import Publisher
from livesteer.wire import api, bulk
from tests.bulk.helpers import CHURN, TIMEOUT_S, assert_whole, readers
from tests.system.support import wait_for_step

SHAPE = (1, 5 << 20)


class Node:
    """Its rank writes each step's number to a new buffer, and keeps two."""

    def __init__(self, folder):
        self.writer = FrameWriter(folder, 1, 0, 1)
        self.writer.appear(0, 0)
        self._path = folder / "rank-1-0"
        self.reader = RankReader(self._path, 0)
        frames = SimpleNamespace(attempt=1, readers=[self.reader])
        self.reserves = Reserves(frames, SimpleNamespace(shared=True, allocated=lambda: None), folder)
        self._publisher, self.step = Publisher(self.writer), 0
        spec = spatial_spec("dust", "points", (0, 0, 1, 1), {"a": livesteer.Field(dtype="u1")}, None)
        self._points = Points(spec, 0, self._publisher)
        self._points.set_rows([1], [(0, 0)])
        self.advance(4)

    def advance(self, steps):
        for _ in range(steps):
            self.step += 1
            array = self._publisher.empty(SHAPE, "u1")
            self._points["a"] = lambda array=array: array
            array[...] = self.step
            self.writer.ints[PROVED] = self.step - 1
            self._publisher.publish(self.step, self.step, 0.0, 0, [self._points], False)
            self._publisher.release(array)
            self.newest = self.reader.frame(self.step).refs(self._points.key)["a"]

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


def test_progress_is_not_claimed_while_allocation_is_stuck_and_frames_differ_in_size(tmp_path):
    node, go, begun = Node(tmp_path), threading.Event(), threading.Event()
    node.reserves._pacer.allocated = lambda: (begun.set(), go.wait())
    try:
        node.reserves.prepare([(node.reader, node.newest)])
        assert begun.wait(TIMEOUT_S)
        lacking = node.reserves.prepare([(node.reader, node.newest)])
        node.reader.control.pages[node.newest.slot] += 4096
        assert node.reserves.prepare([(node.reader, node.newest)]) == lacking > 0
    finally:
        go.set()


def pin_for(node, seconds):
    node.reader.control.pins[node.newest.slot] = time.monotonic() + seconds
    return node.newest, node.step


def test_with_a_single_frame_a_pin_costs_no_memory_and_the_newest_frame_is_kept(tmp_path):
    node = Node(tmp_path)
    pin, node.reader.floats[SINGLE_FRAME_UNTIL] = pin_for(node, 1000), time.monotonic() + 1000
    for _ in range(6):
        node.advance(1)
        newest = pin_for(node, 0.9)  # as a quick query does
        node.advance(1)
        assert node.holds(*pin) and node.holds(*newest) and node.buffers == 3
    node.advance(1)
    assert not node.reader.intact([newest[0]])
    node.reader.control.pins[pin[0].slot] = node.reader.floats[SINGLE_FRAME_UNTIL] = 0.0
    node.advance(2)
    older = node.newest, node.step
    node.advance(2)
    assert node.holds(*older) and node.buffers == 3


def test_a_single_frame_never_takes_another_gathers_step(tmp_path):
    node = Node(tmp_path)
    pins, node.reader.floats[SINGLE_FRAME_UNTIL] = [pin_for(node, 1000)], time.monotonic() + 1000
    node.advance(3)
    pins.append(pin_for(node, 1000))
    node.advance(6)
    assert all(node.holds(*pin) for pin in pins) and node.buffers == 4


class HeldBack:
    """Stands in for a gateway, with one node whose allocation stops part of the way until `go` is set."""

    def __init__(self, folder):
        self.writer = FrameWriter(folder, 1, 0, 1)
        self.writer.appear(0, 0)
        spec = spatial_spec(
            "water", "mesh", (0, 0, 1, 1), dict.fromkeys(["age", *"bcde"], "m"), None, cells=(1024, 1024)
        )
        publisher = Publisher(self.writer)
        water = Mesh(spec, 0, publisher)
        water.set_layout([0], [[0, 0]], [[1024, 1024]])
        for field in spec.fields:
            water[field] = lambda array=[np.ones((1024, 1024))]: array
        publisher.publish(1, 1, 0.0, 0, [water], True)
        frames, meter = NodeFrames(folder), SimpleNamespace(shared=True)
        frames.scan()
        self.go, self.asks, self.spec, self.counters = threading.Event(), asyncio.Queue(), spec, Counter()
        self.answerer = SimpleNamespace(lost=0)
        self.reserves = Reserves(frames, SimpleNamespace(shared=True, allocated=lambda: self.go.wait()), folder)
        self.single_frame = SingleFrame(frames, self.answerer)
        self.holds = Holds("node", frames, meter, self.reserves, self.single_frame)
        run_state = SimpleNamespace(spec=lambda _: spec, vitals=meter, regular=True, mark=1, lasting=1, step=1)
        self.run_state, self.gathers = (
            run_state,
            Gathers(
                SimpleNamespace(run_id=""),
                run_state,
                self,
                None,
                SimpleNamespace(added_to=lambda seen: seen),
                self.counters,
            ),
        )
        self.gathers.keep = self.keep
        self.control = frames.readers[0].control

    def submit(self, caller, query, answer, view, first_asked_at):
        args = load_view(view).plan(self.spec, query.args, 1).args
        offers, _ = self.holds.pin(SimpleNamespace(attempt=1, serial=1, key=self.spec.key), args)
        answer(api.Reply(0, 1, 1, 0.0, 0, {"value": msgspec.to_builtins(offers, builtin_types=[bytes])}))
        self.asks.put_nowait(query)

    async def keep(self, request):
        self.holds.keep(None, msgspec.structs.asdict(request))

    @property
    def reserved_bytes(self):
        return sum(self.control.pages[slot] for span in RESERVED_SPANS for slot in self.control.reserves(span))


def test_a_gather_waits_with_nothing_pinned_until_its_reserve_is_allocated(tmp_path):
    async def gather():
        node = HeldBack(tmp_path)
        pinning = asyncio.create_task(node.gathers.pin(None, bulk.Pin("water", ["age"], timeout_s=TIMEOUT_S)))
        pinning.add_done_callback(node.asks.put_nowait)
        try:
            for _ in range(3):
                assert await node.asks.get() is not pinning, f"it did not wait: {pinning.result()}"
                assert not node.holds.by_gather and not any(node.control.pins)
            node.go.set()
            manifest = await pinning
            assert manifest.cells == 1024 * 1024 and any(node.control.pins)
            assert node.reserved_bytes >= 8 * manifest.cells
        finally:
            node.go.set()
            node.holds.close()

    asyncio.run(gather())


async def test_a_gather_of_a_fifth_field_is_told_to_wait(tmp_path):
    node = HeldBack(tmp_path)
    node.go.set()
    try:
        for field in ("age", *"bcd"):
            await node.gathers.pin(None, bulk.Pin("water", [field], timeout_s=TIMEOUT_S))
        with pytest.raises(livesteer.Overloaded, match="other gathers"):
            await node.gathers.pin(None, bulk.Pin("water", ["e"], timeout_s=TIMEOUT_S))
        assert len(node.holds.by_gather) == 4
    finally:
        node.holds.close()


async def test_a_gather_waits_for_a_copy_while_the_run_steps_and_needs_only_one(tmp_path):
    node, late = HeldBack(tmp_path), api.Failure.of(0, livesteer.Unavailable("no step"))
    vars(node.run_state).update(regular=False, attempt=1, applied=0, problems=list)
    submit, steps = node.submit, iter([2, 3, 3, 4, 5, None])

    def submit_when_paid(caller, query, answer, view, first_asked_at):
        if (step := next(steps)) is None:
            return submit(caller, query, answer, view, first_asked_at)
        node.run_state.step = step
        answer(late)

    node.submit = submit_when_paid
    try:
        with pytest.raises(livesteer.Unavailable, match="no step"):
            await node.gathers.pin(None, bulk.Pin("water", ["age"]))
        assert node.run_state.step == 3
        assert (await node.gathers.pin(None, bulk.Pin("water", ["age"]))).cells == 1024 * 1024
        node.holds._tick()
        assert node.asks.qsize() == 1 and not node.reserves.filling
    finally:
        node.go.set()
        node.holds.close()


@pytest.mark.parametrize("fates", ["rr", "wrwr", "wrww"])
async def test_a_gather_that_waits_for_a_copy_gives_up_if_the_queue_refuses_it_twice(tmp_path, fates):
    node, errors = HeldBack(tmp_path), {"r": livesteer.Overloaded("too much"), "w": livesteer.Unavailable("no step")}
    vars(node.run_state).update(regular=False, attempt=1, applied=0, problems=list)
    submit, left = node.submit, list(fates)

    def submit_in_the_end(caller, query, answer, view, first_asked_at):
        if not left:
            return submit(caller, query, answer, view, first_asked_at)
        node.run_state.step += 1
        answer(api.Failure.of(0, errors[left.pop(0)]))

    node.submit = submit_in_the_end
    try:
        pinning = node.gathers.pin(None, bulk.Pin("water", ["age"]))
        if fates.count("r") == 1:
            assert (await pinning).cells == 1024 * 1024
        else:
            with pytest.raises(livesteer.Overloaded, match="too much"):
                await pinning
        assert not left
    finally:
        node.go.set()
        node.holds.close()


async def test_a_frame_that_is_overwritten_is_lost_and_the_simulation_is_not_blamed(tmp_path):
    node = HeldBack(tmp_path)
    for reader, ref in node.holds._frames.frame(1, 1).refs(node.spec.key, ["age"]):
        node.control.generations[ref.slot] += 1
        [buffer] = [it for free in node.writer.pool._free.values() for it in free if it.slot == ref.slot]
        np.frombuffer(buffer.memory, "u1", reader.array(ref).nbytes).fill(0x7F)
    with pytest.raises(FrameLost):
        await node.gathers.pin(None, bulk.Pin("water", ["age"]))
    assert not node.holds.by_gather


def test_a_large_gather_with_long_steps_allocates_only_once_queries_miss_the_older_frame(tmp_path, monkeypatch):
    monkeypatch.setattr(single_frame, "_LACKING_BYTES_MIN", 1 << 20)

    async def gather():
        node = HeldBack(tmp_path)
        node.control.floats[STEP_S] = 1.0

        def look(new_frames, lost):
            node.control.ints[NEWEST] += new_frames
            node.answerer.lost += lost
            node.single_frame._look()
            node.holds._tick()

        try:
            await asyncio.wait_for(node.gathers.pin(None, bulk.Pin("water", ["age"], timeout_s=TIMEOUT_S)), TIMEOUT_S)
            for new_frames, lost in [(0, 0), (1, 3), (0, 2), (0, 0), (0, 0)]:  # as a step ends
                look(new_frames, lost)
            assert not node.reserves.filling and not node.reserved_bytes
            look(0, 1)
            assert node.reserves.filling and node.control.floats[SINGLE_FRAME_UNTIL] > time.monotonic()
            node.go.set()
            node.reserves._thread.join()
            look(0, 0)
            assert node.reserved_bytes >= 8 << 20 and not node.control.floats[SINGLE_FRAME_UNTIL]
        finally:
            node.go.set()
            node.holds.close()

    asyncio.run(gather())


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
