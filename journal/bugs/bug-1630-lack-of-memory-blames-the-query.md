# Bug 1630: a passing lack of memory ended a subscription for good

State: fixed

A model found it under a mocked memory limit. A solver's own view failed with `BadRequest`, which is final, because a step was kept without its field.

**Cause.** Every error that a node answered with was taken for the request's fault.

**Fix.** That one is `Overloaded`, so subscriptions wait it out and clients may ask again.

**What failed, and what is left.** A node's errors are bare text, so the gateway knows this one by its words. A code for each would need a change to the kernels' records.

**Test.** `test_a_passing_lack_of_memory_is_no_fault_of_the_query` in `tests/races/test_after_a_death.py`.

**Cost.** None.
