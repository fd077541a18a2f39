"""The solver's checkpoint that a branch starts from. Most are opaque here, and `attach` is the one to check them."""

from __future__ import annotations

import shutil
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from livesteer.model.entries import Progress
from livesteer.wire import codec

FOLDER = "checkpoints"  # in a branch's folder
_MANIFEST = "checkpoint.json"
_READ_BYTES_MAX = 256 << 20


class _SaltmarshManifest(msgspec.Struct):
    folder: str
    problem: dict[str, int | bool]
    steering: bytes | None
    earlier: list[str] = []


class Checkpoint(NamedTuple):
    path: Path
    progress: Progress | None  # if it is Saltmarsh's, or just what `checkpoint()` returned
    manifest: bytes = b""  # Saltmarsh's

    def copy_into(self, folder: Path) -> Path:
        """Returns what the solver is to resume from."""
        if self.path.is_dir():
            shutil.copytree(self.path, folder / self.path.name if self.manifest else folder)
            if self.manifest:
                (folder / _MANIFEST).write_bytes(self.manifest)
            return folder
        folder.mkdir()
        return Path(shutil.copy(self.path, folder))


def find(path: Path) -> Iterator[Checkpoint]:
    """The newest first. Only Saltmarsh's folder has more than one."""
    file = path / _MANIFEST if path.is_dir() else path
    data = file.read_bytes() if file.is_file() and file.stat().st_size <= _READ_BYTES_MAX else b""
    try:
        manifest = msgspec.json.decode(data, type=_SaltmarshManifest)
    except codec.DECODE_ERRORS:
        yield Checkpoint(path, _progress(data))
        return
    is_top = (files := file.parent / manifest.folder).is_dir()
    yield Checkpoint(files if is_top else file.parent, _progress(manifest.steering), data)
    for name in manifest.earlier if is_top else ():
        if (file.parent / name / _MANIFEST).exists():
            yield from find(file.parent / name)


def _progress(data: bytes | None) -> Progress | None:
    with suppress(*codec.DECODE_ERRORS):
        progress: Progress = codec.decoder(Progress).decode(data or b"")
        return progress if progress.run_id else None
    return None
