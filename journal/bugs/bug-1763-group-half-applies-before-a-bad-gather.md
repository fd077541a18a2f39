# Bug 1763: a group of built-in writes applied in part, if a later gather's `patches` didn't fit its `values`

State: fixed

A model found it over HTTP, with one value missing. The earlier commands stayed, and the outcome was `failed`.

**Cause.** Only staging tested that, and a group stages each write in its turn.

**Fix.** One function tests it. The gateway calls it before the command is logged. Where `patches` is an upload, the ranks call it before the group begins, from format 7 on.

**Test.** `test_a_gather_that_does_not_fit_is_refused_before_its_group_begins` in `tests/commands/test_edge_cases.py` failed before.

**Cost.** One more pass over the rows of `patches`.
