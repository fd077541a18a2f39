"""Reading one member's own copy of the log whole, whether its etcd is running or not.

A stopped member's folder is read by starting etcd on a copy of it, alone. That etcd has certificates from an
authority of its own, so it can't reach the members that it remembers, nor they it.
"""

from __future__ import annotations

import asyncio
import secrets
import shutil
import socket
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager
from itertools import pairwise
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from livesteer.log import bolt, wal
from livesteer.log.etcd import (
    LOOSE_READ_MAX,
    PACK_RECORDS_MAX,
    EtcdStore,
    chain_at_end,
    chain_in,
    chain_of,
    key_of,
    key_prefix,
)
from livesteer.log.etcd_client import Pair, Range, TooLarge, connect
from livesteer.log.etcd_process import LOOPBACK, EtcdProcess
from livesteer.log.marks import Mark
from livesteer.log.member_disk import copy_for_restart
from livesteer.log.membership import Voice
from livesteer.log.records import TAG_BYTES, Damaged, decode_record, first_link, tag_of
from livesteer.log.store import Store
from livesteer.model.cluster import Cluster
from livesteer.model.errors import Unavailable

T = TypeVar("T")
READ_S = 30.0  # for one page
_PAGES_MAX = 4  # are asked for at once, since etcd encodes each on one core
START_S, START_BYTES_PER_S = 30.0, 5e6  # after which an etcd that has not come up never will


class Tags(Struct, frozen=True):
    """Those of all the records of a sound copy, in order."""

    joined: bytes = b""

    def __len__(self) -> int:
        return len(self.joined) // TAG_BYTES

    def holds(self, mark: Mark) -> bool:
        return self.joined.startswith(mark.tag, (mark.position - 1) * TAG_BYTES)

    def lacks(self, other: Tags) -> int:
        """How many of the other's records. 2 stands for any number above 1."""
        return next((it for it in (0, 1) if self.joined.startswith(other.joined[: -it * TAG_BYTES or None])), 2)


class Reading(Struct, frozen=True):
    """What a stopped member's folder holds."""

    tags: Tags
    tail: wal.Tail
    closed: bool  # it is from a restart that was cut short
    copy: Path  # closed, with one voter, and ready to be started

    @property
    def rank(self) -> tuple[int, int, int]:
        """Record N + 1 is offered only once N is committed, so copies can differ only in their last record.

        Raft's order settles that. But only an open log's term is one that most members have seen.
        """
        return (len(self.tags), 0, 0) if self.closed else (len(self.tags), self.tail.term, self.tail.index)


def _join(chain: bytearray, first: int, more: bytes) -> None:
    """`more` is the chain of the records from `first` on, of which `chain` may have some already."""
    shared = chain[(first - 1) * TAG_BYTES :]
    if not more.startswith(shared):
        raise Damaged(f"record {first} of the command log doesn't follow the one before")
    chain += more[len(shared) :]


def _chains_on_file(data: Path, prefix: bytes) -> dict[bytes, bytes]:
    """Those of the sound packs in etcd's database file, by key. A pack is written once, and never changed."""
    packs = (pair for pair in bolt.pairs(data) if pair.key.startswith(prefix))
    return {pack.key: chain for pack in packs if (chain := chain_at_end(pack))}


class OwnCopy:
    """The records on one running etcd. It needs no quorum, and may be a learner."""

    def __init__(self, voice: Voice, cluster: Cluster) -> None:
        self._voice, self._run_id, self._prefix = voice, cluster.origin, key_prefix(cluster.log_id)
        self._pages = 1

    async def is_closed(self) -> bool:
        return bool(await self._get(self._prefix + b"closed"))

    async def check(self, data: Path) -> Tags:
        """Raises Damaged unless every record is there and sound. `data` is the folder that etcd runs on."""
        has_records = await self._get(self._prefix + b"p/", self._prefix + b"r0", limit=1, keys_only=True)
        head = await self._get(self._prefix + b"head")
        if not head:
            if has_records:
                raise Damaged("the command log's last position is missing")
            return Tags()
        last = int(named) if (named := head[0].value.partition(b" ")[0]).isdigit() else 0
        chain = bytearray(first_link(self._run_id))
        filed = await asyncio.to_thread(_chains_on_file, data, self._prefix + b"p/")
        while len(chain) <= last * TAG_BYTES and await self._extend(chain, filed):
            pass
        del chain[(last + 1) * TAG_BYTES :]
        if head[0].value != b"%d %s" % (len(chain) // TAG_BYTES - 1, chain[-TAG_BYTES:]):
            raise Damaged("the command log's records stop short of its last position")
        return Tags(bytes(chain[TAG_BYTES:]))

    async def _extend(self, chain: bytearray, filed: dict[bytes, bytes], count: int = 8 * LOOSE_READ_MAX) -> bool:
        """Adds the tags of some more sound records. A pack's were checked as it was made, and it has a checksum."""
        position = len(chain) // TAG_BYTES
        for _ in range(2):  # Loose records may be packed meanwhile.
            try:
                if await self._extend_by_packs(chain, filed, max(count // 8, 1)):
                    return True
                loose = await self._get(*(key_of(self._prefix, b"r", at) for at in (position, position + count)))
            except TooLarge:
                if count == 1:
                    raise
                return await self._extend(chain, filed, max(count // 16, 1))
            for at, (before, pair) in enumerate(pairwise(loose), position + 1):
                decode_record(pair.value, at, tag_of(before.value))
            if loose:
                _join(chain, position, chain_of(position, [pair.value for pair in loose]))
                return True
        return False

    async def _extend_by_packs(self, chain: bytearray, filed: dict[bytes, bytes], count: int) -> bool:
        """etcd walks all the keys of a range whatever its limit, so the range is short too."""
        position = len(chain) // TAG_BYTES
        span = count * PACK_RECORDS_MAX
        keys = [key_of(self._prefix, b"p", position + at * span) for at in range(self._pages + 1)]
        pages = await asyncio.gather(*(self._chains(ends, filed, count) for ends in pairwise(keys)))
        for key, more in (it for page in pages for it in page.items()):
            first = int(key.rpartition(b"/")[2]) + 2 - len(more) // TAG_BYTES
            if first * TAG_BYTES > len(chain):
                break
            _join(chain, first, more)
        added = len(chain) // TAG_BYTES - position
        self._pages = _PAGES_MAX if added > span - PACK_RECORDS_MAX else 1  # Packs of large records leave gaps.
        return added > 0

    async def _chains(self, ends: tuple[bytes, bytes], filed: dict[bytes, bytes], count: int) -> dict[bytes, bytes]:
        """etcd says which packs there are, and reads each to do so. It sends them only if the file's won't do."""
        if filed:
            chains = {it.key: filed.get(it.key, b"") for it in await self._get(*ends, limit=count, keys_only=True)}
            if all(chains.values()):
                return chains
        return {pack.key: chain_in(pack) for pack in await self._get(*ends, limit=count)}

    async def _get(self, key: bytes, end: bytes | None = None, **options: Any) -> list[Pair]:
        request = {"key": key, "range_end": end, "serializable": True, **options}
        return msgspec.json.decode(await self._voice.ask("kv/range", request, READ_S), type=Range).kvs


class Trials:
    """Starts copies of a member's folders, in `trial`. The folders themselves are never changed."""

    def __init__(self, cluster: Cluster, index: int, home: Path) -> None:
        self._cluster = replace(cluster, secret=secrets.token_hex(16))
        self._home = home / "trial"
        self._peer = cluster.log.peers[index]
        self._etcd = EtcdProcess(self._cluster, index, self._home, None)

    async def clear(self) -> None:
        await to_the_end(shutil.rmtree, self._home, True)

    async def discard(self, reading: Reading) -> None:
        await to_the_end(shutil.rmtree, reading.copy, True)

    async def read(self, data: Path) -> Reading:
        """Raises a SteeringError or an OSError if it can't be read whole."""
        try:
            return await self._read(data)
        except Unavailable as error:
            if isinstance(error, Damaged):
                raise
        return await self._read(data)  # another program may have taken one of the ports

    @asynccontextmanager
    async def serving(self, reading: Reading) -> AsyncIterator[Store]:
        """For reading only."""
        async with self._running(reading.copy, {}) as voice:
            alone = replace(self._cluster, log=replace(self._cluster.log, endpoints=[voice.url]))
            store = EtcdStore(connect(alone), alone.log_id, reads_if_closed=True)
            try:
                yield store
            finally:
                await store.close()

    async def new_log(self) -> Path:
        data = await self._empty("new")
        async with self._running(data, {}) as voice:
            await voice.close_log()
        return data

    async def _read(self, data: Path) -> Reading:
        copy = await self._empty(data.name)
        tail = await to_the_end(copy_for_restart, data, copy)
        async with self._running(copy, {"force-new-cluster": "true"}) as voice:
            tags = await OwnCopy(voice, self._cluster).check(copy)
            await voice.move_to(self._peer)
            return Reading(tags, tail, await voice.close_log(), copy)

    async def _empty(self, name: str) -> Path:
        await to_the_end(shutil.rmtree, self._home / name, True)
        self._home.mkdir(0o700, exist_ok=True)
        (self._home / name).mkdir(0o700)
        return self._home / name

    @asynccontextmanager
    async def _running(self, data: Path, options: dict[str, str]) -> AsyncIterator[Voice]:
        with _reserved_url() as url, _reserved_url() as peer:
            async with self._running_at(data, options, url, peer) as voice:
                yield voice

    @asynccontextmanager
    async def _running_at(self, data: Path, options: dict[str, str], url: str, peer: str) -> AsyncIterator[Voice]:
        options |= {"listen-client-urls": url, "listen-peer-urls": peer}
        patience_s = START_S + sum(path.stat().st_size for path in data.glob("member/*/*")) / START_BYTES_PER_S
        client, now = connect(self._cluster), asyncio.get_running_loop().time
        voice, deadline = Voice(client, url, self._cluster), now() + patience_s
        async with client.session, self._etcd.running(data, options):
            while not await voice.commits():
                self._etcd.check()
                if now() > deadline:
                    raise Damaged(f"etcd has not come up on it in {patience_s:.0f} s")
                await asyncio.sleep(0.02)
            yield voice


@contextmanager
def _reserved_url() -> Iterator[str]:
    """Linux gives a bound port to nobody who asks for just any, but lets etcd listen there."""
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind((LOOPBACK, 0))
        yield f"https://{LOOPBACK}:{holder.getsockname()[1]}"


async def to_the_end(work: Callable[..., T], *args: Any) -> T:
    """In a thread. A caller that is cancelled waits for it, since what comes next uses the same files."""
    job = asyncio.ensure_future(asyncio.to_thread(work, *args))
    try:
        return await asyncio.shield(job)
    except asyncio.CancelledError:
        await asyncio.gather(job, return_exceptions=True)
        raise
