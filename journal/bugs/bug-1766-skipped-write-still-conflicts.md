# Bug 1766: in a branch, a write that was skipped still raised `Conflict`

State: fixed

A model found it with a basis from before the skipped command, as a client has after a take-over. The write had never applied in that run.

**Cause.** The index of footprints is made from the entries alone, and a skip changes no entry.

**Fix.** The search for conflicts leaves out skipped entries. A long search asks for as many more, so that they can't crowd a real conflict out of the first 16. The history still finds them.

**Test.** `test_a_write_that_was_skipped_is_in_nobodys_way` in `tests/log/test_conflicts.py` failed for both kinds of search.

**Cost.** None that was measured.
