"""What the solver has been told by `steering.looking`, and so whether its objects may be stale.

A solver that has an `on_access` function needs none of this.

At the last step, a solver may have brought its objects up to date though `looking` was false there.
`looking or last` and `looking` alone both read the property and then pass `last`. Only the calls in between can tell
them apart. So the step is kept if the solver has set again every layout and field that it has ever set after a true
answer, and some of those it has never set after a false one. A solver that makes no such call gets no benefit of the
doubt. It avoids the question with `last or looking`.
"""

from __future__ import annotations

from collections.abc import Container

from livesteer.budget.extra_work import ExtraWork

# A rank's vote, of which the least counts. One that has nothing to set, as with no patches, is left to the others.
STALE, REFRESHED, UNKNOWN, NOT_ASKED = -3.0, -2.0, -1.0, 0.0


class Looking:
    __slots__ = ("_after_false", "_after_true", "_calls", "has_asked", "is_due", "is_reopened", "was_told_no", "work")

    def __init__(self, calls: set[tuple[str, str]]) -> None:
        """The objects add to `calls` their name, with the field that is bound again, or with "" for their layout."""
        self.is_due = True  # True if the next `apply` or `publish` may use the objects. It is the same on all ranks.
        # Each of these says what has happened since the last `apply`.
        self.has_asked = False
        self.was_told_no = False
        self.is_reopened = False  # One `agree` has found that nothing is looking, and a later one that something is.
        self.work = ExtraWork()  # that the solver does because of a true answer
        self._calls = calls
        self._after_true: set[tuple[str, str]] = set()
        self._after_false: set[tuple[str, str]] = set()

    def tell(self) -> bool:
        if not self.has_asked:
            self.has_asked = True
            self._calls.clear()
        self.was_told_no |= not self.is_due
        return self.is_due

    def note_apply(self) -> None:
        """If the solver `has_asked`."""
        (self._after_false if self.was_told_no else self._after_true).update(self._calls)
        self.has_asked = self.was_told_no = False

    def vote(self, objects: Container[str]) -> float:
        """At the last step. `objects` are the names of those that this rank still has."""
        if not self.was_told_no:
            return NOT_ASKED
        owed = {it for it in self._after_true if it[0] in objects}
        if owed - self._calls:
            return STALE
        return REFRESHED if owed - self._after_false else UNKNOWN
