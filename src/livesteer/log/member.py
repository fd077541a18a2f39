"""The supervisor of one etcd member. Run it as `python -m livesteer.log.member FOLDER INDEX`.

Raft assumes that a disk never forgets, and a member can't tell that its own is old. So a restarted disk never
votes. The supervisor *waits*, answering on etcd's client port with how far its disk goes, until one of these holds:

- The others have a quorum. It *joins*: it removes its old identity, and comes back with an empty folder as a
  learner, which is made a voter once it has caught up.
- Every member is waiting, and its disk goes furthest. It *founds* the cluster again from that disk, and the others
  join. This is also how a new run starts. An acked record was on a majority of the disks, so the furthest of all
  holds it unless all of those went back. The furthest of only some might not, which is why it takes every member.

A running member that has lost its quorum stops, and waits too, once all the others are there and one is waiting.
A founder is the only voter at first, so the log is marked closed until there is a second.
"""

from __future__ import annotations

import asyncio
import logging
import re
import signal
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Container
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path
from typing import Any, Literal
from urllib.parse import urlsplit

import aiohttp
import click
import msgspec
from aiohttp import web
from msgspec import Struct

from livesteer.log import wal
from livesteer.log.certificates import tls_context
from livesteer.log.etcd import closed_key
from livesteer.log.etcd_client import NoSpace, connect
from livesteer.log.etcd_process import LOOPBACK, Disk, EtcdProcess, etcd_pid, member_folder, require_etcd
from livesteer.log.store import cancel
from livesteer.model.cluster import Cluster, load_cluster
from livesteer.model.errors import SteeringError, Unavailable, UsageError

__all__ = ["Member", "etcd_pid", "member_folder", "require_etcd"]

TICK_S = 0.1
CHECK_S = 0.25
ASK_S = 1.0  # for an answer that needs no disk
CHANGE_S = 3.0  # for a change to the membership
RECLAIM_S = 600.0  # for compacting or defragmenting a full log
QUORUM_LOST_S = 3.0  # several elections
DEFERRALS_MAX = 30  # ticks for which an earlier member, or a learner that doesn't run, may hold up a joiner
REPORT_PATH = "/livesteer/member"

logger = logging.getLogger(__name__)


class MemberReport(Struct, frozen=True):
    state: Literal["waiting", "running", "unreachable"]
    term: int = 0  # of the last entry on its disk
    index: int = 0
    term_seen: int = 0


class ListedMember(Struct, rename={"id": "ID", "peers": "peerURLs", "learner": "isLearner"}):
    """A member, as the cluster lists it."""

    id: str
    peers: list[str] = []
    learner: bool = False


class _MemberList(Struct):
    members: list[ListedMember] = []


class Member:
    def __init__(self, cluster: Cluster, index: int, folder: str | Path, listen: str | None = None) -> None:
        place = cluster.log
        if len(place.peers) < 3 or len(place.peers) != len(place.endpoints):
            raise UsageError("the run's own etcd needs three or more `endpoints` and as many `peers` in cluster.json")
        if not all(url.startswith("https://") and urlsplit(url).port for url in place.endpoints + place.peers):
            raise UsageError("the `endpoints` and `peers` of the run's own etcd must be https://HOST:PORT")
        if not 0 <= index < len(place.peers):
            raise UsageError(f"there is no log member {index}: they are numbered 0 to {len(place.peers) - 1}")
        self.state = "waiting"  # or founding, joining, voting
        self._cluster, self._index, self._listen = cluster, index, listen
        self._url, self._peer = place.endpoints[index], place.peers[index]
        self._others = [url for url in place.endpoints if url != self._url]
        self._disk = Disk(member_folder(cluster, folder, index))
        self._etcd = EtcdProcess(cluster, index, self._disk.home, listen)
        self._now = asyncio.get_running_loop().time
        self._said = ""
        self._report = MemberReport("unreachable")
        self._deferred = 0

    async def start(self) -> None:
        """Returns at once. The member finds the others, and repairs itself, for as long as it runs."""
        self._client = connect(self._cluster)
        self._task = asyncio.create_task(self._supervise())

    async def close(self) -> None:
        await cancel(self._task)
        await self._client.close()

    async def _supervise(self) -> None:
        pause_s = 0.0
        while True:
            try:
                await self._live()
            except Exception as error:
                expected = isinstance(error, SteeringError | OSError)
                logger.warning("log member %d starts over: %s", self._index, error, exc_info=not expected)
            pause_s = 0.0 if self.state == "voting" else min(2 * pause_s + TICK_S, 2.0)
            self.state = "waiting"
            await asyncio.sleep(pause_s)

    def _say(self, news: str) -> None:
        if news != self._said:
            logger.info("log member %d %s", self._index, news)
        self._said = news

    async def _live(self) -> None:
        """One life of the etcd process."""
        async with self._waiting():
            best, unread, read_at, self._deferred = None, True, self._now() + QUORUM_LOST_S, 0
            while True:
                reports = await self._reports()
                # Reading a long log takes seconds, and the disk doesn't matter while the others have a quorum.
                if unread and (self._now() > read_at or any(other.state != "running" for other in reports.values())):
                    best, unread = await self._read_disk(), False
                elif all(other.state == "waiting" for other in (self._report, *reports.values())):
                    reports[self._url] = self._report
                    furthest = max(self._cluster.log.endpoints, key=lambda url: (reports[url].term, reports[url].index))
                    if furthest == self._url:
                        members = None
                        break
                elif members := await self._join_as_learner(reports):
                    break
                if missing := [url for url, other in reports.items() if other.state == "unreachable"]:
                    self._say(
                        f"waits for a quorum of the others, or for all of them; unreachable: {', '.join(missing)}"
                    )
                await asyncio.sleep(TICK_S)
        if not members:
            return await self._found(best, 1 + max(max(other.term, other.term_seen) for other in reports.values()))
        if sum(not member.learner for member in members) >= 2:  # they committed this member, so they hold all before it
            await asyncio.to_thread(self._disk.keep_only, None)
        elif unread:
            await self._read_disk()  # which keeps a folder that may have voted
        await self._join(members)

    async def _read_disk(self) -> tuple[Path, wal.Tail] | None:
        try:
            best = await asyncio.to_thread(self._disk.best)
        except wal.UnknownFormat as error:  # it may be the furthest disk, so only a quorum of the others can go on
            logger.error("log member %d: %s; move its data folder away to do without it", self._index, error)
            return None
        self._report = MemberReport("waiting", *((best[1].term, best[1].index, best[1].term_seen) if best else ()))
        return best

    @asynccontextmanager
    async def _waiting(self) -> AsyncIterator[None]:
        """Holds etcd's client port, which also shows that no earlier etcd of this member is alive."""
        self._disk.home.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._report = MemberReport("unreachable")  # until its disk has been read

        async def answer(request: web.BaseRequest) -> web.Response:
            if request.path == REPORT_PATH:
                return web.Response(body=msgspec.json.encode(self._report), headers={"Connection": "close"})
            return web.Response(status=503, text="this member is waiting for the others")

        runner = web.ServerRunner(web.Server(answer, access_log=None), shutdown_timeout=TICK_S)
        await runner.setup()
        try:
            url, tls = urlsplit(self._url), tls_context(self._cluster, self._etcd.hosts, server=True)
            await web.TCPSite(runner, self._listen or url.hostname, url.port, ssl_context=tls).start()
            yield
        finally:
            await runner.cleanup()

    async def _reports(self) -> dict[str, MemberReport]:
        async def ask(url: str) -> MemberReport:
            try:
                async with asyncio.timeout(ASK_S), self._client.session.get(url + REPORT_PATH) as response:
                    if response.status != 200:  # etcd itself, which has no such page
                        return MemberReport("running")
                    return msgspec.json.decode(await response.read(), type=MemberReport)
            except (aiohttp.ClientError, OSError):
                return MemberReport("unreachable")

        return dict(zip(self._others, await asyncio.gather(*map(ask, self._others)), strict=True))

    async def _call(self, url: str, method: str, request: Any, timeout_s: float = ASK_S) -> bytes | None:
        """None if it failed, or may have."""
        try:
            async with asyncio.timeout(timeout_s):
                return await self._client.call_one(url, method, msgspec.json.encode(request))
        except (SteeringError, TimeoutError) as error:
            logger.debug("log member %d: %s: %r", self._index, method, error)
            return None

    async def _list_members(self, url: str) -> list[ListedMember]:
        """The membership, if the member at `url` is part of a quorum. The read brings it up to date first."""
        if await self._call(url, "kv/range", {"key": closed_key(self._cluster.run_id)}) is None:
            return []
        return _decode_members(await self._call(url, "cluster/member/list", {}))

    async def _join_as_learner(self, reports: dict[str, MemberReport]) -> list[ListedMember]:
        """Tries to become a learner. Returns the new membership if it has."""
        for url in (url for url, report in reports.items() if report.state == "running"):
            if not (members := await self._list_members(url)):
                continue
            if self._must_defer(reports, members):
                return []
            voters = [member for member in members if not member.learner and self._peer not in member.peers]
            for member in members:
                if member.learner or (self._peer in member.peers and len(voters) >= 2):
                    await self._call(url, "cluster/member/remove", {"ID": member.id}, CHANGE_S)
            request = {"peerURLs": [self._peer], "isLearner": True}
            return _decode_members(await self._call(url, "cluster/member/add", request, CHANGE_S))
        return []

    def _must_defer(self, reports: dict[str, MemberReport], members: list[ListedMember]) -> bool:
        """Members join one by one: etcd allows one learner, and silently drops a change made during another."""
        place = self._cluster.log
        others = [member.peers[0] for member in members if member.learner and self._peer not in member.peers]
        if any(reports[place.endpoints[place.peers.index(peer)]].state == "running" for peer in others):
            self._deferred = 0
            return True
        self._deferred += 1
        earlier = any(reports[url].state == "waiting" for url in place.endpoints[: self._index])
        return (earlier or bool(others)) and self._deferred <= DEFERRALS_MAX

    async def _join(self, members: list[ListedMember]) -> None:
        self.state = "joining"
        self._say("joins with an empty disk")
        data, peers = self._disk.fresh(), self._cluster.log.peers
        me = next(member.id for member in members if self._peer in member.peers)
        listed = ",".join(f"member{peers.index(member.peers[0])}={member.peers[0]}" for member in members)
        options = {"initial-cluster-state": "existing", "initial-cluster": listed}
        async with AsyncExitStack() as life:
            await life.enter_async_context(self._etcd.running(data, options))
            if not await self._serves_with_no_snapshot(data, me):
                await life.aclose()
                await life.enter_async_context(self._etcd.running(data, options))
                await self._until(lambda: self._serves(self._url), lambda: self._is_listed(me))
            self._disk.sync(data)
            await self._until(lambda: self._promote(me), lambda: self._is_listed(me))
            await self._until(self._is_voter, lambda: self._is_listed(me))
            self._disk.trust(data)
            await asyncio.to_thread(self._disk.keep_only, data)
            await self._vote()

    async def _serves_with_no_snapshot(self, data: Path, me: str) -> bool:
        """Waits until etcd serves, or has installed the leader's snapshot and must be started again.

        The snapshot usually swallows the entry that announces this member, and etcd would wait 5 s or more for it.
        """
        serving = asyncio.create_task(self._until(lambda: self._serves(self._url), lambda: self._is_listed(me)))
        try:
            while not self._disk.has_snapshot(data):
                if (await asyncio.wait([serving], timeout=TICK_S / 5))[0]:
                    await serving
                    return True
            return False
        finally:
            await cancel(serving)

    async def _serves(self, url: str) -> bool:
        """etcd answers only once it has applied the entry that announces it, so it has all that came before."""
        return await self._call(url, "maintenance/status", {}) is not None

    async def _is_listed(self, me: str) -> bool:
        lists = await asyncio.gather(*map(self._list_members, self._others))
        return any(member.id == me for members in lists for member in members)

    async def _promote(self, me: str) -> bool:
        for url in self._others:
            if await self._call(url, "cluster/member/promote", {"ID": me}) is not None:
                return True
        return await self._is_voter()  # an answer may have been lost

    async def _is_voter(self) -> bool:
        """Whether its own disk holds its promotion. A learner refuses the read."""
        return bool(await self._list_members(self._url))

    async def _until(self, done: Callable[[], Awaitable[bool]], hopeful: Callable[[], Awaitable[bool]] | None) -> None:
        """Waits however long a large log takes, but only while etcd runs and there is reason to."""
        checked = self._now()
        while not await done():
            self._etcd.check()
            if hopeful and self._now() > checked + QUORUM_LOST_S:
                if not await hopeful():
                    raise Unavailable("the others lost their quorum while this member was catching up")
                checked = self._now()
            await asyncio.sleep(TICK_S / 2)

    async def _found(self, best: tuple[Path, wal.Tail] | None, term: int) -> None:
        self.state = "founding"
        self._say("has the furthest disk, and restarts the log from it" if best else "starts a new log")
        if best:
            data, tail = best
            if await asyncio.to_thread(wal.read_tail, data) != tail:
                raise Unavailable(f"{data} changed while this member was waiting")
            wal.commit_all(tail, term)
        else:
            data = self._disk.fresh()
        with socket.create_server((LOOPBACK, 0)) as probe:
            private = f"https://{LOOPBACK}:{probe.getsockname()[1]}"
        async with self._etcd.running(data, {"force-new-cluster": "true"} if best else {}, private):
            await self._until(lambda: self._close_log(private), None)
        if not await asyncio.to_thread(wal.read_tail, data):
            raise wal.UnknownFormat(data)
        self._disk.trust(data)
        async with self._etcd.running(data, {}):
            await self._until(lambda: self._serves(self._url), None)
            await self._vote(closed=True)

    async def _close_log(self, url: str) -> bool:
        """A log that is still at its quota after tidying takes no writes, and so is closed already."""
        request = msgspec.json.encode({"key": closed_key(self._cluster.run_id), "value": b"1"})
        for reclaimed in (False, True):
            try:
                async with asyncio.timeout(CHANGE_S):
                    return bool(await self._client.call_one(url, "kv/put", request))
            except NoSpace:
                if not reclaimed:
                    await self._reclaim_space(url)
            except (SteeringError, TimeoutError):
                return False
        logger.error("the log is at etcd's quota: it can be read and exported, but takes no more commands")
        return True

    async def _reclaim_space(self, url: str, others: Container[str] = ()) -> bool:
        """Whether there was an alarm for this member to deal with. Those of `others`, by id, are left to them."""
        status = msgspec.json.decode(await self._call(url, "maintenance/status", {}) or b"{}")
        alarms = re.findall(r"memberID:(\d+) +alarm:NOSPACE", " ".join(status.get("errors", ())))
        if not (alarms := [member for member in alarms if member not in others]):
            return False
        await self._call(url, "kv/compaction", {"revision": status["header"]["revision"], "physical": True}, RECLAIM_S)
        await self._call(url, "maintenance/defragment", {}, RECLAIM_S)
        for member in alarms:
            request = {"action": "DEACTIVATE", "memberID": member, "alarm": "NOSPACE"}
            await self._call(url, "maintenance/alarm", request, CHANGE_S)
        return True

    async def _vote(self, closed: bool = False) -> None:
        """Returns when this member must stop, so that all can compare their disks."""
        self.state = "voting"
        self._say("is a voter")
        healthy, reclaimed = self._now(), False
        while True:
            self._etcd.check()
            # An election fails the read that waited for it, just when a second would succeed.
            if members := await self._list_members(self._url) or await self._list_members(self._url):
                healthy = self._now()
                shared = sum(not member.learner for member in members) >= 2
                if shared and not reclaimed:  # once a life: a member that has just joined holds all old revisions
                    reclaimed = await self._reclaim_space(
                        self._url, [it.id for it in members if self._peer not in it.peers]
                    )
                if shared and closed:
                    request = {"key": closed_key(self._cluster.run_id)}
                    closed = await self._call(self._url, "kv/deleterange", request) is None
            else:
                self._etcd.check()
                states = [report.state for report in (await self._reports()).values()]
                hopeless = not (closed or "running" in states) or self._now() > healthy + QUORUM_LOST_S
                if hopeless and "waiting" in states and "unreachable" not in states:
                    self._say("has lost its quorum, and stops to compare disks")
                    return
            await asyncio.sleep(TICK_S if closed else CHECK_S)


def _decode_members(answer: bytes | None) -> list[ListedMember]:
    return msgspec.json.decode(answer, type=_MemberList).members if answer else []


async def _serve(folder: Path, index: int, listen: str | None) -> None:
    member, stop = Member(load_cluster(folder), index, folder, listen), asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    await member.start()
    await stop.wait()
    await member.close()


@click.command()
@click.argument("folder", type=click.Path(path_type=Path))
@click.argument("index", type=int)
@click.option("--listen", metavar="HOST", help="Bind this host instead of the one in cluster.json.")
@click.option("--verbose", is_flag=True, help="Show etcd's own warnings too.")
def main(folder: Path, index: int, listen: str | None, verbose: bool) -> None:
    """Run member INDEX of the log of the run in FOLDER."""
    logging.basicConfig(level=logging.DEBUG if verbose else logging.INFO, format="%(asctime)s %(message)s")
    try:
        asyncio.run(_serve(folder, index, listen))
    except UsageError as error:
        raise click.ClickException(str(error)) from error


if __name__ == "__main__":
    main()
