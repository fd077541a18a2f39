"""An etcd that the user already has."""

import asyncio
import os

import msgspec
import pytest
from msgspec.structs import replace

from livesteer.log import command_log, open_log
from livesteer.log.etcd import key_prefix
from livesteer.log.etcd_client import connect, delete, get
from livesteer.model.cluster import Cluster, LogPlace
from livesteer.model.errors import Unavailable, UsageError
from tests.log.helpers import Sender, check_log, command
from tests.log.members import free_ports, until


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
