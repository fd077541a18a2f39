# Bug 1909: a BMI run that had been stopped could not be resumed

State: fixed

A model found it, testing release 0.3.0. Every resume ended at the same step, with status 0.

**Cause.** The driver tested the queue of `stop` calls, which a resume fills again.

**Fix.** It tests the effect, which a resume doesn't give. The AMReX adaptor already did.

**Test.** `test_a_resume_goes_past_the_stop_that_ended_the_run` failed before.

**Cost.** None.
