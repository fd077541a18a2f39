"""Marks: small files outside the store that say how far the log has been. Ranks read them, so this stays light.

No store can tell by itself that it is an older copy, an empty one, or has lost its end. So before each ack a gateway
notes the newest record beside a SQLite log, and in the run's folder. A mark is written only once its record is
durable. It may therefore lag, but a log that lacks a marked record has lost it.
"""

from __future__ import annotations

import os
import zlib
from collections.abc import Iterable
from contextlib import closing, suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from livesteer.log.disk import sync_folder
from livesteer.log.records import TAG_BYTES, Damaged, tag, tag_of
from livesteer.model.cluster import Cluster, Topology, split_address

_SLOT_BYTES = 1024  # there are two, written in turn, so a torn write leaves the other
_PLACE_BYTES_MAX, _DATA_BYTES_MAX = 900, 700  # the first includes the second


class Mark(Struct, frozen=True, array_like=True):
    position: int
    tag: bytes  # of the record there
    head: int  # commands up to it
    place: bytes  # where the log was, for the operator
    data: bytes = b""  # the gateway's data folder, unless that holds the log
    host: int = 0  # the gateway's `host_code`; formats 1 to 4 have none
    inode: int = 0  # of the file that it was written to, by which a copy is known

    @property
    def data_root(self) -> Path:
        """The gateway's --data, or the `runs` of its folder, by the path that it has on the gateway's machine."""
        own = Path(os.fsdecode(self.data)) if self.data else Path(os.fsdecode(self.place)).parent
        return own.parent.parent

    def is_of(self, record: bytes | None) -> bool:
        return isinstance(record, bytes) and tag_of(record) == self.tag


def mark_beside(log: Path) -> Path:
    return Path(f"{log}-mark")


def mark_in(folder: Path, run_id: str, gateway_index: int) -> Path:
    """It is outside `runs` and --data, so as to outlive them."""
    return folder / "log-marks" / f"{run_id}-gateway{gateway_index}"


def marks_in(folder: Path, cluster: Cluster) -> list[Path]:
    count = max(len(cluster.gateways), len(cluster.log.peers), 1)
    return [mark_in(folder, cluster.log_id, index) for index in range(count)]


def host_code(cluster: Cluster | Topology, gateway_index: int) -> int:
    places = cluster.gateways[gateway_index:]
    return zlib.crc32(split_address(places[0].tree)[0].encode()) if places else 0


def is_left_behind(cluster: Cluster, gateway_index: int, path: Path) -> bool:
    """Whether the gateway has moved since this mark was written, and so may have gone on in a copy of the folder."""
    mark = read_marks([path]).get(path)
    if mark and mark.host:
        return mark.host != host_code(cluster, gateway_index)
    return any(it.public in cluster.layout.moved.values() for it in cluster.gateways[gateway_index:][:1])


def are_current(folder: Path, cluster: Cluster) -> bool:
    """Whether every gateway leaves its marks here, so that they show all that has been acked."""
    paths = marks_in(folder, cluster)[: len(cluster.gateways)]
    are_here = all(path.exists() and not is_left_behind(cluster, index, path) for index, path in enumerate(paths))
    return are_here and not only_copied(folder, cluster)


def are_copies(paths: Iterable[Path]) -> dict[Path, bool]:
    """For each of these marks, whether it has been copied since it was last written."""
    return {path: it.inode not in (0, path.stat().st_ino) for path, it in read_marks(paths).items()}


def is_unused_copy(folder: Path, cluster: Cluster) -> bool:
    """Such a folder shows nothing of what the run has done since it was made."""
    is_copy = are_copies(marks_in(folder, cluster))
    return all(is_copy.values()) if is_copy else cluster.home not in (0, folder.stat().st_ino)


def only_copied(folder: Path, cluster: Cluster) -> set[int]:
    """If the folder was copied in mid-run for some gateways' use, the others. Their files here are of that time."""
    paths = marks_in(folder, cluster)
    is_copy = are_copies(paths)
    users = {at for at, path in enumerate(paths) if not is_copy.get(path, True) or is_left_behind(cluster, at, path)}
    return {*range(len(paths))} - users if users and any(is_copy.values()) else set()


def read_marks(paths: Iterable[Path]) -> dict[Path, Mark]:
    """Read them before the log, which may be growing. One that is missing or has no sound slot proves nothing."""
    marks = {}
    for path in paths:
        with suppress(FileNotFoundError, NotADirectoryError), open(path, "rb") as file:
            if slots := _sound_slots(file.read(2 * _SLOT_BYTES)):
                marks[path] = max(slots, key=lambda mark: mark.position)
    return marks


def _sound_slots(data: bytes) -> list[Mark]:
    slots = (data[:_SLOT_BYTES], data[_SLOT_BYTES:])
    bodies = [slot[:-TAG_BYTES] for slot in slots if tag(slot[:-TAG_BYTES]) == tag_of(slot)]
    return [msgspec.msgpack.decode(body[2 : 2 + int.from_bytes(body[:2])], type=Mark) for body in bodies]


def lost(what: str, unmet: dict[Path, Mark]) -> Damaged:
    """The refusal of a log that lacks the records of these marks."""
    mark = max(unmet.values(), key=lambda mark: mark.position)
    return Damaged(
        f"the command log has been lost or rolled back: it held {mark.head} commands in {mark.position} records, in "
        f"{mark.place.decode(errors='replace')}, and {what} lacks the last of those. It was damaged, emptied or "
        "replaced by an older copy, or --data is not what it was. Put the newest copy back or mend --data, and start "
        f"again. If it is gone, use `livesteer init --resume --from BACKUP --accept-loss`. "
        f"To give up what is lost, stop all roles and delete {' and '.join(map(str, unmet))}"
    )


def name_host(paths: Iterable[Path], host: int) -> None:
    """Makes these marks say that they are this host's gateway's."""
    for path, mark in read_marks(paths).items():
        with closing(MarkFile(path, os.fsdecode(mark.place), os.fsdecode(mark.data), host)) as file:
            for _ in range(2 * (mark.host != host)):
                file.write(mark.position, mark.tag, mark.head)
                file.sync()


class MarkFile:
    """One thread writes, and another may sync."""

    def __init__(self, path: Path, place: str, data: str = "", host: int = 0) -> None:
        self._host = host
        self.path, self._data = path, os.fsencode(data)[-_DATA_BYTES_MAX:]
        self._place = os.fsencode(place)[len(self._data) - _PLACE_BYTES_MAX :]
        self._fd: int | None = None
        self._slot = self._inode = 0
        self.is_new = False

    def write(self, position: int, link: bytes, head: int) -> None:
        if self._fd is None:
            self.path.parent.mkdir(mode=0o700, exist_ok=True)
            self._fd, self.is_new = os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600), True
            self._inode = os.fstat(self._fd).st_ino
        body = msgspec.msgpack.encode(Mark(position, link, head, self._place, self._data, self._host, self._inode))
        body = (len(body).to_bytes(2) + body).ljust(_SLOT_BYTES - TAG_BYTES, b"\0")
        os.pwrite(self._fd, body + tag(body), self._slot * _SLOT_BYTES)
        self._slot ^= 1

    def sync(self) -> None:
        if self._fd is None:
            return
        with open(self.path, "rb", 0) as file:
            os.fsync(file.fileno())
        if self.is_new:
            self.is_new = False
            sync_folder(self.path.parent)

    def forget_if_replaced(self) -> None:
        """So that the next write makes a new file, if this one has been deleted."""
        with suppress(OSError):
            if self._fd is None or os.path.samestat(os.fstat(self._fd), os.stat(self.path)):
                return
        self.close()

    def close(self) -> None:
        fd, self._fd = self._fd, None
        if fd is not None:
            os.close(fd)
