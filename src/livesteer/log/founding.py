"""Which stopped member restarts the log. No I/O.

An acked record was on a majority of the disks, so the furthest of all holds it unless all of those went back. The
furthest of only some might not, so it usually takes every member.

The exception is a *witness*: a supervisor that has just seen its own etcd be one of only two voters. Nothing can have
been committed without it. Its partner may be a witness too, so it needs one other's word that it goes on alone:

- Its partner's, by having stopped.
- If the two had a learner, that *arbiter*'s instead. It backs only one of them, and remembers that by staying alive:
  its names die with its process. The partner's word won't do here, since it may have forgotten that it was backed.

Two disks that name the same *pair* of voters, with no learner, make a witness of the further one. Whatever came after
would have changed both, and only one may have gone back. That holds since a disk forgets its pair before anybody else
restarts the log. So until a witness or a pair has restarted the log or given up, no other may.

Two that *rested* as voters of the same three do so too, since their seals show that neither has gone back, and so one
holds every ack; see member_marks.py. Any two of the three may have rested, so the other is the witness's arbiter.
"""

from __future__ import annotations

from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from livesteer.log.places import Places

STOPPED = ("reading", "waiting")


class MemberReport(Struct, frozen=True):
    state: Literal["reading", "waiting", "running", "unreachable"]
    disk: Literal["empty", "sound", "unreadable"] = "empty"
    rank: tuple[int, int, int] = (-1, 0, 0)  # of its best sound folder
    term_seen: int = 0
    partner: int | None = None  # the other voter, if it is a witness
    refuses: bool = False  # it is unreachable because nothing listens at its port
    arbiter: str = ""  # the name of a witness's learner
    pair: str = ""  # the voters' ids, if its disk ends with just two, or has rested with three
    names: tuple[str, ...] = ()  # by which it may be an arbiter; the first is new in each life
    backs: tuple[str, int] | None = None  # under which name, and which witness
    places: Places = Places()


class Sighting(Struct, frozen=True):
    """A member's own etcd as one of two voters, or three. It holds while no later entry changes the members."""

    folder: str
    applied: int
    partner: int | None
    arbiter: str
    pair: str  # empty if there is an arbiter


def has_rested(report: MemberReport) -> bool:
    return len(report.pair.split()) == 3


def is_blocked(reports: list[MemberReport]) -> bool:
    """A disk that can't be read counts as empty only while most are sound."""
    disks = [report.disk for report in reports]
    return _all_wait(reports) and "unreadable" in disks and 2 * disks.count("sound") <= len(disks)


def founder(reports: list[MemberReport]) -> int | None:
    """A member should first `reconsider` its own report."""
    for index, report in enumerate(reports):
        if report.arbiter:
            return index if any(it.backs == (report.arbiter, index) for it in reports) else None
        if report.partner is not None:
            partner = reports[report.partner]
            return index if partner.state == "waiting" and not _stands(partner) else None
    if not _all_wait(reports) or is_blocked(reports) or any(map(_stands, reports)):
        return None
    return max(range(len(reports)), key=lambda index: reports[index].rank)


def voters_min(members: int) -> int:
    """The fewest voters whose majority outnumbers any minority of the members: 2 of 3, and 4 of 5."""
    return 2 * ((members - 1) // 2)


def reconsider(reports: list[MemberReport], index: int) -> MemberReport:
    """What this member says next. If that lacks its pair, its disk must forget it first."""
    own = reports[index]
    if _stands(own) and must_give_up(reports, index):
        return replace(own, partner=None, arbiter="", pair="")
    mates = [at for at, it in enumerate(reports) if own.pair and it.pair == own.pair and it.partner is None]
    if len(mates) == 2 and max(mates, key=lambda at: reports[at].rank) == index:
        mate = sum(mates) - index
        return replace(own, partner=mate, arbiter=reports[mate].names[0] if has_rested(own) else "")
    for at, report in enumerate(reports):
        if own.state == "waiting" and report.arbiter in own.names and not _stands(own):
            return replace(own, names=(), backs=(report.arbiter, at))
    return own


def must_give_up(reports: list[MemberReport], index: int) -> bool:
    """If all can compare disks, if its partner is the first witness, or one is ahead by more than an unacked record."""
    own = reports[index]
    if all(report.state in STOPPED for report in reports):
        return True
    if own.partner is None:
        return any(report.partner == index for report in reports)
    is_second = reports[own.partner].partner is not None and own.partner < index and not own.arbiter
    return is_second or any(report.rank[0] > own.rank[0] + 1 for report in reports)


def could_found(seen: Sighting, others: dict[int, MemberReport]) -> bool:
    """Whether a voter that has lost its quorum could restart the log as a witness, if it stopped."""
    if seen.arbiter:
        return any(seen.arbiter in report.names for report in others.values())
    return seen.partner is not None and others[seen.partner].state in STOPPED


def _stands(report: MemberReport) -> bool:
    return report.partner is not None or bool(report.pair)


def _all_wait(reports: list[MemberReport]) -> bool:
    return all(report.state == "waiting" for report in reports)
