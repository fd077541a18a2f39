"""Runs entries' handlers, in log order, and keeps the history that a checkpoint needs."""

from __future__ import annotations

import logging
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Callable, Collection
from itertools import repeat
from typing import Any

import numpy as np
from msgspec.structs import replace

from livesteer.frames.control import OUTCOME_RING
from livesteer.frames.writer import FrameWriter
from livesteer.model import params
from livesteer.model.entries import BACKLOG_MAX, Command, Entry, Fate, Outcome, Progress, Script
from livesteer.model.errors import UsageError
from livesteer.rank.comm import Communicator
from livesteer.rank.fates import Fates
from livesteer.rank.ledger import Ledger, decode_command
from livesteer.rank.objects import Parameters, Steerable
from livesteer.rank.payloads import Payloads
from livesteer.rank.writes import Writes, record_applied
from livesteer.wire.runs import Kind, Run

_FEW_RECORDS = 32  # for so few, a call each is quicker than NumPy's from cold
logger = logging.getLogger(__name__)


class Applier:
    def __init__(self, progress: Progress, comm: Communicator, fates: Fates, writer: FrameWriter | None) -> None:
        self.payloads = Payloads(writer.folder.path if writer else None)
        self.ledger = Ledger(progress.index, progress.hash, self.payloads.hold)
        self.targets: dict[str, Steerable] = {}  # by key
        known: dict[int, Fate] = dict.fromkeys(progress.rejected, "rejected")
        known.update(dict.fromkeys(progress.failed, "failed"))
        known.update(dict.fromkeys(progress.skipped, "skipped"))
        self.recent = deque((Outcome(at, step, known.get(at, "applied")) for at, step in progress.recent), BACKLOG_MAX)
        self.skipped = set(progress.skipped)
        self.due: deque[int] = deque()  # the saved steps of the first pending entries
        self._skip: list[int] = []  # in order
        self.fates = fates
        self._writes = Writes()
        self._comm, self._writer = comm, writer

    def load(self, script: Script, read_blob: Callable[[Any], bytes]) -> None:
        """Collective: hold entries that rank 0 read from the log, in place of any that were staged."""
        self.ledger.forget_after(self.ledger.applied)
        commands = map(decode_command, (entry.body for entry in script.entries))
        self.payloads.share([command.blob for command in commands if command.blob], self._comm, read_blob)
        if not self.ledger.take(script.entries):
            raise UsageError("the log does not continue from this checkpoint; they come from different runs")
        self.due = deque(script.steps)
        self._skip = sorted(script.skipped)

    def is_due(self, step: int) -> bool:
        """Whether the next entry's saved step is this one."""
        if self.due and self.due[0] < step:
            raise UsageError(
                f"command {self.ledger.applied + 1} was applied at step {self.due[0]}, which this attempt has passed; "
                "call apply at the same steps in every attempt"
            )
        return bool(self.due) and self.due[0] == step

    def apply_until(self, step: int, last: int, reactions: Collection[str]) -> tuple[str, ...]:
        """Apply the entries that are due, or else those up to `last`, and return their effects.

        It stops after a command that has a check, which is collective, or an effect with a reaction.
        """
        effects: dict[str, None] = {}
        ledger, stop = self.ledger, False
        while not stop and (self.is_due(step) if self.due else ledger.applied < last):
            run = ledger.pending[0]
            caused = self._take_writes(run, run.kind, step, last, reactions) if run.kind else ()
            if not caused:
                ledger.advance(index := ledger.applied + 1)
                command = decode_command(body := run.bodies[index - run.first])
                caused, stop = self._begin(step, Entry(index, body, ledger.applied_hash), command), command.checked
            for effect in caused:
                effects[effect] = None
                stop |= effect in reactions
        self._finish_writes(step)
        return tuple(effects)

    def _take_writes(self, run: Run, kind: Kind, step: int, last: int, reactions: Collection[str]) -> tuple[str, ...]:
        """Set aside the writes that come next in a run, and return their effects. Empty if there are none."""
        key, field, declared = kind
        effects, first = ("applied", *declared), self.ledger.applied + 1
        if any(effect in reactions for effect in effects):
            last = first
        elif self.due:
            last = first + bisect_right(self.due, step, 0, min(len(self.due), len(run.bodies))) - 1
        last = min(last, run.last)
        if skipped := self._next_skipped(first):
            last = min(last, skipped - 1)
        count = self._writes.take(self.targets.get(key), field, run, first, last)
        if not count:
            return ()
        self.ledger.advance(first + count - 1)
        self.recent += map(Outcome, range(first, first + count), repeat(step))
        for _ in range(count if self.due else 0):
            self.due.popleft()
        return effects

    def _next_skipped(self, index: int) -> int | None:
        at = bisect_left(self._skip, index)
        return self._skip[at] if at < len(self._skip) else None

    def _begin(self, step: int, entry: Entry, command: Command) -> tuple[str, ...]:
        if self.due:
            self.due.popleft()
        target = self.targets.get(command.key)
        if not (command.stock and isinstance(target, Parameters)):
            self._finish_writes(step)
        payload = {command.blob.param: self.payloads.take(command.blob)} if command.blob else {}
        fate: Fate
        if self._skip and self._next_skipped(entry.index) == entry.index:
            self.skipped.add(entry.index)
            fate, pieces, error = "skipped", 0, ""
        else:
            fate, pieces, error = self._run(command, payload)
        refused = fate in ("skipped", "rejected")
        self.recent.append(Outcome(entry.index, step, fate if refused else "applied"))
        if compared := not refused and not command.stock:
            self.fates.note(entry.index, fate)
        if self._writer:
            self._writer.record(entry, step, fate, pieces, error, compared and self._is_marked(fate))
        return () if refused else ("applied", *command.effects)

    def _is_marked(self, own: Fate) -> bool:
        """Whether the record of a command that is being compared says that it speaks only for this rank."""
        return self.fates.overlap and own != "failed"

    def _finish_writes(self, step: int) -> None:
        writer = self._writer
        for runs, result in self._writes.finish():
            if not writer:
                continue
            entries = (run.entry(index) for run in runs for index in range(run.first, run.last + 1))
            if isinstance(result, Exception):
                for entry in entries:
                    writer.record(entry, step, "failed", 0, _describe(result))
            elif len(result) <= _FEW_RECORDS:
                for entry, pieces in zip(entries, result, strict=True):
                    writer.record(entry, step, "applied", pieces, "")
            else:
                record_applied(writer.control.outcomes, runs, step, result)

    def settle_fates(self, needed: int) -> None:
        """Take in what has been compared, waiting for other ranks only for the entries up to `needed`."""
        for index, own, fate in self.fates.settled(needed):
            back = self.ledger.applied - index + 1
            if fate != "applied" and back <= len(self.recent):
                self.recent[-back] = replace(self.recent[-back], status=fate)
            if self._writer and back <= OUTCOME_RING and (fate != own or self._is_marked(own)):
                self._writer.amend(index, "failed elsewhere" if fate == "failed" != own else fate)

    def _run(self, command: Command, payload: dict[str, Any]) -> tuple[Fate, int, str]:
        target = self.targets.get(command.key)
        arguments, error = {}, ""
        if target:
            try:
                arguments = params.bind(target.spec, target.spec.commands[command.name].params, command.args) | payload
                if check := target.handlers[command.name].check:
                    check(target, **arguments)
            except Exception as failure:
                error = _describe(failure)
        if command.checked:
            passed = np.array([float(not error)])
            self._comm.minimum(passed)
            if not passed[0]:
                return "rejected", 0, error
        if not target:
            return "deleted", 0, ""
        if error:
            return "failed", 0, error
        try:
            pieces = target.handlers[command.name].apply(target, **arguments)
            if pieces != 0:
                target.touched()
            return "applied", int(pieces or 0), ""
        except Exception as failure:
            logger.exception("the handler of %s.%s raised", target.spec.name, command.name)
            target.touched()
            return "failed", 0, _describe(failure)


def _describe(failure: Exception) -> str:
    return f"{type(failure).__name__}: {failure}"
