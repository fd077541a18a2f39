"""What a member hears of the others, and what it does about those that are gone.

A waiting member *relays* a question to a third, so one cut link hides nobody. It asks afresh each time, so a relayed
report is as new as a direct one, and the rules of founding.py need not tell them apart.

A member that was silent last time is waited for only briefly, since a restart of the log takes many rounds. A late
answer is never used as a report. It only earns that member the full wait again.
"""

from __future__ import annotations

import asyncio
import errno
import logging
from collections import Counter
from collections.abc import Container
from contextlib import suppress
from functools import partial

import aiohttp
import msgspec

from livesteer.log.etcd_client import connect
from livesteer.log.founding import STOPPED, MemberReport
from livesteer.log.membership import ASK_S, Voice
from livesteer.log.places import Places
from livesteer.log.store import cancel
from livesteer.model.cluster import Cluster

REPORT_PATH = "/livesteer/member"
RELAY_PATH = "/livesteer/relay"
RELAY_AFTER_S = 0.2  # for which a member is asked only directly
GLANCE_S = 0.1  # for one that was silent last time
REFUSING_S, SILENT_S = 3.0, 60.0  # after which the third of three members is taken to be gone
_TRIES = 10

logger = logging.getLogger(__name__)


async def report_of(
    session: aiohttp.ClientSession, cluster: Cluster, index: int, via: int | None = None
) -> MemberReport:
    """Asks member `index` once, directly or through member `via`. The question carries the members' addresses."""
    endpoints = cluster.log.endpoints
    url = endpoints[index] + REPORT_PATH if via is None else f"{endpoints[via]}{RELAY_PATH}?to={index}"
    try:
        async with asyncio.timeout(ASK_S), session.put(url, data=msgspec.json.encode(Places.of(cluster))) as answer:
            if answer.status == 200:
                return msgspec.json.decode(await answer.read(), type=MemberReport)
            return MemberReport("running" if via is None else "unreachable")  # etcd itself has neither page.
    except (aiohttp.ClientError, OSError) as error:
        return MemberReport("unreachable", refuses=getattr(error, "errno", None) == errno.ECONNREFUSED)


async def wait_only_for(cluster: Cluster, index: int) -> bool:
    """Whether the log is closed for want of this member, and most members' disks are sound."""
    async with connect(cluster).session as session:
        asking = [report_of(session, cluster, it) for it in range(len(cluster.log.peers))]
        reports = await asyncio.gather(*asking)
    if reports.pop(index).state != "unreachable":
        return False
    stopped = [it for it in reports if it.state in STOPPED]
    sound = sum(it.state == "running" or it.disk == "sound" for it in reports)  # With no quorum, some run on.
    have_news = all(it.places == Places.of(cluster) for it in stopped)
    return bool(stopped) and have_news and 2 * sound > len(cluster.log.peers)


async def lacking_for_a_quorum(cluster: Cluster, leaving: Container[int]) -> list[str]:
    """Nothing if the members that stay are a quorum by themselves. Otherwise those of them that don't vote."""
    urls, client = [it for index, it in enumerate(cluster.log.endpoints) if index not in leaving], connect(cluster)
    try:
        rolls = await asyncio.gather(*(Voice(client, url, cluster).roll() for url in urls))
    finally:
        await client.close()
    absent = [url for url, roll in zip(urls, rolls, strict=True) if not roll]
    return [] if 2 * (len(urls) - len(absent)) > len(cluster.log.peers) else absent


class Others:
    """One member's view of the other members. `_absent` says since when each has been gone."""

    def __init__(self, session: aiohttp.ClientSession, cluster: Cluster, index: int, voice: Voice) -> None:
        self._session, self._cluster, self._index, self._voice = session, cluster, index, voice
        self.indices = [it for it in range(len(cluster.log.peers)) if it != index]
        self._now = asyncio.get_running_loop().time
        self._absent: dict[int, float] = {}  # since when, by member
        self._refusing: dict[int, tuple[str, float, float]] = {}  # a learner's id, its deadline, and how long it had
        self._start_s = REFUSING_S
        self._relays: list[int] = []  # the members that were stopped when last asked
        self._misses: Counter[int] = Counter()  # Each makes the next question take another relay.
        self._silent: set[int] = set()
        self._asking: dict[int, asyncio.Task[MemberReport]] = {}  # the last question to each

    async def close(self) -> None:
        await cancel(*self._asking.values())

    async def reports(self) -> dict[int, MemberReport]:
        reports = dict(zip(self.indices, await asyncio.gather(*map(self._hear, self.indices)), strict=True))
        self._relays = [index for index, report in reports.items() if report.state in STOPPED]
        return reports

    async def watch(self) -> None:
        """For as long as this member votes."""
        self._absent, self._refusing = {}, {}
        while True:
            await asyncio.sleep(ASK_S)
            if len(self.indices) == 2:
                await self.remove_the_gone(REFUSING_S)
            else:
                await self._voice.remove_a_placeholder()

    async def remove_the_gone(self, refusing_s: float) -> None:
        """A member whose etcd has ended must join anew anyway. With it gone, either of the other two is a witness."""
        for index, report in (await self.reports()).items() if len(self.indices) == 2 else ():
            if not report.refuses:
                self._refusing.pop(index, None)
            if report.state != "unreachable":
                self._absent.pop(index, None)
                continue
            first = self._absent.setdefault(index, self._now())
            peer, gone_s = self._cluster.log.peers[index], self._now() - first
            if not (report.refuses or gone_s >= SILENT_S) or not (roll := await self._voice.roll()):
                continue
            for member in (it for it in roll.members if peer in it.peers or it.is_seat):
                if member.learner and not member.is_seat:
                    # Only its peer port answers while it copies.
                    is_gone = report.refuses and self._has_ended(index, member.id) and self._voice.has_enough(roll)
                    is_gone = is_gone or (gone_s >= SILENT_S and not await self._answers(peer))
                else:
                    is_gone = gone_s >= refusing_s
                if not member.learner:
                    self._start_s = REFUSING_S
                if is_gone and await self._voice.remove(roll, member) and await self._voice.commits():
                    logger.info("log member %d has removed the absent member %d", self._index, index)

    def _has_ended(self, index: int, learner: str) -> bool:
        """Of a learner whose port refuses. Its etcd may only be slow to start, so the next has twice as long."""
        if (known := self._refusing.get(index)) is None or known[0] != learner:
            known = self._refusing[index] = learner, self._now() + self._start_s, self._start_s
        if has_ended := self._now() >= known[1]:
            self._start_s = 2 * known[2]
        return has_ended

    async def _hear(self, index: int) -> MemberReport:
        async def ask() -> MemberReport:
            report = await self._ask(index)
            is_silent = report.state == "unreachable" and not report.refuses
            (self._silent.add if is_silent else self._silent.discard)(index)
            return report

        if index in self._silent and not self._asking[index].done():
            return MemberReport("unreachable")
        asking = self._asking[index] = asyncio.create_task(ask())
        await asyncio.wait([asking], timeout=GLANCE_S if index in self._silent else None)
        return asking.result() if asking.done() else MemberReport("unreachable")

    async def _ask(self, index: int) -> MemberReport:
        """By whichever way answers first. Only the direct question can show that the member's port refuses."""
        deadline = self._now() + ASK_S
        ask = partial(report_of, self._session, self._cluster, index)
        ways = [direct := asyncio.create_task(ask())]
        try:
            await asyncio.wait(ways, timeout=RELAY_AFTER_S)
            relays = [it for it in self._relays if it != index]
            if relays and (not direct.done() or direct.result().state == "unreachable"):
                # To ask through all would swamp busy hosts.
                ways.append(asyncio.create_task(ask(relays[self._misses[index] % len(relays)])))
            with suppress(TimeoutError):
                for way in asyncio.as_completed(ways, timeout=deadline - self._now()):
                    if (report := await way).state != "unreachable":
                        return report
            self._misses[index] += 1
            return await direct
        finally:
            await cancel(*ways)

    async def _answers(self, peer: str) -> bool:
        """Within a few tries, since a learner is started again once it has its snapshot."""
        for _ in range(_TRIES):
            with suppress(aiohttp.ClientError, OSError):
                async with asyncio.timeout(ASK_S), self._session.get(f"{peer}/version"):
                    return True
            await asyncio.sleep(ASK_S)
        return False
