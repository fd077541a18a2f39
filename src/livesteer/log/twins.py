"""Keeps a run from going on in two copies of a folder that holds the disks of its own etcd.

Each copy is then a whole log. So a gateway also heeds the marks of the folder's twins: the other folders of this run
that it knows of and can read. A twin's marks show only what this log has acked, so they never stop a log that is whole.
"""

from __future__ import annotations

import os
import zlib
from contextlib import suppress
from pathlib import Path

from livesteer.log import marks
from livesteer.log.home import cluster_in
from livesteer.model.cluster import Cluster


def twins_of(folder: Path, cluster: Cluster) -> list[Path]:
    """The folder that `init` wrote, those in which the marks were written, and those that have been noted here."""
    if not cluster.log.peers:
        return []
    named = {it.data_root.parent for it in marks.read_marks(marks.marks_in(folder, cluster)).values()}
    named.add(Path(cluster.written_in.partition(":")[2] or folder))
    with suppress(OSError):
        named.update(Path(os.fsdecode(it.read_bytes())) for it in _notes(folder, cluster).glob("twin-*"))
    return sorted(it for it in named if cluster_in(it, cluster) and not it.samefile(folder))


def marks_of_twins(folder: Path, cluster: Cluster) -> list[Path]:
    return [
        path for it in twins_of(folder, cluster) for path in marks.marks_in(it, cluster) if os.access(path, os.R_OK)
    ]


def introduce(folder: Path, cluster: Cluster) -> None:
    """Notes this folder in each twin that can be written, and each twin here."""
    for twin in twins_of(folder, cluster):
        for here, there in ((folder, twin), (twin, folder)):
            with suppress(OSError):
                _notes(here, cluster).mkdir(0o700, exist_ok=True)
                path = os.fsencode(there.resolve())
                if not (note := _notes(here, cluster) / f"twin-{zlib.crc32(path):08x}").exists():
                    note.write_bytes(path)


def _notes(folder: Path, cluster: Cluster) -> Path:
    return marks.mark_in(folder, cluster.log_id, 0).parent
