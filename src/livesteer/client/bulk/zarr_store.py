"""Gathers as Zarr stores.

Zarr reads a chunk that was never written as zeros. So the store grows in a folder with another name and no metadata,
where no reader can open it. Only when every byte is synced does it get both.

Chunks of a gather don't line up with Zarr's. The values are therefore left uncompressed, which lets each thread write
straight into its part of a chunk's file.
"""

from __future__ import annotations

import math
import os
import shutil
import tempfile
import threading
from pathlib import Path
from typing import Any

import numpy as np

from livesteer.client.bulk.gathered import FORMAT, Gathered, Sink, check_free, describe
from livesteer.client.bulk.transfer import Chunk
from livesteer.log.disk import sync_folder as sync  # it syncs a file too
from livesteer.model.errors import BadRequest, UsageError
from livesteer.wire import bulk

FILE_BYTES = 16 << 20
ATTRIBUTE = "livesteer"


def _zarr() -> Any:
    try:
        import zarr
    except ImportError:
        raise UsageError("Zarr stores need zarr: pip install 'livesteer[zarr]'") from None
    return zarr


def check_target(path: Path, overwrite: bool) -> None:
    _zarr()
    check_free(path, overwrite)
    if os.path.lexists(path):
        _open_group(path)  # never remove anything but an earlier gather


def open_gather(path: str | os.PathLike[str]) -> Gathered:
    """Read a store that a gather wrote. Raises BadRequest if it is anything else, or has lost a file since."""
    path = Path(path).expanduser()
    group = _open_group(path)
    facts, arrays = dict(group.attrs[ATTRIBUTE]), dict(group.arrays())
    if facts["format"] != FORMAT:
        raise BadRequest(f"{path} has format {facts['format']}, from a later release; upgrade livesteer")
    names = ("id", "position", "rank") if facts["object"]["kind"] == "points" else ("level", "lo", "hi", "rank")
    for name in ("value", *names):
        if name not in arrays or (arrays[name].size and arrays[name].nchunks_initialized != arrays[name].nchunks):
            raise BadRequest(f"{path} lacks part of its array {name!r}; it may have been copied only in part")
    table = np.empty(facts["patches"], [(name, arrays[name].dtype, arrays[name].shape[1:]) for name in names])
    for name in names:
        table[name] = arrays[name][...]
    return Gathered(facts, table, arrays["value"], [])


def _open_group(path: Path) -> Any:
    zarr = _zarr()
    try:
        group = zarr.open_group(path, mode="r")
    except (OSError, ValueError) as error:
        raise BadRequest(f"{path} is not a whole gather: {error}") from None
    if ATTRIBUTE not in group.attrs:
        raise BadRequest(f"{path} is a Zarr store, but not a gather")
    return group


class ZarrSink(Sink):
    def __init__(self, manifest: bulk.Manifest, path: Path, overwrite: bool) -> None:
        if manifest.nbytes > (free := shutil.disk_usage(path.parent).free):
            raise BadRequest(f"the gather takes {manifest.nbytes / 1e9:.1f} GB, and {free / 1e9:.1f} GB are free there")
        super().__init__(manifest)
        self._path, self._overwrite = path, overwrite
        self._shape, self._itemsize = manifest.shape, manifest.dtype.itemsize
        row_bytes = max(math.prod(self._shape[1:]), 1) * self._itemsize
        self._rows = max(1, min(FILE_BYTES // row_bytes, self._shape[0]))
        self._file_bytes = self._rows * row_bytes
        self._scratch = Path(tempfile.mkdtemp(prefix=f"{path.name}.unfinished-", dir=path.parent))
        self._values = self._scratch / "store" / "value"
        self._values.mkdir(parents=True)
        self._own = threading.local()

    def place(self, start: int, shape: tuple[int, ...]) -> np.ndarray:
        if len(getattr(self._own, "cells", ())) < (count := math.prod(shape)):
            self._own.cells = np.empty(count, self.manifest.dtype)
        return self._own.cells[:count].reshape(shape)

    def take(self, chunk: Chunk) -> None:
        super().take(chunk)
        self.write(chunk.start_cell, chunk.value)

    def write(self, start: int, cells: np.ndarray) -> None:
        data, at = bulk.raw(cells), start * self._itemsize
        while data:
            number, offset = divmod(at, self._file_bytes)
            fd = os.open(self._file(number), os.O_WRONLY | os.O_CREAT, 0o666)
            try:
                count = os.pwrite(fd, data[: self._file_bytes - offset], offset)
                os.posix_fadvise(fd, offset, count, os.POSIX_FADV_DONTNEED)  # the disk starts now, not at the sync
            finally:
                os.close(fd)
            data, at = data[count:], at + count

    def finish(self) -> Gathered:
        store = self._scratch / "store"
        files = [self._file(number) for number in range(-(-self._shape[0] // self._rows))]
        if files:
            os.truncate(files[-1], self._file_bytes)  # Zarr's last chunk is as large as the others
        for file in (*files, self._values):
            sync(file)
        self._describe(store)
        for path in store.rglob("*"):
            sync(path)
        self._label(store)
        check_target(self._path, self._overwrite)
        if self._path.exists():
            self._path.rename(self._scratch / "earlier")
        store.rename(self._path)
        sync(self._path.parent)
        return open_gather(self._path)

    def close(self) -> None:
        shutil.rmtree(self._scratch, ignore_errors=True)

    def _file(self, number: int) -> Path:
        return self._values / ".".join(["c", str(number), *"0" * (len(self._shape) - 1)])

    def _describe(self, store: Path) -> None:
        spec, group = self.manifest.spec, _zarr().create_group(store, zarr_format=3)
        item, within = ("point", ["column"]) if spec.kind == "points" else ("patch", [*"zyx"[-spec.dim :]])
        stacked = len(self._shape) > 1 or spec.kind == "points"
        group.create_array(
            "value",
            shape=self._shape,
            chunks=(self._rows, *self._shape[1:]),
            dtype=self.manifest.dtype,
            compressors=None,
            chunk_key_encoding={"name": "default", "separator": "."},
            dimension_names=[item, *within][: len(self._shape)] if stacked else ["cell"],
            attributes={"units": spec.fields[self.manifest.field].unit},
        )
        for name in self.table.dtype.names or ():
            column = self.table[name]
            group.create_array(
                name,
                shape=column.shape,
                chunks=(max(1, min(len(column), 1 << 20)), *column.shape[1:]),
                dtype=column.dtype,
                dimension_names=[item, "axis"][: column.ndim],
                config={"write_empty_chunks": True},
            )[...] = column

    def _label(self, store: Path) -> None:
        _zarr().open_group(store, mode="r+").attrs[ATTRIBUTE] = describe(self.manifest)
        sync(store / "zarr.json")
        sync(store)
