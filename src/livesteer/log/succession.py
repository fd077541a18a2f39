"""Ends a log once a restore or a take-over has succeeded it. A SQLite log then names the new folder as its home.

For etcd, the end is written in two places, since either may be out of reach. A key in etcd fails every append, from any
folder. A note in the old folder stops the gateways that can read it, and so covers an etcd that wasn't running,
or a SQLite log on another machine's disk.
"""

from __future__ import annotations

from contextlib import suppress
from pathlib import Path

from livesteer.log import endings, home
from livesteer.log.opening import etcd_store, with_credentials_in
from livesteer.model.cluster import Cluster
from livesteer.model.errors import SteeringError, UsageError


async def end_log(restored: Path, folder: Path, cluster: Cluster) -> str:
    """Returns what to tell the operator."""
    if cluster.log.endpoints:
        is_ended = await _set_end(folder, cluster, endings.why_ended(restored.resolve()))
    else:
        is_ended = await home.leave_for(restored, folder, cluster)
    if cluster.log.endpoints or not is_ended:
        with suppress(OSError):
            endings.note_end(restored, folder, cluster)
            is_ended = True
    if is_ended:
        return f"{folder} takes no more commands. To go back, remove {restored}, and run `livesteer adopt` there."
    return f"Don't start the run in {folder} again. Its log can't be told that the run has moved."


async def reopen(folder: Path, cluster: Cluster) -> None:
    """Undoes `end_log` on a person's word, except in a SQLite file, which `home.adopt` then changes.

    The key stays if etcd isn't running, and a gateway then asks again.
    """
    later = home.restored_into(folder, cluster)
    if later and (theirs := home.cluster_in(later, cluster)) and theirs.log_id != cluster.log_id:
        raise UsageError(endings.why_ended(later))
    endings.remove_notes(folder, cluster)
    if cluster.log.endpoints:
        await _set_end(folder, cluster, "")


async def _set_end(folder: Path, cluster: Cluster, why: str) -> bool:
    with suppress(SteeringError):
        store = etcd_store(with_credentials_in(folder, cluster), 0)
        try:
            if not await store.etcd.all_refuse():
                await store.set_end(why)
                return True
        finally:
            await store.close()
    return False
