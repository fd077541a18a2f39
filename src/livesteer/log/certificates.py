"""Mutual TLS for the run's own etcd members."""

from __future__ import annotations

import os
import ssl
from collections.abc import Iterable
from pathlib import Path

from livesteer.model.cluster import Cluster
from livesteer.wire.certificates import run_identity

AUTHORITY, CERTIFICATE, KEY = "authority.pem", "certificate.pem", "key.pem"


def write_certificates(cluster: Cluster, folder: Path, hosts: Iterable[str] = ()) -> None:
    """Writes AUTHORITY, CERTIFICATE and KEY into `folder`. The certificate serves `hosts`, and is also a client's."""
    for name, data in zip((AUTHORITY, CERTIFICATE, KEY), run_identity(cluster, "log", hosts), strict=True):
        with open(folder / name, "wb", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
            file.write(data)


def tls_context(cluster: Cluster, hosts: Iterable[str] = (), server: bool = False) -> ssl.SSLContext:
    """A context that proves it belongs to the run, and accepts only others that do."""
    return run_identity(cluster, "log", hosts).context(server)
