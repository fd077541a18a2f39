"""The certificates that a run makes for itself.

Inside the cluster the authority's key is derived from the run's secret. So whoever can read cluster.json can make a
certificate that the others accept, nobody else can, and there is nothing more to hand out to other machines. The
gateways' public port has an authority of its own, since researchers' tokens outlast a run.
"""

from __future__ import annotations

import hmac
import ipaddress
import ssl
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from typing import Any, NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from livesteer.model.cluster import Cluster
from livesteer.model.memory import memory_file

Key = Ed25519PrivateKey | ec.EllipticCurvePrivateKey
_PEM = serialization.Encoding.PEM
_ALWAYS = datetime(1970, 1, 1, tzinfo=UTC), datetime(2200, 1, 1, tzinfo=UTC)  # whatever a machine's clock says
_RENEWAL = timedelta(180)
_SIGNS = x509.KeyUsage(True, False, False, False, False, True, False, False, False)
_SERVES = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])


class Identity(NamedTuple):
    """Each is PEM."""

    authority: bytes
    certificate: bytes
    key: bytes

    def context(self, server: bool) -> ssl.SSLContext:
        """A context that shows this certificate, and accepts only others from the same authority."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(cadata=self.authority.decode())
        return showing(self.certificate + self.key, context)


def showing(pem: bytes, context: ssl.SSLContext) -> ssl.SSLContext:
    """OpenSSL loads a key only from a file, so this one is in memory."""
    fd = memory_file("key")
    with open(fd, "wb", buffering=0) as file:
        file.write(pem)
        context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
    return context


def run_identity(cluster: Cluster, purpose: str, hosts: Iterable[str] = ()) -> Identity:
    """A new certificate that serves `hosts`, and is also a client's. Each purpose has its own authority."""
    seed = hmac.digest(cluster.secret.encode(), f"{purpose} authority {cluster.run_id}".encode(), "sha256")
    authority, key = Ed25519PrivateKey.from_private_bytes(seed), Ed25519PrivateKey.generate()
    root = _sign(purpose, authority, authority, (), _ALWAYS)
    return Identity(root, _sign(purpose, key, authority, hosts, _ALWAYS), _private(key))


def new_public_authority() -> bytes:
    """A certificate and its key. Browsers don't take Ed25519."""
    key = ec.generate_private_key(ec.SECP256R1())
    return _sign("gateway", key, key, (), _ALWAYS) + _private(key)


def public_certificate(authority_pem: bytes, hosts: Iterable[str]) -> bytes:
    """A certificate for `hosts` and its key. Browsers refuse one that lasts over 398 days.

    It is the same to the byte for half a year. So a browser that has been told to accept it stays connected through
    restarts, and warns again only of another listener.
    """
    authority: Any = serialization.load_pem_private_key(authority_pem, None)
    names, now = sorted(set(hosts)), datetime.now(UTC)
    start = now - (now - _ALWAYS[0]) % _RENEWAL
    seed = hmac.digest(authority_pem, repr((names, start.isoformat())).encode(), "sha512")
    key = ec.derive_private_key(1 + int.from_bytes(seed[:31]), ec.SECP256R1())
    return _sign("gateway", key, authority, names, (start - timedelta(7), start + timedelta(390))) + _private(key)


def _sign(purpose: str, key: Key, authority: Key, hosts: Iterable[str], valid: tuple[datetime, datetime]) -> bytes:
    key_id = x509.SubjectKeyIdentifier.from_public_key(key.public_key())  # Each key has one certificate.
    is_root = key is authority
    issuer = _name(f"{purpose} authority")
    subject = issuer if is_root else _name(f"{purpose} user")
    draft = (
        x509.CertificateBuilder(issuer, subject, key.public_key(), 1 + int.from_bytes(key_id.digest[:19]))
        .not_valid_before(valid[0])
        .not_valid_after(valid[1])
        .add_extension(x509.BasicConstraints(ca=is_root, path_length=None), critical=True)
        .add_extension(key_id, critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.public_key()), critical=False)
        .add_extension(_SIGNS if is_root else _SERVES, critical=is_root)
    )
    if names := [_host_name(host) for host in sorted(set(hosts))]:
        draft = draft.add_extension(x509.SubjectAlternativeName(names), critical=False)
    if isinstance(authority, Ed25519PrivateKey):
        return draft.sign(authority, None).public_bytes(_PEM)
    return draft.sign(authority, hashes.SHA256(), ecdsa_deterministic=True).public_bytes(_PEM)


def _private(key: Key) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def _name(role: str) -> x509.Name:
    # Not a common name, which etcd would take for a user's.
    return x509.Name([x509.NameAttribute(NameOID.ORGANIZATION_NAME, f"Livesteer {role}")])


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host.encode("idna").decode())
