"""Replacing a host of a live run, and keeping the run's folder true to where its roles are.

1. The new topology is logged, so two replacements can't both take one version, and none is lost.
2. A lone gateway can't log its own loss. Its replacement is written to the folder, and its successor logs that.
3. Nor can a log that waits for the lost member. That replacement gives up a disk, so only a person may ask for it.
4. A role whose slot has moved ends, so a host that was only cut off does no harm when it returns.
5. A gateway logs no replacement of a member unless the others are a quorum without it.
6. A topology is in the log or the folder before any role hears of it, so no version is ever given twice.
7. Before a person replaces a gateway, those that stay give each other their arrays and records.
8. A lone gateway that is serving is handed over only to a host that shares its data folder. Any copy would be stale.
9. A lone gateway is replaced only where its log has its home. See log/home.py.

journal/topology.md gives the reasons.
"""

from __future__ import annotations

import asyncio
import json
import secrets
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from threading import Thread

from msgspec.structs import replace

from livesteer.launch.claims import Claims
from livesteer.launch.folder import CONNECTION, HOSTS, run_folder, write_json, write_private
from livesteer.launch.handover import take_past_from_home
from livesteer.launch.plan import count_up_from
from livesteer.log import home, marks
from livesteer.log.fence import supersedes
from livesteer.log.sqlite_files import disown
from livesteer.model.cluster import FILE_NAME, Cluster, GatewayPlace, Topology, load_cluster, same_host, split_address
from livesteer.model.errors import SteeringError, Unavailable, UsageError
from livesteer.tree import topology as calls
from livesteer.wire import tree

KINDS = ("log", "gateway", "station", "agent")
LOGGING_S = 20.0  # for a gateway to log a topology, which may have to wait for an election
FOLDER_EVERY_S = 0.5
_GLANCE_S, _PROBE_S = 0.5, 3.0
_MOVES_KEPT = 64


def hosts_by_kind(cluster: Cluster) -> dict[str, list[str]]:
    """The host of each slot, by the name that a scheduler knows."""
    named = cluster.layout.hosts
    gateways = named.get("gateway", [])
    log = gateways if cluster.log.peers else []
    return {"log": log, "gateway": gateways, "station": named.get("station", []), "agent": cluster.nodes}


def slots_on(cluster: Cluster, host: str) -> list[tuple[str, int]]:
    kinds = hosts_by_kind(cluster).items()
    return [(kind, index) for kind, hosts in kinds for index, it in enumerate(hosts) if same_host(it, host)]


def has_lone_gateway(cluster: Cluster, host: str) -> bool:
    return len(cluster.gateways) == 1 and ("gateway", 0) in slots_on(cluster, host)


def address_of(cluster: Cluster, kind: str, index: int) -> str:
    trees = [place.tree for place in cluster.gateways]
    return {"log": cluster.log.peers, "gateway": trees, "station": cluster.all_stations}[kind][index]


def require_layout(cluster: Cluster) -> None:
    if not cluster.layout.id:
        raise UsageError("this is for a run that `livesteer init` has laid out; after an upgrade, give that --resume")


def plan_replacement(cluster: Cluster, old: str, new: str, with_node: bool, address: str | None = None) -> Topology:
    """`new` takes the steering roles of `old` and, `with_node`, its place among the nodes."""
    layout, slots = cluster.layout, [it for it in slots_on(cluster, old) if with_node or it[0] != "agent"]
    require_layout(cluster)
    if not slots:
        kinds = ", ".join(kind for kind, _ in slots_on(cluster, new) if layout.version)
        done = f". If {new} has replaced it already, just start the roles there: {kinds}" if kinds else ""
        raise UsageError(f"{old} has no role in this run; its folder lists each role's hosts under {HOSTS}/{done}")
    if same_host(old, new):
        raise UsageError(f"{old} can't replace itself; to use it again, just start its roles")
    if cluster.log.peers and all(any(kind == "log" for kind, _ in slots_on(cluster, it)) for it in (old, new)):
        raise UsageError(f"{new} has a log member already, and the log couldn't survive losing two; name another host")
    hosts = {kind: list(names) for kind, names in hosts_by_kind(cluster).items()}
    gateways, stations = list(cluster.gateways), cluster.all_stations
    endpoints, peers, moved = list(cluster.log.endpoints), list(cluster.log.peers), dict(layout.moved)
    address = address or layout.addresses.get(new, new)
    first = layout.port + all(kind != "gateway" for kind, _ in slots)  # Clients look for a gateway at a spare's first.
    allocate = count_up_from(max([first, *(port + 1 for port in ports_on(cluster, address))]))
    for kind, index in sorted(slots, key=lambda slot: slot[0] != "gateway"):
        if kind != "agent" or not cluster.find_node(new):  # Otherwise the next attempt has one node fewer.
            hosts[kind][index] = new
        if kind == "gateway":
            was, now = gateways[index].public, allocate(address)
            gateways[index] = GatewayPlace(now, allocate(address))
            moved = {it: now if to == was else to for it, to in (moved | {was: was}).items() if it != now}
        elif kind == "log":
            endpoints[index], peers[index] = (f"https://{allocate(address)}" for _ in range(2))
        elif kind == "station":
            stations[index] = allocate(address)
    nodes, cells = hosts["agent"], len(cluster.stations)
    layout = replace(
        layout,
        version=layout.version + 1,
        nodes_lost=layout.nodes_lost + any(kind == "agent" for kind, _ in slots),
        addresses=layout.addresses | ({new: address} if address != new else {}),
        hosts={kind: hosts[kind] for kind in ("gateway", "station")},
        spares=[it for it in layout.spares if not same_host(it, new)],
        moved=dict(list(moved.items())[-_MOVES_KEPT:]),
    )
    joined = cluster.log.joined | {index: cluster.log.version + 1 for kind, index in slots if kind == "log"}
    return Topology(gateways, stations[:cells], stations[cells:], nodes, endpoints, peers, joined, layout)


def ports_on(cluster: Cluster, host: str) -> list[int]:
    members = [url.rpartition("/")[2] for url in (*cluster.log.endpoints, *cluster.log.peers) if cluster.log.peers]
    addresses = [*(place.tree for place in cluster.gateways), *members, *cluster.all_stations]
    return [port for name, port in map(split_address, addresses) if same_host(name, host)]


async def replace_host(
    folder: Path, old: str, new: str, with_node: bool, address: str | None = None, by_hand: bool = False
) -> list[tuple[str, int]]:
    """Returns the slots that are to be started on `new`. The caller holds the folder's lock."""
    cluster = load_cluster(folder)
    is_lone = has_lone_gateway(cluster, old)
    deadline = asyncio.get_running_loop().time() + LOGGING_S
    before = slots_on(cluster, new)
    member = dict(slots_on(cluster, old)).get("log")
    planned, trouble = None, "none answers"

    async def write_down() -> None:
        """No successor starts before the folder names it. `tend` gives the log only to a spare that shares it."""
        if is_lone and by_hand and has_lone_gateway(stored := load_cluster(folder), old):
            take_past_from_home(folder, stored)
            await home.hand_on(folder, stored, marks.host_code(cluster, 0))
        update_folder(folder, cluster.topology)

    while True:
        gateway = await calls.swap_with_a_gateway(cluster)
        if cluster.topology == planned:
            break
        if asyncio.get_running_loop().time() > deadline:
            raise Unavailable(
                f"no gateway has logged the replacement ({trouble}). If the log's other members run and wait for one "
                "that is lost for good, give its host to `livesteer replace`. If most of their hosts are lost, move "
                "the run with `livesteer backup` and `livesteer init --resume --from`"
            )
        planned = plan_replacement(cluster, old, new, with_node, address)
        try:
            if gateway:
                await calls.call(cluster, gateway, tree.Move(planned), LOGGING_S / 4)
        except OSError as error:
            trouble = str(error) or "it took too long"
        is_stuck = is_lone or (by_hand and cluster.topology != planned and await _log_waits_for(cluster, member))
        if is_stuck and cluster.layout.version < planned.layout.version:
            # A version is left out, since a gateway that is only cut off may yet log an earlier request for that one.
            cluster.adopt(
                planned := replace(planned, layout=replace(planned.layout, version=planned.layout.version + 1))
            )
            if is_lone:
                disown(run_folder(folder, cluster) / "gateway0")
            await write_down()
            parents = [*cluster.all_stations, *(place.tree for place in cluster.gateways)]
            await asyncio.gather(*(calls.swap(cluster, it, _GLANCE_S) for it in parents))
        if cluster.topology == planned:
            break
        await asyncio.sleep(0.1)
    await write_down()
    return [slot for slot in slots_on(cluster, new) if slot not in before]


async def spread_data(cluster: Cluster, planned: Topology, is_gone: bool, say: Callable[[str], None]) -> None:
    """Each array and record is on a majority of the gateways, and must stay so without the one that is to leave.

    If that is silent, it may be lost, so its replacement goes ahead with as many copies as could be made. But if only
    one stays and lacks something, that takes the operator's word.
    """
    now, staying = asyncio.get_running_loop().time, [it.tree for it in cluster.gateways if it in planned.gateways]
    leaving = [it.tree for it in cluster.gateways if it not in planned.gateways]

    async def spread_from(address: str) -> None:
        deadline, has_said = now() + LOGGING_S, False
        while await calls.swap(cluster, address):
            try:
                await calls.call(cluster, address, tree.Move(planned, prepares=True), LOGGING_S)
                return
            except OSError as error:
                if str(error) == calls.HANDING_OVER:
                    if not has_said:
                        say(f"Waiting for the gateway at {address}, since {error}.")
                    deadline, has_said = now() + LOGGING_S, True
                elif is_gone or (len(staying) > 1 and not await calls.swap(cluster, leaving[0])):
                    return
                elif has_said or now() > deadline:
                    raise Unavailable(str(error) or f"the gateway at {address} took too long") from None
            await asyncio.sleep(0.1)
        if len(staying) == 1 and not is_gone:
            raise Unavailable(f"the gateway at {address} must take the arrays and records, so start it first")

    if leaving:
        await asyncio.gather(*map(spread_from, staying))


def void_predecessors_locks(folder: Path, cluster: Cluster, index: int, data: Path) -> None:
    """For a gateway, before it opens its files. The one that it follows on another host may be frozen."""
    mark = marks.mark_in(folder, cluster.log_id, index)
    is_first_start = cluster.layout.id and marks.is_left_behind(cluster, index, mark)
    # The folder is read last, since this gateway may itself have been frozen and replaced.
    if is_first_start and cluster.gateways[index] == load_cluster(folder).gateways[index]:
        disown(data)


async def check_shares_data(folder: Path, cluster: Cluster, root: Path | None, is_gone: bool) -> None:
    """Raises if the lone gateway doesn't find a new file under this --data, or is silent and that may be a copy."""
    data = run_folder(folder, cluster, root) / "gateway0"
    may_be_copy = home.is_copy(folder, cluster, home.log_path(cluster, data))
    probe = data / f"{calls.PROBE}{secrets.token_hex(8)}"
    with suppress(OSError):
        probe.touch()
    try:
        await calls.call(cluster, cluster.gateways[0].tree, tree.Move(cluster.topology, prepares=True), _PROBE_S)
    except OSError as error:
        if str(error) == calls.NOT_SHARED:
            raise UsageError(
                f"the gateway is still serving, and doesn't keep its data in {data}. A copy would lack its newest "
                "commands, records and revocations. If this host shares its --data, give that to `livesteer spare`. "
                "Otherwise run `livesteer replace` in the gateway's folder, and only then copy that and its --data here"
            ) from None
        if may_be_copy and not (is_gone or isinstance(error, ConnectionRefusedError)):
            raise UsageError(
                "the gateway doesn't answer, and may have gone on since this copy was made. End it, and then copy its "
                "folder and its --data again. If its host is lost, add --gone"
            ) from None
    finally:
        with suppress(OSError):
            probe.unlink()


async def check_spare_has(folder: Path, cluster: Cluster, spare: str) -> None:
    """A waiting spare tells each caller its folder's inode."""
    with suppress(OSError, ValueError):
        async with asyncio.timeout(_PROBE_S):
            address = cluster.layout.addresses.get(spare, spare)
            reader, writer = await asyncio.open_connection(address, cluster.layout.port)
            with closing(writer):
                if int(await reader.read(64)) != folder.stat().st_ino:
                    raise UsageError(f"{spare} waits in a copy of the folder, which lacks the lone gateway's log")


async def catch_up(folder: Path, cluster: Cluster) -> None:
    """Finishes a replacement that was logged, and then interrupted. The caller holds the folder's lock."""
    await calls.learn(cluster, _GLANCE_S)
    update_folder(folder, cluster.topology)


async def _log_waits_for(cluster: Cluster, member: int | None) -> bool:
    from livesteer.log import others

    return member is not None and await others.wait_only_for(cluster, member)


def match_folder(folder: Path, cluster: Cluster, keeps_on: bool = False, only_a_copy: bool = False) -> Thread:
    """Gives a role and its folder the newer of their topologies, on a thread since the folder may hang."""
    loop = asyncio.get_running_loop()

    def match() -> None:
        with suppress(SteeringError, OSError, RuntimeError), Claims() as claims:
            if not only_a_copy or cluster.home != folder.stat().st_ino:
                loop.call_soon_threadsafe(cluster.adopt, (stored := load_cluster(folder)).topology)
                if supersedes(stored, cluster):
                    loop.call_soon_threadsafe(cluster.supersede)
                if stored.layout.id == cluster.layout.id and stored.layout.version < cluster.layout.version:
                    claims.folder(folder)
                    update_folder(folder, asyncio.run_coroutine_threadsafe(own(), loop).result())

    async def own() -> Topology:
        return cluster.topology  # Only the loop's thread sees it whole.

    def work() -> None:
        match()
        while keeps_on and not loop.is_closed():
            time.sleep(FOLDER_EVERY_S)
            match()

    (thread := Thread(target=work, name="run's folder", daemon=True)).start()
    return thread


def update_folder(folder: Path, topology: Topology) -> None:
    """Does nothing if the folder is as new. cluster.json comes last, so that an interrupted update is made again."""
    cluster = load_cluster(folder)
    if not cluster.adopt(topology):
        return
    write_hosts(folder, cluster)
    with suppress(FileNotFoundError):
        connection = json.loads((folder / CONNECTION).read_bytes())
        scheme = connection["gateways"][0].partition(":")[0]
        write_json(
            folder / CONNECTION, connection | {"gateways": [f"{scheme}://{it.public}" for it in cluster.gateways]}
        )
    write_json(folder / FILE_NAME, cluster)


def write_hosts(folder: Path, cluster: Cluster) -> None:
    for kind, hosts in (hosts_by_kind(cluster) | {"spare": cluster.layout.spares}).items():
        write_private(folder / HOSTS / kind, "".join(f"{host}\n" for host in hosts).encode())
