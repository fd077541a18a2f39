"""A parent's children, and what each has said about itself. Nothing here grows with the number of patches."""

from __future__ import annotations

import asyncio
import logging
import math
from collections.abc import Callable
from functools import partial, reduce
from operator import attrgetter, or_
from statistics import median_low
from typing import Any, Protocol

from msgspec import Struct
from msgspec.structs import replace

from livesteer.budget.fading import Fading
from livesteer.model import bits
from livesteer.model.catalogue import Catalogue, newest
from livesteer.model.cluster import Cluster
from livesteer.model.lags import SLOW_S
from livesteer.model.release import OURS, Release, refusal
from livesteer.tree.delays import IDLE, Loss, Rate, Stamper
from livesteer.tree.pulse import DROP_AFTER_SILENCES, Pulse
from livesteer.wire import codec, secure, stripes, tree
from livesteer.wire.link import MESSAGE_BYTES_MAX, Link

SUMMARIES_KEPT = 4
_BUSY_BYTES_PER_S, _RECEIVED_S = 512 << 10, 3.0
_GREETING_S = 10.0
_STRANGERS_MAX = 4096
_ABOUT_ITSELF = frozenset((tree.Report, tree.Roster, tree.Beat, tree.Timings, tree.Offers))
_REFUSED_S = 10.0  # A child of another protocol keeps dialling, and is listed until this long after it last did.
_NEWEST = attrgetter("newest")
_SERIAL = attrgetter("serial")
_OF_ALL = attrgetter("vitals.proved", "vitals.held", "vitals.forked", "vitals.staged", "vitals.safe", "vitals.revised")
_OF_HEARD = attrgetter("applied", "ended", "shared", "allowance.period")
_upward = codec.decoder(tree.Upward)
logger = logging.getLogger(__name__)


class Holding(Struct, gc=False):
    """A summary, unpacked for routing."""

    mark: tree.Mark
    ranks: int
    covers: dict[str, int]
    counts: dict[str, int]
    lasting: bool
    areas: dict[str, int]
    lacking: list[str]


def total_areas(holdings: list[Holding]) -> dict[str, int]:
    """Never more than the ranks hold. A node that has moved to another station may be in two of these holdings."""
    areas: dict[str, int] = {}
    counted = 0
    for holding in holdings:
        if not holding.ranks & counted:
            counted |= holding.ranks
            for key, area in holding.areas.items():
                areas[key] = min(areas.get(key, 0) + area, 1 << 62)
    return areas


class Child:
    def __init__(self, link: Link, name: str, number: int, lag_s: Callable[[], float] = float) -> None:
        self.link = link
        self.name = name
        self.release = OURS
        self._number = number
        self.stamper = Stamper(link, lag_s)
        self.roster = tree.Roster(0, 0, [], Catalogue())
        self.ranks = self.ranks_ok = 0
        self.vitals = tree.Vitals()
        self.offers: list[tree.Offer] = []
        self.holders = 0  # as in `tree.Offers`
        self.holdings: dict[int, Holding] = {}  # They are listed by serial, the oldest first.
        # The child's latest covers are kept both as they came and unpacked.
        self.covers: tuple[dict[str, bytes], dict[str, int]] = ({}, {})
        self.newest = 0
        self.silent = self.is_agent = False
        self.idled_at = -math.inf  # The last Idle was sent at this time.
        self.passed_at = 0.0  # The latest batch that the child has answered was sent at this time.

    @property
    def heard(self) -> int:
        """The ranks that can answer through this child."""
        return 0 if self.silent else self.ranks_ok

    def __hash__(self) -> int:
        return self._number  # Sets of children then have the same order in every run.

    def members(self, state: str) -> list[tree.Member]:
        """Its nodes, as they stand if the child itself is in this state. A station's cover includes theirs."""
        if state == "ok":
            return self.roster.members
        covers = {}
        for serial in (self.newest - 1, self.newest):
            if serial in self.holdings and not self.ranks_ok & ~self.holdings[serial].ranks:
                covers[serial] = {key: bits.pack(cover) for key, cover in self.holdings[serial].covers.items()}
        return [
            replace(it, state=state, covers=covers, serial=self.newest)
            if it.state == "ok"
            else replace(it, state=state)
            for it in self.roster.members
        ]


class Owner(Protocol):
    def roster_changed(self, child: Child) -> None: ...

    def reported(self, child: Child) -> None: ...

    def received(self, child: Child, message: Any) -> None: ...


class Children:
    """`on_caller` is given the requests of rank 0, which isn't a child. `above_s` is the lag of a station's way up."""

    def __init__(
        self,
        cluster: Cluster,
        owner: Owner,
        on_caller: Callable[[Link, Any], None] | None = None,
        orphaned: Callable[[], bool] = lambda: False,
        above_s: Callable[[], float] = float,
    ) -> None:
        self.by_name: dict[str, Child] = {}
        self.current: list[Child] = []  # These children have ranks of the newest attempt.
        # It is the newest that any child has given, whether that can still be heard or not.
        self.catalogue = Catalogue()
        self.attempt = self.size = self.registry_bytes = self.asked = self.skipped = self.links_lost = 0
        self.lost: dict[str, tree.Member] = {}  # They are listed by node.
        self.queued_s = 0.0  # Most children's messages have just waited so long, as they do if our own link is full.
        self._received_bytes, self._received = 0, Fading(_RECEIVED_S)
        self._cluster = cluster
        self._owner = owner
        self._on_caller = on_caller
        self._strangers: dict[Link, float] = {}
        self._joined = 0
        self._losses: dict[str, Loss] = {}  # They are listed by child.
        self._rates: dict[str, Rate] = {}  # by station. Nobody can avoid a node's own link.
        self._orphaned = orphaned
        self._orphaned_at = -math.inf  # The last tick that found this station with no gateway came then.
        self._above_s = above_s
        self._refused: dict[str, tuple[Release, float]] = {}  # Each of these children last dialled at that time.
        cluster.followers.append(self._tell_of_move)

    async def listen(self, address: str, host: str | None) -> None:
        self._loop = asyncio.get_running_loop()
        self._server = await secure.listen(secure.tree_keys(self._cluster), address, host, self._accept)
        self._pulse = Pulse(self._cluster.heartbeat_s / 2, self._tick)

    def close(self) -> None:
        self._server.close()
        self._pulse.cancel()
        for link in [*self._strangers, *(child.link for child in self.by_name.values())]:
            link.close()

    def holders_of(self, attempt: int) -> list[Child]:
        """Those that may hold its answers. A resume may have left out some that had an earlier attempt's ranks."""
        return self.current if attempt == self.attempt and self.current else list(self.by_name.values())

    def offers(self) -> list[tree.Offer]:
        """What the nodes within reach hold of each earlier attempt."""
        merged: dict[int, tree.Offer] = {}
        for it in [it for child in self.by_name.values() if not child.silent for it in child.offers]:
            known = merged.get(it.attempt, it)
            ranks = bits.unpack(known.ranks) | bits.unpack(it.ranks)
            merged[it.attempt] = replace(it, ranks=bits.pack(ranks), end=min(it.end, known.end))
        return [merged[it] for it in sorted(merged)]

    @property
    def holders(self) -> int:
        """The nodes within reach that hold an earlier attempt's final maps."""
        return reduce(or_, [it.holders for it in self.by_name.values() if not it.silent], 0)

    @property
    def listing(self) -> list[Child]:
        """The current children, and stations that have lost all of their nodes, which only they can name."""
        return [it for it in self.by_name.values() if self._lists_ranks(it)]

    @property
    def held_s(self) -> float:
        return self._pulse.held.value

    @property
    def lag_s(self) -> float:
        """What this process, or its own link, adds to a round trip to any child."""
        trips_s = [it.stamper.trip.value for it in self.by_name.values() if not it.silent]
        return max(self.held_s, min(trips_s, default=0.0))

    def node_timings(self) -> dict[str, tree.NodeTimes]:
        """Of every agent that can be heard, whether it has ranks or not."""
        heard = [it for it in self.by_name.values() if not it.silent]
        return {it.name: tree.NodeTimes(it.stamper.work.value, it.stamper.trip.value) for it in heard}

    def releases(self) -> dict[str, Release]:
        """Those of the children, the refused ones, and the children's own neighbours. A direct link counts most."""
        since = self._loop.time() - _REFUSED_S
        found = {name: release for name, (release, at) in self._refused.items() if at > since}
        for child in self.by_name.values():
            found |= child.stamper.cell.releases
            if child.stamper.ranks:
                found[f"the solver on {child.name}"] = child.stamper.ranks
        for child in self.by_name.values():
            cell = child.stamper.cell
            linked = [f"gateway{at}" for at, lag_s in enumerate(cell.gateways_s) if lag_s is not None]
            found |= {name: cell.releases.get(name, child.release) for name in (*cell.nodes, *linked)}
        return found | {name: child.release for name, child in self.by_name.items()}

    def members(self) -> list[tree.Member]:
        """Every node of this attempt that has been heard of. One that has moved is listed as it was last heard."""
        found = dict(self.lost)
        for child in self.listing:
            _keep_latest(found, child.members("silent" if child.silent else "ok"))
        return list(found.values())

    def ranks_at_work(self) -> bool:
        """Whether live ranks can be heard of that haven't closed their run."""
        heard = [it for child in self.current if not child.vitals.ended for it in child.members("ok")]
        return any(it.state == "ok" and it.stall != "dead" for it in heard)

    def vitals(self) -> tree.Vitals:
        """Of the newest ballot that can be heard, with each other figure the greatest or the least as it must be."""
        heard = [child.vitals for child in self.current if child.ranks_ok and not child.silent]
        if len(self.current) == 1 or not heard:
            return heard[0] if heard else tree.Vitals()
        proved, held, forked, staged, safe, revised = zip(*map(_OF_ALL, self.current), strict=True)
        applied, ended, shared, ballots = zip(*map(_OF_HEARD, heard), strict=True)
        return replace(
            heard[ballots.index(max(ballots))],
            proved=max(proved),
            applied=min(applied),
            held=max(held),
            ended=all(ended),
            paused=all([it.paused for it in heard]),
            forked=any(forked),
            shared=any(shared),
            safe=max(filter(None, safe), key=_SERIAL, default=None),
            revised=max(revised),
            staged=list(map(max, zip(*filter(None, staged), strict=True))),
        )

    def _onward_s(self) -> float:
        return max(self.held_s, self._above_s())

    def _accept(self) -> Link:
        link = Link(_upward, self._greet, lambda link: self._forget_stranger(link), accepted=True)
        self._strangers[link] = self._loop.time()
        return link

    def _forget_stranger(self, link: Link) -> None:
        self._strangers.pop(link, None)

    def _greet(self, link: Link, hello: Any) -> None:
        if not isinstance(hello, tree.Hello | tree.Call):
            return link.close()
        name = hello.name if isinstance(hello, tree.Hello) else ""
        if reason := refusal(name or "this process", hello.release, "the gateway or station that it dialled"):
            if name:
                self._refused[name] = hello.release, link.heard_at
            link.send(tree.Denied(reason, final=True))
            # The peer is left to hang up, since closing with its request unread could lose the reason.
            link.decode, link.on_message, link.bytes_max = len, lambda *_: None, MESSAGE_BYTES_MAX
            return
        del self._strangers[link]
        link.bytes_max = MESSAGE_BYTES_MAX
        if isinstance(hello, tree.Call):
            link.on_message = self._on_caller or (lambda link, _: link.close())
            return
        earlier = self.by_name.get(hello.name)
        if hello.stripe:
            return stripes.accept_for(earlier.link, link) if earlier else link.close()
        if earlier and hello.is_spare and not self._is_unheard(self._silence_s(earlier)):
            return link.close()  # It was this process that was held up.
        if earlier:
            earlier.link.close()
        self._joined += 1
        child = self.by_name[hello.name] = Child(link, hello.name, self._joined, self._onward_s)
        child.is_agent = child.name in self._cluster.nodes
        rate = None if child.is_agent else self._rates.setdefault(child.name, Rate())
        child.stamper.go_on_from(self._losses.setdefault(child.name, child.stamper.loss), rate)
        child.release = hello.release
        self._refused.pop(hello.name, None)
        link.on_message = partial(self._receive, child)
        link.on_close = lambda _: self._lose(child)
        # Its lag takes seconds to show, and an agent that has left for one pause must not come back for the next.
        holdup_s = self._pulse.holdup_s(self._cluster.silence_s)
        if not child.is_agent or holdup_s > self._cluster.silence_s:  # A freeze is seldom followed by another.
            holdup_s = 0.0
        orphaned = self._orphaned() or self._was_orphaned  # Other stations' agents have not all heard of the return.
        link.send(tree.Beat(orphaned=orphaned, lag_s=max(self._onward_s(), holdup_s), release=OURS))
        if self._cluster.layout.version:
            link.send(tree.Moved(self._cluster.topology))
        self._owner.roster_changed(child)

    def _tell_of_move(self) -> None:
        for child in list(self.by_name.values()):
            child.link.send(tree.Moved(self._cluster.topology))

    def _receive(self, child: Child, link: Link, message: Any) -> None:
        if child.silent:
            child.silent = False
            self._owner.roster_changed(child)
        kind = type(message)
        if kind not in _ABOUT_ITSELF:
            self._owner.received(child, message)
        elif kind is tree.Report:
            self.registry_bytes += link.message_bytes
            self._take_report(child, message)
        elif kind is tree.Roster:
            self.registry_bytes += link.message_bytes
            self._take_roster(child, message)
        elif kind is tree.Offers:
            child.offers, child.holders = message.offers, bits.unpack(message.holders)
            self._owner.roster_changed(child)
        elif kind is tree.Timings:
            link.received_messages -= 1  # It rode with another.
            child.stamper.take(message)

    def _take_roster(self, child: Child, roster: tree.Roster) -> None:
        if roster.attempt != child.roster.attempt:
            child.holdings = {}
            child.newest = 0
            child.vitals = tree.Vitals()
        listed = roster.catalogue is not None or roster.attempt != child.roster.attempt
        roster.catalogue = roster.catalogue or child.roster.catalogue
        child.roster = roster
        child.ranks = 0
        child.ranks_ok = 0
        for member in roster.members:
            if member.state != "lost":
                child.ranks |= bits.unpack(member.ranks)
            if member.state == "ok":
                child.ranks_ok |= bits.unpack(member.ranks)
        if roster.attempt > self.attempt:
            self.attempt = roster.attempt
            self.size = roster.size
            self.lost = {}
            self.catalogue = Catalogue()
        if listed:
            rosters = [it.roster for it in self.by_name.values() if it.roster.attempt == self.attempt]
            catalogue = newest([it.catalogue for it in rosters if it.catalogue])
            if catalogue.revision >= self.catalogue.revision and catalogue.orders[0] >= self.catalogue.orders[0]:
                self.catalogue = catalogue
        self._sort(child)

    def _take_report(self, child: Child, report: tree.Report) -> None:
        if report.attempt != child.roster.attempt:
            return
        holdings = child.holdings
        for summary in report.summaries:
            if summary.covers != child.covers[0]:
                child.covers = summary.covers, {key: bits.unpack(cover) for key, cover in summary.covers.items()}
            mark = summary.mark
            facts = summary.counts, summary.lasting, summary.areas, summary.lacking
            holdings[mark.serial] = Holding(mark, bits.unpack_known(summary.ranks), child.covers[1], *facts)
            if mark.serial > child.newest:
                child.newest = mark.serial
        while len(holdings) > SUMMARIES_KEPT:
            del holdings[min(holdings)]
        if report.receipts:
            self._owner.received(child, report.receipts)
        before, child.vitals = child.vitals, report.vitals
        if report.attempt == self.attempt and not (report.summaries and self._is_early(child, before)):
            self._owner.reported(child)

    def _is_early(self, child: Child, before: tree.Vitals) -> bool:
        """Whether all that it has said is of no use until another child has reported the same frame."""
        vitals = child.vitals
        if vitals.applied != before.applied or vitals.regular_from != before.regular_from or vitals.ended:
            return False
        behind = min(self.current, key=_NEWEST, default=child)
        return vitals.proved <= behind.newest < child.newest and bool(behind.heard)

    def _lose(self, child: Child) -> None:
        del self.by_name[child.name]
        self.links_lost += bool(child.roster.attempt)  # A child that has only tried this parent has sent no roster.
        if self._lists_ranks(child):
            logger.info("lost %s", child.name)
            _keep_latest(self.lost, child.members("lost"))
        self._sort(child)

    def _lists_ranks(self, child: Child) -> bool:
        return child.roster.attempt == self.attempt and any([any(it.ranks) for it in child.roster.members])

    def _sort(self, changed: Child) -> None:
        self.current = [it for it in self.by_name.values() if it.ranks and it.roster.attempt == self.attempt]
        self._owner.roster_changed(changed)

    @property
    def _was_orphaned(self) -> bool:
        return self._loop.time() < self._orphaned_at + 1.25 * self._cluster.heartbeat_s

    def _silence_s(self, child: Child) -> float:
        """Any of a link's connections shows that the child lives, while another waits to resend a lost packet."""
        return self._pulse.silence_s(max([it.heard_at for it in (child.link, *child.link.sides)]))

    def _is_unheard(self, silence_s: float) -> bool:
        """A child acts on the second beat that says so, and therefore the first goes before silence runs out."""
        return silence_s > self._cluster.silence_s - 1.25 * self._cluster.heartbeat_s

    def _measure_queue(self, now: float) -> None:
        """Where the children send little, a queue is of other traffic, and to ask less of them would not shorten it."""
        before, self._received_bytes = self._received_bytes, sum([it.link.received_bytes for it in self.current])
        self._received.add(max(self._received_bytes - before, 0), now)
        if self._received.per_s(now) < _BUSY_BYTES_PER_S:
            for child in self.current:
                child.stamper.take_as_usual()
        queued_s = median_low([it.stamper.queued_s for it in self.current if not it.silent] or [0.0])
        self.queued_s = queued_s - self._pulse.holdup_s(self._cluster.silence_s)

    def _tick(self) -> None:
        now = self._loop.time()
        cluster = self._cluster
        if orphaned := self._orphaned():
            self._orphaned_at = now
        self._measure_queue(now)
        # All nodes are at the same step, so one that reports each is enough. The others are only knocked on.
        reporter = next((it for it in self.current if it.heard), None)
        for child in list(self.by_name.values()):
            silence_s = self._silence_s(child)
            if silence_s > cluster.silence_s * DROP_AFTER_SILENCES:
                child.link.close()
            elif silence_s > cluster.silence_s and not child.silent:
                child.silent = True
                self._owner.roster_changed(child)
            if self._was_orphaned and not orphaned:
                child.link.send(tree.Beat())
            self._beat(child, now, silence_s, orphaned, reporter not in (None, child))
        for link, since in list(self._strangers.items()):
            if self._pulse.silence_s(since) > _GREETING_S or len(self._strangers) > _STRANGERS_MAX:
                link.close()

    def _beat(self, child: Child, now: float, silence_s: float, orphaned: bool, may_knock: bool) -> None:
        """Write to a child at every heartbeat. An agent is woken, and asked to speak, only at every other."""
        link, heartbeat_s = child.link, self._cluster.heartbeat_s
        # A child acts on the second such beat, so the first goes before silence runs out.
        unheard = silence_s > self._cluster.silence_s - 1.25 * heartbeat_s
        unsent_s, overdue_s = now - link.sent_at, 1.75 * heartbeat_s
        if unsent_s < heartbeat_s * 0.9 and not (unheard if child.is_agent else silence_s > overdue_s):
            return
        trip_s = child.stamper.trip.value
        if not child.is_agent or orphaned or unheard:
            link.send(tree.Beat(unheard, orphaned))
        elif max(silence_s + trip_s, unsent_s) < overdue_s and link.sent_at > child.idled_at:
            link.send_bytes(IDLE)
            child.idled_at = link.sent_at
        elif may_knock and not link.posted_bytes and trip_s + self._onward_s() < SLOW_S / 2:
            child.stamper.knock(now)
        else:
            link.send(tree.Beat())


def _keep_latest(found: dict[str, tree.Member], members: list[tree.Member]) -> None:
    """A station that a node has left goes on listing it, with the region that it held then."""
    for member in members:
        found[member.node] = max(member, found.get(member.node, member), key=_recency)


def _recency(member: tree.Member) -> tuple[bool, int, bool]:
    return member.state == "ok", member.serial, member.state == "silent"
