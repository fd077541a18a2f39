"""An etcd that the user already has."""

import asyncio
import os
import subprocess
import sys
from contextlib import ExitStack

import msgspec
import pytest
from msgspec.structs import replace

from livesteer.log import Submission, command_log, open_log, state
from livesteer.log.etcd import key_prefix
from livesteer.log.etcd_client import Etcd, _Failure, connect, delete, get
from livesteer.log.store import cancel
from livesteer.model.cluster import Cluster, LogPlace
from livesteer.model.errors import Unavailable, UsageError
from tests.log.helpers import Sender, all_entries, check_log, command
from tests.log.members import free_ports, plain_etcd, until


def cluster_on(*urls, **credentials):
    return Cluster("run", "", [], [], [], LogPlace(list(urls), **credentials))


def all_keys(log):
    return key_prefix(log.run_id), key_prefix(log.run_id) + b"~"


@pytest.mark.parametrize("place", ["etcd"], indirect=True)
async def test_old_records_are_packed_into_few_keys(log, reopen, frequent_snapshots):
    sender = Sender("a", [log], window=1)
    for _ in range(400):
        await sender.send()

    async def packed():
        answer = await log.store.etcd.transact([get(*all_keys(log), keys_only=True)])
        return len(answer.responses[0].response_range.kvs) < 300

    await until(packed)
    await check_log(await reopen(), [sender])


@pytest.mark.parametrize("place", ["etcd"], indirect=True)
async def test_the_watch_alone_wakes_a_gateway(reopen, monkeypatch):
    monkeypatch.setattr(command_log, "POLL_S", 3600)
    log, other = await reopen(), await reopen()
    sender = Sender("a", [log], window=1)

    async def heard():
        await sender.send()
        return other.head

    assert await until(heard)


@pytest.mark.parametrize("place", ["etcd"], indirect=True)
async def test_an_emptied_etcd_is_noticed(log):
    await log.submit(command("a", 1))
    await log.store.etcd.transact([delete(*all_keys(log))])
    for request in (log.submit(command("a", 1)), log.submit(command("a", 2)), log.refresh()):
        with pytest.raises(Unavailable, match="emptied or rolled back"):
            await request


async def test_dead_and_silent_endpoints_are_passed_over(small_etcd_url, tmp_path):
    held = []
    async with await asyncio.start_server(lambda _, writer: held.append(writer), "127.0.0.1") as silent:
        urls = [f"http://127.0.0.1:{port}" for port in (silent.sockets[0].getsockname()[1], *free_ports(1))]
        log = await open_log(cluster_on(*urls, small_etcd_url), tmp_path)
        assert await log.submit(command("a", 1)) == 1 and held
        await log.close()
        for writer in held:
            writer.close()


async def test_a_user_and_password(small_etcd_url, tmp_path):
    admin = connect(cluster_on(small_etcd_url))
    keys = {"permType": "READWRITE", "key": b"livesteer/", "range_end": b"livesteer0"}
    for name in ("root", "steer"):
        await admin.call("auth/user/add", {"name": name, "password": "pass word"})
        await admin.call("auth/role/add", {"name": name})
        await admin.call("auth/user/grant", {"user": name, "role": name})
    await admin.call("auth/role/grant", {"name": "steer", "perm": keys})
    await admin.call("auth/enable", {})
    await admin.close()
    for credentials in ({}, {"user": "steer", "password": "mistyped"}):
        with pytest.raises(UsageError, match="password"):
            await open_log(cluster_on(small_etcd_url, **credentials), tmp_path)
    log = await open_log(cluster_on(small_etcd_url, user="steer", password="pass word"), tmp_path)
    assert await log.submit(command("a", 1)) == 1
    log.store.etcd._headers["Authorization"] = "expired.1"
    assert await log.submit(command("a", 2)) == 2
    await log.close()


async def test_a_full_etcd_acks_nothing_until_it_has_room(small_etcd_url, tmp_path):
    log = await open_log(cluster_on(small_etcd_url), tmp_path)
    etcd = log.store.etcd
    await log.submit(command("a", 1))
    with pytest.raises(Unavailable, match="quota"):
        while True:
            await etcd.call("kv/put", {"key": b"other", "value": os.urandom(500_000)})
    with pytest.raises(Unavailable, match="quota"):
        await log.submit(command("a", 2))
    assert "quota" in log.store.stoppage
    answer = msgspec.json.decode(await etcd.call("kv/deleterange", {"key": b"other"}))
    await etcd.call("kv/compaction", {"revision": answer["header"]["revision"], "physical": True})
    await etcd.call("maintenance/defragment", {})
    alarm = {"action": "DEACTIVATE", "memberID": answer["header"]["member_id"], "alarm": "NOSPACE"}
    await etcd.call("maintenance/alarm", alarm)
    assert await log.submit(command("a", 2)) == 2
    await log.close()


async def test_settings_that_cannot_work_name_the_cause(tmp_path):
    several = replace(cluster_on(), gateways=[None, None])
    missing = cluster_on("https://127.0.0.1:1", ca_file=str(tmp_path / "none"))
    for cluster, cause in (
        (cluster_on("127.0.0.1:2379"), "URL"),
        (missing, "ca_file"),
        (several, "need a log on etcd"),
    ):
        with pytest.raises(UsageError, match=cause):
            await open_log(cluster, tmp_path)


async def test_large_records_are_read_through_a_cap_on_the_size_of_answers(etcd_url, tmp_path, monkeypatch):
    """The cap is that of etcd 3.4.16, which later releases lack."""
    post = Etcd._post

    async def capped(self, endpoint, method, body):
        if len(answer := await post(self, endpoint, method, body)) * 3 // 4 > 4 << 20:
            raise self._explain(endpoint, _Failure(8, "grpc: received message larger than max (4200000 vs. 4194304)"))
        return answer

    monkeypatch.setattr(Etcd, "_post", capped)
    monkeypatch.setattr(state, "SNAPSHOT_EVERY_BYTES", 1 << 30)
    cluster = replace(cluster_on(etcd_url), run_id="large")
    log, lagging = await open_log(cluster, tmp_path), await open_log(cluster, tmp_path)
    await cancel(lagging.store._watcher)
    bodies = [os.urandom(250_000) for _ in range(24)]
    for seq, body in enumerate(bodies, 1):
        await log.submit(Submission("a", 0, seq, b"", body))
    assert await lagging.submit(command("b", 1)) == 25
    late = await open_log(cluster, tmp_path)
    assert [entry.body for entry in await all_entries(late)][:24] == bodies
    for it in (log, lagging, late):
        await it.close()


async def test_certificates_work_with_authentication_and_those_refused_are_not_taken_for_a_lost_quorum(
    tmp_path, monkeypatch, frequent_snapshots
):
    def openssl(name, subject, *more):
        files = ["-keyout", tmp_path / f"{name}.key", "-out", tmp_path / f"{name}.pem"]
        kind = ["-x509", "-nodes", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1"]
        subprocess.run(["openssl", "req", *kind, *files, "-subj", subject, *more], check=True, capture_output=True)
        return {"cert_file": str(files[3]), "key_file": str(files[1])}

    ca = openssl("ca", "/O=authority")
    signed = ["-CA", ca["cert_file"], "-CAkey", ca["key_file"], "-addext", "subjectAltName=IP:127.0.0.1"]
    nameless, named = openssl("nameless", "/O=lab", *signed), openssl("named", "/CN=root", *signed)
    trust, login = {"ca_file": ca["cert_file"]}, {"user": "root", "password": "word"}
    serving = ["--cert-file", nameless["cert_file"], "--key-file", nameless["key_file"], "--bcrypt-cost", "4"]
    serving += ["--client-cert-auth", "--trusted-ca-file", ca["cert_file"]]
    with ExitStack() as stack:
        url = await asyncio.to_thread(stack.enter_context, plain_etcd(tmp_path, *serving, **trust, **nameless))
        admin = connect(cluster_on(url, **trust, **nameless))
        await admin.call("auth/user/add", {"name": "root", "password": "word"})
        await admin.call("auth/role/add", {"name": "root"})
        await admin.call("auth/user/grant", {"user": "root", "role": "root"})
        await admin.call("auth/enable", {})
        await admin.close()
        for credentials, cause in (
            (trust | openssl("unknown", "/CN=nobody", *signed), "CommonName"),
            (trust | named | login | {"password": "wrong"}, "password"),
            (nameless | login, "--etcd-ca"),
            (trust | login, "--etcd-cert"),
            (trust | login | openssl("stranger", "/O=elsewhere"), "--etcd-cert"),
        ):
            with pytest.raises(UsageError, match=cause):
                await asyncio.wait_for(open_log(cluster_on(url, **credentials), tmp_path), 10)
        with monkeypatch.context() as patch, pytest.raises(UsageError, match=r"livesteer\[etcd\]"):
            patch.setitem(sys.modules, "livesteer.log.etcd_grpc", None)
            await open_log(cluster_on(url, **trust, **named), tmp_path)

        monkeypatch.setattr(command_log, "POLL_S", 3600)
        urls = f"https://127.0.0.1:{free_ports(1)[0]}", url
        ways = nameless | login, named, named | login
        logs = [await open_log(cluster_on(*urls, **trust, **way), tmp_path, index) for index, way in enumerate(ways)]
        for seq in range(1, 25):
            assert await logs[1 + seq % 2].submit(Submission("a", 0, seq, b"", os.urandom(200_000))) == seq

        async def watches_have_told():
            await logs[0].submit(command(f"b{logs[0].head}", 1))
            await asyncio.sleep(0.05)
            return all(log.head == logs[0].head for log in logs)

        await until(watches_have_told, 30)
        logs.append(await open_log(cluster_on(*urls, **trust, **named), tmp_path))
        assert await all_entries(logs[-1]) == await all_entries(logs[0])
        for log in logs:
            await log.close()
