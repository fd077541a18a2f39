# Bug 34: a schedule for a time that had passed was accepted, and ran

State: fixed

Found by a model, testing commands. The solver published only at every tenth step.

**Cause.** A boundary with no time erased the last one that was known.

**Fix.** The last time that was given is kept, also across the boundaries that quick steps skip, and in checkpoints.

**Test.** `test_a_time_that_has_passed_is_rejected_though_most_boundaries_have_no_time`, in `tests/races/test_schedules.py`. It failed before
the fix and passes with it, and so does the finder's script on real processes.
