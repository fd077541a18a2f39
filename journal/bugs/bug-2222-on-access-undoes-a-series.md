# Bug 2222: `on_access` undid a series' value at steps that were looked at

State: fixed

A model found it with the solver of [bug 2221](bug-2221-on-access-undoes-a-set-that-has-a-reaction.md), with no reaction. While a record was looking, the solver got the last step's inflow at 22 of 44 steps. In release 0.3.0 it was wrong at all 45.

**Cause.** `end_step` assigns a series' value before its reduction with no command, so nothing marked it as one that the solver had yet to see.

**Fix.** `Parameters.force` marks it, as a `set` is marked.

**Test.** `test_on_access_cannot_undo_what_a_series_has_set_before_the_reduction`, in `tests/rank/boundary/test_forgetting.py`, failed before.

**Cost.** One addition to a set for each series at each step. It was not timed.
