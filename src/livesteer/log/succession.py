"""Ends a log once a restore into another folder has succeeded it. A SQLite log then names that folder as its home.

For etcd, the end is written in two places, since either may be out of reach. A key in etcd fails every append, from any
folder. A note in the old folder stops the gateways that can read it, and so covers an etcd that wasn't running.
"""

from __future__ import annotations

import os
from contextlib import suppress
from pathlib import Path

from livesteer.log import home
from livesteer.log.disk import sync_tree
from livesteer.log.opening import etcd_store, with_credentials_in
from livesteer.model.cluster import Cluster
from livesteer.model.errors import SteeringError, UsageError


async def end_log(restored: Path, folder: Path, cluster: Cluster) -> str:
    """Returns what to tell the operator."""
    if cluster.log.endpoints:
        is_ended = await _set_end(folder, cluster, home.why_ended(restored.resolve()))
        with suppress(OSError):
            (note := home.restore_notes(folder, cluster)[0]).parent.mkdir(0o700, exist_ok=True)
            note.write_bytes(os.fsencode(restored.resolve()))
            sync_tree(note.parent)
            is_ended = True
    else:
        is_ended = await home.leave_for(restored, folder, cluster)
    if is_ended:
        return f"{folder} takes no more commands. To go back, remove {restored}, and run `livesteer adopt` there."
    return f"Don't start the run in {folder} again. Its log can't be told of this restore."


async def reopen_etcd(folder: Path, cluster: Cluster) -> None:
    """Undoes `end_log`, on a person's word. The key stays if etcd isn't running, and a gateway then asks again."""
    later = home.restored_into(folder, cluster)
    if later and (theirs := home.cluster_in(later, cluster)) and theirs.log_id != cluster.log_id:
        raise UsageError(home.why_ended(later))
    for note in home.restore_notes(folder, cluster):
        with suppress(FileNotFoundError, PermissionError):
            note.unlink()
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
