"""What bulk connections say. Each carries one request, and then its answers with their raw bytes.

Bulk data is what is too large for a message: gathers out of the simulation, and large arrays into it. It has sockets
and threads of its own, so no query or command ever queues behind it.

Read:    Ready from the gateway; then for each chunk Head, its table, each field's values, and Done.
         If the values were lent, Done waits for the reader's RECEIPT, and so for the last read of the rank's buffer.
         If it names a Store, the node writes the values there, and sends each chunk's table once it has.
Upload:  Ready, the bytes, Done.
Fetch:   Begin, the bytes, and Checked; or Elsewhere; or, to a gateway that asks for a blob that isn't there, Done.

A Failure may stand in the place of any answer. In place of Done or Checked, it voids the bytes before it.
Ready may come before any answer, as a sign of life.
"""

from __future__ import annotations

import contextlib
import socket
from pathlib import Path
from typing import Annotated, Any, TypeVar

import numpy as np
from msgspec import Meta, Struct

from livesteer.model.entries import Blob
from livesteer.model.errors import BadRequest
from livesteer.model.spec import Field, ObjectSpec
from livesteer.wire import api, codec, link, tree

MAGIC = b"\x89LSB"
RECEIPT = b"\x06"
REQUEST_BYTES_MAX = 1 << 18  # a polygon fits
CHUNK_BYTES = 4 << 20
LEASE_S_MIN, LEASE_S_MAX = 2.0, 30.0
IDLE_S = 30.0  # after which a server drops a connection on which nothing moves


class Message(Struct, tag=True, frozen=True):
    pass


class Pin(Message, frozen=True):
    """Answered by Manifest."""

    object: str
    fields: list[str]
    region: Any = None
    seen: api.Seen = api.Seen()
    timeout_s: float = 10.0
    lease_s: float = 10.0
    chunk_bytes: int = CHUNK_BYTES
    last_kept: bool = False  # these two are as in a query
    key: str = ""
    run_id: str = ""  # if no other run will do
    store: str = ""  # the path, if nodes are to write one, so that it can be refused before anything is pinned
    max_level: int | None = None  # Finer patches are left out of a nested mesh, and otherwise sampled at this level.
    box_bytes_max: int = 0  # If set, a patch with more bytes than this comes as several boxes.


class StoreArray(Struct, frozen=True):
    """The folder of one field's chunk files. Where nodes' shares meet, each writes a part for the client to join."""

    name: str
    file_bytes: Annotated[int, Meta(ge=1)]
    dims: Annotated[int, Meta(ge=1, le=8)]

    def file_name(self, start: int, end: int | None = None) -> str:
        """For the bytes from `start` to the end of their chunk, or to `end` if that comes first."""
        number, offset = divmod(start, self.file_bytes)
        is_part = offset or (end is not None and end - start < self.file_bytes)
        return f"part.{start}" if is_part else ".".join(["c", str(number), *"0" * (self.dims - 1)])


class Store(Struct, frozen=True):
    """An unfinished Zarr store that nodes write into."""

    path: str
    arrays: list[StoreArray]  # by field


class Keep(Message, frozen=True):
    """Renews a gather's lease on all nodes, or ends it. Answered by Done."""

    gather: str
    attempt: int
    serial: int
    end: bool = False


class Read(Message, frozen=True):
    gather: str
    serial: int
    node: str
    first: int
    end: int
    lend: bool = False  # whether the reader is so near that a receipt for each chunk costs little
    store: Store | None = None
    start_cell: Annotated[int, Meta(ge=0)] = 0  # of the node's share, in that store


class Ping(Message, frozen=True):
    """Answered by Ready."""


class Upload(Message, frozen=True):
    blob: Blob


class Fetch(Message, frozen=True):
    """From inside the cluster. A node that names itself may be sent to another node that has the bytes."""

    blob: Blob
    node: str = ""
    heal: bool = True  # whether a gateway that lacks the blob should get it from the others
    offset: int = 0  # the bytes that the caller has already


class Replicate(Message, frozen=True):
    """From another gateway. Answered by Done, once the blob is on this gateway's disk."""

    blob: Blob


class Opening(Struct, frozen=True):
    key: str  # a client's token. It is empty inside the cluster, where the connection itself is the proof
    request: Pin | Keep | Read | Ping | Upload | Fetch


class Portion(Struct, frozen=True, array_like=True):
    """One node's share of a gather. Items are patches or points, and a point counts as one cell."""

    node: str
    ranks: bytes
    items: int
    cells: int
    chunks: int
    chunk_cells_max: int
    shape: tuple[int, ...] | None  # of every item, if they are all alike
    columns: list[tuple[int, ...]]  # by field: the shape of a cell's value, which is () unless points hold vectors


class Manifest(Message, frozen=True):
    gather: str
    attempt: int
    mark: tree.Mark
    spec: ObjectSpec  # in which each expression that is gathered stands as a field
    fields: list[str]
    region: Any
    portions: list[Portion]
    missing: list[api.Gap]
    shared: bool  # agents take CPU from the ranks, so each gives only a trickle
    columns: list[tuple[int, ...]] | None = None  # as in a portion, if there is none
    run_id: str = ""
    max_level: int | None = None  # if the mesh may have finer levels than this, which were not gathered
    parent_run_id: str = ""  # It is never sent. The client fills it in.

    @property
    def dtypes(self) -> dict[str, np.dtype]:
        """Of one cell of each field. NumPy turns a vector's into a last axis of whatever array is made with it."""
        fields = {name: self.spec.fields[name] for name in self.fields}
        return cell_dtypes(fields, self.portions[0].columns if self.portions else self.columns)

    @property
    def items(self) -> int:
        return sum(portion.items for portion in self.portions)

    @property
    def cells(self) -> int:
        return sum(portion.cells for portion in self.portions)

    @property
    def cell_bytes(self) -> int:
        return sum(dtype.itemsize for dtype in self.dtypes.values())

    @property
    def nbytes(self) -> int:
        return self.cells * self.cell_bytes

    @property
    def shape(self) -> tuple[int, ...]:
        """Of all the cells together: a stack if the items are alike, and otherwise their cells end to end."""
        shapes = {portion.shape for portion in self.portions}
        shape = shapes.pop() if len(shapes) == 1 else None
        return (self.cells,) if shape is None else (self.items, *shape)


class Head(Message, frozen=True):
    number: int
    item: int  # the first, counted within the portion
    cell: int
    shape: tuple[int, ...]
    lent: bool = False


class Ready(Message, frozen=True):
    pass


class Done(Message, frozen=True):
    pass


class Begin(Message, frozen=True):
    pass


class Checked(Message, frozen=True):
    """The CRC-32C of a whole blob, taken by a gateway from bytes that matched their SHA-256."""

    crc: int


class Elsewhere(Message, frozen=True):
    address: str


Answer = TypeVar("Answer", bound=Message)
decode_opening = codec.decoder(Opening).decode
decode_inner = codec.decoder(Fetch | Replicate).decode
_decode_answer = codec.decoder(Manifest | Head | Ready | Done | Begin | Checked | Elsewhere | api.Failure).decode


def cell_dtypes(fields: dict[str, Field], columns: list[tuple[int, ...]] | None = None) -> dict[str, np.dtype]:
    columns = columns or [()] * len(fields)
    names = ["float64" if field.derive else field.dtype for field in fields.values()]
    dtypes = [np.dtype((np.dtype(name).newbyteorder("<"), shape)) for name, shape in zip(names, columns, strict=True)]
    return dict(zip(fields, dtypes, strict=True))


def table_dtype(spec: ObjectSpec) -> np.dtype:
    shapes = {"": (), "axis": (spec.dim,), "corner": (4,)}
    return np.dtype([(name, dtype, shapes[along]) for name, dtype, along in spec.traits.columns])


def names_within(allowed: str, path: Path) -> tuple[str, ...]:
    """The way down from the folder in which the run's owner lets nodes write. Raises BadRequest if there is none."""
    if not allowed:
        raise BadRequest("this run's nodes write no files; start it with --gather-dir, or leave out by_nodes")
    if not path.parent.is_relative_to(allowed) or ".." in path.parts:
        raise BadRequest(f"this run's nodes write only within {allowed}; save it there, or leave out by_nodes")
    return path.relative_to(allowed).parts


def raw(array: np.ndarray) -> memoryview:
    """The bytes of a C-contiguous array."""
    return array.reshape(-1).view(np.uint8).data


def patience_s(idle_s: float, round_trip_s: float) -> float:
    """How long to wait on a path that may be queueing, given the wait on an idle one."""
    return idle_s + 4 * round_trip_s


def unpace(stream: socket.socket) -> None:
    """Within one machine nothing can be congested, and BBR's timers would double the CPU that each byte takes."""
    with contextlib.suppress(OSError):
        if stream.family != socket.AF_UNIX and stream.getsockname()[0] == stream.getpeername()[0]:
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


def opening(key: str, request: Any) -> bytes:
    data = link.frame(Opening(key, request))
    if len(data) > REQUEST_BYTES_MAX:
        raise BadRequest(f"the request takes {len(data)} bytes, and the limit is {REQUEST_BYTES_MAX}")
    return MAGIC + data


def greet(stream: socket.socket, key: str, request: Any) -> None:
    stream.sendall(opening(key, request))


def greet_inside(stream: socket.socket, request: Fetch | Replicate) -> None:
    """Open a connection to a gateway's tree port."""
    messages = (tree.Call(), tree.Bulk(codec.encode(request)))
    stream.sendall(b"".join([link.MAGIC, *map(link.frame, messages)]))


def send(stream: socket.socket, message: Any) -> None:
    stream.sendall(link.frame(message))


def receive_into(stream: socket.socket, buffer: memoryview) -> None:
    while buffer:
        count = stream.recv_into(buffer)
        if not count:
            raise ConnectionError("the connection closed early")
        buffer = buffer[count:]


def receive(stream: socket.socket) -> Any:
    """The next answer. A Failure is raised as its error, and anything unreadable as ConnectionError."""
    data = bytearray(link.LENGTH.size)
    receive_into(stream, memoryview(data))
    size = link.LENGTH.unpack(data)[0]
    if size > link.MESSAGE_BYTES_MAX:
        raise ConnectionError("the other end is not a gateway's bulk service")
    data = bytearray(size)
    receive_into(stream, memoryview(data))
    try:
        answer = _decode_answer(data)
    except codec.DECODE_ERRORS as error:
        raise ConnectionError(f"an answer is malformed: {error}") from error
    if isinstance(answer, api.Failure):
        raise answer.error()
    return answer


def receive_final(stream: socket.socket) -> Any:
    """Skips the Ready messages of a gateway that is still at work."""
    while isinstance(answer := receive(stream), Ready):
        pass
    return answer


def expect(stream: socket.socket, kind: type[Answer]) -> Answer:
    answer = receive(stream) if kind is Ready else receive_final(stream)
    if not isinstance(answer, kind):
        raise ConnectionError(f"got a {type(answer).__name__} in place of a {kind.__name__}")
    return answer


def interrupt(stream: socket.socket) -> None:
    """Wake the thread that is using a socket. That thread closes it."""
    with contextlib.suppress(OSError):
        socket.socket.shutdown(stream, socket.SHUT_RDWR)  # not TLS's own, which isn't safe beside a reader
