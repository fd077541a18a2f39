"""`livesteer backup`, and what `init --resume --from` does with its file."""

from __future__ import annotations

import asyncio
from contextlib import suppress
from pathlib import Path

import click
from msgspec.structs import replace

from livesteer.cli import launch_options as options
from livesteer.launch.folder import write_private
from livesteer.model.cluster import FILE_NAME, Cluster


@click.command()
@click.argument("file", type=click.Path(dir_okay=False, path_type=Path))
@options.folder
@click.option("--data", type=options.FOLDER, help="The --data of the gateway or the log's members, if they had one.")
def backup(file: Path, folder: Path, data: Path | None) -> None:
    """Copy the run's log and large arrays to FILE, for `init --resume --from`.

    The run may be live or stopped. FILE appears whole or not at all, and replaces only an earlier backup.
    """
    from livesteer.log import export_run

    asyncio.run(export_run(folder, file, data))
    click.echo(f"Wrote {file}")


def restored(source: Path, folder: Path, old: Cluster | None, new: Cluster) -> Cluster:
    """The run of this backup, laid out like `new`. Its secret is new, which shuts out the processes of `old`."""
    from livesteer.log import marks, restoring
    from livesteer.log.opening import marks_in
    from livesteer.rank.takeover import note_attempt, started_file

    attempt = 0
    with suppress(OSError, ValueError):
        attempt = int(started_file(folder, old.run_id).read_bytes()) if old else 0
    seed = asyncio.run(restoring.make_seed(source, folder, old, attempt))
    note_attempt(folder, seed.run_id, seed.attempt)
    kept = {
        name: getattr(old, name)
        for name in ("budget", "shared_cores", "gather_dir")
        if old and not options.is_given(name)
    }
    if old:
        kept |= {"heartbeat_s": old.heartbeat_s, "silence_s": old.silence_s}
        acked = max([it.head for it in marks.read_marks(marks_in(folder, old)).values()], default=0)
        if acked > seed.head:
            write_private(earlier := folder / f"cluster-{old.log_id}.json", (folder / FILE_NAME).read_bytes())
            click.echo(
                f"{source} lacks commands {seed.head + 1} to {acked}, which were acked. If the last log's disks are "
                f"sound, move {earlier} back to {FILE_NAME}, back up again, and start from that.",
                err=True,
            )
    return replace(new, run_id=seed.run_id, restore=seed.restore, budget_id=options.budget_id(old or new), **kept)


COMMANDS = [backup]
