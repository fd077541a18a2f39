"""`livesteer token`: who may watch and who may steer. It works on the run's folder."""

from __future__ import annotations

import json
import os
import time
from pathlib import Path

import click

from livesteer.cli.client_options import json_option
from livesteer.cli.console import refuse_shared_output
from livesteer.front import tokens
from livesteer.launch.claims import Claims
from livesteer.launch.folder import CONNECTION, HOSTS, adopt_tokens, renew_connection, write_cluster
from livesteer.model.cluster import Cluster, load_cluster
from livesteer.model.errors import Unavailable, UsageError

_folder = click.option(
    "--dir",
    "-d",
    "folder",
    type=click.Path(path_type=Path),
    default="run",
    envvar="LIVESTEER_DIR",
    help="The run's folder.",
)


@click.group()
def token() -> None:
    """Give each researcher a token, or take it away."""


@token.command()
@click.argument("user")
@click.option("--steer/--watch", default=False, help="Whether they may send commands, or only look.")
@click.option("--out", type=click.Path(dir_okay=False, path_type=Path), help="Write it in a connection file for them.")
@_folder
def add(folder: Path, user: str, steer: bool, out: Path | None) -> None:
    """Make a token and print it. Only its hash is kept, so it can't be shown again. USER appears in the history."""
    from livesteer.log.home import restored_into

    if later := restored_into(folder, load_cluster(folder)):
        raise UsageError(f"the run has gone on in {later}. Run this again with --dir {later}")
    if out is None:
        refuse_shared_output("write it in a private one with --out FILE")
        return click.echo(tokens.issue(folder, user, steer))
    from livesteer.client.places import load_connection

    ours = load_connection(folder)
    if out.exists():
        raise UsageError(f"{out} exists; name a new file")
    made = tokens.issue(folder, user, steer)
    theirs = {"gateways": ours.gateways, "token": made} | ({"ca": os.path.abspath(ours.ca)} if ours.ca else {})
    try:
        with open(out, "x", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
            print(json.dumps(theirs), file=file)
    except OSError:
        tokens.revoke_digests(folder, [tokens.digest_of(made)])
        raise
    click.echo(f"Wrote {out}. With it, {user} may {'steer' if steer else 'watch'}.")


@token.command()
@_folder
def adopt(folder: Path) -> None:
    """Keep the tokens of a folder that was copied or moved here, or that an earlier release made.

    This becomes the original folder, in which you revoke. So don't run it in a gateway's copy.
    """
    keep_tokens(folder)


def keep_tokens(folder: Path) -> None:
    if load_cluster(folder).home != folder.stat().st_ino:
        with Claims() as claims:
            claims.folder(folder)
            write_cluster(folder, load_cluster(folder))
    adopted = adopt_tokens(folder)
    for permit in adopted:
        click.echo(f"Kept {permit.id}, of {permit.user}")
    if not adopted:
        click.echo("Every token here is in use already.")
    click.echo("If a gateway has its own copy of the folder, copy tokens/ there.")


@token.command("list")
@_folder
@json_option
def list_(folder: Path, as_json: bool) -> None:
    """List the valid tokens."""
    from livesteer.cli import client_output as output

    load_cluster(folder)
    permits = tokens.permits(folder)
    if as_json:
        listed = [
            {"id": it.id, "user": it.user, "can_steer": it.can_steer, "issued_at": it.issued_at} for it in permits
        ]
        return output.print_json(listed)
    rows = [
        (it.id, it.user, "steer" if it.can_steer else "watch", time.strftime("%F %R", time.localtime(it.issued_at)))
        for it in permits
    ]
    output.table(rows, ("id", "user", "may", "issued"))


@token.command()
@click.argument("who", metavar="USER_OR_ID")
@_folder
def revoke(folder: Path, who: str) -> None:
    """Revoke all of a user's tokens, or one by its id. Connections that use them are closed."""
    from livesteer.log import witness
    from livesteer.log.home import folder_of_home, is_copy, restored_into

    cluster = load_cluster(folder)
    permits = tokens.revoke(folder, who)
    witness.note_revoked([it.digest for it in permits])
    revoked = {it.id: it.user for it in permits}
    if later := restored_into(folder, cluster):
        raise UsageError(
            f"the run has gone on in {later}, where the token still counts. Run this again with --dir {later}"
        )
    untold = [it for index in range(len(cluster.gateways)) if (it := _tell(folder, cluster, index, who, revoked))]
    if not _is_copy(folder, cluster) and renew_connection(folder):
        click.echo(f"{folder / CONNECTION} has a new token.")
    if not revoked and not tokens.was_revoked(folder, who):
        unasked = f". There was no answer from {', '.join(untold)}" if untold else ""
        raise UsageError(f"no token has that user or id; see `livesteer token list`{unasked}")
    if untold:
        there = folder_of_home(folder, cluster) if is_copy(folder, cluster) else None
        raise Unavailable(
            f"revoked in {folder}, but not on {', '.join(untold)}. A gateway with its own copy of the folder takes the "
            "token until it hears of this: copy tokens/ there, or run this again once it is up"
            + (f". The log's home is {there}" if there else "")
        )
    if _is_copy(folder, cluster):
        raise UsageError(
            f"revoked in {folder} and on the gateways, but this is a copy of the run's folder. A run that is started "
            "from the original would take the token, so revoke it there too. If the original is gone for good, "
            "`livesteer token adopt` makes this the original"
        )
    if not revoked:
        raise UsageError("no token has that user or id any more; every gateway has been told so")
    for id, user in revoked.items():
        click.echo(f"Revoked {id}, of {user}")


def _is_copy(folder: Path, cluster: Cluster) -> bool:
    return cluster.home not in (0, folder.stat().st_ino)


def _tell(folder: Path, cluster: Cluster, index: int, who: str, revoked: dict[str, str]) -> str | None:
    """Names the gateway if it can't be told, and may not be reading this folder. Adds those that only it had."""
    from livesteer.front.revocations import swap
    from livesteer.launch.local import SAVED
    from livesteer.log.home import folder_of_home, is_copy
    from livesteer.wire.tree import Revoked

    address = cluster.gateways[index].tree
    try:
        answer = swap(cluster, index, Revoked(tokens.revoked_digests(folder), who))
        digests = tokens.revoke_digests(folder, [*answer.digests, *answer.named])
        if theirs := {digest[: tokens.ID_CHARS]: user for digest, user in answer.named.items()}:
            revoked.update(theirs)
            swap(cluster, index, Revoked(digests))
    except OSError as error:
        # Only a local run's gateways must read the folder of its log. One that `init` has moved is local no longer.
        if (folder / HOSTS).exists() or not (folder / "runs" / cluster.run_id / SAVED).exists():
            return f"gateway{index} at {address} ({str(error) or 'no answer'})"
        if is_copy(folder, cluster) and (there := folder_of_home(folder, cluster)):
            revoked.update({it.id: it.user for it in tokens.revoke(there, who)})
    return None


COMMANDS = [token]
