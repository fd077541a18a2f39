"""What a copy of a run's folder takes from the log's home, just before it becomes the home itself (log/home.py).

Records, tracks and checkpoints can grow while the log doesn't, so a copy whose log is level may still lack some.
"""

from __future__ import annotations

import logging
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

from livesteer.log import home
from livesteer.log.disk import sync_tree
from livesteer.model.cluster import Cluster
from livesteer.model.errors import SteeringError
from livesteer.past.store import Store, path_of, reading_store
from livesteer.tracks import shares

logger = logging.getLogger(__name__)


def take_past_from_home(folder: Path, cluster: Cluster, data: Path | None = None) -> None:
    """It does nothing unless this folder's log is a level copy. `data` is its gateway's --data."""
    if cluster.log.endpoints:
        return
    found = home.find(log := home.log_of(folder, cluster, data), folder, cluster)
    if found.state is not home.Is.LEVEL or not found.home:
        return
    try:
        _copy_shares(shares.home_in(found.home.folder.path, cluster.run_id), shares.home_in(folder, cluster.run_id))
        if (theirs := path_of(found.way[-1].path.parent, cluster.log_id, 0)).exists():
            log.parent.mkdir(0o700, parents=True, exist_ok=True)
            own = Store.open(path_of(log.parent, cluster.log_id, 0), cluster.store_bytes)
            with closing(own), reading_store(theirs) as other:
                own.copy_from(other or own)
    except (OSError, sqlite3.Error, SteeringError) as error:
        logger.warning("the newest records and tracks may stay in %s: %s", found.home.folder.path, error)


def _copy_shares(theirs: Path, ours: Path) -> None:
    for name in (lacking := [it for it in shares.names_in(theirs) if not shares.read(ours / it)]):
        (ours / name).parent.mkdir(0o700, parents=True, exist_ok=True)
        shutil.copy(theirs / name, ours / name)
    if lacking:
        sync_tree(ours)
