"""One rank's part in each reduction: it takes in staged entries, and casts and counts the votes.

Every reduction has the same words, but most steps have nothing to decide, and a rank's caches are cold by then. So only
the first few words and the lane's are written and read at every step. One of them says whether any rank has news: of
commands, of declarations, or that the accounts are due. With no news the ranks' ballots are all alike, so a reduction
leaves them fit to be cast again.
"""

from __future__ import annotations

import struct
from math import inf, nan
from time import monotonic, thread_time
from typing import Any

import numpy as np

from livesteer.frames.board import WANTED
from livesteer.frames.control import BALLOTS, FORKED, HAVE, HELD_ANYWHERE, STEP_S, VOTING
from livesteer.frames.mailbox import STAGED, Mailbox
from livesteer.frames.writer import OFFERS, FrameWriter
from livesteer.grant import constants
from livesteer.model.entries import ENTRY_BYTES_MAX
from livesteer.model.errors import UsageError
from livesteer.rank import carry
from livesteer.rank.ballot import Ballot
from livesteer.rank.catalogue import Objects
from livesteer.rank.comm import Communicator
from livesteer.rank.commands import Commands
from livesteer.rank.costs import Costs
from livesteer.rank.lane import Lane
from livesteer.rank.node import Node

# The value, the least and the greatest step, the last frame, the step's work, the wait in the reduction before, that
# less its own step's work, time blocked in a ballot and after commands, a call for the accounts, and whether there is
# news. Then the least and the greatest digest of the steps that were published, the share of its time that a rank has
# lately been blocked for, the writer's offers, and the lane's.
_VALUE, _FIRST, _LAST, _KEPT, _WORK, _WAIT, _SLACK, _BLOCKED, _HELD, _CALL, _NEWS, _SHOWN, _SHOWN_MOST = range(13)
_LOST = 13
_OFFERS = slice(14, 14 + OFFERS)
_LANE = _OFFERS.stop
_DIGESTS = (1 << 40) - 87  # a prime
_TOPICS = struct.Struct("2d")  # the news begins with whether it is of commands, and of declarations
_ACCOUNTS, _BALLOT = struct.Struct(f"{Costs.WIDTH}d"), struct.Struct(f"{Ballot.WIDTH}d")
_ACCOUNTS_AT, _BALLOT_AT = _TOPICS.size, _TOPICS.size + _ACCOUNTS.size
_HABITS = 65536.0  # a float, so that a step that is a NumPy integer can't overflow
_TAKE_AGAIN_S, _RELAY_IN_DEBT_S = 0.04, 0.5
_DRIFT_STEPS_MAX, _LOST_STEPS = 64.0, 256  # waits are remembered for about so many
_BALLOT_US_MAX, _LOST_SHARE = 2.5e6, 0.6  # commands wait for over two, so one is longer only to save this much budget
_DEAR_STEPS_MAX, _DEAR_BALLOT_US_MAX = 256.0, 1.5e6  # to save that, one may have more steps if they are short
_WAIT_CHARGED_S = 5e-5  # completing a reduction; a longer wait is for a slower rank, and costs the step nothing
_IN_STEP_CALLS_MAX = 5


def _disagreement(first: int, last: int) -> UsageError:
    if first == last:
        return UsageError("ranks have called react for different effects; call it alike on all of them")
    return UsageError(f"ranks gave apply steps from {first} to {last} at one boundary")


def _lengthened(steps: float, most: float = _DRIFT_STEPS_MAX) -> float:
    return min(1.25 * steps + 1, max(most, steps))


class Voter:
    __slots__ = (
        *("_batches", "_blocked_s", "_call_at", "_called", "_calls", "_calls_left", "_cast_at", "_comm", "_commands"),
        *("_copy", "_costs", "_drift_steps", "_have", "_hold_steps", "_ledger", "_longest", "_news", "_objects"),
        *(
            "_owed_us",
            "_lost_s",
            "_waited_s",
            "_least_wait_s",
            "_proved",
            "_shown",
            "_shown_step",
            "_reductions",
            "_relayed",
            "_request",
            "_short",
            "_short_votes",
            "_take_at",
        ),
        *("_votes", "_wait_s", "_words", "_work_s", "_writer", "ballot", "collective_s", "commands_blocked_s"),
        *("compare_due", "eventful", "lane", "node", "published", "settled", "under_way", "voted"),
    )

    def __init__(
        self,
        commands: Commands,
        comm: Communicator,
        writer: FrameWriter | None,
        costs: Costs,
        objects: Objects,
        gateways: int,
    ) -> None:
        self.lane = Lane(gateways, _LANE, objects)
        self.ballot = Ballot(commands.ledger, comm)
        self.node: Node | None = None
        self.published = 0  # the serial of the newest frame
        self.voted = False  # a ballot has moved on, and the caller has not cleared this since
        self.eventful = self.settled = False  # the last reduction had news; and it has settled the accounts
        self.under_way = False  # one that `vote_alone` has begun
        self.compare_due = False  # some rank has declarations that the ranks have not compared
        self._least_wait_s = 0.0  # of any rank in a reduction
        self.collective_s = 0.0  # what one takes: the less of the last two of those, since a pause may be in one
        self.commands_blocked_s = 0.0  # waits for other ranks, since `vote_alone` last cast its votes
        self._blocked_s = self._owed_us = 0.0  # the same in ballots; and what commands' waits have overdrawn
        self._waited_s = 0.0  # the same for the sake of schedules
        self._lost_s = 0.0  # all kinds of wait, for each step, fading
        self._commands, self._ledger, self._comm, self._writer = commands, commands.ledger, comm, writer
        self._costs, self._objects = costs, objects
        self._copy = bytearray(_BALLOT_AT + _BALLOT.size)  # of this rank's last ballot, with no topics
        self._longest = np.append(np.zeros(self.lane.end + len(self._copy) // 8), np.full(carry.WORDS_MAX, inf))
        self._votes = self._longest[: -carry.WORDS_MAX]
        self._words: Any = self._votes.data
        self._news: Any = self._words[self.lane.end :].cast("B")
        self._short_votes = np.zeros(2)
        self._short: Any = self._short_votes.data
        self._called, self._have, self._batches = True, -1, -1  # the last two as in that ballot
        self._cast_at = self._call_at = monotonic()
        self._wait_s = self._work_s = self._drift_steps = self._hold_steps = self._take_at = self._proved = 0.0
        self._reductions = self._relayed = self._calls = self._calls_left = 0
        self._request: Any = None
        self._shown, self._shown_step = 0, -inf

    def note_publish(self, step: int) -> None:
        """Frames and answers are matched by counting, so all ranks must publish at the same steps."""
        if step != self._shown_step:
            self._shown_step, self._shown = step, (self._shown * 1_000_003 + int(step) + 1) % _DIGESTS

    def note_expecting(self, held_s: float) -> None:
        """Time spent on finding that no action is due. Beyond a little, it is a wait for other ranks' model times."""
        self._costs.calls_s += (own_s := min(held_s, _WAIT_CHARGED_S))
        self._waited_s += held_s - own_s

    def align(self) -> bool:
        """At the close: agree on the last serial, and say whether all ranks have published alike. Collective."""
        self._comm.minimum(votes := np.array([-self.published, self._shown, -self._shown], float))
        self.published = int(-votes[0])
        return bool(votes[1] == -votes[2])

    def skip(self, value: float) -> tuple[float, bool]:
        """A reduction with no ballot. Returns the minimum, and whether some rank finds a ballot overdue. Collective."""
        short = self._short
        short[0], short[1] = value if value == value else -inf, -(monotonic() > self._cast_at + constants.FRESH_S)
        self._comm.minimum(self._short_votes)
        return short[0] if short[0] > -inf else nan, short[1] < 0

    def cast(self, value: float, step: int) -> np.ndarray:
        """Fill in the votes, for the caller to reduce in place and then `count`."""
        ledger, costs, node, words, now = self._ledger, self._costs, self.node, self._words, monotonic()
        if writer := self._writer:
            writer.ints[VOTING], words[_OFFERS] = 1, writer.offers
            if writer.mailbox.ints[STAGED] > ledger.have:
                self._take_staged(writer.mailbox, now)
        words[_VALUE] = value if value == value else -inf  # a minimum over NaN depends on the order of the ranks
        words[_FIRST] = place = step * _HABITS + self._commands.habits
        words[_LAST], words[_SHOWN], words[_SHOWN_MOST] = -place, self._shown, -self._shown
        words[_KEPT] = 0 if costs.cramped else self.published
        words[_WAIT], words[_SLACK] = self._wait_s, self._wait_s - self._work_s
        self._work_s = costs.take_work_s(node) if node else 0.0
        words[_WORK], self._cast_at = -self._work_s, now
        self._reductions += 1
        # While agents answer, the ranks don't work out who is last.
        last = node is not None and (costs.grant.regular or node.votes_last(self._reductions))
        self.lane.cast(words, node, last, now)
        commanded = ledger.have > self.ballot.frontier or ledger.have != self._have or ledger.batches != self._batches
        if commanded or self._called or self._objects.changed:
            self._cast_news(commanded, now)
        if now >= self._call_at or (node is not None and node.ints[WANTED] != costs.wanted):
            words[_CALL] = -1.0
        return self._votes

    def count(self, blocking: bool = True) -> float:
        """Act on the reduced votes, and return the minimum of the ranks' values. Collective."""
        costs, words = self._costs, self._words
        self._wait_s = monotonic() - self._cast_at if blocking else 0.0
        self.collective_s, self._least_wait_s = min(words[_WAIT], self._least_wait_s), words[_WAIT]
        if words[_FIRST] != -words[_LAST]:
            raise _disagreement(int(words[_FIRST] // _HABITS), int(-words[_LAST] // _HABITS))
        if words[_SHOWN] != -words[_SHOWN_MOST]:
            raise UsageError(
                f"ranks have called publish at different steps, up to step {words[_FIRST] // _HABITS:.0f}; "
                "call it on all of them or on none, even on a rank that holds nothing"
            )
        costs.work_s -= words[_WORK]
        costs.waited_s += self._wait_s
        costs.beyond_slack_s += self._least_wait_s - words[_SLACK]
        costs.ballots += 1
        self.lane.count(words, self._cast_at)
        self.voted, self.eventful = True, words[_NEWS] < 0.0
        if self.eventful:
            self._count_news()
        if words[_CALL] < 0.0:
            self._called, words[_CALL] = True, 0.0
            costs.note_call()
        if writer := self._writer:
            ints = writer.ints
            if (kept := words[_KEPT]) > self._proved:
                self._proved = kept
                writer.prove(int(kept), words[_OFFERS])
            ints[VOTING] = 0
            ints[BALLOTS] += 1  # the agent's sign of life
        return value if (value := words[_VALUE]) > -inf else nan

    @property
    def in_step(self) -> bool:
        """Whether the ballot under way is so short that no rank gets far ahead, and frames need not wait for it."""
        return self._calls <= _IN_STEP_CALLS_MAX

    @property
    def holds_commands(self) -> bool:
        """After `vote_alone`: whether commands must wait, since the ranks have lately had to meet for too long."""
        return self._owed_us > 0

    def vote_alone(self, step: int) -> bool:
        """For a solver with no reduction of its own: run a ballot over a few steps. True when one is counted.

        Where the communicator can, the reduction starts at one boundary and is finished some steps later, so it
        makes a rank wait only if another is further behind than that. Ballots lengthen until such waits are small.
        """
        start, self.voted, started = getattr(self._comm, "start_minimum", None), True, thread_time()
        if not self._calls_left:
            self._calls = self._calls_left = 1 + round(self._drift_steps)
            if start:
                self._request, self.under_way = start(self._cast_alone(step)), True
                if self._writer:
                    self._writer.ints[VOTING] = 0  # it waits for nobody yet
                    self._writer.pool.kept.offer()
        self._calls_left -= 1
        if self._calls_left and self._request:
            self._request.Test()
        elif not self._calls_left and not start:
            self._cast_alone(step)
        self._costs.upkeep_s += thread_time() - started
        if self._calls_left:
            if self._writer:
                self._writer.ints[BALLOTS] += 1  # so that a long ballot doesn't look like a stall
            return False
        if not start:
            self._comm.minimum(self._votes)
            self._timed_count(self._cast_at, blocking=True)
        self.finish()
        return True

    def finish(self) -> None:
        """Complete a ballot that `vote_alone` has started."""
        self._calls_left = 0
        if self.under_way:
            started = monotonic()
            if self._writer:
                self._writer.ints[VOTING] = 1
            self._request.Wait()
            self._request, self.under_way = None, False
            self._timed_count(started, blocking=False)

    def _cast_alone(self, step: int) -> np.ndarray:
        self._words[_BLOCKED], self._words[_HELD] = -self._blocked_s, -self.commands_blocked_s
        kept = (1 - 1 / _LOST_STEPS) ** self._calls
        self._lost_s = kept * self._lost_s + (self._blocked_s + self.commands_blocked_s + self._waited_s) / _LOST_STEPS
        self._words[_LOST] = self._lost_s
        self._blocked_s = self.commands_blocked_s = self._waited_s = 0.0
        return self.cast(0.0, step)

    def _cast_news(self, commanded: bool, now: float) -> None:
        ledger = self._ledger
        if commanded:
            self._have, self._batches = ledger.have, ledger.batches
            _BALLOT.pack_into(self._copy, _BALLOT_AT, *self.ballot.cast())
            self._news[:] = self._copy
            if self._writer:
                self._writer.ints[HAVE] = ledger.have
        if self._called:
            self._cast_accounts(now)
        _TOPICS.pack_into(self._news, 0, -commanded, -self._objects.changed)
        self._words[_NEWS] = -1.0

    def _count_news(self) -> None:
        commanded, declared = _TOPICS.unpack_from(self._news)
        self.settled, self._called = self._called, False
        if declared:
            self.compare_due = True
        if self.settled:
            self._costs.count(_ACCOUNTS.unpack_from(self._news, _ACCOUNTS_AT))
        ballot = _BALLOT.unpack_from(self._news, _BALLOT_AT) if commanded else ()
        self._news[:], self._words[_NEWS] = self._copy, 0.0
        if commanded and self.ballot.count(ballot):
            self._relay()
        if commanded and self._writer:
            self._writer.ints[HELD_ANYWHERE], self._writer.ints[FORKED] = self.ballot.highest, self.ballot.forked
        if self.settled and (room := carry.room(self._costs.grant.step_us)) != len(self.ballot.carried):
            self._votes = self._longest[: len(self._words) + room]
            self.ballot.carried = self._votes[len(self._words) :]

    def _cast_accounts(self, now: float) -> None:
        """A call is for the reduction after its own, which is about a step later."""
        costs, grant = self._costs, self._costs.grant
        _ACCOUNTS.pack_into(self._news, _ACCOUNTS_AT, *costs.cast(self.node, now, self.collective_s))
        self._call_at = now + grant.period_s - 1.5e-6 * grant.step_us * (grant.skipped_steps + 1)
        if self._writer:
            self._writer.floats[STEP_S] = grant.step_us / 1e6

    def _timed_count(self, blocked_at: float, blocking: bool) -> None:
        """Lengthen the next ballot quickly if the one before made ranks wait, and otherwise shorten it slowly.

        The run has lost only the time of the rank that has waited least. If one is always the slowest, that is none.
        """
        started, grant = thread_time(), self._costs.grant
        self._blocked_s += (blocked_s := monotonic() - blocked_at)
        self.count(blocking)
        share, call_us = constants.BALLOTS_SHARE * grant.budget, grant.step_us * (grant.skipped_steps + 1)
        costly = 1e6 * self._words[_LOST] > share * call_us
        dear = 1e6 * self._words[_LOST] > _LOST_SHARE * grant.budget * call_us
        most = inf if dear else _BALLOT_US_MAX / (call_us or 1)
        self._hold_steps = min(self._hold_steps, most)
        felt = 1e6 * self._words[_LOST] > share * call_us / 4
        self._space_commands(-1e6 * self._words[_HELD] * felt, 2 * share, call_us)
        waited = costly and -1e6 * self._words[_BLOCKED] > 4 * share * call_us * self._calls
        longest = max(min(_DEAR_BALLOT_US_MAX / (call_us or 1), _DEAR_STEPS_MAX) * dear, _DRIFT_STEPS_MAX)
        most = min(most, longest) if dear else most
        steps = _lengthened(self._drift_steps, longest) if waited else 0.95 * self._drift_steps
        self._drift_steps = min(steps, max(most, 0.8 * self._drift_steps))
        self._costs.drift_s += self._words[_LOST] * self._calls
        self._costs.upkeep_s += thread_time() - started + min(blocked_s, _WAIT_CHARGED_S)

    def _space_commands(self, waited_us: float, share: float, call_us: int) -> None:
        """Keep the waits after commands to a share of the time. Longer ballots would too, but queries wait for those.

        A debt is forgiven beyond what a few steps repay, unless it keeps coming back: one slow step is no habit.
        """
        owed_us = self._owed_us + waited_us
        if waited_us and owed_us > share * call_us * self._hold_steps:
            self._hold_steps = _lengthened(self._hold_steps)
            owed_us = min(owed_us, share * call_us * self._hold_steps)
        elif owed_us <= 0:
            self._hold_steps *= 0.95
        self._owed_us = max(owed_us - share * call_us * self._calls, -1e6 * share * constants.SAVED_S)

    def _take_staged(self, box: Mailbox, now: float) -> None:
        if self._ledger.full or now < self._take_at:
            return
        started = thread_time()
        if self._ledger.take(box.read(2 * ENTRY_BYTES_MAX)):
            spent_s = thread_time() - started
            self._costs.add_commands(self.node, spent_s)
            self._costs.upkeep_s -= spent_s
        else:  # as while a large array is on its way, which can take many steps
            box.rewind()
            self._take_at = now + _TAKE_AGAIN_S

    def _relay(self) -> None:
        """It is charged as two collectives. A rank's own time in it is mostly a wait, which under MPI is CPU time."""
        costs, grant = self._costs, self._costs.grant
        if grant.commands_us > 0 or (self._reductions - self._relayed) * grant.step_us >= 1e6 * _RELAY_IN_DEBT_S:
            started, self._relayed = thread_time(), self._reductions
            self.ballot.relay()
            costs.upkeep_s -= thread_time() - started
            costs.collectives += 2
