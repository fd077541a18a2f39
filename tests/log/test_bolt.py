"""A member takes its packs from etcd's database file, and comes to the same verdict as if etcd had sent them."""

import asyncio
import shutil
import socket
from random import Random

import pytest

from livesteer.log import bolt, member_copy, open_log
from livesteer.log.etcd import chain_in
from livesteer.log.member_copy import Trials, _reserved_url
from livesteer.log.records import Damaged, tag_of
from tests.log.members import Members, until
from tests.support.log.member_disks import acked, newest, steer

COUNT, DATABASE = 100, "member/snap/db"


@pytest.fixture(scope="module")
def packed(tmp_path_factory):
    """A stopped member's folder with several packs in its file, and the tags of its records."""

    async def fill():
        await members.whole()
        log, tags = await open_log(members.cluster, members.folder), b""
        for seq in range(1, COUNT + 1):
            await until(lambda seq=seq: acked(log, seq))
        for position in range(1, await log.store.last_position() + 1):
            tags += tag_of(await log.store.record_at(position))
        for last in range(10, COUNT, 10):
            await log.store._pack_oldest(last)
        await log.close()
        await steer(members, COUNT, filler=1100)
        return tags

    members = Members(tmp_path_factory.mktemp("packed"))
    try:
        members.start(*members.all)
        tags = asyncio.run(fill())
    finally:
        members.close()
    yield members.cluster, newest(members, 0), tags
    shutil.rmtree(members.folder)


def packs_in(data):
    return [pair for pair in bolt.pairs(data) if b"/p/" in pair.key]


@pytest.mark.parametrize("filed", [9, 4, 0])
async def test_etcd_sends_packs_only_if_the_file_lacks_some(packed, tmp_path, monkeypatch, filed):
    (cluster, data, tags), sent = packed, []
    packs = packs_in(data)
    assert len(packs) == 9
    if filed < 9:
        monkeypatch.setattr(bolt, "pairs", lambda _: packs[:filed])
    monkeypatch.setattr(member_copy, "chain_in", lambda pack: sent.append(pack) or chain_in(pack))
    assert (await Trials(cluster, 0, tmp_path).read(data)).tags.joined == tags
    assert bool(sent) == (filed < 9)


async def test_a_damaged_pack_is_noticed(packed, tmp_path):
    cluster, data, _ = packed
    value, copy = packs_in(data)[4].value, shutil.copytree(data, tmp_path / "data")
    spoilt = value[:20] + bytes([value[20] ^ 255]) + value[21:]
    (copy / DATABASE).write_bytes((data / DATABASE).read_bytes().replace(value, spoilt))
    with pytest.raises(Damaged, match="pack"):
        await Trials(cluster, 0, tmp_path).read(copy)


def test_a_damaged_file_gives_fewer_chains_and_never_others(packed, tmp_path):
    data, random, counts = packed[1], Random(1), set()
    sound, content = member_copy._chains_on_file(data, b""), (data / DATABASE).read_bytes()
    (tmp_path / DATABASE).parent.mkdir(parents=True)
    for _ in range(500):
        spoilt = bytearray(content)
        for _ in range(random.choice([1, 30])):
            at = random.randrange(0, len(content), 4096) + random.randrange(random.choice([80, 4096]))
            spoilt[at] = random.randrange(256)
        (tmp_path / DATABASE).write_bytes(spoilt[: random.choice([None, None, random.randrange(len(content))])])
        chains = member_copy._chains_on_file(tmp_path, b"")
        assert chains.items() <= sound.items()
        counts.add(len(chains))
    assert {0, 9} < counts


def test_a_trials_port_is_held_and_yet_open_to_etcd():
    with _reserved_url() as url, socket.socket() as other:
        with pytest.raises(OSError, match="in use"):
            other.bind(address := ("127.0.0.1", int(url.rpartition(":")[2])))
        socket.create_server(address).close()
