"""Files that appear whole or not at all."""

from __future__ import annotations

import contextlib
import os
import secrets
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from livesteer.log.disk import sync_folder as sync  # it syncs a file too
from livesteer.model.errors import BadRequest

PathLike = str | os.PathLike[str]
GIS_SIDECARS = (".aux.xml", ".ovr", ".msk")  # statistics, overviews, masks, and any system that TIFF has no keys for


def resolved(path: PathLike) -> Path:
    """Where to write. A link stays a link."""
    path = Path(os.path.realpath(os.path.expanduser(path)))
    if not path.parent.is_dir():
        raise BadRequest(f"there is no folder {path.parent}")
    return path


def check_free(path: Path, overwrite: bool) -> None:
    if os.path.lexists(path) and not overwrite:
        raise BadRequest(f"{path} already exists; choose another name, or pass overwrite=True (--overwrite in a shell)")


def write_whole(
    path: PathLike,
    overwrite: bool,
    write: Callable[[Path], None],
    reads_back: Callable[[Path], bool],
    sidecars: Sequence[str] = (),
) -> None:
    """The one way to write a file. It grows under another name, and takes its own once it has been read back.

    Some libraries don't report what fails as they close a file. `sidecars` are the endings of files that belong with
    it: those that the draft has go with it, and those of an earlier file are removed.
    """
    path = resolved(path)
    check_free(path, overwrite)
    draft = path.with_name(f"{path.name}.unfinished-{secrets.token_hex(4)}")
    renames = {Path(f"{draft}{ending}"): Path(f"{path}{ending}") for ending in (*sidecars, "")}
    try:
        write(draft)
        for written in filter(Path.exists, renames):
            sync(written)
        if not reads_back(draft):
            raise OSError("it doesn't read back as it was written; the disk may be full")
        check_free(path, overwrite)
        for written, final in renames.items():
            written.replace(final) if written.exists() else final.unlink(missing_ok=True)
        sync(path.parent)
    except (OSError, RuntimeError) as error:  # NetCDF and HDF5 raise the second
        raise BadRequest(f"cannot write {path}: {error}") from error
    finally:
        for written in renames:
            with contextlib.suppress(OSError):
                written.unlink()


def threads() -> int:
    """For compressing a large file."""
    return min(len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1, 8)


def same_numbers(one: Any, other: Any) -> bool:
    return np.array_equal(one, other, equal_nan=np.asarray(one).dtype.kind in "fc")
