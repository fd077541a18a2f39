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
from livesteer.model.cluster import LogPlace

REPORT_PATH = "/livesteer/member"
REFUSING_S, SILENT_S = 3.0, 60.0  # after which the third of three members is taken to be gone
_TRIES = 10

logger = logging.getLogger(__name__)


class Others:
    def __init__(self, session: aiohttp.ClientSession, place: LogPlace, index: int, voice: Voice) -> None:
        self._session, self._place, self._index, self._voice = session, place, index, voice
        self.indices = [it for it in range(len(place.peers)) if it != index]
        self._now = asyncio.get_running_loop().time
        self._absent: dict[int, float] = {}  # since when, by member
        self._refusing: dict[int, float] = {}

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
        """A member whose etcd has ended must join anew anyway. With it gone, either of the other two is a witness.

        A sound learner's ports refuse for a moment as its etcd starts, and only its peer port answers while it copies.
        """
        for index, report in (await self.reports()).items() if len(self.indices) == 2 else ():
            gone_s = self._lasted_s(self._absent, index, report.state == "unreachable")
            has_ended = self._lasted_s(self._refusing, index, report.refuses) >= REFUSING_S
            if gone_s < (refusing_s if report.refuses else SILENT_S) or not (roll := await self._voice.roll()):
                continue
            peer, is_dead_arbiter = self._place.peers[index], has_ended and self._voice.has_enough(roll)
            for member in (it for it in roll.members if peer in it.peers or it.is_seat):
                may_be_copying = member.learner and not (member.is_seat or is_dead_arbiter)
                if may_be_copying and (gone_s < SILENT_S or await self._answers(peer)):
                    continue
                if await self._voice.remove(roll, member) and await self._voice.commits():
                    logger.info("log member %d has removed the absent member %d", self._index, index)

    def _lasted_s(self, since: dict[int, float], index: int, holds: bool) -> float:
        """Negative if it doesn't hold now."""
        if not holds:
            since.pop(index, None)
            return -1.0
        first = since.setdefault(index, self._now())
        return self._now() - first

    async def _ask(self, index: int) -> MemberReport:
        try:
            async with asyncio.timeout(ASK_S), self._session.get(self._place.endpoints[index] + REPORT_PATH) as answer:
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
