"""Commands for a real cluster: `init` writes the run's folder, and each role command runs one process from it."""

from __future__ import annotations

import os
import secrets
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any, TextIO

import click
import msgspec
from msgspec.structs import astuple, replace

from livesteer.cli import launch_options as options
from livesteer.cli.backup import keep_cluster_file, restored
from livesteer.launch import process_list, roles, system
from livesteer.launch.claims import Claims
from livesteer.launch.folder import (
    CONNECTION,
    HOSTS,
    LaunchError,
    check_replaceable,
    issue_owner_token,
    private_folder,
    write_cluster,
    write_connection,
    write_private,
)
from livesteer.launch.hosts import addresses_in, expand_hosts, hosts_in_machine_file
from livesteer.launch.plan import CELL_SIZE_DEFAULT, PORT_DEFAULT, cell_leaders, count_up_from, plan_cluster
from livesteer.launch.supervisor import Job, Supervisor
from livesteer.launch.topology import KINDS, address_of, hosts_by_kind, slots_on, write_hosts
from livesteer.log import home
from livesteer.log.marks import host_code
from livesteer.model.cluster import FILE_NAME, Cluster, Layout, load_cluster, same_host, split_address
from livesteer.model.errors import SteeringError, UsageError

if TYPE_CHECKING:
    from livesteer.launch.moving import Move

LOOPBACK = "127.0.0.1"
ASK_S = 5.0
COPY_DATA = "Large arrays and records are not in etcd. If a gateway had --data, first copy that folder to its new host."


@click.command()
@options.folder
@click.option("--nodes", metavar="HOSTS", help="The compute nodes, such as 'c[001-128]'. Default: this machine alone.")
@click.option("--nodes-file", type=options.FILE, help="The same, from a machine file of MPI or a scheduler.")
@click.option("--gateway-hosts", metavar="HOSTS", help="One host, or three and more. Default: the first node.")
@click.option("--station-hosts", metavar="HOSTS", help="One for each cell. Default: each cell's first node.")
@click.option(
    "--spares", metavar="HOSTS", help="Hosts that stand by to replace lost ones. They are left out of --nodes."
)
@click.option(
    "--addresses", type=click.File(), help="Lines of 'NAME ADDRESS', for hosts that can't be reached by their names."
)
@click.option("--cell-size", type=options.COUNT, default=CELL_SIZE_DEFAULT, help="Nodes to a station, at most.")
@click.option("--port", type=click.IntRange(1, 65_535), default=PORT_DEFAULT, help="The first port on each host.")
@options.etcd
@click.option("--https/--no-https", default=None, help="Clients use TLS; start the gateways with --tls-cert.")
@click.option("--ca", type=options.FILE, help="The certificate that clients should trust; implies --https.")
@options.budget
@options.shared_cores
@options.shm_dir
@options.gather_dir
@options.allow_pause
@options.store_size
@click.option(
    "--resume", is_flag=True, help="Move the folder's run to these hosts, keeping its log, tokens and budget."
)
@click.option("--from", "source", type=options.FILE, help="With --resume: start the log anew from this backup.")
@click.option(
    "--gone",
    metavar="HOSTS",
    help="With --resume: these earlier gateways' hosts, which don't answer, are gone for good.",
)
@click.option("--accept-loss", is_flag=True, help="With --from: go on without what the backup lacks and can't be kept.")
@click.option("--force", is_flag=True, help="Replace the folder's run with a new one. Its log stays on disk.")
def init(
    folder: Path,
    https: bool | None,
    ca: Path | None,
    resume: bool,
    source: Path | None,
    gone: str | None,
    accept_loss: bool,
    force: bool,
    **given: Any,
) -> None:
    """Write a new run's folder: addresses, secrets and a first token.

    Put it on a shared file system, or copy it to every machine. With no hosts, all addresses are on loopback.
    """
    from livesteer.client.places import load_connection
    from livesteer.launch.last_run import put_last_run_back
    from livesteer.launch.moving import Move, check_none_runs, check_source_has_ended, laid_out_after
    from livesteer.launch.restore import Remains, places_of_run
    from livesteer.launch.succession import move_tokens, succeeding
    from livesteer.log.restoring import seed_path

    if source and not resume:
        raise UsageError("--from goes on with the backup's run, so give --resume too")
    cluster = _plan(**given)
    check_replaceable(folder, *(f"{HOSTS}/{kind}" for kind in (*KINDS, "spare")))
    put_last_run_back(folder)
    claims = click.get_current_context().with_resource(Claims())
    with suppress(FileNotFoundError):  # which loading the run explains
        claims.folder(folder if resume and not source else private_folder(folder))
    has_old = resume and (not source or (folder / FILE_NAME).exists())
    old = load_cluster(folder) if has_old else None
    given_up = expand_hosts(gone) if gone else []
    move = Move(folder, old, given_up) if old else None
    places = places_of_run(source, folder, old) if source else []
    check_none_runs(elsewhere := [it for place, it in places if place != folder])
    if source and (elsewhere or not old):
        check_source_has_ended(source, given_up)
    remains = source and Remains(source, places, move.take_logs if move else None)
    if resume:
        if https is None and not ca and (folder / CONNECTION).exists():
            before = load_connection(folder)
            https, ca = before.gateways[0].startswith("https:"), Path(before.ca) if before.ca else None
        cluster = laid_out_after([*(move.earlier if move else ()), *(it for _, it in places)], cluster)
        if old and move:
            cluster = cluster if source else _moved(old, cluster)
            keeps_etcd = not source and bool(old.log.endpoints) and old.log.endpoints == cluster.log.endpoints
            move.check(keeps_etcd)
            if not source:
                home.check_is_newest(folder, old, doubts_unused=host_code(old, 0) != host_code(cluster, 0))
    elif (folder / FILE_NAME).exists() and not force:
        raise UsageError(f"{folder} already holds a run; --resume moves it to new hosts, and --force replaces it")
    with succeeding(folder, places) as endings:
        if source and remains:
            cluster = restored(source, folder, old, cluster, remains, accept_loss)
            move_tokens(folder, places)
        lines = _write_folder(folder, cluster, https, ca, resume, move)
    if old and not source and old.log.endpoints and old.layout.hosts.get("gateway") != cluster.layout.hosts["gateway"]:
        lines.append(COPY_DATA)
    for line in remains.report(seed_path(folder, cluster), cluster) if remains else ():
        click.echo(line, err=True)
    click.echo("\n".join([*endings, *lines]))  # last, so that a closed pipe leaves no half-made folder


def _write_folder(
    folder: Path, cluster: Cluster, https: bool | None, ca: Path | None, resume: bool, move: Move | None
) -> list[str]:
    """Returns what the operator is to start."""
    from livesteer.log.opening import ETCD_FILES  # which stations and agents never need

    # Named after the run, so that no file of the user's has the name.
    names = {key: f"etcd-{cluster.run_id}-{key.removesuffix('_file')}.pem" for key in ETCD_FILES}
    credentials = {key: _copy_into(folder, getattr(cluster.log, key), name) for key, name in names.items()}
    urls = [f"{'https' if https or ca else 'http'}://{place.public}" for place in cluster.gateways]
    write_connection(folder, urls, issue_owner_token(folder, resume), ca, cluster.run_id)
    lines = [f"Run {cluster.run_id} is in {folder}. Clients need {CONNECTION} from there. Start:"]
    write_hosts(folder, cluster)
    for kind, hosts in (hosts_by_kind(cluster) | {"spare": cluster.layout.spares}).items():
        if hosts:
            where = ",".join(hosts) if len(hosts) <= 4 else f"the {len(hosts)} hosts in {folder / HOSTS / kind}"
            lines.append(f"  livesteer {kind:7}  on {where}")
    if move:
        move.fence(cluster)
    write_cluster(folder, replace(cluster, log=replace(cluster.log, **credentials)))
    if cluster.restore:
        keep_cluster_file(folder, cluster)
    return lines


def _copy_into(folder: Path, source: str | None, name: str) -> str | None:
    if source:
        write_private(folder / name, (folder / source).read_bytes())
    return source and name


def _moved(old: Cluster, new: Cluster) -> Cluster:
    cure = "To change that, run `livesteer backup FILE`, and add --from FILE"
    if old.log.peers != new.log.peers:
        raise UsageError(
            f"the run's log members can't be moved, added or removed; they are {old.log.peers or 'none'}. {cure}"
        )
    if len(new.gateways) != len(old.gateways):
        raise UsageError(f"the run has {len(old.gateways)} gateways, and resumes only with as many. {cure}")
    if new.log.endpoints and not old.log.endpoints:
        raise UsageError(f"the run's log is in SQLite, and can't be moved to etcd. {cure}")
    own = ["run_id", "secret", "restore", "branch", *([] if new.log.endpoints and not new.log.peers else ["log"])]
    kept = options.settings_kept(old) | {name: getattr(old, name) for name in own}
    return replace(new, budget_id=options.budget_id(old), **kept)


def _plan(
    nodes: str | None,
    nodes_file: Path | None,
    addresses: TextIO | None,
    gateway_hosts: str | None,
    station_hosts: str | None,
    spares: str | None,
    cell_size: int,
    port: int,
    shm_dir: Path,
    **rest: Any,
) -> Cluster:
    if nodes_file:
        if nodes is not None:
            raise UsageError("give --nodes or --nodes-file, not both")
        try:
            nodes = " ".join(hosts_in_machine_file(nodes_file.read_text("utf-8-sig")))
        except UnicodeDecodeError as error:
            raise UsageError(f"{nodes_file} is not UTF-8 text; save it as UTF-8") from error
    names = [socket.gethostname()] if nodes is None else expand_hosts(nodes, distinct=True)
    reserve = [] if spares is None else expand_hosts(spares, distinct=True)
    if not (names := [name for name in names if name not in reserve]):
        raise UsageError("every node is a spare; name fewer in --spares")
    hosts = [LOOPBACK] if nodes is None else names
    gateways = hosts[:1] if gateway_hosts is None else expand_hosts(gateway_hosts)
    if len(gateways) == 2 and not rest["etcd"].endpoints:
        raise UsageError("a log on two hosts can't survive losing either; name one gateway host, or three and more")
    stations = cell_leaders(hosts, cell_size) if station_hosts is None else expand_hosts(station_hosts)
    if busy := [host for host in reserve if host in (*gateways, *stations)]:
        raise UsageError(f"{busy[0]} has a role, so it can't be a spare")
    # A lone station would take all steering with it. If it is kept off the nodes, so is its standby.
    places = hosts if station_hosts is None else gateways
    standbys = [host for host in places if host not in stations][-1:] if len(stations) == 1 < len(places) else []
    known = addresses_in(addresses.read()) if addresses else {}
    named = {"gateway": gateways, "station": [*stations, *standbys]}
    others = {host: address for host, address in known.items() if address != host}
    rest["layout"] = Layout(secrets.token_hex(4), port=port, hosts=named, spares=reserve, addresses=others)
    allocate = count_up_from(port)
    return plan_cluster(
        names,
        gateways,
        stations,
        lambda host: allocate(known.get(host, host)),
        standby_hosts=standbys,
        shm_dir=str(shm_dir),
        **rest,
    )


def _hosts_of(kind: str, cluster: Cluster) -> list[str]:
    if kind == "agent":
        return cluster.nodes
    addresses = {
        "gateway": [place.tree for place in cluster.gateways],
        "station": cluster.all_stations,
        "log": [url.rpartition("/")[2] for url in cluster.log.peers],
    }
    return [split_address(address)[0] for address in addresses[kind]]


def this_node() -> str:
    return os.environ.get("LIVESTEER_NODE") or socket.gethostname()


def _known_node(cluster: Cluster, host: str) -> str:
    node = cluster.find_node(host) or host
    cluster.home_station(node)  # This refuses a node that is not the run's.
    return node


def _which(kind: str, folder: Path, index: int | None) -> int:
    """The one that was asked for, the only one, or the only one on this machine."""
    hosts = _hosts_of(kind, cluster := load_cluster(folder))
    if not hosts:
        raise UsageError("this run has no log members of its own: its log is in SQLite, or in an existing etcd")
    if index is not None and index >= len(hosts):
        raise UsageError(f"there is no {kind} {index}: the run has {len(hosts)}, numbered from 0")
    with suppress(FileNotFoundError):  # These are the hosts' names, where the run's addresses may be others.
        hosts = (folder / HOSTS / kind).read_text().split()
    here = [i for i, host in enumerate(hosts) if same_host(host, this_node())]
    if not here and len(cluster.stations if kind == "station" else hosts) == 1:
        here = [0]
    if index is None and len(here) != 1:
        raise UsageError(f"{len(here)} of the run's {len(hosts)} {kind}s are on {this_node()}; name one with --index")
    return here[0] if index is None else index


def run_roles(
    slots: list[tuple[str, int]], folder: Path, supervise: bool, linger: float, host: str = "", **given: Any
) -> None:
    """Only a supervisor can run more than one. It also runs those that `host` is given later."""
    if given.get("tls_key") and not given["tls_cert"]:
        raise UsageError("--tls-key needs --tls-cert")

    def role_of(cluster: Cluster, kind: str, index: int) -> roles.Role:
        place = {"node": cluster.nodes[index]} if kind == "agent" else {"address": address_of(cluster, kind, index)}
        texts: dict[str, Any] = {name: str(value) for name, value in (given | place).items() if value}
        return roles.Role(kind, index, str(folder), linger_s=linger * supervise, **texts)

    def jobs_of_host() -> list[Job]:
        with suppress(UsageError):  # The file system may be away for a moment.
            if (now := load_cluster(folder)).layout.id == cluster.layout.id:
                return [Job(it.name, it, restart=True) for it in [role_of(now, *it) for it in slots_on(now, host)]]
        return []

    cluster, wanted = load_cluster(folder), []
    for kind, index in slots:
        wanted.append(role := role_of(cluster, kind, index))
        # A lock decides, but names no process. After a replacement, the one that is listed may be the old host's.
        if (
            kind in ("agent", "log")
            and not cluster.layout.version
            and (pid := process_list.live_pid(folder, role.name))
        ):
            raise UsageError(f"{role.name} is already running, as process {pid}; end that first")
    system.prepare()
    roles.log_as(f"{role.name} supervisor")
    for role in wanted:
        roles.preload(role.kind)
    if not supervise:
        process_list.register(folder, role.process(os.getpid()))
        return roles.run(role)
    supervisor = Supervisor()
    for role in wanted:
        supervisor.start(Job(role.name, role, restart=True))
    supervisor.serve(jobs_of_host if host else None)
    if supervisor.gave_up:
        raise click.exceptions.Exit(2)


def role_command(function: Callable[..., None]) -> click.Command:
    supervise = click.option("--supervise", is_flag=True, help="Start it again at once whenever it dies.")
    linger = click.option(
        "--linger",
        type=options.Number(0, 86_400),
        default=roles.LINGER_S_DEFAULT,
        metavar="S",
        help="With --supervise: after SIGTERM, serve on for up to this long while the simulation ends.",
    )
    return click.command()(options.folder(supervise(linger(function))))


_index = click.option("--index", type=click.IntRange(min=0), help="Which one, from 0. Default: the one on this host.")
_listen = click.option("--listen", metavar="HOST", help="Bind this host instead of the advertised one.")
_data = click.option("--data", type=options.FOLDER, help="A local disk for the log and uploads. Default: DIR/runs.")
_cert = click.option("--tls-cert", type=options.FILE, help="Serve clients over TLS, with this PEM certificate chain.")
_key = click.option("--tls-key", type=options.FILE, help="Its key, unless that is in the same file.")


def gateway_options(function: Callable[..., None]) -> Callable[..., None]:
    return _listen(_data(_cert(_key(function))))


@role_command
@_index
@gateway_options
def gateway(folder: Path, index: int | None, **given: Any) -> None:
    """Serve clients, and log their commands."""
    run_roles([("gateway", _which("gateway", folder, index))], folder, **given)


@role_command
@_index
@_listen
def station(folder: Path, index: int | None, **given: Any) -> None:
    """Fan requests out to one cell of nodes, and merge their answers."""
    run_roles([("station", _which("station", folder, index))], folder, **given)


@role_command
@click.option("--node", help="Its name in the run. Default: LIVESTEER_NODE, or the host name.")
@_listen
def agent(folder: Path, node: str | None, **given: Any) -> None:
    """Answer for this node's ranks, from their shared memory."""
    cluster = load_cluster(folder)
    node = _known_node(cluster, node or this_node())
    run_roles([("agent", cluster.nodes.index(node))], folder, **given)


@role_command
@_index
@_listen
@_data
def log(folder: Path, index: int | None, **given: Any) -> None:
    """Run one etcd member of a replicated log."""
    run_roles([("log", _which("log", folder, index))], folder, **given)


@click.command()
@options.folder
@click.option("--timeout", type=options.Number(min=0), default=120.0, metavar="S", help="How long to wait.")
@click.option("--agent", "of_agent", is_flag=True, help="Wait for this node's agent instead.")
def ready(folder: Path, timeout: float, of_agent: bool) -> None:
    """Wait until a gateway answers and reaches every station, and fail if it doesn't.

    A job script calls this before its simulation, which would otherwise run on unsteered.
    """
    deadline = time.monotonic() + timeout
    while obstacle := _lacking_agent(folder) if of_agent else _lacking_in_tree(folder):
        if time.monotonic() > deadline:
            raise LaunchError(f"the run can't be steered after {timeout:g} s, since {obstacle}")
        time.sleep(0.5)


def _lacking_in_tree(folder: Path) -> str:
    from livesteer.client import connect

    try:
        with connect(folder, timeout=ASK_S) as run:
            missing = [name for name, state in run.status().stations.items() if state != "ok"]
    except SteeringError as error:
        return f"no gateway answers: {error}"
    return f"the gateway doesn't reach {', '.join(missing)}" if missing else ""


def _lacking_agent(folder: Path) -> str:
    cluster = load_cluster(folder)
    node = _known_node(cluster, this_node())
    is_up = cluster.node_dir(node).exists() and process_list.live_pid(folder, f"agent{cluster.nodes.index(node)}")
    return "" if is_up else f"{node} has no agent"


@click.command()
@options.folder
@click.option("--json", "as_json", is_flag=True, help="Print a JSON list.")
def ps(folder: Path, as_json: bool) -> None:
    """List the run's live processes on this machine."""
    if not folder.is_dir():
        raise UsageError(f"there is no folder {folder}; name the run's with --dir")
    processes = process_list.live_processes(folder)
    if as_json:
        return click.echo(msgspec.json.encode(processes))
    width = max((len(process.node) for process in processes), default=4)
    for role, name, node, pid in [("ROLE", "NAME", "NODE", "PID"), *map(astuple, processes)]:
        click.echo(f"{role:8} {name:10} {node:{width}} {pid:>8}")


COMMANDS = [init, gateway, station, agent, log, ready, ps]
