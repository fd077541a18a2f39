"""The replicated store. Its keys, under `livesteer/RUN_ID/`:

head                   the last position and its record's tag; an append is a transaction that compares it
head/claim             the last gateway to ask for a turn; only watches look at it
r/POSITION             a recent record
p/LAST                 a pack: older records up to LAST, compressed together so that etcd holds few keys, and
                       then their chain, its length, and a checksum of it all
s/POSITION/COUNT/PART  the parts of a snapshot
ended                  why nothing may be appended, once a restore has succeeded this log
closed                 present while the run's own members have too few voters; nothing is read or written
closed/leaving         the last of those members to be removed
closed/places          their addresses, once one has been replaced
"""

from __future__ import annotations

import asyncio
import os
import zlib
from contextlib import suppress
from typing import Any

import msgspec

from livesteer.log.etcd_client import Etcd, Pair, TooLarge, Transaction, absent, delete, get, holds, present, put
from livesteer.log.etcd_health import Health
from livesteer.log.records import Damaged, decode_record, tag_of, unseal_bytes
from livesteer.log.store import READ_BYTES_MAX, READ_RECORDS_MAX, Store, Wake, cancel, page
from livesteer.model.errors import SteeringError, Unavailable

LOOSE_READ_MAX = 32  # etcd can't limit a read by bytes, and a record may have 1 MiB
LOOSE_KEPT = 64  # a gateway that is only a little behind needn't fetch a pack
PACK_RECORDS_MAX = 1024
PACK_BYTES_MAX = 512 << 10
PACKS_MAX = 64  # in one transaction, which may have 128 operations
PART_BYTES_MAX = 256 << 10
OPENING_TRIES, OPENING_PAUSE_S = 10, 0.1  # A log opens a moment after enough members vote.


def key_prefix(run_id: str) -> bytes:
    return f"livesteer/{run_id}/".encode()


def closed_key(run_id: str) -> bytes:
    return key_prefix(run_id) + b"closed"


def key_of(prefix: bytes, kind: bytes, position: int) -> bytes:
    return b"%s%s/%012d" % (prefix, kind, position)


def unpack(pack: Pair) -> tuple[int, list[bytes]]:
    """Its first position, and its records."""
    try:
        records = msgspec.msgpack.decode(zlib.decompress(pack.value), type=list[bytes])
        return int(pack.key.rpartition(b"/")[2]) - len(records) + 1, records
    except (zlib.error, ValueError, msgspec.DecodeError):
        raise Damaged(f"the pack {pack.key!r} of the command log is damaged; restore the log from a copy") from None


def chain_of(first: int, records: list[bytes]) -> bytes:
    """The first record's link, and then each record's tag."""
    return b"".join([decode_record(records[0], first).link, *map(tag_of, records)])


def chain_in(pack: Pair) -> bytes:
    """Of a sound pack. Only one from an earlier release, or one whose end is damaged, has to be unpacked for it."""
    return chain_at_end(pack) or chain_of(*unpack(pack))


def chain_at_end(pack: Pair) -> bytes:
    """Empty unless the pack ends with a chain, and with the right checksum of its key and all of itself."""
    value = memoryview(pack.value)
    if len(value) > 8 and zlib.crc32(value[:-4], zlib.crc32(pack.key)) == int.from_bytes(value[-4:]):
        return bytes(value[-8 - int.from_bytes(value[-8:-4]) : -8])
    return b""


async def _packed(key: bytes, first: int, records: list[bytes]) -> bytes:
    chain = chain_of(first, records)
    value = await asyncio.to_thread(zlib.compress, msgspec.msgpack.encode(records), 1) + chain + len(chain).to_bytes(4)
    return value + zlib.crc32(value, zlib.crc32(key)).to_bytes(4)


async def _one_pack(store: Store, first: int, last_max: int) -> list[bytes]:
    """As many records from `first` on as a pack holds."""
    records: list[bytes] = []
    size, count = 0, min(last_max - first + 1, PACK_RECORDS_MAX)
    while len(records) < count:
        if not (found := await store.read(first + len(records), count - len(records))):
            raise Damaged(f"record {first + len(records)} has gone from the command log; restore the log")
        for record in found:
            size += len(record)
            if records and size > PACK_BYTES_MAX:
                return records
            records.append(record)
    return records


class _Lacking(Damaged):
    pass


class EtcdStore(Store):
    """The command log's records, kept in etcd. Its tasks watch for other gateways' appends and probe the members."""

    shared = True

    def __init__(self, etcd: Etcd, log_id: str, reads_if_closed: bool = False) -> None:
        self.etcd, self._reads_if_closed = etcd, reads_if_closed
        self._prefix, self._closed = key_prefix(log_id), closed_key(log_id)
        self.is_audited = etcd.is_own
        self._head, self._ended = self._prefix + b"head", self._prefix + b"ended"
        self._pack: tuple[int, list[bytes]] = (0, [])  # the one read last: its first position, and its records
        self._loose_max = LOOSE_READ_MAX  # as many as should fit in an answer, to judge by the last
        self._watcher: asyncio.Task[None] | None = None
        self._health = Health(etcd)
        self._prober: asyncio.Task[None] | None = None
        self._claimer: asyncio.Task[None] | None = None

    def _key(self, kind: bytes, position: int) -> bytes:
        return key_of(self._prefix, kind, position)

    async def append(self, position: int, record: bytes, link: bytes) -> list[bytes]:
        writes = [put(self._key(b"r", position), record), put(self._head, b"%d %s" % (position, tag_of(record)))]
        answer = await self._transact_or_read(position, LOOSE_READ_MAX, writes, self._follows(position, link))
        if found := [record] if answer.succeeded else self._found(answer, position, READ_RECORDS_MAX):
            return found
        if ended := await self._get(self._ended):
            raise Damaged(ended[0].value.decode(errors="replace"))
        return []

    async def set_end(self, why: str) -> None:
        """Appends fail with this reason, until it is set to nothing."""
        await self.etcd.transact([put(self._ended, os.fsencode(why)) if why else delete(self._ended)])

    async def extend(self, source: Store, position: int, link: bytes, end: int) -> bool:
        """Copies records from `position` to `end`, in packs. False if the log doesn't end where it was thought to."""
        ready = asyncio.create_task(self._packs_of(source, position, end))
        try:
            while position <= end:
                writes, last, tag = await ready
                ready = asyncio.create_task(self._packs_of(source, last + 1, end))
                writes.append(put(self._head, b"%d %s" % (last, tag)))
                if not (await self.etcd.transact(writes, self._follows(position, link))).succeeded:
                    return False
                position, link = last + 1, tag
            return True
        finally:
            await cancel(ready)

    async def _packs_of(self, source: Store, first: int, end: int) -> tuple[list[Any], int, bytes]:
        """The writes of as many as fit in a transaction, and the position and tag of their last record."""
        writes: list[Any] = []
        last, tag, size = first - 1, b"", 0
        while last < end and size < PACK_BYTES_MAX and len(writes) < PACKS_MAX:
            records = await _one_pack(source, last + 1, end)
            key = self._key(b"p", last + len(records))
            writes.append(put(key, pack := await _packed(key, last + 1, records)))
            last, tag = last + len(records), tag_of(records[-1])
            size += len(pack)
        return writes, last, tag

    def _follows(self, position: int, link: bytes) -> list[Any]:
        follows = holds(self._head, b"%d %s" % (position - 1, link)) if position > 1 else absent(self._head)
        return [follows, absent(self._closed), absent(self._ended)]

    async def last_position(self) -> int:
        head = await self._get(self._head)
        return int(head[0].value.partition(b" ")[0]) if head else 0

    async def read(self, position: int, count_max: int = READ_RECORDS_MAX) -> list[bytes]:
        if found := self._from_pack(position, count_max):
            return found
        for _ in self.etcd.endpoints[1:]:
            try:
                return await self._read_sound(position, count_max)
            except Damaged:  # perhaps only on that member's disk
                self._pack = (0, [])
                self.etcd.prefer_another()
        return await self._read_sound(position, count_max)

    async def glance(self, position: int) -> list[bytes]:
        keys = self._key(b"r", position), self._key(b"r", position + self._loose_max)
        with suppress(TooLarge, Damaged):
            answer = await self.etcd.read([get(self._closed, serializable=True), get(*keys, serializable=True)])
            closed, loose = (result.response_range.kvs for result in answer.responses)
            if loose and loose[0].key == keys[0] and not closed:
                return [pair.value for pair in loose if unseal_bytes(pair.value, "a record")]
        return await self.read(position)

    async def _read_sound(self, position: int, count_max: int) -> list[bytes]:
        found = self._found(await self._transact_or_read(position, count_max, [], []), position, count_max)
        for offset, stored in enumerate(found):
            unseal_bytes(stored, f"record {position + offset}")
        return found

    async def record_at(self, position: int) -> bytes | None:
        try:
            return await super().record_at(position)
        except _Lacking:
            return None

    async def _transact_or_read(self, position: int, count: int, writes: list[Any], when: list[Any]) -> Transaction:
        """Reads unless it writes. One record and one pack always fit in an answer."""
        reads = self._reads(position, min(count, self._loose_max))
        try:
            for _ in range(OPENING_TRIES):
                answer = await (self.etcd.transact(writes, when, reads) if writes else self.etcd.read(reads))
                if (writes and answer.succeeded) or self._reads_if_closed or not answer.responses[0].response_range.kvs:
                    break
                await asyncio.sleep(OPENING_PAUSE_S)
            return answer
        except TooLarge:
            if count == 1:
                raise
            return await self._transact_or_read(position, 1, writes, when)

    def _reads(self, position: int, count_max: int) -> list[Any]:
        return [
            get(self._closed),
            get(self._head),
            get(self._key(b"p", position), self._key(b"p", position + PACK_RECORDS_MAX), limit=1),
            get(self._key(b"r", position), self._key(b"r", position + count_max)),
        ]

    def _found(self, answer: Transaction, position: int, count_max: int) -> list[bytes]:
        closed, head, pack, loose = (result.response_range.kvs for result in answer.responses)
        if closed and not self._reads_if_closed:
            raise Unavailable("the log's members are starting, and too few hold the log so far")
        last = int(head[0].value.partition(b" ")[0]) if head else 0
        if loose:
            self._loose_max = min(max(READ_BYTES_MAX // max(len(it.value) for it in loose), 1), LOOSE_READ_MAX)
        if pack:
            self._pack = unpack(pack[0])
        found = self._from_pack(position, count_max) if pack else [pair.value for pair in loose]
        if not found and last != position - 1:
            raise _Lacking(
                f"etcd has lost record {min(last + 1, position)} of the command log: it was emptied or rolled back; "
                "restore it, or start a new run"
            )
        return found

    def _from_pack(self, position: int, count_max: int) -> list[bytes]:
        first, records = self._pack
        return page(records[position - first : position - first + count_max]) if position >= first else []

    async def _get(self, key: bytes, end: bytes | None = None, **options: Any) -> list[Any]:
        return (await self.etcd.read([get(key, end, **options)])).responses[0].response_range.kvs

    async def load_snapshot(self) -> bytes | None:
        parts: dict[bytes, list[bytes]] = {}
        for pair in await self._get(self._prefix + b"s/", self._prefix + b"s0", keys_only=True):
            parts.setdefault(pair.key.rpartition(b"/")[0], []).append(pair.key)
        whole = [keys for name, keys in parts.items() if len(keys) == int(name.rpartition(b"/")[2])]
        if not whole:
            return None
        pairs = [pair for key in whole[-1] for pair in await self._get(key)]
        if len(pairs) < len(whole[-1]):
            raise Unavailable("the log's snapshot was replaced while it was being read")
        return b"".join(pair.value for pair in pairs)

    async def save_snapshot(self, position: int, snapshot: bytes) -> None:
        starts, name = range(0, len(snapshot), PART_BYTES_MAX), self._key(b"s", position)
        for part, start in enumerate(starts):
            key = b"%s/%d/%06d" % (name, len(starts), part)
            await self._write([put(key, snapshot[start : start + PART_BYTES_MAX])])
        await self._write([delete(self._key(b"s", 0), name)])
        while await self._pack_oldest(position - LOOSE_KEPT):
            pass

    async def _write(self, writes: list[Any], *conditions: Any) -> None:
        if not (await self.etcd.transact(writes, [absent(self._closed), *conditions])).succeeded and not conditions:
            raise Unavailable("the log's members are starting")

    async def _pack_oldest(self, last_max: int) -> bool:
        """Replaces the oldest loose records with a pack. Of two gateways that try at once, one succeeds."""
        oldest = await self._get(self._key(b"r", 0), self._key(b"r", last_max + 1), limit=1, keys_only=True)
        if not oldest:
            return False
        first = int(oldest[0].key.rpartition(b"/")[2])
        records = await _one_pack(self, first, last_max)
        last = first + len(records) - 1
        pack = await _packed(key := self._key(b"p", last), first, records)
        writes = [put(key, pack), delete(oldest[0].key, self._key(b"r", last + 1))]
        await self._write(writes, present(oldest[0].key))
        return True

    @property
    def ailments(self) -> list[str]:
        return self._health.ailments

    @property
    def stoppage(self) -> str:
        return self._health.stoppage

    @property
    def syncs_s(self) -> dict[str, float]:
        return self._health.syncs_s

    @property
    def commit_s(self) -> float:
        return self.etcd.commit_s

    def watch(self, wake: Wake) -> None:
        async def follow() -> None:
            async for pair in self.etcd.watch(self._head, self._head + b"0"):
                position, _, rest = pair.value.partition(b" ")
                wake(int(position or 0), int(rest) if rest and pair.key != self._head else None)

        self._watcher = asyncio.create_task(follow())
        self._prober = asyncio.create_task(self._health.follow())

    def claim(self, position: int, writer: int) -> None:
        async def send() -> None:
            with suppress(SteeringError):
                await self._write([put(self._head + b"/claim", b"%d %d" % (position, writer))])

        if self._claimer is None or self._claimer.done():
            self._claimer = asyncio.create_task(send())

    async def close(self) -> None:
        await cancel(self._watcher, self._prober, self._claimer)
        await self.etcd.close()
