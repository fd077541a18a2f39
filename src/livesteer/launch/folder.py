"""The run's folder: what every machine shares, and where each process keeps its own data."""

from __future__ import annotations

import logging
import os
import secrets
import socket
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from livesteer.front.tokens import (
    Permit,
    digest_of,
    forget_sessions,
    is_put_back,
    issue,
    mark,
    note_last_run,
    permits,
    revoke,
    revoke_digests,
    revoked_digests,
)
from livesteer.log.disk import sync_folder
from livesteer.model.cluster import FILE_NAME, Cluster, load_cluster
from livesteer.model.errors import SteeringError, UsageError
from livesteer.model.monitors import OWNER

CONNECTION = "connection.json"
HOSTS = "hosts"  # only a real cluster's folder has this

logger = logging.getLogger(__name__)


class LaunchError(SteeringError):
    """A process could not be started, or failed."""

    code = "launch"


def private_folder(path: Path) -> Path:
    """Create a folder, and any missing parents, for this user alone. One that exists is left as it is."""
    for folder in reversed([path, *path.parents]):
        if not folder.is_dir():
            folder.mkdir(0o700, exist_ok=True)
    return path


def check_replaceable(folder: Path, *names: str) -> None:
    """Files with these names are the user's own, unless a run has been made in the folder, or begun there."""
    with suppress(UsageError):
        load_cluster(folder)
        return
    taken = [folder / name for name in (FILE_NAME, CONNECTION, *names) if os.path.lexists(folder / name)]
    if taken and not any(permit.user == OWNER for permit in permits(folder)):
        raise UsageError(f"{taken[0]} would be replaced, and is not from a run in that folder; choose another --dir")


def write_private(path: Path, content: bytes, lasts: bool = True) -> None:
    """Readers see the old file or the whole new one, even after a power cut if it `lasts`. It is this user's alone."""
    with tempfile.NamedTemporaryFile(dir=private_folder(path.parent), prefix=".", delete=False) as file:
        try:
            file.write(content)
            file.flush()
            if lasts:
                os.fsync(file.fileno())
            os.replace(file.name, path)
        except OSError:
            os.unlink(file.name)
            raise
    if lasts:
        sync_files(path.parent)


def write_json(path: Path, content: Any, lasts: bool = True) -> None:
    write_private(path, msgspec.json.format(msgspec.json.encode(content)) + b"\n", lasts)


def sync_files(folder: Path, *names: str) -> None:
    """For the files that hold a run's identity: without them its log can't be opened after a power cut."""
    for path in [*(folder / name for name in names), folder]:
        sync_folder(path)


def new_identity() -> tuple[str, str]:
    """A run's id, which sorts by time, and its secret."""
    return f"{time.strftime('%Y%m%d-%H%M%S')}-{secrets.token_hex(3)}", secrets.token_urlsafe(32)


def run_folder(folder: Path, cluster: Cluster, data: Path | None = None) -> Path:
    """Holds a folder for each process that keeps data. It is named after the run, so no run opens another's log."""
    return (data or folder / "runs") / cluster.run_id


def write_cluster(folder: Path, cluster: Cluster) -> None:
    path = f"{socket.gethostname()}:{os.fsencode(folder.resolve()).decode(errors='replace')}"
    write_json(folder / FILE_NAME, msgspec.structs.replace(cluster, home=folder.stat().st_ino, written_in=path))


def write_connection(folder: Path, urls: list[str], token: str, ca: Path | None = None, run_id: str = "") -> None:
    extras = {name: str(value) for name, value in (("ca", ca), ("run", run_id)) if value}
    write_json(folder / CONNECTION, {"gateways": urls, "token": token} | extras)


def issue_owner_token(folder: Path, resumed: bool) -> str:
    """An earlier run's connection file doesn't open a new run. Researchers' own tokens stay valid, except in a copy.

    Call this before `write_cluster`, which makes a copy of the folder the original.
    """
    if not resumed:
        revoke(folder, OWNER)
        forget_sessions(folder)
    _revoke_printed(folder)
    with suppress(UsageError):  # There has been no run here.
        if (last := load_cluster(folder)).home == folder.stat().st_ino:
            mark(folder, [it for it in permits(folder) if is_put_back(folder, it)], in_doubt=True)
            mark(folder, [it for it in permits(folder) if not (it.birth or it.in_doubt)], in_doubt=False)
        else:
            mark(folder, permits(folder), in_doubt=True)
        note_last_run(folder, last.run_id)
    if any(it.in_doubt and it.user != OWNER for it in permits(folder)):
        logger.warning(
            "%s may be a copy that lacks revocations, so its tokens are refused. To keep them, check `livesteer token "
            "list`, and run `livesteer token adopt`.",
            folder,
        )
    return issue(folder, OWNER, True)


def renew_connection(folder: Path) -> bool:
    """Gives connection.json a new token if its own is revoked, since `tend` and the other tools go by that file."""
    with suppress(FileNotFoundError):
        connection = msgspec.json.decode((folder / CONNECTION).read_text("utf-8-sig"))
        if digest_of(connection.get("token", "")) in revoked_digests(folder):
            write_json(folder / CONNECTION, connection | {"token": issue(folder, OWNER, True)})
            return True
    return False


def adopt_tokens(folder: Path) -> list[Permit]:
    """Keep the tokens that are in doubt, or that earlier releases left, on the owner's word. Returns them."""
    _revoke_printed(folder)
    adopted = [it for it in permits(folder) if not it.adopted or is_put_back(folder, it)]
    mark(folder, adopted, in_doubt=False)
    return adopted


def _revoke_printed(folder: Path) -> None:
    """Up to release 8e48277, `run` and `demo` printed the owner's token, often into a batch job's public output."""
    if not (folder / HOSTS).exists():
        earlier = [it for it in permits(folder) if not (it.adopted or it.in_doubt)]
        revoke_digests(folder, [it.digest for it in earlier if it.user == OWNER])
