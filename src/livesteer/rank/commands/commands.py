"""A rank's commands: it applies a boundary's batch, replays saved ones, ends the log, and fills in checkpoints.

Parameters follow their series first. A batch then has, in this order: the entries that a resume has moved here, the
scheduled actions that are due, the entries whose saved step this is, and, once none of those are left, the entries that
the ballot chose. What an earlier attempt refused is refused again, and `outcomes` holds all else against the log.

Commands in a row share one vote where they can (tentative.py). In `end_step`, the first such row runs before the
solver's reduction, and its vote rides in that.

Every branch here depends only on what all ranks know alike, or on the result of a reduction, so all of them make the
same collective calls.
"""

from __future__ import annotations

import logging
import math
from binascii import crc_hqx
from collections import deque
from collections.abc import Callable, Container, Iterator, Sequence
from contextlib import nullcontext
from functools import partial
from itertools import islice
from typing import Any

import numpy as np
from msgspec.structs import astuple, replace

from livesteer import _native
from livesteer.budget.monitors import room_us
from livesteer.budget.sensor import UPKEEP
from livesteer.compat import entries as old
from livesteer.compat.rules import Rules, rules_of
from livesteer.frames.writer import FrameWriter
from livesteer.model.entries import (
    BACKLOG_MAX,
    CANCEL,
    CHECKPOINT,
    FOLLOW,
    GROUP,
    KINDS,
    MONITOR_KINDS,
    PAUSE,
    PAUSING,
    RAN,
    SAVE,
    SCHEDULE,
    STOP,
    Branching,
    Cause,
    Command,
    Outcome,
    Plan,
    Progress,
    Script,
    genesis,
    short_hash,
    unknown_kind,
)
from livesteer.model.errors import UsageError
from livesteer.model.monitors import Monitors
from livesteer.model.series import NEEDS_TIME
from livesteer.rank.bindings.binding import Bindings, Stale
from livesteer.rank.collectives.comm import Counting, Timed, anywhere, least_of
from livesteer.rank.collectives.failures import Failures
from livesteer.rank.commands import needs
from livesteer.rank.commands.applier import Applier, Arrays, Trial
from livesteer.rank.commands.out_of_turn import OutOfTurn
from livesteer.rank.commands.outcomes import Outcomes
from livesteer.rank.commands.overruns import Stopwatch
from livesteer.rank.commands.pauses import Pauses
from livesteer.rank.commands.plans import Plans
from livesteer.rank.commands.problem import Problem
from livesteer.rank.commands.reactions import Reactions
from livesteer.rank.commands.saves import Saves
from livesteer.rank.commands.schedules import Moment, Pace, Schedules, unpriced_handlers
from livesteer.rank.commands.tentative import COMMANDS_MAX, Tentative
from livesteer.rank.commands.timeline import Timeline
from livesteer.rank.commands.timings import Timings
from livesteer.rank.commands.verdicts import Result, refusal
from livesteer.rank.log.deletions import Deletions
from livesteer.rank.log.ending import Sealer, cannot_pass
from livesteer.rank.log.fates import Fates
from livesteer.rank.log.ledger import Ledger, decode_command, name_in_log
from livesteer.rank.log.opening import AttemptStart, LogSource
from livesteer.rank.log.payloads import Payloads
from livesteer.rank.log.repeats import FINAL, Repeats
from livesteer.rank.phase import (
    APPLY,
    CLOSED,
    FINISHED,
    LAST,
    PUBLISH,
    PUBLISHED,
    SEAL,
    SEALED,
    STARTING,
    Move,
    after,
)
from livesteer.tracks.spill import Spill
from livesteer.wire import codec
from livesteer.wire.receipts import ACTIONS, ENTRIES, Receipt

logger = logging.getLogger(__name__)
NOTHING: frozenset[str] = frozenset()
_PACE_SLACK = 1.25  # Steps may have become so much quicker since a gateway found room for a monitor.
_WARMING_S = 5e-4  # Up to so much of a boundary's first write is the time to run its code with cold caches.
_NO_ROOM = "other tracks, records and alarms have left the budget no room for it"  # Logs hold these very words.


class Commands:
    """The state that commands have left in force, the entries yet to apply, and the `phase` of the solver's calls."""

    # native/step.c and native/trials.c use these in place.
    __slots__ = (
        *("__dict__", "__weakref__"),
        *("applying", "habits", "held_through", "holds_errors", "phase", "repeated_at"),
    )

    def __init__(
        self,
        comm: Timed,
        opening: AttemptStart,
        source: LogSource,
        writer: FrameWriter | None,
        bindings: Bindings,
    ) -> None:
        script = opening.script
        self.resumed = resumed = opening.progress or Progress(script.run_id, -1, 0, genesis(script.run_id))
        self._lineage = script.lineage or resumed.lineage
        self.incarnations = dict(resumed.incarnations)  # The object of each name has been deleted so often.
        self.timeline = Timeline(comm, resumed.step, resumed.time)
        self.pace = Pace()
        self.habits = 0  # This short hash covers what must be alike on all ranks for them to apply the same batches.
        self.changes = 0  # It grows whenever a command has run, so that a frame is no longer up to date.
        self._comm = Counting(comm)
        self._uncounted = comm
        self._bindings = bindings

        # The log, and what earlier attempts made of it.
        self._attempt = opening.attempt
        self._is_replay_with_skips = not opening.attempt and bool(script.skipped and script.entries)
        self._forks_seen = script.attempt
        self._of_format_1 = script.of_format_1
        spill = None
        if writer and source.lookout and opening.cluster:
            spill = Spill(writer.folder.path, source.lookout.folder, opening.cluster.run_id)
        self.payloads = Payloads(spill, comm, source.read_blob)
        known = resumed.outcomes if opening.attempt else resumed.known_outcomes()  # Format 1's are only roughly known.
        self._fates = Fates(writer.control.receipts if writer else None, known)
        self._fates.on_overwritten = partial(source.send, opening.attempt)
        self.saves = Saves(partial(source.send, opening.attempt))
        self.ledger = Ledger(resumed.index, resumed.hash, self.payloads.hold)
        mailbox = writer.mailbox if writer else None
        self._sealer = Sealer(comm, opening.attempt, source, self.ledger, self.payloads, mailbox)
        self._repeats = Repeats(script, resumed.index, opening.revise)
        dropped = resumed.schedules.keys() & script.skipped
        self._skipped = {*resumed.skipped, *dropped}
        self._outcomes = Outcomes(
            self._comm, comm, self._fates, self._repeats, self.timeline, self._skipped, not opening.attempt
        )
        self._kinds = set(resumed.kinds)  # The state is made of entries of these kinds.
        self._names = deque(resumed.names, BACKLOG_MAX)
        self._held_until = -math.inf  # The next entry comes after this step.
        # Nothing that an earlier attempt has done holds back an entry after this step.
        self.held_through = max([self._repeats.acted_step, *[step for _, step in script.holds]])
        self.repeated_at = -math.inf  # A new command's sender may have seen what ran at this step, effects and all.

        # What runs commands, and what they have left in force.
        self.failures = Failures(self._comm)
        self._reactions = Reactions(self.failures, set(resumed.effects) - {STOP, CHECKPOINT})
        self._applier = Applier(
            self._comm, bindings, self._reactions, self.incarnations, self.failures, self._attempt == 1
        )
        self.verdicts = self._applier.verdicts
        self.targets = self._applier.targets
        self.values_elsewhere = self._applier.values_elsewhere
        self.orders: Monitors = codec.decoder(Monitors).decode(resumed.orders) if resumed.orders else Monitors()
        if self._attempt > 1:
            self.orders.begin_attempt(self._attempt, max(resumed.attempt, 1), resumed.step)
        self.pauses = Pauses(comm, bool(opening.cluster and opening.cluster.allow_pause), self._attempt)
        self._branching = script.branching or Branching()
        if self._branching.has_end and not self._branching.has_reached_end(resumed.step, resumed.time, resumed.slack):
            self.pauses.head_for(self._branching, Moment(resumed.step, resumed.time))
        self.source = source
        self._schedules = Schedules({index: it for index, it in resumed.schedules.items() if index not in dropped})
        self._timings = Timings(self._comm, self.targets)
        self._plans = Plans(comm, self.targets, self.incarnations, resumed.plans)
        self._plans_step = -math.inf  # The series have been read at this step.
        self.deletions = Deletions(comm, source.lookout, resumed)
        self._problem: Problem | None = None  # It lasts until the first boundary.
        if source.lookout and (cluster := opening.cluster) and not opening.progress:
            is_what_if = bool(cluster.branch) and not self._branching.takes_over
            self._problem = Problem(comm, source.lookout, cluster.run_id, is_what_if)
        # These of the checkpoint's have yet to be held against what was deleted after it.
        self._inherited = self._waiting(but=script.skipped)
        self._inherited = {index: it for index, it in self._inherited.items() if not self._repeats.may_revise(index)}

        # Where the solver's calls have got to.
        self.phase = STARTING
        self.is_called_together = False  # True if all ranks are said to be taking the present checkpoint.
        self.solver_agrees = True  # True if the solver has called `agree` at this boundary.
        self.holds_errors = False  # True in `end_step`, which shows the step before it raises a reaction's error.
        self.applying = False
        self._acting = 0  # The action of the schedule with this index is running.
        self._owing = 0  # The reactions that series share see the index of the newest. It is 0 before format 6.

        self.tentative = Tentative(
            self._applier, self.failures, self._outcomes.lap_s, COMMANDS_MAX, commands=self, ledger=self.ledger,
            reactions=self._reactions, by_effect=self._reactions.by_effect, timeline=self.timeline, plans=self._plans,
            bindings=bindings, payloads=self.payloads, fates=self._fates, kept=self._fates.kept[ENTRIES],
            names=self._names,
        )  # fmt: skip
        self.payloads.skipped = frozenset(script.skipped)
        self.payloads.added = script.out_of_turn.keys()
        self.payloads.expect_script(resumed.index + len(script.entries))
        if not self.ledger.take(script.entries):
            raise UsageError("the log does not continue from this checkpoint; they come from different runs")
        self.ledger.end_script()
        self._out_of_turn = OutOfTurn(script, self.ledger, resumed.step)
        self._old_timed = self._find_old_timed_actions(script)
        if self._attempt and comm.rank == 0 and (closings := self._repeats.next_closing()):
            logger.warning("%s", cannot_pass(closings))

    def needs(self) -> int:
        """The flags (needs.py) of all that may have to run at the next boundary, whatever the ballot says."""
        flags, reactions = 0, self._reactions
        if self._repeats.steps:
            flags |= needs.REPEATS
        if self._out_of_turn.waiting:
            flags |= needs.OUT_OF_TURN
        if self._schedules.waiting:
            flags |= needs.SCHEDULES
            if self._schedules.for_fields or reactions.by_effect:
                flags |= needs.FIELD_SCHEDULES
        if self._plans.running:
            flags |= needs.SERIES
            if reactions.by_effect and self._plans.may_cause(reactions.by_effect):
                flags |= needs.REACTING_SERIES
        if self.pauses.pending:
            flags |= needs.PAUSE
        if self._old_timed or self._inherited or self._problem:
            flags |= needs.FIRST_CHECKS
        if self._outcomes.diverged or self.timeline.step > self._repeats.closing_step:
            flags |= needs.REFUSAL
        if reactions.effects:
            flags |= needs.EFFECTS
        if self._fates.unwritten:
            flags |= needs.RECEIPTS
        if self.deletions.unwritten:
            flags |= needs.DELETIONS
        return flags

    @property
    def is_ending(self) -> bool:
        return self.phase >= LAST

    @property
    def step(self) -> int:
        return int(self.timeline.step)

    @property
    def index(self) -> int:
        return self.tentative.index or self._acting or self.ledger.applied

    def index_for_solver(self) -> int:
        """A replay passes a skipped command sooner than the run did, so its index between commands may differ."""
        if self._is_replay_with_skips and not self.applying:
            raise UsageError(
                "steering.index is for handlers, checks and reactions. Elsewhere, a replay with skipped commands can't "
                "give what the run gave; use steering.step, or note the index in a handler"
            )
        return self.index

    @property
    def actions_s(self) -> float:
        """How long this rank has worked on actions, in all."""
        return self._outcomes.actions_s

    @property
    def log_format(self) -> int:
        return self._applier.rules.format

    @property
    def timed(self) -> bool:
        """Whether the ranks compare their model times at each boundary."""
        return self._schedules.timed

    def react(self, effect: str, reaction: Callable[[], str | None], each_series: bool, cost_s: float | None) -> None:
        reactions = self._reactions
        reactions.declare_cost(effect, cost_s)
        reactions.by_effect[effect], reactions.each_series[effect] = reaction, bool(each_series)
        self.habits = crc_hqx(codec.encode(sorted(reactions.each_series.items())), 0)

    def move(self, move: Move) -> None:
        self.phase = after(self.phase, move, self.timeline.step)

    def reach(self, step: int) -> None:
        """Call it first at a boundary. One that follows a published step need only set the phase."""
        self.move(APPLY)
        if self._reactions.effects and self.timeline.step == self.resumed.step:
            self.repeated_at = step

    def update_objects(self) -> None:
        """Have the solver set its tables, unless that would come between a command and its reaction."""
        if not (self.tentative.passed or self._reactions.owed):
            self._bindings.update_objects(Stale.TABLES)

    def force_early(self) -> list[float]:
        """For `end_step`: move the parameters that follow series, if that needs no collective. Returns two votes."""
        time = self.timeline.time
        if time is not None and not self.needs() & needs.BARS_RUNNING_FIRST:
            self._plans.set_early(time)
        return [time, -time] if self._plans.are_early and time is not None else [-math.inf, -math.inf]

    def count_forcing(self, votes: Sequence[float]) -> bool:
        """False if the ranks' times differ, or some rank could not. All that has run early is then taken back."""
        if votes[0] != -votes[1]:
            self.take_back()
            return False
        self._plans_step = self.timeline.step
        self._reactions.ignores_stop = False
        for command in self._plans.note_early(votes[0]):
            self._reactions.run(command.effects)
        return True

    def take_back(self) -> None:
        self.tentative.take_back()
        self._plans.put_back_early()
        self.verdicts.note_own_change()

    def choose(self, ready: int, may_meet: bool) -> tuple[list[Command], int, bool]:
        """For `end_step`: the entries up to `ready` that run before its reduction, and the last that it is to apply.

        Entries that need a collective of their own wait unless the ranks `may_meet`. Those that follow the last of them
        always wait, since they can ride in the next step's reduction. The answer is the same on all ranks.
        Its last part is true if the last of the list runs a handler or a reaction.
        """
        applied = self.ledger.applied
        if self._attempt > 1:
            self._out_of_turn.find(ready)
        if self.needs() & needs.BARS_RUNNING_FIRST:
            return [], ready if may_meet else applied, False
        first, runs_solver = self._sharing_a_vote(ready)
        last = applied + len(first)
        if not may_meet:
            return (first[:-1], last - 1, False) if runs_solver else (first, last, False)
        if last < ready:
            if self._repeats.steps or len(first) == COMMANDS_MAX:
                return first, ready, runs_solver
            later = enumerate(islice(self._commands_until(ready), len(first), None), last + 1)
            meeting = [index for index, it in later if self.runs_solver(it) or not self._applier.may_try(it)]
            last = meeting[-1] if meeting else last if first else ready
        return first, last, runs_solver

    def choose_ahead(self, ready: int, count: int, has_needs: bool) -> list[Command]:
        """Up to so many of this rank's entries after `ready`. One that is declared to have effects would be in vain."""
        last = min(self.ledger.have, ready + count)
        if has_needs or (commands := self.tentative.usual_entries(ready, last)) is None:
            if self.needs() & needs.BARS_RUNNING_AHEAD:
                return []
            commands, runs_solver = self._sharing_a_vote(last, ready - self.ledger.applied)
            if runs_solver:
                commands.pop()
        for place, command in enumerate(commands):
            if command.effects and not command.queued:
                return commands[:place]
        return commands

    def has_passed_up_to(self, last: int) -> bool:
        """Whether the entries up to `last` have been voted on, and need no further collective."""
        passed = self.tentative.passed
        is_all = bool(passed) and self.ledger.applied + len(passed) == last
        return is_all and passed[-1].result is not None and not self.runs_solver(passed[-1].command)

    def conclude_passed(self, batch_s: float, aftermath_s: float) -> frozenset[str]:
        """In place of `apply` and `publish`, once all its entries have passed. See `note_cost` and `add_cost`."""
        self.changes += 1
        self.tentative.note_passed()
        self.note_cost(batch_s)
        if self._fates.unwritten:
            self._uncounted.sensor.receipted_s -= min(self._fates.unwritten[0].cost_s, _WARMING_S)
        self.add_cost(aftermath_s)
        self._fates.write(self.timeline.time)
        return self.take_effects()

    def run_tentatively(self, commands: list[Command], is_harmless: Callable[[], bool] | None = None) -> list[float]:
        """Returns this rank's votes, for `tentative.count`."""
        was_applying, self.applying = self.applying, True
        try:
            self._outcomes.start_timing()
            # Actions come first, and this rank's time may show that one is due.
            may_run = was_applying or not (self._schedules.waiting and self._due_actions())
            return _native.without_traps(self.tentative.run, (commands, self.ledger.applied, may_run, is_harmless))
        finally:
            self.applying = was_applying

    def apply(self, last: int, allowed_s: float = math.inf) -> frozenset[str]:
        """Run what is due, and the entries up to `last`, and return their effects. Collective.

        It stops short of `last` once handlers and reactions have taken `allowed_s`.
        While the run stands it may be called again, and keeps the effects and any error until the run goes on.
        """
        if self._outcomes.diverged or self.timeline.step > self._repeats.closing_step:
            self._outcomes.diverge(self._outcomes.diverged or cannot_pass(self._repeats.next_closing()))
        if self._old_timed:
            self._check_old_timed_actions()
        if self.deletions.unwritten:
            self.deletions.write()
        if self._problem:
            problem, self._problem = self._problem, None
            if why := problem.objection(self.targets.values()):
                self._outcomes.diverge(why)
        if self._inherited:
            inherited, self._inherited = self._inherited, {}
            if why := self.deletions.objection(inherited, self.incarnations):
                self._outcomes.diverge(why)
        if self._fates.unwritten:
            self._fates.write(None)
        has_arrived = self.pauses.reach(self.timeline, self.is_ending)
        if self._plans.running and self._plans_step != self.timeline.step:
            self._prepare_for_actions()  # Before format 7, `on_access` ran only once, and before the series moved.
            _native.without_traps(self._follow_plans, ())
        self._compare_times()
        self.timeline.untimed_call |= self.timeline.time is None  # Another rank may have given none.
        if self._schedules.waiting and self._may_act():
            self._prepare_for_actions()
        if self._attempt > 1:
            self._out_of_turn.find(last)
        if (
            self._has_next(last)
            or self._due_actions()
            or (self._out_of_turn.waiting and self._out_of_turn.due(self.step))
        ):
            self._run_batch(last, allowed_s)
        if has_arrived:
            self._stand_at_end()
        if self._reactions.owed and not self.is_ending:  # A command that sealing brings may share them.
            _native.without_traps(self._react_to_series, ())
        if self.failures.held is not None and not self.is_ending and (self.failures.spoiled or not self.pauses.paused):
            self.raise_held()
        if self._schedules.waiting:
            self._revise_actions(self.timeline.step + (not self.timeline.untimed_call))
        return NOTHING if self.is_ending or self.pauses.paused else self.take_effects()

    def note_cost(self, batch_s: float) -> None:
        """Make the receipts add up to no more than this. Their clock runs on while other processes have the core."""
        if (total_s := sum([it.cost_s for it in self._fates.unwritten])) > batch_s:
            for receipt in self._fates.unwritten:
                receipt.cost_s *= batch_s / total_s
        self._uncounted.sensor.receipted_s += min(total_s, batch_s)

    def add_cost(self, aftermath_s: float) -> None:
        """Share among this boundary's receipts what the solver has spent because of them."""
        aftermath_s, self.saves.due_s = aftermath_s + self.saves.due_s, 0.0
        self._uncounted.sensor.receipted_s += aftermath_s
        for receipt in self._fates.unwritten if aftermath_s else ():
            receipt.cost_s += aftermath_s / len(self._fates.unwritten)

    def tell_paused(self) -> None:
        """Let the agent read the new receipts of a run that stands. They have cost its steps nothing."""
        self.note_cost(0.0)
        self._fates.write(self.timeline.time)

    def take_effects(self) -> frozenset[str]:
        if not self._reactions.effects or self.failures.held:  # A solver that goes on after that error gets them later.
            return NOTHING
        effects, self._reactions.effects = frozenset(self._reactions.effects), set()
        if not self.verdicts.proposal:  # The solver has yet to act on them, even if they are an earlier boundary's.
            self._bindings.end_bounds()
        return effects

    def publish(self, time: float) -> bool:
        """Call it in `publish`, before anything is shown. Collective. True if there are receipts for the agent.

        Timed actions from before format 4 run here if `apply` was given no time. The next returns their effects.
        """
        published = after(self.phase, PUBLISH, self.timeline.step)
        if self._outcomes.diverged:
            raise UsageError(self._outcomes.diverged)
        if self.timeline.time is None:
            self.timeline.time = time
            self._compare_times()
            if self._due_actions():
                self._run_batch(0)
                self.raise_held()
        self.phase = published
        if self._outcomes.to_retime:
            self._outcomes.revise_times()
        if self._repeats.steps and self._repeats.follows_solver(self.timeline.step) and self._has_next(0):
            self._run_batch(0)
            self.raise_held()
        if not self._fates.unwritten:
            return False
        self._fates.write(time)
        return True

    @property
    def saves_together(self) -> bool:
        """The ranks meet even if there is no track, so that a solver which saves on only some finds out at once."""
        is_over = self.is_ending or self._outcomes.diverged or self.failures.spoiled
        return self.is_called_together and self._comm.size > 1 and not (is_over or self.applying)

    def checkpoint(
        self,
        values: dict[str, dict[str, Any]],
        units: dict[str, dict[str, str]],
        duties: Callable[[], dict[str, bytes]],
        calls: dict[str, dict[str, list[dict[str, Any]]]],
    ) -> bytes:
        if self.applying:
            raise UsageError("a handler can't take a checkpoint; give the command an effect, and take it after apply")
        if why := self._outcomes.diverged or self.failures.spoiled:
            raise UsageError(why)
        ledger = self.ledger
        if self._sealer.is_taken_over():
            raise UsageError(
                "another job has taken the run over, and their commands may differ, so this one's checkpoint "
                "must not replace the other's; end this job"
            )
        self.deletions.note_checkpoint(self.step, ledger.applied, self._waiting().values())
        time = self.timeline.time_before if self.timeline.time is None else self.timeline.time
        self.saves.note_taken(self.step, time, ledger.applied)
        return codec.encode(
            Progress(
                self.resumed.run_id,
                int(self.timeline.step),
                ledger.applied,
                ledger.applied_hash,
                skipped=sorted(self._skipped),
                incarnations=self.incarnations,
                values=values,
                outcomes=self._fates.outcomes(),
                schedules=self._schedules.waiting,
                time=time,
                attempt=self._forks_seen,
                effects=sorted(self._reactions.effects),
                units=units,
                kinds=sorted(self._kinds),
                plans=self._plans.held,
                orders=codec.encode(self.orders) if self.orders.revision else b"",
                duties=duties(),
                names=list(self._names),
                lineage=self._lineage,
                calls=calls,
                slack=self.resumed.slack if self.step == self.resumed.step else self.timeline.now.slack,
            )
        )

    def apply_rest(self) -> frozenset[str]:
        """In the last `apply`: seal the log, apply all that it has acked, and return the effects. Collective."""
        if self.is_ending and not self._repeats.steps:  # An attempt that has not caught up leaves the log to `close`.
            self.move(SEAL)
            self._drain()
        if self._reactions.owed:
            _native.without_traps(self._react_to_series, ())
        self.raise_held()
        return self.take_effects()

    def close(self) -> None:
        """Repeat what an earlier `close` applied here, and apply what the last `apply` has not. Collective."""
        if self._outcomes.diverged:
            return
        self._sealer.share_takeover()
        if self._has_next(0):
            self._run_batch(0)
        if self.timeline.step > self.resumed.step:
            self._drain()
        else:
            self._sealer.seal_without_boundary(self.step)
        ledger = self.ledger
        steps = self._repeats.steps
        self._revise_actions(self.timeline.step + 1)
        self.timeline.finish()
        self._plans.times.finish()
        self._fates.write(self.timeline.time)
        if (steps or (self._sealer.sealed and ledger.pending)) and self._comm.rank == 0:
            logger.warning(
                "the run ends before step %d, so its state lacks command %d and those after; resume it to apply them",
                steps[0] if steps else max(self._held_until, self._repeats.acted_step),
                ledger.applied + 1,
            )

    def finish(self) -> None:
        """After `close`, once the agents have been told: wait until the log has the outcomes."""
        self._sealer.finish(self._fates.outcomes())

    def _waiting(self, but: Container[int] = ()) -> dict[int, Command]:
        """The schedules and series that are yet to act, by index."""
        series = {index: it.command for index, it in self._plans.running.items()}
        return {index: it for index, it in (self._schedules.waiting | series).items() if index not in but}

    def _find_old_timed_actions(self, script: Script) -> list[int]:
        """Those of formats 1 to 3 that are to be repeated."""
        plans = {it.index: decode_command(it.body) for it in script.entries if it.index in script.actions}
        ran = old.timed_actions(script, plans | self._schedules.waiting)
        return sorted([it.index for it in ran if self._repeats.is_firm(it)])

    def _check_old_timed_actions(self) -> None:
        """Collective, at the first boundary. A solver that gives no time is taken to have given none then."""
        indices, self._old_timed = self._old_timed, []
        if anywhere(self._uncounted, not self.timeline.untimed_call):
            self._outcomes.diverge(old.cannot_repeat_timed(indices, not self._attempt))

    def _drain(self) -> None:
        self._sealer.share_takeover()
        self._sealer.seal(self.step, len(self._repeats.steps))
        if self._sealer.sealed and self._has_next(self.ledger.have):
            self._run_batch(self.ledger.have)

    def raise_held(self) -> None:
        if self.failures.held and (self.failures.spoiled or not self.holds_errors):
            self._fates.write(self.timeline.time)  # No `publish` may follow.
            self.failures.raise_held()

    def _compare_times(self) -> None:
        """Collective. Afterwards the ranks find the same actions due."""
        if self._schedules.timed:
            self.timeline.compare(self._schedules.next_time)

    def _has_next(self, last: int) -> bool:
        """Whether the next entry is for this boundary."""
        ledger = self.ledger
        repeats = self._repeats
        if ledger.applied + 1 in self.payloads.skipped:
            return bool(repeats.steps) or ledger.applied < last
        if repeats.steps:
            return repeats.is_due(self.timeline.step, self._closing) and not self._waits_for_publish()
        if ledger.applied >= last:
            return False
        if self._attempt > 1 and self._unseen_step > self._held_until:  # The first can't be behind a client.
            self._held_until = repeats.held_until(ledger.applied + 1, decode_command(ledger.pending[0].body))
        return self._is_past(self._held_until)

    @property
    def _closing(self) -> bool:
        return self.phase is CLOSED

    @property
    def _unseen_step(self) -> int:
        """The first that no client can have seen. They see this one while the run stands or ends."""
        return self.timeline.step + (self.phase >= SEALED or self.pauses.paused)

    def _is_past(self, held_until: float) -> bool:
        return self._unseen_step > max(held_until, self.repeated_at, self._repeats.acted_step)

    def _waits_for_publish(self) -> bool:
        """Whether closing applied the next entry to an object that the solver has yet to declare. Collective.

        No other may wait: after `apply`, a solver reads its parameters, and may take its fields back.
        """
        saved = self._repeats.peek()
        if self.phase in (PUBLISHED, FINISHED, CLOSED) or not self._repeats.follows_solver(self.timeline.step):
            return False
        command = decode_command(self.ledger.pending[0].body)
        if not saved or saved.status not in RAN or not (command.key or command.name == GROUP):
            return False
        keys = sorted({part.key for part in command.parts or (command,)})
        return not all(anywhere(self._uncounted, key in self.targets) for key in keys)

    def _run_batch(self, last: int, allowed_s: float = math.inf) -> None:
        ledger = self.ledger
        ledger.batches += 1
        self.changes += 1
        self.timeline.forget_least()
        self._applier.doubt_bindings()
        # Only entries that have passed their vote are applied in a way that any interrupt leaves whole.
        is_fragile = not self.has_passed_up_to(last) or self._schedules.waiting or self._repeats.steps
        self.applying = True
        try:
            _native.without_traps(self._run_all, (last, allowed_s))
        except BaseException:  # A signal's handler may raise anything. What a command's handler raises is held instead.
            if is_fragile:
                why = f"a batch of commands broke off at step {self.step}, so resume from a checkpoint"
                self._outcomes.diverged = self._outcomes.diverged or why
            raise
        finally:
            self.applying = self.verdicts.more_follow = False
            self._acting = 0
            self.tentative.take_back()
        if self._outcomes.repeated:
            self._outcomes.compare_with_log()

    def _run_all(self, last: int, allowed_s: float) -> None:
        comm = self._comm
        if self.tentative.passed and self._due_actions():
            self.verdicts.note_change()
            self.tentative.take_back()
        self._outcomes.start_timing()
        while self._repeats.steps and self._repeats.is_overdue(self.timeline.step):
            self._apply_entry(overdue=True)
        if self._schedules.waiting:
            self._run_actions()
        additions = self._run_firings() if self._attempt != 1 else None
        watch = Stopwatch(comm, allowed_s) if last > self.ledger.applied + 1 and allowed_s < math.inf else None
        may_share = True
        while self.tentative.passed or self._has_next(last):
            if additions:
                self._run_additions(additions, self.ledger.applied + 1)
            if self._reactions.owed:
                self._react_to_series(decode_command(self.ledger.pending[0].body))
            if may_share and not self.tentative.passed and self.ledger.applied + 1 != self.tentative.stopped_at:
                may_share = self._share_a_vote(last)
            if (passed := len(self.tentative.passed)) and not self._repeats.steps:
                self.tentative.note_passed()
                if len(self.tentative.passed) < passed:
                    continue
            self.verdicts.more_follow = self.ledger.applied + 1 < last and not self._repeats.steps
            if not (command := self._apply_entry(passed=self.tentative.take() if self.tentative.passed else None)):
                continue
            if not (command.key or self.phase >= SEALED) and self._outruns_pace(command):
                last = 0
            is_timed = watch and self.runs_solver(command) and any(map(self.runs_solver, self._commands_until(last)))
            if watch and is_timed and watch.is_up():
                last = 0
        if additions:
            self._run_additions(additions, math.inf)

    def runs_solver(self, command: Command) -> bool:
        """Whether it runs a handler or a reaction now."""
        if command.key:
            return not (command.builtin or command.queued) or self._reactions.follow(command.effects)
        return command.name == GROUP and any(map(self.runs_solver, command.of_objects))

    def _commands_until(self, last: int) -> Iterator[Command]:
        return (decode_command(it.body) for it in islice(self.ledger.pending, max(last - self.ledger.applied, 0)))

    def _share_a_vote(self, last: int) -> bool:
        """Run the next entries tentatively, if several of them would each need a vote. False if some rank stopped."""
        if last < self.ledger.applied + 2 and len(self._repeats.steps) < 2:
            return True
        if sum(map(self._applier.needs_vote, commands := self._sharing_a_vote(last)[0])) < 2:
            return True
        self.verdicts.note_change()
        return self.tentative.count(least_of(self._comm, *self.run_tentatively(commands)), self.ledger.have)[0]

    def _sharing_a_vote(self, last: int, passed_over: int = 0) -> tuple[list[Command], bool]:
        """The next entries, as far as they are due and may be tried, and whether the last runs a handler or a reaction.

        No other does.
        """
        repeats, commands = self._repeats, []
        if repeats.steps:
            count = repeats.succeeded_at(self.timeline.step, COMMANDS_MAX)
        else:
            count = min(last - self.ledger.applied, COMMANDS_MAX)
        for place in range(passed_over, min(count, len(self.ledger.pending))):
            entry = self.ledger.pending[place]
            command = decode_command(entry.body)
            if (
                entry.index in self.payloads.skipped
                or command.at_step is not None
                or not self._applier.may_try(command)
                or (command.spares and self._plans.in_the_way(command))
            ):
                break
            if self._attempt > 1 and not (repeats.steps or self._is_past(repeats.held_until(entry.index, command))):
                break
            commands.append(command)
            if self.runs_solver(command):
                return commands, True
        return commands, False

    def _react_to_series(self, coming: Command | None = None) -> None:
        """Run the reactions that series are owed, before the `coming` command.

        Series of format 5 leave out those that a set of parameters is about to run, unless the run has been paused.
        """
        if coming and not coming.key and coming.name == FOLLOW:
            coming = coming.parts[0]
        may_share = not self._owing and self._kinds.isdisjoint(PAUSING)
        is_set = may_share and coming is not None and coming.builtin and "field" not in coming.args
        was_applying, self.applying = self.applying, True
        self._acting = self._owing
        try:
            with self._uncounted.sensor.aside(UPKEEP) if coming else nullcontext():  # It must not be priced by them.
                error = self._reactions.pay(("applied", *coming.effects) if coming and is_set else ())
            if error is not None:
                self._applier.conclude_reactions(error)
                self._outcomes.start_timing()
        finally:
            self.applying, self._acting = was_applying, 0

    def _outruns_pace(self, command: Command) -> bool:
        """Whether further schedules must wait a step. In an attempt's first steps nothing shows when they are due."""
        pace = self.pace
        first = self.timeline.first
        if command.name != SCHEDULE or not pace.budget:
            return False
        known = pace.step_s and first and first.step < self.timeline.step_before
        return not known and self._schedules.may_overload(pace)

    def _apply_entry(self, overdue: bool = False, passed: Trial | None = None) -> Command | None:
        """Returns it, unless it is repeated at its saved step."""
        saved = self._repeats.take() if self._repeats.steps else None
        if saved and self._repeats.is_old_closing(saved) and saved.status != "skipped":
            self._outcomes.warn_of_closing(saved, overdue, self._closing)
            if not overdue and self.timeline.time is None:
                self.timeline.time = saved.time  # The closing came after `publish`.
                self.timeline.forget_least()
                self._compare_times()
                self._run_actions()
        entry = self.ledger.advance()
        index = entry.index
        command = passed.command if passed else decode_command(entry.body)
        self._names.append(name_in_log(command))
        step = saved.step if saved and saved.status == "skipped" else self.timeline.step
        if passed:
            result = self._finish(passed, saved)
        elif index in self.payloads.skipped:
            self._skipped.add(index)
            result = Result("skipped", True)
            saved = None
        elif command.at_step is not None:
            result = Result("applied", True)
        elif saved and self._is_left_out(index, saved):
            result = Result("skipped", True)
            if command.kinds >= {SCHEDULE}:
                self._outcomes.note_action(index, result)
        elif saved and saved.status in FINAL and self._repeats.binds(saved) and not self._would_apply(command, saved):
            result = self._refuse_again(index, command, saved, self._rules_of(index, command))
        elif not command.key and command.name not in KINDS:
            self._outcomes.diverge(f"the command log {unknown_kind(command.kinds)}")
        elif command.precedes and not self._repeats.binds(saved) and (late := self._refuse_if_late(index, command)):
            result = late
        elif command.spares and not self._repeats.binds(saved) and (why := self._plans.in_the_way(command)):
            self.payloads.take(index, command.uploads)
            result = refusal(Cause.SCHEDULE, why)
        elif not command.key and command.name == SCHEDULE:
            result = self._schedule(index, command, saved)
        elif not command.key and command.name == FOLLOW:
            result = self._begin_plan(index, command)
        elif not command.key and command.name in PAUSING:
            result = self._pause(command, saved)
        elif not command.key and command.name == SAVE:
            result = self._save(saved)
        elif not command.key and command.name == CANCEL:
            result = self._cancel(command.args["index"], self._repeats.binds(saved))
        elif not command.key and command.name in MONITOR_KINDS:
            result = self._order(index, command, saved)
        elif not command.key and "alarm" in command.args and (ending := self._fire(index, command)):
            result = ending
        else:
            arrays = self.payloads.take(index, command.uploads) if command.blob or command.parts else ()
            result = self._run(command, arrays, saved, self._rules_of(index, command))
        self.repeated_at = self.timeline.step if saved else self.repeated_at
        receipt = Receipt(
            ENTRIES, index, index, short_hash(entry.hash), int(step or 0), self.timeline.time, *astuple(result)
        )
        receipt.closing = saved.closing if saved else self._closing
        if saved and saved.closing and saved.status in FINAL and not self._repeats.is_old_closing(saved):
            if result.fate in FINAL:  # It changes nothing, so it may be passed later.
                receipt.step, receipt.time = saved.step or 0, saved.time
            else:
                receipt.closing = self._closing
        receipt.cost_s = passed.cost_s if passed else 0.0
        self._outcomes.note(receipt, saved, command)
        if command.key or command.name == GROUP:
            self._timings.note(command, receipt, self.pauses.paused)
        if not command.key:
            self._kinds.update(command.kinds & KINDS)
            if command.name in (SCHEDULE, CANCEL) and index not in self.payloads.skipped:
                self.payloads.set_aside(index, command.uploads, self._schedules.waiting)
            self._run_actions(self.timeline.before if overdue else None)
        return None if saved else command

    def _refuse_if_late(self, index: int, command: Command) -> Result | None:
        """The log has let it pass since these schedules still waited. Its basis lacks what they write."""
        if not (acted := set(command.precedes) - self._schedules.waiting.keys() - self._skipped):
            return None
        self.payloads.take(index, command.uploads)
        why = f"command {min(acted)} has written to the same place while this one was on its way"
        return refusal(Cause.SCHEDULE, f"{why}; look again, and then decide")

    def _is_left_out(self, index: int, saved: Outcome) -> bool:
        """Whether a branch has come to its end before this inherited entry, in this attempt or an earlier one."""
        return saved.status == "skipped" or ((saved.step or 0) > self.timeline.step and index not in self.orders.ahead)

    def _stand_at_end(self) -> None:
        """A branch gives up what it has inherited from later steps. It stands unless it has been further before."""
        self.ledger.batches += 1  # Otherwise a rank's next ballot could still say what it had applied before.
        self._outcomes.start_timing()
        while self._repeats.steps and self.ledger.applied < self._branching.inherited:
            self._apply_entry()
        for index in self._out_of_turn.drop_firings(self._branching.inherited):
            self._repeats.note_run(index)
            if index <= self.ledger.applied:  # Any other has had no turn yet, and acts then.
                self._outcomes.note_action(index, Result("skipped", True))
        self._outcomes.compare_with_log()
        self.pauses.paused &= not self._repeats.steps

    def _finish(self, passed: Trial, saved: Outcome | None) -> Result:
        """Do what had to wait for the vote."""
        command = passed.command
        if passed.result is None:
            return self._run(command, (), saved, rules_of(command.format), is_checked=True)
        if passed.hand_over:
            passed.hand_over()
        self._reactions.ignores_stop = saved is not None and self._repeats.was_outlived(saved)
        result = self._applier.react(command, passed.result)
        if self._plans.held:
            self._plans.note_run(command, result)
        return result

    def _would_apply(self, command: Command, rejection: Outcome) -> bool:
        """Whether it was rejected for what other entries had left in force, and a skip has since changed that.

        A closing's rejection stands: an attempt passes it at its step or at the next, depending on the checkpoint.
        """
        if command.key or rejection.closing or not 0 < self._repeats.retried_after < rejection.index:
            return False
        if command.name == CANCEL:
            return command.args["index"] in self._plans.running.keys() | self._schedules.waiting.keys()
        return command.name in MONITOR_KINDS and rejection.error != _NO_ROOM and not self.orders.objection(command)

    def _rules_of(self, index: int, entry: Command) -> Rules:
        return rules_of(old.format_of(entry, index, self._of_format_1))

    def _run(
        self, command: Command, arrays: Arrays, saved: Outcome | None, rules: Rules, is_checked: bool = False
    ) -> Result:
        self._reactions.ignores_stop = saved is not None and self._repeats.was_outlived(saved)
        if not rules.vets_first and (not saved or saved.status == "failed"):  # Those releases gave them read-only.
            for array in arrays:
                array.flags.writeable = False
        firm = saved if saved and self._repeats.is_firm(saved) else None
        result = self._applier.run(self._for_present_objects(command, saved, rules), arrays, rules, firm, is_checked)
        if self._plans.held:
            self._plans.note_run(command, result)
        return result

    def _refuse_again(self, index: int, command: Command, saved: Outcome, rules: Rules) -> Result:
        if saved.cause in (Cause.HANDLER, Cause.BINDING) and command.builtin and rules.stages_writes:
            self._applier.stage_again(command, self.payloads.take(index, command.uploads), rules)
        if saved.status == "deleted" and not rules.vets_first and command.key and not command.checked:
            self._reactions.ignores_stop = self._repeats.was_outlived(saved)
            if (error := self._reactions.run(command.effects)) is not None:  # Those releases reacted all the same.
                self._applier.conclude_reactions(error)
        return Result(saved.status, True, 0, saved.ranks[:1], saved.error, saved.cause, saved.part)

    def _for_present_objects(self, command: Command, saved: Outcome | None, rules: Rules) -> Command:
        """Earlier releases could miscount deletions, so one of their commands that ran at this step goes by name."""
        ran_here = saved and not saved.moved and saved.step == self.timeline.step and self._repeats.binds(saved)
        return old.by_name(command, self.incarnations) if ran_here and not rules.counts_deletions else command

    def _revise_actions(self, step: int) -> None:
        """Those that an earlier attempt had run before this step, and that are still waiting in this one."""
        for saved_step, index in self._repeats.take_actions_before(step):
            if schedule := self._schedules.waiting.get(index):
                if self._repeats.has_firm_step(saved := self._repeats.actions[index], self._rules_of(index, schedule)):
                    untimed = self.timeline.untimed_call and "at_time" in schedule.args
                    self._outcomes.disagree(saved, "is not due there" + ", since apply is given no time" * untimed)
                self._outcomes.note_revision(Receipt(ACTIONS, 0, index, 0, saved_step, None, "scheduled", True))

    def _schedule(self, index: int, schedule: Command, saved: Outcome | None) -> Result:
        if "at_time" in schedule.args:
            self.timeline.adopt_least()
        schedule = self._for_present_objects(schedule, saved, self._rules_of(index, schedule))
        if saved and self._repeats.binds(saved):
            # Formats before 4 could miscount deletions, and a skipped command may have made one.
            if schedule.format and self._repeats.is_firm(saved) and not self._skipped:
                self._check_deletions(schedule, saved)
            self._schedules.add(index, schedule)
            return Result("applied", True)
        if reason := self._schedules.objection(schedule, self.timeline.before):
            return refusal(Cause.SCHEDULE, reason)
        if "at_time" in schedule.args and self.timeline.untimed_call:
            reason = "an action can be scheduled for a model time only if the simulation calls apply(step, time)"
            return refusal(Cause.SCHEDULE, f"{reason}; schedule it for a step instead")
        (action,) = schedule.parts
        if self.pace.budget and unpriced_handlers(schedule):
            schedule = replace(schedule, parts=(replace(action, cost_us=self._timings.price_us(action)),))
        elif self.pace.budget:  # No gateway knows which effects have reactions.
            cost_s = sum([self._reactions.price_s(it.effects, self._comm) for it in action.of_objects if it.builtin])
            schedule = replace(schedule, parts=(replace(action, cost_us=max(action.cost_us, int(1e6 * cost_s))),))
        first = None
        before = self.timeline.before
        if "at_time" in schedule.args or self.timed:  # All ranks must come to the same answer.
            first, before = self.timeline.least_first_and_before()
        overload = self._schedules.overload(schedule, first, before, self.timeline.step, self.pace)
        if refused := self._applier.vet_action(action.parts or (action,), overload):
            return refused
        self._schedules.add(index, schedule)
        self._outcomes.note_action(index, Result("scheduled", True))
        return Result("applied", True)

    def _check_deletions(self, schedule: Command, saved: Outcome) -> None:
        """A schedule was vetted against objects that existed. If they don't yet, names now stand for other objects."""
        for name, _, number in [it.key.rpartition("#") for it in schedule.of_objects]:
            if int(number) > self.incarnations.get(name, 0):
                self._outcomes.disagree(
                    saved,
                    f"is for a later {name!r}, since this attempt has left out a delete that followed its checkpoint. "
                    "Delete an object before the checkpoint, or else declare and delete it again when resuming",
                )

    def _begin_plan(self, index: int, command: Command) -> Result:
        uploaded = zip([it.param for it in command.uploads], self.payloads.take(index, command.uploads), strict=True)
        columns = command.args | dict(uploaded)
        first = replace(command.parts[0], format=command.format)
        plan = Plan(
            first, np.asarray(columns["times"]).tobytes(), np.asarray(columns["values"]).tobytes(), command.user
        )
        self._plans_step = self.timeline.step
        if (time := self._plans.times.least((None, self._given_time))[1]) is None:
            return refusal(Cause.SCHEDULE, NEEDS_TIME)
        if refused := self._applier.vet_action(command.parts, self._plans.objection(plan)):
            return refused
        self._plans.add(index, plan)
        result = self._move_plan(index, time, anyway=True)
        if result.fate == "failed" and rules_of(command.format).ends_failed_series:
            self._plans.remove(index)
        return result

    @property
    def _given_time(self) -> float | None:
        return None if self.timeline.untimed_call else self.timeline.time

    def _level_plans(self) -> None:
        """Give all ranks the same values of series that each has read by its own clock. Collective."""
        if (time := self._plans.meet(self._given_time)) is not None:
            for index in sorted(self._plans.unsettled):
                self._move_plan(index, time, anyway=True)

    def _follow_plans(self) -> None:
        self._plans_step = self.timeline.step
        meets_anyway = self.solver_agrees or self._plans.may_cause(self._reactions.by_effect)
        time = self._plans.read_time((self.timeline.time_before, self._given_time), meets_anyway)
        if time is None:
            return
        self._applier.doubt_bindings()
        self.applying = True
        try:
            for index in list(self._plans.running):
                self._acting = index
                rules = rules_of(self._plans.running[index].command.format)
                self._reactions.owes = rules.series_share_reactions
                self._owing = index if rules.series_name_reactions else 0
                self._move_plan(index, time, anyway=bool(self._plans.unsettled))
        finally:
            self.applying = self._reactions.owes = False
            self._acting = 0

    def _move_plan(self, index: int, time: float, anyway: bool) -> Result:
        if not (command := self._plans.move(index, time, anyway)):
            return Result("applied", True)
        self._reactions.ignores_stop = False
        if (result := self._applier.run(command, ())).fate not in RAN:
            self._plans.remove(index)
            if self._comm.rank == 0:
                logger.warning("the series of command %d ends at step %d: %s", index, self.timeline.step, result.error)
        return result

    def _pause(self, command: Command, saved: Outcome | None) -> Result:
        """One that is only being repeated holds nothing up."""
        if not saved:
            if reason := self.pauses.objection(command, self.is_ending):
                return refusal(Cause.PAUSE, reason)
            self.pauses.obey(command, self.step)
        elif command.name != PAUSE and self.ledger.applied > self._branching.inherited:
            self.pauses.paused = False  # A branch has been told to go on from its end.
        return Result("applied", True)

    def _save(self, saved: Outcome | None) -> Result:
        """One that is only being repeated has no effect."""
        if not saved:
            self._reactions.effects.add(CHECKPOINT)
            self.saves.ask(self.step)
        return Result("applied", True)

    def _cancel(self, index: int, has_applied: bool) -> Result:
        """`has_applied` says that it did in an earlier attempt."""
        if self._plans.are_apart and index in self._plans.running:
            self._level_plans()
        if (has_applied or index in self._plans.running) and self._plans.remove(index):
            return Result("applied", True)
        saved = self._repeats.actions.pop(index, None)
        resumed = self.resumed
        was_gone = index <= resumed.index and index not in resumed.schedules
        if saved and was_gone and saved.step == resumed.step and not has_applied:
            saved = None  # The action had ended when the checkpoint was taken.
        if self._schedules.remove(index) is None and not (saved and saved.status == "cancelled"):
            if has_applied and index in self._skipped:
                return Result("applied", True)
            return refusal(
                Cause.SCHEDULE, f"command {index} has no action that is still to run, and no series in force"
            )
        self._outcomes.note_action(index, Result("cancelled", True))
        return Result("applied", True)

    def _order(self, index: int, command: Command, saved: Outcome | None) -> Result:
        orders = self.orders
        budget, step_s = self.pace.budget, self.pace.step_s
        if not self._repeats.binds(saved):
            if reason := orders.objection(command):
                return refusal(Cause.ORDER, reason)
            taken_us = orders.cost_us if command.cost_us and budget and step_s else 0
            budget = max(budget, command.args.get("budget", 0.0))
            if taken_us and command.cost_us > room_us(budget, _PACE_SLACK * step_s, taken_us):
                return refusal(Cause.ORDER, _NO_ROOM)
        orders.apply(index, command, self.step)
        return Result("applied", True)

    def _fire(self, index: int, group: Command) -> Result | None:
        """End the alarm that has caused this group. None if its commands are to run."""
        if self.orders.ahead.pop(index, None) == group.args["order"]:
            return Result("applied", True)
        if not self.orders.fire(index, group):
            return refusal(Cause.ORDER, "the alarm had been forgotten")
        return None if group.parts else Result("applied", True)

    def _run_firings(self) -> deque[tuple[int, Command]]:
        """Returns the additions that are due, which come after the inherited entries."""
        due = self._out_of_turn.take(self.step)
        for index, group in [it for it in due if it[1].at_step is None]:
            if self.orders.ahead.get(index) == group.args["order"]:
                continue
            if not self.orders.fire(index, group):
                if saved := self._repeats.actions.get(index):
                    self._repeats.note_run(index)
                    self._outcomes.note_action(index, refusal(Cause.ORDER, "the alarm had been forgotten"), saved)
            elif group.parts:
                self.orders.ahead[index] = group.args["order"]
                self._run_action(index, replace(group, parts=(group,)))
        return deque([it for it in due if it[1].at_step is not None])

    def _run_additions(self, additions: deque[tuple[int, Command]], last: float) -> None:
        """Those up to this index."""
        while additions and additions[0][0] <= last:
            index, command = additions.popleft()
            self._kinds.update(command.kinds)
            if rules_of(command.format).additions_go_by_name:
                command = old.by_name(command, self.incarnations)
            if command.key:
                self._run_action(index, replace(command, parts=(command,)))
                continue
            result = self._begin_plan(index, command) if command.name == FOLLOW else self._order(index, command, None)
            self._repeats.note_run(index)
            self._outcomes.note_action(index, result, self._repeats.actions.get(index))

    def _prepare_for_actions(self) -> None:
        if self._schedules.waiting and self.needs() & needs.FIELD_SCHEDULES:
            self.update_objects()

    def _may_act(self) -> bool:
        """Whether an action is due. One from before format 4 may yet be, once `publish` gives the time."""
        return bool(self._due_actions()) or (self._schedules.timed and self.timeline.time is None)

    def _due_actions(self) -> Sequence[int]:
        return self._schedules.due(self.timeline.now) if self._schedules.waiting else ()

    def _run_actions(self, moment: Moment | None = None) -> None:
        """Their schedules were confirmed, so they run whatever they cost."""
        for index in self._schedules.due(moment) if moment else self._due_actions():
            if schedule := self._schedules.remove(index):
                self._run_action(index, schedule)

    def _run_action(self, index: int, schedule: Command) -> None:
        saved = self._repeats.actions.get(index)
        rules = self._rules_of(index, schedule)
        action = schedule.parts[0]
        if self._reactions.owed:
            self._react_to_series(action)
        if saved:
            self._repeats.note_run(index)
            self.repeated_at = self.timeline.step
        if saved and saved.status in FINAL:
            self._acting = index if schedule.format else 0
            receipt = self._outcomes.note_action(index, self._refuse_again(index, action, saved, rules))
            self._acting = 0
            receipt.step = saved.step or 0
            receipt.time = saved.time
            return
        if saved and saved.step != self.timeline.step and self._repeats.has_firm_step(saved, rules):
            self._outcomes.disagree(saved, f"is due at step {self.timeline.step}")
        self._acting = index if schedule.format else 0  # Earlier formats gave it the index of the last entry.
        arrays = self.payloads.take(index, uploads) if (uploads := action.uploads) else ()
        receipt = self._outcomes.note_action(index, self._run(action, arrays, saved, rules), saved)
        self._timings.note(action, receipt, self.pauses.paused)
        self._acting = 0
