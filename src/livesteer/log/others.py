"""What a member hears of the others, and what it does about those that are gone."""

from __future__ import annotations

import asyncio
import errno
import logging
from contextlib import suppress

import aiohttp
import msgspec

from livesteer.log.founding import MemberReport
from livesteer.log.membership import ASK_S, Voice
from livesteer.log.places import Places
from livesteer.model.cluster import Cluster

REPORT_PATH = "/livesteer/member"
REFUSING_S, SILENT_S = 3.0, 60.0  # after which the third of three members is taken to be gone
_TRIES = 10

logger = logging.getLogger(__name__)


class Others:
    def __init__(self, session: aiohttp.ClientSession, cluster: Cluster, index: int, voice: Voice) -> None:
        self._session, self._cluster, self._index, self._voice = session, cluster, index, voice
        self.indices = [it for it in range(len(cluster.log.peers)) if it != index]
        self._now = asyncio.get_running_loop().time
        self._absent: dict[int, float] = {}  # since when, by member
        self._refusing: dict[int, tuple[str, float, float]] = {}  # a learner's id, its deadline, and how long it had
        self._start_s = REFUSING_S

    async def reports(self) -> dict[int, MemberReport]:
        return dict(zip(self.indices, await asyncio.gather(*map(self._ask, self.indices)), strict=True))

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

    async def _ask(self, index: int) -> MemberReport:
        url, places = self._cluster.log.endpoints[index] + REPORT_PATH, msgspec.json.encode(Places.of(self._cluster))
        try:
            async with asyncio.timeout(ASK_S), self._session.put(url, data=places) as answer:
                if answer.status != 200:  # etcd itself, which has no such page
                    return MemberReport("running")
                return msgspec.json.decode(await answer.read(), type=MemberReport)
        except (aiohttp.ClientError, OSError) as error:
            return MemberReport("unreachable", refuses=getattr(error, "errno", None) == errno.ECONNREFUSED)

    async def _answers(self, peer: str) -> bool:
        """Within a few tries, since a learner is started again once it has its snapshot."""
        for _ in range(_TRIES):
            with suppress(aiohttp.ClientError, OSError):
                async with asyncio.timeout(ASK_S), self._session.get(f"{peer}/version"):
                    return True
            await asyncio.sleep(ASK_S)
        return False
