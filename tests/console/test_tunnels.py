"""Whoever gets the near end of a closed tunnel gets nothing from the console that used it."""

from __future__ import annotations

import base64
import hashlib
import http.client
import socket
import socketserver
import ssl
import sys
import threading
from contextlib import closing, suppress
from multiprocessing.connection import wait

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from livesteer.cli.console import console_link
from livesteer.model.cluster import split_address
from livesteer.wire import certificates
from tests.console import cloud
from tests.console.conftest import launch
from tests.console.support import Console
from tests.support import unmet, wait_until


class Tunnel(socketserver.ThreadingTCPServer):
    """Once it is taken, it answers for itself, with a certificate of its own, and notes what each caller says."""

    daemon_threads = True

    def __init__(self, far_end):
        super().__init__(("127.0.0.1", 0), None)
        self.far_end, self.is_taken, self.heard = far_end, False, []
        own = certificates.public_certificate(certificates.new_public_authority(), ["127.0.0.1"])
        self.tls = certificates.showing(own, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER))

    def finish_request(self, near, _):
        if self.is_taken:
            said = b""
            with suppress(OSError):
                is_tls = near.recv(1, socket.MSG_PEEK) == b"\x16"
                with self.tls.wrap_socket(near, server_side=True) if is_tls else near as stream:
                    said = stream.recv(4096)
            return self.heard.append(said)
        with suppress(OSError), socket.create_connection(self.far_end) as far:
            while not self.is_taken:
                for end in wait([near, far], 0.1):  # select() fails once a worker has over 1,024 descriptors
                    if not (data := end.recv(1 << 16)):
                        return None
                    (far if end is near else near).sendall(data)
        return None


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, ranks=1, command=[sys.executable, cloud.__file__, "--no-mesh"])


def certificate_of(cluster):
    return ssl.get_server_certificate(split_address(cluster.cluster.gateways[0].public))


def test_a_gateway_keeps_the_certificate_that_a_browser_has_accepted(cluster):
    accepted = certificate_of(cluster)
    cluster.restart("gateway0")
    cluster.wait_ready()
    assert certificate_of(cluster) == accepted


def test_a_console_that_came_through_a_tunnel_tells_its_next_holder_nothing(cluster, browser):
    key = x509.load_pem_x509_certificate(certificate_of(cluster).encode()).public_key()
    pin = base64.b64encode(hashlib.sha256(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)).digest())
    trusting = launch(browser.browser_type, f"--ignore-certificate-errors-spki-list={pin.decode()}")
    with Tunnel(split_address(cluster.cluster.gateways[0].public)) as tunnel:
        threading.Thread(target=tunnel.serve_forever, daemon=True).start()
        try:
            page = trusting.new_page()
            page.goto(f"http://127.0.0.1:{tunnel.server_address[1]}/#{console_link(cluster.connection).split('#')[1]}")
            Console(page).drawn()
            tunnel.is_taken = True
            wait_until(lambda: len(tunnel.heard) > 1)
            assert not any(tunnel.heard)
        finally:
            trusting.close()
            tunnel.shutdown()


def test_a_proxy_that_ends_tls_on_the_gateways_machine_is_redirected_only_once(cluster):
    def get(path):
        with closing(http.client.HTTPConnection(cluster.cluster.gateways[0].public, timeout=60)) as connection:
            connection.request("GET", path, headers={"Host": "localhost"})
            with connection.getresponse() as response:
                return response.status, response.getheader("Location")

    assert get(get("/")[1].removeprefix("https://localhost")) == (200, None)


@pytest.mark.parametrize("shift", [1, pytest.param(0, marks=unmet("bug 874: it sends what a local browser would"))])
def test_a_page_is_never_served_plainly_through_a_tunnel(cluster, shift):
    """The browser is on another machine, where the tunnel's near end may have any port."""
    host, port = split_address(cluster.cluster.gateways[0].public)
    with closing(http.client.HTTPConnection(host, port, timeout=60)) as connection:
        connection.request("GET", "/", headers={"Host": f"127.0.0.1:{port + shift}"})
        with connection.getresponse() as response:
            assert response.getheader("Location", "").startswith("https://")
