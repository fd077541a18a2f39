# Bug 1924: every BMI branch from the beginning was refused

State: fixed

A model found it in the BMI tests, before any release had it.

**Cause.** A branch that can't be compared with its parent had just become a refusal. A field with a setter is held as one on a device is, so it counted as such.

**Fix.** A field whose values are in the host's memory is compared, whatever holds it. That includes JAX and PyTorch on a CPU.

**Test.** `test_a_branch_goes_past_the_stop_that_ended_its_parent` failed before.

**Cost.** One pass over those fields at the first step.
