"""The public port's bounds: whatever one peer does, the others are served."""

import asyncio
import datetime
import gc
import ipaddress
import ssl
import stat
import weakref
from contextlib import suppress
from socket import gethostname

import aiohttp
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

import livesteer
from livesteer.front import tokens
from livesteer.model.release import OURS
from livesteer.wire import api, codec, link
from tests.front.fake import serving, until

DECODER = codec.decoder(api.Response)


async def raw(served, data=b""):
    reader, writer = await asyncio.open_connection(*served.front.address.split(":"))
    writer.write(data)
    return reader, writer


def greeting(served, *requests):
    return b"".join([link.MAGIC, *map(link.frame, (api.Login(0, served.token, OURS), *requests))])


async def response(reader):
    return DECODER.decode(await reader.readexactly(link.LENGTH.unpack(await reader.readexactly(4))[0]))


async def dropped(reader, writer):
    with suppress(ConnectionError):
        await asyncio.wait_for(reader.read(), 30)
    writer.close()


async def assert_served(served):
    async with livesteer.aio.connect(served.url, served.token, timeout=30) as run:
        assert (await run["water"].echo("hi")).value == {"text": "hi"}


async def test_both_protocols_may_arrive_a_byte_at_a_time(served):
    http = f"GET /api/session HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {served.token}\r\n\r\n".encode()
    for data in (greeting(served), http):
        reader, writer = await raw(served)
        for byte in data:
            writer.write(bytes([byte]))
            await asyncio.sleep(0.001)
        assert b"200 OK" in await reader.readline() if data is http else (await response(reader)).user == "ada"
        writer.close()


@pytest.mark.parametrize("data", [b"GE", b"GET / HTTP/1.1\r\nHost", link.MAGIC, link.MAGIC + b"\x09\0\0\0ab"])
async def test_a_peer_that_never_logs_in_is_dropped(served, data):
    stranger = await raw(served, data)
    await assert_served(served)
    served.front.limits.login_s = 0.05
    await dropped(*stranger)
    assert served.front.connections.counters["dropped_no_login"] == 1


@pytest.mark.parametrize(
    "data", [link.frame(api.Inspect(1)), link.frame(api.Login(0, "x", OURS)), b"\xff" * 8, b"\1\0\0\0x"]
)
async def test_nothing_reaches_the_gateway_without_a_token(served, data):
    await dropped(*await raw(served, link.MAGIC + data + link.frame(api.Inspect(2))))
    assert not served.gateway.requests


async def test_strangers_make_way_and_a_full_gateway_says_so(tmp_path):
    async with serving(tmp_path, strangers_max=4, connections_max=6) as served:
        strangers = [await raw(served, b"G") for _ in range(10)]
        await assert_served(served)
        await until(lambda: len(served.front.connections.open) <= 4)
        users, answers = [], []
        for _ in range(7):
            users.append(await raw(served, greeting(served)))
            answers.append(await response(users[-1][0]))
        assert [type(answer) for answer in answers] == [api.Session] * 6 + [api.Failure]
        assert answers[-1].code == "overloaded"
        for _, writer in strangers + users:
            writer.close()


async def test_unanswered_requests_are_bounded_for_each_client(served):
    served.front.limits.unanswered_max = 3
    polls = [api.Query(id, "water", "echo", step_min=5) for id in range(1, 5)]
    reader, writer = await raw(served, greeting(served, *polls, api.Ping(9)))
    answers = [await response(reader) for _ in range(3)]
    assert [(answer.id, getattr(answer, "code", None)) for answer in answers[1:]] == [(4, "overloaded"), (9, None)]
    await assert_served(served)
    writer.close()
    await until(lambda: served.gateway.callers[0].gone)


async def test_an_oversized_request_is_dropped_by_its_length_alone(served):
    await dropped(*await raw(served, greeting(served) + link.LENGTH.pack(served.front.limits.request_bytes_max + 1)))
    await assert_served(served)


def test_tokens_are_stored_hashed_and_privately(tmp_path):
    made = [tokens.issue(tmp_path, user, user == "ada") for user in ("ada", "bo", "bo")]
    for path in tmp_path.rglob("*"):
        assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0
        assert not any(token[3:] in path.name + (path.read_text() if path.is_file() else "") for token in made)
    keyring = tokens.Keyring(tmp_path)
    assert [keyring.check(token).can_steer for token in made] == [True, False, False]
    assert len(tokens.revoke(tmp_path, keyring.check(made[1]).id)) == 1
    for wrong in (made[1], tokens.permits(tmp_path)[0].digest, "", "\ud800"):
        with pytest.raises(livesteer.Unauthorized):
            keyring.check(wrong)
    assert keyring.check(made[2]).user == "bo"
    with pytest.raises(livesteer.BadRequest):
        tokens.issue(tmp_path, "ada\x1b[2J", True)


def self_signed(path):
    key, name = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string("CN=test")
    now, day = datetime.datetime.now(datetime.UTC), datetime.timedelta(1)
    address = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))])
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
    pem, plain = serialization.Encoding.PEM, (serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    certificate = builder.add_extension(address, False).sign(key, hashes.SHA256())
    path.write_bytes(certificate.public_bytes(pem) + key.private_bytes(pem, *plain))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(path)
    return context


async def test_tls_covers_every_protocol_and_is_verified(tmp_path):
    ca = tmp_path / "ca.pem"
    async with serving(tmp_path, tls=self_signed(ca)) as served:
        async with livesteer.aio.connect(served.url, served.token, ca=ca, timeout=30) as run:
            assert (await run["water"].window("level", shape=(500, 500))).value[-1, -1] == 249_999
        trust = ssl.create_default_context(cafile=ca)
        async with aiohttp.ClientSession() as web, web.ws_connect(f"{served.url}/api/ws", ssl=trust) as socket:
            await socket.send_json({"type": "Login", "id": 0, "token": served.token})
            assert (await socket.receive_json())["user"] == "ada"
        with pytest.raises(livesteer.Unavailable, match="not trusted"):
            await livesteer.aio.connect(served.url, served.token)
        await dropped(*await raw(served, greeting(served, api.Inspect(1))))
        assert not served.gateway.counters["Inspect"]


async def test_the_runs_certificate_covers_the_full_name_of_its_host_and_no_other(served, tmp_path):
    trust, address = ssl.create_default_context(cafile=tmp_path / "tokens" / "ca.pem"), served.front.address.split(":")
    short = gethostname().partition(".")[0]
    for name in (f"{short}.cluster.example.org", short):
        _, writer = await asyncio.open_connection(*address, ssl=trust, server_hostname=name)
        writer.transport.abort()
    with pytest.raises(ssl.SSLCertVerificationError):
        await asyncio.open_connection(*address, ssl=trust, server_hostname="another.cluster.example.org")


async def test_a_closed_connection_is_freed_without_the_collector(served):
    gc.disable()
    try:
        async with livesteer.aio.connect(served.urls, served.token) as run:
            await run["water"].echo()
            (door,) = map(weakref.ref, served.front.connections.open)
            opened = weakref.ref(door()._inner)
        await until(lambda: door() is None and opened() is None)
    finally:
        gc.enable()
