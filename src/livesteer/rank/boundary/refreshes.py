"""Whether a solver has brought its objects up to date at its last step, though `looking` was false there.

`looking or last` and `looking` alone both read the property and then pass `last`. Only the calls in between can tell
them apart. So the step is kept if the solver has set again every layout and field that it has ever set after a true
answer, and some of those it has never set after a false one. A solver that makes no such call gets no benefit of the
doubt. It avoids the question with `last or looking`.
"""

from __future__ import annotations

from collections.abc import Container

# A rank's vote, of which the least counts. One that has nothing to set, as with no patches, is left to the others.
STALE, REFRESHED, UNKNOWN, NOT_ASKED = -3.0, -2.0, -1.0, 0.0


class Refreshes:
    def __init__(self, calls: set[tuple[str, str]]) -> None:
        """The objects add to `calls` their name, with the field that is bound again, or with "" for their layout."""
        self.is_open = False  # True if the solver has read `looking` since the last `apply`.
        self._calls = calls
        self._after_true: set[tuple[str, str]] = set()
        self._after_false: set[tuple[str, str]] = set()

    def note_question(self) -> None:
        if not self.is_open:
            self.is_open = True
            self._calls.clear()

    def note_apply(self, was_told_no: bool) -> None:
        self.is_open = False
        (self._after_false if was_told_no else self._after_true).update(self._calls)

    def vote(self, objects: Container[str]) -> float:
        """For a rank that has been told that nothing is looking. `objects` are the names of those that it still has."""
        owed = {it for it in self._after_true if it[0] in objects}
        if owed - self._calls:
            return STALE
        return REFRESHED if owed - self._after_false else UNKNOWN
