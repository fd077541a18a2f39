"""A lent array keeps its pages through edits and `close`, and a reader that an edit overtakes still gets its step."""

import ctypes
import os
import socket
import struct
from threading import Thread
from types import SimpleNamespace

import numpy as np
import pytest

from livesteer.agent.bulk.chunks import MeshChunks, items_in
from livesteer.agent.bulk.holds import Hold
from livesteer.agent.bulk.port import BulkPort
from livesteer.agent.bulk.store_writer import StoreWriter
from livesteer.client.bulk.transfer import Transfer
from livesteer.frames import edits
from livesteer.wire import bulk
from tests.frames.scene import DOMAIN, KEY, Scene, field


class Registration:
    """A pipe holds the page of an array's first cell, as a network card or a GPU would."""

    def __init__(self, array):
        self._out, into = os.pipe()
        first_cell = (ctypes.c_size_t * 2)(array.ctypes.data, 8)
        assert ctypes.CDLL(None).vmsplice(into, first_cell, ctypes.c_size_t(1), 0) == 8
        os.close(into)

    def read(self):
        with open(self._out, "rb") as pipe:
            return struct.unpack("d", pipe.read())[0]


@pytest.mark.parametrize("cells", [32, 256])
@pytest.mark.parametrize("way", ["rows", "all", "pinned", "close"])
def test_a_write_reaches_whoever_has_registered_the_array(tmp_path, cells, way):
    scene = Scene(tmp_path, cells=cells)
    frame, bed = scene.advance(), scene.water["bed"]
    registration = Registration(bed)
    if way == "pinned":
        frame.pin(KEY, 600.0)
    if way == "close":
        scene.publisher.close()
    else:
        scene.water.edit("bed", None if way == "all" else [0])
    bed[0] = 5
    assert registration.read() == 5 and (scene.read(scene.serial, "bed") == -1).all()


def test_a_shared_array_keeps_its_pages_and_its_last_frame_at_close(tmp_path):
    scene = Scene(tmp_path)
    level = scene.filled(1.0, in_place=True)
    scene.water["level"] = lambda: level
    scene.publish()
    registration = Registration(level)
    scene.publisher.close()
    level[...] = 5
    frame = scene.frames.frame(1, scene.serial)
    assert registration.read() == 5 and (field(frame, "level") == 1).all() and frame.intact()


def held(tmp_path):
    """A gather's hold on a bed of 3 MB, in one chunk."""
    scene = Scene(tmp_path, cells=256)
    scene.water["bed"][...] = before = np.random.default_rng(0).random(scene.shape)
    hold = Hold(scene.advance(), KEY, ["bed"], 600.0)
    hold.pin()
    pieces = hold.frame.pieces(KEY)
    hold.chunks = MeshChunks(pieces, {"bed": "bed"}, items_in(pieces, list(DOMAIN)), 1 << 30)
    return scene, hold, before


@pytest.mark.parametrize("edited_after", [0, 1, 5])
def test_a_node_writes_its_step_to_a_store_though_the_field_is_edited_meanwhile(tmp_path, edited_after):
    scene, hold, before = held(tmp_path)
    written = []
    for number, slab in enumerate(StoreWriter._slabs(SimpleNamespace(_hold=hold), "bed", 0)):
        if number == edited_after:
            scene.water.edit("bed")[...] = 7
        written.append(bytes(slab))
    assert (scene.water["bed"] == 7).all() and b"".join(written) == before.tobytes()


def test_a_chunk_that_is_edited_as_it_is_sent_arrives_with_its_step(tmp_path):
    scene, hold, before = held(tmp_path)
    pending = [7]

    def send(stream, buffers):
        if pending:
            scene.water.edit("bed")[...] = pending.pop()
        stream.sendall(b"".join(buffers))

    port, transfer, arrived = object.__new__(BulkPort), object.__new__(Transfer), np.empty(scene.shape)
    port._pacer = SimpleNamespace(send=send, shared=True, slice_bytes=1 << 20)
    vars(transfer).update(_round_trip_s=0.0, _table_dtype=bulk.table_dtype(hold.chunks.spec), spill=None, store=None)
    vars(transfer).update(manifest=SimpleNamespace(mark=hold.frame.mark, shared=False))
    vars(transfer).update(place=lambda *_: {"bed": arrived}, _moved_bytes=0)
    stripe = SimpleNamespace(next=0, start=0, start_cell=0, portion=SimpleNamespace(node="node"))
    near, far = socket.socketpair()
    with near, far:
        sender = Thread(target=port._read, args=(hold, SimpleNamespace(lend=False, first=0, end=1), far))
        sender.start()
        transfer._receive(near, stripe)
        sender.join()
    assert not pending and np.array_equal(arrived, before)


def test_a_gather_that_undoes_one_edit_in_a_copy_is_not_torn_by_the_next(tmp_path, monkeypatch):
    scene = Scene(tmp_path, cells=256)
    scene.water["bed"][...] = before = np.random.default_rng(0).random(scene.shape)
    frame, restored, pending = scene.advance(), edits.restored, [7]
    scene.water.edit("bed", [0])[0] = 3
    hold = Hold(frame, KEY, ["bed"], 600.0)
    hold.pin()

    def overtaken(memory, records):
        if pending:
            scene.water.edit("bed")[...] = pending.pop()
        return restored(memory, records)

    monkeypatch.setattr(edits, "restored", overtaken)
    with hold.reading():
        pieces = hold.frame.pieces(KEY)
        hold.chunks = MeshChunks(pieces, {"bed": "bed"}, items_in(pieces, list(DOMAIN)), 1 << 30)
    is_right = b"".join(StoreWriter._slabs(SimpleNamespace(_hold=hold), "bed", 0)) == before.tobytes()
    assert not pending and is_right
