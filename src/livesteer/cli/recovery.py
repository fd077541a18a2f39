"""Commands for a cluster that loses machines: `replace` by hand, and `spare` and `tend` for doing so unattended."""

from __future__ import annotations

import asyncio
import shutil
import signal
import sys
import time
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any

import click

from livesteer.cli import cluster as role_commands
from livesteer.cli import launch_options as options
from livesteer.launch import roles, system, topology
from livesteer.launch.claims import Claims
from livesteer.launch.losses import LOST_S_DEFAULT, can_tell, heard_nodes
from livesteer.launch.restarts import Restarts, StatusWatch
from livesteer.launch.tending import Tender
from livesteer.log import home
from livesteer.model.cluster import Cluster, load_cluster, same_host
from livesteer.model.errors import SteeringError, UsageError
from livesteer.tree.topology import learn

_LOOK_S = 0.1
_HEARING_S, _STATUS_S = 2.0, 8.0  # for a gateway that has just come back to hear an agent, and to give any status

_gone = click.option("--gone", is_flag=True, help="OLD_HOST is lost for good, though no gateway can tell.")


@click.command()
@options.folder
@click.argument("old", metavar="OLD_HOST", callback=options.one_host)
@click.argument("new", metavar="NEW_HOST", callback=options.one_host)
@click.option("--address", callback=options.one_host, help="NEW_HOST's, if it can't be reached by its name.")
@_gone
def replace(folder: Path, old: str, new: str, address: str | None, gone: bool) -> None:
    """Move a host's gateway, log member and station to another host, while the run goes on.

    If OLD_HOST is a node, and a gateway says that its agent can't be heard, NEW_HOST takes its place in the next
    attempt. If this is interrupted, run it again.
    """
    cluster = load_cluster(folder)
    if topology.has_lone_gateway(cluster, old) and home.is_copy(folder, cluster):
        asyncio.run(topology.check_shares_data(folder, cluster, None, gone))
    slots = _replace(folder, old, new, address, gone)
    if any(same_host(it, new) for it in cluster.layout.spares):
        lines = [f"{new} has taken the place of {old}. Unless `livesteer spare` is running there, start:"]
    else:
        lines = [f"{new} has taken the place of {old}. If {folder} isn't shared, copy it to that path there. Start:"]
    for kind, index in slots:
        which = f"--node {new}" if kind == "agent" else f"--index {index}"
        lines.append(f"  livesteer {kind:7} --supervise {which}  on {new}")
    if ("gateway", 0) in slots and not cluster.log.endpoints:
        lines.append(f"The gateway needs its log. If that is in a --data folder on {old}, copy it to that path now.")
    elif ("gateway", 0) in slots and len(cluster.gateways) == 1:
        lines.append(role_commands.COPY_DATA)
    click.echo("\n".join(lines))


def _replace(
    folder: Path, old: str, new: str, address: str | None, gone: bool, data: Path | None = None
) -> list[tuple[str, int]]:
    with Claims() as claims:
        claims.folder(folder)
        topology.require_layout(cluster := load_cluster(folder))
        had = topology.slots_on(cluster, old)
        asyncio.run(topology.catch_up(folder, cluster))
    if not same_host(old, new) and (done := [it for it in topology.slots_on(cluster, new) if it in had]):
        return done
    if topology.has_lone_gateway(cluster, old):
        home.check_is_newest(folder, cluster, data=data)
    with_node = _loses_node(folder, cluster, old, new, gone)
    planned = topology.plan_replacement(cluster, old, new, with_node, address)
    asyncio.run(topology.spread_data(cluster, planned, gone, partial(click.echo, err=True)))
    with Claims() as claims:
        claims.folder(folder)
        return asyncio.run(topology.replace_host(folder, old, new, with_node, address, by_hand=True))


def _loses_node(folder: Path, cluster: Cluster, old: str, new: str, gone: bool) -> bool:
    if not (node := cluster.find_node(old)):
        return False
    is_heard = _is_heard(folder, node, 0.0 if gone else _STATUS_S)
    if is_heard and (gone or len(topology.slots_on(cluster, old)) == 1):
        raise UsageError(f"{old} has {'an' if gone else 'only an'} agent, which still answers; end that first")
    if is_heard is None and not gone:
        raise UsageError(
            f"no gateway can say whether the ranks on {old} are running. If that host is lost, add --gone. If only "
            "its gateway or station is, start that again first"
        )
    if not is_heard and cluster.find_node(new) not in (None, node):
        raise UsageError(f"{new} is a node already, so it can't take the place of {old}; name another host")
    return not is_heard


def _is_heard(folder: Path, node: str, patience_s: float) -> bool | None:
    """None if no gateway that reaches a station has answered for long enough to tell."""
    from livesteer.client import connect

    deadline, unheard_at = time.monotonic() + patience_s, None
    while True:
        status = None
        with suppress(SteeringError), connect(folder, timeout=2.0) as run:
            status = run.status()
        if status and node in heard_nodes(status):
            return True
        now = time.monotonic()
        unheard_at = (unheard_at or now) if can_tell(status) else None
        if unheard_at and now >= unheard_at + min(_HEARING_S, patience_s):
            return False
        if not unheard_at and now > deadline:
            return None
        time.sleep(_LOOK_S)


@role_commands.role_command
@role_commands.gateway_options
@click.option("--replace", "old", metavar="OLD_HOST", callback=options.one_host, help="Take its place now.")
@click.option("--address", callback=options.one_host, help="With --replace: this host's, if its name won't reach it.")
@_gone
def spare(
    folder: Path, supervise: bool, linger: float, old: str | None, address: str | None, gone: bool, **given: Any
) -> None:
    """Wait until this host replaces another, and then run its roles, supervised.

    With --replace, any host will do. It loads its roles before the old ones end, so service pauses only briefly.
    """
    host, cluster = role_commands.this_node(), load_cluster(folder)
    if (address or gone) and not old:
        raise UsageError(f"{'--address' if address else '--gone'} needs --replace")
    if not (old or any(same_host(it, host) for it in cluster.layout.spares) or topology.slots_on(cluster, host)):
        raise UsageError(f"{host} is not a spare of this run; give `livesteer init` --spares, or set LIVESTEER_NODE")
    system.prepare()
    for number in roles.END_SIGNALS:
        signal.signal(number, lambda *_: sys.exit())
    for kind in topology.KINDS:
        roles.preload(kind)
    if old and (topology.slots_on(cluster, old) or not topology.slots_on(cluster, host)):
        if topology.has_lone_gateway(cluster, old):
            asyncio.run(topology.check_shares_data(folder, cluster, given["data"], gone))
        slots = _replace(folder, old, host, address, gone, given["data"])
    else:  # An earlier start may have made the replacement.
        slots = topology.slots_on(cluster, host)
    slots = slots or topology.slots_on(asyncio.run(_stand_by(folder, cluster, host, given["listen"])), host)
    has_all = set(slots) == set(topology.slots_on(load_cluster(folder), host))  # Others run by themselves.
    role_commands.run_roles(slots, folder, True, linger, host * has_all, **given)


async def _stand_by(folder: Path, cluster: Cluster, host: str, listen: str | None) -> Cluster:
    """It holds the host's first port meanwhile, which shows `tend` that it is ready."""
    from livesteer.wire.secure import host_to_bind

    def greet(_: object, writer: asyncio.StreamWriter) -> None:
        writer.write(greeting)
        writer.close()

    layout, greeting = cluster.layout, b"%d" % folder.stat().st_ino
    address = listen or next(layout.addresses.get(it, it) for it in layout.spares if same_host(it, host))
    with ExitStack() as stack:
        with suppress(OSError):  # With its port taken, it can still replace a node.
            stack.callback((await asyncio.start_server(greet, host_to_bind(address), layout.port)).close)
        while not topology.slots_on(cluster, host):
            await asyncio.sleep(_LOOK_S)
            with suppress(SteeringError, OSError):  # The file system may be away for a moment.
                if cluster.home != folder.stat().st_ino:
                    await _follow_in_a_copy(folder, host)
                cluster = load_cluster(folder)
    return cluster


async def _follow_in_a_copy(folder: Path, host: str) -> None:
    """Only the roles can bring the news here. A lone gateway's log doesn't come with it, so that is never taken on."""
    await learn(cluster := load_cluster(folder))
    if (slots := topology.slots_on(cluster, host)) and (len(cluster.gateways) > 1 or ("gateway", 0) not in slots):
        with Claims() as claims:
            claims.folder(folder)
            topology.update_folder(folder, cluster.topology)
    else:
        await asyncio.sleep(topology.FOLDER_EVERY_S)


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
