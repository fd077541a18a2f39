"""The key in the address of a layer of tiles. A GIS saves that address in its projects, so it must give little away.

A key names one layer, and lets its holder see only that, until it expires, the token that asked for it is revoked,
or the console's session that asked for it is signed out. It is signed with the run's secret, so every gateway takes it
and none has to remember it.
"""

from __future__ import annotations

import base64
import hmac
import math
import time

import msgspec

from livesteer.front.sessions import Holder
from livesteer.gateway import Gateway
from livesteer.model import crs
from livesteer.model.errors import BadRequest, Unauthorized, Unavailable
from livesteer.model.expressions import resolve
from livesteer.wire import api

HOURS_MAX = 31 * 24
_KEY_CHARS_MAX = 7000  # A request's first line may have 8,190.


class Layer(msgspec.Struct, frozen=True, array_like=True):
    object: str
    field: str
    low: float
    high: float
    token_digest: bytes
    ends_at: float  # Unix time
    session: bytes = b""

    @property
    def holder(self) -> Holder:
        return Holder(self.token_digest.hex(), self.session.hex())


def answer(gateway: Gateway, holder: Holder, request: api.AskTiles) -> api.Tiles | api.Failure:
    try:
        return _issue(gateway, holder, request)
    except (BadRequest, Unavailable) as error:
        return api.Failure.of(request.id, error)


def _issue(gateway: Gateway, holder: Holder, request: api.AskTiles) -> api.Tiles:
    spec, (low, high) = gateway.run_state.spec(request.object), request.limits
    if "window" not in spec.traits.views or not spec.crs:
        raise BadRequest(f"tiles need a mesh that declares a crs, and {spec.name} is none")
    if not (low < high and math.isfinite(high - low)):
        raise BadRequest("limits must be two finite numbers, the lower first")
    if not 0 < request.hours <= HOURS_MAX:
        raise BadRequest(f"hours must be above 0 and at most {HOURS_MAX}")
    resolve(spec, request.field)
    crs.transformer(crs.DEGREES, spec.crs)
    token_digest, session = map(bytes.fromhex, holder)
    layer = Layer(spec.name, request.field, low, high, token_digest, time.time() + 3600 * request.hours, session)
    key = _signed(gateway, base64.urlsafe_b64encode(msgspec.msgpack.encode(layer)).decode().rstrip("="))
    if len(key) > _KEY_CHARS_MAX:
        raise BadRequest("the expression is too long for an address; define a name for it")
    return api.Tiles(request.id, f"/tiles/{key}/{{z}}/{{x}}/{{y}}.png")


def layer_of(gateway: Gateway, key: str) -> Layer:
    """Raises Unauthorized."""
    text = key.partition(".")[0]
    if not (key.isascii() and hmac.compare_digest(key, _signed(gateway, text))):
        raise Unauthorized("this address is not one of this run's; `livesteer tiles` prints a new one")
    layer = msgspec.msgpack.decode(base64.urlsafe_b64decode(text + "=="), type=Layer)
    if layer.ends_at <= time.time():
        raise Unauthorized("this address has expired; `livesteer tiles` prints a new one")
    return layer


def _signed(gateway: Gateway, text: str) -> str:
    return f"{text}.{hmac.digest(gateway.cluster.secret.encode(), f'tiles {text}'.encode(), 'sha256')[:16].hex()}"
