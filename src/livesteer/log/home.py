"""A lone gateway's log has one home, and a table in the log's file says where that is.

1. A gateway writes only to the home. A gateway in a copy first takes the home over.
2. To take it over, the copy must hold the home's last record. The new home is written into the old file first, under
   that file's owner lock, so a gateway that still has the old file acks nothing more. The old file is then a copy.
3. `replace` and `init --resume` name the next gateway's host in the home. That hands the log to one folder, which has
   the same path on that host. Until its gateway starts, nobody knows where it runs, so no file counts as the home.
4. A restore or a take-over names its new folder in each old log that it can reach. For etcd, see succession.py.
5. In every other case in which the home can't be reached, a person must say `livesteer adopt`.

A log of formats 1 to 5 names no home. Its mark says where it was last written, and that place counts as its home.
A log that nobody has written yet belongs to the folder that `init` wrote. journal/one-home.md gives the reasons.
"""

from __future__ import annotations

import os
import socket
import sqlite3
from contextlib import aclosing, suppress
from enum import Enum, auto
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct

from livesteer.log import endings, marks
from livesteer.log.records import Damaged
from livesteer.log.restoring import plant_file
from livesteer.log.sqlite import SqliteStore
from livesteer.log.sqlite_files import disown, home_in, last_record_in, reading, record_in
from livesteer.model.cluster import Cluster, load_cluster
from livesteer.model.errors import SteeringError, Unavailable, UsageError


class Place(Struct, frozen=True):
    """A folder. Its path is what names it. The inode only tells apart two machines' own folders at one path."""

    paths: tuple[bytes, ...]  # The later ones are this same folder's under other mounts, or before it was renamed.
    machine: str = ""
    inode: int = 0

    @classmethod
    def of(cls, folder: Path, before: Place | None = None) -> Place:
        inode, path = folder.stat().st_ino, os.fsencode(folder.resolve())
        others = before.paths if before and before.inode == inode else ()
        return cls(tuple(dict.fromkeys([path, *others])), socket.gethostname(), inode)

    @property
    def path(self) -> Path:
        return Path(os.fsdecode(self.paths[0]))

    def is_at(self, folder: Path) -> bool:
        if not folder.exists():
            return False
        has_inode = folder.stat().st_ino == self.inode
        if os.path.exists(self.path):
            return self.path.samefile(folder) and (has_inode or self.machine in ("", socket.gethostname()))
        return has_inode and os.fsencode(folder.resolve()) in self.paths


class Home(Struct, frozen=True):
    data: Place  # holds the log's file
    folder: Place  # the run's folder, whose marks follow the log
    heir: int = 0  # the `marks.host_code` of the host that the log has been handed to, until its gateway starts
    ended_in: Place | None = None  # the last home of a log that a restore into `folder` has ended

    @property
    def is_end(self) -> bool:
        """Whether it names the log's successor. No other home has its data at the top of its folder."""
        return self.data == self.folder


class Is(Enum):
    """What a log's file is."""

    HOME = auto()
    LEVEL = auto()  # a copy that holds all that the home does
    BEHIND = auto()  # a copy that the run has gone on without
    UNKNOWN = auto()  # a file whose home can't be reached


class _File(NamedTuple):
    path: Path
    stored: bytes  # its home, as the table has it
    last: tuple[int, bytes | None]  # its newest record, after that one's position
    home: Home | None


class Found(NamedTuple):
    """The way from a log's file to its home. Each file names the next."""

    state: Is
    way: list[_File]

    @property
    def home(self) -> Home | None:
        return next((it.home for it in reversed(self.way) if it.home), None)

    @property
    def why_not_home(self) -> str:
        assert self.home
        log, there = self.way[0].path, self.home.folder.path
        if self.home.is_end:
            return endings.why_ended(there)
        if self.state is Is.UNKNOWN:
            machine = self.home.data.machine and f" on {self.home.data.machine}"
            return (
                f"the command log's home is {self.home.data.path}{machine}, which can't be read "
                f"from here, so {log} may be an old copy. If the run has gone on there, go on from there. If this is "
                "the newest copy, or the same folder under another path, run `livesteer adopt`, and start again"
            )
        return (
            f"the run has gone on in {there}, and {log} is an old copy of its log. Go on there, or copy it again. To "
            "give up all that it has gained, move that folder and its --data away, and run `livesteer adopt` here"
        )


def log_path(cluster: Cluster, folder: str | Path) -> Path:
    return Path(folder) / f"log-{cluster.log_id}.sqlite"


def log_of(folder: Path, cluster: Cluster, data: Path | None = None) -> Path:
    """Where the lone gateway of this folder keeps its log: under `data`, in the folder, or where the marks say.

    A copy from before the first start has no marks, but it may share the first folder's --data.
    """
    own = log_path(cluster, (data or folder / "runs") / cluster.run_id / "gateway0")
    if data or own.exists():
        return own
    first = Path(cluster.written_in.partition(":")[2] or folder)
    shared = [it for it in _marked_logs(first, cluster) if not it.resolve().is_relative_to(first.resolve())]
    return [*_marked_logs(folder, cluster), *shared, own][0]


def _marked_logs(folder: Path, cluster: Cluster) -> list[Path]:
    with suppress(PermissionError):  # It may be the folder of another user, who has handed over a copy.
        return [Path(os.fsdecode(it.place)) for it in marks.read_marks(marks.marks_in(folder, cluster)).values()]
    return []


def find(log: Path, folder: Path, cluster: Cluster) -> Found:
    """It changes nothing. A damaged file passes for the home, so that whoever opens it names the damage."""
    if not (own := _read(log := log.resolve())):
        return Found(Is.HOME, [])
    is_marked = bool(_marked_logs(folder, cluster))
    way, state = [own if own.home or is_marked else own._replace(home=_first_home(folder, cluster))], Is.HOME
    while (home := way[-1].home) and not home.data.is_at(log.parent):
        if way[1:] and home.data.is_at(way[-1].path.parent):
            state = Is.LEVEL
            break
        path = log_path(cluster, home.data.path).resolve()
        is_first = not (own.home or way[1:]) and cluster_in(home.folder.path, cluster)
        is_yet_to_begin = is_first and not _marked_logs(home.folder.path, cluster)
        other = _read(path) if os.path.exists(path) or is_yet_to_begin else None
        if not other or path in [it.path for it in way]:
            only_data_moved = is_marked and home.folder.is_at(folder)  # Those marks show whether this file is behind.
            state = Is.HOME if only_data_moved else Is.UNKNOWN
            break
        way.append(other)
        state = Is.HOME if other.home else Is.LEVEL
    if any(it.stored and not (by.home and by.home.data.is_at(it.path.parent)) for by, it in pairwise(way)):
        state = Is.UNKNOWN  # This machine's own folder at the home's path can show that a copy is behind, and no more.
    found = Found(state, way)
    if any(not _holds(own, it) for it in way[1:]) or _has_newer_layout(found, cluster):
        return found._replace(state=Is.BEHIND)
    return found


def _read(log: Path) -> _File | None:
    """None if it can't be read. A log that doesn't exist yet is empty."""
    with suppress(SteeringError, OSError, sqlite3.Error, msgspec.DecodeError):
        found = marks.read_marks([marks.mark_beside(log)]).values()
        if not (log.exists() or found):
            return _File(log, b"", (0, None), None)
        with reading(log) as database:
            stored, last = home_in(database), last_record_in(database)
        if stored:
            return _File(log, stored, last, msgspec.msgpack.decode(stored, type=Home))
        homes = [_implied(Path(os.fsdecode(it.place)), it.data_root.parent) for it in found]
        return _File(log, b"", last, next(iter(homes), None))
    return None


def _implied(log: Path, folder: Path) -> Home:
    return Home(Place((os.fsencode(log.parent),)), Place((os.fsencode(folder),)))


def _first_home(folder: Path, cluster: Cluster) -> Home | None:
    """For a log that nobody has written, since the folder may have been copied before the run began.

    A copy for another machine can't reach the first folder, and is the home. On the same machine, that folder may have
    been used and then renamed.
    """
    machine, _, path = cluster.written_in.partition(":")
    log = log_of(first := Path(path), cluster)
    if path and cluster_in(first, cluster):
        return _implied(log, first) if log.exists() or not first.samefile(folder) else None
    return _implied(log, first) if machine == socket.gethostname() and marks.is_unused_copy(folder, cluster) else None


def cluster_in(folder: Path, cluster: Cluster) -> Cluster | None:
    """That folder's, if it can be read and holds the same run."""
    with suppress(UsageError):
        if (theirs := load_cluster(folder)).run_id == cluster.run_id:
            return theirs
    return None


def _holds(own: _File, other: _File) -> bool:
    position, record = other.last
    if not position or position >= own.last[0]:
        return not position or other.last == own.last
    with reading(own.path) as database:
        return record_in(database, position) == record


def _has_newer_layout(found: Found, cluster: Cluster) -> bool:
    """Whether the home's folder has had a restore, a move or a replacement that this copy lacks."""
    theirs = found.state is not Is.HOME and found.home and cluster_in(found.home.folder.path, cluster)
    ages = [(it.layout.generation, it.layout.version) for it in (cluster, theirs or cluster)]
    return ages[1] > ages[0]


def is_copy(folder: Path, cluster: Cluster, log: Path | None = None) -> bool:
    """Whether the run may have gone on without this folder's files. Only the marks can say if no log names a home."""
    if not cluster.log.endpoints:
        found = find(log or log_of(folder, cluster), folder, cluster)
        if found.home and any(it.stored for it in found.way):
            return found.state is not Is.HOME or not (log or found.home.folder.is_at(folder))
    return marks.is_unused_copy(folder, cluster)


def holds_end(folder: Path, cluster: Cluster) -> bool:
    """Whether this folder's log is the home, or was until a restore into another folder ended it."""
    if not is_copy(folder, cluster):
        return True
    own = None if cluster.log.endpoints else _read(log_of(folder, cluster).resolve())
    return bool(own and own.home and own.home.ended_in and own.home.ended_in.is_at(own.path.parent))


def restored_into(folder: Path, cluster: Cluster) -> Path | None:
    """The other folder whose restore or take-over has ended this log."""
    if endings.why_closed(folder, cluster) or cluster.log.endpoints:
        return endings.successor_of(folder, cluster)
    home = find(log_of(folder, cluster), folder, cluster).home
    return home.folder.path if home and home.is_end else None


def folder_of_home(folder: Path, cluster: Cluster) -> Path | None:
    """The folder in which the run last went on, if that is another one, can be read, and still holds the run."""
    home = None if cluster.log.endpoints else find(log_of(folder, cluster), folder, cluster).home
    marked = {it.data_root.parent for it in marks.read_marks(marks.marks_in(folder, cluster)).values()}
    others = [*filter(None, [endings.successor_of(folder, cluster)]), *([home.folder.path] if home else sorted(marked))]
    return next((it for it in others if cluster_in(it, cluster) and not it.samefile(folder)), None)


def has_moved(log: Path, cluster: Cluster) -> bool:
    """Whether the gateway has been given another host since the log was last written here."""
    return marks.is_left_behind(cluster, 0, marks.mark_beside(log.resolve()))


def why_moved(log: Path, cluster: Cluster) -> str:
    return (
        f"the gateway at {cluster.gateways[0].tree} has never used {log}. If it has run with its own copy of the "
        "folder, or its own --data, go on from there. If it never ran, or its copy is lost, run `livesteer adopt`"
    )


def check_is_newest(folder: Path, cluster: Cluster, doubts_unused: bool = True, data: Path | None = None) -> None:
    """For a tool that goes on with this folder's log.

    One that gives the gateway another host `doubts_unused`: if none has started here, it may have run in a copy.
    """
    if why := endings.why_closed(folder, cluster):
        raise UsageError(why)
    if cluster.log.endpoints:
        return
    found = find(log := log_of(folder, cluster, data), folder, cluster)
    if found.state in (Is.BEHIND, Is.UNKNOWN):
        raise UsageError(found.why_not_home)
    witness = marks.mark_beside(log.resolve()) if log.exists() else marks.mark_in(folder, cluster.log_id, 0)
    if log.exists() or witness.exists():  # Marks of formats 1 to 4 name no host.
        names_host = any(it.host for it in marks.read_marks([witness]).values())
        may_run_elsewhere = names_host and marks.is_left_behind(cluster, 0, witness)
    else:
        is_for_a_host = cluster.layout.id and found.state is Is.HOME and marks.is_unused_copy(folder, cluster)
        may_run_elsewhere = doubts_unused or bool(is_for_a_host)
    if may_run_elsewhere:
        raise UsageError(why_moved(log, cluster))


def _is_promised(found: Found, cluster: Cluster) -> bool:
    """Whether this is the one folder that the log was handed to: the home's own path, on the gateway's host."""
    log, *_, home = found.way[0]
    return bool(home and home.heir and (home.heir, home.data.path) == (marks.host_code(cluster, 0), log.parent))


async def take_over(store: SqliteStore, folder: Path, cluster: Cluster, heir: int = 0, adopts: bool = False) -> None:
    """Makes the store's file the home, or raises Damaged. Call it before any other use of the store.

    If a person `adopts` the file, its home need not be within reach.
    """
    found = find(store.path, folder, cluster)
    if found.state is Is.BEHIND or (found.state is Is.UNKNOWN and not (adopts or _is_promised(found, cluster))):
        raise (endings.Ended if found.home and found.home.is_end else Damaged)(found.why_not_home)
    if not found.way:
        return
    own, old = found.way[0], found.way[-1]
    data = Place.of(own.path.parent, own.home.data if own.home else None)
    stored = msgspec.msgpack.encode(Home(data, Place.of(folder, own.home.folder if own.home else None), heir))
    if found.state is Is.LEVEL and found.home:
        try:
            await _hand_over(old, found.home.folder.path, stored, cluster)
        except (SteeringError, OSError) as error:
            if not adopts:
                raise Damaged(
                    f"cannot take the command log over from its home, {old.path}: {error}. If nothing will use that "
                    "again, run `livesteer adopt`, and start again"
                ) from None
    with suppress(OSError):  # An empty mark shows that a gateway has used this folder, wherever its log is.
        (mark := marks.mark_in(folder, cluster.log_id, 0)).parent.mkdir(0o700, exist_ok=True)
        os.close(os.open(mark, os.O_CREAT, 0o600))
    try:
        if stored != own.stored:
            await store.set_home(stored, own.stored, own.last)
    except Unavailable as error:  # On a full disk, the home must still open for reading.
        if isinstance(error, Damaged) or found.state is not Is.HOME or heir:
            raise


async def _hand_over(old: _File, folder: Path, stored: bytes, cluster: Cluster) -> None:
    if not old.path.exists():
        _prepare(old.path, folder, cluster)
        old = _read(old.path) or old
    disown(old.path.parent)
    async with aclosing(SqliteStore(old.path, cluster.origin)) as store:
        await store.set_home(stored, old.stored, old.last)


def _prepare(log: Path, folder: Path, cluster: Cluster) -> None:
    """For a log that no gateway has made yet."""
    for parent in reversed(log.parents[:3]):
        parent.mkdir(0o700, exist_ok=True)
    if cluster.restore:
        plant_file(folder, cluster, log)


async def hand_on(folder: Path, cluster: Cluster, heir: int) -> None:
    """Takes this folder's log from its gateway, for the one on the host with that code.

    If that can't be written, nothing is lost: a successor that can't reach the home then asks for `livesteer adopt`.
    """
    log = log_of(folder, cluster)
    if not cluster.log.endpoints and log.exists() and find(log, folder, cluster).state in (Is.HOME, Is.LEVEL):
        disown(log.parent)
        with suppress(Unavailable):
            async with aclosing(SqliteStore(log, cluster.origin, marks=marks.marks_in(folder, cluster))) as store:
                await take_over(store, folder, cluster, heir)


async def leave_for(restored: Path, folder: Path, cluster: Cluster) -> bool:
    """Takes this folder's SQLite log from it, since `restored` has begun another. False if it can't be reached."""
    log, place = log_of(folder, cluster), Place.of(restored)
    is_in_reach = os.path.exists(log) or not _marked_logs(folder, cluster)
    with suppress(SteeringError, OSError):
        if is_in_reach and (old := _read(log.resolve())):
            is_last = log.exists() and holds_end(folder, cluster)
            home = Home(place, place, ended_in=Place.of(old.path.parent) if is_last else None)
            await _hand_over(old, folder, msgspec.msgpack.encode(home), cluster)
            return True
    return False


async def adopt(log: Path, folder: Path, cluster: Cluster) -> None:
    """Makes this file the home, on a person's word that no gateway has gone on without it."""
    paths = marks.marks_in(folder, cluster)
    if not (log.exists() or _marked_logs(folder, cluster)):
        _prepare(log, folder, cluster)
    disown(log.parent)
    async with aclosing(SqliteStore(log, cluster.origin, marks=paths)) as store:
        await take_over(store, folder, cluster, adopts=True)
        await store.record_at(1)  # This raises if the log is damaged, or lacks what the folder's marks show.
    marks.name_host([marks.mark_beside(log.resolve()), *paths], marks.host_code(cluster, 0))
