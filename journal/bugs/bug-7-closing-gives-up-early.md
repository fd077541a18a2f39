# Bug 7: closing gave a restarting gateway 1 s, not 8

State: fixed

Found by a model, testing commands, and by another testing the operator's tools. The gateway was back after 2 s, and the acked command was
`not_applied`.

**Cause.** Rank 0 gave up a second after every gateway had refused its connection.

**Fix.** That exit is gone. Closing has one allowance of 8 s.

**Test.** `test_closing_waits_for_a_gateway_that_is_starting_again`, in `tests/races/test_closing.py`. It failed before the fix and passes
with it, and so does the finder's script on real processes.

**Cost.** A job that has a run's folder and no gateway at all now takes 8 s to close.
