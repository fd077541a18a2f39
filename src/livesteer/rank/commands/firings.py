"""Alarms' firings that run ahead of their place in the log. They are the same on all ranks.

A what-if repeats logged entries at their saved steps, and a new entry follows them all. An alarm can't wait for that.
So a gateway marks its firing as `ahead`, and its commands run as an action, at the first boundary at which all ranks
hold it. The log saves that step as it does a scheduled action's, and later attempts and replays repeat it there. When
the entry's own turn comes, nothing is left for it to do.
"""

from __future__ import annotations

import math
from itertools import islice

from livesteer.model.entries import GROUP, Command, Script
from livesteer.rank.log.ledger import Ledger, decode_command


class Firings:
    def __init__(self, script: Script, ledger: Ledger) -> None:
        """The ledger holds the script's entries, and no others."""
        self._ledger = ledger
        self._skipped = frozenset(script.skipped)
        self._saved = frozenset(script.firings)
        self._searched = ledger.have
        self._step = -math.inf  # of the last batch
        # By index: the first step at which each may run, and its group.
        self.waiting = {
            index: (script.actions[index].step or 0, group)
            for index, group in script.firings.items()
            if index > ledger.applied and index not in self._skipped
        }

    def find(self, last: int) -> None:
        """Look for new ones among the entries up to `last`, which all ranks hold."""
        ledger = self._ledger
        if last <= (after := max(self._searched, ledger.applied)):
            return
        for entry in islice(ledger.pending, after - ledger.applied, last - ledger.applied):
            if b"ahead" in entry.body and entry.index not in self._skipped and entry.index not in self._saved:
                group = decode_command(entry.body)
                if not group.key and group.name == GROUP and group.args.get("ahead"):
                    self.waiting[entry.index] = (group.after_step or 0) + 1, group
        self._searched = last

    def due(self, step: int) -> list[int]:
        """They run only in a step's first batch, so that a repeat puts them before the same entries."""
        return sorted([index for index, it in self.waiting.items() if it[0] <= step]) if step != self._step else []

    def take(self, step: int) -> list[tuple[int, Command]]:
        """Call it in every batch."""
        taken = [(index, self.waiting.pop(index)[1]) for index in self.due(step)] if self.waiting else []
        self._step = step
        return [it for it in taken if it[0] > self._ledger.applied]
