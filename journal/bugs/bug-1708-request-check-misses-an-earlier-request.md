# Bug 1708: a request's check didn't see the calls before it, and a resume was then refused

State: fixed

A model found it with a check that refuses a gate which is queued already. Two such calls in one step were both `applied`. A resume that ran them singly rejected the second, and ended the job.

**Cause.** Calls that share a vote joined their queues only after it.

**Fix.** While a check runs, the earlier calls of its list are put in their queues, and are then taken out again. To queue them for good at once was simpler, but a proposal or a hook could then take a call that was later taken back, and the solver would get it twice.

The first fix rejected the second call a step later than the first, since a command that stopped while running ahead always waited. One that fails there now runs alone at the same step, if all ranks hold it. That is decided from the reduced votes alone. A first draft went by each rank's own list, which differs on a rank that got the entry from the ballot, and would have hung.

**Test.** `test_a_requests_check_sees_the_calls_before_it` and `test_a_call_that_is_refused_ahead_ends_at_the_same_step`, in `tests/rank/commands/test_batches.py`, failed before.

**Cost.** It is quadratic in the calls of one list, which has at most 256, so at most 33,000 appends and pops.
