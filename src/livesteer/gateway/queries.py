"""A query's life at the gateway: wait for a fresh enough step, queue, fly, and end in one reply.

A flight asks about one frame. It is whole when every rank has answered or been ruled out, or when the areas add
up. If a frame was lost, or missing ranks have come back, it starts again at the newest step and drops all that it
had, so pieces of two steps never meet. Otherwise it waits while a failover is likely, and then names the gaps.
"""

from __future__ import annotations

import asyncio
import logging
from collections import Counter, deque
from functools import partial
from typing import Any

from msgspec import Raw

from livesteer.gateway.admission import WINDOW_S, Admission
from livesteer.gateway.caller import Caller, Respond
from livesteer.gateway.picture import Picture
from livesteer.model import bits
from livesteer.model.cluster import Cluster
from livesteer.model.errors import BadRequest, Overloaded, SteeringError, Unavailable
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import Again, Plan, load_view
from livesteer.tree.fanout import Fanout
from livesteer.tree.tally import Tally
from livesteer.wire import api, codec, tree
from livesteer.wire.tree import More

PARKED_MAX, FLIGHTS_MAX, WAITERS_MAX = 8192, 4096, 1024
_TRIES_MAX, _ROUNDS_MAX = 6, 4
_SWEEP_S, _BUSY_S = 0.02, 0.1
_ROUND_S_PER_NODE, _ROUND_S_MIN, _ROUND_S_MAX = 2e-5, 0.003, 0.01
_REMEMBERED_MAX, _REMEMBERED_BYTES_MAX = 32, 1 << 20
_CUT_OFF = "this gateway can reach none of the run's nodes"
_TOO_LATE = "the query waited for its turn until its deadline"
logger = logging.getLogger(__name__)


class Waiter:
    __slots__ = ("caller", "deadline", "path", "query", "respond")

    def __init__(self, caller: Caller, query: api.Query, respond: Respond, deadline: float, path: str | None) -> None:
        self.caller, self.query, self.respond, self.deadline, self.path = caller, query, respond, deadline, path


class Flight:
    __slots__ = (
        "absent",
        "attempt",
        "caller",
        "cost_s",
        "epoch",
        "first_plan",
        "key",
        "launched_at",
        "mark",
        "path",
        "pin",
        "plan",
        "rounds",
        "spec",
        "tally",
        "tries",
        "waiters",
    )

    def __init__(self, key: tuple[str, str, bytes], spec: ObjectSpec, path: str, plan: Plan, waiter: Waiter) -> None:
        self.key, self.spec, self.path, self.waiters = key, spec, path, [waiter]
        self.caller = waiter.caller  # who pays
        self.first_plan = self.plan = plan
        self.tally: Tally | None = None
        self.mark = tree.Mark(0, -1, 0.0, 0)
        self.attempt = self.epoch = self.tries = self.rounds = 0
        self.cost_s = 0.0  # what it takes of the window
        self.absent = 0  # the ranks that an earlier round went ahead without
        self.launched_at = 0.0
        self.pin = False


class Queries:
    def __init__(self, cluster: Cluster, picture: Picture, fanout: Fanout, counters: Counter[str]) -> None:
        self._picture, self._fanout, self._counters = picture, fanout, counters
        self._nodes, self._alone = len(cluster.nodes), len(cluster.gateways) == 1
        self._grace_s = 3 * cluster.silence_s
        self._loop = asyncio.get_running_loop()
        self._parked: list[Waiter] = []
        self._queue: Admission[Flight] = Admission(self._loop.time, lambda: picture.vitals)
        self._retries: deque[Flight] = deque()
        self._flights: dict[Flight, None] = {}  # launched and not finished, oldest first
        self._joinable: dict[tuple[str, str, bytes], Flight] = {}  # at the newest step
        self._remembered: dict[tuple[str, str, bytes], tuple[Flight, dict[str, Any]]] = {}
        self._newest: tuple[int, tree.Mark | None] = (0, None)
        self._sweeps = 0
        self._pump_timer: asyncio.Handle | None = None
        self._sweep_timer: asyncio.Handle | None = None

    def submit(self, caller: Caller, query: api.Query, respond: Respond, path: str | None = None) -> None:
        """`path` names a view that isn't declared, for the gateway's own use."""
        margin_s = min(0.1 * query.timeout_s, 0.25)
        self._admit(Waiter(caller, query, respond, self._loop.time() + query.timeout_s - margin_s, path))

    def pause(self, pause_s: float, tight: bool = False) -> None:
        self._queue.pause(pause_s, tight)

    def picture_changed(self) -> None:
        newest = (self._picture.attempt, self._picture.mark)
        if newest != self._newest or self._picture.vitals.ended or self._cut_off:
            self._newest = newest
            self._joinable.clear()
            self._remembered.clear()
            parked, self._parked = self._parked, []
            for waiter in parked:
                self._admit(waiter)

    def close(self) -> None:
        for timer in (self._pump_timer, self._sweep_timer):
            if timer:
                timer.cancel()

    @property
    def _cut_off(self) -> bool:
        """Another gateway may do better, so clients should hear at once."""
        return not self._alone and not self._picture.heard and self._picture.mark is not None

    def _fresh_enough(self, query: api.Query) -> bool:
        picture, seen = self._picture, query.seen
        mark = picture.mark
        if not mark or picture.attempt < seen.attempt or mark.index < seen.index:
            return False
        if picture.attempt > seen.attempt > 0:
            return True
        return mark.step >= seen.step and (mark.step >= query.step_min or self._ended(mark))

    def _ended(self, mark: tree.Mark) -> bool:
        return self._picture.vitals.ended and mark.serial >= self._picture.vitals.proved

    def _admit(self, waiter: Waiter) -> None:
        query = waiter.query
        try:
            if self._cut_off:
                raise Unavailable(_CUT_OFF)
            if not self._fresh_enough(query):
                if len(self._parked) >= PARKED_MAX:
                    raise Overloaded("too many queries are waiting for a later step", 1.0)
                self._parked.append(waiter)
                return self._keep_sweeping()
            key = (query.object, query.view, codec.encode(query.args))
            if self._share(key, waiter):
                return
            self._queue.check(waiter.caller, waiter.deadline)
            spec = self._picture.spec(query.object)
            if not waiter.path and query.view not in spec.views:
                raise BadRequest(f"{spec.name} has no view {query.view[:100]!r}; it has {', '.join(spec.views)}")
            path = waiter.path or spec.views[query.view].path
            flight = Flight(key, spec, path, load_view(path).plan(spec, query.args, self._nodes), waiter)
        except Exception as error:
            return self._fail([waiter], error)
        self._queue.put(waiter.caller, flight, self._estimate_s(flight))
        self._pump()

    def _share(self, key: tuple[str, str, bytes], waiter: Waiter) -> bool:
        """Equal queries about one step are answered once."""
        if waiter.path:
            return False
        if key in self._remembered:
            self._reply(*self._remembered[key], [], [waiter])
        elif (flight := self._joinable.get(key)) and len(flight.waiters) < WAITERS_MAX:
            flight.waiters.append(waiter)
        else:
            return False
        self._counters["queries_shared"] += 1
        return True

    def _estimate_s(self, flight: Flight) -> float:
        return self._queue.estimate_s(flight.path, flight.plan.cost_s)

    def _pump(self) -> None:
        if self._pump_timer or not (self._queue or self._retries):
            return
        self._keep_sweeping()
        queue, now, launched = self._queue, self._loop.time(), False
        if now < queue.resume_at - 0.001:
            self._pump_timer = self._loop.call_later(queue.resume_at - now, self._resume)
            return
        while self._picture.mark and queue.has_room:
            if self._retries:
                flight = self._retries.popleft()
                if flight not in self._flights:
                    continue
            elif len(self._flights) < FLIGHTS_MAX and (next_up := queue.take()):
                flight = next_up
                if not self._still_wanted(flight, now):
                    continue
            else:
                break
            if not self._still_fresh(flight):
                continue
            self._launch(flight, afresh=True)
            launched = True
        # In a large tree a round of messages costs more than the queries in it, so let a few gather.
        if launched and self._nodes * _ROUND_S_PER_NODE > _ROUND_S_MIN:
            self.pause(min(self._nodes * _ROUND_S_PER_NODE, _ROUND_S_MAX))

    def _still_wanted(self, flight: Flight, now: float) -> bool:
        waiter = flight.waiters[0]
        if waiter.caller.gone or self._share(flight.key, waiter):
            return False
        try:
            if waiter.deadline < now:
                raise Overloaded(_TOO_LATE, 1.0)
            self._queue.check_greed(waiter.caller)
        except Overloaded as error:
            self._fail([waiter], error)
            return False
        return True

    def _still_fresh(self, flight: Flight) -> bool:
        """A new attempt may have begun since these queries came, and be behind what their clients have seen."""
        picture, waiters = self._picture, flight.waiters
        flight.waiters = [waiter for waiter in waiters if self._fresh_enough(waiter.query)]
        if len(flight.waiters) < len(waiters):
            self._parked += [waiter for waiter in waiters if not self._fresh_enough(waiter.query)]
        if flight.waiters and picture.specs.get(flight.spec.name, flight.spec).key != flight.spec.key:
            self._fail(flight.waiters, BadRequest(f"{flight.spec.name!r} was deleted while the query waited"))
            flight.waiters = []
        if not flight.waiters:
            self._land(flight)
        return bool(flight.waiters)

    def _resume(self) -> None:
        self._pump_timer = None
        self._pump()

    def _launch(self, flight: Flight, afresh: bool) -> None:
        picture = self._picture
        if afresh:
            assert picture.mark
            flight.plan, flight.rounds, flight.tries = flight.first_plan, 0, flight.tries + 1
            flight.absent = 0
            flight.attempt, flight.mark, flight.epoch = picture.attempt, picture.mark, picture.epoch
            self._flights[flight] = None
            if not flight.waiters[0].path:
                self._joinable[flight.key] = flight
        plan, cost_s = flight.plan, self._estimate_s(flight)
        flight.cost_s = self._queue.occupy(flight.caller, cost_s)
        flight.launched_at = self._loop.time()
        timeout_s = max(waiter.deadline for waiter in flight.waiters) - self._loop.time()
        ask = tree.Ask(
            0,
            flight.attempt,
            flight.mark.serial,
            flight.spec.key,
            flight.path,
            Raw(codec.encode(plan.args)),
            None if plan.cover is None else bits.pack(plan.cover),
            plan.needed,
            timeout_s + _SWEEP_S,
            cost_s,
            flight.pin or cost_s > WINDOW_S,
        )
        flight.tally = self._fanout.ask(ask, partial(self._news, flight))
        if flight.tally.more != More.EXPECTED:
            self._loop.call_soon(self._news, flight, flight.tally)

    def _news(self, flight: Flight, tally: Tally) -> None:
        if flight.tally is not tally or tally.more == More.EXPECTED:
            return
        self._free_window(flight)
        if tally.cost_s and not flight.rounds:
            self._queue.learn(flight.path, flight.plan.cost_s, tally.cost_s)
        if tally.error:
            self._land(flight)
            self._fail(flight.waiters, BadRequest(tally.error))
        elif flight.absent & tally.ranks:  # they missed an earlier round, on which this one was built
            self._retry(flight)
        elif (tally.proved and not flight.absent) or (
            tally.ranks == self._picture.everyone and flight.attempt == self._picture.attempt
        ):
            self._finish(flight, tally)
        elif tally.lost and flight.mark != self._picture.mark and flight.tries < _TRIES_MAX:
            self._retry(flight)
        self._pump()

    def _finish(self, flight: Flight, tally: Tally) -> None:
        try:
            if not tally.found:
                raise BadRequest(f"no rank has {flight.spec.name!r} at step {flight.mark.step}")
            result = self._result(flight, tally.partials, whole=True)
            if isinstance(result, Again):
                if flight.rounds == _ROUNDS_MAX:
                    raise BadRequest(f"the view asked for more than {_ROUNDS_MAX} further rounds")
                self._fanout.close(tally)
                flight.plan, flight.rounds = result.plan, flight.rounds + 1
                return self._launch(flight, afresh=False)
        except Exception as error:
            self._land(flight)
            return self._fail(flight.waiters, error)
        size = sum(map(len, tally.partials)) + sum(getattr(value, "nbytes", 0) for value in result.values())
        if self._joinable.get(flight.key) is flight and size <= _REMEMBERED_BYTES_MAX:
            self._remembered[flight.key] = (flight, result)
            if len(self._remembered) > _REMEMBERED_MAX:
                del self._remembered[next(iter(self._remembered))]
        self._land(flight)
        self._reply(flight, result, [], flight.waiters)

    def _finish_in_part(self, flight: Flight, waiters: list[Waiter]) -> None:
        tally = flight.tally
        try:
            if not self._picture.heard or flight.attempt != self._picture.attempt:
                raise Unavailable(_CUT_OFF)
            if not tally:
                raise Overloaded("the query could not be tried again before its deadline", 1.0)
            result, answered = self._result(flight, tally.partials, whole=False), tally.ranks & ~flight.absent
            if isinstance(result, Again):  # what has come is only a first round, and answers nothing yet
                self._fanout.close(tally)
                if flight.rounds < _ROUNDS_MAX and len(waiters) == len(flight.waiters) and self._has_time(waiters):
                    flight.plan, flight.rounds = result.plan, flight.rounds + 1
                    flight.absent |= self._picture.everyone & ~answered
                    return self._launch(flight, afresh=False)
                result = {"value": None}
            self._reply(flight, result, self._picture.gaps(answered, flight.spec), waiters)
        except Exception as error:
            self._fail(waiters, error)
        flight.waiters = [waiter for waiter in flight.waiters if waiter not in waiters]
        if not flight.waiters:
            self._land(flight)

    def _has_time(self, waiters: list[Waiter]) -> bool:
        return all(waiter.deadline > self._loop.time() for waiter in waiters)

    @staticmethod
    def _result(flight: Flight, partials: list[Raw], whole: bool) -> dict[str, Any] | Again:
        return load_view(flight.path).finish(flight.spec, list(map(codec.decode, partials)), flight.plan.args, whole)

    def _retry(self, flight: Flight) -> None:
        self._counters["queries_retried"] += 1
        self._free_window(flight)
        if flight.tally:
            flight.pin |= flight.tally.lost
            self._fanout.close(flight.tally)
        flight.tally = None
        self._retries.append(flight)

    def _free_window(self, flight: Flight) -> None:
        self._queue.vacate(flight.caller, flight.cost_s)
        flight.cost_s = 0.0

    def _land(self, flight: Flight) -> None:
        self._free_window(flight)
        if flight.tally:
            self._fanout.close(flight.tally)
        flight.tally = None
        self._flights.pop(flight, None)
        if self._joinable.get(flight.key) is flight:
            del self._joinable[flight.key]

    def _reply(self, flight: Flight, result: dict[str, Any], gaps: list[api.Gap], waiters: list[Waiter]) -> None:
        mark, ended = flight.mark, self._ended(flight.mark)
        self._counters["queries_incomplete" if gaps else "queries_answered"] += len(waiters)
        for waiter in waiters:
            waiter.respond(
                api.Reply(waiter.query.id, flight.attempt, mark.step, mark.time, mark.index, result, gaps, ended)
            )

    def _fail(self, waiters: list[Waiter], error: Exception) -> None:
        if not isinstance(error, SteeringError):
            logger.warning("a view raised in the gateway", exc_info=error)
            error = BadRequest(f"the view raised in the gateway: {type(error).__name__}: {error}"[:500])
        self._counters[f"queries_{error.code}"] += len(waiters)
        for waiter in waiters:
            waiter.respond(api.Failure.of(waiter.query.id, error))

    def _keep_sweeping(self) -> None:
        if not self._sweep_timer:
            self._sweep_timer = self._loop.call_later(_SWEEP_S, self._sweep)

    def _sweep(self) -> None:
        self._sweep_timer, now = None, self._loop.time()
        if overdue := [waiter for waiter in self._parked if waiter.deadline < now or waiter.caller.gone]:
            self._parked = [waiter for waiter in self._parked if not (waiter.deadline < now or waiter.caller.gone)]
            self._fail(overdue, Unavailable(self._why_parked()))
        if self._queue and self._sweeps % 5 == 0:
            late = [flight.waiters[0] for flight in self._queue.remove(lambda it: it.waiters[0].deadline < now)]
            self._fail(late, Overloaded(_TOO_LATE, 1.0))
        self._sweeps += 1
        for flight in list(self._flights):
            self._attend(flight, now)
        self._pump()
        if self._parked or self._flights or self._queue:
            self._keep_sweeping()

    def _attend(self, flight: Flight, now: float) -> None:
        picture, tally = self._picture, flight.tally
        if overdue := [waiter for waiter in flight.waiters if waiter.deadline < now]:
            self._finish_in_part(flight, overdue)
        elif not tally or tally.more == More.EXPECTED:
            # If it is waiting for a node that is frozen or cut off, not for CPU, it shouldn't hold others up.
            if tally and now > flight.launched_at + _BUSY_S + 3 * tally.ask.cost_s and tally.stranded(now - _BUSY_S):
                self._free_window(flight)
        elif flight.epoch != picture.epoch or (tally.lost and flight.tries < _TRIES_MAX) or tally.expires_at < now:
            self._retry(flight)
        elif now > picture.shrunk_at + self._grace_s or self._cut_off:
            self._finish_in_part(flight, flight.waiters)

    def _why_parked(self) -> str:
        mark = self._picture.mark
        if not mark:
            return "the simulation has not published a step yet, or this gateway can't reach it"
        return f"the newest step here is {mark.step}, with {mark.index} commands; a later one did not come in time"
