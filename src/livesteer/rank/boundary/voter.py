"""One rank's part in each reduction: it takes in staged entries, and casts and counts the votes.

Every reduction has the same words, but most steps have nothing to decide, and a rank's caches are cold by then. So only
the first few words are written and read at every step, natively. So are those about entries (ballot.py). One
word says whether any rank has other news: of declarations, of parameters, or that the accounts are due. With none, the
other words are alike on all ranks, so a reduction leaves them fit to be cast again.

A solver with no reduction of its own has ballots too. While ranks hardly wait for them, each is one blocking reduction.
Otherwise the rhythm gives them a span: one is cast at a boundary and counted that many steps later, so it makes a rank
wait only if another is further behind than that.
"""

from __future__ import annotations

import struct
from collections.abc import Callable
from functools import partial
from math import inf, nan
from typing import Any

import numpy as np

from livesteer._native import BALLOT_WORDS, ENTRY_WORDS, REST_WORDS, Votes
from livesteer.budget import clock
from livesteer.budget.rhythm import FRESH_S, PERIOD_S
from livesteer.budget.sensor import COMMANDS, UPKEEP, Sensor
from livesteer.frames.board import CALLS, LAST, PLACES, WARY
from livesteer.frames.control import BALLOTS, FORKED, HAVE, HELD_ANYWHERE, SHOWN, STEP_S, VOTING, WORK_S
from livesteer.frames.mailbox import STAGED, URGENT
from livesteer.frames.outbox import PLACE
from livesteer.frames.writer import OFFERS, FrameWriter
from livesteer.model.entries import ENTRY_BYTES_MAX
from livesteer.model.errors import UsageError
from livesteer.rank.boundary import parting
from livesteer.rank.boundary.accounts import Accounts
from livesteer.rank.boundary.ballot import CARRIED_WORDS_MAX, Ballot, room_to_carry
from livesteer.rank.collectives.comm import Communicator, least_of
from livesteer.rank.commands.commands import Commands
from livesteer.rank.commands.urgency import Urgency
from livesteer.rank.node import Node
from livesteer.rank.objects.catalogue import Objects
from livesteer.rank.objects.likeness import Likeness
from livesteer.rank.objects.parameters import Parameters

# Some of the words that native/ballot.c lays out. Each pair is a least value, and the negative of the greatest.
_VALUE = 0  # This word is the solver's own.
_ENDING, _ENDING_MOST = 1, 2  # These words hold parting.py's votes.
_FIRST, _LAST = 3, 4  # These hold the step, with the habits that the ranks must share.
_OFFERS = slice(8, 8 + OFFERS)
_OVERDUE = 3  # This is the last word of a short reduction. A rest's has the same as its last: the rests are to end.

_DECLARED = struct.Struct("d")  # The news begins with whether it is of declarations.
_ACCOUNTS = struct.Struct(f"{Accounts.WIDTH}d")
_LIKENESS = struct.Struct(f"{Likeness.WIDTH}d")  # It is voted with the accounts, and after an assignment.
_ACCOUNTS_AT = _DECLARED.size
_LIKENESS_AT = _ACCOUNTS_AT + _ACCOUNTS.size
_NO_NEWS = bytes(_LIKENESS_AT + _LIKENESS.size)

_HABITS = 65536.0  # It is a float, so that a step that is a NumPy integer can't overflow.
_TAKE_AGAIN_S = 0.04
_IN_STEP_SPAN_MAX = 4


def _disagreement(first: int, last: int) -> UsageError:
    if first == last:
        return UsageError("ranks have called react for different effects")
    return UsageError(f"ranks gave apply steps from {first} to {last} at one boundary")


class Voter(Votes):
    """native/ballot.c casts and counts the words of every step, and calls the methods here when there is news."""

    __slots__ = (
        *("_accounts", "_comm", "_commands", "_gateways", "_ledger"),
        *("_likeness", "_met_at", "_news", "_node", "_noted", "_objects", "_overdue_s", "_relayed_at", "_request"),
        *("_sensor", "_short", "_short_votes", "_start", "_steps_left", "_take_at", "_urgency", "_words", "_writer"),
        *("_room", "ballot", "compare_due", "parted", "rest_votes", "rest_words", "under_way", "votes"),
    )

    published: int  # The newest frame has this serial.
    cramped: bool  # True if this rank could not keep that frame.
    settled: bool  # True if the last ballot has settled the accounts.
    assigned: bool  # True if the solver has given a parameter another value since the last ballot.
    eventful: bool  # True if the last ballot had news.
    asked: bool  # True if the next boundary has questions to answer.
    _called: bool  # True if the next ballot is to settle the accounts.

    def __init__(
        self,
        commands: Commands,
        comm: Communicator,
        writer: FrameWriter | None,
        accounts: Accounts,
        objects: Objects,
        gateways: int,
        report: Callable[[str, str], None],
    ) -> None:
        self._commands = commands
        self._ledger = commands.ledger
        self._comm = comm
        self._writer = writer
        self._accounts = accounts
        self._sensor = accounts.sensor
        self._objects = objects
        self._gateways = gateways
        self.ballot = Ballot(commands.ledger, comm)
        self._urgency = Urgency(commands.ledger, commands.timeline)
        self._likeness = Likeness(comm, report)
        self._noted: tuple[float, ...] | None = None
        self.persistent = inf
        self._shown_step = -1

        # What the last ballot has found.
        self.compare_due = False  # True if some rank has declarations that the ranks have not compared.
        self._called = True
        self.parted = False  # True once the ranks have compared how they end.

        # The votes.
        news_at = BALLOT_WORDS + 2 * gateways
        entries_at = news_at + len(_NO_NEWS) // 8
        self._room = np.zeros(entries_at + ENTRY_WORDS + CARRIED_WORDS_MAX)
        self.votes = self._room[: entries_at + ENTRY_WORDS]
        self._words: Any = self.votes.data
        self._news: Any = self._words[news_at:entries_at].cast("B")
        self.ballot.words = self._words[entries_at:]
        self.rest_votes = np.zeros(REST_WORDS + 1)
        self.rest_words: Any = self.rest_votes.data
        self._short_votes = np.zeros(_OVERDUE + 1)
        self._short: Any = self._short_votes.data
        self._relayed_at = 0  # So many ballots had been cast at the last relay.
        self._take_at = 0.0
        self._overdue_s = FRESH_S

        # For a solver with no reduction.
        self.under_way = False  # True while a ballot has been cast and not counted.
        self._start = getattr(comm, "start_minimum", None)
        self._request: Any = None
        self._met_at = 0.0
        self._steps_left = 0  # So many steps remain until the next ballot is counted.
        self.follow_node(None)

    def follow_node(self, node: Node | None) -> None:
        """Call it whenever the rank may have moved to other files. Private words stand in for any that it lacks."""
        self._node = node
        writer = self._writer
        spare = np.zeros(2 + OFFERS, np.int64).data
        own: list[Any] = [spare[2:], spare, spare[1:], spare[2:], np.zeros(2).data, *[spare[1:]] * 3]
        shared: list[Any] = [spare[2:]] * (5 + self._gateways)
        if writer:
            own = [memoryview(writer.offers), writer.ints[VOTING:], writer.ints[BALLOTS:], writer.mailbox.ints[STAGED:]]
            own += [writer.floats[SHOWN:], *[writer.ints[it:] for it in (HAVE, HELD_ANYWHERE, FORKED)]]
        if node:
            shared = [node.ints[CALLS:], node.ints[WARY:], node.ints[PLACES:], node.outbox.ints[PLACE:]]
            shared += [node.board.voted, *[ring[LAST:] for ring in node.board.rings]]
        self.watch(self._sensor, self.ballot, (self._words, self.rest_votes.data, *own, *shared))

    def holds_urgent(self) -> bool:
        """At a rest: whether this rank has an entry that must not wait for the next ballot."""
        if not self._writer or self._writer.mailbox.ints[URGENT] <= self._ledger.applied:
            return False
        if self._writer.mailbox.ints[URGENT] > self._ledger.have:
            self.take_in()
        return self._urgency.is_any(2 * self._accounts.ballot_steps + 2)  # One ballot finds it, and the next runs it.

    def note_parameters(self) -> None:
        """Call it before commands run tentatively. Ranks that then differ until the vote must not be said to."""
        if self._called and not self._noted:
            self._noted = self._likeness.cast(self._parameters())

    def compare_assigned(self) -> None:
        """Once no command stands on only some ranks, and before the step is shown. Collective."""
        if self._likeness.is_suspect:
            self._likeness.compare(self._parameters())

    def has_published(self, step: int) -> bool:
        return step == self._shown_step

    def align(self) -> None:
        """At the last boundary: agree on the newest frame's serial. Collective."""
        self.published = -int(least_of(self._comm, -self.published)[0])

    def cast_short(self, value: float, now: float, is_urgent: bool) -> np.ndarray:
        """For a reduction with no ballot: the value, and whether one is overdue, as when steps have grown longer."""
        self._short[_VALUE] = value if value == value else -inf
        self._short[_OVERDUE] = -1.0 if is_urgent or now > self._sensor.cast_at + self._overdue_s else 0.0
        return self._short_votes

    def count_short(self) -> tuple[float, bool]:
        value, least, most, overdue = self._short
        if most:
            self._refuse_parting(least, -most)
        return value if value > -inf else nan, overdue < 0

    def rest_alone(self) -> bool:
        """At a rest that has had no `agree`, while ballots block. True if the rests are to end. Collective."""
        began = clock.now_s()
        votes = self.cast_short(0.0, began, self.holds_urgent())
        self._sensor.add_quick(began)
        if self._comm.size > 1:
            with self._sensor.aside(UPKEEP):
                self._comm.minimum(votes)
                self._met_at = clock.now_s()
        return self.count_short()[1]

    @property
    def in_step(self) -> bool:
        """Whether ballots are so short that no rank gets far ahead, and frames need not wait for them."""
        return self._accounts.rhythm.span_steps <= _IN_STEP_SPAN_MAX

    def vote_alone(self, step: int) -> bool:
        """At a boundary that has had no `agree`. True if a ballot has been counted. Collective."""
        if self._steps_left > 1:
            self._steps_left -= 1
            if self._request:
                self._request.Test()
            if self._writer:
                self._writer.ints[BALLOTS] += 1  # A long ballot must not look like a stall.
            return False
        if self.under_way:
            self.finish()
        elif self._start and self._accounts.rhythm.span_steps:
            self.start_next(step)
            return False
        else:
            self._steps_left = self._accounts.rhythm.span_steps
            self._cast_alone(step)
            with self._sensor.aside(UPKEEP):
                self._comm.minimum(self.votes)
                self._met_at = clock.now_s()
                self.count(False)
                self._sensor.lead_s = 0.0
        return True

    def use_sensor(self, sensor: Sensor) -> None:
        self._sensor = sensor
        self.follow_node(self._node)

    def vote_paused(self, value: float, step: int, reduce: Callable[[np.ndarray], None]) -> float:
        """A ballot of a run that is paused, which never settles the accounts. Collective."""
        called, self._called = self._called, False
        self.cast(value, step, self._commands.habits, self._objects.changed)
        reduce(self.votes)
        value = self.count(True)
        self._called = called
        return value

    def start_next(self, step: int) -> None:
        """Cast a ballot that has a span, if they have one. Collective."""
        self._steps_left = self._accounts.rhythm.span_steps
        if self._start and self._steps_left:
            self._cast_alone(step)
            began = clock.now_s()
            self._request = self._start(self.votes)
            self.under_way = True
            if self._writer:
                self._writer.ints[VOTING] = 0  # The rank waits for nobody yet.
                self._writer.pool.kept.offer()
            self._sensor.add_quick(began)

    def finish(self) -> None:
        """Count the ballot that is under way, if there is one. Collective."""
        self._steps_left = 0
        if self.under_way:
            if self._writer:
                self._writer.ints[VOTING] = 1
            sensor = self._sensor
            began = clock.now_s()
            if not self._request.Test():
                sensor.wait_for_ballot(self._request.Wait)
            self._request = None
            self.under_way = False
            self.count(False)
            sensor.add_quick(began)

    def part(self, vote: int, short: bool, alone: bool, riders: int, value: float = 0.0) -> float:
        """Say that this rank ends, and return the least `value`. Collective, and no ballot may be under way.

        Had it gone on, its next reduction would have been `short`, or `alone` for want of an `agree`, and would
        have had so many `riders`.
        """
        is_brief = alone or self._accounts.rhythm.skipped_steps > 0
        votes = np.full(
            len(self.votes if not short else self._short_votes if is_brief else self.rest_votes) + riders, inf
        )
        votes[: _ENDING_MOST + 1] = value, vote, -vote
        if alone and self._start and self._accounts.rhythm.span_steps:
            self._start(votes).Wait()
        else:
            self._comm.minimum(votes)
        if votes[_ENDING] != -votes[_ENDING_MOST]:
            self._refuse_parting(votes[_ENDING], -votes[_ENDING_MOST])
        return float(votes[_VALUE])

    def _refuse_parting(self, least: float, most: float) -> None:
        self.parted = True
        raise parting.refusal(least, most)

    def _refuse_rest(self) -> None:
        self._refuse_parting(self.rest_votes[_ENDING], -self.rest_votes[_ENDING_MOST])

    def _refuse(self) -> None:
        """The ranks differ in something that they must share."""
        words = self._words
        if words[_ENDING_MOST]:
            self._refuse_parting(words[_ENDING], -words[_ENDING_MOST])
        if words[_FIRST] != -words[_LAST]:
            raise _disagreement(int(words[_FIRST] // _HABITS), int(-words[_LAST] // _HABITS))
        raise UsageError(
            f"ranks have called publish at different steps, up to step {words[_FIRST] // _HABITS:.0f}; "
            "call it on all of them or on none, even on a rank that holds nothing"
        )

    def _prove(self) -> None:
        if self._writer:
            self._writer.prove(int(self._proved), self._words[_OFFERS])

    def _cast_alone(self, step: int) -> None:
        """Ranks that drift compare the times since they last left a ballot together."""
        self._sensor.busy_from = self._met_at
        self.cast(0.0, step, self._commands.habits, self._objects.changed)

    def _cast_news(self) -> None:
        if self._called:
            _ACCOUNTS.pack_into(self._news, _ACCOUNTS_AT, *self._accounts.cast(self._node, self.cramped))
            self._calls = self._accounts.calls
            _LIKENESS.pack_into(self._news, _LIKENESS_AT, *self._noted or self._likeness.cast(self._parameters()))
            self._noted = None
        elif self.assigned:
            _LIKENESS.pack_into(self._news, _LIKENESS_AT, *self._likeness.cast(self._parameters()))
        self.assigned = False
        _DECLARED.pack_into(self._news, 0, -self._objects.changed)

    def _count_news(self, in_step: bool) -> None:
        (declared,) = _DECLARED.unpack_from(self._news)
        self.settled, self._called = self._called, False
        if declared:
            self.compare_due = True
        if self.settled:
            with self._sensor.aside(UPKEEP):  # It takes too long to pass for a quick call.
                self._accounts.count(_ACCOUNTS.unpack_from(self._news, _ACCOUNTS_AT), in_step)
            if self._likeness.count(_LIKENESS.unpack_from(self._news, _LIKENESS_AT)):
                with self._sensor.aside(UPKEEP):
                    self._likeness.compare(self._parameters())
        elif self._likeness.count_assigned(_LIKENESS.unpack_from(self._news, _LIKENESS_AT)):
            self.compare_due = True
        self._news[:] = _NO_NEWS
        if self.settled:
            self._due_s = self._accounts.due_s
            self._overdue_s = FRESH_S + 2 * (self._accounts.rhythm.cadence - 1) * self._accounts.rhythm.step_s
            self._follow_step_time(self._accounts.rhythm.step_s)
            if self._writer:
                self._writer.floats[WORK_S] = self._sensor.work_s(in_step or not self._accounts.rhythm.span_steps)

    def _glance(self) -> None:
        """Once a second in a long period, do what can't wait for its end.

        A node that has become slow must be named, the job may near its memory limit, and clients may ask for its step.
        """
        if (writer := self._writer) and self._sensor.steps:
            writer.floats[WORK_S] = self._sensor.take_work_s()
            if (node := self._node) and self._accounts.is_calm:
                node.give_way()
                if writer.mailbox.removed:  # The agent's calls now go to a board that only a settling finds.
                    self._calls = -1  # No board has this count, so the next ballot asks for one.
                if node.speaks:
                    step, time = int(writer.floats[SHOWN]) - 1, writer.floats[SHOWN + 1]
                    node.board.write_state(step, time, *node.board.read_state()[2:])

    def _relay(self) -> None:
        if self._may_relay():
            self._relayed_at = self._reductions
            with self._sensor.aside(COMMANDS):
                self.ballot.relay(partial(self._commands.payloads.pass_on, self._ballots_apart_s()))

    def _may_relay(self) -> bool:
        """A relay takes two collectives, so while commands are over their rate each waits for more entries."""
        since_s = (self._reductions - self._relayed_at) * self._ballots_apart_s()
        return self._accounts.rhythm.command_steps == 1 or since_s >= PERIOD_S

    def _ballots_apart_s(self) -> float:
        return self._accounts.rhythm.step_s * self._accounts.ballot_steps

    def _parameters(self) -> list[Parameters]:
        return [it for it in self._objects.own.values() if isinstance(it, Parameters)]

    def _follow_step_time(self, step_s: float) -> None:
        if self._writer:
            self._writer.floats[STEP_S] = step_s
            self._writer.sharers = self._accounts.sharers
        if (room := room_to_carry(step_s)) != len(self.ballot.carried):
            self.votes = self._room[: len(self._words) + room]
            self.votes[len(self._words) :] = inf
            self.ballot.carried = self.votes[len(self._words) :].data

    def _take_staged(self) -> None:
        if not self._writer or self._ledger.full or (now := clock.now_s()) < self._take_at:
            return
        box = self._writer.mailbox
        self._sensor.begin()
        # This happens while a large array is on its way, for example.
        if not self._ledger.take(box.read(2 * ENTRY_BYTES_MAX)):
            box.rewind()
            self._take_at = now + _TAKE_AGAIN_S
        self._sensor.end(COMMANDS)
