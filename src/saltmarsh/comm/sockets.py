"""The transport for ranks that outnumber the cores or are started separately: TCP with blocking waits.

Two ranks share one link, which the higher one dials the first time that they need it. Messages carry no tags: both
ends make the same calls in the same order, so a link's order is enough. For the same reason both ends count the same
calls, and drop an idle link at the same one without a word. A link that closes at any other time means a dead rank.
Between machines, each message is encrypted and authenticated.
"""

from __future__ import annotations

import hmac
import secrets
import select
import socket
import struct
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np
from msgspec import msgpack

from saltmarsh.comm import Buffer, Communicator
from saltmarsh.comm.ciphers import Cipher
from saltmarsh.errors import PeerLost

Address = tuple[str, int]

RADIX = 8  # of the reduction tree: four levels for 4,096 ranks, the lowest mostly within a machine
IDLE_CALLS = 512  # ownership drifts, and without this a rank would end up linked to most others
STRANGERS_MAX = 1024
_LENGTH = struct.Struct("<Q")
_NONCE_BYTES = 16
_HELLO = struct.Struct(f"<32s{_NONCE_BYTES}sQ")  # a proof of the token, a nonce and a rank


class TokenListener:
    """A listening socket that lets in only callers who prove that they have the token. Silent ones hold nobody up.

    A greeting works once, so it is of no use to somebody who overhears it.
    """

    def __init__(self, listener: socket.socket, token: bytes) -> None:
        self._listener = listener
        self._token = token
        self._nonces: set[bytes] = set()  # of the greetings that were let in
        self.nonce = b""  # of the last of those
        self._strangers: dict[int, tuple[socket.socket, bytearray]] = {}
        self._poll = select.poll()
        self._poll.register(listener, select.POLLIN)

    def admit(self, timeout_s: float | None = None) -> tuple[int, socket.socket] | None:
        """Wait for the next caller with the token, and return its rank and socket; None after a silent timeout."""
        while events := self._poll.poll(None if timeout_s is None else timeout_s * 1000):
            for descriptor, _ in events:
                if descriptor in self._strangers and (caller := self._hear(descriptor)):
                    return caller
            if any(descriptor == self._listener.fileno() for descriptor, _ in events):
                self._accept()
        return None

    def _accept(self) -> None:
        if len(self._strangers) >= STRANGERS_MAX:
            self._forget(next(iter(self._strangers))).close()
        caller, _ = self._listener.accept()
        self._strangers[caller.fileno()] = caller, bytearray()
        self._poll.register(caller, select.POLLIN)

    def _hear(self, descriptor: int) -> tuple[int, socket.socket] | None:
        caller, heard = self._strangers[descriptor]
        try:
            more = caller.recv(_HELLO.size - len(heard))
        except OSError:
            more = b""
        heard += more
        if more and len(heard) < _HELLO.size:
            return None
        self._forget(descriptor)
        if more:
            proof, nonce, rank = _HELLO.unpack(heard)
            if hmac.compare_digest(proof, _derive(self._token, nonce, rank)) and nonce not in self._nonces:
                self._nonces.add(nonce)
                self.nonce = nonce
                return rank, caller
        caller.close()
        return None

    def _forget(self, descriptor: int) -> socket.socket:
        self._poll.unregister(descriptor)
        return self._strangers.pop(descriptor)[0]

    def close(self) -> None:
        for descriptor in list(self._strangers):
            self._forget(descriptor).close()
        self._listener.close()


def dial(address: Address, token: bytes, rank: int, nonce: bytes = b"") -> socket.socket:
    """Open a connection that a `TokenListener` lets in."""
    connection = socket.create_connection(address)
    nonce = nonce or secrets.token_bytes(_NONCE_BYTES)
    connection.sendall(_HELLO.pack(_derive(token, nonce, rank), nonce, rank))
    return connection


def _derive(token: bytes, *context: object) -> bytes:
    return hmac.digest(token, msgpack.encode(context), "sha256")


@dataclass(slots=True)
class _Link:
    socket: socket.socket
    cipher: Cipher | None
    last_call: int = 0
    early: bytearray = field(default_factory=bytearray)  # read while our own sends were stuck

    def read_into(self, buffer: memoryview) -> None:
        done = min(len(self.early), len(buffer))
        if done:
            buffer[:done] = self.early[:done]
            del self.early[:done]
        while done < len(buffer):
            count = self.socket.recv_into(buffer[done:], 0, socket.MSG_WAITALL)
            if not count:
                raise ConnectionResetError("it closed the connection")
            done += count

    def write_some(self, parts: list[memoryview]) -> list[memoryview]:
        """Send what fits without waiting, and return the rest."""
        try:
            count = self.socket.sendmsg(parts, (), socket.MSG_DONTWAIT)
        except BlockingIOError:
            return parts
        while parts and count >= len(parts[0]):
            count -= len(parts.pop(0))
        return [parts[0][count:], *parts[1:]] if parts else parts


@dataclass(slots=True)
class _PendingMinimum:
    """Stands for an MPI request."""

    comm: Communicator
    array: np.ndarray
    done: bool = False

    def Test(self) -> bool:
        return self.done

    def Wait(self) -> None:
        if not self.done:
            self.comm.minimum(np.empty(0))


def _tree(rank: int, size: int) -> tuple[list[int], list[int]]:
    """A rank's parent (none for rank 0) and children. Clearing its lowest non-zero digit gives the parent."""
    children: list[int] = []
    stride = 1
    while stride < size and rank % (stride * RADIX) == 0:
        children += range(rank + stride, min(rank + stride * RADIX, size), stride)
        stride *= RADIX
    return [rank - rank % (stride * RADIX)] if rank else [], children


class SocketCommunicator(Communicator):
    """The communicator interface on TCP. With no arguments it is a world of one rank, and opens nothing."""

    overlaps = True  # for Livesteer. A pending minimum's wait is collective, and so are Saltmarsh's checkpoints

    def __init__(
        self,
        rank: int = 0,
        addresses: Sequence[Address] = (("", 0),),
        listener: socket.socket | None = None,
        token: bytes = b"",
    ) -> None:
        self.rank = rank
        self.size = len(addresses)
        self._addresses = addresses
        self._token = token
        self._listener = TokenListener(listener, self._token_for(rank)) if listener else None
        self._links: dict[int, _Link] = {}
        self._callers: dict[int, tuple[socket.socket, bytes]] = {}  # ranks that are ahead, and have dialled already
        self._calls = 0
        self._pending: list[_PendingMinimum] = []
        self._parent, self._children = _tree(rank, self.size)

    def exchange(self, sends: Mapping[int, Buffer], sources: Iterable[int]) -> dict[int, np.ndarray]:
        self._count_call()
        return self._swap(sends, list(sources))

    def minimum(self, array: np.ndarray) -> None:
        if not self._pending or array.dtype != np.float64:
            return self._reduce(array, np.minimum)
        pending, self._pending = self._pending, []
        arrays = [array, *[it.array for it in pending]]
        joined = np.concatenate(arrays, axis=None)
        self._reduce(joined, np.minimum)
        for each in arrays:
            each[...], joined = joined[: each.size].reshape(each.shape), joined[each.size :]
        for it in pending:
            it.done = True

    def start_minimum(self, array: np.ndarray) -> _PendingMinimum:
        """Have some float64s ride in the next `minimum`. Until then, waiting for them is collective."""
        self._pending.append(_PendingMinimum(self, array))
        return self._pending[-1]

    def sum(self, array: np.ndarray) -> None:
        self._reduce(array, np.add)

    def broadcast(self, data: bytes | None, root: int = 0) -> bytes:
        self._count_call()
        message: Buffer = data or b""
        if root and self.rank == root:
            self._swap({0: message}, [])
        elif root and self.rank == 0:
            message = self._swap({}, [root])[root]
        return bytes(self._pass_down(message))

    def send_parcels(self, parcels: Mapping[int, bytes]) -> list[memoryview]:
        """Send each to its rank, and return those that come, in their senders' order.

        They hop by powers of two, so no rank needs to know who sends to it, or a link to every other.
        """
        held = [(self.rank, to, memoryview(data)) for to, data in parcels.items()]
        for hop in [1 << it for it in range((self.size - 1).bit_length())]:
            going = [it for it in held if (it[1] - self.rank) % self.size & hop]
            held = [it for it in held if not (it[1] - self.rank) % self.size & hop]
            ahead, behind = (self.rank + hop) % self.size, (self.rank - hop) % self.size
            come = self.exchange({ahead: msgpack.encode(going)}, [behind])[behind]
            held += msgpack.decode(come.data, type=list[tuple[int, int, memoryview]])
        return [it[2] for it in sorted(held, key=lambda it: it[0])]

    def _reduce(self, array: np.ndarray, combine: np.ufunc) -> None:
        self._count_call()
        for part in self._swap({}, self._children).values():
            combine(array, part.view(array.dtype).reshape(array.shape), out=array)
        self._swap(dict.fromkeys(self._parent, array), [])
        array[...] = np.frombuffer(self._pass_down(array), array.dtype).reshape(array.shape)

    def _pass_down(self, message: Buffer) -> Buffer:
        if self._parent:
            (message,) = self._swap({}, self._parent).values()
        self._swap(dict.fromkeys(reversed(self._children), message), [])  # the largest subtrees first
        return message

    def _count_call(self) -> None:
        self._calls += 1
        if self._calls % IDLE_CALLS == 0:
            idle = {rank for rank, link in self._links.items() if link.last_call < self._calls - IDLE_CALLS}
            for rank in idle.difference(self._parent, self._children):
                self._links.pop(rank).socket.close()

    def _swap(self, sends: Mapping[int, Buffer], sources: list[int]) -> dict[int, np.ndarray]:
        received = {}
        stuck = {}
        header = memoryview(bytearray(_LENGTH.size))
        rank = self.rank
        try:
            # Ascending, so that this rank dials all that it must before it waits for anyone to dial it.
            for rank in sorted({*sends, *sources}):
                (self._links.get(rank) or self._open(rank)).last_call = self._calls
            for rank, data in sends.items():
                body = data.data if isinstance(data, np.ndarray) else memoryview(data)
                body, link = body.cast("B") if body.nbytes else memoryview(b""), self._links[rank]
                if link.cipher:
                    body = link.cipher.seal(body)
                if rest := link.write_some([memoryview(_LENGTH.pack(len(body))), body]):
                    stuck[rank] = rest
            if stuck:
                self._flush(stuck, sources)
            for rank in sources:
                link = self._links[rank]
                link.read_into(header)
                received[rank] = np.empty(_LENGTH.unpack(header)[0], np.uint8)
                link.read_into(received[rank].data)
                if link.cipher:
                    received[rank] = link.cipher.open(received[rank])
        except OSError as error:
            raise self._lost(rank, error) from None
        return received

    def _flush(self, stuck: dict[int, list[memoryview]], sources: list[int]) -> None:
        """Finish large sends. Keep reading meanwhile, since the other ends may be stuck on their own."""
        reading = set(sources)
        while stuck:
            poll = select.poll()
            ranks = {self._links[rank].socket.fileno(): rank for rank in {*stuck, *reading}}
            for descriptor, rank in ranks.items():
                poll.register(descriptor, select.POLLOUT * (rank in stuck) | select.POLLIN * (rank in reading))
            for descriptor, event in poll.poll():
                rank = ranks[descriptor]
                link = self._links[rank]
                try:
                    if rank in reading and event & ~select.POLLOUT:
                        link.early += (more := link.socket.recv(1 << 20))
                        if not more:
                            reading.remove(rank)
                    if rank in stuck:
                        stuck[rank] = link.write_some(stuck[rank])
                        if not stuck[rank]:
                            del stuck[rank]
                except OSError as error:
                    raise self._lost(rank, error) from None

    def _token_for(self, rank: int) -> bytes:
        """Each listener has its own, so that a greeting opens no other's door."""
        return _derive(self._token, rank, self._addresses[rank])

    def _open(self, rank: int) -> _Link:
        if rank < self.rank:
            nonce = secrets.token_bytes(_NONCE_BYTES)
            connection = dial(self._addresses[rank], self._token_for(rank), self.rank, nonce)
        else:
            while rank not in self._callers:
                assert self._listener is not None
                if caller := self._listener.admit(timeout_s=1):
                    self._callers[caller[0]] = caller[1], self._listener.nonce
                else:
                    self._check_links()
            connection, nonce = self._callers.pop(rank)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # A machine that loses power resets nothing. Probes end the run after about three minutes of that.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in ((socket.TCP_KEEPIDLE, 90), (socket.TCP_KEEPINTVL, 10), (socket.TCP_KEEPCNT, 9)):
            connection.setsockopt(socket.IPPROTO_TCP, option, value)
        cipher = None
        if self._addresses[rank][0] != self._addresses[self.rank][0]:
            token = self._token_for(min(rank, self.rank))
            cipher = Cipher(*[_derive(token, "messages", nonce, sender) for sender in (self.rank, rank)])
        self._links[rank] = _Link(connection, cipher)
        return self._links[rank]

    def _check_links(self) -> None:
        """A dead rank never dials. Its death spreads along the tree, whose links always stay open, so look there."""
        poll = select.poll()
        ranks = {self._links[r].socket.fileno(): r for r in self._parent + self._children if r in self._links}
        for descriptor in ranks:
            poll.register(descriptor, select.POLLRDHUP)
        for descriptor, _ in poll.poll(0):
            raise self._lost(ranks[descriptor], ConnectionResetError("it closed the connection"))

    def _lost(self, rank: int, error: OSError) -> PeerLost:
        host, port = self._addresses[rank]
        return PeerLost(f"lost rank {rank} at {host}:{port}: {error}")
