"""What earlier attempts made of the commands that this one has yet to apply. It is the same on all ranks.

An outcome is *firm*, and must come out the same again, unless a replay may `revise` it, or a branch has changed the run
and has yet to decide it.

What `close()` applied came after all the solver's work at that step, so only `close()` repeats it (ending.py).

Logs of formats 1 to 3 let attempts pass a closing, and such *old closings* keep their meaning. If the run ended there,
the commands wait for `close()`, and if it went on, they are the last that `apply` runs. If it resumed from just before
`close()`, they have moved to the next boundary.
"""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Iterable
from itertools import islice

from livesteer.compat.entries import with_fields
from livesteer.compat.rules import Rules
from livesteer.model.entries import RAN, Branching, Command, Outcome, Script, held_until
from livesteer.model.errors import UsageError

FINAL = ("rejected", "deleted", "cancelled")  # a client has been told that it never applies
SUCCEEDED = ("applied", "partial", "missed")


class Repeats:
    """`steps` are those of the first pending entries."""

    def __init__(self, script: Script, applied: int, revise: Iterable[int] = ()) -> None:
        self.steps = deque(script.steps)
        self.actions = {index: with_fields(it) for index, it in script.actions.items()}
        self.last_saved = applied + len(script.steps)
        self._index = applied + 1
        self._outcomes = {index: with_fields(it) for index, it in script.outcomes.items()}
        self._revise = frozenset(revise)
        self._branching = script.branching or Branching()
        self._times, self._unsure = deque(script.times), range(script.unsure[0], script.unsure[1] + 1)
        self._ran = deque(sorted((it.step or 0, it.index) for it in self.actions.values() if it.status in RAN))
        skipped = set(script.skipped)
        self._awaited = [it for it in self._ran if it[1] not in skipped]
        self._done: set[int] = set()  # the actions that have run in this attempt
        self._earlier, self._last_actions = script.earlier, frozenset(script.last_actions)
        self._last_step = script.last_step
        self.holds, self.retried_after = script.holds, script.retried_after
        self._reached: int | None = None  # the last boundary that was some entry's saved step
        self._old_closings = script.old_closings
        closings = [it for it in script.outcomes.values() if it.closing and not self.is_old_closing(it)]
        self._closings = deque(sorted([it for it in closings if it.status in RAN], key=lambda it: it.index))

    @property
    def closing_step(self) -> float:
        """The step that this attempt can't pass, since `close()` must repeat commands there."""
        return (self._closings[0].step or 0) if self._closings else math.inf

    def next_closing(self) -> list[Outcome]:
        return [it for it in self._closings if it.step == self.closing_step]

    def is_old_closing(self, saved: Outcome) -> bool:
        return saved.closing and (saved.moved or saved.index <= self._old_closings)

    @property
    def acted_step(self) -> float:
        """The last saved step of an action that has yet to run again. No undecided command had applied by then."""
        while self._awaited and self._awaited[-1][1] in self._done:
            self._awaited.pop()
        return self._awaited[-1][0] if self._awaited else -math.inf

    def held_until(self, index: int, command: Command) -> float:
        """An entry that has no saved step comes after this one, which its sender may have seen."""
        after_step, held = command.after_step, held_until(self.holds, index)
        return max(-math.inf if after_step is None else after_step, held if held >= 0 else -math.inf)

    def note_run(self, index: int) -> None:
        self._done.add(index)

    def peek(self) -> Outcome | None:
        """The saved outcome of the next entry, if it has one."""
        if not self.steps:
            return None
        time = self._times[0] if self._times else None
        return self._outcomes.get(self._index) or Outcome(self._index, self.steps[0], time=time)

    def succeeded_at(self, step: int, count_max: int) -> int:
        """How many of the next entries simply ran at this step, in its `apply`, and did not fail."""
        for count, saved_step in enumerate(islice(self.steps, count_max)):
            saved = self._outcomes.get(self._index + count)
            if saved_step != step or (saved and (saved.status not in SUCCEEDED or saved.closing or saved.moved)):
                return count
        return min(len(self.steps), count_max)

    def take(self) -> Outcome | None:
        if saved := self.peek():
            if self._closings and self._closings[0].index == self._index:
                self._closings.popleft()
            self._index += 1
            self.steps.popleft()
            if self._times:
                self._times.popleft()
        return saved

    def binds(self, saved: Outcome | None) -> bool:
        """Whether there is an outcome, and it is known to be what the run made of the command."""
        if saved is None or saved.undecided:
            return False
        return saved.action or saved.revised or saved.index not in self._unsure

    def is_firm(self, saved: Outcome) -> bool:
        end = self._branching
        is_beyond_end = end.until_step is not None and (saved.step or 0) > end.until_step
        if is_beyond_end and saved.index <= end.inherited and saved.status != "skipped":  # The branch may give it up.
            return False
        is_decided = self._branching.has_decided(saved) and saved.index not in self._revise
        return self.binds(saved) and (is_decided or not self.may_revise(saved.index))

    def may_revise(self, index: int) -> bool:
        return index <= self._branching.revisable or index in self._revise

    def has_firm_step(self, action: Outcome, rules: Rules) -> bool:
        """Formats 1 and 2 kept no revisions, and an old closing's place is open, so actions among those may move."""
        return self.is_firm(action) and rules.fixes_action_steps and action.index > self._old_closings

    def take_actions_before(self, step: int) -> list[tuple[int, int]]:
        """The step and index of those that had run by then, each once."""
        if self.steps:  # A closing that is still to come may schedule and run some of its step's.
            step = min(step, self.steps[0])
        taken = []
        while self._ran and self._ran[0][0] < step:
            taken.append(self._ran.popleft())
        return taken

    def is_due(self, step: int, closing: bool) -> bool:
        """Whether the next entry, whose outcome is saved, is for this boundary. One that is skipped doesn't wait."""
        saved, saved_step = self.peek(), self.steps[0]
        assert saved
        if saved.status == "skipped" or self.is_overdue(step):
            return True
        if saved.closing and not self.is_old_closing(saved):
            return saved_step <= step and (closing or saved.status in FINAL)
        if saved_step < step and not saved.moved:
            raise UsageError(
                f"command {saved.index} was applied at step {saved_step}, which this attempt has passed; "
                "call apply at the same steps in every attempt"
            )
        if saved_step == step:
            self._reached = step
        return saved_step <= step and (closing or not self._ended_the_run(saved))

    def is_overdue(self, step: int) -> bool:
        """Whether the next entry belongs to an old closing that came before this boundary, and so goes first."""
        saved = self.peek()
        if saved is None or not self.is_old_closing(saved):
            return False
        return self.steps[0] <= step if saved.moved else self._reached == self.steps[0] < step

    def follows_solver(self, step: int) -> bool:
        """Whether an old closing applied the next entry at this step, and so after the solver's own work there."""
        saved = self.peek()
        return saved is not None and self.is_old_closing(saved) and not saved.moved and saved.step == step

    def was_outlived(self, saved: Outcome) -> bool:
        """Whether the run went on, in a later attempt, after the one that gave this outcome."""
        return saved.index not in self._last_actions if saved.action else saved.index <= self._earlier

    def _ended_the_run(self, saved: Outcome) -> bool:
        if not saved.closing or saved.moved or saved.early:
            return False
        return saved.step == self._last_step or not self.was_outlived(saved)
