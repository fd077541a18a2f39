# Bug 320: with three gateways, only the one that was shown a checkpoint from beyond the log distrusted it

State: fixed

A model noted it while reading, and another reproduced it. It takes a log that has gone back together with its marks.

**Cause.** Rank 0 stopped at the first refusal, so the other gateways would have given the lost indices out again.

**Fix.** It shows a refused checkpoint to every gateway, in a request that can begin no attempt.

**Test.** `test_a_checkpoint_that_is_ahead_of_the_log_stops_resumes_without_it`, in `tests/races/test_attempts.py`. Its case of three failed before, and passes. It runs the real roles in the simulator; separate processes were not tried.
