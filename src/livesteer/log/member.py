"""The supervisor of one etcd member. Run it as `python -m livesteer.log.member FOLDER INDEX`.

Raft assumes that a disk never forgets, and a member can't tell that its own is old. So a restarted disk never
votes. The supervisor *waits*, answering on etcd's client port with how far its disk goes, until one of these holds:

- The others have a quorum. It *joins*: it removes its old identity, and comes back with an empty folder as a
  learner, which is made a voter once it has caught up.
- Every member is waiting, and its disk goes furthest; see founding.py. It *founds* the cluster again from that disk,
  and the others join. This is also how a new run starts.
- It was one of only two voters, and has another member's word that it founds alone; see founding.py again.
- It and another of three were stopped in good order, their disks are as they left them, and its own goes further.

A disk goes as far as the records that have been read from it, whole. No folder is deleted until a newer one is seen
to hold all that it does.

A running member that has lost its quorum stops, and waits too, once the log can be founded again.
A founder is the only voter at first, so the log is marked closed until there are enough; see membership.py.
"""

from __future__ import annotations

import asyncio
import logging
import secrets
import shutil
import signal
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit
from weakref import WeakSet

import click
import msgspec
from aiohttp import web
from msgspec.structs import replace

from livesteer.log import founding, wal
from livesteer.log.certificates import tls_context
from livesteer.log.etcd_client import connect
from livesteer.log.etcd_process import EtcdProcess, member_folder
from livesteer.log.founding import STOPPED, MemberReport, Sighting
from livesteer.log.member_copy import OwnCopy, Reading, Tags, Trials, to_the_end
from livesteer.log.member_disk import Disk
from livesteer.log.member_marks import SharedMarks, seal_of
from livesteer.log.membership import ASK_S, ListedMember, Roll, Voice
from livesteer.log.others import RELAY_PATH, REPORT_PATH, Others, report_of
from livesteer.log.places import Places
from livesteer.log.records import Damaged
from livesteer.log.store import cancel
from livesteer.model.cluster import Cluster, load_cluster
from livesteer.model.errors import SteeringError, Unavailable, UsageError
from livesteer.wire.secure import host_to_bind

TICK_S = 0.1
CHECK_S = 0.25
QUORUM_LOST_S = 3.0  # several elections
DEFERRALS_MAX = 30  # ticks for which each earlier member, or a learner that doesn't run, may hold up a joiner
AUDIT_S, AUDIT_SHARE = 60.0, 0.02  # a voter reads its own copy this often, and for this share of its time at most
REREAD_S = 10.0
FINISH_S = 8.0  # for a witness that is asked to end; a role has 10 s
RENOTE_S = 2.0  # a note counts only while etcd's last two journal files, of 64 MB each, reach back to it
FULL_BYTES = 128 << 20  # etcd can't start without room for two journal files.
_BLOCKED = (
    "waits, since too few disks are sound, and those that can't be read may hold acked commands; "
    "mend them, or move their data folders away to do without them"
)

logger = logging.getLogger(__name__)


class Member:
    """Starts and restarts one etcd process. Its `state` is waiting, founding, joining or voting."""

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
        self._disk = Disk(member_folder(cluster, folder, index))
        self._etcd = EtcdProcess(cluster, index, self._disk.home, listen)
        self._trials = Trials(cluster, index, self._disk.home)
        self._marks = SharedMarks(run_folder or Path(folder), cluster)
        self._readings: dict[Path, Reading | None] = {}  # of this life; None for a folder that can't be read
        self._best: Reading | None = None
        self._now = asyncio.get_running_loop().time
        self._said = ""
        self._round_ticks = len(place.peers) - 2  # All ask all while they wait, and each question is a handshake.
        self._report = MemberReport("reading")
        self._deferred, self._reread_at = 0, 0.0
        self._witnessed: Sighting | None = None  # as the last life ended
        self._noted: Sighting | None = None  # what this life has put on the disk
        self._resting: Sighting | None = None  # as one of three voters, just before it stopped its etcd
        self._learner: tuple[str, ...] = ()  # its id in the last life, if it joined
        self._data = self._disk.home  # the folder that votes

    async def start(self) -> None:
        """Returns at once. The member finds the others, and repairs itself, for as long as it runs."""
        self._client = connect(self._cluster)
        self._voice = Voice(self._client, self._url, self._cluster)
        self._others = Others(self._client.session, self._cluster, self._index, self._voice)
        self._copy = OwnCopy(self._voice, self._cluster)
        self._task = asyncio.create_task(self._supervise())

    async def close(self) -> None:
        """A witness first reopens the log. Once it has begun to, no disk shows that two members are enough."""
        deadline = self._now() + FINISH_S
        while self._report.partner is not None and self._now() < deadline:
            await asyncio.sleep(TICK_S)
        if self.state == "voting":
            with suppress(TimeoutError, Unavailable):
                async with asyncio.timeout(ASK_S):
                    self._resting = await self._sight_three()
                    await self._others.remove_the_gone(0.0)
                    if await self._sight():
                        self._resting = None
        await cancel(self._task)
        await self._others.close()
        await self._rest()
        await self._client.close()

    async def _rest(self) -> None:
        """Once its etcd has ended."""
        seen, self._resting = self._resting, None
        if seen and seen.folder == self._data.name:
            with suppress(OSError):
                await to_the_end(self._disk.note_pair, seen)
                await self._marks.leave_seal(self._index, await to_the_end(seal_of, self._data))

    async def _forget_pair(self) -> None:
        await to_the_end(self._disk.forget_pair)
        if founding.has_rested(self._report):
            await self._marks.break_seal(self._index)

    async def _supervise(self) -> None:
        pause_s = 0.0
        self._disk.places().update(self._cluster)
        while not self._is_replaced:
            try:
                await self._live()
                await self._rest()
            except Exception as error:
                expected = isinstance(error, SteeringError | OSError)
                logger.warning("log member %d starts over: %s", self._index, error, exc_info=not expected)
            pause_s = 0.0 if self.state == "voting" else min(2 * pause_s + TICK_S, 2.0)
            self.state = "waiting"
            await asyncio.sleep(pause_s)
        self._say(f"has been replaced by {self._cluster.log.endpoints[self._index]}, and takes no more part")

    @property
    def _is_replaced(self) -> bool:
        return self._cluster.log.peers[self._index] != self._peer

    @property
    def _voices(self) -> list[Voice]:
        return [Voice(self._client, url, self._cluster) for url in self._cluster.log.endpoints]

    def _learn(self, places: Places) -> None:
        if places.update(self._cluster):
            with suppress(OSError):  # the others will tell it again
                self._disk.note_places(places)
        if self._is_replaced:
            raise Unavailable("another member has its place")

    async def _reports(self) -> dict[int, MemberReport]:
        """From the newest addresses that any of the others knows."""
        while True:
            asked, reports = self._cluster.log.version, await self._others.reports()
            for report in reports.values():
                self._learn(report.places)
            if asked == self._cluster.log.version:
                return reports

    def _say(self, news: str) -> None:
        if news != self._said:
            logger.info("log member %d %s", self._index, news)
        self._said = news

    async def _live(self) -> None:
        """One life of the etcd process."""
        self._readings, self._deferred = {}, 0
        witnessed, self._witnessed, self._noted = self._witnessed, None, None
        self._report, self._learner = MemberReport("reading", names=(secrets.token_hex(8), *self._learner)), ()
        async with self._waiting():
            members, reports = await self._wait_for_turn(witnessed)
            if members:  # making room may be slow, and a learner whose port refuses is taken to be gone
                await self._forget_pair()
                self._report = MemberReport("running")
                await self._trials.clear()
                data = await to_the_end(self._disk.fresh)
        if members:
            await self._join(members, data)
        else:
            await self._forget_pair()
            await self._found(reports)

    async def _wait_for_turn(self, witnessed: Sighting | None) -> tuple[list[ListedMember], list[MemberReport]]:
        """Until it has become a learner, or is to found the cluster, when the first list is empty."""
        reader, began = None, self._now()
        try:
            while True:
                reports = await self._reports()
                endpoints, waited_s = self._cluster.log.endpoints, self._now() - began
                # Reading a long log takes a while, and the disk doesn't matter while the others have a quorum.
                if not reader and (waited_s > QUORUM_LOST_S or any(it.state != "running" for it in reports.values())):
                    reader = asyncio.create_task(self._read_disk(witnessed))
                if reader and reader.done():
                    reader.result()
                for index, report in reports.items():
                    if founding.has_rested(report) and not await self._marks.seal(index):
                        reports[index] = replace(report, pair="unshared")
                everybody = [reports.get(index, self._report) for index in range(len(endpoints))]
                everybody[self._index] = founding.reconsider(everybody, self._index)
                if self._report.pair and not everybody[self._index].pair:
                    await self._forget_pair()
                self._report = everybody[self._index]
                if await self._is_to_found(everybody):
                    return [], everybody
                if founding.is_blocked(everybody):
                    self._say(_BLOCKED)
                    if self._report.disk == "unreadable" and self._now() > self._reread_at:
                        raise Unavailable("it reads its disk again, which may have been mended, or have room by now")
                elif members := await self._join_as_learner(reports):
                    return members, everybody
                if missing := [endpoints[at] for at, other in reports.items() if other.state == "unreachable"]:
                    self._say(
                        f"waits for a quorum of the others, or for all of them; unreachable: {', '.join(missing)}"
                    )
                await asyncio.sleep(TICK_S * self._round_ticks)
        finally:
            await cancel(reader)

    async def _is_to_found(self, reports: list[MemberReport]) -> bool:
        """While a member is absent, a disk that lacks a marked record is known to be too short."""
        if founding.founder(reports) != self._index:
            return False
        tags, is_absent = self._best.tags if self._best else Tags(), any(it.state == "unreachable" for it in reports)
        return not is_absent or all(map(tags.holds, await self._marks.read() or ()))

    async def _read_disk(self, witnessed: Sighting | None) -> None:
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
        self._reread_at = self._now() + REREAD_S

        def holds(seen: Sighting | None) -> Sighting | None:
            """An older folder with the same records is the best, if the newest's log had yet to open."""
            if not (seen and best and folders[0].name == seen.folder and (newest := sound.get(folders[0]))):
                return None
            is_last = newest.tail.changed <= seen.applied <= newest.tail.index
            return seen if is_last and not best.tags.lacks(newest.tags) else None

        witnessed, noted = holds(witnessed), holds(await to_the_end(self._disk.pair))
        if noted and noted.partner is None:
            noted = noted if await self._marks.seal(self._index) == await to_the_end(seal_of, folders[0]) else None
        if not noted:
            with suppress(OSError):  # a disk that can't be changed counts as one that has failed
                await to_the_end(self._disk.forget_pair)
        self._report = replace(
            self._report,
            state="waiting",
            disk="empty" if not folders else "sound" if folders[0] in sound else "unreadable",
            rank=best.rank if best else self._report.rank,
            term_seen=max((max(it.tail.term, it.tail.term_seen) for it in sound.values()), default=0),
            partner=witnessed.partner if witnessed else None,
            arbiter=witnessed.arbiter if witnessed else "",
            pair=noted.pair if noted else "",
        )

    async def _is_ahead(self, tags: Tags, other: Tags) -> bool:
        """Whether it continues the other by more than the one unacked record that a leader's death may leave."""
        if tags.lacks(other) or len(tags) <= len(other):
            return False
        if not other or len(tags) > len(other) + 1:
            return True
        return any(mark.position == len(tags) and tags.holds(mark) for mark in await self._marks.read() or ())

    async def _read(self, data: Path) -> Reading | None:
        if data not in self._readings:
            try:
                self._readings[data] = await self._trials.read(data)
            except (SteeringError, OSError) as error:
                logger.error("log member %d: %s is damaged, or can't be copied and read: %s", self._index, data, error)
                self._readings[data] = None
        return self._readings[data]

    def _why_waiting(self) -> str:
        """Gateways put this in the status."""
        with suppress(OSError):
            if (free := shutil.disk_usage(self._disk.home).free) < FULL_BYTES:
                return f"its disk is full, with {free >> 20} MiB free in {self._disk.home}"
        return "this member is waiting for the others"

    @asynccontextmanager
    async def _waiting(self) -> AsyncIterator[None]:
        """Holds etcd's client port, which also shows that no earlier etcd of this member is alive."""
        self._disk.home.mkdir(mode=0o700, parents=True, exist_ok=True)
        relays: WeakSet[asyncio.Task[MemberReport]] = WeakSet()

        async def answer(request: web.BaseRequest) -> web.Response:
            if request.path in (REPORT_PATH, RELAY_PATH):
                with suppress(Unavailable):
                    self._learn(msgspec.json.decode(await request.read(), type=Places))
                report = self._report
                places = Places.of(self._cluster)
                if request.path == RELAY_PATH:
                    asking = report_of(self._client.session, self._cluster, int(request.query["to"]))
                    relays.add(relay := asyncio.create_task(asking))
                    report = await relay
                    places = max(places, report.places, key=lambda it: it.version)
                response = web.Response(body=msgspec.json.encode(replace(report, places=places)))
            else:
                response = web.Response(status=503, text=await asyncio.to_thread(self._why_waiting))
            response.force_close()  # a connection that is still shaking hands when the wait ends outlives it
            return response

        runner = web.ServerRunner(web.Server(answer, access_log=None), shutdown_timeout=TICK_S)
        await runner.setup()
        try:
            url, tls = urlsplit(self._url), tls_context(self._cluster, self._etcd.hosts, server=True)
            await web.TCPSite(
                runner, host_to_bind(self._listen or url.hostname or ""), url.port, ssl_context=tls
            ).start()
            yield
        finally:
            for relay in relays:  # aiohttp prints a traceback if one ends just as its wait for them does.
                relay.cancel()
            await runner.cleanup()

    async def _join_as_learner(self, reports: dict[int, MemberReport]) -> list[ListedMember]:
        """Tries to become a learner. Returns the new membership if it has."""
        for voice in (self._voices[index] for index, report in reports.items() if report.state == "running"):
            if roll := await voice.roll():
                self._learn(roll.places)
                defers = self._must_defer(reports, roll.members) or await self._would_block(reports, voice, roll)
                return [] if defers else await voice.make_learner(roll, self._peer)
        return []

    async def _would_block(self, reports: dict[int, MemberReport], voice: Voice, roll: Roll) -> bool:
        """A learner that can't reach the leader never catches up, and keeps the one place from all who wait."""
        if not any(it.state in STOPPED for it in reports.values()):
            return False
        leader = msgspec.json.decode(await voice.call("maintenance/status", {}) or b"{}").get("leader")
        slots = self._slots_of_others([it for it in roll.members if it.id == leader])
        return bool(slots) and not await self._voices[slots[0]].serves()

    def _must_defer(self, reports: dict[int, MemberReport], members: list[ListedMember]) -> bool:
        """Members join one by one: etcd allows one learner, and silently drops a change made during another."""
        others = self._slots_of_others([it for it in members if it.learner])
        if any(reports[index].state == "running" for index in others):
            self._deferred = 0
            return True
        self._deferred += self._round_ticks
        earlier = sum(reports[index].state in STOPPED for index in range(self._index))
        return bool(earlier or others) and self._deferred <= DEFERRALS_MAX * max(earlier, 1)

    def _slots_of_others(self, members: list[ListedMember]) -> list[int]:
        listed = {it.peers[0] for it in members}
        return [index for index in self._others.indices if self._cluster.log.peers[index] in listed]

    async def _join(self, members: list[ListedMember], data: Path) -> None:
        self.state = "joining"
        self._say("joins with an empty disk")
        me = next(member.id for member in members if self._peer in member.peers)
        self._learner = (me,)
        names = [self._etcd.name if it.id == me else it.id for it in members]
        listed = ",".join(f"{name}={member.peers[0]}" for name, member in zip(names, members, strict=True))
        options = {"initial-cluster-state": "existing", "initial-cluster": listed}
        async with AsyncExitStack() as life:
            await life.enter_async_context(self._etcd.running(data, options))
            if not await self._serves_with_no_snapshot(data, me):
                await life.aclose()
                await life.enter_async_context(self._etcd.running(data, options))
                await self._until(self._voice.serves, lambda: self._is_listed(me))
            try:
                if not await self._copy.is_closed():  # Its founder has only just read a closed log whole.
                    await self._copy.check(data)
            except Damaged as error:
                raise Unavailable(f"the copy that the others gave it is damaged: {error}") from error
            self._disk.sync(data)
            try:
                await self._until(lambda: self._promote(me), lambda: self._is_listed(me))
                await self._until(self._is_voter, lambda: self._is_listed(me))
            except Unavailable:  # if it was made a voter just before, it may be a witness
                if not any(it.id == me and not it.learner for it in (await self._voice.own_view())[1]):
                    raise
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
        rolls = await asyncio.gather(*(self._voices[index].roll() for index in self._others.indices))
        return any(member.id == me for roll in rolls if roll for member in roll.members)

    async def _promote(self, me: str) -> bool:
        for index in self._others.indices:
            if await self._voices[index].call("cluster/member/promote", {"ID": me}) is not None:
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

    async def _found(self, reports: list[MemberReport]) -> None:
        self.state = "founding"
        best, term = self._best, 1 + max(report.term_seen for report in reports)
        names = {peer: it.names[0] for peer, it in zip(self._cluster.log.peers, reports, strict=True) if it.names}
        self._say("has the furthest disk, and restarts the log from it" if best else "starts a new log")
        copy = best.copy if best else await self._trials.new_log()
        if not (tail := await to_the_end(wal.read_tail, copy)):
            raise Unavailable(f"{copy} was deleted while this member was waiting")
        wal.commit_all(tail, max(term, tail.term_seen + 1))
        data = await to_the_end(self._disk.adopt, copy)
        await self._trials.clear()
        async with self._etcd.running(data, {}):
            await self._until(self._voice.serves, None)
            await self._vote(data, names)

    async def _vote(self, data: Path, awaited: dict[str, str] | None = None) -> None:
        """Returns when this member must stop, so that all can compare their disks.

        A founder gives the names of the members that were waiting with it, by their addresses.
        """
        self.state, self._data, closed = "voting", data, awaited is not None
        self._say("is a voter")
        healthy, sighted, reclaimed, voice = self._now(), self._now(), "", self._voice
        is_open, is_copied = asyncio.Event(), asyncio.Event()
        chores = [asyncio.create_task(self._audit(is_copied)), asyncio.create_task(self._retire(data, is_open))]
        chores.append(asyncio.create_task(self._others.watch()))
        try:
            while True:
                self._etcd.check()
                for chore in filter(asyncio.Task.done, chores):
                    chore.result()
                # An election fails the read that waited for it, just when a second would succeed.
                if roll := await voice.roll() or await voice.roll():
                    healthy, closed = self._now(), roll.closed
                    self._learn(roll.places)
                    if not closed and any(member.learner and not member.is_seat for member in roll.members):
                        is_copied.set()
                    if voice.has_enough(roll):
                        others = [it.id for it in roll.members if self._peer not in it.peers]
                        reclaimed = await voice.reclaim_space(others, reclaimed)
                        await self._open(roll, awaited) if closed else is_open.set()
                    if not closed:
                        self._report = MemberReport("running")
                    if len(roll.members) != 2:
                        self._noted = None
                    elif not closed and (not self._noted or healthy > sighted + RENOTE_S):
                        sighted = healthy
                        await self._sight()
                elif await self._has_lost_quorum(closed, healthy):
                    self._say("has lost its quorum, and stops to compare disks")
                    return
                await asyncio.sleep(TICK_S if closed else CHECK_S)
        finally:
            await cancel(*chores)

    async def _open(self, roll: Roll, awaited: dict[str, str] | None) -> None:
        """With two voters and no learner, only the founder does: it knows whether a third is on its way."""
        if len(roll.members) == 2:
            if awaited is None:
                return
            if late := [peer for peer in awaited if all(peer not in it.peers for it in roll.members)]:
                for _ in range(round(ASK_S / TICK_S)):  # a change of its own would collide with this one
                    await asyncio.sleep(TICK_S)
                    if (now := await self._voice.roll()) and now.members != roll.members:
                        return
                return await self._voice.keep_seat(awaited.pop(late[0]))
        await self._voice.open_log(roll)

    async def _has_lost_quorum(self, closed: bool, healthy: float) -> bool:
        """Whether it has, and the log can be founded again if it stops."""
        self._etcd.check()
        seen, reports = await self._sight(), await self._reports()
        states = [report.state for report in reports.values()]
        hopeless = not (closed or "running" in states) or self._now() > healthy + QUORUM_LOST_S
        if not (hopeless and any(state in STOPPED for state in states)):
            return False
        if seen and founding.could_found(seen, reports):
            self._witnessed = seen
        if self._witnessed or "unreachable" not in states:
            return True
        three = await self._sight_three()
        for index, report in reports.items():
            if three and report.pair == three.pair and await self._marks.seal(index):
                self._resting = three
                return True
        return False

    async def _sight_three(self) -> Sighting | None:
        applied, members = await self._voice.own_view()
        self._etcd.check()
        voters = sorted(it.id for it in members if not it.learner)
        is_whole = len(voters) == len(members) == len(self._cluster.log.peers) == 3
        return Sighting(self._data.name, applied, None, "", " ".join(voters)) if is_whole and applied else None

    async def _sight(self) -> Sighting | None:
        """If its own etcd is one of two voters. With no learner, the disk notes that too."""
        applied, members = await self._voice.own_view()
        voters = [it for it in members if not it.learner]
        others = self._slots_of_others(voters)
        if len(voters) != 2 or len(others) != 1:
            return None
        arbiter = next((it.name for it in members if it.learner), "")
        pair = "" if arbiter or len(self._others.indices) > 2 else " ".join(sorted(it.id for it in voters))
        seen = Sighting(self._data.name, applied, others[0], arbiter, pair)
        if pair and applied and seen != self._noted:
            with suppress(OSError):
                await to_the_end(self._disk.note_pair, seen)
            self._noted = seen
        return seen

    async def _audit(self, is_copied: asyncio.Event) -> None:
        """Raises if its own copy has gone bad, which etcd would hand on to every member that joins."""
        took_s = 0.0
        while True:
            with suppress(TimeoutError):
                await asyncio.wait_for(is_copied.wait(), max(AUDIT_S, took_s / AUDIT_SHARE))
            began = self._now()
            try:
                await self._copy.check(self._data)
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
                tags = await self._copy.check(current)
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
