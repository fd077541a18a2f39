"""Extra connections beside a link, over which each large message goes in equal shares.

Between machines several connections move more than one. The link itself then carries only a mark in the message's
place, and the message is delivered there, so the order is kept. Losing any connection ends the link, so nothing is
ever lost while the link lives.
"""

from __future__ import annotations

import asyncio
import logging
import socket
from collections import deque
from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any

from livesteer.wire import codec, secure
from livesteer.wire.link import LENGTH, MESSAGE_BYTES_MAX, STRIPED, UNSENT_BYTES_MAX, Link, dial

STRIPES, STRIPES_MAX = 4, 8
_WAITING_MAX = 16384
_STUCK_MS = 5000  # beats are only on the link itself, so the kernel watches these
_ANYTHING = codec.decoder()
_opening: set[asyncio.Task[None]] = set()
logger = logging.getLogger(__name__)


def open_for(link: Link, address: str, keys: secure.Keys, greeting: Any) -> None:
    """Give a link that was dialled its stripes, soon, if it leads to another machine. Each opens with `greeting`."""
    if link.transport.get_extra_info("sslcontext"):
        _opening.add(task := asyncio.create_task(_open(link, address, keys, greeting)))
        task.add_done_callback(_opening.discard)


def accept_for(link: Link, side: Link) -> None:
    """Make `side`, whose greeting has just named `link`, the next of that link's stripes."""
    if len(link.sides) >= STRIPES_MAX:
        return side.close()
    link.receiver = link.receiver or _Receiver(link)
    link.receiver.add(side)
    side.send(None)


async def _open(link: Link, address: str, keys: secure.Keys, greeting: Any) -> None:
    """One at a time, so that both ends have them in the same order. If one can't be had, none is used."""
    heard: asyncio.Queue[object] = asyncio.Queue()

    def lost(side: Link) -> None:
        heard.put_nowait(None)
        link.close()

    try:
        while len(link.sides) < STRIPES and not link.closed:
            side = await dial(address, _ANYTHING, lambda _, answer: heard.put_nowait(answer), lost, keys)
            if link.closed:
                return side.close()
            link.sides.append(side)
            stream = side.transport.get_extra_info("socket")
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _STUCK_MS)
            side.send(greeting)
            await heard.get()
        link.send_large = partial(_send, link)
    except OSError as error:
        logger.warning("sending to %s on one connection, since no more could be opened: %s", address, error)


def _send(link: Link, pieces: Sequence[Any], size: int) -> None:
    transports = [side.transport for side in link.sides]
    if (
        any(it.is_closing() for it in transports)
        or sum(it.get_write_buffer_size() for it in transports) > UNSENT_BYTES_MAX
    ):
        return link.transport.abort()
    link.transport.write(LENGTH.pack(STRIPED))
    body = [memoryview(pieces[0])[LENGTH.size :], *pieces[1:]]
    for transport, share in zip(transports, _shares(body, size - LENGTH.size, len(transports)), strict=True):
        transport.writelines([LENGTH.pack(sum(map(len, share))), *share])


def _shares(pieces: Sequence[Any], size: int, count: int) -> Iterator[list[memoryview]]:
    rest = deque(memoryview(piece) for piece in pieces)
    for number in range(count):
        share, wanted = [], (number + 1) * size // count - number * size // count
        while wanted:
            if len(piece := rest.popleft()) > wanted:
                rest.appendleft(piece[wanted:])
            share.append(piece[:wanted])
            wanted -= len(share[-1])
        yield share


class _Receiver:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._shares: list[deque[memoryview]] = []
        self._waiting: deque[tuple[Any, int] | None] = (
            deque()
        )  # None for a mark, and small messages that are behind them
        self._held_bytes = 0

    def add(self, side: Link) -> None:
        self._link.sides.append(side)
        self._shares.append(deque())
        side.decode, side.bytes_max = memoryview, MESSAGE_BYTES_MAX
        side.on_message, side.on_close = partial(self._take_share, self._shares[-1]), lambda _: self._link.close()

    def mark(self) -> None:
        self._waiting.append(None)
        self._deliver()

    def take(self, message: Any, size: int) -> None:
        if not self._waiting:
            return self._link.deliver(message, size)
        self._waiting.append((message, size))
        self._hold(size)

    def _take_share(self, shares: deque[memoryview], side: Link, share: memoryview) -> None:
        self._link.received_bytes += len(share)
        shares.append(share)
        self._hold(len(share))
        self._deliver()

    def _hold(self, size: int) -> None:
        self._held_bytes += size
        if len(self._waiting) > _WAITING_MAX or self._held_bytes > 2 * MESSAGE_BYTES_MAX:
            self._link.close()

    def _deliver(self) -> None:
        link, waiting = self._link, self._waiting
        while waiting and not link.closed:
            if first := waiting[0]:
                waiting.popleft()
                self._held_bytes -= first[1]
                link.deliver(*first)
            elif all(self._shares):
                waiting.popleft()
                data = b"".join([shares.popleft() for shares in self._shares])
                self._held_bytes -= len(data)
                link.deliver_encoded(data)
            else:
                return
