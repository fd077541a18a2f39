"""A what-if: a new run whose log starts as a copy of another's, less the commands that it skips.

It has its own id, secret, ports, tokens and checkpoint, and only reads the other's folder. Its log's hashes still start
from the first run's id, so the checkpoints of their common past fit both.
"""

from __future__ import annotations

import asyncio
import secrets
import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from livesteer.client.places import load_connection
from livesteer.launch import checkpoints
from livesteer.launch.claims import Claims
from livesteer.launch.folder import (
    CONNECTION,
    issue_owner_token,
    private_folder,
    sync_files,
    write_cluster,
    write_connection,
    write_json,
)
from livesteer.launch.local import HOST, SAVED, load_saved
from livesteer.launch.plan import count_up_from, plan_cluster
from livesteer.launch.topology import write_hosts
from livesteer.log import export_run, restoring
from livesteer.log.disk import sync_tree
from livesteer.log.opening import with_credentials_in
from livesteer.log.script import WholeLog
from livesteer.model.cluster import Branch, Cluster, LogPlace, load_cluster, split_address
from livesteer.model.errors import UsageError
from livesteer.past.backups import add_past, last_attempt_in, unpack_shares
from livesteer.rank.log.takeover import note_attempt


class Branched(NamedTuple):
    cluster: Cluster
    checkpoint: Path | None  # its own copy
    step: int | None  # of that, if it is known


def make_branch(
    parent: Path, folder: Path, checkpoint: Path | None, skip: Sequence[int], data: Path | None, port: int | None
) -> Branched:
    """If it fails, `folder` is left as it was."""
    old, existed = load_cluster(parent), folder.exists()
    if existed and any(folder.iterdir()):
        raise UsageError(f"{folder} is not empty; name a new folder for the branch")
    if checkpoint and folder.is_relative_to(checkpoint):
        raise UsageError(f"{folder} is inside the checkpoint, which is to be copied there; name another folder")
    try:
        return _fill(parent, old, private_folder(folder), checkpoint, skip, data, port)
    except BaseException:
        shutil.rmtree(folder, ignore_errors=True)
        if existed:
            private_folder(folder)
        raise


def _fill(
    parent: Path,
    old: Cluster,
    folder: Path,
    checkpoint: Path | None,
    skip: Sequence[int],
    data: Path | None,
    port: int | None,
) -> Branched:
    found = list(checkpoints.find(checkpoint)) if checkpoint else []  # first, so that the log's copy is no older
    asyncio.run(export_run(parent, backup := folder / "backup", data, add_past=add_past))
    chosen = _first_that_fits(found, backup, skip)
    copy = chosen.copy_into(folder / checkpoints.FOLDER) if chosen else None
    if chosen and copy and copy.is_file() and (copied := next(checkpoints.find(copy))).progress != chosen.progress:
        chosen = copied
    if chosen and (chosen not in found or not chosen.progress):  # A live solver may have saved again since the export.
        backup.unlink()
        asyncio.run(export_run(parent, backup, data, add_past=add_past))
        _first_that_fits([chosen], backup, skip)
    cluster = _laid_out_like(with_credentials_in(parent, old), port)
    seed = asyncio.run(restoring.make_seed(backup, folder, None, last_attempt_in(backup), cluster.run_id, skip))
    unpack_shares(backup, folder, cluster.run_id)
    backup.unlink()
    revisable = seed.restore.head if skip else old.branch.revisable if old.branch else 0
    cluster = replace(cluster, restore=seed.restore, branch=Branch(old.origin, revisable))
    note_attempt(folder, cluster.run_id, seed.attempt)
    token = issue_owner_token(folder, resumed=False)
    if (parent / SAVED).exists() and (saved := load_saved(parent)).cluster.run_id == old.run_id:
        options = _with_own_files(saved.saltmarsh, folder)
        write_json(folder / SAVED, replace(saved, cluster=cluster, saltmarsh=options, is_new_branch=True))
        sync_files(folder, SAVED)
    else:
        before = load_connection(parent) if (parent / CONNECTION).exists() else None
        scheme = before.gateways[0].partition(":")[0] if before else "http"
        urls = [f"{scheme}://{place.public}" for place in cluster.gateways]
        write_connection(folder, urls, token, Path(before.ca) if before and before.ca else None, cluster.run_id)
        write_hosts(folder, cluster)
    sync_tree(private_folder(folder / checkpoints.FOLDER))
    write_cluster(folder, cluster)
    return Branched(cluster, copy, chosen.progress.step if chosen and chosen.progress else None)


def _first_that_fits(
    found: list[checkpoints.Checkpoint], backup: Path, skip: Sequence[int]
) -> checkpoints.Checkpoint | None:
    """A replay makes the same checks as the branch's first attempt will."""
    for it in found:
        try:
            if it.progress:
                WholeLog.read(backup).replay(it.progress, skip)
            return it
        except UsageError as error:
            if it is found[-1]:
                raise UsageError(f"{error}. With no --checkpoint, a branch starts from the beginning") from None
    WholeLog.read(backup).replay(None, skip)
    return None


def _laid_out_like(old: Cluster, port: int | None) -> Cluster:
    """On the same hosts. Its ports count up from `port`, or else are any that are free on this machine."""
    gateways, stations, standbys = (
        [it.rpartition(":")[0] for it in addresses]
        for addresses in ([place.tree for place in old.gateways], old.stations, old.standbys)
    )
    with Claims() as claims:
        allocate = count_up_from(port) if port else lambda host: f"{host}:{split_address(claims.port(HOST))[1]}"
        etcd = LogPlace() if old.log.peers else old.log
        new = plan_cluster(old.nodes, gateways, stations, allocate, etcd, standbys)
    first = split_address(new.gateways[0].public)[1]
    layout = replace(
        old.layout, id=old.layout.id and secrets.token_hex(4), version=0, nodes_lost=0, port=first, moved={}
    )
    own = ("run_id", "secret", "gateways", "stations", "standbys", "log")
    return replace(old, layout=layout, written_in="", **{name: getattr(new, name) for name in own})


def _with_own_files(options: list[str], folder: Path) -> list[str]:
    """Saltmarsh's options, of which the last one given wins."""
    logs_steps = any(it.startswith("--step-log") for it in options)
    own = ["--checkpoint-dir", str(folder / checkpoints.FOLDER)]
    return [*options, *own, *["--step-log", str(folder / "steps.log")] * logs_steps]
