"""Nothing secret reaches whoever holds a port, and nobody without the keys gets in."""

import asyncio
import os
import socket
import ssl
from contextlib import asynccontextmanager
from unittest.mock import Mock

import aiohttp
import pytest

import livesteer
from livesteer.front import tokens
from livesteer.front.connections import Connection
from livesteer.front.keys import GatewayKeys
from livesteer.model import release
from livesteer.model.cluster import Cluster
from livesteer.tree.uplink import Uplink
from livesteer.wire import api, codec, link, secure
from tests.front.fake import serving, until

OURS, THEIRS = Cluster("run", "our secret", [], [], []), Cluster("run", "another", [], [], [])


class Recorder(asyncio.Protocol):
    def __init__(self, heard):
        self.heard = heard

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.heard.append((self.transport.get_extra_info("sslcontext") is not None, data))


@asynccontextmanager
async def listening(keys):
    heard = []
    listener = await secure.listen(keys, "127.0.0.1:0", None, lambda: Recorder(heard))
    try:
        yield listener, heard
    finally:
        listener.close()


def by_another_name(address):
    """Under which there is no Unix socket, as from another machine."""
    return address.replace("127.0.0.1", "localhost")


@pytest.mark.parametrize("local", [True, False])
async def test_members_of_a_run_reach_each_other(local):
    keys = secure.run_keys(OURS)
    async with listening(keys) as (listener, heard):
        address = listener.address if local else by_another_name(listener.address)
        (await secure.connect(keys, address, lambda: Recorder([]))).transport.write(b"one")
        await until(lambda: heard)
        with await asyncio.to_thread(secure.connect_blocking, keys, address, 30) as stream:
            assert (stream.family == socket.AF_UNIX) == local
            stream.sendall(b"two")
            await until(lambda: len(heard) == 2)
    assert heard == [(not local, b"one"), (not local, b"two")]


async def test_a_listener_that_starts_during_the_dial_is_still_reached_without_tls(monkeypatch):
    keys, dial_local, looks = secure.run_keys(OURS), secure._dial_local, iter([False, True])
    monkeypatch.setattr(secure, "_dial_local", lambda *args: dial_local(*args) if next(looks) else None)
    async with listening(keys) as (listener, heard):
        (await secure.connect(keys, listener.address, lambda: Recorder([]))).transport.write(b"one")
        await until(lambda: heard)
    assert heard == [(False, b"one")]


async def test_a_child_tells_nothing_to_a_parent_without_the_secret():
    for keys in (secure.Keys(), secure.run_keys(THEIRS)):
        async with listening(keys) as (listener, heard):
            uplink = Uplink(OURS, "node0", [listener.address], pytest.fail, pytest.fail)
            await until(lambda heard=heard, listener=listener: heard or listener.counters)
            uplink.close()
        assert not any(word in data for _, data in heard for word in (OURS.secret.encode(), b"node0"))


async def test_a_parent_hears_nothing_from_a_child_without_the_secret():
    anonymous = ssl.create_default_context()
    anonymous.check_hostname, anonymous.verify_mode = False, ssl.CERT_NONE
    outsider = secure.RunKeys("run", THEIRS.secret).client_tls("")[0]
    outsider.check_hostname, outsider.verify_mode = False, ssl.CERT_NONE
    async with listening(secure.run_keys(OURS)) as (listener, heard):
        for count, tls in enumerate((None, anonymous, outsider), 1):
            _, writer = await asyncio.open_connection(*listener.address.split(":"), ssl=tls)
            writer.write(link.MAGIC + bytes(100))
            await until(lambda count=count: listener.counters["dropped_unproven"] == count)
            writer.transport.abort()
    assert not heard


async def test_a_unix_socket_of_another_user_is_not_trusted_either_way(monkeypatch):
    keys = secure.run_keys(OURS)
    async with listening(keys) as (listener, heard):
        monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
        (await secure.connect(keys, listener.address, lambda: Recorder([]))).transport.write(b"one")
        await until(lambda: heard)
    assert heard == [(True, b"one")] and listener.counters == {"dropped_unproven": 2}  # before the port, and after


async def test_connections_that_say_nothing_make_way_and_run_out_of_time(monkeypatch, tmp_path):
    monkeypatch.setattr(secure, "OPENING_MAX", 2)
    async with listening(GatewayKeys(tmp_path, [], None)) as (listener, _):
        silent = [await asyncio.open_connection(*listener.address.split(":")) for _ in range(3)]
        assert await silent[0][0].read() == b""
        monkeypatch.setattr(secure, "OPENING_S", 0.05)
        silent.append(await asyncio.open_connection(*listener.address.split(":")))
        assert await silent[-1][0].read() == b""
        assert listener.counters == {"dropped_crowded_out": 2, "dropped_unproven": 1}
        for _, writer in silent:
            writer.close()


async def test_a_token_goes_only_to_a_gateway_of_its_folder(tmp_path):
    token = tokens.issue(tmp_path / "ours", "ada", True)
    for keys, error in (
        (secure.Keys(), livesteer.Unavailable),
        (GatewayKeys(tmp_path, [], None), livesteer.Unauthorized),
    ):
        async with listening(keys) as (listener, heard):
            with pytest.raises(error):
                await livesteer.aio.connect(f"http://{listener.address}", token, timeout=0.5)
        assert not any(token[-32:].encode() in data for _, data in heard)


async def test_a_client_behind_a_forwarded_port_uses_tls_with_only_its_token(tmp_path):
    async with serving(tmp_path) as served, livesteer.aio.connect(served.urls, served.token, timeout=30) as run:
        assert (await run["water"].window("level", shape=(500, 500))).value[-1, -1] == 249_999
        assert [connection.is_tls for connection in served.front.connections.open] == [True]


def test_a_token_with_no_pin_is_not_sent_to_another_machine():
    with pytest.raises(livesteer.Unauthorized, match="in the clear"):
        livesteer.client.places.locate("http://gateway.invalid:7400", "ls_" + "a" * 32, None)


async def test_another_machine_must_use_tls_for_every_protocol(tmp_path, monkeypatch):
    made = Connection.connection_made

    def from_afar(connection, transport):
        getattr(transport, "_extra", {})["peername"] = ("192.0.2.1", 1)  # a plain transport's
        made(connection, transport)

    monkeypatch.setattr(Connection, "connection_made", from_afar)
    async with serving(tmp_path) as served:
        secured, trust = (
            served.url.replace("http", "https"),
            ssl.create_default_context(cafile=tmp_path / "tokens/ca.pem"),
        )
        async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {served.token}"}) as web:
            for path in ("/api/status", "/api/ws", "/metrics"):
                async with web.get(served.url + path) as response:
                    assert response.status == 403 and "https://" in await response.text()
            async with web.get(served.url, allow_redirects=False) as response:
                assert (response.status, response.headers["Location"]) == (307, secured + "/")
            async with web.get(secured + "/api/session", ssl=trust) as response:
                assert (await response.json())["user"] == "ada"
        login = (
            served.front.address,
            [api.Login(0, served.token, release.OURS)],
            codec.decoder(api.Response),
            30,
            secure.Keys(),
        )
        assert "in the clear" in (await asyncio.to_thread(link.exchange, *login)).message


async def test_tls_needs_nothing_that_conda_forges_python_lacks(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    keys = secure.RunKeys("run", "a secret whose contexts are not cached")
    async with listening(keys) as (listener, heard):
        (await secure.connect(keys, by_another_name(listener.address), lambda: Recorder([]))).transport.write(b"one")
        await until(lambda: heard)
    assert heard == [(True, b"one")]


async def test_a_child_goes_on_dialling_after_any_error_and_logs_it(monkeypatch, caplog):
    monkeypatch.setattr(secure, "connect", Mock(side_effect=AttributeError("unforeseen")))
    uplink = Uplink(OURS, "node0", ["127.0.0.1:1"], pytest.fail, pytest.fail)
    try:
        await until(lambda: uplink.dials > 1)
    finally:
        uplink.close()
    assert "unforeseen" in caplog.text
