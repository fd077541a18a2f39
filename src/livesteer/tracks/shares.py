"""The files in which ranks leave their shares of the tracks, at a checkpoint for which they don't meet.

A solver may call `checkpoint()` on only some ranks, so no rank can wait there for another. Each writes a file in the
run's folder, and the checkpoint only names them. That folder may be shared, or each machine may have a copy.

    runs/RUN_ID/shares/CHECKPOINT/RANK            the share, and then its CRC-32
    runs/RUN_ID/shares/CHECKPOINT/(RANKS + RANK)  likewise, if a `publish` has followed (early_checkpoints.py)
    runs/RUN_ID/shares/listed/DIGEST              "CHECKPOINT PATH", for a path that the solver has given to `saved`

The newest checkpoints' files are kept, and so are those of any listed one for as long as its path exists.
"""

from __future__ import annotations

import hashlib
import logging
import os
import re
import shutil
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from threading import Event, Thread
from typing import Any

from livesteer.log.disk import sync_folder
from livesteer.tracks.spill import Spill

FOLDER = "shares"
KEPT_MIN, KEPT_MAX = 2, 4096  # checkpoints; between these, as many as fit the next two limits
_KEPT_BYTES_MAX = 2 << 30
_KEPT_FILES_MAX = 1 << 16
_WAIT_S, _BYTES_PER_S = 2.0, 20e6  # A slower disk is left to finish in the background.
_CRC_BYTES = 4
_LISTED = "listed"
_FILE = re.compile(r"\d[\w-]*/\d+")
logger = logging.getLogger(__name__)


def home_in(folder: Path, run_id: str) -> Path:
    return folder / "runs" / run_id / FOLDER


def names_in(home: Path) -> list[str]:
    """Of all the files, as CHECKPOINT/RANK, the newest first."""
    return sorted(filter(is_name, [str(it.relative_to(home)) for it in home.glob("*/*")]), reverse=True)


def is_name(text: str) -> bool:
    return bool(_FILE.fullmatch(text))


def files_in(places: list[Path]) -> dict[int, Path]:
    """One checkpoint's, by rank."""
    found: dict[int, Path] = {}
    for place in places:
        with suppress(OSError):
            found |= {int(name): place / name for name in os.listdir(place) if name.isdecimal()}
    return found


def read(path: Path) -> memoryview | None:
    """None unless it is whole."""
    with suppress(OSError):
        data = memoryview(path.read_bytes())
        if len(data) > _CRC_BYTES and _crc_of(data[:-_CRC_BYTES]) == data[-_CRC_BYTES:]:
            return data[:-_CRC_BYTES]
    return None


def _crc_of(data: bytes | memoryview) -> bytes:
    return zlib.crc32(data).to_bytes(_CRC_BYTES)


class Shelf:
    """Where one rank of one attempt leaves its shares."""

    def __init__(self, folder: Path, run_id: str, attempt: int, rank: int, ranks: int) -> None:
        self.home = home_in(folder, run_id)
        self._folder = folder
        self._run_id, self.attempt = run_id, attempt
        self._rank, self.ranks = rank, ranks
        self._last: Path | None = None  # of the last checkpoint, until it is listed
        self._tends = rank == 0  # Some other ranks do too, where each machine has its own folder.
        self._written = Event()
        self._written.set()

    def place(self, step: int, published: int) -> Path:
        return self.home / f"{self.attempt:06}-{step:012}-{published:012}-{self._run_id}"

    def leave(self, step: int, published: int, share: bytes, grids_bytes: int, completes: bool = False) -> Path:
        """Returns the checkpoint's folder. A disk that hangs is waited for once, and one that fails costs the share."""
        place = self.place(step, published)
        self._last = self._last if completes else place
        bytes_of_all = max(grids_bytes, len(share) * self.ranks)  # a guess
        kept = max(min(_KEPT_BYTES_MAX // bytes_of_all, _KEPT_FILES_MAX // self.ranks, KEPT_MAX), KEPT_MIN)
        if not self._written.is_set():
            self._warn("the last checkpoint's is still being written")
            return place
        self._start(partial(self._write, place, self._rank + self.ranks * completes, share, kept), len(share))
        return place

    def note_listed(self, path: str | os.PathLike[str]) -> None:
        """The solver has the last checkpoint at this path. It never waits."""
        place, self._last = self._last, None
        if place and self._tends:
            with suppress(RuntimeError):  # at the limit of threads
                Thread(target=self._list, args=(place, os.fsencode(os.path.abspath(path))), daemon=True).start()

    def _list(self, place: Path, path: bytes) -> None:
        with suppress(OSError):
            _make_folder(listed := self.home / _LISTED)
            (draft := listed / f"draft-{self._rank}-{place.name}").write_bytes(b"%s %s" % (place.name.encode(), path))
            draft.replace(listed / hashlib.sha256(path).hexdigest())

    def _still_listed(self) -> set[str]:
        """The checkpoints that the solver has not deleted or written over."""
        names = set()
        for entry in (self.home / _LISTED).glob("*"):
            with suppress(FileNotFoundError):
                name, _, path = entry.read_bytes().partition(b" ")
                if os.path.exists(path):
                    names.add(name.decode())
                elif not entry.name.startswith("draft-"):
                    entry.unlink()
        return names

    def spill(self, memory: Path, name: Path, pieces: Iterable[Any], size: int) -> None:
        """Leave a map's share on the disk of the node that has this shared memory. Raises OSError if it can't."""
        errors: list[OSError] = []

        def in_time() -> Iterator[Any]:
            yield from pieces
            if errors:  # The rank has gone on, and may have changed them.
                raise errors[0]

        def write(written: Event) -> None:
            try:
                Spill(memory, self._folder, self._run_id).write(name, in_time(), size)
            except OSError as error:
                errors.append(error)
            finally:
                written.set()

        if not (self._written.is_set() and self._start(write, size)):
            errors.append(TimeoutError(f"the disk of {self._folder} is too slow"))
        if errors:
            raise errors[0]

    def _start(self, work: Callable[[Event], None], size: int) -> bool:
        """False if the work has not set the event in time."""
        self._written = Event()
        try:
            Thread(target=work, args=(self._written,), daemon=True).start()
        except RuntimeError:  # at the limit of threads
            work(self._written)
        return self._written.wait(_WAIT_S + size / _BYTES_PER_S)

    def _write(self, place: Path, number: int, share: bytes, kept: int, written: Event) -> None:
        try:
            made = [it for it in (self.home.parent.parent, self.home.parent, self.home, place) if _make_folder(it)]
            self._tends = self._rank == 0 or place in made
            with (draft := place / f"draft-{self._rank}").open("wb") as file:
                file.writelines([share, _crc_of(share)])
                file.flush()
                draft.replace(place / str(number))
                written.set()
                os.fsync(file.fileno())
            for folder in (place, *[it.parent for it in made]):
                sync_folder(folder)
            if place in made:  # On each file system, only one rank has made it.
                older = sorted([it for it in os.listdir(self.home) if it < place.name])[: 1 - kept]
                for old in set(older) - self._still_listed() if older else ():
                    shutil.rmtree(self.home / old, ignore_errors=True)
        except OSError as error:
            if not written.is_set():
                self._warn(str(error))
                with suppress(OSError):
                    (place / f"draft-{self._rank}").unlink()
        finally:
            written.set()

    def _warn(self, why: str) -> None:
        logger.warning("rank %d can't save its share of the tracks, so this checkpoint lacks them: %s", self._rank, why)


def _make_folder(path: Path) -> bool:
    """False if it is there already."""
    with suppress(FileExistsError):
        path.mkdir(0o700)
        return True
    return False
