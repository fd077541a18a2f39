"""How each member of an etcd is: gone, at its quota, kept by another release, or on a slow disk.

The run's own leader is moved off such a disk. A late answer makes the probes frequent, so that takes one slow sync.
A commit waits for the leader's disk, and for most of all disks. A follower's slow disk delays only its own answers.
"""

from __future__ import annotations

import asyncio
import logging
import re
from collections import deque
from contextlib import suppress

import aiohttp
import msgspec
from msgspec import Struct
from msgspec.structs import replace

from livesteer.log.etcd_client import Etcd
from livesteer.log.store import AILING_SYNC_S, SLOW_SYNC_S
from livesteer.model.errors import SteeringError, UsageError
from livesteer.model.release import OURS, Release, refusal

PROBE_S, PROBE_ABSENT_S = 2.0, 0.25
HURRIED_PROBE_S, HURRY_S = 0.05, 0.5  # After a late answer, members are probed so often, for so long.
ABSENT_S = 5.0  # longer than a member takes to restart
SYNCS_MIN = 4  # in one reading, unless they are slow enough to be named
BETTER = 3  # times as fast, for a disk to be worth an election
_SYNCS = re.compile(rb"^etcd_disk_wal_fsync_duration_seconds_sum (\S+)\n\S+_count (\S+)", re.MULTILINE)

logger = logging.getLogger(__name__)


class _Header(Struct, frozen=True):
    member_id: str = ""


class _Status(Struct, frozen=True, rename={"learner": "isLearner"}):
    header: _Header = _Header()
    leader: str = "0"
    learner: bool = False
    errors: list[str] = []


class _Member:
    def __init__(self) -> None:
        self.status = _Status()
        self.absence = ""  # why it doesn't answer
        self.release = OURS  # of the `livesteer log` that keeps it, when it last answered
        self._totals = (0.0, 0.0)  # of seconds and syncs, at the last reading
        self.means_s: deque[float] = deque(maxlen=2)
        self.wanted = asyncio.Event()  # It is set to have the member probed now.

    @property
    def sync_s(self) -> float:
        """The lesser of two readings, so that one stall is no slow disk. 0 until there is one."""
        return min(self.means_s, default=0.0)

    @property
    def feared_s(self) -> float:
        """The same, or the last reading if that is very slow. Acks would queue behind the syncs of a second one."""
        return self.means_s[-1] if self.means_s and self.means_s[-1] > AILING_SYNC_S / 2 else self.sync_s

    @property
    def leads(self) -> bool:
        return self.status.leader == self.status.header.member_id

    def take(self, total_s: float, count: float) -> None:
        before_s, before = self._totals if count >= self._totals[1] and total_s >= self._totals[0] else (0.0, 0.0)
        if count - before >= SYNCS_MIN or total_s - before_s > AILING_SYNC_S * (count - before) > 0:
            self.means_s.append((total_s - before_s) / (count - before))
            self._totals = total_s, count


class Health:
    """Probes the etcd members, and says what is wrong with them."""

    def __init__(self, etcd: Etcd) -> None:
        self._etcd = etcd
        self._members = [_Member() for _ in etcd.endpoints]
        self._hurried_until = 0.0
        etcd.on_late, etcd.on_full = self._hurry, self._note_full

    @property
    def ailments(self) -> list[str]:
        found = [
            f"the command log's etcd member at {url} does not answer ({it.absence})"
            for url, it in zip(self._etcd.endpoints, self._members, strict=True)
            if it.absence
        ]
        for url, it in zip(self._etcd.endpoints, self._members, strict=True):
            found += filter(None, [refusal(f"`livesteer log` at {url}", it.release, "this gateway")])
        return found

    @property
    def stoppage(self) -> str:
        if any("NOSPACE" in error for it in self._members for error in it.status.errors):
            return "the command log's etcd is at its quota, and takes no commands until it is given room"
        return ""

    @property
    def syncs_s(self) -> dict[str, float]:
        members = zip(self._etcd.endpoints, self._members, strict=True)
        return {url: it.sync_s for url, it in members if len(it.means_s) > 1 and not it.absence}

    async def follow(self) -> None:
        await asyncio.gather(*map(self._follow, range(len(self._members))))

    def _note_full(self) -> None:
        """A request has met the quota, which the members' next answers will confirm or take back."""
        for member in self._members:
            member.status = replace(member.status, errors=["NOSPACE"])

    def _hurry(self) -> None:
        if self._etcd.is_own:
            self._hurried_until = asyncio.get_running_loop().time() + HURRY_S
            for member in self._members:
                member.wanted.set()

    async def _follow(self, index: int) -> None:
        member, now = self._members[index], asyncio.get_running_loop().time
        heard, failures = now(), 0
        while True:
            await asyncio.sleep(PROBE_ABSENT_S if failures else HURRIED_PROBE_S)
            if not failures and now() > self._hurried_until:
                member.wanted.clear()
                with suppress(TimeoutError):
                    await asyncio.wait_for(member.wanted.wait(), PROBE_S)
            url = self._etcd.endpoints[index]
            try:
                member.status = await self._ask(url)
            except Exception as error:  # whatever it is, this must go on, or the last verdict would stand for good
                member.status, failures = _Status(), failures + 1
                if failures > 1 and now() > heard + ABSENT_S:  # one failure may be this process's own pause
                    member.absence = str(error).removeprefix(f"{url}: ")[:200] or "silence"
                continue
            heard, failures, member.absence = now(), 0, ""
            await self._read_syncs(url, member)
            if self._etcd.is_own and now() > self._hurried_until:
                await self._read_release(url, member)
            if member.leads:
                await self._avoid_slow_disks(index)

    async def _ask(self, url: str) -> _Status:
        try:
            async with asyncio.timeout(ABSENT_S):
                answer = await self._etcd.call_one(url, "maintenance/status", b"{}")
        except UsageError:  # it is there, and tells only its administrator
            return _Status()
        return msgspec.json.decode(answer, type=_Status)

    async def _read_release(self, url: str, member: _Member) -> None:
        """An older keeper would soon take our records for damage. Each puts its release in its member's name."""
        with suppress(SteeringError, TimeoutError, msgspec.DecodeError):
            listed = await asyncio.wait_for(self._etcd.call_one(url, "cluster/member/list", b"{}"), PROBE_S)
            for it in msgspec.json.decode(listed).get("members", ()):
                if it["ID"] == member.status.header.member_id and it.get("name"):
                    _, *words = it["name"].split("_")
                    member.release = Release(int(words[0]), words[1]) if words else Release()

    async def _read_syncs(self, url: str, member: _Member) -> None:
        request = self._etcd.session.get(f"{url}/metrics", headers={"Accept-Encoding": "identity"})
        with suppress(aiohttp.ClientError, OSError):
            async with asyncio.timeout(PROBE_S), request as answer:
                if found := _SYNCS.search(await answer.read()):
                    member.take(*map(float, found.groups()))

    async def _avoid_slow_disks(self, leading: int) -> None:
        etcd, leader = self._etcd, self._members[leading]
        voters = [it for it in self._members if it.sync_s and it.status.header.member_id and not it.status.learner]
        voters.sort(key=lambda it: it.feared_s)
        awaited = voters[: len(self._members) // 2 + 1] + [leader] * (not etcd.is_own)  # Our own would be moved.
        etcd.commit_s = max([it.means_s[-1] for it in awaited if it.means_s], default=0.0)
        if not any(it.feared_s > SLOW_SYNC_S for it in voters):
            return
        may_move = etcd.is_own and leader.feared_s > SLOW_SYNC_S
        if may_move:  # All disks may have turned slow just now.
            await self._read_syncs(etcd.endpoints[self._members.index(voters[0])], voters[0])
        if may_move and leader.feared_s > BETTER * max(voters[0].means_s):
            url, request = etcd.endpoints[leading], msgspec.json.encode({"targetID": voters[0].status.header.member_id})
            with suppress(SteeringError, TimeoutError):  # another gateway may have been first
                await asyncio.wait_for(etcd.call_one(url, "maintenance/transfer-leadership", request), ABSENT_S)
                logger.info("the command log is no longer led by %s, whose disk is slow", url)
            leading = self._members.index(voters[0])
        etcd.prefer(leading)
