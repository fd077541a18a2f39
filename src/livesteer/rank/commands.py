"""A rank's commands: it applies a boundary's batch, replays saved ones, ends the log, and fills in checkpoints.

A batch is the scheduled actions that are due, then the entries whose saved step this is, and then, once none of those
are left, the entries that the ballot chose. Every branch here depends only on what all ranks know alike, or on the
result of a reduction, so all of them make the same collective calls.
"""

from __future__ import annotations

import logging
import math
from binascii import crc_hqx
from collections import deque
from collections.abc import Callable, Sequence
from time import monotonic, thread_time
from typing import Any, NamedTuple

import msgspec

from livesteer import _native
from livesteer.frames.writer import FrameWriter
from livesteer.model.entries import CANCEL, SCHEDULE, Command, Progress, Script, genesis, short_hash
from livesteer.model.errors import SteeringError, UsageError
from livesteer.rank.applier import Applier, Result
from livesteer.rank.comm import Communicator, Counting
from livesteer.rank.fates import Fates
from livesteer.rank.ledger import Ledger, decode_command
from livesteer.rank.opening import AttemptStart, LogSource
from livesteer.rank.payloads import Payloads
from livesteer.rank.schedules import Moment, Schedules
from livesteer.wire import codec
from livesteer.wire.receipts import ACTIONS, ENTRIES, Receipt

logger = logging.getLogger(__name__)
NOTHING: frozenset[str] = frozenset()


class Spent(NamedTuple):
    """What commands have cost this rank. The simulation's own reactions are left out."""

    cpu_s: float  # outside reductions
    reductions: int  # that made the ranks meet; the same on all of them
    blocked_s: float  # in those reductions
    commands: int  # the same on all ranks


class Commands:
    def __init__(
        self, comm: Communicator, opening: AttemptStart, source: LogSource, writer: FrameWriter | None
    ) -> None:
        run_id = opening.script.run_id
        self.resumed = resumed = opening.progress or Progress(run_id, -1, 0, genesis(run_id))
        self.habits = 0  # a short hash of what must be alike on all ranks for them to apply the same batches
        self.changes = 0  # grows whenever a command has run, so that a frame is no longer up to date
        self._comm, self._source, self._attempt = Counting(comm), source, opening.attempt
        self._payloads = Payloads(writer.folder.path if writer else None, comm, source.read_blob)
        self.ledger = Ledger(resumed.index, resumed.hash, self._payloads.hold)
        self._applier = Applier(self._comm, self._react)
        self.targets = self._applier.targets
        self._fates = Fates(comm, writer.control.receipts if writer else None, resumed.known_outcomes())
        self._schedules = Schedules(resumed.schedules)
        self._step = self._step_before = resumed.step
        self._time = self._time_before = resumed.time
        self._saved_steps: deque[int] = deque()  # of the first pending entries
        self._skipped = set(resumed.skipped)
        self._reactions: dict[str, tuple[Callable[[], Any], int]] = {}
        self._reacted: dict[str, int] = {}  # in this batch
        self._effects: set[str] = set()  # that `apply` has yet to return
        self._applying = self._batch_full = self._sealed = False
        self._actions = self._count = 0
        self._cpu_s = 0.0
        self._load(opening.script)

    @property
    def expecting(self) -> bool:
        """Whether something may run at the next boundary whatever the ballot says. It is the same on all ranks."""
        return bool(self._saved_steps or self._schedules.waiting)

    @property
    def busy(self) -> bool:
        """Whether the next boundary needs `apply` even if no entry is due. Ranks may differ in this."""
        return bool(self.expecting or self._effects or self._fates.unwritten or self._fates.under_way)

    @property
    def _now(self) -> Moment:
        return Moment(self._step, self._time)

    def react(self, effect: str, reaction: Callable[[], Any], per_step: int) -> None:
        self._reactions[effect] = reaction, per_step
        self.habits = crc_hqx(codec.encode(sorted((name, it[1]) for name, it in self._reactions.items())), 0)

    def reach(self, step: int, time: float | None) -> None:
        """Call it at every boundary, first."""
        self._step_before, self._time_before, self._step, self._time = self._step, self._time, step, time

    def apply(self, last: int, reductions_max: float = math.inf) -> frozenset[str]:
        """Run what is due, and the entries up to `last`, and return their effects. Collective.

        It stops short of `last` once checks have taken more than `reductions_max`, or a reaction has had its turns.
        """
        fates = self._fates
        if fates.unwritten:
            fates.write(None)
        if fates.under_way:
            started = thread_time()
            fates.settle(self.ledger.batches_everywhere)
            self._cpu_s += thread_time() - started
        if self._has_next(last) or self._due_actions():
            self._run_batch(last, reductions_max)
        if not self._effects:
            return NOTHING
        effects, self._effects = frozenset(self._effects), set()
        return effects

    def publish(self, time: float) -> bool:
        """Call it in `publish`, before anything is shown. Collective. True if there are receipts for the agent.

        Actions for a model time run here if `apply` was not given the time. The next `apply` returns their effects.
        """
        if self._time is None:
            self._time = time
            if self._due_actions():
                self._run_batch(0)
        if not self._fates.unwritten:
            return False
        started = thread_time()
        self._fates.write(time)
        self._cpu_s += thread_time() - started
        return True

    def take_spent(self) -> Spent:
        """Since the last call."""
        comm = self._comm
        spent = Spent(max(self._cpu_s - comm.cpu_s, 0.0), comm.reductions, comm.blocked_s, self._count)
        self._cpu_s = comm.cpu_s = comm.blocked_s = 0.0
        self._count = comm.reductions = 0
        return spent

    def checkpoint(self, incarnations: dict[str, int], values: dict[str, dict[str, Any]]) -> bytes:
        if self._applying:
            raise UsageError("a handler can't take a checkpoint; give the command an effect, and take it after apply")
        ledger = self.ledger
        self._fates.settle(ledger.batches)
        return codec.encode(
            Progress(
                self.resumed.run_id,
                int(self._step),
                ledger.applied,
                ledger.applied_hash,
                skipped=sorted(self._skipped),
                incarnations=incarnations,
                values=values,
                outcomes=self._fates.outcomes(),
                schedules=self._schedules.waiting,
                time=self._time,
            )
        )

    def close(self) -> None:
        """Seal the log, and apply at the last boundary what has been acked. Collective."""
        if self._attempt and self._step > self.resumed.step and (script := self._seal()):
            self._sealed = True
            self._load(script)
            self._run_batch(self.ledger.have)
        self._fates.settle(self.ledger.batches)
        self._fates.write(self._time)
        if self._saved_steps and self._comm.rank == 0:
            logger.warning(
                "the run ends before step %d, so its state lacks command %d and those after; resume it to apply them",
                self._saved_steps[0],
                self.ledger.applied + 1,
            )

    def finish(self) -> None:
        """After `close`, once the agents have been told: wait until the log has the outcomes, even if they are dead."""
        if self._sealed:
            self._source.finish(self._attempt, self._fates.outcomes())

    def _seal(self) -> Script | None:
        data = None
        if self._comm.rank == 0:
            try:
                data = codec.encode(self._source.seal(self._attempt, self.ledger.applied))
            except SteeringError as error:
                logger.warning("closing without the log: %s", error)
                data = codec.encode(None)
        return msgspec.msgpack.decode(self._comm.broadcast(data, 0), type=Script | None)

    def _load(self, script: Script) -> None:
        """Hold entries that rank 0 read from the log, in place of any that were staged."""
        ledger = self.ledger
        ledger.forget_after(ledger.applied)
        self._payloads.expect_script(ledger.applied + len(script.entries))
        self._payloads.skipped = frozenset(script.skipped)
        if not ledger.take(script.entries):
            raise UsageError("the log does not continue from this checkpoint; they come from different runs")
        self._saved_steps = deque(script.steps)

    def _has_next(self, last: int) -> bool:
        """Whether the next entry is for this boundary. One that is skipped doesn't wait for its saved step."""
        index, step = self.ledger.applied + 1, self._step
        if not self._saved_steps:
            return index <= last
        if index in self._payloads.skipped:
            return True
        if self._saved_steps[0] < step:
            raise UsageError(
                f"command {index} was applied at step {self._saved_steps[0]}, which this attempt has passed; "
                "call apply at the same steps in every attempt"
            )
        return self._saved_steps[0] == step

    def _run_batch(self, last: int, reductions_max: float = math.inf) -> None:
        started, ledger, comm = thread_time(), self.ledger, self._comm
        ledger.batches += 1
        self.changes += 1
        self._reacted.clear()
        self._applying, self._batch_full = True, False
        _native.without_traps(self._run_all, (last, reductions_max))
        self._applying = False
        blocked_at, compared_at = monotonic(), thread_time()
        if self._fates.compare(ledger.batches):
            comm.count(monotonic() - blocked_at, thread_time() - compared_at)
        self._cpu_s += thread_time() - started

    def _run_all(self, last: int, reductions_max: float) -> None:
        comm = self._comm
        reductions_max += comm.reductions
        self._run_actions()
        while self._has_next(last):
            self._apply_entry()
            if (self._batch_full and not self._sealed) or comm.reductions > reductions_max:
                last = 0

    def _apply_entry(self) -> None:
        entry = self.ledger.advance()
        step = self._saved_steps.popleft() if self._saved_steps else self._step
        index, command = entry.index, decode_command(entry.body)
        if index in self._payloads.skipped:
            self._skipped.add(index)
            result = Result("skipped", True)
        elif not command.key and command.name == SCHEDULE:
            result = self._schedule(index, command)
        elif not command.key and command.name == CANCEL:
            result = self._cancel(command.args["index"])
        else:
            result = self._applier.run(
                command, self._payloads.take(index, command.uploads) if command.blob or command.parts else {}
            )
        self._count += 1
        self._fates.note(Receipt(ENTRIES, index, index, short_hash(entry.hash), int(step), self._time, *result))
        if not command.key:
            self._run_actions()

    def _schedule(self, index: int, schedule: Command) -> Result:
        if reason := self._schedules.objection(schedule, Moment(self._step_before, self._time_before)):
            return Result("rejected", True, error=reason)
        (action,), in_publish = schedule.parts, "at_time" in schedule.args and self._time is None
        if refusal := self._applier.vet(action.parts or [action], self._needs_apply if in_publish else lambda _: ""):
            return refusal
        self._schedules.add(index, schedule)
        self._note_action(index, Result("scheduled", True))
        return Result("applied", True)

    def _needs_apply(self, action: Command) -> str:
        """Why an action can't run in `publish`: the solver would have to respond before its next step."""
        spec = self.targets[action.key].spec
        static = action.stock and spec.kind != "parameters" and spec.fields[action.args["field"]].static
        if static or set(action.effects) - self._reactions.keys():
            return (
                f"{spec.name}.{action.name} can be scheduled for a model time only if the simulation calls "
                "apply(step, time); schedule it for a step instead"
            )
        return ""

    def _cancel(self, index: int) -> Result:
        if self._schedules.remove(index) is None:
            return Result("rejected", True, error=f"command {index} has no action that is still to run")
        self._note_action(index, Result("cancelled", True))
        return Result("applied", True)

    def _due_actions(self) -> Sequence[int]:
        return self._schedules.due(self._now) if self._schedules.waiting else ()

    def _run_actions(self) -> None:
        for index in self._due_actions():
            if schedule := self._schedules.remove(index):
                self._count += 1
                self._note_action(index, self._applier.run(schedule.parts[0], {}))

    def _note_action(self, index: int, result: Result) -> None:
        self._actions += 1
        self._fates.note(Receipt(ACTIONS, self._actions, index, 0, int(self._step), self._time, *result))

    def _react(self, declared: Sequence[str]) -> None:
        self._effects.update(effects := ("applied", *declared))
        for effect in dict.fromkeys(effects) if self._reactions else ():
            if effect in self._reactions:
                (reaction, per_step), started = self._reactions[effect], thread_time()
                reaction()
                self._cpu_s -= thread_time() - started
                self._reacted[effect] = self._reacted.get(effect, 0) + 1
                self._batch_full |= self._reacted[effect] >= per_step
