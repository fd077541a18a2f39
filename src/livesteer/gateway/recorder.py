"""Saves in the log what the ranks' receipts say became of each command, and only then tells clients.

It also keeps watch that the log is the one the ranks are following. If the tree holds an entry that the log
lacks, or another at the same index, the log has been lost or rolled back: the gateway then takes no more commands.
"""

from __future__ import annotations

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING, Any

from msgspec.structs import replace

from livesteer.gateway.receipts import ReceiptCollector
from livesteer.gateway.run_state import RunState
from livesteer.model.entries import SCHEDULE, Command, Outcome, Progress, held_until, short_hash
from livesteer.model.errors import BadRequest, Overloaded, RankDied, Resumed, SteeringError, Unavailable
from livesteer.tree.children import Children
from livesteer.wire import codec
from livesteer.wire.receipts import ENTRIES, Receipt, Receipts
from livesteer.wire.tasks import keep_running

if TYPE_CHECKING:
    from livesteer.log import CommandLog

AWAITING_MAX = 65536
LATE_STEPS = 32
_DEFER_S_MIN, _DEFER_S_MAX, _RETRY_S = 0.1, 0.25, 0.02
_LAST_STEPS_S, _HEARING_S = 1.0, 3.0
logger = logging.getLogger(__name__)


class Recorder:
    """Saves commands' outcomes, and wakes those who wait for them. `broken` says why the log can't be trusted."""

    def __init__(self, log: CommandLog, run_state: RunState, children: Children, alone: bool) -> None:
        self.broken = log.refusal  # why the log can't be trusted
        self.on_poke: Callable[[], None] = lambda: None
        self._log, self.run_state, self._alone = log, run_state, alone
        self.receipts = ReceiptCollector(log, run_state, children)
        self._loop = asyncio.get_running_loop()
        self._heard_by = self._loop.time() + _HEARING_S  # a run that is over may have no stations left to wait for
        self._wake = asyncio.Event()
        self._changed: asyncio.Future[None] = self._loop.create_future()
        self._by_index: dict[int, asyncio.Future[None]] = {}  # of entries in the log that are not saved yet
        self._own: set[int] = set()  # those of them that were acked here
        self._deferred = (0, 0.0)  # an applied index, and until when it is left to another gateway
        self._next = (0, -1)  # the first entry that has no outcome, and the step that it was logged after
        self._repeated = (0, -1)  # an attempt, and the last step that the entries from before it wait for
        self._repeated_index = 0  # the last of those entries
        self._applied = (0, -1, 0)  # an attempt, a step of it, and the entries that it had applied by then
        self._awaiting = self._told = 0
        self._task = keep_running("saving outcomes", self._work)

    @property
    def ended(self) -> bool:
        """The run is over, and the step of everything that it applied is saved."""
        vitals = self.run_state.vitals
        return vitals.ended and self.run_state.attempt == self._log.attempt and self._log.saved >= vitals.applied

    @property
    def dead(self) -> bool:
        """A rank has died, and the step of everything that the others are known to have applied is saved."""
        run_state = self.run_state
        return run_state.dead and run_state.attempt == self._log.attempt and self._log.saved >= run_state.vitals.applied

    @property
    def held_until(self) -> int:
        """The step that a resumed run must pass before it applies the next command, or -1."""
        log, (index, after_step) = self._log, self._next
        return max(after_step, log.acted_step, held_until(log.holds, index)) if index == log.saved + 1 else -1

    async def repeats_until(self) -> int:
        """The step that this attempt must reach before a new command can have its turn."""
        log = self._log
        if self._repeated[0] != (attempt := log.attempt):
            skipped, steps, head = set(log.skipped), [-1], log.head
            if last := next((it for it in range(log.saved, 0, -1) if it not in skipped), 0):
                steps.append((await log.outcomes(last - 1, 1))[0].step or 0)
            if last := next((it for it in range(log.head, log.saved, -1) if it not in skipped), 0):
                (entry,) = await log.entries(last - 1, 1)
                steps += [codec.decode_command(entry.body).after_step or 0, held_until(log.holds, last)]
            self._repeated, self._repeated_index = (attempt, max(steps)), head
        return self._repeats_until

    @property
    def _repeats_until(self) -> int:
        """At its end a branch passes all the entries that it has inherited, whatever steps they had."""
        is_through = self.run_state.attempt == self._repeated[0] and self.run_state.applied >= self._repeated_index
        return max(-1 if is_through else self._repeated[1], self._log.acted_step)

    def refuse_if_late(self, command: Command) -> None:
        """In a branch, a new command follows all those of its parent, and nobody means it to wait long for that."""
        log, step = self._log, self.run_state.reached
        if self.run_state.paused:
            return
        if self._repeated[0] != log.attempt:
            raise Unavailable("this gateway has yet to read how far the branch repeats its parent's commands")
        until = self._repeats_until
        is_for_later = not command.key and command.name == SCHEDULE and command.args.get("at_step", -math.inf) > until
        if until > step + LATE_STEPS and not is_for_later:
            raise Resumed(
                f"this branch is at step {step}, and repeats logged commands until step {until}, so this one could "
                "apply only then. Send it then, schedule it for a later step, or branch again and skip those commands"
            )

    def take(self, receipts: Receipts) -> None:
        self.receipts.take(receipts)
        self._wake.set()

    def roster_changed(self) -> None:
        self.receipts.roster_changed()
        self.poke()

    def poke(self) -> None:
        """The log or the tree has changed."""
        self._wake.set()
        if self._awaiting:
            self._changed.set_result(None)
            self._changed = self._loop.create_future()
        saved, over = self._log.saved, self.ended or self.dead or self.broken
        if over or saved != self._told:
            self._told = saved
            for index in [index for index in self._by_index if over or index <= saved]:
                self._by_index.pop(index).set_result(None)
            self._own = {index for index in self._own if index > saved}
        self.on_poke()

    def adopt(self, index: int) -> None:
        """This gateway has acked the entry."""
        if index > self._log.saved:
            self._own.add(index)

    def close(self) -> None:
        self._task.cancel()
        self.receipts.close()

    async def until(self, condition: Callable[[], Any], index: int | None = None) -> None:
        """With `index`, look again only when that entry is saved or never will be. Thousands may be waiting."""
        if self._awaiting >= AWAITING_MAX:
            raise Overloaded("too many requests are waiting on this gateway", 1.0)
        self._awaiting += 1
        try:
            while not condition():
                if index is not None and index not in self._by_index:
                    self._by_index[index] = self._loop.create_future()
                await asyncio.shield(self._changed if index is None else self._by_index[index])
        finally:
            self._awaiting -= 1

    async def vouch_for_log(self) -> None:
        """Before a new attempt: a lone gateway may be on an old disk, which only the last attempt's agents can show."""
        run_state = self.run_state
        if self._alone and not run_state.settled:
            raise Unavailable("the gateway has just started, and is waiting to hear what the nodes hold")
        await self._check_against_tree()
        if self.broken:
            raise BadRequest(self.broken)

    async def hear_the_nodes(self) -> None:
        """A lone gateway that has just started may be on an old disk. Afterwards `broken` says so, if they show it."""
        if self._alone:
            while not (self.broken or self.run_state.settled or self._loop.time() > self._heard_by):
                await asyncio.sleep(_RETRY_S)
            await self._check_against_tree()

    async def save_last_steps(self, is_over: bool) -> None:
        """Before a new attempt fences them off: replies may have shown commands whose steps only receipts have.

        An open fate is left to the new attempt only if the last `is_over`, and so can never decide it.
        """
        log, run_state = self._log, self.run_state
        if (attempt := run_state.attempt) != log.attempt:
            return
        with suppress(TimeoutError):
            await asyncio.wait_for(self.until(lambda: log.saved >= run_state.vitals.applied), _LAST_STEPS_S)
        receipts, outcomes = self.receipts.ready(lambda it: it.decided or (is_over and it.series == ENTRIES))
        if receipts and attempt == run_state.attempt:
            with suppress(BadRequest):  # another gateway has begun the attempt
                await self._save(attempt, receipts, outcomes)

    async def weigh_checkpoint(self, progress: Progress | None) -> None:
        """One that holds more of this run's commands than the log does is not at fault: the log is."""
        log = self._log
        if progress and progress.run_id == log.run_id and progress.index > log.head:
            await log.refresh(reserved=True)
            if progress.index > log.head and not log.may_lack(progress):
                self.distrust(f"a checkpoint holds command {progress.index}")
                raise BadRequest(self.broken)

    async def outcome(self, index: int) -> Outcome:
        log = self._log
        turn = math.inf if index in log.added and index not in log.skipped else index  # An addition's says nothing.
        if log.attempt > 1 and log.may_run_out_of_turn(index):
            await self.until(
                lambda: log.action_of(index) or log.saved >= turn or self.ended or self.dead or self.broken
            )
            if (action := log.action_of(index)) and action.step is not None:
                return replace(log.at_end(action), action=False)
        await self.until(lambda: log.saved >= index or self.ended or self.dead or self.broken, index)
        if self.broken:
            raise Unavailable(self.broken)
        if log.saved < index:
            await log.refresh()  # a later attempt may have begun at another gateway
        if log.saved >= turn and (outcome := await self._saved_outcome(index)):
            return outcome
        if self.ended:
            return Outcome(index, None, "not_applied", error="the run ended first; it applies if the run is resumed")
        if self.dead:
            raise RankDied("a rank has died, so the run has stopped; the command applies if the run is resumed")
        return await self.outcome(index)

    async def _saved_outcome(self, index: int) -> Outcome | None:
        """One that has moved waits for its new step. None if the run stops first."""
        log, position = self._log, self._log.position
        while (outcome := log.at_end((await log.outcomes(index - 1, 1))[0])).is_provisional:
            if self.ended or self.dead or self.broken:
                return None
            await self.until(lambda: log.position > position or self.ended or self.dead or self.broken)  # noqa: B023
            position = log.position
        return outcome

    async def _work(self) -> None:
        while not self.broken:
            await self._wake.wait()
            self._wake.clear()
            try:
                await self._catch_up()
                continue
            except SteeringError as error:
                logger.info("outcomes are not saved yet: %s", error)
            await asyncio.sleep(_RETRY_S)
            self._wake.set()
        logger.error("%s", self.broken)
        self.poke()

    async def _catch_up(self) -> None:
        log, run_state = self._log, self.run_state
        attempt, vitals = run_state.attempt, run_state.vitals
        await self._check_against_tree()
        if self.broken or attempt != log.attempt:
            return
        if log.branch:
            await self.repeats_until()
        if attempt > 1 and log.head > log.saved >= self._next[0]:
            (entry,) = await log.entries(log.saved, 1)
            self._next = entry.index, codec.decode_command(entry.body).after_step or -1
        receipts, outcomes = self.receipts.ready()
        self.receipts.watch()
        if receipts and self._is_my_turn(receipts[-1]):
            await self._save(attempt, receipts, outcomes)
            self._wake.set()
        if not receipts:
            await self._note_repeats(attempt)
        if vitals.ended and log.saved >= vitals.applied and not log.sealed:
            await log.seal(attempt, run_state.step if run_state.step >= 0 else None)

    async def _note_repeats(self, attempt: int) -> None:
        """An inherited entry that ends as it did in the parent sends no receipt, and has been decided all the same.

        One that ends otherwise sends a revision, which is given until the next step to arrive.
        """
        log, run_state = self._log, self.run_state
        if not ((branching := log.branching) and branching.decided < branching.revisable and run_state.is_current):
            return
        before, now = self._applied, (attempt, run_state.step, min(run_state.applied, log.saved))
        if run_state.paused or run_state.vitals.ended:
            before = now
        elif before[:2] == now[:2]:
            return
        self._applied = now
        if before[0] == attempt and before[2] > branching.decided:
            await log.note_decided(attempt, before[2])

    def _is_my_turn(self, last: Receipt) -> bool:
        """Once is enough, so the others give the gateway that acked a batch's last entry time to save its step."""
        vitals, now = self.run_state.vitals, self._loop.time()
        if self._alone or vitals.ended or last.series != ENTRIES or last.index in self._own:
            return True
        if self._deferred[0] <= self._log.saved:
            defer_s = min(max(vitals.step_s / 2, _DEFER_S_MIN), _DEFER_S_MAX)
            self._deferred = (last.index, now + defer_s - 0.002)
            self._loop.call_later(defer_s, self._wake.set)
        return now >= self._deferred[1]

    async def _check_against_tree(self) -> None:
        log, attempt, vitals = self._log, self.run_state.attempt, self.run_state.vitals
        if vitals.held > log.head or attempt > log.attempt:
            await log.refresh()
        if vitals.forked and attempt == log.attempt:
            self.distrust(
                "ranks were given different commands with one index", ", and the run resumed from a checkpoint"
            )
        elif vitals.held > log.head or attempt > log.attempt:
            way_out = ". To give up what is lost, end the simulation, stop all roles, and start them again"
            self.distrust(f"the run holds command {vitals.held} of attempt {attempt}", way_out)

    async def _save(self, attempt: int, receipts: list[Receipt], outcomes: list[Outcome]) -> None:
        log, last = self._log, receipts[-1]
        if last.index > log.head:
            await log.refresh()
        if last.series == ENTRIES and (last.index > log.head or last.hash != short_hash(await log.hash_at(last.index))):
            return self.distrust(f"the ranks have applied a different command {last.index}")
        await log.save_outcomes(attempt, outcomes)
        self.receipts.saved(attempt, receipts)

    def distrust(self, evidence: str, remedy: str = "") -> None:
        self.broken = self._log.refusal or (
            f"the command log has been lost or rolled back ({evidence}, and the log ends at {self._log.head}); "
            f"commands are refused until the gateway is started on the newest copy of the log{remedy}"
        )
        self._wake.set()
