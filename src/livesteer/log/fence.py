"""Keeps a gateway from acking once its folder shows that `init` has moved or restored the run.

A gateway writes its mark, and then looks at cluster.json. `init` writes cluster.json, and then reads the marks. So a
command is either not acked, or known to `init`. launch/moving.py deals with gateways that can't see the folder.
"""

from __future__ import annotations

import os
from contextlib import suppress
from pathlib import Path

from livesteer.model.cluster import FILE_NAME, Cluster, load_cluster
from livesteer.model.errors import Unavailable, UsageError

SUPERSEDED = "`livesteer init` has moved or restored the run, and this gateway is from before that"


def supersedes(stored: Cluster, own: Cluster) -> bool:
    return bool(own.layout.id) and stored.run_id == own.run_id and stored.layout.id != own.layout.id


class Fence:
    def __init__(self, folder: Path, cluster: Cluster) -> None:
        self._folder, self._cluster = folder, cluster
        self._path = str(folder / FILE_NAME)
        self._read = (0, 0)  # the inode and time of the file that was last read
        self._is_shut = False

    def look(self) -> None:
        """It blocks while the folder does."""
        with suppress(OSError, UsageError):
            status = os.stat(self._path)
            if (found := (status.st_ino, status.st_ctime_ns)) != self._read:
                self._is_shut |= supersedes(load_cluster(self._folder), self._cluster)
                self._read = found

    def check(self) -> None:
        if self._is_shut:
            self._cluster.supersede()
        if self._cluster.is_superseded:
            raise Unavailable(f"{SUPERSEDED}; connect with the run's present connection file")
