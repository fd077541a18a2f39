"""Running one steering role in this process, until SIGTERM or SIGINT.

A scheduler sends SIGTERM to a job's roles and ranks at once, and the ranks need the roles in order to close. So a
supervised role serves on after SIGTERM, while the simulation uses it. After either signal, every role also
waits until the gateways have stored what a finished run has left on the nodes. A further SIGINT ends it at once.

Each role's modules are imported only when it runs, so that it starts quickly and stays small.
"""

from __future__ import annotations

import asyncio
import logging
import os
import signal
import socket
import ssl
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, suppress
from functools import partial
from importlib import import_module
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import uvloop
from msgspec import Struct
from msgspec.structs import replace

from livesteer.launch import collecting, process_list, system, topology
from livesteer.launch.folder import private_folder, run_folder
from livesteer.launch.output import Outlet
from livesteer.log.disk import try_lock
from livesteer.log.fence import SUPERSEDED
from livesteer.model.catalogue import Catalogue
from livesteer.model.cluster import Cluster, load_cluster, split_address
from livesteer.model.errors import UsageError
from livesteer.model.kinds import TRAITS

END_SIGNALS = (signal.SIGTERM, signal.SIGINT)
CLOSE_S_MAX, TRIM_S = 10.0, 20.0
LINGER_S_DEFAULT = 25.0  # Slurm's SIGKILL comes after 30 s
HEARING_S = 3.0  # for the other roles to dial one that is back, and report
_TELLING_S_MAX = 5.0  # for a gateway that has been replaced to write that to its folder
LAST_WORDS_S = 1.5  # for what the ranks say as they close

_MODULES = {
    "agent": ["agent", "views"],
    "station": ["station", "views"],
    "gateway": ["gateway", "front.server", "front.revocations", "launch.moving", "views"],
    "log": ["log.member"],
}

logger = logging.getLogger("livesteer")


class Role(Struct, frozen=True):
    kind: str  # gateway, station, agent or log
    index: int  # among its kind; an agent's is its node's
    folder: str
    node: str | None = None  # agents only
    data: str | None = None
    listen: str | None = None  # a host to bind instead of the advertised one
    tls_cert: str | None = None
    tls_key: str | None = None
    cluster_folder: str | None = None  # where this process has a cluster.json of its own
    linger_s: float = 0.0  # the longest that it serves on after SIGTERM
    restarted: bool = False  # it must hear from the others before it knows whether it is in use
    asked_to_end: bool = False  # SIGTERM came before it was started again
    crowded: bool = False  # hundreds of roles are on this machine, and must go on sharing their memory
    address: str = ""  # of its slot when it was first started, unless it is an agent

    @property
    def name(self) -> str:
        return f"{self.kind}{self.index}"

    def process(self, pid: int) -> process_list.Process:
        return process_list.Process(self.kind, self.name, self.node or socket.gethostname(), pid)

    def data_folder(self, cluster: Cluster) -> Path:
        """A log member never shares one with the member that it replaced, which may still be running."""
        joined = self.kind == "log" and cluster.log.joined.get(self.index)
        home = run_folder(Path(self.folder), cluster, Path(self.data) if self.data else None)
        return home / (f"{self.name}-{joined}" if joined else self.name)


Callback = Callable[[], None]
InUse = Callable[[], Awaitable[bool]]  # whether the simulation still needs a role


class Serving(Struct):
    """A role that has started."""

    doing: str
    in_use: InUse
    catalogue: Callable[[], Catalogue] | None = None  # An agent or a station has what the ranks have declared.


def log_as(name: str, output: Outlet | None = None) -> None:
    """An event loop must write through an `output`, since standard error may be a file on a disk that hangs."""
    stream: Any = output and SimpleNamespace(write=lambda text: output.write(text.encode(errors="backslashreplace")))
    layout = f"%(asctime)s.%(msecs)03d {name} %(levelname)s %(message)s"
    logging.basicConfig(format=layout, datefmt="%Y-%m-%d %H:%M:%S", stream=stream, force=True)
    level = os.environ.get("LIVESTEER_LOG_LEVEL", "INFO").upper()
    if level not in logging.getLevelNamesMapping():
        raise UsageError(f"LIVESTEER_LOG_LEVEL is {level!r}; use DEBUG, INFO, WARNING or ERROR")
    logger.setLevel(level)


def preload(kind: str) -> None:
    """All the slow part of a role's start, which a parent can do once for all its children."""
    for module in _MODULES[kind]:
        import_module(f"livesteer.{module}")
    if kind != "log":  # or the first queries would pay for these imports, out of the budget
        for objects in TRAITS:
            import_module("livesteer.views").builtin_views(objects)
    if kind == "agent":
        import_module("numpy.ma")  # which NumPy would import during the first query
    system.settle()


def hold_port(role: Role) -> None:
    """For a supervisor. Whoever took a gateway's port while it is down would be sent users' keys and tokens."""
    if role.kind == "gateway":
        from livesteer.front.sessions import port_secret
        from livesteer.wire import secure

        with suppress(OSError, UsageError):  # the gateway meets the same obstacle, and reports it
            host, port = split_address(load_cluster(role.cluster_folder or role.folder).gateways[role.index].public)
            secure.hold(role.listen or host, port)
            port_secret()


def run(role: Role, keep_beating: Callback = lambda: None, ask_for_time: Callback = lambda: None) -> None:
    """Call `preload` first."""
    os.umask(0o077)
    log_as(role.name, output := Outlet(2))
    cluster = load_cluster(role.cluster_folder or role.folder)
    _check_slot(role, cluster)
    if role.kind != "log" and not role.crowded:
        system.use_huge_pages()
    try:
        uvloop.run(_until_signalled(role, cluster, keep_beating, ask_for_time))
        logger.info("ended")
    finally:
        output.flush(LAST_WORDS_S)


def report_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """uvloop calls it fatal if a dial is given up as its handshake ends, as when another log member has answered."""
    is_of_tls = context["message"] == "Fatal error on SSL protocol"
    if not (is_of_tls and str(context.get("exception")).endswith("the handler is closed")):
        loop.default_exception_handler(context)


async def _until_signalled(role: Role, cluster: Cluster, keep_beating: Callback, ask_for_time: Callback) -> None:
    """A signal also ends a role that is still starting, such as a gateway that waits for its log."""
    loop, asked, ordered = asyncio.get_running_loop(), asyncio.Event(), asyncio.Event()
    loop.set_exception_handler(report_loop_error)
    loop.add_signal_handler(signal.SIGTERM, asked.set if role.linger_s else ordered.set)
    loop.add_signal_handler(signal.SIGINT, ordered.set)
    uses: list[Serving] = []
    following = asyncio.create_task(_follow_moves(role, cluster))
    task = asyncio.create_task(_serve(role, cluster, uses, keep_beating))
    ends = [task, following, asyncio.create_task(ordered.wait()), asyncio.create_task(_linger(role, asked, uses))]
    await asyncio.wait(ends, return_when=asyncio.FIRST_COMPLETED)
    if uses and not (task.done() or following.done()):
        ends.append(saving := asyncio.create_task(_save(cluster, uses[0], ask_for_time)))
        loop.add_signal_handler(signal.SIGINT, saving.cancel)
        await asyncio.wait([task, following, saving], return_when=asyncio.FIRST_COMPLETED)
    for end in ends:
        end.cancel()
    await asyncio.wait([task], timeout=CLOSE_S_MAX)
    for end in (following, task):
        if end.done() and not end.cancelled():
            end.result()


async def _save(cluster: Cluster, serving: Serving, ask_for_time: Callback) -> None:
    """Agents and stations are many, so they ask the gateways only if the run has had a track, record or alarm."""
    if not serving.catalogue or serving.catalogue().held.orders:
        await collecting.serve_until_saved(cluster, bool(serving.catalogue), ask_for_time)


async def _follow_moves(role: Role, cluster: Cluster) -> None:
    """Keeps in step with this machine's view of the run's folder. Raises once this role's slot has moved."""
    folder, moved = Path(role.cluster_folder or role.folder), asyncio.Event()
    cluster.followers.append(moved.set)
    # Members are outside the tree, and a gateway that is cut off from it may hold a lock that its successor needs.
    is_watching = bool(role.kind in ("gateway", "log") and cluster.layout.id)
    if is_watching:
        topology.match_folder(folder, cluster, keeps_on=True)
    while True:
        await moved.wait()
        moved.clear()
        # The replacement may have been made in a copy. A thousand agents are spared reading a shared folder.
        matching = topology.match_folder(folder, cluster, only_a_copy=role.kind == "agent")
        await asyncio.sleep(cluster.heartbeat_s)  # in which it tells its children and clients
        if role.kind == "gateway":
            await asyncio.to_thread(matching.join, _TELLING_S_MAX)
        _check_slot(role, cluster)


def _check_slot(role: Role, cluster: Cluster) -> None:
    if role.kind == "gateway" and cluster.layout.id:
        _check_not_superseded(Path(role.folder), cluster)
    if (
        role.address
        and (cluster.layout.version or role.kind == "gateway")
        and (now := topology.address_of(cluster, role.kind, role.index)) != role.address
    ):
        raise UsageError(f"{role.name} has been replaced by the one at {now}, so this one ends")


def _check_not_superseded(folder: Path, cluster: Cluster) -> None:
    """A copy of the folder, which `init` has not reached, keeps the news for any later start."""
    note = folder / f"superseded-{cluster.layout.id}"
    if cluster.is_superseded or note.exists():
        with suppress(OSError, UsageError):
            if load_cluster(folder).layout.id == cluster.layout.id:
                note.touch()
        raise UsageError(f"{SUPERSEDED}, so it ends; start gateways from the folder that `init` was last given")


async def _linger(role: Role, asked: asyncio.Event, uses: list[Serving]) -> None:
    now = asyncio.get_running_loop().time
    heard_at = now() + HEARING_S * role.restarted
    if not role.asked_to_end:
        await asked.wait()
    with suppress(TimeoutError):
        async with asyncio.timeout(role.linger_s):
            while now() < heard_at and not (uses and await uses[0].in_use()):
                heard_at = heard_at if uses else now() + HEARING_S
                await asyncio.sleep(0.1)
            if not (uses and await uses[0].in_use()):
                return
            logger.info("serving until the simulation ends, for %g s at most; SIGINT ends this wait", role.linger_s)
            while await uses[0].in_use():
                await asyncio.sleep(0.1)
            await asyncio.sleep(LAST_WORDS_S)


async def _serve(role: Role, cluster: Cluster, uses: list[Serving], keep_beating: Callback) -> None:
    opener = {"agent": _open_agent, "station": _open_station, "gateway": _open_gateway, "log": _open_log}[role.kind]
    async with AsyncExitStack() as stack:
        uses.append(await opener(role, cluster, stack))
        if role.kind != "log":
            keep_beating()
        logger.info("run %s: %s", cluster.run_id, uses[0].doing)
        while True:
            await asyncio.sleep(TRIM_S)
            system.return_free_memory()


def _asking(question: Callable[[], bool]) -> InUse:
    async def ask() -> bool:
        return question()

    return ask


async def _a_gateway_listens(cluster: Cluster) -> bool:
    for place in cluster.gateways:
        with suppress(OSError):
            _, writer = await asyncio.wait_for(asyncio.open_connection(*split_address(place.public)), 1.0)
            writer.close()
            return True
    return False


async def _start(part: Any, stack: AsyncExitStack) -> None:
    await part.start()
    stack.push_async_callback(part.close)


def _be_alone(role: Role, lock: Path, stack: AsyncExitStack) -> None:
    """Other roles fail on their ports. Two agents would take the node's link from each other without end."""
    try:
        try_lock(stack.enter_context(lock.open("a")).fileno())
    except BlockingIOError:
        raise UsageError(f"{role.name} is already running; end that first") from None


def _bound(role: Role, advertised: str) -> str:
    return f"{role.listen}:{split_address(advertised)[1]}" if role.listen else advertised


async def _open_agent(role: Role, cluster: Cluster, stack: AsyncExitStack) -> Serving:
    from livesteer.agent import Agent
    from livesteer.agent.processes import count_running
    from livesteer.frames import control
    from livesteer.frames.folder import AGENTS_LOCK, NodeFolder
    from livesteer.launch.pulse import keep_pulse

    agent = Agent(cluster, role.node or "", Path(role.folder), role.listen)
    folder = NodeFolder(cluster.node_dir(agent.node))
    stack.callback(folder.leave)
    _be_alone(role, folder.path / AGENTS_LOCK, stack)
    await _start(agent, stack)
    if agent.node == cluster.nodes[0] and (cluster.layout.spares or cluster.layout.version):
        ballots = partial(agent.frames.least, control.BALLOTS)
        stack.callback(asyncio.create_task(keep_pulse(Path(role.folder), cluster, agent.node, ballots)).cancel)
    last_words = collecting.hand_over_last_words(
        Path(role.folder), cluster, lambda: agent.has_ended and any([it.rank == 0 for it in agent.frames.readers])
    )
    stack.callback(asyncio.create_task(last_words).cancel)
    in_use = _asking(lambda: count_running(agent.frames.readers) > 0)
    return Serving(f"serving node {role.node}", in_use, lambda: agent.catalogue)


async def _open_station(role: Role, cluster: Cluster, stack: AsyncExitStack) -> Serving:
    from livesteer.station import Station

    await _start(station := Station(cluster, role.index, role.listen), stack)
    doing = f"serving agents on {_bound(role, cluster.all_stations[role.index])}"
    return Serving(doing, _asking(station.in_use), lambda: station.catalogue)


async def _open_gateway(role: Role, cluster: Cluster, stack: AsyncExitStack) -> Serving:
    from livesteer.front.revocations import Revocations
    from livesteer.front.server import Front
    from livesteer.gateway import Gateway
    from livesteer.launch.handover import take_past_from_home
    from livesteer.launch.moving import tell_former_gateways
    from livesteer.log.opening import open_for_gateway
    from livesteer.log.restoring import seed_path
    from livesteer.wire import secure, tree

    tls, data = server_tls(role), private_folder(role.data_folder(cluster))
    # Opening a SQLite log takes it over, which a gateway that was started on the wrong machine must not do.
    place = cluster.gateways[role.index]
    (await secure.listen(secure.run_keys(cluster), place.tree, role.listen, asyncio.Protocol)).close()
    topology.void_predecessors_locks(Path(role.folder), cluster, role.index, data)
    take_past_from_home(Path(role.folder), cluster, data.parent.parent)
    log = await open_for_gateway(cluster, Path(role.folder), data, role.index)
    stack.push_async_callback(log.close)
    log.keep_archive(data / f"history-index-{role.index}.sqlite")
    gateway = Gateway(cluster, role.index, log, data, role.listen)
    gateway.seed = seed_path(Path(role.folder), cluster) if cluster.restore else None
    address = _bound(role, place.public)
    front = Front(gateway, Path(role.folder), place.public, tls, listen=role.listen)
    front.connections.keyring.is_original = cluster.home == Path(role.folder).stat().st_ino
    revocations = Revocations(Path(role.folder), cluster, front.connections.keyring, log)
    gateway.services[tree.Revoked] = revocations.answer
    await _start(gateway, stack)
    gateway.spawn(collecting.hand_over_last_words(Path(role.folder), cluster, lambda: True))
    gateway.spawn(tell_former_gateways(Path(role.folder), cluster))
    await revocations.keep_up(role.index, gateway.spawn)
    await _start(front, stack)
    doing = f"serving clients on {'https' if tls else 'http'}://{address}, with data in {data}"
    return Serving(doing, _asking(gateway.in_use))


async def _open_log(role: Role, cluster: Cluster, stack: AsyncExitStack) -> Serving:
    from livesteer.log.member import Member

    data = private_folder(role.data_folder(cluster))
    _be_alone(role, data / f"{cluster.log_id}.lock", stack)  # An earlier log's member may be frozen here.
    await _start(Member(replace(cluster), role.index, data, role.listen, Path(role.folder)), stack)
    return Serving(f"keeping etcd running, with data in {data}", partial(_a_gateway_listens, cluster))


def server_tls(role: Role) -> ssl.SSLContext | None:
    if role.tls_cert is None:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(role.tls_cert, role.tls_key, password="")
    except OSError as error:
        raise UsageError(f"cannot load {role.tls_cert} and its key as unencrypted PEM: {error}") from error
    return context
