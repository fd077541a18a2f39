"""Which acked commands a restore drops.

Each of the run's logs began as a seed, or is the first. It had acked what its seed holds, and what its marks show. It
shares with the new log only the records up to where the two part.
"""

from __future__ import annotations

import sqlite3
from bisect import bisect_left
from collections.abc import Iterator
from pathlib import Path

from livesteer.log import marks, witness
from livesteer.log.records import Control, decode_record
from livesteer.log.restoring import kept_clusters, restore_number, seed_path
from livesteer.log.sqlite_files import reading, record_in
from livesteer.model.cluster import Cluster


def commands_dropped(new_seed: Path, new: Cluster, folder: Path, old: Cluster) -> Iterator[tuple[Cluster, range]]:
    """By log. Logs that had been given up before the backup's own began are left out, unless one is `old`."""
    others = [old, *(it for it in kept_clusters(folder, new.run_id) if it.log_id not in (new.log_id, old.log_id))]
    with reading(new_seed) as seed:
        control = _first_control(seed, new)
        first = min([restore_number(it) for it in others if epoch_of(it) == control.epochs[-2]], default=0)
        for other in others:
            if restore_number(other) >= first or other is old:
                acked = max([*marked_heads(folder, other), other.restore.head if other.restore else 0])
                if indices := range(_count_shared(seed, control, other, seed_path(folder, other)) + 1, acked + 1):
                    yield other, indices


def marked_heads(folder: Path, cluster: Cluster) -> list[int]:
    """If the whole folder has gone back, only the witness shows how many commands its log has had."""
    return [it.head for it in marks.read_marks([*marks.marks_in(folder, cluster), *witness.marks_of(cluster)]).values()]


def _first_control(seed: sqlite3.Connection, cluster: Cluster) -> Control:
    assert cluster.restore
    control = decode_record(record_in(seed, cluster.restore.position) or b"", cluster.restore.position).control
    assert control
    return control


def epoch_of(cluster: Cluster) -> int:
    return cluster.restore.epoch if cluster.restore else 0


def _count_shared(seed: sqlite3.Connection, control: Control, other: Cluster, its_seed: Path) -> int:
    if not other.restore or epoch_of(other) in control.epochs:
        return int(control.kept_from(epoch_of(other)))
    if not its_seed.exists():
        return min(other.restore.head, *control.restores)
    with reading(its_seed) as theirs:
        positions = range(1, other.restore.position)
        parting = 1 + bisect_left(positions, True, key=lambda at: record_in(seed, at) != record_in(theirs, at))
        return decode_record(record_in(theirs, parting) or b"", parting).head
