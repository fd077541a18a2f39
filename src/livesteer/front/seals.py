"""A page that came over plain HTTP can't tell who holds the port by now, so it never sends a token as it is.

It seals the token with the public key that it was loaded with. Only a gateway of the same folder, at the same host and
port, has the private key. The seal covers a challenge that dies with the port, so it can't be replayed after a resume.
`console/static/seal.js` is the other end.
"""

from __future__ import annotations

import hmac
import socket
from typing import Any

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from livesteer.front.sessions import SEAL_PREFIX, job_name
from livesteer.model.errors import Unauthorized

_NONCE = bytes(12)  # Each seal has a key of its own.
_CURVE = ec.SECP256R1()


def offer(authority: bytes, address: Any) -> dict[str, str]:
    """What a page seals with. `address` is the gateway's own end of the connection."""
    form = serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint
    return {"key": _key(authority, address).public_key().public_bytes(*form).hex(), "challenge": job_name()}


def opened(sealed: str, authority: bytes, address: Any) -> str:
    try:
        point, text = map(bytes.fromhex, sealed.removeprefix(SEAL_PREFIX).split("."))
        shared = _key(authority, address).exchange(
            ec.ECDH(), ec.EllipticCurvePublicKey.from_encoded_point(_CURVE, point)
        )
        return AESGCM(shared).decrypt(_NONCE, text, job_name().encode()).decode()
    except (ValueError, InvalidTag):
        raise Unauthorized(
            "this page came from another gateway than the one that has its port now; reload it"
        ) from None


def _key(authority: bytes, address: Any) -> ec.EllipticCurvePrivateKey:
    seed = hmac.digest(authority, f"seals {socket.gethostname()} {address}".encode(), "sha256")
    return ec.derive_private_key(1 + int.from_bytes(seed[:31], "big"), _CURVE)
