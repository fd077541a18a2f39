"""A child's link to a parent, kept up for as long as the child lives."""

from __future__ import annotations

import asyncio
import logging
import math
import zlib
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from livesteer.model import lags
from livesteer.model.catalogue import Catalogue
from livesteer.model.cluster import Cluster
from livesteer.model.release import Release, refusal
from livesteer.tree import delays, topology
from livesteer.tree.pulse import DROP_AFTER_SILENCES
from livesteer.wire import codec, secure, stripes, tree
from livesteer.wire.link import Link, dial
from livesteer.wire.tasks import keep_running
from livesteer.wire.tls import Tls

_HOME_RETRY_S = 10.0
_COMPARE_S_MIN, _COMPARE_S_MAX = 0.5, 300.0  # between looks for a quicker parent, doubling
_SPREAD_S = 0.5  # over which a cell's agents begin to look
_LIFE_S_MIN = 0.1  # a link that ends sooner may do so every time, so the next waits for the rest of this
_PATIENCE_MAX, _CALM_S = 8, 5.0
_downward = codec.decoder(tree.Downward)
logger = logging.getLogger(__name__)


class Uplink:
    """Dials `addresses` in order until one answers, and goes back to the first when that is there again.

    Waking costs a node more than anything else that an idle agent does, so a child speaks in answer to its parent's
    beats, and its one timer, for when silence would run out, is put back before it fires. One beat before that, the
    others are dialled, and one is taken if it answers while the first has still not spoken. Once the parent
    `is_silent`, it is dialled anew too. Its link is kept until another has been answered, or for several silences,
    since a parent that is only held up will still read all that was sent. If a successor falls silent too, the fault is
    probably load, or ours, so the wait doubles and a slow network doesn't cause endless reconnections.

    A parent says what it and the link add to a round trip. If that is slow, the others are tried in turn, ever more
    rarely, and one that is much better is taken. Each such move doubles the wait before the first is tried again.
    If the parent admits to no lag, the fault may be this node's, so the other link is first measured in the same way.
    A move delays the queries that are under way by `move_cost_s`, so a lag that is small beside that is not slow.
    """

    def __init__(
        self,
        cluster: Cluster,
        name: str,
        addresses: list[str],
        on_open: Callable[[Link], None],
        on_message: Callable[[Link, Any], None],
        on_close: Callable[[Link], None] = lambda link: None,
        striped: bool = False,
        timings: Callable[[float], tree.Timings] = tree.Timings,
        move_cost_s: Callable[[], float] = float,
        before_beat: Callable[[], None] = lambda: None,
        answer_knock: Callable[[float], bytes] = lambda now: b"",
    ) -> None:
        self._before_beat, self._answer_knock = before_beat, answer_knock
        self.lag_s = 0.0
        self._move_cost_s = move_cost_s
        self._timings = timings
        self._compare_at = -math.inf
        self._compare_s = _COMPARE_S_MIN
        self._comparisons = 0
        self._compare_due = self._parent_admits = False
        self._home_s = _HOME_RETRY_S
        self.link: Link | None = None
        self.is_silent = False
        self.dials = self.links_made = 0
        self.release: Release | None = None  # The parent that last answered has this one, even if it was refused.
        self._refusals: set[str] = set()
        self._cluster, self._name, self._addresses = cluster, name, addresses
        self._on_open, self._on_message, self._on_close = on_open, on_message, on_close
        self._loop = asyncio.get_running_loop()
        self._left_at = self._loop.time()  # It last left its first parent then, or it started then.
        self._losses = 0  # So many times in a row it has had to leave that parent soon after going back.
        self._changed = asyncio.Event()
        self._at, self._striped = 0, striped
        self._catalogue: Catalogue | None = None
        self._orphaned = self._unheard = self._in_doubt = False
        self._unheard_at: float | None = None
        self._patience = 1
        self._silenced_at = -_CALM_S
        self._watch: asyncio.Handle | None = None
        self._seeking: asyncio.Task[str | None] | None = None
        self._due_at = self._adopted_at = 0.0
        self._task = keep_running(f"the link of {name}", self._keep)

    def send(self, message: tree.Message) -> None:
        if self.link:
            self.link.send(message)

    def send_roster(self, roster: tree.Roster) -> None:
        """Declarations are most of a roster's size, and rarely change."""
        self.send(replace(roster, catalogue=None) if roster.catalogue == self._catalogue else roster)
        self._catalogue = roster.catalogue

    def redirect(self, addresses: list[str]) -> None:
        """After a parent has moved. A link to one that hasn't is kept."""
        before, self._addresses = self._addresses, addresses
        if addresses != before:
            self._task.cancel()
            self._task = keep_running(f"the link of {self._name}", self._keep)
        if self.link and addresses[self._at] != before[self._at]:
            self.link.close()

    def close(self) -> None:
        self._task.cancel()
        if self.link:
            self.link.close()

    @property
    def is_heard(self) -> bool:
        return self.link is not None and not self.is_silent

    @property
    def _troubled(self) -> bool:
        return self._orphaned or self._unheard or self._in_doubt

    async def _keep(self) -> None:
        count, turn, failures = len(self._addresses), 0, 0
        while True:
            if self.link and not self._troubled:
                turn, failures = self._at + 1, 0
                self._changed.clear()
                again_at = self._adopted_at + _LIFE_S_MIN
                try:
                    await asyncio.wait_for(self._changed.wait(), self._away_s() if self._at else None)
                except TimeoutError:
                    await self._try_home()
                if self._compare_due:
                    await self._compare()
                if (left_s := again_at - self._loop.time()) > 0:
                    await asyncio.sleep(left_s)
            elif not await self._replace_with(turn % count):
                turn, failures = turn + 1, failures + 1
                # Once a few have failed, nothing may be started yet; don't have every node dial every station.
                if failures >= min(count, 3):
                    await asyncio.sleep(min(0.02 * failures, self._cluster.silence_s * (2 if self.is_heard else 0.5)))

    def _away_s(self) -> float:
        """A station is usually back soon, and until its agents are, the others carry more than their share."""
        if self._losses > 1 or self._home_s > _HOME_RETRY_S:
            return self._home_s
        return min(max((self._loop.time() - self._left_at) / 4, _COMPARE_S_MIN), self._home_s)

    async def _try_home(self) -> None:
        """That parent may be frozen, so trouble with the present one calls the try off."""
        trying = self._loop.create_task(self._try(0, lags.is_no_worse, measure=self._home_s > _HOME_RETRY_S))
        changed = self._loop.create_task(self._changed.wait())
        try:
            await asyncio.wait([trying, changed], return_when=asyncio.FIRST_COMPLETED)
        finally:
            trying.cancel()
            changed.cancel()

    async def _replace_with(self, at: int) -> bool:
        """Only a doubt is called off if the parent speaks meanwhile. One that is dialled again drops its old link."""
        only_doubted = self._in_doubt
        return await self._try(at, lambda *_: self._troubled or not only_doubted)

    async def _compare(self) -> None:
        if self.link and not self._troubled:
            others = [at for at in range(len(self._addresses)) if at != self._at]
            at = others[self._comparisons % len(others)]
            self._comparisons += 1
            if await self._try(at, lags.is_much_better, measure=not self._parent_admits):
                logger.warning("%s has left a slow parent", self._name)
                self._home_s = min(2 * self._home_s, _COMPARE_S_MAX)
        self._compare_due = False
        self._compare_at = self._loop.time() + self._compare_s
        self._compare_s = min(2 * self._compare_s, _COMPARE_S_MAX)

    def _take_stamp(self, link: Link, stamp: tree.Stamp, now: float) -> None:
        link.received_messages -= 1  # It rode with another.
        delays.answer(link, stamp, self._timings)
        slow_s = max(lags.SLOW_S, self._cluster.heartbeat_s / 5)  # In a crowd on one machine, every parent lags.
        before_s, self.lag_s = self.lag_s, stamp.link_s + stamp.lag_s
        if self.lag_s > slow_s:
            slow_s = max(slow_s, self._move_cost_s() / 4)
        self._parent_admits = stamp.lag_s > self.lag_s / 4
        if now > self._compare_at + 2 * _COMPARE_S_MAX:
            self._compare_s = _COMPARE_S_MIN
            self._home_s = _HOME_RETRY_S
        if self.lag_s <= slow_s or len(self._addresses) == 1 or self._compare_due:
            return
        if before_s <= slow_s:
            wait_s = delays.SKEW_S + _SPREAD_S * zlib.crc32(self._name.encode()) / 2**32
            self._compare_at = max(self._compare_at, now + wait_s)
        elif now >= self._compare_at:
            self._compare_due = True
            self._changed.set()

    def _seek_lone_station(self) -> None:
        """No other station can say that it has moved, so the gateways are asked."""
        is_lone = self._cluster.layout.id and self._addresses == self._cluster.stations[:1]
        if is_lone and (not self._seeking or self._seeking.done()):
            self._seeking = self._loop.create_task(topology.swap_with_a_gateway(self._cluster))

    async def _try(self, at: int, is_worth: Callable[[float, float], bool], measure: bool = False) -> bool:
        """A frozen parent's kernel still accepts connections, so the link counts only once it has been answered.

        `is_worth` is given that parent's lag and the present one's. To `measure` the first takes a few seconds.
        """
        answered: asyncio.Future[None] = self._loop.create_future()
        measured_at = self._loop.time() + delays.SETTLED_S
        link_s: float | None = None
        admitted_s, greeted, ready_at = 0.0, False, -math.inf

        def first(link: Link, message: Any) -> None:
            nonlocal link_s, admitted_s, greeted, ready_at
            if link_s is None:
                link_s = link.heard_at - link.sent_at
            is_pressed = not self.link or self._troubled or (self._parent_admits and self.lag_s > lags.SLOW_S)
            if isinstance(message, tree.Stamp):
                link.send(tree.Timings(message.at))
                link_s, admitted_s = message.link_s or link_s, message.lag_s
            elif not greeted and not self._accepts(message, at):
                link.close()
            elif not greeted and at != self._at and self._may_share_a_stall(message):
                ready_at = link.heard_at + self._cluster.heartbeat_s / 2  # Our own parent may soon speak.
            elif (
                not answered.done()
                and link.heard_at > ready_at
                and (not measure or is_pressed or link.heard_at > measured_at)
            ):
                answered.set_result(None)
                beat = message if isinstance(message, tree.Beat) else tree.Beat()
                lag_s = max(beat.lag_s, admitted_s) + link_s  # Of the beats, only the first gives a lag.
                if not self.is_heard or at == self._at or (not beat.orphaned and is_worth(lag_s, self.lag_s)):
                    self.lag_s = beat.lag_s
                    self._adopt(link, at)
                    self._receive(link, message)
            greeted |= not isinstance(message, tree.Stamp)

        def closed(link: Link) -> None:
            if not answered.done():
                answered.set_exception(ConnectionResetError())
                answered.exception()

        if self.is_heard and (self._orphaned or self._in_doubt) and at == self._at:
            return False
        self.dials += 1
        self._seek_lone_station()
        link, allowed_s = None, self._cluster.silence_s * max(self._patience, 2)
        try:
            async with asyncio.timeout(allowed_s):
                link = await dial(self._addresses[at], _downward, first, closed, secure.tree_keys(self._cluster))
            if self.link and at == self._at and not self._troubled:
                return False  # A greeting would make this parent drop the link that has just recovered.
            link.send(tree.Hello.of(self._name, is_spare=bool(self.link) and at == self._at))
            async with asyncio.timeout(allowed_s + delays.SETTLED_S * measure):
                await answered
        except OSError:
            pass
        finally:
            answered.cancel()
            if link and link is not self.link:
                link.close()
        return link is not None and link is self.link

    def _may_share_a_stall(self, greeting: tree.Beat) -> bool:
        """Whether that parent has just been held up too, or none has answered before our own's silence ran out."""
        is_late = self.is_silent or greeting.lag_s > self._cluster.heartbeat_s
        return is_late and self._in_doubt and self.link is not None

    def _accepts(self, answer: Any, at: int) -> bool:
        """Whether the parent that gave this answer to the Hello has our protocol. Each new refusal is logged once."""
        if isinstance(answer, tree.Denied):
            self.release, reason = None, answer.reason
        else:
            self.release = getattr(answer, "release", None) or Release()
            reason = refusal(f"the parent at {self._addresses[at]}", self.release, self._name)
        if reason and reason not in self._refusals:
            self._refusals.add(reason)
            logger.error("%s", reason)
        return not reason

    def _adopt(self, link: Link, at: int) -> None:
        if self.link and self._in_doubt:
            self._leave_silent(self.link)
        elif self.link:
            self.link.close()
        logger.info("%s is linked to %s", self._name, self._addresses[at])
        if at and not self._at:
            now = self._loop.time()
            self._losses = 1 + self._losses * (now < self._adopted_at + _HOME_RETRY_S)
            self._left_at = now
        link.on_message, link.on_close = self._receive, self._closed
        self.link, self._at, self._unheard_at = link, at, None
        self.links_made += 1
        self._orphaned = self._unheard = self._in_doubt = self.is_silent = False
        self._catalogue, self._adopted_at = None, self._loop.time()
        self._check(link, self._adopted_at)
        if self._striped:
            greeting = tree.Hello.of(self._name, stripe=True)
            stripes.open_for(link, self._addresses[at], secure.tree_keys(self._cluster), greeting)
        self._on_open(link)

    def _closed(self, link: Link) -> None:
        self.link = None
        if self._watch:
            self._watch.cancel()
        self._changed.set()
        self._on_close(link)

    def _receive(self, link: Link, message: Any) -> None:
        kind, now, heartbeat_s = type(message), link.heard_at, self._cluster.heartbeat_s
        if kind is tree.Idle:
            return self._take_idle(link)
        if kind is tree.Knock:
            return self._take_knock(link)
        was_silent, self.is_silent, self._in_doubt = self.is_silent, False, False
        if kind is tree.Beat:
            self._take_beat(message, now)
        elif kind is tree.Stamp:
            self._take_stamp(link, message, now)
        elif kind is tree.Moved:
            self._cluster.adopt(message.topology)
        else:
            self._on_message(link, message)
        if was_silent or self._due_at - now < heartbeat_s * 2.25:
            self._listen_anew(link)
        # Speaking unasked, beside other traffic, saves the wake for the parent's question.
        if now - link.sent_at > heartbeat_s * (0.5 if kind is tree.Beat else 1.5):
            self._before_beat()
            if link.sent_at < now:
                link.send(tree.Beat())

    def _take_idle(self, link: Link) -> None:
        """On a sealed link, later ones are read only with what follows them. `_check` counts them all the same."""
        if self._in_doubt:
            self._listen_anew(link)
        if not link.shortcuts:
            link.shortcuts = {delays.IDLE: self._take_idle, delays.KNOCK: self._take_knock}
            if isinstance(link.transport, Tls):
                link.transport.sleep_through(len(delays.IDLE))

    def _take_knock(self, link: Link) -> None:
        """It stands for a plain Beat, and a Stamp with no lag."""
        self.lag_s, self._unheard_at, self._orphaned, self._unheard = 0.0, None, False, False
        self._listen_anew(link)
        link.send_bytes(self._answer_knock(link.heard_at))

    def _listen_anew(self, link: Link) -> None:
        self.is_silent = self._in_doubt = False
        if self._watch and not link.closed:
            self._watch.cancel()
            self._check(link, link.heard_at)

    def _take_beat(self, beat: tree.Beat, now: float) -> None:
        """Beats that piled up while this process was busy say "unheard" too, but they all arrive at once."""
        since, heartbeat_s = self._unheard_at, self._cluster.heartbeat_s
        if not beat.unheard or since is None or now - since > 2 * heartbeat_s * self._patience:
            since = self._unheard_at = now if beat.unheard else None
        self._orphaned = beat.orphaned and len(self._addresses) > 1
        self._unheard = since is not None and now - since > 0.75 * heartbeat_s * self._patience
        if self._troubled:
            self._changed.set()

    def _check(self, link: Link, due_at: float) -> None:
        now, cluster = self._loop.time(), self._cluster
        if now - link.heard_at > cluster.heartbeat_s and isinstance(link.transport, Tls):  # An Idle may wait unread.
            link.heard_at = max(link.heard_at, now - link.transport.quiet_s())
        if now - self._silenced_at > _CALM_S * self._patience:
            self._patience = 1
        doubt_s = cluster.silence_s - min(cluster.heartbeat_s, cluster.silence_s / 3)
        may_doubt = len(self._addresses) > 1 and not self._in_doubt
        silence_s = cluster.silence_s * (DROP_AFTER_SILENCES if self.is_silent else 1)
        left_s = link.heard_at + (doubt_s if may_doubt else silence_s) * self._patience - now
        if now - due_at > cluster.heartbeat_s / 2:  # it was this process that was held up: listen a little longer
            left_s = max(left_s, min(now - due_at, 2 * cluster.heartbeat_s))
        if left_s > 0.002:
            self._due_at = now + left_s
            self._watch = self._loop.call_later(left_s, self._check, link, self._due_at)
        elif not self.is_silent:
            self._in_doubt, self.is_silent = True, not may_doubt
            self._changed.set()
            self._check(link, now)
        else:
            self._leave_silent(link)

    def _leave_silent(self, link: Link) -> None:
        now = self._loop.time()
        logger.warning("%s leaves a parent that has fallen silent", self._name)
        if now - self._silenced_at < 2 * self._cluster.silence_s * self._patience:
            self._patience = min(2 * self._patience, _PATIENCE_MAX)
        self._silenced_at = now
        link.close()
