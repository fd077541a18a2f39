# Bug 1234: a rejected write calls `on_edit` in the run, and not in a resume or replay

State: open

A model found it, and release cdf9a99a has it too. Its `on_edit` refused one rank's patch, and elsewhere noted which of two fields was the newer. A resume and a replay then silently had another state.

**Cause.** Ranks call `on_edit` to find out whether they can write, so some have called it by the time that another refuses. A later attempt only repeats the refusal.

**Why it stays.** No fix was built. Which calls the run made depends on its ranks and its batches, and a replay may have others. Only the solver could take a call back. An `on_edit` that only brings an array up to date, as the manual has it, is safe.

**Test.** `test_a_replay_calls_on_edit_as_often_as_the_run`, in `tests/races/test_stock_writes.py`, is expected to fail.
