"""Queries that have gone down the tree, and the one place where their fates are decided.

A query is whole when every rank has answered or been ruled out, or when the areas add up. If a rank that can be heard
has missed it, the query starts again and drops all that it had, so pieces of two steps never meet. If only silent
ranks are lacking, it waits while a failover is likely, and then names the gaps.

`launch` makes queries SENT, or FOLLOWING if an equal one is on its way to the same step. Whenever answers come, and at
each sweep, `_fate` judges a query and `_settle` acts on that. Every fate but WAIT makes it LANDED. A query that waits
for a silent node, or for ranks that are stuck, becomes STRANDED, so that it holds no other query up.
"""

from __future__ import annotations

import asyncio
from collections import Counter
from enum import Enum, auto
from functools import partial
from time import thread_time
from typing import Any, Protocol

from msgspec import Raw
from msgspec.structs import replace

from livesteer.budget.scheduler import EXPENSIVE
from livesteer.gateway.admission import Admission
from livesteer.gateway.boarding import Boarding
from livesteer.gateway.flight import BOARDING, FOLLOWING, LANDED, SENT, STRANDED, Flight, Item
from livesteer.gateway.lanes import Lanes
from livesteer.gateway.run_state import RunState
from livesteer.gateway.tallies import Tallies, Tally
from livesteer.model import bits
from livesteer.model.errors import BadRequest, Unavailable
from livesteer.model.view import VIEW_ERRORS, Again, TooSoon, node_error
from livesteer.views import batch as batches
from livesteer.wire import api, codec, tree

CUT_OFF = "this gateway can reach none of the run's nodes"
FOLLOWERS_MAX = 1024
_TRIES_MAX = 4
_SEARCHES_MAX = 3  # An object that no rank seems to have is looked for at so many further steps.
_ROUNDS_MAX = 4
_BOUNDARY_ROUNDS_MAX = 2
_QUIET_S = 0.05  # A node that says nothing for this long strands the queries that wait for it.
_SLOW_S = 0.6  # After a query was stranded by mistake, none is for this long.
_STALE_S = 0.1  # An answer that took longer, and longer than a step, may be asked for again, once.
_UNANSWERED_S = 2.0  # With no word from ranks that can be heard, a batch is taken to have been dropped on its way.
_UNANSWERED_STEPS = 4
_FRESH_S = 0.05  # Frames are this far apart, if steps are shorter.
_PIN_S = 0.02  # A query that takes longer keeps its frame from the start.
_TURN_S = 0.02  # Queries are ended for so long at most until the next sweep, so that beats and acks still go out.
_LARGE_BYTES = 1 << 20
_QUESTIONS_BYTES_MAX = 64 << 10  # A query with longer questions can't go to the ranks.


class Fate(Enum):
    WAIT = auto()
    WHOLE = auto()
    AGAIN = auto()  # The query starts from the beginning.
    PART = auto()  # The query makes do with the answers that it has.


class Owner(Protocol):
    admission: Admission
    boarding: Boarding

    def respond(self, flight: Flight, response: api.Response) -> None: ...

    def fail(self, flight: Flight, error: BaseException) -> None: ...

    def hold_for_ranks(self, flight: Flight) -> None: ...

    def readmit(self, flight: Flight) -> None: ...

    def set_aside(self, flight: Flight, held_bytes: int) -> None: ...

    def pump(self) -> None: ...


class Flights:
    """Merges the answers to queries that have been sent, which are in `open`, and decides when each is done."""

    def __init__(
        self, run_state: RunState, tallies: Tallies, lanes: Lanes, counters: Counter[str], owner: Owner
    ) -> None:
        self.open: dict[Flight, None] = {}  # These are SENT or STRANDED, the oldest first.
        self._run_state = run_state
        self._tallies = tallies
        self._lanes = lanes
        self._counters = counters
        self._owner = owner
        self._admission = owner.admission
        self._clock = asyncio.get_running_loop().time
        self._leaders: dict[bytes, Flight] = {}
        self._slow_until = 0.0
        self._spent_s = 0.0  # News has taken so much CPU time since the last sweep.
        self._finished_sent_at = 0.0  # The latest batch that has given a whole answer was sent then.

    def leader(self, flight: Flight, mark: tree.Mark) -> Flight | None:
        """An equal query that is under way to the same frame or boundary."""
        leader = self._leaders.get(flight.name)
        if not leader or not leader.tally or len(leader.followers) >= FOLLOWERS_MAX or flight.losses > leader.losses:
            return None
        tally = leader.tally
        may_share = mark.serial > 0 or (not tally.mark and self._outlasts(leader, flight))
        return leader if tally.serial == mark.serial and may_share else None

    def _outlasts(self, leader: Flight, follower: Flight) -> bool:
        """Whether it will wait for the ranks' next answers. If it gave up sooner, its followers would miss those."""
        return leader.deadline >= min(follower.deadline, self._clock() + self._run_state.gap_s)

    def launch(self, flights: list[Flight], mark: tree.Mark) -> None:
        """Send these in one batch. One that is `slow` must be alone, if it is for the agents."""
        questions = []
        sent = []
        leaders = self._leaders
        serial = mark.serial
        answers: dict[int, None] = {}
        covers: dict[str, int] = {}
        room = self._tallies.room_on_boards() if serial < 0 else 0
        cost_s = 0.0
        pin = tree.UNPINNED
        for flight in flights:
            if flight.pin > pin:
                pin = flight.pin
            if flight.name in leaders and not flight.rounds and self._joins_batch(flight, mark):
                continue
            packed = b""
            for item in flight.items:
                number = item.number = next(self._tallies.question_numbers)
                key = item.key
                tiles = item.plan.cover or 0
                answers[number] = None
                covers[key] = tiles and covers[key] and tiles | covers[key] if key in covers else tiles
                packed += batches.pack(number, key, item.path, item.plan)
            if serial < 0:
                if len(packed) > _QUESTIONS_BYTES_MAX:
                    flight.needs_frame = True
                    self._owner.readmit(flight)
                    continue
                if len(packed) > room:
                    self._owner.hold_for_ranks(flight)
                    continue
                room -= len(packed)
            if flight.followers:
                pin = max(pin, *[it.pin for it in flight.followers])
            questions.append(packed)
            sent.append(flight)
            cost_s += flight.work_s
            if flight.name and not flight.rounds:
                leaders[flight.name] = flight
        if sent:
            batch = tree.Batch(self._run_state.attempt, serial, b"".join(questions), short=self._admission.shortage)
            batch.cost_s = cost_s
            if serial > 0:
                batch.pin = pin or tree.WHILE_READ * (cost_s > _PIN_S)
                batch.gap_s = self._owner.boarding.paced_s
            else:
                batch.aim = self._owner.boarding.aim
            self._send(sent, mark, batch, answers, covers)

    def _joins_batch(self, flight: Flight, mark: tree.Mark) -> bool:
        """Follow an equal query, if that is in the batch which is being made, or in one that has just left."""
        leader = self._leaders[flight.name]
        if joins := bool(self.leader(flight, mark)) if leader.tally else len(leader.followers) < FOLLOWERS_MAX:
            self.follow(flight, leader)
        return joins

    def follow(self, flight: Flight, leader: Flight) -> None:
        self._owner.set_aside(flight, flight.reserved_bytes)
        flight.enter(FOLLOWING)
        leader.followers.append(flight)
        self._counters["queries_shared"] += 1

    def recall(self, attempts_only: bool) -> None:
        """Start again those that were sent to an earlier attempt, and perhaps those for a boundary that won't come.

        If it is the answering that holds the ranks up, its work is waited for, but keeps nobody from the kept frames.
        A query that some ranks answered before the run hung gives their answers up only if a kept frame will do.
        """
        for flight in list(self.open):
            tally = flight.tally
            if tally and (tally.attempt != self._run_state.attempt or not (attempts_only or tally.mark)):
                self._start_again(flight)
            elif tally and tally.serial < 0 and self._run_state.stuck:
                if not attempts_only and self._lanes.choose(flight, self._clock()):
                    self._start_again(flight)
                elif flight.state is SENT:
                    self._strand(flight, flight.reserved_bytes)

    def sweep(self, now: float) -> bool:
        """Returns whether it has looked at all queries."""
        until_s, self._spent_s = thread_time() + _TURN_S, 0.0
        stranded: dict[Tally, bool] = {}  # The queries of a batch all wait for the same stations.
        for flight in list(self.open):
            if not (tally := flight.tally):
                continue
            if flight.followers and min([it.deadline for it in flight.followers]) < now < flight.deadline:
                self._reply_in_part(flight, tally, [it for it in flight.followers if it.deadline < now])
            self._settle(flight, tally, now)
            if flight.tally is not tally and thread_time() > until_s:
                return False
            if (
                flight.tally is tally
                and flight.state is SENT
                and self._awaits_silent_node(flight, tally, now, stranded)
            ):
                answers = filter(None, [tally.answers[item.number] for item in flight.items])
                self._strand(flight, sum([answer.size for answer in answers]))
        return True

    def _strand(self, flight: Flight, held_bytes: int) -> None:
        self._owner.set_aside(flight, held_bytes)
        flight.enter(STRANDED)

    def _awaits_silent_node(self, flight: Flight, tally: Tally, now: float, stranded: dict[Tally, bool]) -> bool:
        """Whether the query waits for a node that is frozen or cut off."""
        since = tally.sent_at if tally.serial > 0 else tally.heard_at
        if not tally.mark or now < max(since + _QUIET_S + 3 * flight.work_s, self._slow_until):
            return False
        if tally not in stranded:
            stranded[tally] = self._tallies.is_stranded(tally, now - _QUIET_S)
        return stranded[tally] and (not flight.slow or flight.bill.job.timed)

    def _send(
        self,
        flights: list[Flight],
        mark: tree.Mark,
        batch: tree.Batch,
        answers: dict[int, None],
        covers: dict[str, int],
    ) -> None:
        from_frame = mark.serial > 0
        first = flights[0]
        if from_frame and self._run_state.has_stations:
            batch.covers = {key: bits.pack(tiles) for key, tiles in covers.items()}
        elif from_frame and (batch.pin or first.slow):  # An agent looks only at the keys, and only to pin them.
            batch.covers = dict.fromkeys(covers, b"")
        if from_frame and first.slow:
            batch.wanted_s = max(first.deadline - self._clock(), _QUIET_S)
        if not first.builtin:
            item = first.items[0]
            args = Raw(codec.encode(first.items[0].plan.args))
            batch.ask = tree.Ask(batch.attempt, mark.serial, item.number, item.key, item.path, args, batch.wanted_s)
        tally = self._tallies.ask(batch, mark if from_frame else None, answers, self._news, covers, flights)
        for flight in flights:
            flight.tally = tally
            flight.enter(SENT if flight.bill.is_open else STRANDED)  # A further round takes no room anew.
            flight.bill.is_whole = False
            self.open[flight] = None
            if flight.opaque or flight.slow:  # It may be given up, and still cost much.
                for item in flight.items:
                    self._tallies.watch(item.number, partial(self._admission.note_cost, flight.bill))
        self._counters["queries_sent"] += len(flights)
        self._counters["batches_for_agents" if from_frame else "batches_for_ranks"] += 1
        if tally.skipped == self._run_state.everyone:
            self._news(tally)

    def _news(self, tally: Tally) -> None:
        """While other ranks are still to answer, only a query that is proved, wrong or very large needs a look."""
        is_early = not tally.slow and self._run_state.heard & ~(tally.answered | tally.skipped | tally.missed)
        answers, waiting = tally.answers, len(tally.flights)
        now = tally.heard_at or tally.sent_at
        began_s = None
        for flight in tally.flights.copy():
            if is_early and len(flight.items) == 1 and not (tally.lost and flight.state is STRANDED):
                item = flight.items[0]
                answer = answers[item.number]
                needed = item.plan.needed
                if not answer:
                    continue
                if (needed is None or answer.area < needed) and answer.size < _LARGE_BYTES and not answer.error:
                    continue
            began_s = began_s or thread_time()
            if self._spent_s + thread_time() - began_s > _TURN_S:
                break
            self._settle(flight, tally, now)
        if began_s:
            self._spent_s += thread_time() - began_s
        if len(tally.flights) < waiting:
            self._owner.pump()

    def _fate(self, flight: Flight, tally: Tally, now: float) -> Fate:
        """Raises a node's error."""
        run_state = self._run_state
        proved = not flight.absent
        size = 0
        for item in flight.items:
            answer = tally.answers[item.number]
            needed = item.plan.needed
            if answer and answer.error:
                if flight.builtin and batches.is_crowded_out(answer):  # Its plans have shown that it fits alone.
                    raise TooSoon(f"other queries have filled a node's answers to that step: {answer.error}")
                raise node_error(answer.error)
            if not answer or needed is None or answer.area < needed or item.key in run_state.overlapping:
                proved = False
            size += answer.size if answer else 0
        if size > batches.QUERY_BYTES_MAX:
            _condense(flight, tally)
        if flight.absent & tally.answered:  # These ranks missed an earlier round, on which this one was built.
            return Fate.AGAIN
        if proved or not (lacking := run_state.everyone & ~(tally.answered | tally.skipped)):
            return Fate.AGAIN if now - tally.sent_at >= _STALE_S and self._is_stale(flight, tally, now) else Fate.WHOLE
        if now > flight.deadline:
            return Fate.PART
        if tally.slow:
            return Fate.AGAIN
        if lacking & run_state.heard & ~tally.missed:
            if tally.lost and flight.state is STRANDED:  # It lacks another node's part already.
                return Fate.AGAIN if flight.tries < _TRIES_MAX else Fate.WAIT
            late = now >= tally.sent_at + _UNANSWERED_S
            return Fate.AGAIN if late and self._is_dropped(flight, tally, now) else Fate.WAIT
        if lacking & run_state.heard:
            return Fate.AGAIN if self._is_hopeful(flight, now) or flight.tries < _TRIES_MAX else Fate.PART
        if run_state.heard and (not tally.mark or self._awaits_proof(tally, now)):
            return Fate.WAIT
        return Fate.PART if run_state.given_up(now) else Fate.WAIT

    def _awaits_proof(self, tally: Tally, now: float) -> bool:
        """Whether the next ballot may show that no patch has moved, so that the gaps' regions can stay small."""
        vitals = self._run_state.vitals
        is_stepping = self._run_state.regular and not self._run_state.is_idle
        return is_stepping and tally.serial > vitals.proved and now < tally.sent_at + 2 * vitals.step_s + _STALE_S

    def _is_hopeful(self, flight: Flight, now: float) -> bool:
        """Whether a later step is likely to come in time."""
        run_state = self._run_state
        return 2 * now < flight.arrived_at + flight.deadline and not (run_state.vitals.ended or run_state.stuck)

    def _is_dropped(self, flight: Flight, tally: Tally, now: float) -> bool:
        """Whether later batches have been answered, or many boundaries have passed, with no word of this one."""
        run_state = self._run_state
        late_at = max(tally.sent_at, tally.heard_at, run_state.stuck_at) + _UNANSWERED_S
        if (flight.slow and tally.serial > 0) or now < late_at:
            return False
        steps = _UNANSWERED_STEPS + 2 * (run_state.allowance.answer_steps - 1)
        if tally.serial < 0 and run_state.stepped_at > late_at + steps * run_state.vitals.step_s:
            return True
        return tally.mark is not None and self._finished_sent_at > tally.sent_at

    def _is_stale(self, flight: Flight, tally: Tally, now: float) -> bool:
        """Whether something has held it up until its step is old, and there is time and room for another trip.

        An expensive query is never repeated only to be fresher, since a second try is let in whatever its user owes.
        """
        run_state = self._run_state
        took_s = now - tally.sent_at
        work_s = sum([it.cost_s for item in flight.items if (it := tally.answers[item.number])])
        usual_s = max(_STALE_S, run_state.vitals.step_s) + 3 * max(work_s, flight.work_s)
        if flight.tries or took_s < usual_s or flight.bill.job.tier is EXPENSIVE:
            return False
        admission = self._admission
        mark = tally.mark
        if not mark or run_state.vitals.ended or run_state.stuck or flight.path or admission.is_short:
            return False
        was_stranded = flight.state is STRANDED  # It met a fault, so its next trip should be as quick as usual.
        again_s = min(took_s, 2 * usual_s) if was_stranded else took_s
        if now + again_s >= flight.deadline or not flight.bill.job.timed:
            return False
        if not admission.lines.size and (tally.serial > 0 or (was_stranded and run_state.step > mark.step + 1)):
            return True
        return tally.serial < 0 and admission.boundary_window.is_worth_asking_again((tally.attempt, mark.ordinal), now)

    def _settle(self, flight: Flight, tally: Tally, now: float) -> None:
        try:
            fate = self._fate(flight, tally, now)
            if fate is Fate.WHOLE:
                self._finish(flight, tally)
            elif fate is Fate.AGAIN:
                self._retry(flight, tally)
            elif fate is Fate.PART:
                self._finish_in_part(flight, tally, now)
        except VIEW_ERRORS as error:
            self._bill(flight, tally)
            if type(error) is TooSoon and self._is_hopeful(flight, now):
                flight.lost_serial = max(flight.lost_serial, tally.serial)
                return self._start_again(flight)
            for it in (flight, *self._land(flight)):
                self._owner.fail(it, error)

    def _finish(self, flight: Flight, tally: Tally) -> None:
        answers = tally.answers
        results = []
        again = False
        for item in flight.items:
            if not (answer := answers[item.number]) and item.key not in tally.found:
                return self._search_again(flight, tally, item)
            results.append(result := batches.finish(item.spec, item.path, item.plan, answer, True))
            again = again or type(result) is Again
        if tally.sent_at > self._finished_sent_at:
            self._finished_sent_at = tally.sent_at
        if flight.state is STRANDED and not flight.rounds:  # Its answer was only behind others on a node's link.
            self._slow_until = tally.heard_at + _SLOW_S
        elif flight.state is SENT and tally.serial > 0 and not flight.slow:
            self._lanes.trip_s = min(max(tally.heard_at - tally.sent_at, 0.0), _STALE_S)  # Any more was a hold-up.
        self._bill(flight, tally, whole=True)
        if again:
            return self._next_round(flight, tally, results)
        self._reply(tally, [flight, *self._land(flight)], results, 0, flight)

    def _search_again(self, flight: Flight, tally: Tally, item: Item) -> None:
        """The list of objects and the step that answered differ. Whichever is behind will catch up."""
        assert tally.mark
        if flight.tries >= _SEARCHES_MAX or self._run_state.vitals.ended or self._run_state.stuck:
            raise BadRequest(f"no rank has {item.spec.name!r} at step {tally.mark.step}")
        flight.lost_serial = tally.serial
        self._start_again(flight)

    def _finish_in_part(self, flight: Flight, tally: Tally, now: float) -> None:
        if tally.mark and now < flight.deadline and flight.rounds < _ROUNDS_MAX and self._run_state.heard:
            results = self._results_so_far(flight, tally)
            if Again in map(type, results):  # What has come is only a first round, and answers nothing yet.
                if not flight.builtin:
                    flight.absent |= self._run_state.everyone & ~(tally.answered | tally.skipped)
                return self._next_round(flight, tally, results)
        followers = self._land(flight)
        patient = [it for it in followers if now > flight.deadline and it.deadline > now]
        self._reply_in_part(flight, tally, [flight, *(it for it in followers if it not in patient)])
        for it in patient:
            self._owner.readmit(it)

    def _reply_in_part(self, flight: Flight, tally: Tally, to: list[Flight]) -> None:
        run_state = self._run_state
        flight.followers = [it for it in flight.followers if it not in to]
        try:
            if not run_state.heard:
                raise Unavailable(CUT_OFF)
            if not tally.mark:
                raise run_state.why_unanswered(flight.arrived_at, flight.deadline, tally.serial < 0)
            results = [{"value": None} if type(it) is Again else it for it in self._results_so_far(flight, tally)]
        except VIEW_ERRORS as error:
            for it in to:
                self._owner.fail(it, error)
            return
        lacking = run_state.everyone & ~(tally.answered | tally.skipped) | flight.absent
        self._reply(tally, to, results, lacking, flight)

    def _reply(self, tally: Tally, to: list[Flight], results: list[Any], lacking: int, asked: Flight) -> None:
        run_state = self._run_state
        mark = tally.mark
        attempt = tally.attempt
        assert mark
        ended = run_state.vitals.ended and run_state.ends_with(mark)
        gaps = [run_state.gaps(lacking, it.spec, mark.serial) for it in asked.items] if lacking else [[]] * len(results)
        for flight in to:
            request = flight.request
            if not (flight.accepts(attempt, mark, ended) or (request.last_kept and run_state.stops_at(mark))):
                self._owner.readmit(flight)
                continue
            self._counters["queries_incomplete" if lacking else "queries_answered"] += 1
            when = attempt, mark.step, mark.time, mark.index
            reply = api.Reply(request.id, *when, results[0], gaps[0], ended, mark.ordinal)
            self._owner.respond(flight, reply if type(request) is api.Query else _replies(reply, results, gaps))

    def _next_round(self, flight: Flight, tally: Tally, results: list[Any]) -> None:
        if flight.rounds == _ROUNDS_MAX:
            if flight.builtin:  # Nodes have come and gone between its rounds.
                return self._start_again(flight)
            raise BadRequest(f"the view asked for more than {_ROUNDS_MAX} further rounds")
        if tally.serial < 0 and flight.rounds == _BOUNDARY_ROUNDS_MAX:  # The mesh keeps changing between rounds.
            flight.needs_frame = True
            return self._start_again(flight)
        flight.followers = self._land(flight)
        flight.rounds += 1
        for item, result in zip(flight.items, results, strict=True):
            if type(result) is Again:
                item.plan = result.plan
        flight.enter(BOARDING)
        if tally.serial > 0 and tally.mark:
            self.launch([flight], tally.mark)
        else:
            self._owner.hold_for_ranks(flight)

    def _retry(self, flight: Flight, tally: Tally) -> None:
        run_state = self._run_state
        flight.slow |= tally.slow
        if tally.serial < 0 and tally.lost and flight.tries and flight.is_large:  # The ranks may have no room for it.
            flight.needs_frame = True
        if tally.serial > 0 and tally.lost:
            flight.lost_serial = tally.serial
            flight.losses = flight.losses + 1
            flight.pin = tree.LEASED if flight.rounds or flight.losses > 1 else tree.WHILE_READ
            if not run_state.lasting or run_state.lasting.serial < tally.serial:
                self._lanes.gone_serial = max(self._lanes.gone_serial, tally.serial)
            # If even quick queries' trips outlast a frame, further tries would only lose more.
            keeps_losing = flight.losses >= _TRIES_MAX - 1 or self._lanes.trip_s > max(
                run_state.vitals.step_s, _FRESH_S
            )
            if flight.needs_frame and keeps_losing and tally.heard_at - tally.sent_at > _FRESH_S:
                run_state.want_frame(too_late_for=tally.missed)
        # If a trip takes about as long as a step, only a frame that has just come will last. And if the answers were
        # held up, so was the news of later steps.
        moving = run_state.regular and not (run_state.stuck or run_state.vitals.ended)
        if tally.serial > 0 and run_state.mark and moving and (tally.lost or not tally.missed):
            trip_s = tally.heard_at - tally.sent_at
            age_s = self._clock() - run_state.stepped_at
            if not tally.lost or (run_state.vitals.step_s / 2 < min(trip_s, age_s) and trip_s < _STALE_S):
                flight.lost_serial = run_state.mark.serial
        self._start_again(flight)

    def _start_again(self, flight: Flight) -> None:
        self._counters["queries_retried"] += 1
        flight.tries += 1
        for it in (flight, *self._land(flight)):
            it.learn_from(flight)
            self._owner.readmit(it)

    def _results_so_far(self, flight: Flight, tally: Tally) -> list[Any]:
        run_state = self._run_state
        results = []
        lacking = run_state.everyone & ~(tally.answered | tally.skipped)
        for it in flight.items:
            silent = run_state.absences.cover_of(lacking, it.key, tally.serial) if lacking else None
            results.append(batches.finish(it.spec, it.path, it.plan, tally.answers[it.number], False, silent))
        return results

    def _bill(self, flight: Flight, tally: Tally, whole: bool = False) -> None:
        bill = flight.bill
        size = 0
        for item in flight.items:
            if answer := tally.answers[item.number]:
                bill.costs_s[item.number] = answer.cost_s
                size += answer.size
            if whole:
                self._tallies.watched.pop(item.number, None)
        bill.is_whole = whole
        bill.is_settled = False
        self._admission.note_landed(flight, size)

    def _land(self, flight: Flight) -> list[Flight]:
        """Take it out of its batch, and return its followers."""
        if tally := flight.tally:
            tally.flights.remove(flight)
            if not tally.flights:
                self._tallies.close(tally)
            del self.open[flight]
            flight.tally = None
            flight.enter(LANDED)
        if self._leaders.get(flight.name) is flight:
            del self._leaders[flight.name]
        followers, flight.followers = flight.followers, []
        return followers


def _condense(flight: Flight, tally: Tally) -> None:
    """More has come than one query may hold. Raises BadRequest unless its views can merge that into less."""
    size = 0
    for item in flight.items:
        if answer := tally.answers[item.number]:
            batches.condense(item.path, item.plan, answer)
            size += answer.size
    if size > batches.QUERY_BYTES_MAX:
        raise BadRequest(batches.too_large(size, batches.QUERY_BYTES_MAX))


def _replies(first: api.Reply, results: list[Any], gaps: list[list[api.Gap]]) -> api.Replies:
    pairs = zip(results, gaps, strict=True)
    return api.Replies(first.id, [replace(first, result=result, missing=missing) for result, missing in pairs])
