"""Who subscribes to what.

A topic is some views with their arguments. It is evaluated once for all of its subscribers. Those who want it equally
often form a cadence, and get the same steps.

Nothing is queued for a subscriber. One that can't take an update is owed one, and gets the newest when it can.
"""

from __future__ import annotations

import math
from collections.abc import Hashable
from typing import Any, Protocol

from livesteer.budget.scheduler import Job
from livesteer.gateway.caller import Caller
from livesteer.gateway.flight import Flight
from livesteer.wire import api, updates


class Update:
    """One evaluation of a topic. Fronts keep its `encodings` here, so that each is made once."""

    __slots__ = ("encodings", "made_at", "response", "shown", "size")

    def __init__(self, response: api.Reply | api.Replies, now: float) -> None:
        self.response = response
        self.shown = updates.shown_by(response)
        self.made_at = now
        self.encodings: dict[Hashable, Any] = {}
        self.size = 0  # of those


class Sink(Protocol):
    """A client's connection, as its subscriptions see it."""

    def added_to(self, seen: api.Seen) -> api.Seen:
        """With all that the connection has been shown, and has had confirmed."""

    def push(self, subscriber: Subscriber, update: Update) -> bool:
        """False if it can't be sent now. The sink then calls `Subscriptions.catch_up` when it can."""

    def tell(self, response: api.Ack | api.Failure) -> None: ...

    def forget(self, subscriber: Subscriber) -> None: ...


class Subscriber:
    __slots__ = (
        *("cadence", "caller", "free_at", "held_since", "is_closed", "is_owed", "last", "request", "roomless_since"),
        "sink",
    )

    def __init__(self, caller: Caller, request: api.Subscribe | api.SubscribeAll, sink: Sink) -> None:
        self.caller = caller
        self.request = request
        self.sink = sink
        self.last = request.after
        self.cadence: Cadence | None = None  # from its first answer on
        self.free_at = -math.inf  # It has joined others out of their turn, and its own interval lasts until then.
        self.is_owed = False
        self.is_closed = False
        self.held_since = math.inf  # It has waited from then on for its first update, with no word.
        self.roomless_since = math.inf  # The same, for the gateway to have the memory for an update.

    @property
    def seen(self) -> api.Seen:
        return self.sink.added_to(self.request.seen)

    def offer(self, update: Update, is_due: bool) -> None:
        """An update that is not due is sent only if it tells of more than a later step.

        It must have the commands that a query would, and be no older than what had been seen at the one before.
        If it had to be as new as all answers since, a quick subscription would starve a slower one.
        """
        request, shown = self.request, update.shown
        if is_due and self.cadence and update.made_at < self.free_at:
            is_due, self.cadence.was_passed_over = False, True
        every = request.every if is_due or self.is_owed else updates.EVERY_MAX
        if self.is_closed or not updates.is_news(shown, self.last, every):
            return
        before, seen = request.seen, self.seen
        if shown.index >= seen.index_due(shown.ended) and (shown.attempt, shown.step) >= (before.attempt, before.step):
            self.is_owed = not self.sink.push(self, update)
            if not self.is_owed:
                self.last, request.seen = shown, seen


class Cadence:
    """Its next update is the first from `due_step` on, and is not sent before `free_at`."""

    def __init__(self, topic: Topic, every: int, interval_s: float, last: api.Shown, now: float) -> None:
        self.topic = topic
        self.every = every
        self.interval_s = interval_s
        self.subscribers: dict[Subscriber, None] = {}
        self.beat: tuple[int, int] | None = None  # at which the ranks would answer it unasked
        self.beat_patience = 0  # how far past `due_step` such an answer may come
        self.patience = 0  # the same while they do come, and otherwise 0
        self.was_passed_over = False  # by a newcomer, who needs another turn even if the run stands still
        self.late_in_a_row = 0  # updates that were further apart than its beat
        self._advance(last, now)

    @property
    def is_wanted(self) -> bool:
        """Whether anybody could take another update."""
        return not all(it.is_owed for it in self.subscribers)

    def owes_turn(self, now: float) -> bool:
        return self.was_passed_over and now >= self.free_at

    def takes(self, shown: api.Shown, now: float) -> bool:
        """Whether this is its next update."""
        if is_due := updates.is_news(shown, self.last, self.every if now >= self.free_at else updates.EVERY_MAX):
            is_late = self.beat and shown.ordinal - self.last.ordinal > 1.25 * self.beat[0]
            self.late_in_a_row = self.late_in_a_row + 1 if is_late else 0
            self._advance(shown, now)
        elif is_due := self.owes_turn(now):
            self._advance(self.last, now)
        return is_due

    def _advance(self, shown: api.Shown, now: float) -> None:
        self.last, self.was_passed_over = shown, False
        self.due_step = shown.step + self.every
        self.free_at = now + self.interval_s


class Topic:
    def __init__(self, name: bytes, questions: list[api.Question], is_single: bool) -> None:
        self.name = name
        self.questions = questions
        self.is_single = is_single  # Its updates are a Reply, and not Replies.
        self.cadences: dict[tuple[int, float], Cadence] = {}
        self.newest = api.Shown()
        self.latest: Update | None = None  # kept for a moment, for those who can't take it at once
        self.timeout_s = 0.0  # the longest that a subscriber has allowed
        self.asking: object = None  # the query that is under way for it
        self.flight: Flight | None = None  # that query, as the gateway holds it
        self.job: Job | None = None  # what the budget took the last such query for
        self.is_in_doubt = False  # Something may have changed without a step, so it is to be asked for as it is now.
        self.stride = 0.0  # between the numbers of two steps, once that is known
        self.barred_until = -math.inf  # from persistent on the nodes
        self.rests_until = -math.inf  # after a failure

    @property
    def subscribers(self) -> list[Subscriber]:
        return [it for cadence in self.cadences.values() for it in cadence.subscribers]

    @property
    def payer(self) -> str:
        """The user who is charged for it while they can afford it: the earliest of those who want it most often."""
        return next(iter(self.cadences[min(self.cadences)].subscribers)).caller.user

    def land(self) -> None:
        """Its query has been answered or refused."""
        if self.flight and self.flight.bill.job.connection:  # Otherwise it was never weighed.
            self.job = self.flight.bill.job
        self.asking = self.flight = None

    def takes(self, update: Update) -> bool:
        """False if a later step has overtaken it."""
        shown, before = update.shown, self.newest
        if is_newest := (shown.attempt, shown.step) >= (before.attempt, before.step):
            if shown.attempt == before.attempt and shown.ordinal > before.ordinal:
                self.stride = (shown.step - before.step) / (shown.ordinal - before.ordinal)
            self.newest = shown
            self.latest = update
        return is_newest


def questions_of(request: api.Subscribe | api.SubscribeAll) -> list[api.Question]:
    if isinstance(request, api.SubscribeAll):
        return request.questions
    return [api.Question(request.object, request.view, request.args, request.key)]


def query_for(
    questions: list[api.Question], is_single: bool, timeout_s: float, seen: api.Seen, step_min: int = -1
) -> api.Query | api.QueryAll:
    if not is_single:
        return api.QueryAll(0, questions, timeout_s, seen, step_min)
    (only,) = questions
    return api.Query(0, only.object, only.view, only.args, timeout_s, seen, step_min, key=only.key)
