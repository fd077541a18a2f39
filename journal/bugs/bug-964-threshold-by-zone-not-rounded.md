# Bug 964: a float32 film was above a threshold that `where` chose

State: fixed

A model found it, testing the fix of [bug 846](bug-846-float32-film-in-other-spellings.md). That fix broke `min(depth, where(zone, 1, 2)) > 0.001`, and `depth > where(zone, 0.05, 0.001)` had always been wrong.

**Cause.** A choice among numbers, by a field, was neither fixed nor a float32.

**Fix.** It is a choice like any other, and one float32 field on either side rounds both.

**Test.** `tests/views/test_float32_conditions.py`.

**Cost.** None.
