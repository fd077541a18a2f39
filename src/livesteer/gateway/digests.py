"""What a repeated command is known by. Logs keep these digests, so what they cover must not change."""

from __future__ import annotations

from hashlib import blake2b
from typing import Any

from livesteer.wire import api, codec


def of(request: api.Submit) -> tuple[bytes, int]:
    """Of what the client asked for, and the size of that without its uploads."""
    digest, size = _digest(request, request.args | request.untyped, request.uploads)
    return request.digest or digest, size


def older(request: api.Submit) -> list[bytes]:
    """What logs of earlier formats may have for the same request.

    Formats 1 and 2 took a URL's arguments as declared, and format 1 had one upload or none, in place of a list.
    Format 6 knew an HTTP request's large array by the upload that was made of it.
    """
    uploads = request.uploads
    first = uploads if len(uploads) > 1 else next(iter(uploads), None)
    forms: list[Any] = [(request.args, first), (request.args, uploads), (request.args | request.untyped, uploads)]
    return [_digest(request, *it)[0] for it in forms]


def _digest(request: api.Submit, args: dict[str, object], uploads: object) -> tuple[bytes, int]:
    options = request.based_on, request.overlooks_own, request.note, request.override
    given = options if options != (None, False, "", False) else ()
    encoded = codec.encode((request.object, request.command, args, request.incarnation, uploads, *given))
    return blake2b(encoded, digest_size=16).digest(), len(encoded)
