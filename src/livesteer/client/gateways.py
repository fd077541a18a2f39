"""Chooses the gateway that a client talks to.

A client has at most one link to each gateway, and sends on one of them. It moves on when the link breaks, or when
the gateway has sent nothing, not even the answer to a Ping, for SILENCE_S. Moving does not close the old link: answers
that arrive on it late still count. So a gateway that is merely slow costs some repeated requests, and no reconnections.

After DOUBT_S of silence the client asks the other gateways, and moves sooner if one says that it is fit while the
present one has still not spoken. Both must be near: over a slow link, so short a silence means nothing.

A gateway that gives a partial reply may only have lost a station, so the client moves to any that reaches every rank.

A gateway that answers, but slowly, is left for a much quicker one, as `client.slowness` decides.

Each client ranks the gateways at random, and goes back to a higher one as soon as that says that it is fit. This keeps
clients evenly spread. If they stayed where failovers took them, a few faults would leave them all on one gateway.
A gateway can't know of every trouble, so one that has failed this client while it was up is asked later each time.
"""

from __future__ import annotations

import asyncio
import ssl
from collections import deque
from collections.abc import Callable, Container
from functools import partial
from itertools import takewhile
from random import Random
from statistics import median
from typing import Any

from livesteer.client.places import Place
from livesteer.client.slowness import Slowness
from livesteer.client.topology import FileWatch, after_moves
from livesteer.model.errors import SteeringError, Unauthorized, Unavailable
from livesteer.model.release import OURS, refusal
from livesteer.wire import api, codec, link, public
from livesteer.wire.link import Link

PING_S = 0.1
DOUBT_S = 0.2
SILENCE_S = 0.55
STAGGER_S = 0.15  # One dial has this long to itself before the next gateway is tried as well.
SHUN_S = 1.0
ASK_S_MIN, ASK_S_MAX = 0.25, 10.0  # A higher gateway is asked this often whether it is fit.
# A shunned gateway is not asked for this long. It takes 4 s to find that it has lost the log.
WARY_S_MIN, WARY_S_MAX = 4.0, 32.0
REDIAL_S_MIN, REDIAL_S_MAX = 0.02, 0.25
ABANDON_S_MIN, ABANDON_S_MAX = 4.0, 32.0  # After so long a silence, the path itself is taken for dead.
# Other gateways have so long to say whether they reach every rank, and are asked only so often.
SEEK_S, SEEK_AGAIN_S = 0.25, 1.0
QUEUED_BYTES = 256 << 10  # A login's answer that came behind so many was slowed by the client's own replies.
UNNUMBERED = 0  # Logins and pings have this id.

_DECODER = codec.decoder(api.Response)


class Peer:
    """What a client knows of one gateway."""

    def __init__(self, place: Place) -> None:
        self.place = place
        self.link: Link | None = None
        self.dial: asyncio.Task[None] | None = None
        self.ready = False  # True once the client has logged in.
        self.fit = False  # True if the gateway has said that it is fit, since the client last moved.
        self.near = False  # True if the gateway has answered some login within PING_S.
        self.lag_s = 0.0  # This is its last login's round trip, plus the lag that it reported.
        self.trips_s: deque[float] = deque(maxlen=5)  # Its last logins took so long.
        # This says when the unanswered login was sent, and how many bytes had been heard by then.
        self.timed: tuple[float, int] | None = None
        self.quiet_s = 0.0
        self.pinged = False
        self.bytes_heard = 0
        self.dialled_at = self.redial_at = self.shunned_until = self.asked_at = float("-inf")
        self.wary_s = 0.0
        self.redial_s = REDIAL_S_MIN
        self.abandon_s = ABANDON_S_MIN
        self.error: SteeringError | None = None  # The last link ended with this error.
        self.hopeless = False  # True if trying again won't change that error.

    @property
    def opening(self) -> bool:
        return not self.ready and (self.dial is not None or self.link is not None)

    def may_be_asked(self, now: float) -> bool:
        return now >= self.shunned_until + self.wary_s and not (self.opening or self.pinged or self.hopeless)


class Gateways:
    """A client's links to the gateways. `link` is the one on which it now sends."""

    def __init__(
        self,
        places: list[Place],
        token: str,
        random: Random,
        on_response: Callable[[Link, Any], None],
        on_move: Callable[[], None],
        on_refusal: Callable[[SteeringError], None],
    ) -> None:
        self.peers = [Peer(place) for place in random.sample(places, len(places))]
        self.link: Link | None = None  # Requests are sent on this link.
        self.welcome: api.Session | None = None  # This is the newest welcome. All are of the same run.
        self.file: FileWatch | None = None
        self.dials = self.moves = 0
        self._token = token
        self._random = random
        self._on_response = on_response
        self._on_move = on_move
        self._on_refusal = on_refusal
        self._loop = asyncio.get_running_loop()
        self._closed = False
        self._moved_at = 0.0
        self._slowness = Slowness(random)
        self._lacking: Link | None = None  # This link was the last to give a partial reply.
        # The gateways that are sought have still to say whether they reach every rank.
        self._sought_at, self._sought = float("-inf"), set[Peer]()

    def choose(self) -> None:
        """Use the highest gateway that is fit or in use. If that is in doubt, move, or start opening a link."""
        now = self._loop.time()

        def doubts(peer: Peer) -> tuple[bool, bool, bool]:
            return peer.quiet_s >= SILENCE_S, peer.shunned_until > now, not (peer.fit or peer.link is self.link)

        best = min((peer for peer in self.peers if peer.ready), key=doubts, default=None)
        if best is None or any(doubts(best)[:2]):
            self._dial_another(now)
        self._move(best.link if best else None)

    def go_by(self, places: list[Place]) -> None:
        """Take up new addresses. A gateway that has moved keeps its rank, and so its share of clients."""
        known = [peer.place.address for peer in self.peers]
        wanted = [place.address for place in places]
        gone = [peer for peer in self.peers if peer.place.address not in wanted]
        new = [Peer(place) for place in places if place.address not in known]
        for peer in gone:
            self._release(peer)
            at = self.peers.index(peer)
            self.peers[at : at + 1] = [new.pop(0)] if new else []
        self.peers += new
        self.choose()

    def shun(self, failing: Link | None) -> None:
        """Prefer any other gateway for a while: this one is there, but isn't getting requests answered."""
        now = self._loop.time()
        for peer in self.peers:
            if peer.link is failing:
                if now > peer.shunned_until + 2 * WARY_S_MAX:
                    peer.wary_s = WARY_S_MIN
                elif now > peer.shunned_until + peer.wary_s:
                    peer.wary_s = min(2 * peer.wary_s, WARY_S_MAX)
                peer.shunned_until = now + SHUN_S
        self.choose()

    def is_heard(self, link: Link | None) -> bool:
        return any(peer.link is link and peer.ready and peer.quiet_s < SILENCE_S for peer in self.peers)

    def is_in_doubt(self, link: Link | None) -> bool:
        return any(peer.link is link and peer.ready and DOUBT_S <= peer.quiet_s < SILENCE_S for peer in self.peers)

    def greet(self) -> None:
        """Ask for a newer `welcome`."""
        if self.link is not None:
            self.link.send(api.Login(UNNUMBERED, self._token, OURS))

    def tick(self, waited_s: float, owing: Container[Link | None]) -> None:
        """Called while requests are unanswered, with the time for which this process has been listening.

        The link in use is watched for silence, and so are those in `owing`, where queries have been left to wait.
        """
        for peer in self.peers:
            if peer.link is not None and peer.link.received_bytes != peer.bytes_heard:
                peer.bytes_heard = peer.link.received_bytes
                peer.quiet_s = 0.0
                peer.pinged = False
            elif peer.opening or peer.pinged or (peer.ready and (peer.link is self.link or peer.link in owing)):
                peer.quiet_s += waited_s
            if peer.quiet_s >= peer.abandon_s:
                peer.abandon_s = min(2 * peer.abandon_s, ABANDON_S_MAX)
                self._end(peer, Unavailable("it is silent"))
            elif peer.link is not None and peer.ready and peer.quiet_s >= PING_S and not peer.pinged:
                peer.pinged = True
                peer.link.send(api.Ping(UNNUMBERED))
        if self.file and self.welcome and not self.is_heard(self.link):
            self.file.look(self.welcome.run_id, self.go_by)
        self.choose()

    def ask_higher(self) -> None:
        """Called while the client is active. A login's answer says whether a gateway is fit."""
        now = self._loop.time()
        gap_s = min(max((now - self._moved_at) / 4, ASK_S_MIN), ASK_S_MAX)
        for peer in takewhile(lambda peer: self.link not in (None, peer.link), self.peers):
            if now >= peer.asked_at + gap_s and peer.may_be_asked(now):
                self._ask(peer, now)

    def ask_another(self) -> None:
        """If a near gateway is in doubt. The others take turns, from the highest, for as long as its silence lasts."""
        now = self._loop.time()
        quiet = self.link
        if quiet and self.is_in_doubt(quiet) and any(peer.near for peer in self.peers if peer.link is quiet):
            others = [peer for peer in self.peers if peer.link is not quiet and peer.may_be_asked(now)]
            if others:
                self._ask(min(others, key=lambda peer: max(peer.asked_at, quiet.heard_at)), now)

    def seek_quicker(self) -> None:
        """Called while requests wait. Each client tries the others in its own order, so those that leave spread out."""
        now = self._loop.time()
        present = next((peer for peer in self.peers if peer.link is self.link), None)
        if not (present and self.link) or len(self.peers) == 1:
            return
        if self._slowness.should_time(now) and not present.timed:
            self._send_login(present, self.link)
        if self._slowness.take_turn_to_compare(now):
            others = [peer for peer in self.peers if peer is not present and peer.may_be_asked(now)]
            if others:
                self._ask(min(others, key=lambda peer: max(peer.asked_at, self._slowness.found_at)), now)

    def seek_whole(self, lacking: Link) -> bool:
        """This gateway lacks some ranks. Move if another reaches them all. Returns whether that may yet happen."""
        now = self._loop.time()
        if lacking is not self.link:
            return self.link is not None and lacking is self._lacking and now < self._sought_at + SEEK_AGAIN_S
        if now > self._sought_at + SEEK_AGAIN_S:
            self._lacking = lacking
            self._sought_at = now
            self._sought = {peer for peer in self.peers if peer.link is not lacking and not peer.hopeless}
            for peer in self.peers:
                if peer in self._sought and not (peer.opening or peer.pinged):
                    self._ask(peer, now)
        return self.is_seeking

    @property
    def is_seeking(self) -> bool:
        return bool(self._sought) and self._loop.time() < self._sought_at + SEEK_S

    def has_left(self, place: Place) -> bool:
        """Whether this client has moved to another gateway, since that one has stopped answering it."""
        return any(
            peer.place is place and self.link not in (None, peer.link) and (peer.quiet_s >= DOUBT_S or not peer.ready)
            for peer in self.peers
        )

    def trouble(self) -> str:
        """What is wrong with each gateway, for an error message."""

        def state(peer: Peer) -> str:
            if peer.ready:
                return "it is silent" if peer.quiet_s >= SILENCE_S else "it is up, but has not answered"
            return str(peer.error or ("it is silent" if peer.opening else "not tried"))

        return "; ".join(f"gateway {peer.place.address}: {state(peer)}" for peer in self.peers)

    def close(self) -> None:
        self._closed = True
        for peer in self.peers:
            self._release(peer)
        self.link = None

    def _move(self, chosen: Link | None) -> None:
        if chosen is not self.link:
            self.link = chosen
            self._moved_at = self._loop.time()
            for peer in self.peers:
                peer.fit = False
                if chosen and peer.link is chosen:
                    self._slowness.begin(self._moved_at, peer.lag_s)
            if chosen is not None:
                self.moves += 1
                self._on_move()

    def _ask(self, peer: Peer, now: float) -> None:
        peer.asked_at = now
        if peer.link is None:
            self._open(peer, now)
        else:
            peer.pinged = True
            self._send_login(peer, peer.link)

    def _send_login(self, peer: Peer, on: Link) -> None:
        peer.timed = peer.timed or (self._loop.time(), on.received_bytes)
        on.send(api.Login(UNNUMBERED, self._token, OURS))

    def _time_login(self, peer: Peer, welcome: api.Session) -> None:
        if peer.timed and peer.link:
            now = self._loop.time()
            sent_at, heard = peer.timed
            peer.timed = None
            peer.trips_s.append((now - sent_at) * (peer.link.received_bytes - heard < QUEUED_BYTES))
            peer.lag_s = welcome.lag_s + peer.trips_s[-1]
            if peer.link is self.link:
                self._slowness.add(now, peer.lag_s)

    def _dial_another(self, now: float) -> None:
        if self._closed or any(peer.opening and now < peer.dialled_at + STAGGER_S for peer in self.peers):
            return
        idle = [peer for peer in self.peers if not peer.ready and not peer.opening and peer.redial_at <= now]
        if idle:
            self._open(min(idle, key=lambda peer: peer.dialled_at), now)

    def _open(self, peer: Peer, now: float) -> None:
        peer.dialled_at = now
        peer.dial = self._loop.create_task(self._dial(peer))
        self.dials += 1

    async def _dial(self, peer: Peer) -> None:
        address, keys = peer.place.address, peer.place.keys.with_large_records()
        try:
            opened = await link.dial(address, _DECODER, partial(self._receive, peer), partial(self._lost, peer), keys)
        except ssl.SSLCertVerificationError as error:
            reason = f"its certificate is not trusted ({error.verify_message}); name the one to trust with ca="
            return self._end(peer, Unavailable(reason), hopeless=True)
        except public.WrongGateway as error:
            return self._end(peer, Unauthorized(str(error)), hopeless=True)
        except ConnectionRefusedError:
            return self._end(peer, Unavailable("nothing is listening there"))
        except (ConnectionError, ssl.SSLEOFError):
            return self._end(peer, Unavailable("it closed the connection; check the port"))
        except (OSError, UnicodeError) as error:
            return self._end(peer, Unavailable(str(error) or type(error).__name__))
        peer.dial = None
        peer.link = opened
        peer.asked_at = self._loop.time()
        self._send_login(peer, opened)
        if opened.closed:
            self._lost(peer, opened)

    def _receive(self, peer: Peer, source: Link, response: Any) -> None:
        if response.id != UNNUMBERED:
            self._on_response(source, response)
        elif isinstance(response, api.Failure):
            error = response.error()
            self._end(peer, error, hopeless=isinstance(error, Unauthorized))
        elif isinstance(response, api.Session):
            self._logged_in(peer, response)
        elif isinstance(response, api.Moves):
            self.go_by(after_moves([it.place for it in self.peers], response))
        else:
            peer.quiet_s = 0.0
            peer.pinged = False

    def _logged_in(self, peer: Peer, welcome: api.Session) -> None:
        if reason := refusal("the gateway", welcome.release, "this client"):
            return self._end(peer, Unauthorized(reason), hopeless=True)
        if self.welcome is not None and welcome.run_id != self.welcome.run_id:
            reason = f"it serves run {welcome.run_id}, not {self.welcome.run_id}; connect again to follow that run"
            return self._end(peer, Unavailable(reason), hopeless=True)
        self.welcome = welcome
        peer.abandon_s = min(max(ABANDON_S_MIN, 3 * peer.quiet_s), ABANDON_S_MAX)
        peer.ready = True
        peer.quiet_s = 0.0
        peer.error = None
        peer.hopeless = False
        self._time_login(peer, welcome)
        peer.pinged = False
        peer.fit = welcome.fit and self._slowness.may_return_to(peer.lag_s)
        prompt = self._loop.time() < peer.asked_at + PING_S
        peer.near |= prompt
        if welcome.fit and prompt and self.link and self.link.heard_at < peer.asked_at and self._is_outrun_by(peer):
            self._move(peer.link)
        elif peer.fit and (slow := self.link) and slow is not peer.link and self._slowness.should_leave_for(peer.lag_s):
            self._move(peer.link)
            self.shun(slow)
        if peer in self._sought:
            self._sought.remove(peer)
            if welcome.whole and self.link and self.link is self._lacking:
                self._sought.clear()
                self._move(peer.link)
                return self.shun(self._lacking)
        self.choose()

    def _is_outrun_by(self, other: Peer) -> bool:
        """A silence of a few round trips is usual. Both gateways' trips count, since one may be lucky."""
        present = next(peer for peer in self.peers if peer.link is self.link)
        trip_s = max(self._loop.time() - other.asked_at, median(present.trips_s or [0.0]))
        return self.is_in_doubt(self.link) and present.quiet_s > 4 * trip_s

    def _lost(self, peer: Peer, source: Link) -> None:
        if source is peer.link:
            hint = "" if peer.ready else " at login; check the port, and http:// against https://"
            self._end(peer, Unavailable(f"it closed the connection{hint}"))

    def _end(self, peer: Peer, error: SteeringError, hopeless: bool = False) -> None:
        now = self._loop.time()
        self._release(peer)
        peer.error = error
        peer.hopeless = hopeless
        self._sought.discard(peer)
        if now > peer.dialled_at + 4 * REDIAL_S_MAX:
            peer.redial_s = REDIAL_S_MIN
        peer.redial_at = now + peer.redial_s * self._random.uniform(0.5, 1)
        peer.redial_s = min(2 * peer.redial_s, REDIAL_S_MAX)
        self.choose()
        if isinstance(error, Unauthorized):
            if all(other.error for other in self.peers):
                self._on_refusal(error)
        elif all(other.hopeless for other in self.peers):
            self._on_refusal(Unavailable(self.trouble()))

    def _release(self, peer: Peer) -> None:
        dial, old = peer.dial, peer.link
        peer.dial = peer.link = None
        peer.ready = peer.pinged = peer.fit = False
        peer.quiet_s = 0.0
        peer.bytes_heard = 0
        if dial is not None and dial is not asyncio.current_task():
            dial.cancel()
        if old is not None:
            old.close()
