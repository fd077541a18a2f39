"""A client's requests, carried through failovers until each has an answer or its deadline has passed.

Everything here runs on one event loop, and uses only that loop's clock, `wire.link.dial` and the `random` that it
is given. One timer serves all deadlines, and runs only while something is unanswered.

A query that is overdue at a live gateway is repeated at another, and new ones go there too. The rest stay until they
are overdue themselves: they probably wait for a lost node, and every copy would be answered when it returns.
A query is overdue after a third of its timeout, or after up to two thirds if whole replies usually take that long.
Where the ranks answer at boundaries, a gateway mends the loss of one by itself, and a copy could come no sooner. So a
query is overdue only after more than two gaps between them, and only if its copy would have a gap's time.
A gateway that is left before it counts as silent may only be held up, so just a few of its queries are repeated then.

A program that asks again after a refusal, without waiting as it was told to, has its queries refused here until then.
So an overload costs the gateway a few refusals a second, and not one for each query.
"""

from __future__ import annotations

import asyncio
from itertools import count
from random import Random
from typing import Any

import numpy as np

from livesteer.client.followers import Followers, Receiver
from livesteer.client.gateways import SEEK_S, Gateways
from livesteer.client.pipeline import PendingCommand, Pipeline, Upload
from livesteer.client.places import Place
from livesteer.model.coordinates import NUMBERS
from livesteer.model.errors import BadRequest, Ended, Overloaded, RankDied, SteeringError, Unauthorized, Unavailable
from livesteer.wire import api
from livesteer.wire.link import Link

TICK_S = 0.05
MARGIN_S = 0.1  # A gateway is asked to answer this much before the deadline, so that what it has arrives in time.
OVERDUE_S_MIN = 1.0
RETRY_S_MIN, RETRY_S_MAX = 0.02, 0.25
FLOOD_S = 0.02  # Three queries within this time are a flood. A slower client always gets through to a gateway.
CALLS_MAX = 16384
# So many queries may be repeated on a doubt at once, and this share of them in the long run.
COPIES_MAX, COPIES_SHARE = 16.0, 0.05
_OVERDUE_WAITS = 1.5  # A query is overdue only after so many times the usual wait.
_OVERDUE_GAPS = 2.5
_WAIT_KEPT = 0.99  # Each whole reply leaves this much of the usual wait, unless its own was longer.
HOLD_S_MAX = 0.25  # After this long a gateway that refused a query is asked again, whatever it said.
_QUERIES = frozenset((api.Query, api.QueryAll))


def seconds(timeout: Any, default_s: float) -> float:
    """A user's timeout. None stands for the default, and infinity is allowed."""
    if timeout is None:
        return default_s
    if not isinstance(timeout, NUMBERS) or isinstance(timeout, np.timedelta64) or not float(timeout) > 0:
        raise BadRequest(f"timeout must be a number of seconds above 0, not {timeout!r}")
    return float(timeout)


def _settle(future: asyncio.Future[Any], answer: Any) -> None:
    if future.done():
        return
    if isinstance(answer, SteeringError):
        future.set_exception(answer)
    else:
        future.set_result(answer)


class PendingRequest:
    """A request that is safe to repeat. With no message, it only waits for a login."""

    __slots__ = (
        "asked_at",
        "deadline",
        "error",
        "future",
        "links",
        "message",
        "overdue_at",
        "partial",
        "retry_at",
        "retry_s",
        "timeout_s",
        "trusts",
    )

    def __init__(self, message: Any, future: asyncio.Future[Any], now: float, timeout_s: float) -> None:
        self.message = message
        self.future = future
        self.asked_at = now
        self.timeout_s = timeout_s
        self.deadline = self.overdue_at = now + timeout_s
        self.links: list[Link] = []  # These links owe an answer.
        self.trusts: Link | None = None  # A query isn't repeated while this link is heard.
        self.retry_at = now
        self.retry_s = RETRY_S_MIN
        self.error: SteeringError | None = None
        self.partial: Any = None  # A reply that lacks some ranks is kept here, while another gateway may do better.


class Opening(PendingRequest):
    """A request for a subscription. Each copy of it opens one, and all but the one that has answered are ended."""

    __slots__ = ("answered_on", "follower", "sent_on")

    def __init__(self, follower: Receiver, *request: Any) -> None:
        super().__init__(*request)
        self.follower = follower
        self.sent_on: dict[Link, None] = {}
        self.answered_on: Link | None = None


class Session:
    """Sends a client's requests, and repeats them after a failover. `_calls` has those that are unanswered."""

    def __init__(self, places: list[Place], token: str, random: Random) -> None:
        self.token = token
        self.random = random
        self.loop = asyncio.get_running_loop()
        self.seen = api.Seen()
        self.ids = count(1)
        self.closed = False
        self.gateways = Gateways(places, token, random, self._receive, self._moved, self._fail_all)
        self.pipeline = Pipeline(self.gateways, self.ids, random)
        self.followers = Followers(self.gateways, self._ping)
        self._calls: dict[int, PendingRequest] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._dropped = 0  # as `Pipeline.dropped` gave it when the link was chosen
        self._ticked_at = 0.0
        self._copies = COPIES_MAX
        self._asked_at = (-FLOOD_S, -FLOOD_S)  # The last two queries were asked at these times.
        self._refusal = ""  # The latest query to be refused was given this reason.
        self._retry_at = self._held_until = self._heedless_until = float("-inf")
        self._usual_wait_s = 0.0  # Whole replies have lately taken up to so long.
        self._served: tuple[Link | None, int] = None, 0  # The latest whole reply came on this link, with this id.

    @property
    def welcome(self) -> api.Session:
        assert self.gateways.welcome is not None, "log_in comes first"
        return self.gateways.welcome

    @property
    def run_id(self) -> str:
        return self.welcome.run_id

    async def log_in(self, timeout_s: float) -> None:
        await self.request(None, timeout_s)

    def request(self, message: Any, timeout_s: float, follower: Receiver | None = None) -> asyncio.Future[Any]:
        """Send anything but a Submit. The message's id, timeout and Seen are filled in, and a Failure is raised."""
        self.check_open()
        if len(self._calls) >= CALLS_MAX:
            raise Overloaded(f"this client already has {CALLS_MAX} requests unanswered; wait for some of them")
        loop = self.loop
        now = loop.time()
        id = next(self.ids)
        future = loop.create_future()
        if type(message) in _QUERIES:
            earlier, last = self._asked_at
            self._asked_at = last, now
            if self._copies < COPIES_MAX:
                self._copies = min(self._copies + COPIES_SHARE, COPIES_MAX)
            if now < self._retry_at and (error := self._held_back(now, now < earlier + FLOOD_S)):
                # The error comes a moment later, so that a loop which asks again at once lets others run.
                loop.call_soon(_settle, future, error)
                return future
        asked = message, future, now, timeout_s
        call = self._calls[id] = Opening(follower, *asked) if follower else PendingRequest(*asked)
        self._send(id, call, now)
        self.watch()
        return future

    async def insist(self, message: Any, timeout_s: float) -> Any:
        """As `request`, but an overload is waited out while there is time."""
        deadline = self.loop.time() + timeout_s
        while True:
            try:
                return await self.request(message, timeout_s)
            except Overloaded as error:
                pause_s = error.retry_after * self.random.uniform(1, 2)
                if (timeout_s := deadline - self.loop.time() - pause_s) <= 0:
                    raise
            await asyncio.sleep(pause_s)

    def _held_back(self, now: float, flooding: bool) -> Overloaded | None:
        """For a query that is asked sooner than the last refusal said."""
        self._heedless_until = self._retry_at + HOLD_S_MAX
        if flooding and now < self._held_until:
            return Overloaded(f"not sent, since the last refusal still holds: {self._refusal}", self._retry_at - now)
        return None

    def submit(self, order: PendingCommand, upload: Upload | None = None) -> None:
        """Put a command next in this client's order."""
        self.check_open()
        if not self.welcome.can_steer:
            raise Unauthorized(f"{self.welcome.user}'s token may only watch; ask for one that may steer")
        self.pipeline.add(order, upload)
        self.watch()

    def note(self, attempt: int, step: int) -> None:
        """Remember what a reply showed, so that no gateway shows this client anything older."""
        self.seen = self.seen.then(attempt, step, 0)

    def check_open(self) -> None:
        if self.closed:
            raise Unavailable("this connection has been closed; connect again")

    def watch(self) -> None:
        """Something is unanswered: keep time, and have a link."""
        if self._timer is None:
            self._ticked_at = self.loop.time()
            self._timer = self.loop.call_later(TICK_S, self._tick)
        if self.gateways.link is None:
            self.gateways.choose()

    def close(self) -> None:
        self.closed = True
        if self._timer is not None:
            self._timer.cancel()
        self.gateways.close()
        self.followers.moved()
        self._fail_all(Unavailable("the connection was closed"))

    def _ping(self, timeout_s: float) -> None:
        if not self._calls:
            self.request(api.Ping(0), timeout_s).add_done_callback(asyncio.Future.exception)

    def _send(self, id: int, call: PendingRequest, now: float) -> None:
        link = self.gateways.link
        message = call.message
        if link is None or link in call.links or (call.trusts and self.gateways.is_heard(call.trusts)):
            return
        if message is None:
            return self._finish(id, None)
        message.id = id
        is_query = type(message) in _QUERIES
        if self._dropped and is_query:
            lack = f"the log has been restored from a backup that lacks this client's command {self._dropped}"
            return self._finish(id, BadRequest(f"{lack}; look at its history, and connect again"))
        if is_query or hasattr(message, "timeout_s"):
            left_s = call.deadline - now
            left_s -= MARGIN_S if left_s > 10 * MARGIN_S else left_s / 10
            message.timeout_s = 1e-3 if left_s < 1e-3 else left_s if left_s < api.TIMEOUT_S_MAX else api.TIMEOUT_S_MAX
        if is_query:
            message.seen = self.seen
        elif isinstance(call, Opening):
            message.seen = self.seen
            call.sent_on[link] = None
        call.links.append(link)
        link.send(message)
        if not (is_query and message.step_min >= 0):
            third_s = min(call.timeout_s, api.TIMEOUT_S_MAX) / 3
            usual_s = min(_OVERDUE_WAITS * self._usual_wait_s, 2 * third_s) if is_query else 0.0
            gap_s = self._gap_s(call)
            overdue_at = now + max(OVERDUE_S_MIN, third_s, usual_s, _OVERDUE_GAPS * gap_s)
            call.overdue_at = overdue_at if overdue_at + gap_s < call.deadline else call.deadline
            call.trusts = link if is_query else None

    def _gap_s(self, call: PendingRequest) -> float:
        return self.welcome.gap_s if type(call.message) in _QUERIES else 0.0

    def _receive(self, link: Link, response: Any) -> None:
        id = response.id
        kind = type(response)
        replies = (response,) if kind is api.Reply else response.replies if kind is api.Replies else ()
        for it in (response.reply,) if kind is api.Recorded else (response,) if kind is api.Series else replies:
            it.run_id, it.parent_run_id = self.welcome.run_id, self.welcome.parent_run_id
        if id not in self._calls:
            if follower := self.followers.by_id.get(id):
                return follower.receive(response) if link is follower.link else None
            if kind is api.Failure:
                self.seen = self.seen.after(response)
            return link.send(response) if kind is api.Echo else self.pipeline.receive(link, response)
        if kind is api.Failure:
            return self._failed(link, id, self._calls[id], response.error())
        if type(call := self._calls[id]) is Opening:
            call.answered_on = link
        for reply in replies:
            if reply.missing and self._may_do_better(link, call, response):
                return
        if replies and not replies[0].missing:
            self._served = link, id
            if type(call.message) in _QUERIES and call.message.step_min < 0:
                self._usual_wait_s = max(self.loop.time() - call.asked_at, _WAIT_KEPT * self._usual_wait_s)
        self._finish(id, response)

    def _is_slow_itself(self, id: int, call: PendingRequest) -> bool:
        """Whether its gateway has answered a later query whole, so that another would hardly do better."""
        link, served = self._served
        return type(call.message) in _QUERIES and served > id and link in call.links[-1:]

    def _may_do_better(self, link: Link, call: PendingRequest, partial: Any) -> bool:
        """Hold a partial reply back while other gateways say whether they reach every rank."""
        if call.partial or call.deadline - self.loop.time() < 2 * SEEK_S or not self.gateways.seek_whole(link):
            return False
        call.partial = partial
        call.trusts = None
        call.overdue_at = call.deadline
        call.links = [link]
        return True

    def _failed(self, link: Link, id: int, call: PendingRequest, error: SteeringError) -> None:
        now = self.loop.time()
        call.links = [other for other in call.links if other is not link and not other.closed]
        call.trusts = None if call.trusts is link else call.trusts
        hopes = [it for it in call.links if it is self.gateways.link or self.gateways.is_heard(it)]
        if isinstance(error, Overloaded) and hopes:
            call.error, call.trusts = error, hopes[-1]  # Another copy may yet be answered.
        elif (
            not isinstance(error, Unavailable)
            or isinstance(error, RankDied | Ended)
            or call.deadline - now < MARGIN_S + TICK_S
        ):
            if isinstance(error, Overloaded) and type(call.message) in _QUERIES:
                self._note_refusal(error, now)
            # A last try that left the gateway no time says only that it ran out. The try before gave the reason.
            hurried = type(error) is Unavailable and getattr(call.message, "timeout_s", MARGIN_S) < MARGIN_S
            self._finish(id, call.error if hurried and isinstance(call.error, Unavailable) else error)
        else:
            call.error = error
            call.retry_at = now + call.retry_s
            call.retry_s = min(2 * call.retry_s, RETRY_S_MAX)
            if not hopes and call.deadline - now < min(self._gap_s(call), call.timeout_s / 2):
                self._finish(id, error)  # Another try would hardly meet a boundary.
            if link is self.gateways.link:
                self.gateways.shun(link)

    def _finish(self, id: int, answer: Any) -> None:
        call = self._calls.pop(id)
        if call.partial and isinstance(answer, Unavailable | Overloaded):
            answer = call.partial
        if type(answer) is not api.Status:  # It counts only if the caller is shown it: see `Run.status`.
            self.seen = self.seen.after(answer)
        if type(call) is Opening:
            self._finish_opening(id, call, not (isinstance(answer, SteeringError) or call.future.done()))
        _settle(call.future, answer)

    def _finish_opening(self, id: int, call: Opening, is_wanted: bool) -> None:
        for link in call.sent_on:
            if is_wanted and link is call.answered_on:
                self.followers.add(link, id, call.follower)
            else:
                link.send(api.Unsubscribe(id))

    def _note_refusal(self, error: Overloaded, now: float) -> None:
        self._refusal = str(error)
        self._retry_at = now + error.retry_after
        if now < self._heedless_until:
            self._held_until = now + min(error.retry_after, HOLD_S_MAX)

    def _moved(self) -> None:
        now = self.loop.time()
        self._dropped = self.pipeline.dropped()
        self.pipeline.rewind()
        self.followers.moved()
        for id, call in list(self._calls.items()):
            if self._copies >= 1 and self.gateways.is_in_doubt(call.trusts):
                self._copies = self._copies - 1
                call.trusts = None
            self._send(id, call, now)

    def _fail_all(self, error: SteeringError) -> None:
        for id in list(self._calls):
            self._finish(id, type(error)(str(error)))
        self.pipeline.abandon(error)
        self.followers.moved()

    def _tick(self) -> None:
        self._timer = None
        self.gateways.ask_higher()
        if not self._calls and not self.pipeline.busy:
            return
        now = self.loop.time()
        # A tick that comes late means that this process was held up, which says nothing about the gateway.
        waited_s = min(now - self._ticked_at, 2 * TICK_S)
        self.watch()
        self.gateways.tick(waited_s, {call.trusts for call in self._calls.values()})
        if now > self._retry_at + OVERDUE_S_MIN:  # In an overload, a move would only add work.
            self.gateways.ask_another()
            self.gateways.seek_quicker()
        self.pipeline.tick(now)
        slow: dict[Link, None] = {}
        for id, call in list(self._calls.items()):
            if call.future.done():
                self._finish(id, None)
            elif now >= call.deadline:
                late = Unavailable(f"no answer in {call.timeout_s:g} s ({self.gateways.trouble()})")
                self._finish(id, call.error or late)
            elif call.partial and self.gateways.link in call.links[:1] and not self.gateways.is_seeking:
                self._finish(id, call.partial)
            elif call.overdue_at <= now < call.deadline - call.timeout_s / 3 and self._is_slow_itself(id, call):
                call.overdue_at = call.deadline - call.timeout_s / 3  # Another gateway still gets the last third.
            elif now >= call.overdue_at:
                call.overdue_at = call.deadline
                call.trusts = None
                slow |= dict.fromkeys(call.links[-1:])
            elif now >= call.retry_at:
                self._send(id, call, now)
        for link in slow:
            self.gateways.shun(link)
