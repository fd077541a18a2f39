"""Notices that an HTTP command with no name is being sent again, as `curl --retry` does.

Nothing tells such a repeat from a second command that is just the same. But if the first one's sender never got an
answer, it can't be right to guess. So the first is settled, and if it was logged, the second is refused.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from hashlib import blake2b
from pathlib import Path
from typing import TypeVar

from livesteer.front.impatient import Worker
from livesteer.model.errors import Unavailable
from livesteer.wire import api, codec

KEPT_MAX = 4096
CLOSE_WAIT_S = 2.0

Name = tuple[str, int]  # a client, and when it was born
T = TypeVar("T")


class Unanswered:
    """The nameless commands that this gateway may have logged, and did not answer for.

    Each has an empty file in `folder` from before it is sent, so that they are known after a restart too. While those
    files can't be read or made, such commands wait, and are then refused.
    """

    def __init__(self, folder: Path | None = None) -> None:
        self._names: dict[Name, bytes] = {}  # with their keys, oldest first; equal commands have the same key
        self._folder, self._disk, self._is_loaded = folder, Worker("repeats"), False

    @staticmethod
    def key(user: str, submit: api.Submit) -> bytes:
        return blake2b(codec.encode((user, submit.object, submit.command, submit.args)), digest_size=16).digest()

    async def load(self, timeout_s: float) -> None:
        if self._folder and not self._is_loaded:
            left = await self._on_disk(partial(_left_in, self._folder), timeout_s)
            for _, key, name in () if self._is_loaded else left:  # unless another request was first
                self.add(key, name)
            self._is_loaded = True

    async def begin(self, key: bytes, name: Name, timeout_s: float) -> None:
        if self._folder:
            await self._on_disk(partial(_make, _file(self._folder, key, name)), timeout_s)

    def end(self, key: bytes, name: Name) -> None:
        """Once the answer is on its way."""
        if self._folder:
            asyncio.get_running_loop().call_soon(self._disk.submit, _file(self._folder, key, name).unlink)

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
        with suppress(OSError):
            self._disk.submit(lambda: None).result(CLOSE_WAIT_S)

    async def _on_disk(self, function: Callable[[], T], timeout_s: float) -> T:
        try:
            async with asyncio.timeout(timeout_s):
                return await asyncio.wrap_future(self._disk.submit(function))
        except OSError as error:
            raise Unavailable(
                f"this command was not logged: it has no name, and the gateway can't note it in {self._folder} "
                f"({error.strerror or 'the disk is slow'}); send it again, or give `client` and `seq`"
            ) from None


def _make(file: Path) -> None:
    file.parent.mkdir(exist_ok=True)
    file.touch()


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
