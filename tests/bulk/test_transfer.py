"""A transfer against modelled nodes and links."""

import contextlib
import itertools
import socket
import threading
import time

import numpy as np
import pytest

from livesteer.client.bulk import transfer
from livesteer.client.bulk.throttle import Throttle
from livesteer.model.errors import Overloaded
from livesteer.model.spec import Field, ObjectSpec
from livesteer.wire import bulk, link, tree

SPEC = ObjectSpec("water", "mesh", domain=((0, 0), (1, 1)), cells=(8, 8), fields={"level": Field()})
SHAPE = (1, 8, 8)


class Nodes:
    """Every chunk's cells hold its number. `before(number, part)` runs ahead of each of its four parts."""

    ways, near = 1, False

    def __init__(self, nodes, chunks, before=lambda number, part: None):
        portions = [
            bulk.Portion(f"node{n}", b"\1", chunks, 64 * chunks, chunks, 64, SHAPE[1:], [()]) for n in range(nodes)
        ]
        self.manifest = bulk.Manifest("g", 1, tree.Mark(1, 1, 0.0, 0), SPEC, ["level"], None, portions, [], False)
        self.before = before

    def read(self, request, turn):
        ours, theirs = socket.socketpair()
        threading.Thread(target=self.serve, args=(request, theirs), daemon=True).start()
        return ours

    def serve(self, request, stream):
        with stream, contextlib.suppress(OSError):
            for number in range(request.first, request.end):
                head = bulk.Head(number, number, 64 * number, SHAPE, request.lend)
                table = bytes(bulk.table_dtype(SPEC).itemsize)
                parts = link.frame(head), table, np.full(SHAPE, float(number)).tobytes(), link.frame(bulk.Done())
                for part, data in enumerate(parts):
                    self.before(number, part)
                    if part == 3 and request.lend and not self.hears_receipt(stream):
                        return
                    stream.sendall(data)

    def hears_receipt(self, stream):
        return stream.recv(1) == bulk.RECEIPT

    def ping(self, turn):
        pass

    def keep(self, request):
        pass


def gather(nodes, throttle, timeout_s=30.0):
    job, got = transfer.Transfer(nodes, nodes.manifest, timeout_s, throttle), []
    job.run(lambda chunk: got.append((chunk.node, int(chunk.value.max()))))
    assert sorted(got) == sorted(
        (portion.node, n) for portion in nodes.manifest.portions for n in range(portion.chunks)
    )
    return job


@pytest.fixture(autouse=True)
def brisk(monkeypatch):
    monkeypatch.setattr(transfer, "_PROBE_S", 0.005)
    monkeypatch.setattr(transfer, "_RENEW_S_MAX", 0.005)


def test_streams_grow_while_a_renewal_waits_for_its_step():
    """The nodes send nothing until eight streams are open, and no renewal is answered until then."""
    opened, enough = [], threading.Event()

    class Slow(Nodes):
        def read(self, request, turn):
            opened.append(request.node)
            if len(opened) >= 8:
                enough.set()
            return super().read(request, turn)

        def keep(self, request):
            enough.wait(30)

    nodes = Slow(16, 2, lambda *_: enough.wait(30))
    assert gather(nodes, Throttle(2, 16, trickles=True)).resumed == 0


def test_a_held_stream_is_not_taken_for_a_stalled_reader(monkeypatch):
    monkeypatch.setattr(transfer, "STALL_S", 0.2)
    assert gather(Nodes(1, 1, lambda *_: time.sleep(0.2)), Throttle(1, 1), timeout_s=0.1).resumed == 0


def test_streams_outlast_a_queue_that_pings_wait_in_too(monkeypatch):
    """The queue grows to several times the silence that is allowed on an idle link."""
    monkeypatch.setattr(transfer, "SILENCE_S", 0.3)
    queue_s = [0.1]

    class Queued(Nodes):
        def ping(self, turn):
            time.sleep(queue_s[0])

    def wait_in_queue(number, part):
        if not part:
            queue_s[0] = 0.1 * (number + 1)
            time.sleep(queue_s[0])

    assert gather(Queued(1, 6, wait_in_queue), Throttle(1, 1)).resumed == 0


def test_a_link_that_is_too_slow_for_receipts_gets_copies(monkeypatch):
    monkeypatch.setattr(bulk, "IDLE_S", 0.02)

    class Impatient(Nodes):
        near = True

        def hears_receipt(self, stream):
            return False

    assert gather(Impatient(1, 2, lambda *_: time.sleep(0.05)), Throttle(1, 1), timeout_s=0.01).resumed == 1


@pytest.mark.parametrize("broken", [None, 0])
def test_streams_spread_over_all_gateways_that_work(broken):
    """Each gateway's link carries one chunk at a time."""
    links, chunks, own = [threading.Lock() for _ in range(3)], [0, 0, 0], threading.local()

    class Linked(Nodes):
        ways = 3

        def read(self, request, turn):
            if turn == broken:
                raise ConnectionError
            ours, theirs = socket.socketpair()
            threading.Thread(target=lambda: (setattr(own, "way", turn), self.serve(request, theirs))).start()
            return ours

    def cross(number, part):
        if not part:
            with links[own.way]:
                chunks[own.way] += 1
                time.sleep(0.002)

    job = gather(Linked(24, 8, cross), Throttle(6, 6))
    assert all(count >= 32 for way, count in enumerate(chunks) if way != broken) and job.resumed <= 3


def test_a_full_gateway_is_not_asked_for_more_streams_again_and_again():
    room, refused = threading.Semaphore(2), []

    class Full(Nodes):
        def read(self, request, turn):
            if not room.acquire(timeout=0.02):
                refused.append(request)
                raise Overloaded("full", 0.05)
            return super().read(request, turn)

        def serve(self, request, stream):
            super().serve(request, stream)
            room.release()

    gather(Full(12, 8, lambda *_: time.sleep(0.002)), Throttle(12, 12))
    assert 1 <= len(refused) <= 14


def test_streams_grow_although_most_pings_meet_a_passing_delay():
    """The nodes send nothing until all their streams are open. Two pings in three take a second."""
    opened, enough = set(), threading.Event()
    round_trips_s = itertools.chain([0.005] * 3, itertools.cycle([1.0, 1.0, 0.005]))

    class Counted(Nodes):
        def read(self, request, turn):
            opened.add(request.node)
            if len(opened) == 32:
                enough.set()
            return super().read(request, turn)

    nodes = Counted(32, 1, lambda *_: enough.wait(30))
    job = transfer.Transfer(nodes, nodes.manifest, 1.0, Throttle(2, 32, trickles=True))
    job._ping = lambda: next(round_trips_s)
    job.run(lambda chunk: None)
    assert job.resumed == 0
