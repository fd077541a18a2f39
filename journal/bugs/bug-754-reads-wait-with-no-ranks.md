# Bug 754: with no ranks, the lists of objects and orders waited in vain

State: fixed

The project's own records listed it at release cdf9a99a.

**How.** `run.orders()` and `run["water"]` timed out for an ended run, so its console showed nothing.

**Cause.** Only the ranks had those lists.

**Fix.** The store of a run that has had an order keeps both. A record that was made in the last second could not be read either, since its object was noted only once a second. It now takes that from the list.
A model that tested this fix found that the list left out the tracks of a run of format 4. It now has those that have a copy, but no definitions.

**Test.** `test_an_ended_run_is_read_with_no_ranks_even_after_a_start_that_failed`, in `tests/past/test_keeping.py`.

**Cost.** The stored objects come only after 80% of the timeout, since scripts rely on that call to wait for a run that is resuming.
