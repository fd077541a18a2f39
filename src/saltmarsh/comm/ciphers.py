"""Hides one link's messages, and refuses any that is changed, repeated or out of its turn."""

from __future__ import annotations

import secrets
from itertools import count

import numpy as np

_NONCE_BYTES = 12


class Cipher:
    """Nonces are random, since a greeting that is replayed to another run can give the same keys."""

    def __init__(self, own_key: bytes, their_key: bytes) -> None:
        from cryptography.exceptions import InvalidTag  # Ranks on one machine are spared its memory.
        from cryptography.hazmat.primitives.ciphers.aead import AESGCM

        self._own, self._theirs, self._forged = AESGCM(own_key), AESGCM(their_key), InvalidTag
        self._sent, self._received = count(), count()

    def seal(self, body: memoryview) -> memoryview:
        nonce = secrets.token_bytes(_NONCE_BYTES)
        return memoryview(nonce + self._own.encrypt(nonce, body, next(self._sent).to_bytes(8, "little")))

    def open(self, sealed: np.ndarray) -> np.ndarray:
        nonce, body = sealed.data[:_NONCE_BYTES], sealed.data[_NONCE_BYTES:]
        try:
            plain = self._theirs.decrypt(nonce, body, next(self._received).to_bytes(8, "little"))
        except (self._forged, ValueError):
            raise ConnectionError("a message from it was changed on the way") from None
        return np.frombuffer(plain, np.uint8).copy()
