"""A machine whose own name gives only loopback there, as on Debian, is still reached at its other addresses."""

import socket

import pytest

from livesteer.agent.bulk.port import _own_host
from livesteer.log.etcd_process import _listen_url
from livesteer.model.cluster import Cluster, GatewayPlace
from livesteer.wire import secure


@pytest.fixture(autouse=True)
def debian(monkeypatch):
    names, resolve = {"alpha": "127.0.1.1", "beta": "192.0.2.2"}, socket.getaddrinfo
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda host, *rest, **more: resolve(names.get(host, host), *rest, **more)
    )


@pytest.mark.parametrize(("host", "is_reached"), [("alpha", True), ("127.0.1.1", False), ("localhost", False)])
def test_a_role_listens_beyond_loopback_unless_that_was_asked_for(host, is_reached):
    servers = secure._bind(host, 0)
    with socket.socket() as dialler:  # Any other address of this machine would do.
        assert (dialler.connect_ex(("127.0.2.2", servers[0].getsockname()[1])) == 0) == is_reached
    for server in servers:
        server.close()


@pytest.mark.parametrize(("host", "bound"), [("alpha", "0.0.0.0"), ("beta", "192.0.2.2"), ("127.0.1.1", "127.0.1.1")])
def test_so_does_etcd(host, bound):
    assert _listen_url(f"https://{host}:7403", None) == f"https://{bound}:7403"


@pytest.mark.parametrize(("host", "advertised"), [("alpha", "alpha"), ("127.0.0.1", "127.0.0.1")])
def test_an_agent_beside_all_its_peers_gives_other_nodes_that_name(host, advertised):
    cluster = Cluster("run", "secret", [GatewayPlace(f"{host}:7400", f"{host}:7401")], [], ["alpha", "beta"])
    assert _own_host(cluster, "alpha", None) == advertised
