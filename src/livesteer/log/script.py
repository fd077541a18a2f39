"""Reading a SQLite log for a replay or a branch. Rank 0 imports this, so it stays light."""

from __future__ import annotations

import logging
import sqlite3
from collections.abc import Iterable, Sequence
from pathlib import Path

from msgspec.structs import replace

from livesteer.log import branch, resume
from livesteer.log.records import Damaged
from livesteer.log.rules import Draft
from livesteer.log.sqlite_files import check_not_parted, reading
from livesteer.log.state import State
from livesteer.model.entries import Entry, Outcome, Progress, Script, genesis
from livesteer.model.errors import BadRequest, UsageError
from livesteer.wire import codec

logger = logging.getLogger(__name__)


def read_script(path: str | Path) -> Script:
    """The entries whose steps are saved, as of one moment. The log's gateway may be running."""
    return WholeLog.read(path).script(0)


class WholeLog:
    """All of a log, in memory."""

    def __init__(self, run_id: str, records: Iterable[bytes]) -> None:
        self.run_id = run_id
        self.state = self._state = State.empty(self.run_id)
        self._entries: list[Entry] = []
        self._outcomes: list[Outcome] = []
        self._actions: dict[int, Outcome] = {}
        self._earlier = 0  # outcomes that attempts before the last have saved
        self._earlier_actions: set[int] = set()
        self._of_format_1 = 0
        for stored in records:
            attempt = self._state.control.attempt
            self._take(stored)
            if self._state.control.attempt != attempt:
                self._earlier = len(self._outcomes)
                self._earlier_actions = {index for index, it in self._actions.items() if it.step is not None}
        self._control = self._state.control

    @classmethod
    def read(cls, path: str | Path) -> WholeLog:
        try:
            check_not_parted(Path(path))
            with reading(Path(path)) as database:
                (run_id,) = database.execute("SELECT max(id) FROM run").fetchone()
                rows = database.execute("SELECT record FROM records ORDER BY position")
                return cls(run_id or "", (stored for (stored,) in rows))
        except (sqlite3.Error, OSError, Damaged, TypeError, AttributeError) as error:  # the last two from bad cells
            raise UsageError(
                f"cannot read {path} as a command log: {error}. Give a run's log-RUN_ID.sqlite, or an exported log"
            ) from error

    def past(self) -> branch.Past:
        commands = [codec.decode_command(it.body) for it in self._entries]
        return branch.Past(self._state, commands, [self._state.amend(it) for it in self._outcomes])

    def replay(self, progress: Progress | None, skip: Sequence[int] = (), revise: Sequence[int] = ()) -> Script:
        """What a resume from this checkpoint would be given. Raises UsageError if that would be refused.

        It skips as a branch does, but no alarm is tested anew.
        """
        entries, index, draft = self._entries, progress.index if progress else 0, Draft(self._state)
        digest = entries[index - 1].hash if 0 < index <= len(entries) else genesis(self.run_id)
        try:
            if skip:
                branch.check(past := self.past(), branch.Wish(skip))
                branch.leave_out(draft, past, set(skip))
                doubted = sorted(draft.control.skipped - self._control.skipped - set(skip))
                if acting := [it for it in doubted if past.commands[it - 1].parts]:
                    logger.warning("the replay also skips the alarms' actions %s; a branch tests them anew", acting)
            outcomes = [self._state.amend(it) for it in self._outcomes]
            resume.fork(draft, resume.Past(self.run_id, digest, outcomes), progress, [*revise, *self._left_to_close()])
        except BadRequest as error:
            raise UsageError(str(error)) from None
        draft.control = replace(draft.control, passed=self._control.passed)  # a replay is not the run's last attempt
        self._take(draft.record(0) or b"")
        return self.script(index)

    def _left_to_close(self) -> list[int]:
        """The commands of format 3 with which the run ended. A replay's own `close()` repeats those."""
        marked = {at: step for at, step in self._state.old_closings.items() if at > self._state.unmarked}
        return [at for at, step in marked.items() if at > self._earlier or step == self._control.last_step]

    def unsaved(self) -> list[Entry]:
        """Those that have no step, and aren't skipped. The run may have applied them or not."""
        settled = self._state.control.skipped | (self._actions.keys() & self._state.with_orders)
        settled = settled.union(self._control.added)
        return [it for it in self._entries[len(self._outcomes) :] if it.index not in settled]

    def script(self, after: int) -> Script:
        state = self._state
        outcomes = [state.amend(it) for it in self._outcomes[after:]]
        script = Script.of(self.run_id, self._entries[after : len(self._outcomes)], outcomes, state.control.skipped)
        script.actions = {index: it for index, it in self._actions.items() if it.step is not None}
        for index in (script.actions.keys() & state.with_orders).union(state.control.added):
            script.out_of_turn[index] = codec.decode_command(self._entries[index - 1].body)
        script.attempt, script.earlier, script.last_step = self._control.attempt, self._earlier, self._control.last_step
        script.of_format_1, script.unsure, script.upgraded = self._of_format_1, state.unsure, state.upgraded
        script.old_closings, script.lineage = state.last_closing, self._control.lineage
        script.retried_after = state.control.retried_after
        if branching := state.branching:  # A replay never stands.
            script.branching = replace(branching, until_step=None, until_time=None)
        script.last_actions = sorted(script.actions.keys() - self._earlier_actions)
        return script

    def _take(self, stored: bytes) -> None:
        record, entries = self._state.apply(stored)
        self._entries += entries
        self._outcomes += record.all_outcomes()
        if stored[0] == 1:
            self._of_format_1 = len(self._outcomes)
        self._actions.update({it.index: it for it in record.actions})
