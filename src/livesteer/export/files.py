"""Files that appear whole or not at all."""

from __future__ import annotations

import contextlib
import os
import secrets
from collections.abc import Iterator
from pathlib import Path

from livesteer.log.disk import sync_folder as sync  # it syncs a file too
from livesteer.model.errors import BadRequest

PathLike = str | os.PathLike[str]


def resolved(path: PathLike) -> Path:
    """Where to write. A link stays a link."""
    path = Path(os.path.realpath(os.path.expanduser(path)))
    if not path.parent.is_dir():
        raise BadRequest(f"there is no folder {path.parent}")
    return path


def check_free(path: Path, overwrite: bool) -> None:
    if os.path.lexists(path) and not overwrite:
        raise BadRequest(f"{path} already exists; choose another name, or say overwrite")


@contextlib.contextmanager
def drafting(path: PathLike, overwrite: bool) -> Iterator[Path]:
    """Gives another name to write to. The file takes its own name once that has succeeded."""
    path = resolved(path)
    check_free(path, overwrite)
    draft = path.with_name(f"{path.name}.unfinished-{secrets.token_hex(4)}")
    try:
        yield draft
        sync(draft)
        check_free(path, overwrite)
        draft.replace(path)
    except OSError as error:
        raise BadRequest(f"cannot write {path}: {error}") from error
    finally:
        draft.unlink(missing_ok=True)
