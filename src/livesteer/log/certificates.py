"""Mutual TLS for the run's own etcd members.

The authority's key is derived from the run's secret. So whoever can read cluster.json can make a certificate that
the members accept, nobody else can, and there is nothing more to hand out to other machines.
"""

from __future__ import annotations

import hmac
import ipaddress
import os
import ssl
import tempfile
from collections.abc import Iterable
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from livesteer.model.cluster import Cluster

AUTHORITY, CERTIFICATE, KEY = "authority.pem", "certificate.pem", "key.pem"


def _name(role: str) -> x509.Name:
    # Not a common name, which etcd would take for a user's.
    return x509.Name([x509.NameAttribute(NameOID.ORGANIZATION_NAME, f"Livesteer log {role}")])


def _draft(role: str, key: Ed25519PrivateKey, authority: Ed25519PrivateKey) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(_name(role))
        .issuer_name(_name("authority"))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        # Valid for as long as the secret is, whatever a machine's clock says after a power loss.
        .not_valid_before(datetime(1970, 1, 1, tzinfo=UTC))
        .not_valid_after(datetime(2200, 1, 1, tzinfo=UTC))
        .add_extension(x509.BasicConstraints(ca=key is authority, path_length=None), critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.public_key()), critical=False)
    )


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def write_certificates(cluster: Cluster, folder: Path, hosts: Iterable[str] = ()) -> None:
    """Writes AUTHORITY, CERTIFICATE and KEY into `folder`. The certificate serves `hosts`, and is also a client's."""
    seed = hmac.digest(cluster.secret.encode(), b"log authority " + cluster.run_id.encode(), "sha256")
    authority, key = Ed25519PrivateKey.from_private_bytes(seed), Ed25519PrivateKey.generate()
    signs_certificates = x509.KeyUsage(False, False, False, False, False, True, False, False, False)
    root = _draft("authority", authority, authority).add_extension(signs_certificates, critical=True)
    uses = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
    leaf = _draft("user", key, authority).add_extension(uses, critical=False)
    if names := [_host_name(host) for host in set(hosts)]:
        leaf = leaf.add_extension(x509.SubjectAlternativeName(names), critical=False)
    for name, data in (
        (AUTHORITY, root.sign(authority, None).public_bytes(Encoding.PEM)),
        (CERTIFICATE, leaf.sign(authority, None).public_bytes(Encoding.PEM)),
        (KEY, key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())),
    ):
        with open(folder / name, "wb", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
            file.write(data)


def tls_context(cluster: Cluster, hosts: Iterable[str] = (), server: bool = False) -> ssl.SSLContext:
    """A context that proves it belongs to the run, and accepts only others that do."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    context.verify_mode = ssl.CERT_REQUIRED
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        write_certificates(cluster, folder, hosts)
        context.load_verify_locations(folder / AUTHORITY)
        context.load_cert_chain(folder / CERTIFICATE, folder / KEY)
    return context
