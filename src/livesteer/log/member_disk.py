"""A member's data folders, `data-N`. Each life of its etcd gets a new one, and none is started twice.

One that is still catching up has never voted, so it is marked and never counts; nor could etcd restart the log from
it. Older ones stay until a newer has been read whole, and is seen to hold all that they do.
"""

from __future__ import annotations

import os
import shutil
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec

from livesteer.log import wal
from livesteer.log.disk import sync_folder
from livesteer.log.founding import Sighting
from livesteer.log.places import Places


class Disk:
    def __init__(self, home: Path) -> None:
        self.home, self._pair = home, home / "pair"

    def note_pair(self, seen: Sighting) -> None:
        """A crash leaves this note or the last. Without one, the log merely waits for the third member."""
        self._note(self._pair, seen)

    def note_places(self, places: Places) -> None:
        self._note(self.home / "places", places)

    def _note(self, path: Path, value: msgspec.Struct) -> None:
        with open(draft := path.with_suffix(".draft"), "wb") as file:
            file.write(msgspec.json.encode(value))
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)

    def places(self) -> Places:
        with suppress(OSError, msgspec.DecodeError):
            return msgspec.json.decode((self.home / "places").read_bytes(), type=Places)
        return Places()

    def pair(self) -> Sighting | None:
        with suppress(OSError, msgspec.DecodeError):
            return msgspec.json.decode(self._pair.read_bytes(), type=Sighting)
        return None

    def forget_pair(self) -> None:
        self._pair.unlink(missing_ok=True)
        sync_folder(self.home)

    def counted(self) -> list[Path]:
        """Those that may have voted, newest first."""
        for marker in self.home.glob("data-*/catching-up"):
            with suppress(wal.UnknownFormat):
                if not ((tail := wal.read_tail(marker.parent)) and tail.promoted):
                    continue
            marker.unlink()  # it may have voted before its supervisor knew
        folders = sorted(self.home.glob("data-*"), reverse=True)
        return [data for data in folders if (data / "member").exists() and not (data / "catching-up").exists()]

    def fresh(self) -> Path:
        data = self._next()
        data.mkdir(mode=0o700)
        (data / "catching-up").touch()
        return data

    def adopt(self, copy: Path) -> Path:
        copy.rename(data := self._next())
        self.sync(data)
        return data

    def _next(self) -> Path:
        counted, folders = self.counted(), list(self.home.glob("data-*"))
        for data in folders:
            if data not in counted:
                self.delete(data)
        number = max((int(data.name.removeprefix("data-")) for data in folders), default=0) + 1
        return self.home / f"data-{number:06d}"

    def has_snapshot(self, data: Path) -> bool:
        """A snapshot's database arrives first, and is renamed once the rest is on the disk."""
        return any(data.glob("member/snap/*.snap")) and not any(data.glob("member/snap/*.snap.db"))

    def trust(self, data: Path) -> None:
        (data / "catching-up").unlink(missing_ok=True)
        self.sync(data)

    def sync(self, data: Path) -> None:
        for folder in (data, self.home, self.home.parent):
            sync_folder(folder)

    def set_aside(self, data: Path, name: str = "") -> Path:
        """It no longer counts. One with a `name` replaces the last of that name, and the others are kept for good."""
        kept = self.home / (name or f"kept-{data.name}-{time.strftime('%Y%m%d-%H%M%S')}")
        shutil.rmtree(kept, ignore_errors=True)
        data.rename(kept)
        sync_folder(self.home)
        return kept

    def delete(self, data: Path) -> None:
        """Half a folder would count as a damaged one."""
        shutil.rmtree(self.set_aside(data, "deleted"))


def copy_for_restart(data: Path, copy: Path) -> wal.Tail:
    """Makes a copy in which every entry is committed. Returns where the original ends."""
    if not (tail := wal.read_tail(data)):
        raise wal.UnknownFormat(data)
    for folder, pattern in (("member/snap", "*"), ("member/wal", "*.wal")):
        (copy / folder).mkdir(0o700, parents=True)
        for path in (data / folder).glob(pattern):
            with open(path, "rb") as source, open(copy / folder / path.name, "wb") as target:
                target.write(source.read(tail.offset)) if path == tail.file else shutil.copyfileobj(source, target)
                target.flush()
                os.fsync(target.fileno())
        sync_folder(copy / folder)
    sync_folder(copy / "member")
    copied = replace(tail, file=copy / tail.file.relative_to(data))
    wal.commit_all(wal.rename_member(copied) if tail.is_removed else copied, 1 + max(tail.term, tail.term_seen))
    return tail
