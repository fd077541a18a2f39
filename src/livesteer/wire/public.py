"""How a researcher's client knows a gateway, so that it can send its token.

A token starts with a pin: a hash of the certificate that the gateways of its folder hold. A client asks for that
certificate by a fixed name and compares it. So it needs no other file, and it works through any forwarded port.
"""

from __future__ import annotations

import base64
import hashlib
import ipaddress
import os
import re
import secrets
import socket
import ssl

from livesteer.model.extras import IS_LIGHT
from livesteer.wire.secure import Keys
from livesteer.wire.tls import LARGE_RECORDS

PINNED_NAME = "pinned.livesteer.invalid"
_TOKEN = re.compile(r"ls_([A-Za-z0-9_-]{24})[A-Za-z0-9_-]{32}")


class WrongGateway(ConnectionError):
    pass


class PinnedKeys(Keys):
    def __init__(self, pin: str, large_records: bool = False) -> None:
        self._pin, self.local_key = pin, pin.encode()
        self._large_records = large_records

    def with_large_records(self) -> Keys:
        return PinnedKeys(self._pin, large_records=not IS_LIGHT)

    def client_tls(self, host: str) -> tuple[ssl.SSLContext, str]:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE  # `check` is stricter than either
        if self._large_records:
            context.set_alpn_protocols([LARGE_RECORDS])
        return context, PINNED_NAME

    def check(self, tls: ssl.SSLSocket | ssl.SSLObject) -> None:
        if pin_of(tls.getpeercert(binary_form=True) or b"") != self._pin:
            raise WrongGateway("the token is wrong, or was not made for what is listening there; it has not been sent")


class TrustedKeys(Keys):
    """For https://, where the system's authorities or those in `ca` vouch for the host's name."""

    def __init__(self, ca: str | os.PathLike[str] | None) -> None:
        self._context = ssl.create_default_context(cafile=ca)

    def client_tls(self, host: str) -> tuple[ssl.SSLContext, str]:
        return self._context, host


def pin_of(certificate_der: bytes) -> str:
    return base64.urlsafe_b64encode(hashlib.sha256(certificate_der).digest()[:18]).decode()


def new_token(pin: str) -> str:
    return f"ls_{pin}{secrets.token_urlsafe(24)}"


def pin_in(token: str) -> str | None:
    return match[1] if (match := _TOKEN.fullmatch(token)) else None


def is_this_machine(host: str, port: int) -> bool:
    """Whether the kernel would reach every address of a host from that address itself. Nothing is sent."""
    try:
        for family, kind, _, _, address in socket.getaddrinfo(host, port, type=socket.SOCK_DGRAM):
            with socket.socket(family, kind) as probe:
                probe.connect(address)
                if not is_loopback(str(address[0])) and probe.getsockname()[0] != address[0]:
                    return False
    except OSError:
        return False
    return True


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host.removeprefix("::ffff:")).is_loopback
    except ValueError:
        return host == "localhost"
