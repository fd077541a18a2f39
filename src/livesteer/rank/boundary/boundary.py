"""What a rank does between two steps: the ballot, a batch of commands, and then a frame or answers.

A ballot settles the next boundary's work, alike on all ranks: the last command to apply, the frame to keep and the
questions to answer (`due.py`). `apply` runs the commands, and `publish` has the presenter show the rest.

`end_step` puts `walk` before those two. That runs the commands which an earlier ballot has found on all ranks,
and then asks the solver for its proposal. So one reduction carries the ballot, the commands' outcomes, and a dt that
has seen them. Newer commands then run *ahead*, in case all ranks turn out to hold them. That spares them a step's wait.
They stand only if they have left every rank's proposal as it was, so the dt is right whether or not they do.

Most boundaries have no commands, no declarations to compare and no accounts to show. They only note their step, and
answer questions or keep a frame if that is due. In `end_step` they end *plainly*, as do those whose commands have all
passed their vote. Each rank decides that for itself, so it must leave all that the ranks share just as `apply` and
`publish` would. The other boundaries are *full*. A full one may stand in `apply`, while the run is paused
(`pauses.py`). It then votes, applies and shows many times.

Where steps are too short to pay for a ballot each, some boundaries have none. Nor have the *rests* of a cadence
(budget/cadence.py), which take in and apply no new entries either. Whatever has a step of its own still runs there.
The rests end early if steps have grown longer, or any rank holds an urgent entry (commands/urgency.py).

Which shortcuts a boundary may take is decided by one set of flags (commands/needs.py).

What runs at every step is in the base class, in native/step.c, since Python is slow with cold caches. It calls the
methods here when there is more to do.

The sensor times every call. Those with nothing to do are timed by the wall clock alone, which is the cheapest.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import lru_cache
from math import inf, nan
from typing import Any

import numpy as np
from msgspec import Struct

from livesteer import _native
from livesteer.budget import clock
from livesteer.budget.cadence import GAP_S_MAX
from livesteer.budget.extra_work import ExtraWork
from livesteer.budget.monitors import MonitorsPace
from livesteer.budget.sensor import COMMANDS, UPKEEP, Sensor
from livesteer.frames.board import PASSED
from livesteer.frames.control import ANSWERING, BALLOTS
from livesteer.frames.writer import FrameWriter
from livesteer.model.entries import TRACK, Command
from livesteer.rank.bindings.binding import Stale
from livesteer.rank.boundary import parting
from livesteer.rank.boundary.accounts import Accounts
from livesteer.rank.boundary.due import Due, Frame, Situation, decide, is_frame_due, may_meet
from livesteer.rank.boundary.looking import NOT_ASKED, REFRESHED, Looking
from livesteer.rank.boundary.presenter import AT_COMMANDS, Presenter
from livesteer.rank.boundary.voter import Voter
from livesteer.rank.collectives.comm import Timed, anywhere
from livesteer.rank.collectives.proposal import Proposal
from livesteer.rank.commands import needs
from livesteer.rank.commands.commands import NOTHING, Commands
from livesteer.rank.commands.tentative import COMMANDS_MAX, STOPPED, UNABLE
from livesteer.rank.log.opening import AttemptStart
from livesteer.rank.monitors.catching_up import GIVING_UP, CatchingUp
from livesteer.rank.monitors.early_checkpoints import Publishing
from livesteer.rank.monitors.monitors import Duties
from livesteer.rank.objects.catalogue import Objects
from livesteer.rank.phase import APPLIED, PUBLISH, PUBLISHED, after
from livesteer.rank.publishing.publisher import Publisher
from livesteer.tracks.shares import Shelf

_NONE, _FRESH, _LASTING = Frame
_VALUES = Stale.VALUES  # An enum's attribute is slow to read.
_RESTS_S_MAX = 1.2 * GAP_S_MAX  # Rests that have taken so long end, since steps have grown longer.
_LOOKING_TIMED_STEPS = 7  # A solver's work when nothing is looking is timed so often. No regrids keep time with this.
_UNSTEADY = (
    "end_step's function has proposed two values from one state, so results depend on how often it is called, and a "
    "replay may differ. Have it depend only on the present state"
)


class _Terms(Struct):
    """The constants that native/step.c uses."""

    applied: int = APPLIED
    published: int = PUBLISHED
    no_frame: Frame = _NONE
    nothing: frozenset[str] = NOTHING
    stopped: float = STOPPED
    unable: float = UNABLE
    commands_max: int = COMMANDS_MAX
    series: int = needs.SERIES
    bars_a_bare_rest: int = needs.BARS_A_BARE_REST
    bars_resting_entries: int = needs.BARS_RESTING_ENTRIES
    bars_ending_plainly: int = needs.BARS_ENDING_PLAINLY


class Boundary(_native.Walk):
    """Its `situation` holds what is due. The solver's phase is in `Commands`, and what is shown in the `Presenter`."""

    __slots__ = (
        *("_asked_s", "_attempt", "_bindings", "_catching_up", "_comm", "_commands", "_duties", "_effects"),
        *("_effects_s", "_ledger", "_objects", "_proposal", "_publisher", "_rhythm", "_sensor", "_untimed", "_voter"),
        *("accounts", "before_paused_frame", "is_terminated", "looking", "presenter", "situation"),
    )

    def __init__(
        self,
        comm: Timed,
        opening: AttemptStart,
        writer: FrameWriter | None,
        publisher: Publisher,
        commands: Commands,
        objects: Objects,
        shelf: Shelf | None,
    ) -> None:
        self._comm = comm
        self._untimed = comm.untimed  # The solver would have waited in its own reduction as well.
        self._publisher = publisher
        self._bindings = publisher.bindings
        self._commands = commands
        self._ledger = commands.ledger
        self._objects = objects
        self._attempt = opening.attempt
        gateways = len(opening.cluster.gateways) if opening.cluster else 0

        self._sensor: Sensor = comm.sensor
        self._sensor.solver = self._bindings
        self.accounts = accounts = Accounts(opening.budget, self._sensor, publisher)
        self._rhythm = accounts.rhythm
        self._effects = ExtraWork()
        self._voter = voter = Voter(commands, comm, writer, accounts, objects, gateways, publisher.report)
        self._bindings.voter = voter
        pace = accounts.controller.orders if opening.attempt else MonitorsPace()  # A replay has no budget.
        self._duties = Duties(commands.orders, objects, comm, commands.resumed, shelf, pace, accounts.laps)
        self._duties.has_budget = accounts.has_budget = commands.pauses.has_budget
        ask = commands.source.catch_up if comm.rank == 0 else None
        self._catching_up = CatchingUp(opening.attempt, commands.orders, self._duties, ask)
        commands.resumed.duties.clear()
        self.situation = Situation(Due(self._ledger.applied), may_copy=gateways > 0)
        self.presenter = Presenter(
            comm, opening, writer, publisher, commands, objects, accounts, voter, self._duties, self.situation
        )
        self.looking = Looking(self._bindings.refreshed)
        self.before_paused_frame: Callable[[], object] = bool  # A pause has no other place to update parameters.
        self.is_terminated = False  # True if a rank has had SIGTERM in a pause, and is still holding it back.

        # The solver's reductions.
        self._agreed = False  # True if it has had one since the last `apply`.
        self._voted = False  # True if a ballot has been counted since then.
        self._reduces = False  # True if the last boundary had one.
        self._proposed_words = -1  # If that was in `end_step`, its proposal had so many words.
        self._proposal = Proposal(self._bindings.run_hook)
        self._ahead = 0  # The next may have so many commands that run ahead.
        self._asked_s = 0.0  # The proposal took so long here when it was last timed.
        self._asking_s = 0.0  # This is the lesser of that and the time before.
        self._skips = 0  # So many boundaries come before the next with a ballot.
        self._rests = False  # True if the cadence is why the next has none. Entries then wait for that ballot too.
        self._rests_from_s = 0.0  # The rests began at this time of the sensor's period.

        # These spare most boundaries the work of finding that nothing is due.
        self._may_fall_due = True  # True if a frame or commands may fall due even though no ballot brings news.
        self._commanding = True  # True if `apply` has commands, schedules or declarations to see to.
        self._settled = False  # True if the accounts have been settled, and not yet shown.
        self._is_full = True  # True if this boundary has had either, or a checkpoint that `publish` may complete.
        self._first_s = 0.0  # This boundary's commands have taken so long before its reduction.
        self._effects_s = 0.0  # They have made the solver's proposal take so much longer.
        self._bind_parts()

    def tell_looking(self) -> bool:
        """The solver's work from here to `apply` is timed. With no `agree` the answer is always yes, for no cause."""
        began, looking = clock.now_s(), self.looking
        self.presenter.is_lazy = True
        was_asked, is_due = looking.has_asked, looking.tell()
        if self._agreed and not was_asked:
            # What a solver adds to the bulk of its step can't be told from that step's own variation.
            is_caused = is_due and looking.work.usual_s < self._rhythm.step_s / 4
            looking.work.begin(is_caused, not (is_due or self.situation.steps % _LOOKING_TIMED_STEPS))
        self._sensor.add_quick(began)
        return is_due

    def propose_again(self, proposal: Proposal) -> None:
        """Once the state has changed since the last reduction that carried it. Collective."""
        self._sensor.begin()
        proposal.reduce(self._comm)
        self._commands.add_cost(self._sensor.end(COMMANDS))
        self.situation.commanded_at = self.situation.steps

    def abandon_step(self) -> None:
        """When `end_step` raises. The solver may go on or take a checkpoint, so no write may stay on some ranks."""
        self.situation.is_chosen = self._commands.applying = False
        self._bindings.holding = 0  # An interrupt may have come as a `with` block ended.
        self._commands.take_back()

    def apply(self, step: int, time: float | None, last: bool = False) -> frozenset[str]:
        """Collective."""
        presenter = self.presenter
        looking = self.looking
        situation = self.situation
        if not last:
            self._note_passed(step)
        if not situation.is_chosen:
            self._proposed_words = -1
        presenter.is_deferring = looking.is_reopened and self._keeps_its_word()
        if not self._agreed and self._meets_to_rest() and self._voter.rest_alone():
            self._end_rests()
        may_start = not self._agreed and (self._skips > 0 or self._vote_alone(step))  # a ballot that has a span
        began = clock.now_s()
        looked = looking.work.end() if looking.has_asked else (0.0, 0.0)
        self._count_step()
        if looking.has_asked:
            looking.note_apply()
        if situation.due.answers or situation.due.frame:
            self._begin_showing()
        if looked[0]:
            presenter.charge_looking(*looked, COMMANDS if self._commanding else UPKEEP)
        if self._is_full:  # The last boundary has had a checkpoint, perhaps.
            self._duties.complete_checkpoint(is_published=False)
        self._is_full = self._commanding or self._settled or last
        self._sensor.add_quick(began)
        effects = self._work(step, time) if self._is_full else NOTHING
        situation.is_chosen = False
        if may_start and not self._skips:
            self._voter.start_next(step)
        return effects

    def apply_last(self, step: int, time: float | None) -> bool:
        """As `apply`; then end the voting, and have the next `publish` keep a frame that lasts. Collective.

        False if the objects may be stale (looking.py). This is then no last boundary.
        """
        freshness = self.looking.vote(self._objects.own)
        self.apply(step, time, last=True)
        return self.make_last(step, freshness)

    def make_last(self, step: int, freshness: float = NOT_ASKED) -> bool:
        """The part of `apply_last` that follows `apply`. Collective."""
        node = self.presenter.node
        vote = parting.LAST + int(step)
        self.update_objects()
        with parting.watched(vote, lambda: node is not None and node.ints[PASSED] > step):
            if self._part(vote, freshness) not in (REFRESHED, NOT_ASKED):
                return False
        self.presenter.is_deferring = False
        self._voter.parted = True
        self._skips, self._rests = 0, False
        if self._attempt:
            self._voter.align()
            self.presenter.keeping = _LASTING
        return True

    def publish(self, step: int, time: float) -> None:
        began = clock.now_s()
        commands = self._commands
        presenter = self.presenter
        published = after(commands.phase, PUBLISH, step)
        self._voter.note_publish(step, time)
        presenter.ordinal += 1
        if self._is_full or self._publisher.redeclared or self._objects.unshown or self._settled:
            self._finish_work(step, time)
        else:
            commands.phase = published
            commands.timeline.time = time
            is_showing = presenter.answering or presenter.keeping or self._duties.has_work
            if self._duties.busy and not is_showing:
                self._duties.pass_over(int(step))
            self._sensor.add_quick(began)
            if is_showing:
                self._sensor.begin()
                self._show(step, time, False, False)
        self._end_showing()

    def meet_to_save(self, step: int) -> None:
        """Raises unless all ranks are taking a checkpoint. A ballot that is under way stays so. Collective."""
        node = self.presenter.node
        with parting.watched(parting.SAVING, lambda: node is not None and node.ints[PASSED] > max(step + 1, 0)):
            self._part(parting.SAVING)

    def leave_tracks(self) -> None:
        """On the node, in case the process is about to end without closing."""
        self._duties[TRACK].rest()

    def save_duties(self) -> dict[str, bytes]:
        self._is_full = True
        together = self._commands.saves_together or self._comm.size == 1
        return self._duties.save(self._commands.step, together, self._publishing())

    def close(self, step: int, time: float) -> None:
        """Keeps no frame, since the solver may have changed its objects since the last `publish`. Collective."""
        if not self._voter.parted:
            self._part(parting.CLOSING)
        if not self._voter.parted or self._ledger.pending:
            self.update_objects()
        self._commands.close()
        if (publishing := self._publishing()) is Publishing.OPEN:  # The solver has left this step out too.
            self._duties.complete_checkpoint(is_published=False)
            publishing = Publishing.DONE
        self._duties.end(int(step), publishing)
        self._objects.check()
        # The run ends with the newest frame for which any rank had room.
        last = -np.array([self.presenter.kept_serial, self._publisher.in_place], float)
        if self._attempt:
            self._comm.minimum(last)
        self.presenter.show_end(step, time, -int(last[0]), is_safe=not last[1])

    def update_objects(self) -> None:
        """Have the solver bring them up to date, outside any timed call."""
        if self._bindings.on_access:
            with self._sensor.aside(UPKEEP):
                self._commands.update_objects()

    @contextmanager
    def upkeep(self) -> Iterator[None]:
        """Time a call between boundaries that no request has caused."""
        if self._commands.applying:
            yield
        else:
            with self._sensor.aside(UPKEEP):
                yield

    def stop_clock(self) -> None:
        self._sensor.stop()
        self.presenter.words[BALLOTS] += 1

    def start_clock(self) -> None:
        self.presenter.forget_outside_time()
        self._sensor.start()

    def _bind_parts(self) -> None:
        commands, voter = self._commands, self._voter
        self._bind({
            "terms": _Terms(), "comm": self._untimed, "seats": lru_cache(16)(np.empty), "proposal": self._proposal,
            "commands": commands, "timeline": commands.timeline, "verdicts": commands.verdicts,
            "failures": commands.failures, "ledger": self._ledger, "voter": voter, "ballot": voter.ballot,
            "sensor": self._sensor, "accounts": self.accounts, "rhythm": self._rhythm, "situation": self.situation,
            "due": self.situation.due, "looking": self.looking, "presenter": self.presenter, "duties": self._duties,
            "publisher": self._publisher, "bindings": self._bindings, "objects": self._objects,
            "tentative": commands.tentative, "deletions": commands.deletions, "lane": self.presenter.lane,
        })  # fmt: skip

    def _meets_to_rest(self) -> bool:
        """Whether ranks with no reduction have one at this rest. They can't if they drift, or steps are very short."""
        rhythm = self._rhythm
        return self._rests and not rhythm.span_steps and (self._comm.size == 1 or not rhythm.skipped_steps)

    def _end_rests(self) -> None:
        """The last frame may no longer be fresh, and requests have waited enough."""
        self._skips, self._rests = 0, False
        due = self.situation.due
        due.frame = due.frame or (_FRESH if self._rhythm.regular else _NONE)

    def _conclude(self, step: int) -> frozenset[str]:
        """At a plain end that follows commands or a settling of the accounts. Returns the effects."""
        self.accounts.commands_step = step
        self.presenter.take_outside_time(COMMANDS if self._commanding else UPKEEP)
        if not self._commanding:
            return NOTHING
        self._sensor.begin()
        effects = self._commands.conclude_passed(self._first_s, self._effects_s)
        self._commanding, self._effects_s, self.accounts.is_commanded = False, 0.0, True
        self._sensor.end(COMMANDS)
        return effects

    def _plan_persistent(self) -> None:
        if self.presenter.plan_persistent():
            self.situation.due.answers = self._may_fall_due = True
            if self._agreed:
                self._look()

    def _publishing(self) -> Publishing:
        steps = self.situation.steps
        if not steps or self._voter.has_published(self._commands.step):
            return Publishing.DONE
        return Publishing.OWED if self.presenter.ordinal == steps - 1 else Publishing.OPEN

    def _part(self, vote: int, value: float = 0.0) -> float:
        """Meet the other ranks in a reduction just like the one that this rank would have entered next. Collective."""
        voter = self._voter
        if vote != parting.SAVING:
            voter.finish()
        riders = 0
        if self._proposed_words >= 0:
            riders = self._proposed_words
            if not self._is_bare_rest():
                riders += self._count_waiting() + self._ahead + (2 if self._commands.needs() & needs.SERIES else 0) + 2
        alone = not (self._reduces or voter.under_way)
        is_short = self._skips > 0 if self._reduces else self._meets_to_rest()
        return voter.part(vote, is_short, alone, riders, value)

    def _agree_without_ballot(self, value: float, riders: list[float] | None) -> float:
        voter, sensor, began = self._voter, self._sensor, clock.now_s()
        self._agreed = True
        is_urgent = self._rests and voter.holds_urgent()
        if self._rhythm.skipped_steps:  # Steps are too short to be timed one by one.
            votes = voter.cast_short(value, began, is_urgent)
            sensor.add_quick(began)
            self._reduce(votes, riders)
            began = clock.now_s()
            value, overdue = voter.count_short()
        else:
            voter.rest_words[-1] = -1.0 if is_urgent else 0.0
            voter.cast_rest(value, began)
            self._reduce(voter.rest_votes, riders)
            value = voter.count_rest()
            began = sensor.left_at
            overdue = voter.rest_words[-1] < 0 or sensor.elapsed_s > self._rests_from_s + _RESTS_S_MAX
        if overdue:
            self._end_rests()
        if not self.situation.is_chosen:
            self._look()
        sensor.add_quick(began)
        return value

    def _vote_alone(self, step: int) -> bool:
        """True if a ballot has been counted."""
        if self._voter.vote_alone(step):
            self._decide()
            return True
        if self._voter.in_step and is_frame_due(self.situation, self._rhythm):
            self.situation.due.frame = self.situation.due.frame or _FRESH
        return False

    def _decide(self) -> None:
        """After a ballot."""
        voter, rhythm, situation, ledger = self._voter, self._rhythm, self.situation, self._ledger
        frontier = voter.ballot.frontier
        self._voted = True
        if voter.eventful:
            self._settled |= voter.settled
            self._commanding |= voter.compare_due
        self._may_fall_due = rhythm.regular or rhythm.copy_due or frontier > ledger.applied
        decide(situation, rhythm, ledger, frontier, self._commands.changes != self.presenter.changes_shown)
        self._plan_answers()
        self._commanding |= situation.due.last > ledger.applied

    def _look(self) -> None:
        due = self.situation.due
        is_due = due.answers or due.frame is not _NONE or self._duties.looking
        if self._commanding and not is_due:
            is_due = due.last > self._ledger.applied or self._may_use_objects()
        if is_due and not self.looking.is_due:
            self.looking.is_reopened = True
        self.looking.is_due = is_due

    def _keeps_its_word(self) -> bool:
        """Whether some rank was told that nothing is looking, so that the work must stay due. Collective."""
        self.looking.is_reopened = False
        with self._sensor.aside(UPKEEP):
            return anywhere(self._comm, self.looking.was_told_no)

    def _ask_timed(self, is_commanded: bool) -> Any:
        """Commands are charged for what they add to the time that the solver usually takes."""
        self._effects.begin(is_commanded, sampled=True)
        began_s = clock.held_s()
        given = self._bindings.run_solver(self._proposal.function)
        before_s, self._asked_s = self._asked_s, clock.held_s() - began_s
        self._asking_s = min(before_s, self._asked_s)
        self._effects_s = self._sensor.add_effects(*self._effects.end())
        return given

    def _force_early(self) -> list[float]:
        self._begin_first()
        votes = self._commands.force_early()
        self._sensor.end(UPKEEP)
        return votes

    def _run_first(self, votes: list[float]) -> bool:
        """Choose the entries of an `end_step`, run those that come before its reduction, and add their votes.

        False if the last of them has a handler or a reaction.
        """
        last, runs_solver = self._voter.ballot.frontier, False
        self._begin_first()
        if self._commanding or (first := self._commands.tentative.usual_entries(self._ledger.applied, last)) is None:
            first, last, runs_solver = self._commands.choose(last, self._may_meet())
        self.situation.due.last = last
        self._commanding |= last > self._ledger.applied
        votes += self._end_first(first)
        if first and not runs_solver:  # `on_access` has run before the proposal, which may change diagnostics.
            self._bindings.note_change(_VALUES)
        return not runs_solver

    def _run_ahead(self, votes: list[float], words: list[float]) -> None:
        """Add the votes of entries that this rank holds, and that no ballot has found on all."""
        self._begin_first()
        ahead = self._commands.choose_ahead(self._voter.ballot.frontier, self._ahead, self._commanding)
        votes += self._end_first(ahead, lambda: self._proposal.ask() == words)

    def _may_meet(self) -> bool:
        return may_meet(self.situation, self._rhythm, self._ledger, self._voter.ballot.frontier)

    def _begin_first(self) -> None:
        self.presenter.take_outside_time(COMMANDS)
        self._sensor.begin()
        self._voter.note_parameters()

    def _end_first(self, commands: list[Command], is_harmless: Callable[[], bool] | None = None) -> list[float]:
        presenter = self.presenter
        votes = []
        if commands:
            presenter.words[ANSWERING] = AT_COMMANDS
            self._commands.update_objects()
            with self._bindings:
                votes = self._commands.run_tentatively(commands, is_harmless)
            presenter.words[ANSWERING] = 0
            presenter.forget_outside_time()
        self._first_s += self._sensor.end(COMMANDS)
        return votes

    def _count_first(self, words: list[float], votes: list[float], is_forced: bool) -> None:
        """After the reduction, keep the commands that all ranks have run. This rank has proposed `words`."""
        tentative, proposal, due = self._commands.tentative, self._proposal, self.situation.due
        if tentative.has_written or is_forced:
            self._sensor.begin()
            with self._bindings:
                is_whole, is_unchanged = tentative.count(votes, self._voter.ballot.frontier)
                if is_forced and not self._commands.count_forcing(votes[-2:]):
                    is_whole = False
            # The solver's diagnostics must not keep a write that is gone, so it proposes again.
            if is_whole and proposal.least is not None and not is_unchanged and proposal.ask() != words:
                self._publisher.report("unsteady proposal", _UNSTEADY)
            self._first_s += self._sensor.end(COMMANDS)
        else:  # With nothing to take back, this passes for a quick call.
            is_whole = tentative.count(votes, self._voter.ballot.frontier)[0]
        if not is_whole:
            proposal.least = None
        if tentative.passed:
            due.last = max(due.last, self._ledger.applied + len(tentative.passed))
            self._commanding = True

    def _choose_failed(self, votes: list[float]) -> None:
        """An entry that has run ahead and failed runs alone at this same step, now that all ranks hold it."""
        due, tentative = self.situation.due, self._commands.tentative
        place = due.last - self._ledger.applied
        is_next = place == len(tentative.passed) and votes[place : place + 1] == [UNABLE]
        if is_next and self._may_meet():
            tentative.stopped_at = due.last = due.last + 1
            self._commanding = True

    def _work(self, step: int, time: float | None) -> frozenset[str]:
        """The part of a full boundary that is in `apply`."""
        waits = self.presenter.is_deferring
        effects = NOTHING
        was_heading = not self._commands.pauses.has_budget()
        if self._commanding:
            effects = self._apply_commands(self._ledger.applied if waits else self.situation.due.last)
        may_wait = was_heading and not (waits or self._commands.is_ending)
        if may_wait and self._catching_up.is_due(has_arrived=self._commands.pauses.has_budget()):
            effects |= self._wait_for_gateway(step)
        if self._commands.pauses.paused and not waits:
            effects = self._stand(step, nan if time is None else time)
        if not self.situation.is_chosen:  # The solver now acts on the effects, and may change its objects.
            self._effects.begin(bool(effects), sampled=self._settled)
        return effects

    def _wait_for_gateway(self, step: int) -> frozenset[str]:
        """In a branch (monitors/catching_up.py). Returns the effects of the firings that this brings. Collective."""
        voter, pauses, catching_up = self._voter, self._commands.pauses, self._catching_up
        if voter.under_way:
            voter.finish()
            self._decide()
        catching_up.begin(int(step))
        self.presenter.wake_agent()
        with self._unaccounted():
            while True:
                frontier = inf if self._ledger.full else voter.ballot.frontier  # No firing can come in then.
                vote = GIVING_UP if pauses.is_terminated() else catching_up.vote(frontier)
                if catching_up.count(voter.vote_paused(vote, step, pauses.reduce)):
                    break
                pauses.nap()
        self._may_fall_due = True
        return self._apply_commands(voter.ballot.frontier) if voter.ballot.frontier > self._ledger.applied else NOTHING

    def _stand(self, step: int, time: float) -> frozenset[str]:
        """Until the pause ends. Returns the effects of all of this step's commands. Collective."""
        voter = self._voter
        pauses = self._commands.pauses
        proposal = self._commands.verdicts.proposal
        effects = NOTHING
        changed = True
        if voter.under_way:
            voter.finish()
            self._decide()
        with self._unaccounted():
            try:
                while pauses.paused:
                    is_terminated = _native.hold_sigterm()
                    if changed:
                        (proposal.ask if proposal else self.before_paused_frame)()
                    if changed or voter.asked:
                        self.presenter.show_paused(step, time, changed, self._answer)
                    pauses.nap()
                    stays = 0.0 if self._commands.failures.is_exit else pauses.vote()
                    stays = voter.vote_paused(-1.0 if is_terminated else stays, step, pauses.reduce)
                    pauses.paused, self.is_terminated = stays > 0, stays < 0
                    if changed := pauses.paused and voter.ballot.frontier > self._ledger.applied:
                        effects = self._apply_commands(voter.ballot.frontier)
            finally:
                self.situation.unfinished = 0
                self._voted = False
                self._may_fall_due = True
                self.presenter.end_pause()
                if not self.is_terminated:
                    _native.release_sigterm()
        self._commands.raise_held()
        return effects | self._commands.take_effects()

    @contextmanager
    def _unaccounted(self) -> Iterator[None]:
        """Meanwhile the real sensor's clock stands, and one that nobody reads takes all that is timed."""
        real = self._sensor
        real.stop()
        self._use_sensor(Sensor(self._comm.rank))
        try:
            yield
        finally:
            self._use_sensor(real)
            if node := self.presenter.node:
                real.table = node.board.cores
            real.start()

    def _use_sensor(self, sensor: Sensor) -> None:
        self._sensor = self._comm.sensor = self.presenter.sensor = sensor
        self._voter.use_sensor(sensor)
        self._bind_parts()

    def _apply_commands(self, last: int) -> frozenset[str]:
        commands = self._commands
        presenter = self.presenter
        situation = self.situation
        sensor = self._sensor
        is_due = last > self._ledger.applied
        presenter.take_outside_time(COMMANDS if is_due else UPKEEP)
        sensor.begin()
        if self._voter.compare_due:
            self._voter.compare_due = False
            commands.update_objects()
            self._objects.compare(self._comm, self._attempt > 0)
            self._voter.compare_assigned()
            sensor.end(UPKEEP)
        if is_due or commands.needs() & needs.BARS_APPLYING_WITH_STALE_OBJECTS:
            commands.update_objects()
        changes = commands.changes
        has_ridden = commands.has_passed_up_to(last)
        commands.solver_agrees = self._reduces
        if self._attempt:
            commands.pace = self.accounts.pace
        presenter.words[ANSWERING] = AT_COMMANDS
        with self._bindings:
            effects = commands.apply(last, self._rhythm.batches.length_s(self.accounts.controller.allowance))
        self._duties.follow()
        presenter.words[ANSWERING] = AT_COMMANDS * bool(effects)
        if is_due and not has_ridden:
            situation.commanded_at = situation.steps
            situation.unfinished = situation.unfinished + 1 if last > self._ledger.applied else 0
            self.accounts.has_backlog = situation.unfinished > 1
        if self._rests and not presenter.is_deferring:  # What the batch has left over waits for the next ballot.
            situation.due.last = min(situation.due.last, self._ledger.applied)
        self._commanding = self._has_commands()
        self.accounts.commands_step = commands.step  # With no `agree`, the next ballot is cast before `publish`.
        self.accounts.actions_s = commands.actions_s
        presenter.forget_outside_time()
        first_s, self._first_s = self._first_s, 0.0
        commands.note_cost(first_s + (sensor.end(COMMANDS) if commands.changes != changes else sensor.end_timing()))
        return effects

    def _has_commands(self) -> bool:
        is_due = self.situation.due.last > self._ledger.applied or self._voter.compare_due
        return is_due or bool(self._commands.needs() & needs.BARS_SKIPPING_COMMANDS)

    def _may_use_objects(self) -> bool:
        """Whether what is expected may read or write the solver's arrays. Nothing says what the next step will be."""
        return bool(self._commands.needs() & needs.BARS_STALE_OBJECTS)

    def _finish_work(self, step: int, time: float) -> None:
        """The part of a full boundary that is in `publish`."""
        presenter = self.presenter
        presenter.words[ANSWERING] = 0
        self._commands.add_cost(self._sensor.add_effects(*self._effects.end()) + self._effects_s)
        self._effects_s = 0.0
        self.accounts.commands_step = int(step)
        self.accounts.is_commanded |= self._commanding
        presenter.take_outside_time(UPKEEP)
        self._sensor.begin()
        if news := self._commands.publish(time):
            self._commanding = self._has_commands()
            presenter.forget_outside_time()
            self._sensor.end(COMMANDS)
        if self._publisher.redeclared:
            self._publisher.redeclared = False
            self._objects.check()
        self._duties.follow()
        self._show(step, time, news, self._settled)
        self._settled = False
        self._duties.complete_checkpoint(is_published=True)
        self._is_full = False
