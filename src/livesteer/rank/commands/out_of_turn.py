"""A branch's commands that run at a step of their own, and not at their place in the log. They are alike on all ranks.

A branch repeats its parent's entries with their indices and steps, so a new entry follows them all. An addition can't
wait for that, and nor can an alarm's firing, which a gateway then marks as `ahead`. Each runs as an action: an addition
at its `at_step`, and a firing at the first boundary at which all ranks hold it. The log saves that step as it does a
scheduled action's, and later attempts and replays repeat it there. When the entry's turn comes, it does nothing.
"""

from __future__ import annotations

import math
from itertools import islice

from livesteer.model.entries import GROUP, Command, Script
from livesteer.rank.log.ledger import Ledger, decode_command


class OutOfTurn:
    def __init__(self, script: Script, ledger: Ledger, step: int) -> None:
        """The ledger holds the script's entries, and no others. The attempt has begun after `step`."""
        self._ledger = ledger
        self._known = {*script.skipped, *script.out_of_turn}
        self._searched = ledger.have
        self._step = -math.inf  # of the last batch
        self.waiting: dict[int, tuple[int, Command]] = {}  # by index, each with the first step at which it may run
        for index in script.out_of_turn.keys() - script.skipped:
            if (it := script.out_of_turn[index]).at_step is None and index > ledger.applied:
                if script.actions[index].status != "skipped":  # A branch has given it up at its end.
                    self.waiting[index] = script.actions[index].step or 0, it
            elif it.at_step is not None and (it.at_step > step or step < 0):
                self.waiting[index] = it.at_step, it

    def find(self, last: int) -> None:
        """Look for new firings among the entries up to `last`, which all ranks hold."""
        ledger = self._ledger
        if last <= (after := max(self._searched, ledger.applied)):
            return
        for entry in islice(ledger.pending, after - ledger.applied, last - ledger.applied):
            if b"ahead" in entry.body and entry.index not in self._known:
                group = decode_command(entry.body)
                if not group.key and group.name == GROUP and group.args.get("ahead"):
                    self.waiting[entry.index] = (group.after_step or 0) + 1, group
        self._searched = last

    def drop_firings(self, last: int) -> list[int]:
        """Those up to this entry that have yet to run."""
        dropped = [index for index, (_, it) in self.waiting.items() if index <= last and it.at_step is None]
        for index in dropped:
            del self.waiting[index]
        return dropped

    def due(self, step: int) -> list[int]:
        """They run only in a step's first batch, so that a repeat puts them among the same entries."""
        return sorted([index for index, it in self.waiting.items() if it[0] <= step]) if step != self._step else []

    def take(self, step: int) -> list[tuple[int, Command]]:
        """Call it in every batch."""
        taken = [(index, self.waiting.pop(index)[1]) for index in self.due(step)] if self.waiting else []
        self._step = step
        return [(index, it) for index, it in taken if index > self._ledger.applied or it.at_step is not None]
