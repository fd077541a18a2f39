"""Who votes in the run's own etcd, and the changes to that which keep every ack on enough disks.

Raft commits on most of the *voters*, and those are fewer than the members after a restart, or while one rejoins. So
the log is closed until there are `voters_min`, and no voter leaves that would take them below it. Two that counted at
once could both leave. So each removal first takes the one `leaving` key, and whoever finds it unfinished finishes it.

A returning member's old identity may be such a voter, and etcd allows no second one at its address. It then becomes a
*placeholder*: it gives up the address, and keeps counting as a voter that never answers until there is one to spare.

A log of three opens with two voters. If the third is not a learner by then, its *seat* is kept: a learner that never
answers, and whose address has one of the third's names. Either way it can be their arbiter; see founding.py.
"""

from __future__ import annotations

import asyncio
import logging
import re
from collections.abc import Container
from typing import Any

import msgspec
from msgspec import Struct

from livesteer.log.etcd import closed_key
from livesteer.log.etcd_client import Etcd, NoSpace, Range, Transaction, absent, delete, holds, present, put
from livesteer.log.founding import voters_min
from livesteer.log.places import Places
from livesteer.model.cluster import Cluster
from livesteer.model.errors import SteeringError, Unavailable

ASK_S = 1.0  # for an answer that needs no disk
CHANGE_S = 3.0  # for a write, or a change to the membership
RECLAIM_S = 600.0  # for compacting or defragmenting a full log
_NOWHERE = "unixs://former-"  # a placeholder's address: a socket file that doesn't exist

logger = logging.getLogger(__name__)


class ListedMember(Struct, rename={"id": "ID", "peers": "peerURLs", "learner": "isLearner"}):
    id: str
    peers: list[str] = []
    learner: bool = False

    @property
    def is_placeholder(self) -> bool:
        return self.peers[0].startswith(_NOWHERE)

    @property
    def is_seat(self) -> bool:
        return self.learner and self.is_placeholder

    @property
    def name(self) -> str:
        """A learner's, as an arbiter."""
        return self.peers[0].removeprefix(_NOWHERE).removesuffix(":0") if self.is_seat else self.id


class _MemberList(Struct):
    members: list[ListedMember] = []


class Roll(Struct, frozen=True):
    members: list[ListedMember]
    closed: bool
    leaving: str  # the id of the last member whose removal was begun
    places: Places = Places()

    @property
    def voters(self) -> list[ListedMember]:
        return [member for member in self.members if not member.learner and member.id != self.leaving]


class Voice:
    """Calls to one member's etcd."""

    def __init__(self, client: Etcd, url: str, cluster: Cluster) -> None:
        self._client, self.url = client, url
        self._closed = closed_key(cluster.log_id)
        self._leaving = self._closed + b"/leaving"
        self._places = self._closed + b"/places"
        self._cluster = cluster
        self._voters_min = voters_min(len(cluster.log.peers))

    async def ask(self, method: str, request: Any, timeout_s: float = ASK_S) -> bytes:
        try:
            async with asyncio.timeout(timeout_s):
                return await self._client.call_one(self.url, method, msgspec.json.encode(request))
        except TimeoutError:
            raise Unavailable(f"{self.url} did not answer in {timeout_s:g} s") from None

    async def call(self, method: str, request: Any, timeout_s: float = ASK_S) -> bytes | None:
        """None if it failed, or may have."""
        try:
            return await self.ask(method, request, timeout_s)
        except SteeringError as error:
            logger.debug("%s at %s: %r", method, self.url, error)
            return None

    async def serves(self) -> bool:
        """etcd answers only once it has applied the entry that announces it, so it has all that came before."""
        return await self.call("maintenance/status", {}) is not None

    async def commits(self) -> bool:
        """Whether most voters have just synced an entry. A delete is allowed even at the quota."""
        return await self.call("kv/deleterange", {"key": self._closed + b"/nothing"}, CHANGE_S) is not None

    async def roll(self) -> Roll | None:
        """None unless this member is a voter in a quorum. The read brings its list up to date first."""
        if not (keys := await self.call("kv/range", {"key": self._closed, "range_end": self._closed + b"0"})):
            return None
        found = {pair.key: pair.value for pair in msgspec.json.decode(keys, type=Range).kvs}
        members = _decode_members(await self.call("cluster/member/list", {}))
        places = msgspec.json.decode(found.get(self._places, b"{}"), type=Places)
        return Roll(members, self._closed in found, found.get(self._leaving, b"").decode(), places) if members else None

    def has_enough(self, roll: Roll) -> bool:
        return len(roll.voters) >= self._voters_min

    async def make_learner(self, roll: Roll, peer: str) -> list[ListedMember]:
        """Returns the new membership, if it could. Learners, replaced members and `peer`'s old self make way first."""
        places = Places.of(self._cluster)
        if roll.places.version > places.version or not await self._announce(roll, places):
            return []
        staying = {*places.peers} - {peer}
        in_the_way = [
            it
            for it in roll.members
            if it.id == roll.leaving or it.learner or not (it.is_placeholder or it.peers[0] in staying)
        ]
        if not in_the_way:
            request = {"peerURLs": [peer], "isLearner": True}
            return _decode_members(await self.call("cluster/member/add", request, CHANGE_S))
        first = min(in_the_way, key=lambda it: (it.id != roll.leaving, not it.learner))
        made_way = await (self._make_placeholder(first) if self._is_needed(roll, first) else self.remove(roll, first))
        if made_way and (after := await self.roll()):
            rivals = [it for it in after.members if it.learner and it not in roll.members]
            return [] if rivals else await self.make_learner(after, peer)
        return []

    async def _announce(self, roll: Roll, places: Places) -> bool:
        """Whether the log has these addresses, after which a member that they leave out can remove nobody."""
        if places.version in (0, roll.places.version):
            return True
        key = self._places
        known = holds(key, msgspec.json.encode(roll.places)) if roll.places.peers else absent(key)
        request = {"compare": [known], "success": [put(key, msgspec.json.encode(places))]}
        return msgspec.json.decode(await self.call("kv/txn", request, CHANGE_S) or b"{}", type=Transaction).succeeded

    async def move_to(self, peer: str) -> None:
        """For a lone member, whose disk may have been another host's."""
        for member in _decode_members(await self.ask("cluster/member/list", {}, RECLAIM_S)):
            if not member.learner and member.peers != [peer]:
                await self.ask("cluster/member/update", {"ID": member.id, "peerURLs": [peer]}, RECLAIM_S)

    async def keep_seat(self, name: str) -> None:
        await self.call("cluster/member/add", {"peerURLs": [f"{_NOWHERE}{name}:0"], "isLearner": True}, CHANGE_S)

    def _is_needed(self, roll: Roll, member: ListedMember) -> bool:
        return member in roll.voters and len(roll.voters) <= self._voters_min

    async def _make_placeholder(self, member: ListedMember) -> bool:
        request = {"ID": member.id, "peerURLs": [f"{_NOWHERE}{member.id}:0"]}
        return await self.call("cluster/member/update", request, CHANGE_S) is not None

    async def remove_a_placeholder(self) -> None:
        """If there is a voter to spare. Each counts against the quorum like a member that is down."""
        if (roll := await self.roll()) and (found := [it for it in roll.members if it.is_placeholder]):
            await self.remove(roll, min(found, key=lambda it: it.id != roll.leaving))

    async def remove(self, roll: Roll, member: ListedMember) -> bool:
        if member.id != roll.leaving:
            if self._is_needed(roll, member) or any(it.id == roll.leaving for it in roll.members):
                return False
            if await self._if_unchanged(roll, put(self._leaving, member.id.encode())) is False:
                return False
        return await self.call("cluster/member/remove", {"ID": member.id}, CHANGE_S) is not None

    async def own_view(self) -> tuple[int, list[ListedMember]]:
        """With no quorum: an index that it has applied, and the members as of that or later."""
        status = msgspec.json.decode(await self.call("maintenance/status", {}) or b"{}")
        members = _decode_members(await self.call("cluster/member/list", {}))
        return int(status.get("raftAppliedIndex", 0)), members

    async def open_log(self, roll: Roll) -> None:
        """The commit before it puts this term, and each promotion, on most members' disks."""
        if await self.commits() and await self._if_unchanged(roll, delete(self._closed)) is None:
            await self.call("kv/deleterange", {"key": self._closed}, CHANGE_S)

    async def close_log(self) -> bool:
        """Returns whether it was closed before. One that is at its quota after tidying takes no writes anyway."""
        keys = await self.ask("kv/range", {"key": self._closed}, RECLAIM_S)
        await self.ask("kv/deleterange", {"key": self._leaving}, RECLAIM_S)
        for reclaimed in (False, True):
            try:
                await self.ask("kv/put", {"key": self._closed, "value": b"1"}, RECLAIM_S)
                break
            except NoSpace:
                if reclaimed:
                    logger.error("the log is at etcd's quota: it can be read and exported, but takes no more commands")
                else:
                    await self.reclaim_space()
        if not await self.commits():  # Before 3.4.21, a lone member answers a write before it has synced it.
            raise Unavailable("etcd has not confirmed that the log is closed")
        return bool(msgspec.json.decode(keys, type=Range).kvs)

    async def reclaim_space(self, others: Container[str] = (), done: str = "") -> str:
        """Deals with this member's alarms, unless nothing was written since the revision `done`. Returns the new one.

        The alarms of `others`, by id, are left to them.
        """
        status = msgspec.json.decode(await self.call("maintenance/status", {}) or b"{}")
        alarms = re.findall(r"memberID:(\d+) +alarm:NOSPACE", " ".join(status.get("errors", ())))
        if not (alarms := [member for member in alarms if member not in others]):
            return done
        if (revision := str(status["header"]["revision"])) == done:
            return done
        await self.call("kv/compaction", {"revision": revision, "physical": True}, RECLAIM_S)
        await self.call("maintenance/defragment", {}, RECLAIM_S)
        for member in alarms:
            request = {"action": "DEACTIVATE", "memberID": member, "alarm": "NOSPACE"}
            await self.call("maintenance/alarm", request, CHANGE_S)
        return revision

    async def _if_unchanged(self, roll: Roll, write: Any) -> bool | None:
        """Whether it was written. None if the log is at its quota, where it acks nothing and needs no guard."""
        leaving = holds(self._leaving, roll.leaving.encode()) if roll.leaving else absent(self._leaving)
        request = {"compare": [leaving, (present if roll.closed else absent)(self._closed)], "success": [write]}
        try:
            return msgspec.json.decode(await self.ask("kv/txn", request, CHANGE_S), type=Transaction).succeeded
        except NoSpace:
            return None
        except SteeringError:
            return False


def _decode_members(answer: bytes | None) -> list[ListedMember]:
    return msgspec.json.decode(answer, type=_MemberList).members if answer else []
