"""Reading a SQLite log for a replay. Rank 0 imports this, so it stays light."""

from __future__ import annotations

import sqlite3
from collections.abc import Iterable, Sequence
from pathlib import Path

from msgspec.structs import replace

from livesteer.log import firings, resume
from livesteer.log.records import Damaged
from livesteer.log.rules import Draft
from livesteer.log.sqlite_files import check_not_parted, reading
from livesteer.log.state import State
from livesteer.model.entries import Entry, Outcome, Progress, Script, genesis
from livesteer.model.errors import BadRequest, UsageError
from livesteer.wire import codec


def read_script(path: str | Path) -> Script:
    """The entries whose steps are saved, as of one moment. The log's gateway may be running."""
    return WholeLog.read(path).script(0)


class WholeLog:
    """All of a log, in memory."""

    def __init__(self, run_id: str, records: Iterable[bytes]) -> None:
        self.run_id = run_id
        self._state = State.empty(self.run_id)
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

    def replay(
        self,
        progress: Progress | None,
        skip: Sequence[int],
        revise: Sequence[int] = (),
        keep: Sequence[int] | None = None,
    ) -> Script:
        """What a resume from this checkpoint would be given. Raises UsageError if that would be refused.

        A branch gives no `keep`. It tests its alarms anew, so their firings need not be named. Nor need it
        repeat old closings exactly.
        """
        entries, index = self._entries, progress.index if progress else 0
        outcomes = [self._state.amend(it) for it in self._outcomes]
        digest = entries[index - 1].hash if 0 < index <= len(entries) else genesis(self.run_id)
        skip, draft = [*skip, *self._control.skips_reached_by(progress)], Draft(self._state)

        def with_outcomes(indices: Iterable[int]) -> list[tuple[Entry, Outcome | None]]:
            logged = [it for it in indices if 0 < it <= len(entries)]
            return [(entries[it - 1], next(iter(outcomes[it - 1 : it]), None)) for it in logged]

        try:
            orders = [entries[it - 1] for it in self._state.with_orders]
            retested = firings.to_retest(draft, progress, with_outcomes(skip), orders, keep)
            skip += sorted(retested - set(skip))
            past = resume.Past(self.run_id, digest, outcomes, with_outcomes(skip))
            if keep is not None:
                resume.check_old_closings(self._state, progress, {*skip, *revise, *self._left_to_close()})
            resume.fork(draft, past, progress, skip, revise, retested)
        except BadRequest as error:
            raise UsageError(str(error)) from None
        draft.save_skips(draft.head)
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
        return [it for it in self._entries[len(self._outcomes) :] if it.index not in settled]

    def script(self, after: int) -> Script:
        state = self._state
        outcomes = [state.amend(it) for it in self._outcomes[after:]]
        script = Script.of(self.run_id, self._entries[after : len(self._outcomes)], outcomes, state.control.skipped)
        script.actions = {index: it for index, it in self._actions.items() if it.step is not None}
        for index in script.actions.keys() & state.with_orders:
            script.firings[index] = codec.decode_command(self._entries[index - 1].body)
        script.attempt, script.earlier, script.last_step = self._control.attempt, self._earlier, self._control.last_step
        script.of_format_1, script.unsure, script.upgraded = self._of_format_1, state.unsure, state.upgraded
        script.old_closings, script.lineage = state.last_closing, self._control.lineage
        script.retried_after = self._control.retried_after
        script.last_actions = sorted(script.actions.keys() - self._earlier_actions)
        return script

    def _take(self, stored: bytes) -> None:
        record, entries = self._state.apply(stored)
        self._entries += entries
        self._outcomes += record.all_outcomes()
        if stored[0] == 1:
            self._of_format_1 = len(self._outcomes)
        self._actions.update({it.index: it for it in record.actions})
