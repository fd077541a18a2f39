"""Making a branch's folder: a new run whose log starts from a backup of another's, as log/branch.py changes it.

A what-if has its own id, secret, ports, tokens and checkpoint, and only reads its parent. A branch that takes over has
its parent's id, addresses and tokens, so that clients go on as they would after a resume.
"""

from __future__ import annotations

import asyncio
import secrets
import shlex
import shutil
import sqlite3
import tempfile
from base64 import b64encode
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from itertools import chain
from mmap import PROT_READ, mmap
from pathlib import Path
from stat import S_ISDIR

from msgspec.structs import replace

from livesteer.client.places import load_connection
from livesteer.launch.claims import Claims
from livesteer.launch.folder import (
    CONNECTION,
    issue_owner_token,
    new_identity,
    private_folder,
    write_cluster,
    write_connection,
    write_json,
)
from livesteer.launch.local import HOST, SAVED, Saved, load_saved
from livesteer.launch.moving import Move, check_none_runs, laid_out_after
from livesteer.launch.plan import count_up_from, plan_cluster
from livesteer.launch.restore import Remains, with_later_places
from livesteer.launch.succession import move_tokens, succeeding
from livesteer.launch.topology import write_hosts
from livesteer.log import branch, endings, export_run, home, restoring
from livesteer.log.disk import sync_tree
from livesteer.log.exporting import Incomplete
from livesteer.log.opening import with_credentials_in
from livesteer.log.rules import Draft
from livesteer.log.script import WholeLog
from livesteer.log.settings import forget_source, run_in, settings_in
from livesteer.model import provenance
from livesteer.model.cluster import Branch, Cluster, LogPlace, load_cluster, split_address
from livesteer.model.entries import Checkpoint, Progress
from livesteer.model.errors import Unavailable, UsageError
from livesteer.past.backups import add_past, last_attempt_in, unpack_shares
from livesteer.rank.log.takeover import note_attempt
from livesteer.wire import codec, packed

_CHECKPOINTS, _BACKUP = "checkpoints", "backup"  # in a branch's folder
_PROGRESS_BYTES_MAX = 256 << 20
_COMPRESSED = (
    b"PK\3\4",
    b"\x1f\x8b",
    b"BZh",
    b"\xfd7zXZ",
    b"(\xb5/\xfd",
    b"\x89HDF",
)  # zip, gzip, bzip2, xz, zstd, HDF5


def from_connection(
    folder: Path, wish: branch.Wish, arrays: Mapping[str, bytes], fetch: Callable[[Path], None]
) -> None:
    """For this machine. `fetch` writes the parent's backup, and `arrays` are those of the additions, by digest."""
    with _filling(folder):
        fetch(backup := folder / _BACKUP)
        with Claims() as claims:
            cluster = plan_cluster(["node0"], [HOST], [], claims.port, LogPlace(), **settings_in(backup))
        _save_local(folder, Saved(_seed(folder, cluster, wish, arrays, None), 1, None, []))


def from_folder(
    parent: Path,
    folder: Path,
    wish: branch.Wish,
    arrays: Mapping[str, bytes],
    checkpoint: Path | None = None,
    data: Path | None = None,
    port: int | None = None,
) -> None:
    """A what-if on the parent's hosts. It needs none of the parent's roles."""
    old = load_cluster(parent)
    _check_checkpoint(old, folder, checkpoint)
    with _filling(folder):

        def fetch(backup: Path) -> None:
            asyncio.run(export_run(parent, backup, data, add_past=add_past, skip=wish.skip))

        checkpoint = _fetch_with_checkpoint(folder, fetch, checkpoint)
        cluster = _laid_out_like(with_credentials_in(parent, old), port)
        _write_like(parent, old, folder, _seed(folder, cluster, wish, arrays, checkpoint))


def take_over(
    parent: Path,
    folder: Path,
    skip: Sequence[int] = (),
    checkpoint: Path | None = None,
    data: Path | None = None,
    source: Path | None = None,
    gone: Sequence[str] = (),
    accepts_loss: bool = False,
) -> list[str]:
    """A restore whose log is branched, from the backup `source` or else from the parent's own files.

    The parent's gateways must have ended. Returns what to tell the operator.
    """
    old, wish = load_cluster(parent), branch.Wish(skip, takes_over=True)
    _check_checkpoint(old, folder, checkpoint)
    if later := home.restored_into(parent, old):
        raise UsageError(endings.why_ended(later))
    if source and run_in(source) not in ("", old.run_id):
        raise UsageError(f"{source} is from run {run_in(source)}, and {parent} holds {old.run_id}")
    _check_is_empty(folder)
    with Claims() as claims:
        claims.folder(parent)
        places = with_later_places([(parent, old)])
        check_none_runs([it for _, it in places[:-1]])
        Move(parent, old, gone).check(keeps_etcd=False)
        remains, lacks = Remains(source or folder / _BACKUP, places, None), list[str]()

        def fetch(backup: Path) -> None:
            if source:
                restoring.copy_backup(source, backup)
            else:
                lacks[:] = _export_parent(parent, backup, data, skip, accepts_loss)
            with tempfile.TemporaryDirectory(dir=folder) as scratch:
                asyncio.run(remains.carry(copy := backup.rename(Path(scratch) / _BACKUP)))
                copy.rename(backup)

        with succeeding(folder, places) as said, _filling(folder):
            checkpoint = _fetch_with_checkpoint(folder, fetch, checkpoint)
            cluster = replace(with_credentials_in(parent, old), secret=new_identity()[1], written_in="")
            cluster = laid_out_after([it for _, it in places], cluster) if old.layout.id else cluster
            cluster = _seed(folder, cluster, wish, {}, checkpoint, remains)
            if not accepts_loss:
                remains.refuse_losses(restoring.seed_path(folder, cluster), cluster)
            move_tokens(folder, places)
            _write_like(parent, old, folder, cluster)
    seed = restoring.seed_path(folder, cluster)
    if gone:
        words = shlex.join(["livesteer", "init", "--resume", "--dir", str(folder), "--from", str(seed)])
        said.append(f"It has the same hosts. To give it others: `{words} --gone {','.join(gone)} --nodes ...`")
    return [*said, *lacks, *remains.losses(seed, cluster)]


def _export_parent(parent: Path, backup: Path, data: Path | None, skip: Sequence[int], accepts_loss: bool) -> list[str]:
    """Returns what the file lacks."""
    try:
        asyncio.run(export_run(parent, backup, data, add_past=add_past, doubts_copy=True, skip=skip))
    except Incomplete as error:
        lack = f"The files in reach have every command, but {error.lack}."
        if not accepts_loss:
            raise UsageError(
                f"this would lose data, so the run is left as it was. {lack} Then give that backup as --from. Or "
                "--skip the commands whose arrays are lost. To go on without the rest, add --accept-loss"
            ) from None
        return [lack]
    except Unavailable as error:
        raise Unavailable(f"{error}. Or back the run up where its disks are, and give that file as --from") from None
    return []


def _check_checkpoint(old: Cluster, folder: Path, checkpoint: Path | None) -> None:
    if checkpoint and folder.is_relative_to(checkpoint):
        raise UsageError(f"{folder} is inside the checkpoint, which is to be copied there; name another folder")
    if checkpoint and not any(_may_be_of(old.origin, it) for it in chain([checkpoint], checkpoint.rglob("*"))):
        raise UsageError(
            f"{checkpoint} holds no data from this run's checkpoint(), as bytes, hex or base64. Name a checkpoint. "
            "If the solver stores those in another form, leave --checkpoint out, and start it from your own copy"
        )


def _fetch_with_checkpoint(folder: Path, fetch: Callable[[Path], None], checkpoint: Path | None) -> Path | None:
    """Puts the parent's backup in the folder. A checkpoint that it doesn't list is copied, and the copy is returned."""
    fetch(backup := folder / _BACKUP)
    if checkpoint and not any(_is_in(it, checkpoint) for it in WholeLog.read(backup).state.checkpoints):
        checkpoint = _copy(checkpoint, folder / _CHECKPOINTS / ("" if checkpoint.is_dir() else checkpoint.name))
        backup.unlink()  # A live solver may have saved there again, and the log must be no older than the copy.
        fetch(backup)
    return checkpoint


def _write_like(parent: Path, old: Cluster, folder: Path, cluster: Cluster) -> None:
    """The files by which the branch is started as its parent was. cluster.json comes last."""
    if (parent / SAVED).exists() and (saved := load_saved(parent)).cluster.run_id == old.run_id:
        return _save_local(folder, replace(saved, cluster=cluster, saltmarsh=_with_own_files(saved, folder)))
    before = load_connection(parent) if (parent / CONNECTION).exists() else None
    scheme = before.gateways[0].partition(":")[0] if before else "http"
    urls = [f"{scheme}://{place.public}" for place in cluster.gateways]
    token = issue_owner_token(folder, resumed=True)
    write_connection(folder, urls, token, Path(before.ca) if before and before.ca else None, cluster.run_id)
    write_hosts(folder, cluster)
    write_cluster(folder, cluster)


def _check_is_empty(folder: Path) -> None:
    if folder.exists() and not (folder.is_dir() and not any(folder.iterdir())):
        raise UsageError(f"{folder} is not empty; name a new folder for the branch")


@contextmanager
def _filling(folder: Path) -> Iterator[None]:
    """If that fails, the folder is left as it was."""
    made = next((it for it in [*folder.parents[::-1], folder] if not it.exists()), None)
    _check_is_empty(folder)
    try:
        private_folder(folder)
        yield
    except BaseException:
        shutil.rmtree(folder, ignore_errors=True)
        for it in [it for it in folder.parents if made and it.is_relative_to(made)]:
            with suppress(OSError):  # Another branch may be in it by now.
                it.rmdir()
        if not made:
            private_folder(folder)
        raise


def _seed(
    folder: Path,
    cluster: Cluster,
    wish: branch.Wish,
    arrays: Mapping[str, bytes],
    given: Path | None,
    remains: Remains | None = None,
) -> Cluster:
    """Makes the log's seed from the backup in the folder, and copies the checkpoint. Returns the cluster with those.

    A take-over gives the `remains` of its parent.
    """
    whole = WholeLog.read(backup := folder / _BACKUP)
    branch.check(past := whole.past(), wish)
    control = past.state.control
    last, attempt = past.last(wish), max(control.attempt, last_attempt_in(backup), remains.attempt if remains else 0)
    copy, listed = _copy_checkpoint(past, wish, last, given, folder / _CHECKPOINTS)
    with closing(sqlite3.connect(f"{backup.as_uri()}?vfs=unix-none", uri=True)) as database:
        stored = [it for (it,) in database.execute("SELECT record FROM records ORDER BY position")]
        log = WholeLog(whole.run_id, stored := list(branch.cut(stored, whole.run_id, last)))
        (draft := Draft(log.state)).checkpoints = [listed] if listed else []
        branch.begin(draft, log.past(), wish, cluster.run_id, control.branch or whole.run_id, attempt, past)
        if remains and not remains.has_every_command(last):  # Clients then take new names, as after a restore.
            draft.control = replace(draft.control, taken_over=())
        stored.append(draft.record(0) or b"")
        if (progress := copy and _progress_in(copy)) or not copy:
            WholeLog(whole.run_id, stored).replay(progress or None)  # It is checked as the first attempt's will be.
        with database:
            database.execute("DELETE FROM snapshots")
            forget_source(database)
            database.executemany("REPLACE INTO records (position, record) VALUES (?, ?)", enumerate(stored, 1))
        for digest in arrays.keys() - packed.digests(backup):
            packed.pack(database, digest, arrays[digest])
    seed = asyncio.run(restoring.make_seed(backup, folder, cluster if wish.takes_over else None, attempt))
    unpack_shares(backup, folder, cluster.run_id)
    backup.unlink()
    note_attempt(folder, cluster.run_id, seed.attempt)
    sync_tree(private_folder(folder / _CHECKPOINTS))
    step = listed.step if listed else progress.step if progress else None
    made = Branch(
        whole.run_id, 0, str(copy.relative_to(folder)) if copy else "", step, wish.until_step, wish.until_time
    )
    return replace(cluster, restore=seed.restore, branch=made, allow_pause=cluster.allow_pause or made.end.has_end)


def _copy_checkpoint(
    past: branch.Past, wish: branch.Wish, last: int, given: Path | None, into: Path
) -> tuple[Path | None, Checkpoint | None]:
    """The newest listed one that fits and can be read, within `given`. One that isn't listed is in `into` already."""
    if given and given.is_relative_to(into):
        return given, None
    for it in past.choices(wish, last):
        if not given or _is_in(it.path, given):
            later = [Path(other.path) for other in past.state.checkpoints.values() if other.step > it.step]
            with suppress(FileNotFoundError, PermissionError, NotADirectoryError, shutil.Error):  # It has been pruned.
                copy = _copy(Path(it.path), into / Path(it.path).name)
                if not _has_lost_files(Path(it.path), later):
                    return copy, replace(it, path=str(copy))
            shutil.rmtree(into, ignore_errors=True)
    if given:
        raise UsageError(f"no checkpoint in {given} is from before the branch's first skip, first addition and end")
    return None, None


def _has_lost_files(checkpoint: Path, later: list[Path]) -> bool:
    """Whether a file was removed from that folder once one of the `later` checkpoints was written, as a prune does.

    Only a removal changes a folder and none of its files. One that comes sooner is part of the solver's saving.
    """
    stats = [it.lstat() for it in (checkpoint.resolve(strict=True), *checkpoint.rglob("*"))]
    changed_at = max([it.st_mtime_ns for it in stats if S_ISDIR(it.st_mode)], default=0)
    if any([it.st_ctime_ns >= changed_at for it in stats if not S_ISDIR(it.st_mode)]):
        return False
    return any([it.exists() and it.stat().st_mtime_ns < changed_at for it in later])


def _may_be_of(run_id: str, path: Path) -> bool:
    """Whether the file has the run's id, as the bytes from `checkpoint()` do, or may hide it by compression."""
    own = run_id.encode()
    forms = [own, own.hex().encode(), own.hex().upper().encode(), *[b64encode(own[it:])[:-4] for it in range(3)]]
    if not path.is_file():
        return False
    # A live solver prunes its checkpoints, and an empty file can't be mapped.
    with suppress(FileNotFoundError, ValueError), path.open("rb") as file, mmap(file.fileno(), 0, prot=PROT_READ) as it:
        return it[:8].startswith(_COMPRESSED) or any(it.find(form) >= 0 for form in forms)
    return False


def _is_in(listed: str, given: Path) -> bool:
    return Path(listed).resolve().is_relative_to(given)


def _copy(source: Path, target: Path) -> Path:
    private_folder(target.parent)
    return Path(shutil.copytree(source, target)) if source.is_dir() else provenance.copy(source, target)


def _progress_in(path: Path) -> Progress | None:
    """If the file is just what `checkpoint()` returned. Any other is opaque, and `attach` is the one to check it."""
    with suppress(*codec.DECODE_ERRORS):
        if path.is_file() and path.stat().st_size <= _PROGRESS_BYTES_MAX:
            progress: Progress = codec.decoder(Progress).decode(path.read_bytes())
            return progress if progress.run_id else None
    return None


def _save_local(folder: Path, saved: Saved) -> None:
    write_json(folder / SAVED, replace(saved, is_new_branch=True))
    write_cluster(folder, saved.cluster)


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


def _with_own_files(saved: Saved, folder: Path) -> list[str]:
    """Saltmarsh's options, of which the last one given wins."""
    logs_steps = any(it.startswith("--step-log") for it in saved.saltmarsh)
    own = ["--checkpoint-dir", str(folder / "saltmarsh-checkpoints")]
    return [*saved.saltmarsh, *own, *["--step-log", str(folder / "steps.log")] * logs_steps]
