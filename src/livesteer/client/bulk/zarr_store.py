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
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

import numpy as np

from livesteer.client.bulk.gathered import FORMATS, Gathered, Sink, allocate, array_names, describe, stretch, units_in
from livesteer.client.bulk.transfer import Chunk
from livesteer.export.fields import run_attrs
from livesteer.export.files import check_free
from livesteer.log.disk import sync_folder as sync  # it syncs a file too
from livesteer.model.errors import BadRequest, Unavailable
from livesteer.model.extras import library
from livesteer.model.kinds import TRAITS
from livesteer.wire import bulk

FILE_BYTES = 16 << 20
_SHARED_FILE_BYTES_MIN = 512 << 10
_FILES_PER_NODE = 128  # The client has to join one of them.
_JOINERS = 16  # threads, since each call to a shared file system is a round trip
ATTRIBUTE = "livesteer"


def _zarr() -> Any:
    return library("zarr", "zarr")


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
    if facts["format"] not in FORMATS:
        raise BadRequest(f"{path} has format {facts['format']}, from a later release; upgrade livesteer")
    names = [name for name, *_ in TRAITS[facts["object"]["kind"]].columns]
    values = array_names(list(units_in(facts)))
    for name in (*values.values(), *names):
        if name not in arrays or not _has_all_files(path / name, arrays[name]):
            raise BadRequest(f"{path} lacks part of its array {name!r}; it may have been copied only in part")
    table = np.empty(facts["patches"], [(name, arrays[name].dtype, arrays[name].shape[1:]) for name in names])
    for name in names:
        table[name] = arrays[name][...]
    return Gathered(facts, table, {field: arrays[name] for field, name in values.items()}, [])


def _has_all_files(folder: Path, array: Any) -> bool:
    """Zarr's own count takes quadratic time."""
    keys = map(array.metadata.encode_chunk_key, np.ndindex(array.cdata_shape)) if array.size else ()
    return all((folder / key).is_file() for key in keys)


def _open_group(path: Path) -> Any:
    zarr = _zarr()
    from livesteer.client.bulk.zarr_reader import open_store

    try:
        group = zarr.open_group(open_store(path), mode="r")
    except (OSError, ValueError) as error:
        raise BadRequest(f"{path} is not a whole gather: {error}") from None
    if ATTRIBUTE not in group.attrs:
        raise BadRequest(f"{path} is a Zarr store, but not a gather")
    return group


class _ValueFiles:
    """The chunk files of one field's array."""

    def __init__(self, folder: Path, shape: tuple[int, ...], cell: np.dtype, file_bytes: int) -> None:
        self.folder, self.shape, self.dtype = folder, (*shape, *cell.shape), cell.base
        row_bytes = max(math.prod(shape[1:]) * cell.itemsize, 1)
        self.rows = max(1, min(file_bytes // row_bytes, shape[0]))
        self._cell_bytes, self._file_bytes = cell.itemsize, self.rows * row_bytes
        self.array = bulk.StoreArray(folder.name, self._file_bytes, len(self.shape))
        folder.mkdir(parents=True)

    def write(self, start: int, cells: np.ndarray) -> None:
        data, at = bulk.raw(cells), start * self._cell_bytes
        while data:
            number, offset = divmod(at, self._file_bytes)
            fd = os.open(self._file(number), os.O_WRONLY | os.O_CREAT | getattr(os, "O_BINARY", 0), 0o666)
            try:
                os.lseek(fd, offset, os.SEEK_SET)
                count = os.write(fd, data[: self._file_bytes - offset])
                if hasattr(os, "posix_fadvise"):  # The disk starts now, not at the sync.
                    os.posix_fadvise(fd, offset, count, os.POSIX_FADV_DONTNEED)
            finally:
                os.close(fd)
            data, at = data[count:], at + count

    def join_parts(self, counts: list[int]) -> None:
        """Make the files in which nodes' shares meet, given each one's cells. Raises if any file has the wrong size."""
        pieces: defaultdict[int, list[tuple[Path, int]]] = defaultdict(list)
        for start, end in pairwise(accumulate([0, *[count * self._cell_bytes for count in counts]])):
            while start < end:
                size = min(end - start, self._file_bytes - start % self._file_bytes)
                pieces[start // self._file_bytes].append((self.folder / self.array.file_name(start, end), size))
                start += size
        with ThreadPoolExecutor(_JOINERS) as pool:
            list(pool.map(_join, map(self._file, pieces), pieces.values()))

    def finish(self) -> None:
        if self.shape[0]:
            last = self._file((self.shape[0] - 1) // self.rows)
            if last.stat().st_size < self._file_bytes:
                os.truncate(last, self._file_bytes)  # Zarr's last chunk is as large as the others

    def _file(self, number: int) -> Path:
        return self.folder / self.array.file_name(number * self._file_bytes)


def _join(path: Path, parts: list[tuple[Path, int]]) -> None:
    for part, size in parts:
        if not part.exists() or part.stat().st_size != size:
            raise Unavailable(f"a node has written {size} bytes to {part}, but this machine does not see them")
    if parts[0][0] != path:
        with path.open("xb") as whole:
            for part, _ in parts:
                with part.open("rb") as source:
                    shutil.copyfileobj(source, whole, 1 << 20)
                part.unlink()


class ZarrSink(Sink):
    def __init__(self, manifest: bulk.Manifest, path: Path, overwrite: bool, file_bytes: int = 0) -> None:
        if manifest.nbytes > (free := shutil.disk_usage(path.parent).free):
            raise BadRequest(f"the gather takes {manifest.nbytes / 1e9:.1f} GB, and {free / 1e9:.1f} GB are free there")
        super().__init__(manifest)
        self._path, self._overwrite = path, overwrite
        self._scratch = Path(tempfile.mkdtemp(prefix=f"{path.name}.unfinished-", dir=path.parent))
        self._files = {
            field: _ValueFiles(
                self._scratch / "store" / name, manifest.shape, manifest.dtypes[field], file_bytes or FILE_BYTES
            )
            for field, name in array_names(manifest.fields).items()
        }
        self._own = threading.local()
        self._synced: set[Path] = set()  # files that nodes have written

    def place(self, start: int, shape: tuple[int, ...]) -> dict[str, np.ndarray]:
        if getattr(self._own, "count", 0) < (count := math.prod(shape)):
            self._own.cells, self._own.count = allocate(self.manifest, count), count
        return stretch(self._own.cells, 0, shape)

    def take(self, chunk: Chunk) -> None:
        super().take(chunk)
        self.write(chunk.start_cell, chunk.values)

    def write(self, start: int, values: dict[str, np.ndarray]) -> None:
        for field, cells in values.items():
            self.spill(field, start, cells)

    def spill(self, field: str, start: int, cells: np.ndarray) -> None:
        self._files[field].write(start, cells)

    def finish(self) -> Gathered:
        store = self._scratch / "store"
        for files in self._files.values():
            files.finish()
        self._describe(store)
        with ThreadPoolExecutor(_JOINERS) as pool:
            list(pool.map(sync, set(store.rglob("*")) - self._synced))
        self._label(store)
        open_gather(store)
        check_target(self._path, self._overwrite)
        self._put_in_place(store)
        return open_gather(self._path)

    def _put_in_place(self, store: Path) -> None:
        """An earlier store waits beside it, where no tidying up can remove it, until the new one has its name."""
        path = self._path
        earlier = path.with_name(self._scratch.name.replace(f"{path.name}.unfinished-", f"{path.name}.earlier-", 1))
        try:
            if path.exists():
                path.rename(earlier)
            store.rename(path)
        finally:
            if earlier.exists() and not path.exists():
                earlier.rename(path)
        sync(path.parent)
        shutil.rmtree(earlier, ignore_errors=True)

    def close(self) -> None:
        shutil.rmtree(self._scratch, ignore_errors=True)

    def _describe(self, store: Path) -> None:
        spec, group = self.manifest.spec, _zarr().create_group(store, zarr_format=3)
        item = spec.traits.item
        for field, files in self._files.items():
            within = (
                [files.folder.name.replace("value", "column", 1)] if not spec.traits.boxes else [*"zyx"[-spec.dim :]]
            )
            stacked = len(files.shape) > 1 or not spec.traits.boxes
            group.create_array(
                files.folder.name,
                shape=files.shape,
                chunks=(files.rows, *files.shape[1:]),
                dtype=files.dtype,
                compressors=None,
                chunk_key_encoding={"name": "default", "separator": "."},
                dimension_names=[item, *within][: len(files.shape)] if stacked else ["cell"],
                attributes={"units": spec.fields[field].unit, "long_name": field},
            )
        for name, _, along in spec.traits.columns:
            column = self.table[name]
            group.create_array(
                name,
                shape=column.shape,
                chunks=(max(1, min(len(column), 1 << 20)), *column.shape[1:]),
                dtype=column.dtype,
                dimension_names=[item, along][: column.ndim],
                config={"write_empty_chunks": True},
            )[...] = column

    def _label(self, store: Path) -> None:
        facts = {ATTRIBUTE: describe(self.manifest), "step": self.manifest.mark.step} | run_attrs(self.manifest)
        _zarr().open_group(store, mode="r+").update_attributes(facts)
        sync(store / "zarr.json")
        sync(store)


class SharedZarrSink(ZarrSink):
    """The nodes write the values, as `agent.bulk.store_writer` describes, and this writes all the rest.

    Meanwhile the store's folders are as open as the one that they are in, since nodes may be another user.
    """

    def __init__(self, manifest: bulk.Manifest, path: Path, overwrite: bool) -> None:
        share = manifest.nbytes // (len(manifest.fields) * len(manifest.portions) * _FILES_PER_NODE or 1)
        super().__init__(manifest, path, overwrite, min(max(share, _SHARED_FILE_BYTES_MIN), FILE_BYTES))
        store = self._scratch / "store"
        self.store = bulk.Store(str(store), [files.array for files in self._files.values()])
        self._folders = [store, *[files.folder for files in self._files.values()]]
        self._own_mode = store.stat().st_mode
        for folder in (self._scratch, *self._folders):
            folder.chmod(path.parent.stat().st_mode | 0o700)
        for files in self._files.values():
            (files.folder / manifest.gather).touch()

    def finish(self) -> Gathered:
        for folder in self._folders:
            folder.chmod(self._own_mode)
        for files in self._files.values():
            (files.folder / self.manifest.gather).unlink()
            self._synced.update(files.folder.iterdir())
            files.join_parts([portion.cells for portion in self.manifest.portions])
        return super().finish()

    def close(self) -> None:
        """A node may go on adding files until it hears that the gather has ended, or their folder has gone."""
        for _ in range(10):
            super().close()
