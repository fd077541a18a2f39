"""Queries that have gone down the tree, from their launch to their one reply.

A flight asks about one frame. It is whole when every rank has answered or been ruled out, or when the areas add
up. If a frame was lost, or missing ranks have come back, it starts again at the newest step and drops all that it
had, so pieces of two steps never meet. Otherwise it waits while a failover is likely, and then names the gaps.
One that a quiet node has held up until its step is old also starts again, once.
"""

from __future__ import annotations

import asyncio
from collections import Counter, deque
from collections.abc import Callable
from functools import partial
from typing import Any

from msgspec import Raw

from livesteer.gateway.backlog import Backlog
from livesteer.gateway.flight import CUT_OFF, Flight, Key, Waiter, fail
from livesteer.gateway.pace import WINDOW_S, Pace
from livesteer.gateway.picture import Picture
from livesteer.model import bits
from livesteer.model.errors import BadRequest, Overloaded, Unavailable
from livesteer.model.view import VIEW_ERRORS, Again, load_view
from livesteer.tree.fanout import Fanout
from livesteer.tree.tally import Tally
from livesteer.wire import api, codec, tree
from livesteer.wire.tree import More

FLIGHTS_MAX, WAITERS_MAX, STRANDED_BYTES_MAX = 8192, 1024, 48 << 20
SWEEP_S = 0.02
_TRIES_MAX, _ROUNDS_MAX = 6, 4
_QUIET_S = 0.1
_REMEMBERED_MAX, _REMEMBERED_BYTES_MAX = 32, 1 << 20


class Flights:
    """`on_room` is called when there may be room for another launch, or a flight is ready for one."""

    def __init__(
        self,
        picture: Picture,
        fanout: Fanout,
        pace: Pace,
        counters: Counter[str],
        on_room: Callable[[], None],
        is_shedding: Callable[[], bool],
    ) -> None:
        self.open: dict[Flight, None] = {}  # launched and not finished, oldest first
        self.ready: deque[Flight] = deque()  # open ones that go before the queue
        self.backlog = Backlog()  # and those that go after it
        self._picture, self._fanout, self._pace, self._counters = picture, fanout, pace, counters
        self._on_room, self._is_shedding = on_room, is_shedding
        self._loop = asyncio.get_running_loop()
        self._joinable: dict[Key, Flight] = {}  # at the newest step
        self._remembered: dict[Key, tuple[Flight, dict[str, Any]]] = {}
        self._stranded_bytes = 0

    def forget_step(self) -> None:
        self._joinable.clear()
        self._remembered.clear()

    def share(self, key: Key, waiter: Waiter) -> bool:
        """Equal queries about one step are answered once."""
        if waiter.path:
            return False
        if key in self._remembered and self._picture.in_touch:
            self._reply(*self._remembered[key], [], [waiter])
        elif (flight := self._joinable.get(key)) and len(flight.waiters) < WAITERS_MAX:
            flight.waiters.append(waiter)
        else:
            return False
        self._counters["queries_shared"] += 1
        return True

    def launch(self, flight: Flight) -> None:
        """At the newest step."""
        picture = self._picture
        assert picture.mark
        flight.plan, flight.rounds, flight.absent, flight.tries = flight.first_plan, 0, 0, flight.tries + 1
        flight.frames += flight.mark != picture.mark
        flight.attempt, flight.mark, flight.epoch = picture.attempt, picture.mark, picture.epoch
        flight.held_up = False
        self.open[flight] = None
        if not flight.waiters[0].path:
            self._joinable[flight.key] = flight
        self._ask(flight)

    def land(self, flight: Flight) -> None:
        self._drop_tally(flight)
        self.open.pop(flight, None)
        self._close_to_others(flight)

    def rejoin(self, flight: Flight) -> bool:
        """Whether all who wait for a second try can share the answer of an equal query instead.

        Not if that one lacks the pin which this has been found to need: it would lose its frame too, and so on.
        """
        if flight.pin and not self._joinable.get(flight.key, flight).pin:
            return False
        flight.waiters = [waiter for waiter in flight.waiters if not self.share(flight.key, waiter)]
        if not flight.waiters:
            self.land(flight)
        return not flight.waiters

    def sweep(self, now: float) -> None:
        for flight in list(self.open):
            self._attend(flight, now)

    def _close_to_others(self, flight: Flight) -> None:
        if self._joinable.get(flight.key) is flight:
            del self._joinable[flight.key]

    def _ask(self, flight: Flight) -> None:
        self._pace.occupy(flight)
        plan, waiters = flight.plan, flight.waiters
        deadline = waiters[0].deadline if len(waiters) == 1 else max(waiter.deadline for waiter in waiters)
        ask = tree.Ask(
            0,
            flight.attempt,
            flight.mark.serial,
            flight.spec.key,
            flight.path,
            Raw(codec.encode(plan.args)),
            None if plan.cover is None else bits.pack(plan.cover),
            plan.needed,
            deadline - flight.launched_at + SWEEP_S,
            flight.cost_s,
            flight.pin or flight.cost_s > WINDOW_S,
            flight.rounds > 0,
            self._is_shedding(),
        )
        tally = flight.tally = self._fanout.ask(ask, partial(self._news, flight))
        if tally.more != More.EXPECTED:
            self._loop.call_soon(self._news, flight, tally)
        elif tally.stranded and self._is_quick(flight):
            self._stand_aside(flight, tally)

    def _news(self, flight: Flight, tally: Tally) -> None:
        if flight.tally is not tally:
            return
        if tally.more == More.EXPECTED:
            if tally.stranded and self._is_quick(flight):
                self._stand_aside(flight, tally)
                self._on_room()
            return
        if tally.cost_s and tally.more == More.NOTHING and not (flight.rounds or tally.lost):
            self._pace.learn(flight, tally.cost_s, sum(map(len, tally.partials)))
        if tally.error:
            self._fail(flight, BadRequest(tally.error))
        elif flight.absent & tally.ranks:  # they missed an earlier round, on which this one was built
            self._retry(flight)
        elif self._is_whole(flight, tally):
            if self._may_be_old(flight):  # the next sweep decides, since reports of later steps were held up too
                flight.doubted = True
                self._fanout.close(tally)
            else:
                self._finish(flight, tally)
        elif tally.lost and flight.mark != self._picture.mark and flight.tries < _TRIES_MAX:
            self._retry(flight)
        else:
            self._stand_aside(flight, tally)
        self._on_room()

    def _is_quick(self, flight: Flight) -> bool:
        """So it is not what keeps a quiet node busy."""
        return flight.cost_s < WINDOW_S and self._pace.knows(flight.kind)

    def _is_whole(self, flight: Flight, tally: Tally) -> bool:
        picture = self._picture
        return (tally.proved and not flight.absent) or (
            tally.ranks == picture.everyone and flight.attempt == picture.attempt
        )

    def _may_be_old(self, flight: Flight) -> bool:
        """Whether a quiet node has held it up, and there is time for another trip that is just as slow."""
        if not flight.held_up or flight.doubted or not self._is_quick(flight):
            return False
        now = self._loop.time()
        return now - flight.launched_at < min(waiter.deadline for waiter in flight.waiters) - now

    def _stand_aside(self, flight: Flight, tally: Tally) -> None:
        """It waits for a node that is frozen or cut off, not for CPU, so while memory allows it holds nobody up."""
        size = sum(map(len, tally.partials))
        self._stranded_bytes += size - flight.held_bytes
        flight.held_bytes, flight.held_up = size, True
        if self._stranded_bytes < STRANDED_BYTES_MAX and not self._fanout.all_quiet:
            self._pace.vacate(flight)

    def _attend(self, flight: Flight, now: float) -> None:
        picture, tally = self._picture, flight.tally
        if overdue := [waiter for waiter in flight.waiters if waiter.deadline < now]:
            self._finish_in_part(flight, overdue)
        elif not tally:
            return
        elif tally.more == More.EXPECTED:
            late = now > flight.launched_at + _QUIET_S + 3 * flight.cost_s
            if late and flight.slot_s and self._pace.knows(flight.kind):
                tally.suspect(now - _QUIET_S)
                if tally.stranded:
                    self._stand_aside(flight, tally)
        elif flight.doubted and self._is_whole(flight, tally):
            if flight.mark == picture.mark or self._pace.busy_s > _QUIET_S:  # a second trip could get others refused
                self._finish(flight, tally)
            else:
                self._retry(flight)
        elif flight.epoch != picture.epoch or (tally.lost and flight.tries < _TRIES_MAX) or tally.expires_at < now:
            self._retry(flight)
        elif picture.given_up(now) and not (tally.lost and self._persists(flight, now)):
            self._finish_in_part(flight, flight.waiters)
        elif tally.lost and flight.mark != picture.mark:  # a failover or a busy machine uses tries up
            self._retry(flight)

    def _persists(self, flight: Flight, now: float) -> bool:
        """Whether it waits for a later frame, for up to half of its timeout, though its tries are used up.

        One that is quick, or has lost only one frame, has been unlucky.
        """
        unlucky = self._is_quick(flight) or flight.frames == 1
        return unlucky and not flight.is_pressed(now) and not self._picture.ends_with(flight.mark)

    def _finish(self, flight: Flight, tally: Tally) -> None:
        try:
            if not tally.found:
                raise BadRequest(f"no rank has {flight.spec.name!r} at step {flight.mark.step}")
            result = _result(flight, tally.partials, whole=True)
            if isinstance(result, Again):
                if flight.rounds == _ROUNDS_MAX:
                    raise BadRequest(f"the view asked for more than {_ROUNDS_MAX} further rounds")
                return self._ask_again(flight, result)
        except VIEW_ERRORS as error:
            return self._fail(flight, error)
        size = sum(map(len, tally.partials)) + sum(getattr(value, "nbytes", 0) for value in result.values())
        if self._joinable.get(flight.key) is flight and size <= _REMEMBERED_BYTES_MAX:
            self._remembered[flight.key] = (flight, result)
            if len(self._remembered) > _REMEMBERED_MAX:
                del self._remembered[next(iter(self._remembered))]
        self.land(flight)
        self._reply(flight, result, [], flight.waiters)

    def _finish_in_part(self, flight: Flight, waiters: list[Waiter]) -> None:
        tally = flight.tally
        try:
            if not self._picture.heard or (flight.tries and flight.attempt != self._picture.attempt):
                raise Unavailable(CUT_OFF)
            if not tally:
                raise Overloaded("the query could not be sent to the nodes before its deadline", 1.0)
            result, answered = _result(flight, tally.partials, whole=False), tally.ranks & ~flight.absent
            if isinstance(result, Again):  # what has come is only a first round, and answers nothing yet
                self._fanout.close(tally)
                if flight.rounds < _ROUNDS_MAX and len(waiters) == len(flight.waiters) and self._has_time(waiters):
                    flight.absent |= self._picture.everyone & ~answered
                    return self._ask_again(flight, result)
                result = {"value": None}
            self._reply(flight, result, self._picture.gaps(answered, flight.spec, flight.mark.serial), waiters)
        except VIEW_ERRORS as error:
            fail(waiters, error, self._counters)
        flight.waiters = [waiter for waiter in flight.waiters if waiter not in waiters]
        if not flight.waiters:
            self.land(flight)

    def _has_time(self, waiters: list[Waiter]) -> bool:
        return all(waiter.deadline > self._loop.time() for waiter in waiters)

    def _ask_again(self, flight: Flight, again: Again) -> None:
        self._drop_tally(flight)
        flight.plan, flight.rounds = again.plan, flight.rounds + 1
        self._ask(flight)

    def _retry(self, flight: Flight) -> None:
        self._counters["queries_retried"] += 1
        if flight.tally and flight.tally.lost:
            flight.pin |= flight.tries > 1 or not flight.held_up  # no pin could have kept it through a failover
        self._drop_tally(flight)
        self._close_to_others(flight)
        (self.backlog.put if flight.held_up else self.ready.append)(flight)

    def _drop_tally(self, flight: Flight) -> None:
        self._pace.vacate(flight)
        self._stranded_bytes -= flight.held_bytes
        if flight.tally:
            self._fanout.close(flight.tally)
        flight.tally, flight.held_bytes = None, 0

    def _fail(self, flight: Flight, error: BaseException) -> None:
        self.land(flight)
        fail(flight.waiters, error, self._counters)

    def _reply(self, flight: Flight, result: dict[str, Any], gaps: list[api.Gap], waiters: list[Waiter]) -> None:
        mark, ended = flight.mark, self._picture.ends_with(flight.mark)
        self._counters["queries_incomplete" if gaps else "queries_answered"] += len(waiters)
        for waiter in waiters:
            waiter.respond(
                api.Reply(waiter.query.id, flight.attempt, mark.step, mark.time, mark.index, result, gaps, ended)
            )


def _result(flight: Flight, partials: list[Raw], whole: bool) -> dict[str, Any] | Again:
    result = load_view(flight.path).finish(flight.spec, list(map(codec.decode, partials)), flight.plan.args, whole)
    if not isinstance(result, dict | Again):
        raise BadRequest(f"the view's finish must return a dict with 'value', not {type(result).__name__}")
    return result
