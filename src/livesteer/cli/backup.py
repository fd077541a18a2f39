"""`livesteer backup`, and what `init --resume --from` does with its file."""

from __future__ import annotations

import asyncio
from pathlib import Path
from typing import TYPE_CHECKING

import click
from msgspec.structs import replace

from livesteer.cli import launch_options as options
from livesteer.cli.branch import branch
from livesteer.launch.folder import write_private
from livesteer.model.cluster import FILE_NAME, Branch, Cluster, load_cluster

if TYPE_CHECKING:
    from livesteer.launch.restore import Remains


@click.command()
@click.argument("file", type=click.Path(dir_okay=False, path_type=Path))
@options.folder
@options.data
def backup(file: Path, folder: Path, data: Path | None) -> None:
    """Copy the run's log, large arrays, records and tracks to FILE, for `init --resume --from`.

    The run may be live or stopped. FILE appears whole or not at all, and replaces only an earlier backup.
    """
    from livesteer.launch.last_run import put_last_run_back
    from livesteer.log import export_run
    from livesteer.past.backups import add_past

    put_last_run_back(folder)
    asyncio.run(export_run(folder, file, data, add_past=add_past, doubts_copy=True))
    click.echo(f"Wrote {file}")


@click.command()
@options.folder
@options.data
def adopt(folder: Path, data: Path | None) -> None:
    """Say that this folder has the newest copy of the run, when a message asks for that.

    A lone gateway's log then has its home here, and the folder's tokens are kept. Commands that were acked in another
    copy are given up, and tokens that were revoked only there count again.
    """
    from livesteer.cli.client_tokens import keep_tokens
    from livesteer.launch.moving import adopt_log

    if news := adopt_log(folder, load_cluster(folder), data):
        click.echo(news)
    keep_tokens(folder)


def restored(source: Path, folder: Path, old: Cluster | None, new: Cluster, remains: Remains, accepts: bool) -> Cluster:
    """The run of this backup, laid out like `new`. Its secret is new, which shuts out the processes of `old`."""
    from livesteer.log import restoring
    from livesteer.log.settings import settings_in
    from livesteer.past.backups import last_attempt_in, unpack_shares
    from livesteer.rank.log.takeover import note_attempt

    attempt = max(remains.attempt, last_attempt_in(source))
    seed = asyncio.run(restoring.make_seed(source, folder, old, attempt, carry=remains.carry))
    kept = options.settings_kept(old) if old else {}
    if not old:
        new = replace(new, **{name: it for name, it in settings_in(source).items() if not options.is_given(name)})
    if seed.origin != seed.run_id:
        kept["branch"] = old.branch if old else Branch(seed.origin)
    new = replace(new, run_id=seed.run_id, restore=seed.restore, budget_id=options.budget_id(old or new), **kept)
    path = restoring.seed_path(folder, new)
    if not accepts:
        remains.refuse_losses(path, new)
    unpack_shares(path, folder, seed.run_id)
    note_attempt(folder, seed.run_id, seed.attempt)
    if old:
        keep_cluster_file(folder, old)
    return new


def keep_cluster_file(folder: Path, cluster: Cluster) -> None:
    from livesteer.log.restoring import kept_path

    write_private(kept_path(folder, cluster), (folder / FILE_NAME).read_bytes())


COMMANDS = [backup, branch, adopt]
