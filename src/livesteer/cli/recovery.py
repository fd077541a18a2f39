"""Commands for a cluster that loses machines: `replace` by hand, and `spare` and `tend` for doing so unattended."""

from __future__ import annotations

import asyncio
import shutil
import signal
import sys
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any

import click

from livesteer.cli import cluster as role_commands
from livesteer.cli import launch_options as options
from livesteer.launch import roles, system, topology
from livesteer.launch.claims import Claims
from livesteer.launch.losses import LOST_S_DEFAULT
from livesteer.launch.restarts import Restarts, StatusWatch
from livesteer.launch.tending import Tender
from livesteer.model.cluster import Cluster, load_cluster, same_host
from livesteer.model.errors import SteeringError, UsageError

_LOOK_S = 0.1


@click.command()
@options.folder
@click.argument("old", metavar="OLD_HOST", callback=options.one_host)
@click.argument("new", metavar="NEW_HOST", callback=options.one_host)
@click.option("--address", callback=options.one_host, help="NEW_HOST's, if it can't be reached by its name.")
def replace(folder: Path, old: str, new: str, address: str | None) -> None:
    """Move a host's gateway, log member and station to another host, while the run goes on.

    If OLD_HOST is a node whose agent can't be heard, NEW_HOST takes its place in the next attempt.
    """
    cluster = load_cluster(folder)
    slots = _replace(folder, cluster, old, new, address)
    if any(same_host(it, new) for it in cluster.layout.spares):
        lines = [f"{new} has taken the place of {old}. Unless `livesteer spare` is running there, start:"]
    else:
        lines = [f"{new} has taken the place of {old}. If {folder} isn't shared, copy it there. Start:"]
    for kind, index in slots:
        which = f"--node {new}" if kind == "agent" else f"--index {index}"
        lines.append(f"  livesteer {kind:7} --supervise {which}  on {new}")
    if ("gateway", 0) in slots and not cluster.log.endpoints:
        lines.append(f"The gateway needs its log. If that is in a --data folder on {old}, copy the folder first.")
    click.echo("\n".join(lines))


def _replace(folder: Path, cluster: Cluster, old: str, new: str, address: str | None) -> list[tuple[str, int]]:
    node = cluster.find_node(old)
    is_heard = bool(node) and node in _nodes_heard(folder)
    if is_heard and len(topology.slots_on(cluster, old)) == 1:
        raise UsageError(f"{old} has only an agent, which still answers; end that first")
    with Claims() as claims:
        claims.folder(folder)
        return asyncio.run(topology.replace_host(folder, old, new, not is_heard, address, by_hand=True))


def _nodes_heard(folder: Path) -> list[str]:
    from livesteer.client import connect

    with suppress(SteeringError), connect(folder, timeout=1.0) as run:
        return [node.name for node in run.status().nodes if node.state == "ok"]
    return []


@role_commands.role_command
@role_commands.gateway_options
@click.option("--replace", "old", metavar="OLD_HOST", callback=options.one_host, help="Take its place now.")
@click.option("--address", callback=options.one_host, help="With --replace: this host's, if its name won't reach it.")
def spare(folder: Path, supervise: bool, linger: float, old: str | None, address: str | None, **given: Any) -> None:
    """Wait until this host replaces another, and then run its roles, supervised.

    With --replace, any host will do. It loads its roles before the old ones end, so service pauses only briefly.
    """
    host, cluster = role_commands.this_node(), load_cluster(folder)
    if address and not old:
        raise UsageError("--address needs --replace")
    if not (old or any(same_host(it, host) for it in cluster.layout.spares) or topology.slots_on(cluster, host)):
        raise UsageError(f"{host} is not a spare of this run; give `livesteer init` --spares, or set LIVESTEER_NODE")
    system.prepare()
    for number in roles.END_SIGNALS:
        signal.signal(number, lambda *_: sys.exit())
    for kind in topology.KINDS:
        roles.preload(kind)
    slots = _replace(folder, cluster, old, host, address) if old else topology.slots_on(cluster, host)
    if not (old or slots):
        slots = topology.slots_on(asyncio.run(_stand_by(folder, cluster, host, given["listen"])), host)
    if slots:  # A node that replaces another node gains no role.
        role_commands.run_roles(slots, folder, True, linger, **given)


async def _stand_by(folder: Path, cluster: Cluster, host: str, listen: str | None) -> Cluster:
    """It holds the host's first port meanwhile, which shows `tend` that it is ready."""
    layout = cluster.layout
    address = listen or next(layout.addresses.get(it, it) for it in layout.spares if same_host(it, host))
    with ExitStack() as stack:
        with suppress(OSError):  # With its port taken, it can still replace a node.
            stack.callback((await asyncio.start_server(lambda _, writer: writer.close(), address, layout.port)).close)
        while not topology.slots_on(cluster, host):
            await asyncio.sleep(_LOOK_S)
            with suppress(UsageError):  # The file system may be away for a moment.
                cluster = load_cluster(folder)
    return cluster


@click.command(context_settings={"allow_interspersed_args": False})
@options.folder
@click.option("--restarts", type=click.IntRange(min=0), default=0, help="How often to start the command again.")
@click.option(
    "--lost-after", type=options.Number(1), default=LOST_S_DEFAULT, metavar="S", help="The silence that loses a host."
)
@click.argument("command", nargs=-1)
def tend(folder: Path, restarts: int, lost_after: float, command: tuple[str, ...]) -> None:
    """Replace lost hosts with the run's spares, and start the simulation again when it dies.

    The command is a launcher that reads its hosts from DIR/hosts/agent, as in:
    livesteer tend --restarts 3 -- mpiexec -f run/hosts/agent -n 128 python model.py
    """
    from livesteer.client import connect

    if command and not shutil.which(command[0]):
        raise UsageError(f"{command[0]!r} is not a program that can be run")
    topology.require_layout(load_cluster(folder))
    system.raise_descriptor_limit()

    def say(text: str) -> None:
        with suppress(OSError):  # A full disk must not end the run.
            click.echo(text, err=True)

    async def serve(watch: StatusWatch) -> int:
        return await Tender(folder, watch, lost_after, say).serve(command, Restarts(restarts, say))

    with StatusWatch(partial(connect, folder)) as watch:
        code = asyncio.run(serve(watch))
    raise click.exceptions.Exit(128 - code if code < 0 else code)


COMMANDS = [replace, spare, tend]
