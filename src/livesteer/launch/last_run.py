"""Which run a folder of `livesteer run` stands for, after a start that was killed."""

from __future__ import annotations

from contextlib import suppress
from pathlib import Path

from livesteer.launch.claims import Claims
from livesteer.launch.folder import LaunchError, write_cluster
from livesteer.launch.local import load_saved
from livesteer.model.cluster import load_cluster
from livesteer.model.errors import UsageError


def put_last_run_back(folder: Path) -> None:
    """A new run that never published a step does this itself as it ends. So all tools take the run that is resumed."""
    with suppress(UsageError, LaunchError), Claims() as claims:
        cluster = load_cluster(folder)
        if not cluster.layout.id and load_saved(folder).cluster.run_id != cluster.run_id:
            claims.folder(folder)  # This fails while that start is still running.
            write_cluster(folder, load_saved(folder).cluster)
