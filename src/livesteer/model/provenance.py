"""Whether a checkpoint was made by another user. A branch's copy belongs to its maker, so a mark beside it says so."""

from __future__ import annotations

import os
import shutil
from pathlib import Path
from typing import BinaryIO


def foreign(file: BinaryIO, path: Path) -> str:
    """If the open file came from another user, what makes it this user's own. Otherwise nothing."""
    if os.fstat(file.fileno()).st_uid not in (os.geteuid(), 0):
        return "replace it with a copy of your own"
    return f"delete {mark}" if (mark := _mark_of(path.resolve())).exists() else ""


def copy(source: Path, target: Path) -> Path:
    """The owner is read from the open file, since another user could swap what the path names."""
    with source.open("rb") as file, target.open("wb") as copied:
        if foreign(file, source):
            _mark_of(target).write_text(f"{target.name} is a copy of {source}, which another user has made.\n")
        shutil.copyfileobj(file, copied)
    shutil.copymode(source, target)
    return target


def _mark_of(path: Path) -> Path:
    return path.with_name(f"{path.name}.foreign")
