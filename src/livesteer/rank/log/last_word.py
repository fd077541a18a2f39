"""What rank 0 had for the log as it closed, if no gateway took it: the last step, outcomes and checkpoints.

It waits in the run's folder, from where the roles hand it to a gateway (launch/collecting.py).
"""

from __future__ import annotations

import os
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from livesteer.log.disk import sync_folder
from livesteer.model.cluster import Cluster
from livesteer.wire import codec, tree


class LastWord(Struct):
    """This is a stored format."""

    seal: tree.Seal
    finish: tree.Finish

    def leave(self, folder: Path, cluster: Cluster) -> None:
        path = path_of(folder, cluster)
        draft = path.with_name(f"draft-{path.name}")
        with open(os.open(draft, os.O_CREAT | os.O_WRONLY | os.O_TRUNC, 0o600), "wb") as file:
            file.write(codec.encode(self))
        sync_folder(draft)
        draft.replace(path)
        sync_folder(folder)


def path_of(folder: Path, cluster: Cluster) -> Path:
    return folder / f"last-word-{cluster.log_id}"


def left_in(folder: Path, cluster: Cluster) -> LastWord | None:
    with suppress(OSError, *codec.DECODE_ERRORS):
        word: LastWord = codec.decoder(LastWord).decode(path_of(folder, cluster).read_bytes())
        return word
    return None


def remove(folder: Path, cluster: Cluster, word: LastWord) -> None:
    """Unless rank 0 has added to it meanwhile."""
    if codec.encode(left_in(folder, cluster)) == codec.encode(word):
        path_of(folder, cluster).unlink(missing_ok=True)
