"""The supervisor of one etcd member. Run it as `python -m livesteer.log.member FOLDER INDEX`.

Raft assumes that a disk never forgets, and a member can't tell that its own is old. So a restarted disk never
votes. The supervisor *waits*, answering on etcd's client port with how far its disk goes, until one of these holds:

- The others have a quorum. It *joins*: it removes its old identity, and comes back with an empty folder as a
  learner, which is made a voter once it has caught up.
- Every member is waiting, and its disk goes furthest; see founding.py. It *founds* the cluster again from that disk,
  and the others join. This is also how a new run starts.

A disk goes as far as the records that have been read from it, whole. No folder is deleted until a newer one is seen
to hold all that it does.

A running member that has lost its quorum stops, and waits too, once the log can be founded again.
A founder is the only voter at first, so the log is marked closed until there are enough; see membership.py.
"""

from __future__ import annotations

import asyncio
import errno
import logging
import signal
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
import click
import msgspec
from aiohttp import web
from msgspec.structs import replace

from livesteer.log import founding, marks, wal
from livesteer.log.certificates import tls_context
from livesteer.log.etcd_client import connect
from livesteer.log.etcd_process import EtcdProcess, etcd_pid, member_folder, require_etcd
from livesteer.log.founding import STOPPED, MemberReport
from livesteer.log.member_copy import OwnCopy, Reading, Tags, Trials, to_the_end
from livesteer.log.member_disk import Disk
from livesteer.log.membership import ASK_S, ListedMember, Voice
from livesteer.log.opening import marks_in
from livesteer.log.records import Damaged
from livesteer.log.store import cancel
from livesteer.model.cluster import Cluster, load_cluster
from livesteer.model.errors import SteeringError, Unavailable, UsageError

__all__ = ["Member", "etcd_pid", "member_folder", "require_etcd"]

TICK_S = 0.1
CHECK_S = 0.25
QUORUM_LOST_S = 3.0  # several elections
DEFERRALS_MAX = 30  # ticks for which an earlier member, or a learner that doesn't run, may hold up a joiner
AUDIT_S, AUDIT_SHARE = 60.0, 0.02  # a voter reads its own copy this often, and for this share of its time at most
REREAD_S = 10.0
REFUSING_S, SILENT_S = 3.0, 60.0  # after which the third of three voters is taken to be gone
REPORT_PATH = "/livesteer/member"
_BLOCKED = (
    "waits, since too few disks are sound, and those that can't be read may hold acked commands; "
    "mend them, or move their data folders away to do without them"
)

logger = logging.getLogger(__name__)


class Member:
    def __init__(
        self,
        cluster: Cluster,
        index: int,
        folder: str | Path,
        listen: str | None = None,
        run_folder: Path | None = None,
    ) -> None:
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
        self._trials = Trials(cluster, index, self._disk.home)
        self._marks = marks_in(run_folder or Path(folder), cluster)
        self._readings: dict[Path, Reading | None] = {}  # of this life; None for a folder that can't be read
        self._best: Reading | None = None
        self._now = asyncio.get_running_loop().time
        self._said = ""
        self._report = MemberReport("reading")
        self._deferred, self._reread_at = 0, 0.0
        self._witnessed: tuple[Path, int, int] | None = None  # the last life's folder, applied index and partner

    async def start(self) -> None:
        """Returns at once. The member finds the others, and repairs itself, for as long as it runs."""
        self._client = connect(self._cluster)
        self._voices = {url: Voice(self._client, url, self._cluster) for url in self._cluster.log.endpoints}
        self._voice = self._voices[self._url]
        self._copy = OwnCopy(self._voice, self._cluster.run_id)
        self._task = asyncio.create_task(self._supervise())

    async def close(self) -> None:
        if self.state == "voting":
            with suppress(TimeoutError):
                async with asyncio.timeout(ASK_S):
                    await self._remove_the_gone({}, 0.0)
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
        self._readings, self._deferred = {}, 0
        witnessed, self._witnessed = self._witnessed, None
        async with self._waiting():
            members, reports = await self._wait_for_turn(witnessed)
        if members:
            await self._trials.clear()
            await self._join(members)
        else:
            await self._found(1 + max(report.term_seen for report in reports))

    async def _wait_for_turn(
        self, witnessed: tuple[Path, int, int] | None
    ) -> tuple[list[ListedMember], list[MemberReport]]:
        """Until it has become a learner, or is to found the cluster, when the first list is empty."""
        reader, read_at = None, self._now() + QUORUM_LOST_S
        try:
            while True:
                reports = await self._reports()
                # Reading a long log takes a while, and the disk doesn't matter while the others have a quorum.
                if not reader and (self._now() > read_at or any(it.state != "running" for it in reports.values())):
                    reader = asyncio.create_task(self._read_disk(witnessed))
                if reader and reader.done():
                    reader.result()
                everybody = [reports.get(url, self._report) for url in self._cluster.log.endpoints]
                if self._report.partner is not None and founding.must_give_up(everybody, self._index):
                    self._report = everybody[self._index] = replace(self._report, partner=None)
                if founding.founder(everybody) == self._index:
                    return [], everybody
                if founding.is_blocked(everybody):
                    self._say(_BLOCKED)
                    if self._report.disk == "unreadable" and self._now() > self._reread_at:
                        raise Unavailable("it reads its disk again, which may have been mended, or have room by now")
                elif members := await self._join_as_learner(reports):
                    return members, everybody
                if missing := [url for url, other in reports.items() if other.state == "unreachable"]:
                    self._say(
                        f"waits for a quorum of the others, or for all of them; unreachable: {', '.join(missing)}"
                    )
                await asyncio.sleep(TICK_S)
        finally:
            await cancel(reader)

    async def _read_disk(self, witnessed: tuple[Path, int, int] | None) -> None:
        await self._trials.clear()
        folders, best, settled = await to_the_end(self._disk.counted), None, False
        for data in folders:
            if not (reading := await self._read(data)):
                continue
            # An open folder holds all that was acked in older ones, unless its log was founded without them.
            if not best or (await self._is_ahead(reading.tags, best.tags) if settled else reading.rank > best.rank):
                best, reading = reading, best
            if reading:
                await self._trials.discard(reading)
            settled = settled or not all(it.closed for it in self._readings.values() if it)
        self._best, sound = best, {data: reading for data, reading in self._readings.items() if reading}
        for data, reading in sound.items():
            if best and reading is not best and not best.tags.lacks(reading.tags):
                await to_the_end(self._disk.delete, data)
                del self._readings[data]
        self._reread_at, partner = self._now() + REREAD_S, None
        if (
            witnessed
            and best
            and best is sound.get(witnessed[0])
            and best.tail.changed <= witnessed[1] <= best.tail.index
        ):
            partner = witnessed[2]
        self._report = MemberReport(
            "waiting",
            "empty" if not folders else "sound" if folders[0] in sound else "unreadable",
            best.rank if best else self._report.rank,
            max((max(it.tail.term, it.tail.term_seen) for it in sound.values()), default=0),
            partner,
        )

    async def _is_ahead(self, tags: Tags, other: Tags) -> bool:
        """Whether it continues the other by more than the one unacked record that a leader's death may leave."""
        if tags.lacks(other) or len(tags) <= len(other):
            return False
        if not other or len(tags) > len(other) + 1:
            return True
        try:
            found = await asyncio.to_thread(marks.read_marks, self._marks)
        except OSError as error:
            logger.warning("log member %d cannot read the marks: %s", self._index, error)
            return False
        return any(mark.position == len(tags) and tags.joined.endswith(mark.tag) for mark in found.values())

    async def _read(self, data: Path) -> Reading | None:
        if data not in self._readings:
            try:
                self._readings[data] = await self._trials.read(data)
            except (SteeringError, OSError) as error:
                logger.error("log member %d: %s is damaged, or can't be copied and read: %s", self._index, data, error)
                self._readings[data] = None
        return self._readings[data]

    @asynccontextmanager
    async def _waiting(self) -> AsyncIterator[None]:
        """Holds etcd's client port, which also shows that no earlier etcd of this member is alive."""
        self._disk.home.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._report = MemberReport("reading")

        async def answer(request: web.BaseRequest) -> web.Response:
            if request.path == REPORT_PATH:
                response = web.Response(body=msgspec.json.encode(self._report))
            else:
                response = web.Response(status=503, text="this member is waiting for the others")
            response.force_close()  # a connection that is still shaking hands when the wait ends outlives it
            return response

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
            except (aiohttp.ClientError, OSError) as error:
                return MemberReport("unreachable", refuses=getattr(error, "errno", None) == errno.ECONNREFUSED)

        return dict(zip(self._others, await asyncio.gather(*map(ask, self._others)), strict=True))

    async def _join_as_learner(self, reports: dict[str, MemberReport]) -> list[ListedMember]:
        """Tries to become a learner. Returns the new membership if it has."""
        for voice in (self._voices[url] for url, report in reports.items() if report.state == "running"):
            if roll := await voice.roll():
                return [] if self._must_defer(reports, roll.members) else await voice.make_learner(roll, self._peer)
        return []

    def _must_defer(self, reports: dict[str, MemberReport], members: list[ListedMember]) -> bool:
        """Members join one by one: etcd allows one learner, and silently drops a change made during another."""
        place = self._cluster.log
        others = [member.peers[0] for member in members if member.learner and self._peer not in member.peers]
        if any(reports[place.endpoints[place.peers.index(peer)]].state == "running" for peer in others):
            self._deferred = 0
            return True
        self._deferred += 1
        earlier = any(reports[url].state in STOPPED for url in place.endpoints[: self._index])
        return (earlier or bool(others)) and self._deferred <= DEFERRALS_MAX

    async def _join(self, members: list[ListedMember]) -> None:
        self.state = "joining"
        self._say("joins with an empty disk")
        data, peers = await to_the_end(self._disk.fresh), self._cluster.log.peers
        me = next(member.id for member in members if self._peer in member.peers)
        names = [it.id if it.is_placeholder else f"member{peers.index(it.peers[0])}" for it in members]
        listed = ",".join(f"{name}={member.peers[0]}" for name, member in zip(names, members, strict=True))
        options = {"initial-cluster-state": "existing", "initial-cluster": listed}
        async with AsyncExitStack() as life:
            await life.enter_async_context(self._etcd.running(data, options))
            if not await self._serves_with_no_snapshot(data, me):
                await life.aclose()
                await life.enter_async_context(self._etcd.running(data, options))
                await self._until(self._voice.serves, lambda: self._is_listed(me))
            try:
                await self._copy.check()
            except Damaged as error:
                raise Unavailable(f"the copy that the others gave it is damaged: {error}") from error
            self._disk.sync(data)
            await self._until(lambda: self._promote(me), lambda: self._is_listed(me))
            await self._until(self._is_voter, lambda: self._is_listed(me))
            self._disk.trust(data)
            await self._vote(data)

    async def _serves_with_no_snapshot(self, data: Path, me: str) -> bool:
        """Waits until etcd serves, or has installed the leader's snapshot and must be started again.

        The snapshot usually swallows the entry that announces this member, and etcd would wait 5 s or more for it.
        """
        serving = asyncio.create_task(self._until(self._voice.serves, lambda: self._is_listed(me)))
        try:
            while not self._disk.has_snapshot(data):
                if (await asyncio.wait([serving], timeout=TICK_S / 5))[0]:
                    await serving
                    return True
            return False
        finally:
            await cancel(serving)

    async def _is_listed(self, me: str) -> bool:
        rolls = await asyncio.gather(*(self._voices[url].roll() for url in self._others))
        return any(member.id == me for roll in rolls if roll for member in roll.members)

    async def _promote(self, me: str) -> bool:
        for url in self._others:
            if await self._voices[url].call("cluster/member/promote", {"ID": me}) is not None:
                return True
        return await self._is_voter()  # an answer may have been lost

    async def _is_voter(self) -> bool:
        """Whether its own disk holds its promotion. A learner refuses the read."""
        return bool(await self._voice.roll())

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

    async def _found(self, term: int) -> None:
        self.state = "founding"
        best = self._best
        self._say("has the furthest disk, and restarts the log from it" if best else "starts a new log")
        copy = best.copy if best else await self._trials.new_log()
        if not (tail := await to_the_end(wal.read_tail, copy)):
            raise Unavailable(f"{copy} was deleted while this member was waiting")
        wal.commit_all(tail, max(term, tail.term_seen + 1))
        data = await to_the_end(self._disk.adopt, copy)
        await self._trials.clear()
        async with self._etcd.running(data, {}):
            await self._until(self._voice.serves, None)
            await self._vote(data, closed=True)

    async def _vote(self, data: Path, closed: bool = False) -> None:
        """Returns when this member must stop, so that all can compare their disks."""
        self.state = "voting"
        self._say("is a voter")
        healthy, reclaimed, voice = self._now(), "", self._voice
        is_open, is_copied = asyncio.Event(), asyncio.Event()
        chores = [asyncio.create_task(self._audit(is_copied)), asyncio.create_task(self._retire(data, is_open))]
        chores.append(asyncio.create_task(self._watch_the_others()))
        try:
            while True:
                self._etcd.check()
                for chore in filter(asyncio.Task.done, chores):
                    chore.result()
                # An election fails the read that waited for it, just when a second would succeed.
                if roll := await voice.roll() or await voice.roll():
                    healthy, closed = self._now(), roll.closed
                    if any(member.learner for member in roll.members):
                        is_copied.set()
                    if voice.has_enough(roll):
                        others = [it.id for it in roll.members if self._peer not in it.peers]
                        reclaimed = await voice.reclaim_space(others, reclaimed)
                        await voice.open_log(roll) if closed else is_open.set()
                elif await self._has_lost_quorum(data, closed, healthy):
                    self._say("has lost its quorum, and stops to compare disks")
                    return
                await asyncio.sleep(TICK_S if closed else CHECK_S)
        finally:
            await cancel(*chores)

    async def _has_lost_quorum(self, data: Path, closed: bool, healthy: float) -> bool:
        """Whether it has, and the log can be founded again if it stops."""
        self._etcd.check()
        place, reports = self._cluster.log, await self._reports()
        states = [report.state for report in reports.values()]
        hopeless = not (closed or "running" in states) or self._now() > healthy + QUORUM_LOST_S
        if not (hopeless and any(state in STOPPED for state in states)):
            return False
        if "unreachable" not in states and "running" not in states:
            return True
        applied, voters = await self._voice.own_view()
        others = [place.peers.index(it.peers[0]) for it in voters if not (self._peer in it.peers or it.is_placeholder)]
        if len(voters) == 2 and len(others) == 1 and reports[place.endpoints[others[0]]].state in STOPPED:
            self._witnessed = data, applied, others[0]
        return self._witnessed is not None or "unreachable" not in states

    async def _watch_the_others(self) -> None:
        since: dict[str, float] = {}
        while True:
            await asyncio.sleep(ASK_S)
            if len(self._others) == 2:
                await self._remove_the_gone(since, REFUSING_S)
            else:
                await self._voice.remove_a_placeholder()

    async def _remove_the_gone(self, since: dict[str, float], refusing_s: float) -> None:
        """A voter whose etcd has ended must join anew anyway. With it gone, either of the other two is a witness."""
        place = self._cluster.log
        for url, report in (await self._reports()).items() if len(self._others) == 2 else ():
            if report.state != "unreachable":
                since.pop(url, None)
                continue
            first = since.setdefault(url, self._now())
            if self._now() - first < (refusing_s if report.refuses else SILENT_S):
                continue
            peer = place.peers[place.endpoints.index(url)]
            if roll := await self._voice.roll():
                for member in (it for it in roll.members if peer in it.peers and not it.learner):
                    if await self._voice.remove(roll, member) and await self._voice.commits():
                        logger.info("log member %d has removed the absent %s from the voters", self._index, url)

    async def _audit(self, is_copied: asyncio.Event) -> None:
        """Raises if its own copy has gone bad, which etcd would hand on to every member that joins."""
        took_s = 0.0
        while True:
            with suppress(TimeoutError):
                await asyncio.wait_for(is_copied.wait(), max(AUDIT_S, took_s / AUDIT_SHARE))
            began = self._now()
            try:
                await self._copy.check()
            except Damaged as error:
                raise Unavailable(f"its disk is damaged: {error}") from error
            except Unavailable as error:
                logger.debug("log member %d could not read its own copy: %s", self._index, error)
            took_s = self._now() - began
            await asyncio.sleep(max(took_s, QUORUM_LOST_S))
            is_copied.clear()

    async def _retire(self, current: Path, is_open: asyncio.Event) -> None:
        """Deletes the older folders whose records are all in `current`, and sets aside those that differ."""
        await is_open.wait()
        while old := [data for data in await to_the_end(self._disk.counted) if data != current]:
            try:
                readings = []
                for data in old:
                    readings.append(await self._read(data))
                    await self._trials.clear()
                tags = await self._copy.check()
                if all([await self._retire_one(*each, tags) for each in zip(old, readings, strict=True)]):
                    return
            except (SteeringError, OSError) as error:
                logger.debug("log member %d could not retire its older folders: %s", self._index, error)
            await asyncio.sleep(QUORUM_LOST_S)

    async def _retire_one(self, data: Path, reading: Reading | None, tags: Tags) -> bool:
        if reading and await self._is_ahead(reading.tags, tags):
            self._say(
                f"has {len(reading.tags)} records in {data}, and the log that it joined only {len(tags)}; "
                "stop all members and start them again, to go back to that folder"
            )
            return False
        if reading and not tags.lacks(reading.tags):
            await to_the_end(self._disk.delete, data)
        elif reading and tags.lacks(reading.tags) == 1:
            await to_the_end(self._disk.set_aside, data, "last-unacked")
        else:
            why = f"has {len(reading.tags)} records, and the log lacks some" if reading else "can't be read"
            kept = await to_the_end(self._disk.set_aside, data)
            logger.error("log member %d: an earlier copy of the log %s; it is kept in %s", self._index, why, kept)
        return True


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
