# Bug 356: when a scheduler's SIGTERM killed the script and the save failed, the status was 0

State: fixed

Found by a model, trying to break the fix of bug 332.

**Cause.** Death by SIGTERM counted as the end that the launcher had asked for. But it hadn't asked, and the solver's own status went to whoever adopted it.

**Fix.** A command that a signal to the whole job kills has failed, as it has without Livesteer. Adopting orphans from the start was rejected: the launcher would have to reap them for the whole run, without taking its other children's statuses.

**Cost.** The status is 1 even if the solver behind that script then saves. With `exec solver` it is the solver's own.

**Test.** `test_the_status_is_no_false_success_when_a_whole_job_ends` in `tests/found/test_signals_that_others_pass_on.py` failed before, and passes now.
