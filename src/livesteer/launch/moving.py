"""Makes sure that no earlier gateway acks once `init --resume` has moved or restored a run.

Each earlier gateway must be accounted for in one of these ways. Silence is none of them.

1. Its host answers that it isn't there.
2. It shares an etcd log with its successors, so what it acks is in the run.
3. Its log is a file in this folder, and is taken from it.
4. The operator says that its host is gone.

One that lives all the same ends as soon as it learns of the move: from the folder (log/fence.py), its log, a station,
or its successors, which keep calling it. journal/old-gateways.md gives the reasons.
"""

from __future__ import annotations

import asyncio
import secrets
import socket
import ssl
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from livesteer.launch.folder import write_json
from livesteer.launch.handover import take_past_from_home
from livesteer.log import home, marks, succession, witness
from livesteer.log.carrying import end_of_file
from livesteer.log.exporting import ask_gateways
from livesteer.log.restoring import kept_clusters, restore_number
from livesteer.log.settings import live_gateways_in
from livesteer.log.sqlite_files import disown
from livesteer.model.cluster import Cluster, same_host, split_address
from livesteer.model.errors import UsageError
from livesteer.rank.log.takeover import started_file
from livesteer.tree import topology as calls
from livesteer.wire import secure, tree

ASK_S = 2.0


class Move:
    """From the folder's run, and from any later restore whose cluster.json has been put aside."""

    def __init__(self, folder: Path, old: Cluster, gone: Sequence[str]) -> None:
        asyncio.run(calls.learn(old))
        later = [it for it in kept_clusters(folder, old.run_id) if restore_number(it) > restore_number(old)]
        self._folder, self.earlier = folder, [old, *later]
        self._gone = gone

    def check(self, keeps_etcd: bool) -> None:
        """A job that is submitted twice would otherwise take the log from the first, and its clients' addresses too."""
        slots = [(it, index) for it in self.earlier for index in range(len(it.gateways))]
        with ThreadPoolExecutor() as threads:
            troubles = list(threads.map(lambda slot: _call(*slot), slots))
        unheard: dict[str, OSError] = {}
        for (cluster, index), trouble in zip(slots, troubles, strict=True):
            address = cluster.gateways[index].tree
            if not trouble:
                raise UsageError(f"the run's gateway is still running at {address}; end it, and its job, first")
            names = [*cluster.layout.hosts.get("gateway", [])[index : index + 1], split_address(address)[0]]
            is_given_up = any(same_host(name, host) for name in names for host in self._gone)
            is_harmless = (keeps_etcd and cluster is self.earlier[0]) or self._log_here(cluster)
            if not is_given_up and isinstance(trouble, _Frozen):
                raise UsageError(
                    f"the run's gateway at {address} seems to be still running, but frozen or suspended; end it, and "
                    f"its job, first. If some other program has that port, add --gone {names[0]}"
                )
            is_misspelt = isinstance(trouble, socket.gaierror) and not self._has_been_used(cluster)
            if not (_shows_absence(trouble) or is_given_up or is_harmless or is_misspelt):
                unheard[names[0]] = trouble
        if unheard:
            hosts = ",".join(unheard)
            raise UsageError(
                f"the run's gateway on {hosts} doesn't answer ({next(iter(unheard.values()))}). If it is only cut off "
                "or frozen, it could go on acking commands that the moved run never sees. End it, or make sure that "
                f"its host is gone for good, and then add --gone {hosts}"
            )

    def take_logs(self) -> None:
        """Those in this folder, so that what is read of them next is all that they will ever have acked."""
        for log in filter(None, map(self._log_here, self.earlier)):
            disown(log.parent)

    def fence(self, new: Cluster) -> None:
        """Just before cluster.json is written."""
        self.take_logs()
        for cluster in self.earlier:
            if log := self._log_here(cluster):
                paths = [marks.mark_beside(log), *marks.marks_in(self._folder, cluster)]
                marks.name_host(paths, marks.host_code(cluster, 0))  # Those of formats 1 to 4 name none.
            if cluster.layout.id and (not log or self._gone):
                write_json(self._folder / f"former-{cluster.layout.id}.json", cluster)
        if new.log_id == (old := self.earlier[0]).log_id:
            has_moved = home.has_moved(home.log_of(self._folder, old), new)
            take_past_from_home(self._folder, old)
            asyncio.run(home.hand_on(self._folder, old, marks.host_code(new, 0) if has_moved else 0))

    def _log_here(self, cluster: Cluster) -> Path | None:
        """The file that its gateway writes, if that is in this folder and is no copy."""
        log = home.log_path(cluster, self._folder / "runs" / cluster.run_id / "gateway0")
        is_home = log.exists() and not (home.is_copy(self._folder, cluster) or home.has_moved(log, cluster))
        return log if is_home and not cluster.log.endpoints else None

    def _has_been_used(self, cluster: Cluster) -> bool:
        has_started = started_file(self._folder, cluster.run_id).exists() and not cluster.restore
        return has_started or bool(marks.read_marks(marks.marks_in(self._folder, cluster)))


class _Frozen(TimeoutError):
    """Its host takes the connection, and nothing is said there."""


def _call(cluster: Cluster, index: int) -> OSError | None:
    address = cluster.gateways[index].tree
    try:
        secure.connect_blocking(secure.run_keys(cluster), address, ASK_S).close()
    except TimeoutError as error:
        with suppress(OSError), socket.create_connection(split_address(address), ASK_S / 4):
            return _Frozen()
        return error
    except OSError as error:
        return error
    return None


def _shows_absence(error: OSError) -> bool:
    """Whether the port is free, or some other program has it."""
    is_another = isinstance(error, ssl.SSLError) and not isinstance(error, ssl.SSLEOFError)
    return is_another or isinstance(error, ConnectionRefusedError)


def laid_out_after(earlier: Iterable[Cluster], new: Cluster) -> Cluster:
    """The clock only helps where the folder has gone back, and so has forgotten a move."""
    generation = max([int(time.time()), *(it.layout.generation + 1 for it in earlier)])
    return replace(new, layout=replace(new.layout, id=f"{generation}-{secrets.token_hex(4)}"))


def adopt_log(folder: Path, cluster: Cluster, data: Path | None) -> str:
    """Makes a lone gateway's log here the home. Returns what to tell the operator, if anything has changed."""
    asyncio.run(succession.reopen(folder, cluster))
    news = "" if cluster.log.endpoints else _adopt_file(folder, cluster, data)
    witness.forget(cluster)
    return news


def _adopt_file(folder: Path, cluster: Cluster, data: Path | None) -> str:
    log, mark = home.log_of(folder, cluster, data), marks.mark_in(folder, cluster.log_id, 0)
    with suppress(UsageError):
        home.check_is_newest(folder, cluster, data=data)
        if not (home.has_moved(log, cluster) or home.is_copy(folder, cluster, data and log)):
            return ""
    if asyncio.run(ask_gateways(cluster, [mark]))[0] is not None:
        raise UsageError(f"the run's gateway is serving at {cluster.gateways[0].tree}, so there is nothing to adopt")
    if mark.exists() and not (data or log.exists()):  # The log is on the gateway's disk, and these marks will guard it.
        marks.name_host([mark], marks.host_code(cluster, 0))
        return ""
    take_past_from_home(folder, cluster, data)
    asyncio.run(home.adopt(log, folder, cluster))
    return f"The log's home is now {log.parent}, with {end_of_file(log).head} commands. Use no other copy of it."


def check_none_runs(clusters: Iterable[Cluster]) -> None:
    """For those of other folders."""
    for cluster, index in [(it, index) for it in clusters for index in range(len(it.gateways))]:
        if not _call(cluster, index):
            raise UsageError(
                f"the run's gateway is still running at {cluster.gateways[index].tree}, and would ack commands that "
                "the restored run never sees. End it first. For a copy that runs beside it, use `livesteer branch`"
            )


def check_source_has_ended(backup: Path, gone: Sequence[str]) -> None:
    """For a restore into another folder, which has no secret with which to ask the old gateways or tell them."""
    for address in live_gateways_in(backup):
        host, port = split_address(address)
        if any(same_host(host, it) for it in gone):
            continue
        try:
            socket.create_connection((host, port), ASK_S).close()
        except OSError as error:
            if _shows_absence(error):
                continue
        raise UsageError(
            f"{backup} was taken while the gateway at {address} was running, and that may be still running. It would "
            f"ack commands that the restored run never sees. End it, or if it is gone for good, add --gone {host}. For "
            "a copy that runs beside it, use `livesteer branch`"
        )


async def tell_former_gateways(folder: Path, cluster: Cluster) -> None:
    """For a gateway. It calls each until that has been told, or is known not to run."""

    async def tell(former: Cluster, address: str) -> None:
        while all(address != it.tree for it in cluster.gateways):
            try:
                await calls.call(former, address, tree.Moved(cluster.topology), ASK_S / 2)
                return
            except OSError as error:
                if _shows_absence(error):
                    return
            await asyncio.sleep(calls.CALL_EVERY_S)

    async def tell_all(path: Path) -> None:
        with suppress(OSError, msgspec.DecodeError):
            former = msgspec.json.decode(await asyncio.to_thread(path.read_bytes), type=Cluster)
            if former.run_id == cluster.run_id and former.layout.generation < cluster.layout.generation:
                await asyncio.gather(*(tell(former, it.tree) for it in former.gateways))
                await asyncio.to_thread(path.unlink)

    await asyncio.gather(*map(tell_all, await asyncio.to_thread(list, folder.glob("former-*.json"))))
