"""Which acked commands a restore drops, and whose checkpoints it must not go on from.

Each of the run's logs began as a seed, or is the first. It had acked what its seed holds, and what its marks show. It
shares with the new log only the records up to where the two part.
"""

from __future__ import annotations

import sqlite3
from bisect import bisect_left
from collections.abc import Iterator
from contextlib import suppress
from itertools import starmap
from pathlib import Path

from livesteer.log import marks
from livesteer.log.opening import log_path
from livesteer.log.records import Control, Damaged, decode_record
from livesteer.log.restoring import kept_clusters, restore_number, seed_path
from livesteer.log.sqlite_files import reading, record_in
from livesteer.model.cluster import Cluster


def commands_dropped(folder: Path, new: Cluster, old: Cluster | None) -> Iterator[tuple[Cluster, range]]:
    """By log. Logs that had been given up before the backup's own began are left out, unless one is `old`."""
    others = [it for it in kept_clusters(folder, new.run_id) if it.log_id != new.log_id]
    with reading(seed_path(folder, new)) as seed:
        control = _first_control(seed, new)
        first = min([restore_number(it) for it in others if _epoch(it) == control.epochs[-2]], default=0)
        for other in others:
            if restore_number(other) >= first or (old and other.log_id == old.log_id):
                heads = [it.head for it in marks.read_marks(marks.marks_in(folder, other)).values()]
                acked = max([*heads, other.restore.head if other.restore else 0])
                if indices := range(_count_shared(seed, control, other, seed_path(folder, other)) + 1, acked + 1):
                    yield other, indices


def rival_attempts(folder: Path, new: Cluster) -> Iterator[tuple[int, int]]:
    """As `Restore.rivals` has them. Attempts count up through all of a folder's logs."""
    logs = [it for it in kept_clusters(folder, new.run_id) if not it.restore or seed_path(folder, it).exists()]
    with reading(seed_path(folder, new)) as seed:
        last = (control := _first_control(seed, new)).last_old_attempt
        for other in sorted(logs, key=restore_number, reverse=True):
            before = 0
            if other.restore:
                with reading(seed_path(folder, other)) as theirs:
                    before = _first_control(theirs, other).last_old_attempt
            held = max(_count_shared(seed, control, other, seed_path(folder, other)), _end_of_gap(folder, other))
            if before < last and held < control.restores[-1]:
                yield before + 1, last
            last = before


def _end_of_gap(folder: Path, other: Cluster) -> int:
    """How far a restored log went on with its predecessor's commands, by a checkpoint. 0 unless it is in the folder."""
    path = log_path(other, folder / "runs" / other.run_id / "gateway0")
    if other.restore and path.exists():
        with suppress(sqlite3.Error, Damaged), reading(path) as log:
            query = "SELECT record, position FROM records WHERE position > ? ORDER BY position"
            for record in starmap(decode_record, log.execute(query, (other.restore.position,))):
                if record.gap or record.head > other.restore.head:
                    return record.gap.head if record.gap else 0
    return 0


def _first_control(seed: sqlite3.Connection, cluster: Cluster) -> Control:
    assert cluster.restore
    control = decode_record(record_in(seed, cluster.restore.position) or b"", cluster.restore.position).control
    assert control
    return control


def _epoch(cluster: Cluster) -> int:
    return cluster.restore.epoch if cluster.restore else 0


def _count_shared(seed: sqlite3.Connection, control: Control, other: Cluster, its_seed: Path) -> int:
    if not other.restore or _epoch(other) in control.epochs:
        return int(control.kept_from(_epoch(other)))
    if not its_seed.exists():
        return min(other.restore.head, *control.restores)
    with reading(its_seed) as theirs:
        positions = range(1, other.restore.position)
        parting = 1 + bisect_left(positions, True, key=lambda at: record_in(seed, at) != record_in(theirs, at))
        return decode_record(record_in(theirs, parting) or b"", parting).head
