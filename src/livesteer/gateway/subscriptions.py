"""Keeps subscribers supplied.

A subscriber's first update is an ordinary query of its own, so its mistakes and its `seen` affect nobody else. Then it
joins a topic, which is evaluated with the budget that queries leave. Unless the topic stands on the nodes, the gateway
asks for it once when a step is due. It also asks whenever the run changes in a way that brings no step: a node is lost
or returns, or the run resumes or ends.

A topic is asked for at the pace of the most eager subscriber who can afford it, and is charged to that one. So nobody
waits for another's debt, or pays for another's pace. If it can't be had within its timeout, its subscribers are told
why, by an `Overloaded` that is not final.
"""

from __future__ import annotations

import asyncio
import math
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any
from weakref import WeakValueDictionary

from msgspec.structs import replace

from livesteer.gateway.caller import Caller, Respond
from livesteer.gateway.flight import QUEUED, Flight
from livesteer.gateway.memory import Allowance, Memory
from livesteer.gateway.offers import Offers
from livesteer.gateway.persistent import Persistent
from livesteer.gateway.persistent_topics import REVIEW_S, PersistentTopics
from livesteer.gateway.run_state import RunState
from livesteer.gateway.topics import Cadence, Subscriber, Topic, Update, query_for, questions_of
from livesteer.model.errors import Overloaded, RankDied, Unavailable
from livesteer.wire import api, codec, updates

SWEEP_S = 0.02
_RETRY_S, _RETRY_S_MAX = 0.5, 2.0
_AHEAD_STEPS = 2  # A query is made so long before its step, and waits for it in the gateway.
_ASKS_IN_A_PASS = 8  # Other clients are served between passes of the loop.
_LATEST_S, _LATEST_BYTES_MAX = 2.0, 16 << 20
_RECENT_S = 0.1
_PATIENCE = 0.75  # of its timeout, for which a subscriber's first update is tried for in silence

Ask = Callable[[Caller, Any, Respond], Flight | None]


class Subscriptions:
    """Groups equal subscriptions into `topics`, so that each update is evaluated once for all their subscribers."""

    def __init__(self, run_state: RunState, persistent: Persistent, ask: Ask, counters: Counter[str]) -> None:
        self.topics: dict[bytes, Topic] = {}
        self._run_state = run_state
        self._ask = ask
        self._admission = persistent.admission
        self._counters = counters
        self._loop = asyncio.get_running_loop()
        self._cadences: dict[Cadence, None] = {}
        self._offers = Offers(self._ended)
        self._memory = Memory()  # for answers on their way, apart from what queries use
        self._callers: WeakValueDictionary[str, Caller] = WeakValueDictionary()
        self._condition = self._present_condition()
        self._persistent = PersistentTopics(persistent, self._patient, self._answered_unasked)
        self._reviewed_at = 0.0
        self._sweeper: asyncio.Handle | None = None
        self._looker: asyncio.Handle | None = None

    def open(self, subscriber: Subscriber) -> None:
        """Ask for its first update. That is repeated until it has one, or can never have one."""
        if subscriber.is_closed:
            return
        request = subscriber.request
        subscriber.held_since = min(subscriber.held_since, self._loop.time())
        caller = self._patient(subscriber.caller.user) if request.after else subscriber.caller
        query = query_for(questions_of(request), type(request) is api.Subscribe, request.timeout_s, subscriber.seen)
        self._ask(caller, query, partial(self._opened, subscriber, self._present_condition()))

    def close(self, subscriber: Subscriber, failure: api.Failure | None = None) -> None:
        if subscriber.is_closed:
            return
        subscriber.is_closed = True
        if failure:
            subscriber.sink.tell(replace(failure, id=subscriber.request.id, final=True))
        subscriber.sink.forget(subscriber)
        if cadence := subscriber.cadence:
            del cadence.subscribers[subscriber]
            if not cadence.subscribers:
                del self._cadences[cadence], cadence.topic.cadences[cadence.every, cadence.interval_s]
                if not cadence.topic.cadences:
                    del self.topics[cadence.topic.name]
                    self._persistent.withdraw(cadence.topic)

    def catch_up(self, subscriber: Subscriber) -> None:
        """Its sink can take the update that it is owed."""
        if not subscriber.cadence:
            subscriber.is_owed = False
            self.open(subscriber)
        elif (latest := subscriber.cadence.topic.latest) and self._run_state.step < subscriber.cadence.due_step:
            subscriber.offer(latest, is_due=True)
            self._close_if_done(subscriber)
        else:
            subscriber.cadence.topic.is_in_doubt = True

    def run_state_changed(self) -> None:
        if self.topics and not self._looker:
            self._looker = self._loop.call_soon(self._look)

    def shut(self) -> None:
        for topic in list(self.topics.values()):
            for subscriber in topic.subscribers:
                self.close(subscriber)

    def _present_condition(self) -> tuple[object, ...]:
        """What can change an answer with no new step."""
        it = self._run_state
        return (
            it.attempt,
            it.is_current,
            it.heard,
            it.dead,
            it.stuck,
            it.vitals.paused,
            it.vitals.ended and it.mark,
            it.keys,
            it.undefinings,
        )

    def _patient(self, user: str) -> Caller:
        if not (caller := self._callers.get(user)):
            caller = self._callers[user] = Caller(user, False, Allowance(self._memory))
            caller.is_patient = True
        return caller

    def _opened(self, subscriber: Subscriber, condition: tuple[object, ...], response: Any) -> None:
        if subscriber.is_closed:
            return
        request, sink = subscriber.request, subscriber.sink
        if type(response) is api.Failure:
            if self._is_final(response, condition):
                return self.close(subscriber, response)
            self._loop.call_later(_pause_after(response), self.open, subscriber)
            again_at = self._loop.time() + _pause_after(response)
            if response.code != Overloaded.code or again_at > subscriber.held_since + _PATIENCE * request.timeout_s:
                subscriber.held_since = math.inf
                sink.tell(replace(response, id=request.id))
            return None
        subscriber.held_since = math.inf
        update = Update(response, self._loop.time())
        if update.shown.index < subscriber.seen.index_due(update.shown.ended):  # It has heard of a command meanwhile.
            return self.open(subscriber)
        if not updates.is_news(update.shown, subscriber.last, request.every):
            sink.tell(api.Ack(request.id, update.shown.index))
        subscriber.offer(update, is_due=True)
        self._close_if_done(subscriber)
        if not (subscriber.is_closed or subscriber.is_owed):
            self._join(subscriber, update.shown).is_in_doubt |= condition != self._present_condition()

    def _join(self, subscriber: Subscriber, answered: api.Shown) -> Topic:
        """It stays with the objects that it has found, and never passes to others that take their names."""
        request, keys = subscriber.request, self._run_state.keys
        questions = [replace(it, key=it.key or keys.get(it.object, "")) for it in questions_of(request)]
        is_single = type(request) is api.Subscribe
        name = codec.encode((is_single, questions))
        if not self.topics:
            self._condition = self._present_condition()
        if not (topic := self.topics.get(name)):
            topic = self.topics[name] = Topic(name, questions, is_single)
            topic.newest = answered
        topic.timeout_s = max(topic.timeout_s, request.timeout_s)
        if not (cadence := topic.cadences.get(pace := (request.every, request.interval_s))):
            last = subscriber.last  # A client's word must not set the pace for others, unless it is in the past.
            is_past = last and last.attempt == answered.attempt and last.step <= answered.step
            last = replace(answered, step=last.step) if last and is_past else answered
            cadence = topic.cadences[pace] = Cadence(topic, *pace, last, self._loop.time())
            self._cadences[cadence] = None
        elif request.interval_s > _RECENT_S:
            subscriber.free_at = self._loop.time() + request.interval_s - _RECENT_S
        subscriber.cadence = cadence
        cadence.subscribers[subscriber] = None
        self._counters["subscriptions_opened"] += 1
        self._sweeper = self._sweeper or self._loop.call_later(SWEEP_S, self._sweep)
        self.run_state_changed()
        return topic

    def _ended(self, subscriber: Subscriber, last: api.Shown) -> None:
        if last.index < (index := subscriber.seen.index):
            error = Unavailable(f"the resumed run has ended at step {last.step}, before it repeated command {index}")
            self.close(subscriber, api.Failure.of(0, error))
        self._close_if_done(subscriber)

    def _close_if_done(self, subscriber: Subscriber) -> None:
        if subscriber.last and subscriber.last.ended:
            self.close(subscriber)

    def _is_final(self, failure: api.Failure, condition: tuple[object, ...]) -> bool:
        """`condition` is as it was when the query was made. If the run had ended all along, no later step will come."""
        if failure.code != Unavailable.code:
            return failure.code not in (Overloaded.code, RankDied.code)
        run_state = self._run_state
        is_over = run_state.is_current and run_state.vitals.ended and bool(run_state.heard)
        return is_over and condition == self._present_condition()

    def _sweep(self) -> None:
        self._sweeper = self._loop.call_later(SWEEP_S, self._sweep) if self.topics else None
        now, kept_bytes = self._loop.time(), 0
        for topic in self.topics.values():
            if latest := topic.latest:
                if now > latest.made_at + _LATEST_S or kept_bytes + latest.size > _LATEST_BYTES_MAX:
                    topic.latest = None
                else:
                    kept_bytes += latest.size
            elif topic.newest.missing and not topic.is_in_doubt and now > topic.rests_until + _LATEST_S:
                topic.is_in_doubt, topic.rests_until = True, now  # Its ranks may only have been slow.
        if now > self._reviewed_at + REVIEW_S:
            self._reviewed_at = now
            self._change_payers()
            self._persistent.review(self.topics.values(), self._run_state.vitals.step_s, self._run_state.regular)
        self.run_state_changed()

    def _payer(self, topic: Topic) -> tuple[str, tuple[int, float]]:
        """A user, and the pace that they want. If nobody can afford the topic, it waits in its usual payer's line."""
        if topic.job:
            broke = set()
            for pace in sorted(topic.cadences):
                for subscriber in topic.cadences[pace].subscribers:
                    user = subscriber.caller.user
                    if user not in broke and self._admission.can_afford(self._patient(user), topic.job):
                        return user, pace
                    broke.add(user)
        return topic.payer, min(topic.cadences)

    def _change_payers(self) -> None:
        """Ask anew for the topics that wait in one user's line, though another of their subscribers could pay."""
        dropped = set()
        for topic in self.topics.values():
            if (flight := topic.flight) and flight.state is QUEUED:
                job = topic.job = flight.bill.job
                affords = self._admission.can_afford
                if not affords(flight.caller, job) and affords(self._patient(self._payer(topic)[0]), job):
                    dropped.add(flight)
                    topic.is_in_doubt |= flight.request.step_min < 0
                    topic.asking = topic.flight = None
        if dropped:
            self._admission.drop(dropped)

    def _look(self) -> None:
        """Ask for the topics that are in doubt, or nearly due."""
        self._looker = None
        run_state, now = self._run_state, self._loop.time()
        if (condition := self._present_condition()) != self._condition:
            self._condition = condition
            self._persistent.withdraw_all()
            for topic in self.topics.values():
                topic.is_in_doubt = True
                topic.rests_until = -math.inf
        wanted = self._due(now) if not run_state.dead else {}
        for topic in self.topics.values():
            is_needed = topic.is_in_doubt or any([it.owes_turn(now) for it in topic.cadences.values()])
            if is_needed and now >= topic.rests_until and getattr(topic.asking, "step_min", 0) >= 0:
                wanted[topic] = -1
        for topic, step_min in list(wanted.items())[:_ASKS_IN_A_PASS]:
            self._evaluate(topic, step_min)
        if len(wanted) > _ASKS_IN_A_PASS:
            self.run_state_changed()

    def _due(self, now: float) -> dict[Topic, int]:
        """The step that each is wanted at. News of steps is rare while nobody asks, so the clock stands in for it."""
        run_state = self._run_state
        step_s = run_state.vitals.step_s
        unreported = (now - run_state.stepped_at) / step_s if step_s and not run_state.stuck else 0
        step = run_state.step + unreported + _AHEAD_STEPS
        answered_at = now if run_state.regular else now + step_s
        due: dict[Topic, int] = {}
        for cadence in [it for it in self._cadences if it.due_step <= step and it.free_at <= answered_at]:
            topic = cadence.topic
            latest = topic.latest
            is_held = latest and latest.shown.step >= cadence.due_step  # It came before its interval was over.
            if latest and is_held and max(now, cadence.free_at) < latest.made_at + max(step_s, _RECENT_S):
                self._offers.add(cadence, latest, to_all=False)
            elif step < cadence.due_step + cadence.patience:
                continue
            elif not topic.asking and now >= topic.rests_until and cadence.is_wanted:
                if len(topic.cadences) > 1 and (cadence.every, cadence.interval_s) < self._payer(topic)[1]:
                    continue
                if cadence.patience:  # Its answers have stopped coming.
                    self._persistent.withdraw(topic)
                due[topic] = min(max(cadence.due_step, 0), due.get(topic, 1 << 62))
        return due

    def _evaluate(self, topic: Topic, step_min: int) -> None:
        if not topic.cadences:
            return
        seen = api.Seen(topic.newest.attempt, topic.newest.step)
        query = topic.asking = query_for(topic.questions, topic.is_single, topic.timeout_s, seen, step_min)
        topic.is_in_doubt &= step_min >= 0
        topic.flight = None
        respond = partial(self._evaluated, topic, query, self._condition)
        topic.flight = self._ask(self._patient(self._payer(topic)[0]), query, respond)
        if not topic.asking:  # It was answered at once.
            topic.land()

    def _evaluated(self, topic: Topic, query: Any, condition: tuple[object, ...], response: Any) -> None:
        now, is_plain = self._loop.time(), query.step_min < 0
        if topic.asking is not query:
            return
        topic.land()
        self.run_state_changed()
        if type(response) is api.Failure:
            return self._failed(topic, response, is_plain, condition)
        update = Update(response, now)
        if not is_plain and any([self._run_state.heard >> rank & 1 for rank in update.shown.missing]):
            topic.is_in_doubt = True  # Its step may have come just as its time ran out.
            return
        if update.shown.ended:
            topic.rests_until = now + _RETRY_S
        self._publish(topic, update, to_all=is_plain)

    def _answered_unasked(self, topic: Topic, response: Any) -> None:
        self._counters["persistent_answers"] += 1
        self._publish(topic, Update(response, self._loop.time()), to_all=False)

    def _publish(self, topic: Topic, update: Update, to_all: bool) -> None:
        """`to_all` also offers it to subscribers for whom no step is due."""
        self._counters["topics_evaluated"] += 1
        if topic.takes(update):
            for cadence in topic.cadences.values():
                self._offers.add(cadence, update, to_all)

    def _failed(self, topic: Topic, failure: api.Failure, is_plain: bool, condition: tuple[object, ...]) -> None:
        """A run that lives is waited for in silence, however slow its steps. Only a plain query can tell."""
        run_state = self._run_state
        topic.rests_until = self._loop.time() + _pause_after(failure)
        topic.is_in_doubt |= is_plain or failure.code != Overloaded.code
        if self._is_final(failure, condition):
            for subscriber in topic.subscribers:
                self.close(subscriber, failure)
        elif failure.code == Overloaded.code or (is_plain and (run_state.dead or not run_state.heard)):
            for subscriber in topic.subscribers:
                subscriber.sink.tell(replace(failure, id=subscriber.request.id))


def _pause_after(failure: api.Failure) -> float:
    return min(failure.retry_after_s or _RETRY_S, _RETRY_S_MAX)
