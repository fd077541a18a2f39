"""Where a run's gateways are, and the token for them, from whatever the user gave `connect`."""

from __future__ import annotations

import json
import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple, cast
from urllib.parse import parse_qs, urlsplit

import msgspec

from livesteer.model.errors import BadRequest, Unauthorized, Unavailable
from livesteer.wire import public, secure

FILE_NAME = "connection.json"
TOKEN_CHARS_MAX = 256

Target = str | os.PathLike[str] | Sequence[str] | Mapping[str, Any] | None


class Place(NamedTuple):
    address: str  # HOST:PORT
    keys: secure.Keys


class ConnectionFile(msgspec.Struct):
    gateways: list[str]
    token: str | None = None
    ca: str | None = None  # certificates to trust, relative to the file
    run: str | None = None  # its id, in a file that is written again when the run moves


def locate(target: Target, token: str | None, ca: str | os.PathLike[str] | None) -> tuple[list[Place], str]:
    """The token is the one given, else the one in the file or the URL's fragment, else $LIVESTEER_TOKEN."""
    connection = load_connection(target)
    if not connection.gateways:
        raise BadRequest("no gateway is listed; give at least one URL such as http://127.0.0.1:8700")
    urls = [_split(url) for url in connection.gateways]
    in_url = parse_qs(urlsplit(connection.gateways[0]).fragment).get("token", [""])[0]
    token = (token or connection.token or in_url or os.environ.get("LIVESTEER_TOKEN", "")).strip()
    if not token:
        raise Unauthorized(f"there is no token; use a {FILE_NAME}, pass token=, or set LIVESTEER_TOKEN")
    if len(token) > TOKEN_CHARS_MAX or not token.isascii():
        raise Unauthorized("that is not a token; `livesteer token add` makes one")
    return [_place(*url, token, ca or connection.ca) for url in urls], token


def default_target() -> str:
    return os.environ.get("LIVESTEER_CONNECTION") or os.environ.get("LIVESTEER_DIR") or "run"


def file_of(target: Target) -> Path | None:
    """The file or folder that it names, if any."""
    target = default_target() if target is None else target
    is_path = isinstance(target, os.PathLike) or (isinstance(target, str) and "://" not in target)
    return Path(cast(str, target)).expanduser() if is_path else None


def load_connection(target: Target) -> ConnectionFile:
    if target is None:
        target = default_target()
    if isinstance(target, str) and "://" in target:
        return ConnectionFile(target.split(","))
    if isinstance(target, Mapping):
        return _convert(target, "the connection")
    if not isinstance(target, str | os.PathLike):
        return _convert({"gateways": target}, "the list of gateways")
    path = Path(target).expanduser()
    if path.is_dir() or (not path.exists() and not path.suffix):
        path /= FILE_NAME
    if not path.exists():
        raise Unavailable(f"{path} does not exist; name a run's folder, its {FILE_NAME} or a gateway's http:// URL")
    try:
        stored = json.loads(path.read_bytes())
    except (OSError, ValueError, RecursionError) as error:
        raise BadRequest(f"cannot read {path} as JSON: {error}") from error
    connection = _convert(stored, str(path))
    connection.ca = connection.ca and str(path.parent / connection.ca)
    return connection


def _convert(value: Any, what: str) -> ConnectionFile:
    try:
        return msgspec.convert(value, ConnectionFile)
    except msgspec.ValidationError as error:
        raise BadRequest(
            f'{what} should be like {{"gateways": ["http://HOST:PORT"], "token": "..."}}: {error}'
        ) from None


def _split(url: str) -> tuple[str, str, int]:
    try:
        parts = urlsplit(url.strip())
        host, port = parts.hostname, parts.port or (443 if parts.scheme == "https" else 80)
    except ValueError:
        host = None
    if not host or parts.scheme not in ("http", "https"):
        raise BadRequest(
            f"{url.partition('#')[0]!r} is not a gateway's URL; write http://HOST:PORT or https://HOST:PORT"
        )
    return parts.scheme, host, port


def _place(scheme: str, host: str, port: int, token: str, ca: str | os.PathLike[str] | None) -> Place:
    """A token is sent only to a gateway that has proved itself, or within this machine if the token has no pin."""
    keys = secure.Keys()
    if scheme == "https":
        try:
            keys = public.TrustedKeys(ca)
        except OSError as error:
            raise BadRequest(f"cannot load the certificates in {ca}: {error}") from error
    elif pin := public.pin_in(token):
        keys = public.PinnedKeys(pin)
    elif not (public.is_loopback(host) or public.is_this_machine(host, port)):
        raise Unauthorized(
            f"this token would go to {host} in the clear, since it is cut short or from an earlier release; "
            "`livesteer token add` makes a new one"
        )
    return Place(f"[{host}]:{port}" if ":" in host else f"{host}:{port}", keys)
