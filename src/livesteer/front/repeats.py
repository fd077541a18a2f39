"""Notices that an HTTP command with no name is being sent again, as `curl --retry` does.

Nothing tells such a repeat from a second command that is just the same. But if the first one's sender never got an
answer, it can't be right to guess. So the first is settled, and if it was logged, the second is refused.
"""

from __future__ import annotations

import asyncio
from contextlib import suppress
from functools import partial
from hashlib import blake2b
from pathlib import Path

from livesteer.front.impatient import Impatient
from livesteer.wire import api, codec

KEPT_MAX = 4096
DISK_WAIT_S, START_WAIT_S = 0.05, 2.0

Name = tuple[str, int]  # a client, and when it was born


class Unanswered:
    """The nameless commands that this gateway may have logged, and did not answer for.

    Each has an empty file in `folder` from before it is sent, so that they are known after a restart too.
    """

    def __init__(self, folder: Path | None = None) -> None:
        self._names: dict[Name, bytes] = {}  # with their keys, oldest first; equal commands have the same key
        self._folder, self._disk, self._loop = folder, Impatient("repeats", DISK_WAIT_S), asyncio.get_running_loop()
        with suppress(OSError):
            for _, key, name in self._disk.call(partial(_left_in, folder), START_WAIT_S) if folder else ():
                self.add(key, name)

    @staticmethod
    def key(user: str, submit: api.Submit) -> bytes:
        return blake2b(codec.encode((user, submit.object, submit.command, submit.args)), digest_size=16).digest()

    def begin(self, key: bytes, name: Name) -> None:
        if self._folder:
            self._disk.order(_file(self._folder, key, name).touch)

    def end(self, key: bytes, name: Name) -> None:
        """Once the answer is on its way."""
        if self._folder:
            self._loop.call_soon(self._disk.order, _file(self._folder, key, name).unlink)

    def add(self, key: bytes, name: Name) -> None:
        self._names[name] = key
        if len(self._names) > KEPT_MAX:
            self.end(self._names.pop(oldest := next(iter(self._names))), oldest)

    def take(self, key: bytes) -> Name | None:
        """The oldest with this key. The caller ends it, or adds it again."""
        name = next((name for name, its_key in self._names.items() if its_key == key), None)
        if name:
            del self._names[name]
        return name

    def close(self) -> None:
        self._disk.finish(START_WAIT_S)


def _file(folder: Path, key: bytes, name: Name) -> Path:
    return folder / f"{key.hex()}-{name[0]}-{name[1]}"


def _left_in(folder: Path) -> list[tuple[float, bytes, Name]]:
    folder.mkdir(exist_ok=True)
    found = []
    for file in folder.iterdir():
        with suppress(ValueError):
            key, client, born = file.name.split("-")
            found.append((file.stat().st_mtime, bytes.fromhex(key), (client, int(born))))
    return sorted(found)
