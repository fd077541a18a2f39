"""Reads a Zarr store only for as long as it is the one that was opened. This module needs the extra `zarr`."""

from __future__ import annotations

import math
import os
from pathlib import Path
from typing import Any

import numpy as np
from zarr.storage import LocalStore, WrapperStore

from livesteer.model.errors import BadRequest


class SameStore(WrapperStore[LocalStore]):
    """Values are read when they are asked for, by name. By then a later gather may have that name, or nothing."""

    def __init__(self, store: LocalStore) -> None:
        super().__init__(store)
        self._identity = _identity(store.root)

    async def get(self, *args: Any, **named: Any) -> Any:
        return self._checked(await super().get(*args, **named))

    async def get_partial_values(self, *args: Any, **named: Any) -> Any:
        return self._checked(await super().get_partial_values(*args, **named))

    def _checked(self, read: Any) -> Any:
        if _identity(self._store.root) != self._identity:
            raise BadRequest(f"{self._store.root} has been replaced or removed since it was opened; open it again")
        return read


class PlainCells:
    """Reads a few of an array's cells straight from its files, where Zarr would read 16 MB for them."""

    def __init__(self, array: Any) -> None:
        self._store, self._dtype, self._count = array.store, array.dtype, math.prod(array.chunks)
        keys = map(array.metadata.encode_chunk_key, np.ndindex(array.cdata_shape))
        self._files = [str(array.store._store.root / array.path / key) for key in keys]

    @staticmethod
    def suits(array: Any) -> bool:
        """Whether it is as a gather wrote it. A user may have compressed the store since."""
        is_plain = not (array.compressors or array.filters or array.shards) and array.chunks[1:] == array.shape[1:]
        return isinstance(array.store, SameStore) and is_plain

    def read(self, cells: slice) -> np.ndarray:
        found, at = np.empty(cells.stop - cells.start, self._dtype), 0
        try:
            while at < len(found):
                number, offset = divmod(cells.start + at, self._count)
                part = found[at : at + self._count - offset]
                with open(self._files[number], "rb", 0) as file:
                    file.seek(offset * found.itemsize)
                    if file.readinto(part.data) != part.nbytes:
                        raise OSError("it is too short")
                at += len(part)
        except OSError as error:
            raise BadRequest(self._store._checked(f"cannot read {self._files[number]}: {error}")) from None
        return self._store._checked(found)


def open_store(path: Path) -> SameStore:
    return SameStore(LocalStore(path.absolute(), read_only=True))


def _identity(path: Path) -> tuple[int, int] | None:
    try:
        status = os.stat(f"{path}/zarr.json")
    except OSError:
        return None
    return status.st_ino, status.st_mtime_ns
