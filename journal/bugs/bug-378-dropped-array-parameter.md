# Bug 378: a resume that no longer declared an array parameter failed every `set` of the others

State: fixed

Found by a model, trying to break the fix of bug 78, which caused it. A confirmed value was lost.

**Cause.** A checkpoint notes which arrays have a type that the solver chose. That note was restored whole, though values are restored only if they are still declared.

**Fix.** It is kept only for arrays that are declared and hold something.

**Test.** `tests/rank/log/test_repeats.py`, which its finder saw fail.
