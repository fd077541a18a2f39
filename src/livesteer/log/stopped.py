"""Reading the log from the disks of the run's own members, while those have no quorum. The disks stay as they are."""

from __future__ import annotations

import asyncio
import glob
import logging
import tempfile
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from itertools import chain
from pathlib import Path

from livesteer.log import bolt, wal
from livesteer.log.etcd import key_prefix, unpack
from livesteer.log.etcd_client import Pair
from livesteer.log.etcd_process import member_folder
from livesteer.log.member_copy import Reading, Trials
from livesteer.log.member_disk import Disk
from livesteer.log.records import Damaged, decode_record, first_link, tag_of
from livesteer.log.store import Store
from livesteer.model.cluster import Cluster
from livesteer.model.errors import SteeringError, Unavailable

logger = logging.getLogger(__name__)


def find_disks(cluster: Cluster, roots: Sequence[Path]) -> dict[Path, int]:
    """The data folders that may have voted, each with its member. A root is a --data, or a folder in one."""
    found: dict[Path, int] = {}
    for index in range(len(cluster.log.peers)):
        name = glob.escape(member_folder(cluster, "", index).name)
        for home in [it for root in roots for depth in range(3) for it in root.glob("*/" * depth + name)]:
            found |= {data.resolve(): index for data in Disk(home).counted()}
    return found


@asynccontextmanager
async def furthest(cluster: Cluster, disks: dict[Path, int], room: Path) -> AsyncIterator[tuple[Store, list[int]]]:
    """The furthest of these disks, and the members whose disks were not read. Its copy is kept in `room` meanwhile."""
    with tempfile.TemporaryDirectory(dir=room, prefix=".export-") as scratch:

        async def read(data: Path) -> tuple[Reading, Trials, Path] | None:
            trials = Trials(cluster, disks[data], Path(tempfile.mkdtemp(dir=scratch)))
            try:
                return await trials.read(data), trials, data
            except (SteeringError, OSError) as error:
                logger.warning("%s is damaged, or can't be copied and read: %s", data, error)
                return None

        sound = [it for it in await asyncio.gather(*map(read, disks)) if it]
        if not sound:
            raise Unavailable("the log's members have no quorum, and none of their disks here can be read")
        present = {disks[data] for _, _, data in sound if _is_present_members(cluster, data, disks[data])}
        reading, trials, _ = max(sound, key=lambda it: it[0].rank)
        async with trials.serving(reading) as store:
            yield store, sorted({*range(len(cluster.log.peers))} - present)


def records_on(cluster: Cluster, disks: Sequence[Path]) -> list[bytes]:
    """The log on these disks, read with no etcd: the longest chain among all the records that they were ever offered.

    A record that lost its position has no successor, so only the last is in doubt. There the first offer stands, on the
    disk that has come furthest. Check the result against the marks.
    """
    offered: dict[int, dict[bytes, bytes]] = {}  # by position and tag
    tails, prefix = {it: wal.read_tail(it) for it in disks}, key_prefix(cluster.log_id)
    for _, _, data in sorted([(it.term, it.index, data) for data, it in tails.items() if it], reverse=True):
        for pair in chain(bolt.pairs(data), (Pair(*it) for it in wal.offered_puts(data))):
            kind, _, number = pair.key.removeprefix(prefix).partition(b"/")
            with suppress(Damaged):  # Another disk may have it.
                if pair.value and kind in (b"r", b"p"):
                    first, records = unpack(pair) if kind == b"p" else (int(number), [pair.value])
                    for at, record in enumerate(records, first):
                        offered.setdefault(at, {}).setdefault(tag_of(record), record)
    reached: list[dict[bytes, bytes]] = [{first_link(cluster.origin): b""}]  # by position: each record's tag and link
    while reached[-1]:
        reached.append(links := {})
        for tag, record in offered.get(position := len(reached) - 1, {}).items():
            with suppress(Damaged):
                if (link := decode_record(record, position).link) in reached[-2]:
                    links[tag] = link
    if max(offered, default=0) > len(reached) - 1:
        raise Damaged(f"record {len(reached) - 1} of the command log is damaged on every disk here")
    log, tag = [], next(iter(reached[-2]))
    for position in range(len(reached) - 2, 0, -1):
        log.append(offered[position][tag])
        tag = reached[position][tag]
    return log[::-1]


def _is_present_members(cluster: Cluster, data: Path, index: int) -> bool:
    """A member that has replaced another keeps its disk in a folder of its own."""
    joined = cluster.log.joined.get(index)
    return not joined or f"log{index}-{joined}" in data.parts
