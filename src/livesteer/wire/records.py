"""Large encrypted records, for the tree, Python clients and gathers between machines, after a TLS handshake.

An agent encrypts every answer on its ranks' cores. Python's `ssl` does that 16 kB at a time, with three copies, and
takes four times as long as one call of AES-GCM. So on these links TLS only proves who the two ends are, and carries one
message: two fresh keys from the dialler, one for each direction. Everything after that is a record of this module's.

A record is its length, and then AES-256-GCM of up to 256 kB. As in TLS, its nonce is its number, which is never sent,
so a record that is changed, dropped, repeated or moved fails its check and ends the link. A key is replaced by its own
hash before it has encrypted 64 GB.
"""

from __future__ import annotations

import hashlib
import ssl
import struct
from collections.abc import Iterable, Iterator
from typing import Any

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

KEY_BYTES = 32
PLAIN_BYTES_MAX = 256 << 10
_TAG_BYTES = 16
_SMALL_BYTES = 8 << 10  # Shorter pieces are joined, since a record costs more than copying them.
_RECORDS_A_KEY = 1 << 18
_LENGTH = struct.Struct("<I")
ADDED_BYTES = _LENGTH.size + _TAG_BYTES  # A record is so much longer than what it holds.


class BadRecord(ssl.SSLError):
    """The bytes are not the peer's next record."""


class _Cipher:
    """One direction of a link."""

    def __init__(self, key: bytes) -> None:
        self._key = key
        self._aead = AESGCM(key)
        self._records = 0

    def _next_nonce(self) -> bytes:
        """Call it before reading `_aead`, which it may replace."""
        self._records += 1
        if not self._records % _RECORDS_A_KEY:
            self._key = hashlib.sha256(self._key).digest()
            self._aead = AESGCM(self._key)
        return self._records.to_bytes(12)


class Sealer(_Cipher):
    def seal(self, pieces: Iterable[Any]) -> Iterator[list[bytes]]:
        """What to write for these bytes. Each lot should be written at once, while it is still in the cache."""
        lot: list[bytes] = []
        small = bytearray()
        for piece in pieces:
            if len(piece) < _SMALL_BYTES and len(small) < _SMALL_BYTES:
                small += piece
                continue
            if small:
                lot += self._record(small)
                small.clear()
            view = memoryview(piece)
            for start in range(0, len(view), PLAIN_BYTES_MAX):
                if start:
                    yield lot
                    lot = []
                lot += self._record(view[start : start + PLAIN_BYTES_MAX])
        if small:
            lot += self._record(small)
        yield lot

    def seal_small(self, plain: Any) -> bytes:
        """The same for a few bytes, which most writes are."""
        return b"".join(self._record(plain))

    def _record(self, plain: Any) -> tuple[bytes, bytes]:
        nonce = self._next_nonce()
        sealed = self._aead.encrypt(nonce, plain, None)
        return _LENGTH.pack(len(sealed)), sealed


class Opener(_Cipher):
    def __init__(self, key: bytes) -> None:
        super().__init__(key)
        self._held: list[bytes | memoryview] = []  # The start of a record that has not all come.
        self._lacking = 0  # The bytes that must follow before it is worth another look.

    @property
    def is_between_records(self) -> bool:
        return not self._held

    def open(self, data: bytes) -> Iterator[bytes]:
        """The contents of each record that these bytes complete. Raises BadRecord."""
        if self._held:
            self._held.append(data)
            self._lacking -= len(data)
            if self._lacking > 0:
                return
            data = b"".join(self._held)
            self._held = []
        rest = memoryview(data)
        while rest:
            end = _LENGTH.size + (_LENGTH.unpack_from(rest)[0] if len(rest) >= _LENGTH.size else 0)
            if end > _LENGTH.size + PLAIN_BYTES_MAX + _TAG_BYTES:
                raise BadRecord("a record is too long")
            if end > len(rest):
                self._held = [rest]
                self._lacking = end - len(rest)
                return
            nonce = self._next_nonce()
            try:
                plain = self._aead.decrypt(nonce, rest[_LENGTH.size : end], None)
            except InvalidTag:
                raise BadRecord("a record fails its check") from None
            rest = rest[end:]
            yield plain
