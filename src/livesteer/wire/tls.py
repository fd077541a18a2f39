"""Python's `ssl` between a transport and a protocol.

The event loop can do this too, but takes 300 kB for each connection, keeps buffers as large as the largest message, and
doesn't count all that is unsent. This takes 50 kB, and leaves what is unsent in the transport, where it can be seen.

If both ends have offered LARGE_RECORDS, TLS carries only the keys for those: see `records`.
"""

from __future__ import annotations

import asyncio
import math
import os
import socket
import ssl
import struct
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import TYPE_CHECKING, Any, cast

if TYPE_CHECKING:
    from livesteer.wire.records import Opener, Sealer

LARGE_RECORDS = "livesteer-records-1"  # the name of an application protocol, for the handshake
_RECORD_TYPES = (b"", b"\x14", b"\x15", b"\x16", b"\x17")  # TLS refuses anything else at once
_HEADER_BYTES = 5  # of a record of TLS; the last two are its length
_RECORD_BYTES = 16 << 10
_RECORDS_A_WRITE = 8  # so that the peer decrypts some while the rest are encrypted
_FED_BYTES = 2 * _RECORD_BYTES  # at a time, since OpenSSL keeps the largest buffer that it has needed
_LAST_DATA = struct.Struct("52xI")  # Linux's tcpi_last_data_recv, in ms


class Tls(asyncio.Protocol, asyncio.Transport):
    """With no `name` it is the server. After the handshake and `check`, it makes its protocol with `factory`."""

    def __init__(
        self,
        context: ssl.SSLContext,
        name: str | None,
        check: Callable[[ssl.SSLObject], None],
        factory: Callable[[], Any],
    ) -> None:
        self._opened: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=name is None, server_hostname=name)
        self._check, self._factory = check, factory
        self._inner: Any = None
        self._buffered = False
        self._sealer: Sealer | None = None
        self._opener: Opener | None = None
        self._unfed = b""  # part of a record that has come before the protocol was made
        self._small_bytes = 0  # A lone record of this size does not wake the process.
        self._is_dozing = False  # It is False while part of a record has come, since the rest may be as small.

    async def opened(self) -> Any:
        """The protocol. Raises OSError if the handshake fails."""
        try:
            await self._opened
        except BaseException:
            self.abort()
            raise
        if self._inner is None:
            raise ConnectionResetError("it closed the connection")
        return self._inner

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        # Each write asks both, and a call of our own would cost more than the answer.
        vars(self).update(is_closing=transport.is_closing, get_write_buffer_size=self._transport.get_write_buffer_size)
        self._shake_hands()

    def data_received(self, data: bytes) -> None:
        if not self._inner:
            data = self._open_with(data)
        if self._opener:
            return self._read_records(self._opener, data)
        try:
            for start in range(0, len(data), _FED_BYTES):
                self._incoming.write(data if len(data) <= _FED_BYTES else memoryview(data)[start : start + _FED_BYTES])
                self._read()
        except ssl.SSLError:
            self._transport.abort()

    def pause_writing(self) -> None:
        if self._inner:
            self._inner.pause_writing()

    def resume_writing(self) -> None:
        if self._inner:
            self._inner.resume_writing()

    def connection_lost(self, exc: Exception | None) -> None:
        inner, self._inner = self._inner, None
        if inner:
            inner.connection_lost(exc)
        elif not self._opened.done():
            self._opened.set_exception(exc or ConnectionResetError("it closed the connection"))
            self._opened.exception()  # whoever waited may have given up

    def write(self, data: Any) -> None:
        if not self._sealer or len(data) >= _RECORD_BYTES:
            self.writelines((data,))
        elif not self._transport.is_closing():
            self._transport.write(self._sealer.seal_small(data))

    def writelines(self, list_of_data: Iterable[Any]) -> None:
        if self._transport.is_closing():
            return
        if self._sealer:
            for lot in self._sealer.seal(list_of_data):
                if not self._transport.is_closing():
                    self._transport.writelines(lot)
            return
        encrypt, take, records = self._tls.write, self._outgoing.read, []
        for piece in list_of_data:
            if len(piece) <= _RECORD_BYTES:
                encrypt(piece)
                records.append(take())
                continue
            view = memoryview(piece)
            for start in range(0, len(view), _RECORD_BYTES):
                encrypt(view[start : start + _RECORD_BYTES])
                records.append(take())
                if len(records) >= _RECORDS_A_WRITE and not self._transport.is_closing():
                    self._transport.writelines(records)
                    records = []
        self._transport.writelines(records)

    def close(self) -> None:
        if self._sealer:
            self._transport.close()
        elif not self._transport.is_closing():
            with suppress(ssl.SSLError):  # it would wait for the peer's own farewell
                self._tls.unwrap()
            self._transport.write(self._outgoing.read())
            self._transport.close()

    def abort(self) -> None:
        self._transport.abort()

    def set_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        self._inner, self._buffered = protocol, isinstance(protocol, asyncio.BufferedProtocol)

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._tls.context if name == "sslcontext" else self._transport.get_extra_info(name, default)

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._transport.set_write_buffer_limits(high, low)

    def pause_reading(self) -> None:
        self._transport.pause_reading()

    def resume_reading(self) -> None:
        self._transport.resume_reading()

    def sleep_through(self, plain_bytes: int) -> None:
        """From now on, a lone write of so few bytes stays in the kernel until more come. It needs large records."""
        if self._opener and not self._small_bytes:
            from livesteer.wire.records import ADDED_BYTES

            self._small_bytes = plain_bytes + ADDED_BYTES

    def quiet_s(self) -> float:
        """How long ago the last bytes came, with those that are slept through. Infinite if none are."""
        if not self._small_bytes or self._transport.is_closing():
            return math.inf
        facts = self.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA.size)
        return _LAST_DATA.unpack(facts)[0] / 1e3

    def _doze(self, is_dozing: bool) -> None:
        if not self._transport.is_closing():
            self._is_dozing = is_dozing
            least_bytes = self._small_bytes + 1 if is_dozing else 1
            self.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, least_bytes)

    def _open_with(self, data: bytes) -> bytes:
        """Returns what follows the opening. TLS gets one record at a time, so that it takes none of that."""
        data, self._unfed = self._unfed + data, b""
        while not self._opened.done():
            end = _HEADER_BYTES + int.from_bytes(data[3:_HEADER_BYTES])
            if len(data) < end and data[:1] in _RECORD_TYPES:
                self._unfed = data
                return b""
            self._incoming.write(data[:end])
            data = data[end:]
            self._shake_hands()
        return data if self._inner else b""

    def _shake_hands(self) -> None:
        try:
            try:
                self._tls.do_handshake()
            finally:
                self._transport.write(self._outgoing.read())
            self._check(self._tls)
            if self._tls.selected_alpn_protocol() == LARGE_RECORDS:
                self._share_keys()
        except ssl.SSLWantReadError:
            return
        except OSError as error:
            self._opened.set_exception(error)
            self._transport.close()
            return
        self.set_protocol(self._factory())
        self._inner.connection_made(self)
        self._opened.set_result(None)

    def _share_keys(self) -> None:
        from livesteer.wire.records import KEY_BYTES, Opener, Sealer  # A run on one machine never loads a cipher.

        if self._tls.server_side:
            keys = self._tls.read(2 * KEY_BYTES)
            if len(keys) < 2 * KEY_BYTES:
                raise ConnectionResetError("it sent no keys")
            theirs, ours = keys[:KEY_BYTES], keys[KEY_BYTES:]
        else:
            ours, theirs = os.urandom(KEY_BYTES), os.urandom(KEY_BYTES)
            self._tls.write(ours + theirs)
            self._transport.write(self._outgoing.read())
        self._sealer = Sealer(ours)
        self._opener = Opener(theirs)

    def _read_records(self, opener: Opener, data: bytes) -> None:
        """Bytes that complete no record are passed on as none, since a slow link must not be taken for a silent one."""
        plain = None
        try:
            for plain in opener.open(data):
                if self._transport.is_closing():
                    return
                self._inner.data_received(plain)
        except ssl.SSLError:
            return self._transport.abort()
        if plain is None and data and not self._transport.is_closing():
            self._inner.data_received(b"")
        if self._small_bytes and self._is_dozing != opener.is_between_records:
            self._doze(opener.is_between_records)

    def _read(self) -> None:
        tls, incoming, is_closing = self._tls, self._incoming, self._transport.is_closing
        while (incoming.pending or tls.pending()) and not is_closing():
            try:
                if self._buffered:
                    buffer = self._inner.get_buffer(-1)
                    got: Any = tls.read(len(buffer), buffer)
                else:
                    got = tls.read(_RECORD_BYTES)
            except ssl.SSLWantReadError:
                return
            if not got:
                return self.close()
            if self._buffered:
                self._inner.buffer_updated(got)
            else:
                self._inner.data_received(got)
